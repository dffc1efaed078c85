#include "stages/feature_extraction/feature_extraction_stage.h"

#include "eagerpipe/record_processor.h"
#include "stages/events/settings_reader.h"
#include "stages/feature_extraction/flow_features.h"
#include "stages/feature_extraction/host_tracker.h"

namespace eagerpipe {
namespace {

constexpr uint8_t kSnapshotVersion = 3;

class FeatureProcessor final : public RecordProcessor<FeatureProcessor> {
 public:
  FeatureProcessor(const HostSettings& settings, Bytes& added_fields, ByteView snapshot)
      : hosts_(settings), added_fields_(added_fields) {
    const uint8_t version = snapshot.empty() ? kSnapshotVersion : std::clamp<uint8_t>(snapshot[0], 1, kSnapshotVersion);
    read_snapshot(snapshot, version, [&](ByteReader& reader) { hosts_.load_state(reader, version); });
  }

  void process_record(const RecordView& record, StageOutput& output) {
    if (record.type == FlowStartRecord::kType) {
      const auto start = record.get_body<FlowStartRecord>();
      hosts_.add_flow_start(start, !record.get_tail<FlowStartRecord>().empty());
      enforce_limits(start.time_ns, output);
    } else if (record.type == DecodedFlowRecord::kType) {
      FlowFeaturesRecord result{record.get_body<DecodedFlowRecord>()};
      result.features = compute_flow_features(result.flow, record.get_tail<DecodedFlowRecord>());
      hosts_.add_flow(result.flow, result.features);
      write_record(output, result);
      enforce_limits(result.flow.summary.time_ns, output);
    } else if (record.type == SummarizedFlowRecord::kType) {
      process_summarized_flow(record.get_body<SummarizedFlowRecord>(), output);
    } else if (record.type == EventRecord::kType) {
      process_event(record.get_body<EventRecord>(), record.get_tail<EventRecord>(), output);
    } else {
      output.write(record.bytes);
    }
  }

  void write_snapshot(Bytes& snapshot) const override {
    snapshot.reserve(snapshot.size() + get_state_bytes());
    ByteWriter writer(snapshot);
    writer(kSnapshotVersion);
    hosts_.save_state(writer);
  }

  size_t get_state_bytes() const override { return sizeof *this + hosts_.get_state_bytes(); }

 private:
  void process_summarized_flow(const SummarizedFlowRecord& record, StageOutput& output) {
    if (hosts_.add_summarized_probe(record)) {
      ScanProgressRecord result{{{.summary = record.summary, .has_tunnel_entropy = record.has_tunnel_entropy}}};
      result.probe.features = compute_flow_features(result.probe.flow, {});
      hosts_.add_flow(result.probe.flow, result.probe.features);
      write_record(output, result);
    }
    enforce_limits(record.summary.time_ns, output);
  }

  void process_event(const EventRecord& event, ByteView fields, StageOutput& output) {
    added_fields_.clear();
    if (event.event_type == EventType::kDns &&
        find_field(fields, FieldId::kDnsType).value_or(Field{}).value == "query") {
      hosts_.add_dns_query(event, find_field(fields, FieldId::kDnsName).value_or(Field{}).value, added_fields_);
    }
    write_record_head(output, event, fields.size() + added_fields_.size());
    output.write(fields);
    output.write(added_fields_);
    if (!added_fields_.empty()) {
      enforce_limits(event.time_ns, output);
    }
  }

  void enforce_limits(int64_t time_ns, StageOutput& output) {
    if (const size_t count = hosts_.enforce_limits(time_ns); count > 0) {
      write_record(output, AnomalyRecord{time_ns, count}, to_bytes("feature_extraction.host_state_evicted"));
    }
  }

  HostTracker hosts_;
  /// The stage's scratch buffer.
  Bytes& added_fields_;
};

class FeatureExtractionStage final : public Stage {
 public:
  explicit FeatureExtractionStage(const HostSettings& settings) : settings_(settings) {}

  std::unique_ptr<StreamProcessor> create_processor(const StreamInfo& /*stream*/, uint32_t /*pipeline_version*/,
                                                    ByteView snapshot) override {
    return std::make_unique<FeatureProcessor>(settings_, added_fields_, snapshot);
  }

 private:
  HostSettings settings_;
  Bytes added_fields_;
};

}  // namespace

std::unique_ptr<Stage> create_feature_extraction_stage(std::string_view settings_json) {
  constexpr uint32_t kSecondsPerDay = 86'400;
  HostSettings settings;
  SettingsReader reader("feature_extraction", settings_json);
  reader.read_integer("window_s", 1, kSecondsPerDay, settings.window_s);
  reader.read_integer("max_period_s", 1, 7 * kSecondsPerDay, settings.max_period_s);
  reader.read_integer("max_table_entries", 16, 1U << 24, settings.max_table_entries);
  reader.reject_unknown();
  return std::make_unique<FeatureExtractionStage>(settings);
}

}  // namespace eagerpipe
