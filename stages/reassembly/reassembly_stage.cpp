#include "stages/reassembly/reassembly_stage.h"

#include <algorithm>

#include <fmt/core.h>

#include "stages/reassembly/capture_parser.h"
#include "stages/reassembly/flow_tracker.h"
#include "stages/reassembly/fragment_table.h"
#include "stages/reassembly/time_jump_buffer.h"

namespace eagerpipe {
namespace {

constexpr uint8_t kSnapshotVersion = 3;
constexpr size_t kPrefixBytes = CaptureFramer::kPrefixBytes;
/// With a size of 0, it marks a held packet of a quarantined chunk, of which only the time remains.
constexpr uint16_t kQuarantinedLinkType = UINT16_MAX;

Anomaly get_anomaly(DecodeStatus status) {
  switch (status) {
    case DecodeStatus::kUnsupportedLinkType:
      return Anomaly::kUnsupportedLinkType;
    case DecodeStatus::kNotIp:
      return Anomaly::kNotIp;
    case DecodeStatus::kTruncatedHeader:
      return Anomaly::kTruncatedHeader;
    default:
      return Anomaly::kInvalidHeader;
  }
}

class ReassemblyProcessor final : public StreamProcessor {
 public:
  ReassemblyProcessor(const ReassemblySettings& settings, PayloadHasher& hasher, const StreamInfo& stream,
                      ByteView snapshot)
      : context_(settings, hasher), flows_(stream, context_) {
    if (!snapshot.empty()) {
      restore(snapshot);
    }
  }

  void begin_chunk(const ChunkInfo& chunk, StageOutput& output) override {
    context_.begin_call({}, output);
    has_finished_chunk_ = false;
    is_quarantined_ = chunk.is_quarantined;
    has_input_ = false;
    if (is_quarantined_) {
      emit_error(fmt::format("chunk {} ({} bytes at offset {}) made a stage fail and is quarantined", chunk.sequence,
                             chunk.byte_count, chunk.offset));
    }
  }

  size_t process(ByteView input, StageOutput& output) override {
    context_.begin_call(input, output);
    has_input_ = true;
    if (!context_.drain_backlog()) {
      return 0;
    }
    ByteView rest = input;
    while (!rest.empty() && !output.is_full()) {
      const size_t size = partial_.empty() ? consume_record(rest) : 0;
      rest = rest.subspan(size > 0 ? size : extend_partial(rest));
    }
    return input.size() - rest.size();
  }

  bool finish_chunk(const ChunkInfo& chunk, StageOutput& output) override {
    context_.begin_call({}, output);
    if (context_.drain_backlog() && !has_finished_chunk_) {
      // A stage before this one gets no bytes of a quarantined chunk.
      if (is_quarantined_ && !has_input_ && chunk.byte_count > 0) {
        partial_ = Bytes();
        offset_ = chunk.offset + chunk.byte_count;
      }
      if (chunk.time_ns > 0 || chunk.is_last) {
        release_held_packets(chunk.time_ns > 0 ? chunk.time_ns : kMaxTimeNs);
      }
      if (std::min(chunk.time_ns, kMaxTimeNs) > context_.get_time_ns()) {
        advance_time(std::min(chunk.time_ns, kMaxTimeNs));
      }
      has_finished_chunk_ = !chunk.is_last || finish_stream(output);
      if (has_finished_chunk_) {
        emit_capture_drops();
        context_.emit(ChunkSummaryRecord{context_.get_time_ns(), std::exchange(packet_count_, 0),
                                         context_.take_undecoded_packet_count()});
      }
    }
    return has_finished_chunk_ && context_.drain_backlog();
  }

  void write_snapshot(Bytes& snapshot) const override {
    snapshot.reserve(snapshot.size() + get_state_bytes() / 2);
    ByteWriter writer(snapshot);
    writer(kSnapshotVersion, offset_, is_skipping_, partial_, parser_, context_);
    fragments_.save(writer);
    flows_.save(writer);
    parser_.save_drop_counters(writer);
    held_packets_.save(writer);
    writer(file_packet_count_);
  }

  size_t get_state_bytes() const override {
    return sizeof *this + partial_.size() + parser_.get_state_bytes() + fragments_.get_state_bytes() +
           flows_.get_state_bytes() + held_packets_.get_state_bytes();
  }

 private:
  void restore(ByteView snapshot) {
    const uint8_t version = snapshot[0];
    if (version < 1 || version > kSnapshotVersion) {
      throw FormatError(fmt::format("reassembly snapshot has version {}; expected 1 to {}", version, kSnapshotVersion));
    }
    ByteReader reader(snapshot.subspan(1));
    reader(offset_, is_skipping_, partial_, parser_, context_);
    fragments_.load(reader, version);
    flows_.load(reader, version);
    if (version >= 2) {
      parser_.load_drop_counters(reader);
    }
    held_packets_.load(reader, version);
    if (version >= 3) {
      reader(file_packet_count_);
    }
    if (partial_.size() >= get_required_bytes(partial_)) {
      throw FormatError("reassembly snapshot holds a whole capture record as a partial one");
    }
  }

  /// How many bytes consume_record needs, as far as `bytes` tell.
  size_t get_required_bytes(ByteView bytes) const {
    return bytes.size() < kPrefixBytes
               ? kPrefixBytes
               : std::max<size_t>(parser_.get_framer().measure(bytes.data()).size, kPrefixBytes);
  }

  /// Copies a record that straddles calls, and handles it once it is whole. Returns the size taken from `input`.
  size_t extend_partial(ByteView input) {
    const size_t size = std::min(get_required_bytes(partial_) - partial_.size(), input.size());
    append_bytes(partial_, input.first(size));
    if (const size_t consumed_bytes = consume_record(partial_); consumed_bytes > 0) {
      partial_ = Bytes(partial_.begin() + static_cast<ptrdiff_t>(consumed_bytes), partial_.end());
      // While skipping, one byte is consumed. If the others all came from `input`, parsing in place can resume.
      if (partial_.size() <= size) {
        return size - std::exchange(partial_, {}).size();
      }
    }
    return size;
  }

  /// Handles the record at the start of `bytes` and returns its size, or returns 0 if it is incomplete.
  size_t consume_record(ByteView bytes) {
    if (bytes.size() < kPrefixBytes) {
      return 0;
    }
    const CaptureFramer::Record record = parser_.get_framer().measure(bytes.data());
    if (record.kind == CaptureFramer::Kind::kInvalid) [[unlikely]] {
      if (!is_skipping_) {
        skip_to_next_file(parser_.get_framer().describe_invalid_record(bytes.data()));
      }
      ++offset_;
      return 1;
    }
    if (record.size > bytes.size()) {
      return 0;
    }
    // The next record's headers.
    __builtin_prefetch(bytes.data() + record.size);
    __builtin_prefetch(bytes.data() + std::min<size_t>(record.size + 64, bytes.size()));
    CapturedPacket packet;
    if (const auto outcome = parser_.parse(record, bytes.data(), packet); outcome == CaptureParser::Outcome::kPacket) {
      handle_packet(packet);
    } else {
      handle_other_record(outcome);
      if (record.kind == CaptureFramer::Kind::kPcapHeader || record.kind == CaptureFramer::Kind::kPcapngSection) {
        file_packet_count_ = 0;
      }
    }
    offset_ += record.size;
    return record.size;
  }

  void handle_other_record(CaptureParser::Outcome outcome) {
    using enum CaptureParser::Outcome;
    is_skipping_ = false;
    if (outcome == kUnknownInterface) {
      ++packet_count_;
      context_.count_undecoded(Anomaly::kUnknownInterface, 1);
    } else if (outcome == kCorruptContents) {
      emit_error(fmt::format("corrupt pcapng block at offset {}: its contents exceed its length", offset_));
    } else if (outcome == kTooManyInterfaces) {
      skip_to_next_file(fmt::format("pcapng section has more than {} interfaces", CaptureParser::kMaxInterfaceCount));
    } else if (outcome == kLengthMismatch) {
      skip_to_next_file("corrupt pcapng block: its leading and trailing lengths differ");
    }
  }

  void skip_to_next_file(std::string_view cause) {
    emit_error(fmt::format("{} (offset {}); input is skipped until the next file header", cause, offset_));
    emit_capture_drops();
    parser_ = {};
    is_skipping_ = true;
  }

  void handle_packet(CapturedPacket packet) {
    if (is_quarantined_) [[unlikely]] {
      // Its time still ends the flows that are due, one of which may be what makes a later stage fail.
      packet = {.link_type = kQuarantinedLinkType, .time_ns = packet.time_ns};
    } else {
      ++packet_count_;
    }
    // A jump is expected between files, and the next file may be long in coming, so its second packet decides.
    if (file_packet_count_ < 2 && ++file_packet_count_ == 2) [[unlikely]] {
      release_held_packets(packet.time_ns == CapturedPacket::kNoTime ? kMaxTimeNs : packet.time_ns);
    }
    if (is_quarantined_ || !held_packets_.is_empty() || is_time_jump(packet.time_ns)) [[unlikely]] {
      held_packets_.add_packet(packet, offset_);
      release_held_packets(std::nullopt);
      return;
    }
    packet.time_ns = packet.time_ns == CapturedPacket::kNoTime ? context_.get_time_ns() : packet.time_ns;
    advance_time(packet.time_ns);
    decode_and_track(packet, offset_);
  }

  bool is_time_jump(int64_t time_ns) const { return time_ns - context_.get_time_ns() >= TimeJumpBuffer::kMinJumpNs; }

  /// Processes the held packets up to the first jump that is undecided. With `final_time_ns`, none is.
  [[gnu::noinline]] void release_held_packets(std::optional<int64_t> final_time_ns) {
    using Verdict = TimeJumpBuffer::Verdict;
    while (!held_packets_.is_empty()) {
      const int64_t first_time_ns = held_packets_.get_first_time_ns();
      const int64_t time_ns = first_time_ns == CapturedPacket::kNoTime ? context_.get_time_ns() : first_time_ns;
      const bool is_jump = is_time_jump(time_ns);
      const bool has_flows = flows_.has_flows();
      const Verdict verdict = is_jump && has_flows ? held_packets_.judge_jump(context_.get_time_ns(), final_time_ns,
                                                                              context_.get_settings())
                                                   : Verdict::kPause;
      if (verdict == Verdict::kUndecided) {
        return;
      }
      if (verdict == Verdict::kOutlier) {
        context_.count_anomaly(Anomaly::kTimeOutlier);
      } else {
        advance_time(time_ns);
      }
      if (is_jump && !has_flows) {
        context_.mark_time_unconfirmed();
      }
      const TimeJumpBuffer::Packet packet = held_packets_.take_first_packet();
      if (packet.link_type != kQuarantinedLinkType || packet.wire_bytes > 0) {
        decode_and_track({packet.bytes, packet.wire_bytes, packet.link_type, time_ns}, packet.offset);
      }
    }
  }

  [[gnu::always_inline]] void decode_and_track(const CapturedPacket& captured, uint64_t offset) {
    DecodedPacket packet;
    const DecodeStatus status = decode_packet(captured.link_type, {captured.bytes, captured.wire_bytes}, packet);
    handle_decoded(status, packet, {offset, offset, 1, captured.wire_bytes}, captured.time_ns);
  }

  void handle_decoded(DecodeStatus status, DecodedPacket& packet, const PacketOrigin& origin, int64_t time_ns) {
    if (status == DecodeStatus::kDecoded) [[likely]] {
      flows_.add_packet(packet, origin, time_ns);
    } else if (status == DecodeStatus::kFragment) {
      handle_fragment(packet, origin, time_ns);
    } else {
      context_.count_undecoded(get_anomaly(status), origin.record_count);
    }
  }

  void handle_fragment(DecodedPacket& packet, const PacketOrigin& origin, int64_t time_ns) {
    if (const auto datagram = fragments_.add(packet, origin, context_)) {
      const DecodeStatus status = decode_reassembled({datagram->captured, datagram->size}, packet);
      handle_decoded(status, packet, datagram->origin, time_ns);
    }
  }

  void advance_time(int64_t time_ns) {
    context_.observe_time(time_ns);
    flows_.expire();
    fragments_.expire(context_.get_clock_ns(), context_);
    if (context_.are_anomalies_due()) [[unlikely]] {
      context_.emit_anomalies();
    }
  }

  /// Returns false, if the output is full, to be called again.
  bool finish_stream(const StageOutput& output) {
    while (flows_.shut_down_flow()) {
      if (output.is_full()) {
        return false;
      }
    }
    fragments_.expire(UINT64_MAX, context_);
    context_.emit_anomalies();
    if (is_skipping_) {
      return true;
    }
    if (offset_ == 0 && partial_.size() < kPrefixBytes) {
      emit_error(fmt::format("not a pcap or pcapng capture: it has only {} bytes", partial_.size()));
    } else if (!partial_.empty()) {
      emit_error(
          fmt::format("truncated capture: it ends {} bytes into the record at offset {}", partial_.size(), offset_));
    }
    return true;
  }

  void emit_capture_drops() {
    if (const uint64_t count = parser_.take_dropped_packet_count(); count > 0) {
      context_.emit(CaptureDropsRecord{count});
    }
  }

  void emit_error(std::string_view message) { context_.emit(ErrorRecord{context_.get_time_ns()}, to_bytes(message)); }

  /// The stream offset of the current record.
  uint64_t offset_ = 0;
  uint32_t packet_count_ = 0;
  /// After damage, until the next file header.
  bool is_skipping_ = false;
  bool has_finished_chunk_ = false;
  /// The current chunk gives only its file headers, its interfaces and its packets' times.
  bool is_quarantined_ : 1 = false;
  bool has_input_ : 1 = false;
  /// The packets since the last file header, up to 2.
  uint8_t file_packet_count_ = 2;
  /// The start of the current record, if it did not arrive whole.
  Bytes partial_;
  TimeJumpBuffer held_packets_;
  CaptureParser parser_;
  StreamContext context_;
  FlowTracker flows_;
  FragmentTable fragments_;
};

class ReassemblyStage final : public Stage {
 public:
  explicit ReassemblyStage(const ReassemblySettings& settings) : settings_(settings) {}

  std::unique_ptr<StreamProcessor> create_processor(const StreamInfo& stream, uint32_t /*pipeline_version*/,
                                                    ByteView snapshot) override {
    return std::make_unique<ReassemblyProcessor>(settings_, hasher_, stream, snapshot);
  }

 private:
  ReassemblySettings settings_;
  PayloadHasher hasher_;
};

}  // namespace

std::unique_ptr<Stage> create_reassembly_stage(std::string_view settings_json) {
  return std::make_unique<ReassemblyStage>(parse_reassembly_settings(settings_json));
}

}  // namespace eagerpipe
