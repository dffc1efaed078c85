#include "stages/decode/decode_stage.h"

#include <functional>

#include <absl/container/btree_set.h>

#include "base/paced_snapshot.h"
#include "eagerpipe/record_processor.h"
#include "stages/decode/flow_decoder.h"
#include "stages/decode/idle_connections.h"
#include "stages/events/settings_reader.h"

namespace eagerpipe {
namespace {

constexpr uint8_t kSnapshotVersion = 7;
/// Far above the flow count of `reassembly`. It bounds the table for damaged input.
constexpr uint32_t kMaxFlowIndex = 1U << 23;
/// A capture of one direction never shows the answer to a ClientHello. This allows for two retransmissions.
constexpr int64_t kServerHelloTimeoutNs = 4'000'000'000;

struct DecodeSettings {
  /// Of one stream's analyzers, with their partial messages and waiting requests.
  size_t max_buffered_bytes = 32U << 20;
  /// Gives a plugin after this stage the position, payload and gap records. Off because no built-in stage reads them
  /// and they are most of this stage's input; turn it on for such a plugin (journal/protocol-decoding.md).
  bool forwards_payload = false;
  FileSettings files;
};

class DecodeProcessor final : public RecordProcessor<DecodeProcessor>, public PacedSnapshotSource {
 public:
  DecodeProcessor(const DecodeSettings& settings, DecodeScratch& scratch, ByteView snapshot)
      : settings_(settings), scratch_(scratch) {
    const uint8_t version = snapshot.empty() ? kSnapshotVersion : std::clamp<uint8_t>(snapshot[0], 1, kSnapshotVersion);
    read_snapshot(snapshot, version, [&](ByteReader& reader) {
      uint32_t index_count = 0;
      reader(last_payload_ns_);
      mirror_filter_.load_state(reader, version, last_payload_ns_);
      if (version >= 5) {
        reader(first_flow_ns_);
      }
      if (version >= 6) {
        idle_connections_.load_state(reader);
      }
      reader(index_count);
      reader.require(index_count);
      grow_flow_table(index_count);
      for (FlowDecoder& flow : flows_) {
        flow.load(reader, version);
      }
    });
    for (uint32_t index = 0; index < flows_.size(); ++index) {
      flow_count_ += flows_[index].has_flow() ? 1 : 0;
      add_flow_state(index);
    }
  }

  void begin_chunk(const ChunkInfo& /*chunk*/, StageOutput& /*output*/) override {
    position_.reset();
    mirror_filter_.prefetch_state();
  }

  size_t process(ByteView input, StageOutput& output) override {
    return resume_payload(output) ? RecordProcessor::process(input, output) : 0;
  }

  bool finish_chunk(const ChunkInfo& /*chunk*/, StageOutput& output) override { return resume_payload(output); }

  void process_record(const RecordView& record, StageOutput& output) {
    switch (record.type) {
      case RecordType::kFlowStart:
        start_flow(record.get_body<FlowStartRecord>(), !record.get_tail<FlowStartRecord>().empty());
        break;
      case RecordType::kTcpPosition:
      case RecordType::kPayload:
      case RecordType::kGap:
        process_bytes(record, output);
        if (!deferred_) {
          finish_bytes(record, output);
        }
        return;
      case RecordType::kFirstFlow:
        first_flow_ns_ = std::min(first_flow_ns_, record.get_body<FirstFlowRecord>().time_ns);
        return;
      case RecordType::kFlowUpdate:
        write_flow({.summary = record.get_body<FlowUpdateRecord>().summary}, record.get_tail<FlowUpdateRecord>(),
                   output);
        return;
      case RecordType::kFlowEnd: {
        const auto end = record.get_body<FlowEndRecord>();
        write_flow({.summary = end.summary, .payload_sha256 = end.payload_sha256}, record.get_tail<FlowEndRecord>(),
                   output);
        return;
      }
      default:
        break;
    }
    output.write(record.bytes);
  }

  void write_snapshot(Bytes& snapshot) const override {
    for (const FlowDecoder& flow : flows_) {
      flow.prefetch_analyzer();
    }
    snapshot.reserve(snapshot.size() + get_state_bytes());
    ByteWriter writer(snapshot);
    save_before_flows(writer);
    for (const FlowDecoder& flow : flows_) {
      flow.save(writer, kSnapshotVersion);
    }
  }

  bool begin_paced_snapshot() override {
    if (flows_.size() <= PacedSnapshot<uint32_t>::kStepCount) {
      return false;
    }
    Bytes head;
    ByteWriter writer(head);
    save_before_flows(writer);
    snapshot_ = std::make_unique<PacedSnapshot<uint32_t>>(std::move(head), flows_.size(), Bytes(), get_state_bytes());
    return true;
  }

  std::optional<Bytes> continue_paced_snapshot() override {
    std::optional<Bytes> snapshot = snapshot_->write_step([this](size_t index, ByteWriter& writer) {
      snapshot_->write_object(index, writer, [&](ByteWriter& entry) { save_flow(index, entry); });
    });
    if (snapshot) {
      snapshot_.reset();
    }
    return snapshot;
  }

  size_t get_state_bytes() const override {
    return sizeof *this + flows_.capacity() * sizeof(FlowDecoder) + buffered_bytes_ + mirror_filter_.get_state_bytes() +
           idle_connections_.get_state_bytes();
  }

 private:
  struct FlowIndexes {
    /// Includes each flow that has a queue to trim.
    absl::btree_set<uint32_t> trimmable_flows;
    /// The time and the flow_index of each ClientHello whose event waits for the server.
    absl::btree_set<std::pair<int64_t, uint32_t>> waiting_hellos;
  };

  struct DeferredPayload {
    Bytes record;
    size_t remaining_bytes = 0;
  };

  void save_before_flows(ByteWriter& writer) const {
    writer(kSnapshotVersion, last_payload_ns_);
    mirror_filter_.save_state(writer);
    writer(first_flow_ns_);
    idle_connections_.save_state(writer);
    writer(static_cast<uint32_t>(flows_.size()));
  }

  /// The table shrinks with its last flow.
  void save_flow(uint32_t flow_index, ByteWriter& writer) const {
    flow_index < flows_.size() ? flows_[flow_index].save(writer, kSnapshotVersion)
                               : FlowDecoder().save(writer, kSnapshotVersion);
  }

  /// Precedes each change of a flow.
  void preserve_flow(uint32_t flow_index) {
    if (snapshot_ != nullptr && snapshot_->is_index_pending(flow_index)) [[unlikely]] {
      snapshot_->preserve_object(flow_index, [&](ByteWriter& writer) { save_flow(flow_index, writer); });
    }
  }

  void start_flow(const FlowStartRecord& start, bool has_tunnel_entropy) {
    if (start.flow_index >= kMaxFlowIndex) {
      throw std::runtime_error("a flow starts with the invalid flow_index " + std::to_string(start.flow_index));
    }
    preserve_flow(start.flow_index);
    // The end of the index's previous flow was in a chunk that has bypassed this stage.
    if (find_flow(start.flow_index) != nullptr) {
      remove_flow_state(start.flow_index);
      --flow_count_;
    }
    grow_flow_table(start.flow_index + 1);
    flows_[start.flow_index] = FlowDecoder(start);
    first_flow_ns_ = std::min(first_flow_ns_, start.time_ns);
    flows_[start.flow_index].get_description().flags =
        (has_tunnel_entropy ? FlowDescription::kHasTunnelEntropy : 0) |
        (get_elapsed_ns(first_flow_ns_, start.time_ns) >= kMinPauseNs ? FlowDescription::kStartsAfterPause : 0);
    ++flow_count_;
  }

  void grow_flow_table(size_t index_count) {
    if (index_count > flows_.size()) {
      flows_.resize(index_count);
      if (!indexes_) {
        indexes_ = std::make_unique<FlowIndexes>();
      }
    }
  }

  FlowDecoder* find_flow(uint32_t flow_index) {
    return flow_index < flows_.size() && flows_[flow_index].has_flow() ? &flows_[flow_index] : nullptr;
  }

  /// Calls `operation(FlowDecoder&, AnalyzerContext&)` if the flow exists, and keeps buffered_bytes_ and
  /// indexes_->waiting_hellos exact.
  template <class Operation>
  void update_flow(uint32_t flow_index, int64_t time_ns, StageOutput& output, Operation&& operation) {
    if (FlowDecoder* const flow = find_flow(flow_index)) {
      preserve_flow(flow_index);
      AnalyzerContext context{settings_.files, scratch_,         output, flow->get_description(),
                              mirror_filter_,  last_payload_ns_, time_ns};
      remove_flow_state(flow_index);
      operation(*flow, context);
      add_flow_state(flow_index);
    }
  }

  void process_bytes(const RecordView& record, StageOutput& output) {
    if (record.type == RecordType::kTcpPosition) {
      position_ = record.get_body<TcpPositionRecord>();
      last_payload_ns_ = position_->time_ns;
      return;
    }
    if (record.type == RecordType::kGap) {
      const auto gap = record.get_body<GapRecord>();
      update_flow(gap.flow_index, last_payload_ns_, output, [&](FlowDecoder& flow, AnalyzerContext& context) {
        apply_position(gap.flow_index, 0, context);
        flow.process_gap(static_cast<Direction>(gap.direction & 1), gap.byte_count, context);
      });
      return;
    }
    const auto payload = record.get_body<PayloadRecord>();
    last_payload_ns_ = payload.time_ns;
    // A late answer is ignored whether another flow had a payload before it or not, which differs between lanes.
    expire_waiting_hellos(payload.time_ns, output);
    update_flow(payload.flow_index, payload.time_ns, output, [&](FlowDecoder& flow, AnalyzerContext& context) {
      const ByteView bytes = record.get_tail<PayloadRecord>();
      const bool has_syn = apply_position(payload.flow_index, bytes.size(), context);
      context.can_defer = true;
      context.ip_identification = payload.ip_identification;
      flow.process_payload(static_cast<Direction>(payload.direction & 1), bytes, has_syn, context);
      if (context.deferred_bytes > 0) {
        deferred_ = std::make_unique<DeferredPayload>(
            DeferredPayload{{record.bytes.begin(), record.bytes.end()}, context.deferred_bytes});
      }
    });
  }

  /// Continues the deferred payload, if any. Returns false if the output is full again before its end.
  bool resume_payload(StageOutput& output) {
    if (!deferred_) {
      return true;
    }
    const RecordView record{RecordType::kPayload, deferred_->record};
    const auto payload = record.get_body<PayloadRecord>();
    update_flow(payload.flow_index, payload.time_ns, output, [&](FlowDecoder& flow, AnalyzerContext& context) {
      context.can_defer = true;
      flow.resume_payload(static_cast<Direction>(payload.direction & 1), record.bytes.last(deferred_->remaining_bytes),
                          context);
      deferred_->remaining_bytes = context.deferred_bytes;
    });
    if (deferred_->remaining_bytes == 0) {
      finish_bytes(record, output);
      deferred_.reset();
    }
    return !deferred_;
  }

  /// Follows all events of `record`, so that the output does not depend on where a payload was deferred.
  void finish_bytes(const RecordView& record, StageOutput& output) {
    if (record.type == RecordType::kPayload) {
      enforce_buffer_limit(output);
    }
    if (settings_.forwards_payload) {
      output.write(record.bytes);
    }
  }

  /// Gives `context` the TCP numbers for `payload_bytes` more of the flow, and returns whether its direction had a SYN.
  /// Without a TcpPositionRecord, as from a plugin that writes its own payload, messages pair by their order alone.
  bool apply_position(uint32_t flow_index, size_t payload_bytes, AnalyzerContext& context) {
    if (!position_ || position_->flow_index != flow_index) {
      return context.flow.identity.is_midstream == 0;
    }
    position_->sequence_number = static_cast<int64_t>(position_->sequence_number + payload_bytes);
    context.end_sequence_number = position_->sequence_number;
    context.acknowledgment_number = position_->acknowledgment_number;
    context.idle_ms = payload_bytes > 0 ? std::exchange(position_->idle_ms, 0) : 0;
    if (position_->has_lost_segment != 0 || (position_->has_syn == 0 && context.flow.identity.is_midstream == 0)) {
      context.flow.flags |= FlowDescription::kHasLostSegment;
    }
    return position_->has_syn != 0;
  }

  void write_flow(DecodedFlowRecord record, ByteView tail, StageOutput& output) {
    LargeSizes sizes = get_large_sizes(record.summary.counters, tail);
    const FlowSummary& summary = record.summary;
    update_flow(summary.flow_index, summary.counters.end_ns, output, [&](FlowDecoder& flow, AnalyzerContext& context) {
      if (record.is_final()) {
        context.final_summary = &summary;
        flow.stop_decoding(context);
      }
      flow.complete_record(record, sizes);
      idle_connections_.complete_record(record);
    });
    write_record(output, record, {reinterpret_cast<const uint8_t*>(&sizes), tail.empty() ? 0 : sizeof sizes});
    if (record.is_final() && find_flow(summary.flow_index) != nullptr) {
      flows_[summary.flow_index] = {};
      indexes_->trimmable_flows.erase(summary.flow_index);
      if (--flow_count_ == 0) {
        flows_ = decltype(flows_)();
        indexes_.reset();
      }
    }
  }

  void remove_flow_state(uint32_t flow_index) {
    buffered_bytes_ -= flows_[flow_index].get_buffered_bytes();
    if (const auto time_ns = flows_[flow_index].get_waiting_time_ns()) {
      indexes_->waiting_hellos.erase({*time_ns, flow_index});
    }
  }

  void expire_waiting_hellos(int64_t time_ns, StageOutput& output) {
    while (indexes_ && !indexes_->waiting_hellos.empty() &&
           get_elapsed_ns(indexes_->waiting_hellos.begin()->first, time_ns) > kServerHelloTimeoutNs) {
      update_flow(indexes_->waiting_hellos.begin()->second, time_ns, output, std::mem_fn(&FlowDecoder::stop_waiting));
    }
  }

  void add_flow_state(uint32_t flow_index) {
    if (const auto time_ns = flows_[flow_index].get_waiting_time_ns()) {
      indexes_->waiting_hellos.emplace(*time_ns, flow_index);
    }
    buffered_bytes_ += flows_[flow_index].get_buffered_bytes();
    if (flows_[flow_index].may_have_queue()) [[unlikely]] {
      indexes_->trimmable_flows.insert(flow_index);
    }
  }

  /// Trimming a queue and ending a wait cost only optional fields, so they come first.
  void enforce_buffer_limit(StageOutput& output) {
    while (buffered_bytes_ > settings_.max_buffered_bytes && !indexes_->trimmable_flows.empty()) {
      const uint32_t index = *indexes_->trimmable_flows.begin();
      update_flow(index, last_payload_ns_, output, std::mem_fn(&FlowDecoder::trim_queues));
      indexes_->trimmable_flows.erase(index);
    }
    while (buffered_bytes_ > settings_.max_buffered_bytes && !indexes_->waiting_hellos.empty()) {
      update_flow(indexes_->waiting_hellos.begin()->second, last_payload_ns_, output,
                  std::mem_fn(&FlowDecoder::stop_waiting));
    }
    if (buffered_bytes_ > settings_.max_buffered_bytes) {
      evict_largest_buffers(output);
    }
  }

  /// Frees an eighth of the limit at once, so that the scan of all flows is amortized over that much input.
  void evict_largest_buffers(StageOutput& output) {
    std::vector<std::tuple<bool, size_t, uint32_t>> candidates;
    for (uint32_t index = 0; index < flows_.size(); ++index) {
      if (const size_t size = flows_[index].get_buffered_bytes(); size > 0) {
        // Without its start, HTTP/2 lacks its compression tables, and gives few events.
        const FlowDescription& flow = flows_[index].get_description();
        candidates.emplace_back(flow.identity.is_midstream != 0 && flow.app_protocol == AppProtocol::kHttp2, size,
                                index);
      }
    }
    std::ranges::sort(candidates, std::greater());
    uint64_t count = 0;
    for (; buffered_bytes_ > settings_.max_buffered_bytes / 8 * 7; ++count) {
      update_flow(std::get<uint32_t>(candidates[count]), last_payload_ns_, output,
                  std::mem_fn(&FlowDecoder::stop_decoding));
    }
    write_record(output, AnomalyRecord{last_payload_ns_, count}, to_bytes("decode.buffer_evicted"));
  }

  const DecodeSettings& settings_;
  DecodeScratch& scratch_;
  /// Indexed by flow_index.
  std::vector<FlowDecoder> flows_;
  /// Null while `flows_` is empty.
  std::unique_ptr<FlowIndexes> indexes_;
  MirrorFilter mirror_filter_;
  IdleConnections idle_connections_;
  /// It and its segment's records are in one chunk, so it is no part of a snapshot.
  std::optional<TcpPositionRecord> position_;
  /// The payload that filled the output. Null between chunks.
  std::unique_ptr<DeferredPayload> deferred_;
  /// Null unless a paced snapshot is in progress.
  std::unique_ptr<PacedSnapshot<uint32_t>> snapshot_;
  uint32_t flow_count_ = 0;
  uint32_t buffered_bytes_ = 0;
  /// The time of events that a GapRecord causes, since it has none.
  int64_t last_payload_ns_ = 0;
  int64_t first_flow_ns_ = INT64_MAX;
};

class DecodeStage final : public Stage {
 public:
  explicit DecodeStage(const DecodeSettings& settings) : settings_(settings) {}

  std::unique_ptr<StreamProcessor> create_processor(const StreamInfo& /*stream*/, uint32_t /*pipeline_version*/,
                                                    ByteView snapshot) override {
    return std::make_unique<DecodeProcessor>(settings_, scratch_, snapshot);
  }

 private:
  DecodeSettings settings_;
  DecodeScratch scratch_;
};

}  // namespace

std::unique_ptr<Stage> create_decode_stage(std::string_view settings_json) {
  DecodeSettings settings;
  SettingsReader reader("decode", settings_json);
  reader.read_integer("max_buffered_bytes", 1U << 10, 1U << 30, settings.max_buffered_bytes);
  reader.read_boolean("forward_payload", settings.forwards_payload);
  settings.files = read_file_settings(reader);
  reader.reject_unknown();
  return std::make_unique<DecodeStage>(settings);
}

}  // namespace eagerpipe
