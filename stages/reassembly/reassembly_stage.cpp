#include "stages/reassembly/reassembly_stage.h"

#include <algorithm>

#include <fmt/core.h>

#include "stages/packet_parsing/capture_reader.h"
#include "stages/packet_parsing/frame_check_sequence.h"
#include "stages/packet_parsing/lane_records.h"
#include "stages/reassembly/flow_prefetcher.h"
#include "stages/reassembly/flow_tracker.h"
#include "stages/reassembly/fragment_table.h"
#include "stages/reassembly/time_jump_buffer.h"

namespace eagerpipe {
namespace {

using InputState = CaptureReader::InputState;

constexpr uint8_t kSnapshotVersion = 6;
/// With a size of 0, it marks a held packet of which only the time counts: one of a quarantined chunk or of another
/// lane.
constexpr uint16_t kTimeOnlyLinkType = UINT16_MAX;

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

class ReassemblyProcessor final : public StreamProcessor, public PacedSnapshotSource {
 public:
  ReassemblyProcessor(const ReassemblySettings& settings, PayloadHasher& hasher, const StreamInfo& stream,
                      ByteView snapshot)
      : is_lane_(stream.lane_count > 1), context_(settings, hasher), flows_(stream, context_) {
    if (!snapshot.empty()) {
      restore(snapshot);
    }
  }

  void begin_chunk(const ChunkInfo& chunk, StageOutput& output) override {
    context_.begin_call({}, output);
    has_finished_chunk_ = false;
    if (chunk.is_quarantined) {  // A whole record that still waits is not this chunk's.
      ByteView input;
      for (CaptureReader::Item item; reader_.read_item(input, InputState::kPaused, item);) {
        handle_item(item);
      }
    }
    is_quarantined_ = chunk.is_quarantined;
    has_input_ = false;
    lane_reader_ = is_lane_ ? std::make_unique<RecordReader>() : nullptr;
    // The tap's bytes have passed the earlier stages by. If those change them, they would replace a valid file header.
    ignores_input_ = is_quarantined_ && reader_.get_input_bytes() != chunk.offset &&
                     reader_.get_framer().get_format() != CaptureFormat::kUnknown;
    if (is_quarantined_) {
      emit_error(fmt::format("{}chunk {} ({} bytes at offset {}) made a stage fail and is quarantined",
                             is_lane_ ? "a lane's " : "", chunk.sequence, chunk.byte_count, chunk.offset));
    }
  }

  size_t process(ByteView input, StageOutput& output) override {
    context_.begin_call(input, output);
    if (ignores_input_) [[unlikely]] {
      return input.size();
    }
    has_input_ = true;
    if (!context_.drain_backlog()) {
      return 0;
    }
    if (is_lane_) {
      return read_lane_records(input, output);
    }
    ByteView rest = input;
    read_items(rest, InputState::kOpen, output);
    return input.size() - rest.size();
  }

  bool finish_chunk(const ChunkInfo& chunk, StageOutput& output) override {
    context_.begin_call({}, output);
    if (context_.drain_backlog() && !has_finished_chunk_) {
      if (is_quarantined_ && !has_input_ && chunk.byte_count > 0) {
        has_input_ = true;
        reader_.skip_to(reader_.get_input_bytes() + chunk.byte_count);
      }
      const InputState open_state = chunk.time_ns > 0 || is_quarantined_ ? InputState::kPaused : InputState::kOpen;
      if (ByteView input; !read_items(input, chunk.is_last ? InputState::kEnded : open_state, output)) {
        return false;
      }
      if (chunk.time_ns > 0 || chunk.is_last) {
        release_held_packets(chunk.time_ns > 0 ? chunk.time_ns : kMaxTimeNs);
      }
      if (std::min(chunk.time_ns, kMaxTimeNs) > context_.get_time_ns()) {
        advance_time(std::min(chunk.time_ns, kMaxTimeNs));
      }
      has_finished_chunk_ = !chunk.is_last || finish_stream(chunk, output);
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
    save_before_flows(writer);
    flows_.save(writer);
    save_after_flows(writer);
  }

  bool begin_paced_snapshot() override {
    return flows_.begin_paced_snapshot([this](ByteWriter& writer) { save_before_flows(writer); },
                                       [this](ByteWriter& writer) { save_after_flows(writer); });
  }

  std::optional<Bytes> continue_paced_snapshot() override { return flows_.continue_paced_snapshot(); }

  size_t get_state_bytes() const override {
    return sizeof *this + reader_.get_state_bytes() + fragments_.get_state_bytes() + flows_.get_state_bytes() +
           held_packets_.get_state_bytes();
  }

 private:
  void save_before_flows(ByteWriter& writer) const {
    writer(kSnapshotVersion, reader_, context_);
    fragments_.save(writer);
  }

  void save_after_flows(ByteWriter& writer) const {
    reader_.save_extension(writer);
    held_packets_.save(writer);
    writer(file_packet_count_);
    flows_.save_flood_state(writer);
  }

  void restore(ByteView snapshot) {
    const uint8_t version = snapshot[0];
    if (version < 1 || version > kSnapshotVersion) {
      throw FormatError(fmt::format("reassembly snapshot has version {}; expected 1 to {}", version, kSnapshotVersion));
    }
    ByteReader reader(snapshot.subspan(1));
    reader(reader_, context_);
    fragments_.load(reader, version);
    flows_.load(reader, version);
    reader_.load_extension(reader, version);
    held_packets_.load(reader, version);
    if (version >= 3) {
      reader(file_packet_count_);
    }
    if (version >= 6) {
      flows_.load_flood_state(reader);
    }
  }

  /// Returns false, if the output is full, to be called again.
  bool read_items(ByteView& input, InputState state, const StageOutput& output) {
    FlowPrefetcher prefetcher(reader_, flows_.get_table());
    for (CaptureReader::Item item; reader_.read_item(input, state, item);) {
      __builtin_prefetch(input.data() + std::min<size_t>(64, input.size()));  // The next packet's headers.
      if (flows_.has_cold_flows()) {
        prefetcher.prefetch_flows(input);
      }
      handle_item(item);
      if (output.is_full()) {
        return false;
      }
    }
    return true;
  }

  void handle_item(const CaptureReader::Item& item) {
    if (item.outcome == CaptureParser::Outcome::kPacket) [[likely]] {
      handle_packet(item.packet, item.offset, is_quarantined_);
    } else if (item.outcome == CaptureParser::Outcome::kUnknownInterface) {
      ++packet_count_;
      context_.count_undecoded(Anomaly::kUnknownInterface, 1);
    } else if (item.outcome && item.record.kind != CaptureFramer::Kind::kPcapngBlock) {
      file_packet_count_ = 0;
    }
    if (item.may_be_cut) [[unlikely]] {
      context_.count_anomaly(Anomaly::kPossibleCut);
    }
    if (!item.damage.empty()) [[unlikely]] {
      emit_error(item.damage);
    }
  }

  /// Returns the consumed size, as `process` does.
  size_t read_lane_records(ByteView input, const StageOutput& output) {
    FlowPrefetcher prefetcher(reader_, flows_.get_table());
    try {
      return lane_reader_->read(input, output, [&](const RecordView& record) {
        if (flows_.has_cold_flows()) {
          prefetcher.prefetch_lane_flows(context_.get_input_after(record.bytes));
        }
        handle_lane_record(record.get_body<LaneRecord>(), record.get_tail<LaneRecord>());
      });
    } catch (const std::runtime_error& error) {
      ignores_input_ = true;
      emit_error(fmt::format("the rest of a lane's chunk is skipped: {}", error.what()));
      return input.size();
    }
  }

  void handle_lane_record(const LaneRecord& record, ByteView tail) {
    using Kind = LaneRecord::Kind;
    if (record.kind == Kind::kPacket || record.kind == Kind::kTime) [[likely]] {
      handle_packet(record.make_packet(tail), record.offset, is_quarantined_ || record.kind == Kind::kTime);
    } else if (record.kind == Kind::kFileStart) {
      file_packet_count_ = 0;
    } else if (record.kind == Kind::kUnknownInterface) {
      handle_item({.outcome = CaptureParser::Outcome::kUnknownInterface});
    } else if (record.kind == Kind::kFirstFlow) {
      context_.emit(FirstFlowRecord{record.time_ns});
    } else if (record.kind == Kind::kDrops) {
      context_.emit(CaptureDropsRecord{record.offset});
    } else {
      handle_item({.damage = std::string(to_text(tail)), .may_be_cut = record.kind == Kind::kPossibleCut});
    }
  }

  void handle_packet(CapturedPacket packet, uint64_t offset, bool is_time_only) {
    if (is_time_only) [[unlikely]] {
      // Its time still ends the flows that are due, one of which may be what makes a later stage fail.
      packet = {.link_type = kTimeOnlyLinkType, .time_ns = packet.time_ns};
    } else {
      ++packet_count_;
    }
    // A jump is expected between files, and the next file may be long in coming, so its second packet decides.
    if (file_packet_count_ < 2) [[unlikely]] {
      if (held_packets_.get_packet_count() <= file_packet_count_ && contradicts_pause(packet)) {
        file_packet_count_ = 2;
      } else if (++file_packet_count_ == 2) {
        release_held_packets(packet.time_ns == CapturedPacket::kNoTime ? kMaxTimeNs : packet.time_ns);
      }
    }
    if (is_time_only || !held_packets_.is_empty() || is_time_jump(packet.time_ns)) [[unlikely]] {
      held_packets_.add_packet(packet, offset);
      release_held_packets(std::nullopt);
      return;
    }
    packet.time_ns = packet.time_ns == CapturedPacket::kNoTime ? context_.get_time_ns() : packet.time_ns;
    advance_time(packet.time_ns);
    decode_and_track(packet, offset);
  }

  /// Whether `captured` has the next bytes of a TCP flow that its timestamp would end.
  bool contradicts_pause(const CapturedPacket& captured) const {
    return std::cmp_greater_equal(captured.time_ns - context_.get_time_ns(), context_.get_settings().tcp_timeout_ns) &&
           test_packet(captured, &FlowTracker::continues_connection);
  }

  /// Whether the held packets start by acknowledging data from just before them. Its sender would have repeated it or
  /// given up during a real pause, so the capture's clock has stepped.
  bool is_clock_step() const {
    return held_packets_.has_leading_packet([this](const CapturedPacket& captured) {
      return test_packet(captured, &FlowTracker::acknowledges_recent_data);
    });
  }

  bool test_packet(const CapturedPacket& captured, bool (FlowTracker::*test)(const DecodedPacket&) const) const {
    DecodedPacket packet;
    const DecodeStatus status = decode_captured_packet(captured, packet);
    apply_network_setting(packet);
    return status == DecodeStatus::kDecoded && (flows_.*test)(packet);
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
      if (verdict == Verdict::kLasting && is_clock_step()) {
        context_.count_anomaly(Anomaly::kTimeStep);
        context_.skip_time(time_ns);
      } else if (verdict != Verdict::kOutlier) {
        advance_time(time_ns);
      }
      if (is_jump && !has_flows) {
        context_.mark_time_unconfirmed();
      }
      const TimeJumpBuffer::Packet packet = held_packets_.take_first_packet();
      const bool is_time_only = packet.link_type == kTimeOnlyLinkType && packet.wire_bytes == 0;
      if (verdict == Verdict::kOutlier && !(is_time_only && is_lane_)) {
        context_.count_anomaly(Anomaly::kTimeOutlier);
      }
      if (!is_time_only) {
        decode_and_track(packet.get_captured(time_ns), packet.offset);
      }
    }
  }

  [[gnu::always_inline]] void decode_and_track(const CapturedPacket& captured, uint64_t offset) {
    DecodedPacket packet;
    const DecodeStatus status = decode_captured_packet(captured, packet);
    handle_decoded(status, packet, {offset, offset, 1, captured.wire_bytes}, captured.time_ns);
  }

  void handle_decoded(DecodeStatus status, DecodedPacket& packet, const PacketOrigin& origin, int64_t time_ns) {
    apply_network_setting(packet);
    if (status == DecodeStatus::kDecoded) [[likely]] {
      flows_.add_packet(packet, origin, time_ns);
    } else if (status == DecodeStatus::kFragment) {
      handle_fragment(packet, origin, time_ns);
    } else if (status == DecodeStatus::kAggregate) {
      handle_aggregate(packet, origin, time_ns);
    } else {
      context_.count_undecoded(get_anomaly(status), origin.record_count);
    }
  }

  void apply_network_setting(DecodedPacket& packet) const {
    if (!context_.get_settings().uses_network_ids) [[unlikely]] {
      packet.vlan_ids = {};
      packet.tunnel_id = 0;
    }
  }

  /// The record counts as undecoded only if none of its subframes has an IP packet.
  [[gnu::noinline]] void handle_aggregate(const DecodedPacket& aggregate, const PacketOrigin& origin, int64_t time_ns) {
    bool has_packet = false;
    for (PacketBytes subframes = aggregate.payload; !subframes.get_captured().empty();) {
      DecodedPacket packet = aggregate;
      const DecodeStatus status = decode_subframe(subframes, packet);
      if (status == DecodeStatus::kDecoded || status == DecodeStatus::kFragment) {
        has_packet = true;
        handle_decoded(status, packet, origin, time_ns);
      }
    }
    if (!has_packet) {
      context_.count_undecoded(Anomaly::kNotIp, origin.record_count);
    }
  }

  [[gnu::noinline]] void handle_fragment(DecodedPacket& packet, const PacketOrigin& origin, int64_t time_ns) {
    if (const auto datagram = fragments_.add(packet, origin, context_)) {
      const DecodeStatus status = decode_reassembled({datagram->captured, datagram->size}, packet);
      handle_decoded(status, packet, datagram->origin, time_ns);
    }
  }

  void advance_time(int64_t time_ns) {
    const int64_t max_time_ns = context_.get_time_ns() + context_.get_settings().get_max_timeout_ns();
    context_.observe_time(std::min(time_ns, max_time_ns));
    flows_.expire();
    fragments_.expire(context_.get_clock_ns(), context_);
    if (time_ns > max_time_ns) [[unlikely]] {
      context_.skip_time(time_ns);
    }
    if (context_.are_anomalies_due()) [[unlikely]] {
      context_.emit_anomalies();
    }
  }

  /// Returns false, if the output is full, to be called again.
  bool finish_stream(const ChunkInfo& chunk, const StageOutput& output) {
    while (flows_.shut_down_flow()) {
      if (output.is_full()) {
        return false;
      }
    }
    fragments_.expire(UINT64_MAX, context_);
    context_.emit_anomalies();
    if (chunk.is_input_damaged && !reader_.is_within_damage()) {
      emit_error(reader_.describe_unreadable_rest());
    }
    return true;
  }

  void emit_capture_drops() {
    if (const uint64_t count = reader_.take_dropped_packet_count(); count > 0) {
      context_.emit(CaptureDropsRecord{count});
    }
  }

  void emit_error(std::string_view message) { context_.emit(ErrorRecord{context_.get_time_ns()}, to_bytes(message)); }

  uint32_t packet_count_ = 0;
  bool has_finished_chunk_ = false;
  /// The current chunk gives only its file headers, its interfaces and its packets' times.
  bool is_quarantined_ : 1 = false;
  bool ignores_input_ : 1 = false;
  bool has_input_ : 1 = false;
  /// The input is LaneRecords, and `reader_` gets none of it.
  bool is_lane_ : 1;
  /// The packets since the last file header, up to 2.
  uint8_t file_packet_count_ = 2;
  TimeJumpBuffer held_packets_;
  CaptureReader reader_;
  std::unique_ptr<RecordReader> lane_reader_;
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

std::unique_ptr<Stage> create_observed_reassembly_stage(const ReassemblySettings& settings,
                                                        const PacketObserver& observer) {
  ReassemblySettings observed = settings;
  observed.observer = &observer;
  return std::make_unique<ReassemblyStage>(observed);
}

}  // namespace eagerpipe
