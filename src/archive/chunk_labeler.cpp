#include "archive/chunk_labeler.h"

#include "archive/flow_filter.h"
#include "archive/lane_packets.h"
#include "stages/packet_parsing/capture_reader.h"
#include "storage/entry_header.h"

namespace eagerpipe {
namespace {

using InputState = CaptureReader::InputState;

/// The version of the reassembly snapshot whose reader ReaderState has.
constexpr uint8_t kReaderVersion = 5;
/// It has room for 40 interfaces, and leaves room for the other metadata of a chunk or a checkpoint.
constexpr size_t kMaxStateBytes = 1400;
/// It covers a file header or an interface description, without which a new primary would misread what follows.
constexpr size_t kMaxUnfinishedBytes = 400;
/// The search for a record costs far more per byte than ingress may spend.
constexpr size_t kMaxDamagedBytes = 64U << 10;
constexpr size_t kMaxReaderBytes = 1U << 20;

/// Describes the packets of one chunk.
class PacketSummarizer {
 public:
  PacketSummarizer() = default;
  PacketSummarizer(uint32_t byte_count, bool has_filter)
      : filter_(has_filter ? std::optional(FlowFilterBuilder(byte_count)) : std::nullopt) {}

  void add_packet(const CapturedPacket& packet) {
    summary.times.extend(packet.time_ns == CapturedPacket::kNoTime ? TimeRange::make_unbounded()
                                                                   : TimeRange{packet.time_ns, packet.time_ns});
    if (filter_) {
      const RecordKind kind = filter_->insert_packet(packet);
      summary.has_fragments |= kind != RecordKind::kWhole;
      if (kind == RecordKind::kOpaqueFragment) {
        filter_.reset();
      }
    }
  }

  Bytes finish_filter(size_t max_bytes) {
    Bytes bits = filter_ ? std::move(*filter_).finish(max_bytes) : Bytes();
    filter_.reset();
    return bits;
  }

  CaptureSummary summary{.times = {}};

 private:
  std::optional<FlowFilterBuilder> filter_;
};

}  // namespace

ReaderState ReaderState::save_reader(const CaptureReader& reader) {
  CaptureReader aligned = reader;
  ReaderState state{reader.get_input_bytes()};
  if (reader.get_input_bytes() - reader.get_offset() > kMaxUnfinishedBytes) {
    aligned.skip_to(reader.get_offset());
    state.record_end = reader.find_record_end();
    if (state.record_end < state.input_bytes) {
      return {};
    }
  }
  ByteWriter writer(state.encoded);
  writer(kReaderVersion);
  aligned.save(writer);
  aligned.save_extension(writer);
  return state;
}

CaptureReader ReaderState::load_reader() const {
  ByteReader source(encoded);
  uint8_t version = 0;
  source(version);
  CaptureReader reader;
  reader.load(source);
  reader.load_extension(source, version);
  return reader;
}

class ChunkLabeler::Scan {
 public:
  /// Starts with a file header at `offset`.
  explicit Scan(uint64_t offset) : input_bytes_(offset) { reader_.skip_to(offset); }
  explicit Scan(const ReaderState& state) : input_bytes_(state.input_bytes) { resume_reader(state); }

  /// It has no unfinished chunk, and is at `offset`.
  bool can_continue_at(uint64_t offset) const { return is_finished_ && input_bytes_ == offset; }

  void begin_chunk(uint64_t offset, uint32_t byte_count, bool is_archived) {
    is_finished_ = false;
    chunk_offset_ = offset;
    damaged_bytes_ = 0;
    packets_ = {byte_count, is_archived};
    packets_.summary.start_offset = reader_.get_offset();
    packets_.summary.is_self_contained = true;
    is_exact_ = !skipped_state_;
  }

  /// Returns false if it cannot follow the input.
  bool read_items(ByteView input, InputState state) {
    input_bytes_ += input.size();
    if (skipped_state_ && input_bytes_ < skipped_state_->record_end) {
      return true;
    }
    if (skipped_state_) {
      input = input.last(input_bytes_ - std::exchange(skipped_state_, std::nullopt)->record_end);
    }
    for (CaptureReader::Item item; damaged_bytes_ <= kMaxDamagedBytes && reader_.read_item(input, state, item);) {
      if (item.outcome && item.offset >= chunk_offset_) {
        packets_.summary.aligned_offset = std::min(packets_.summary.aligned_offset, item.offset);
      }
      if (item.outcome == CaptureParser::Outcome::kPacket && item.damage.empty()) [[likely]] {
        packets_.add_packet(item.packet);
      } else {
        add_other_item(item);
      }
    }
    if (reader_.get_input_bytes() - reader_.get_offset() > kMaxReaderBytes) {
      const ReaderState saved = ReaderState::save_reader(reader_);
      if (!saved.is_known()) {
        return false;
      }
      resume_reader(saved);
    }
    return damaged_bytes_ <= kMaxDamagedBytes && reader_.get_state_bytes() <= 2 * kMaxReaderBytes &&
           (state == InputState::kOpen || !reader_.needs_file_header());
  }

  CaptureSummary finish_summary() {
    packets_.summary.dropped_packet_count = reader_.take_dropped_packet_count();
    end_state_ = skipped_state_ ? *skipped_state_ : ReaderState::save_reader(reader_);
    end_state_.input_bytes = input_bytes_;
    if (end_state_.encoded.size() > kMaxStateBytes) {
      end_state_ = {};
    }
    return is_exact_ ? packets_.summary : CaptureSummary{.dropped_packet_count = packets_.summary.dropped_packet_count};
  }

  Bytes finish_filter(size_t max_bytes) { return packets_.finish_filter(is_exact_ ? max_bytes : 0); }

  /// These two follow finish_summary.
  const ReaderState& get_end_state() const { return end_state_; }
  ReaderState finish_chunk() {
    is_finished_ = true;
    return std::move(end_state_);
  }

 private:
  /// Skips a record whose first bytes `state` lacks.
  void resume_reader(const ReaderState& state) {
    reader_ = state.load_reader();
    if (state.record_end != 0) {
      reader_.skip_to(state.record_end);
      skipped_state_ = state;
      is_exact_ = false;
    }
  }

  void add_other_item(const CaptureReader::Item& item) {
    packets_.summary.is_self_contained &= item.outcome && item.damage.empty() &&
                                          item.record.kind == CaptureFramer::Kind::kPcapngBlock &&
                                          reader_.get_framer().load<uint32_t>(item.bytes.data()) != kInterfaceBlock;
    packets_.summary.starts_file |= item.outcome && item.offset == chunk_offset_ &&
                                    item.offset == packets_.summary.start_offset &&
                                    (item.record.kind == CaptureFramer::Kind::kPcapHeader ||
                                     item.record.kind == CaptureFramer::Kind::kPcapngSection);
    damaged_bytes_ += item.outcome ? 0 : item.bytes.size();
    if (item.outcome == CaptureParser::Outcome::kPacket) {
      packets_.add_packet(item.packet);
    }
  }

  CaptureReader reader_;
  uint64_t input_bytes_;
  /// The state at the start of the record that is being skipped.
  std::optional<ReaderState> skipped_state_;
  PacketSummarizer packets_;
  ReaderState end_state_;
  uint64_t chunk_offset_ = 0;
  size_t damaged_bytes_ = 0;
  /// The reader has seen each of this chunk's records.
  bool is_exact_ = false;
  bool is_finished_ = false;
};

class ChunkLabeler::LaneScan {
 public:
  explicit LaneScan(uint32_t byte_count) : packets(byte_count, true) {}

  void read_records(ByteView input) {
    reader_.read_records(input, [this](const LaneRecord& record, ByteView tail) {
      if (record.kind == LaneRecord::Kind::kPacket) {
        packets.add_packet(record.make_packet(tail));
      } else if (record.kind == LaneRecord::Kind::kDrops) {
        packets.summary.dropped_packet_count += record.offset;
      }
    });
  }

  PacketSummarizer packets;

 private:
  LaneRecordReader reader_;
};

ChunkLabeler::ChunkLabeler() = default;
ChunkLabeler::~ChunkLabeler() = default;

void ChunkLabeler::load_state(ByteReader& metadata) {
  state_ = {};
  serialize_appended(metadata, state_);
}

Bytes ChunkLabeler::append_state(Bytes metadata) const {
  if (state_.is_known()) {
    ByteWriter{metadata}(state_);
  }
  return metadata;
}

void ChunkLabeler::begin_chunk(const ChunkInfo& chunk, const LaneInfo& lanes, bool is_archived) {
  chunk_ = chunk;
  if (lanes.count > 1) {
    lane_scan_ = is_archived && lanes.is_lane() ? std::make_unique<LaneScan>(chunk.byte_count) : nullptr;
    return;
  }
  is_archived_ = is_archived;
  if (scan_ && !scan_->can_continue_at(chunk.offset)) {
    scan_.reset();
  }
  if (!scan_ && state_.is_known() && state_.input_bytes == chunk.offset) {
    scan_ = std::make_unique<Scan>(state_);
  }
  awaits_header_ = !scan_;
  if (scan_) {
    scan_->begin_chunk(chunk_.offset, chunk_.byte_count, is_archived_);
  }
}

void ChunkLabeler::add_bytes(ByteView bytes) {
  constexpr size_t kMagicBytes = 4;
  if (lane_scan_) {
    lane_scan_->read_records(bytes);
  }
  if (std::exchange(awaits_header_, false) &&
      (bytes.size() < kMagicBytes ? chunk_.offset == 0 : CaptureFramer::has_magic_number(bytes.data()))) {
    scan_ = std::make_unique<Scan>(chunk_.offset);
    scan_->begin_chunk(chunk_.offset, chunk_.byte_count, is_archived_);
  }
  if (scan_ && !scan_->read_items(bytes, InputState::kOpen)) {
    scan_.reset();
  }
}

ByteView ChunkLabeler::append_label(ByteView metadata, ChunkLabel label) {
  if (scan_ && !scan_->read_items({}, chunk_.is_last ? InputState::kEnded : InputState::kPaused)) {
    scan_.reset();
  }
  if (!scan_ && !label.is_archived()) {
    return metadata;
  }
  if (scan_) {
    label.summary = scan_->finish_summary();
    label.end_state = scan_->get_end_state();
  } else if (lane_scan_) {
    label.summary = lane_scan_->packets.summary;
  } else if (chunk_.byte_count == 0 || label.stream.lane == StreamKey::kRoundsLane) {
    label.summary.times = {};
  }
  thread_local Bytes labeled;
  thread_local ByteWriter writer(labeled);
  labeled.assign(metadata.begin(), metadata.end());
  writer(label);
  if ((scan_ || lane_scan_) && label.is_archived()) {
    const size_t max_bytes = kMaxEntryMetadataBytes - labeled.size();
    // Such a label ends with its filter, which is still empty.
    labeled.resize(labeled.size() - sizeof(uint32_t));
    writer(scan_ ? scan_->finish_filter(max_bytes) : lane_scan_->packets.finish_filter(max_bytes));
  }
  return labeled;
}

void ChunkLabeler::finish_chunk() {
  state_ = scan_ ? scan_->finish_chunk() : ReaderState{};
}

}  // namespace eagerpipe
