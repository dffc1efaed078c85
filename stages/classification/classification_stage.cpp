#include "stages/classification/classification_stage.h"

#include <fmt/format.h>
#include <xxhash.h>

#include "eagerpipe/record_processor.h"
#include "stages/classification/event_objects.h"
#include "stages/classification/flow_identity.h"
#include "stages/classification/xgboost_model.h"
#include "stages/events/expiring_table.h"
#include "stages/events/settings_reader.h"
#include "stages/events/text.h"
#include "stages/events/tunnel_network.h"

namespace eagerpipe {
namespace {

constexpr uint8_t kSnapshotVersion = 2;
/// No rule has this signature_id. It marks the entries of a version 1 snapshot, which had a match count instead.
constexpr uint32_t kUnknownSignatureId = 0;

/// What the streams of a stage share: its configuration and scratch memory.
struct Classifier {
  RuleSet rules;
  std::optional<XgboostModel> model;
  std::vector<std::string> model_labels;
  uint32_t max_suppression_entries = 0;
  absl::flat_hash_map<std::string, TenantIndicators> indicators;

  JsonWriter json;
  FlowIdentityWriter identity_writer;

  Classification classify(const RuleInput& flow) {
    const LabelRule& rule = rules.find_label(flow);
    if (!model) {
      return {rule.label, rule.score};
    }
    const Prediction prediction = model->predict(*flow.features);
    return {model_labels[prediction.class_index], prediction.score, rule.label};
  }
};

/// Depends on the signature_id, not on the rule's position, so that suppression survives a change of the rules.
uint64_t hash_suppression_key(const AlertRule& rule, const RuleInput& input) {
  const FlowIdentity& flow = input.identity;
  const std::array<uint32_t, 4> scope{rule.signature_id, get_tunnel_network(flow, input.has_tunnel_entropy),
                                      flow.vlan_ids[0], flow.vlan_ids[1]};
  uint64_t hash = XXH3_64bits(&scope, sizeof scope);
  for (const RuleAttribute& attribute : rule.suppress_by) {
    const RuleValue value = attribute.get_value(input);
    if (const auto* const number = std::get_if<double>(&value)) {
      hash = XXH3_64bits_withSeed(number, sizeof *number, hash);
    } else if (const auto* const text = std::get_if<std::string_view>(&value)) {
      // Values that conditions cannot tell apart are equal.
      std::string normalized(attribute.get_format() == RuleAttribute::Format::kHostName ? remove_trailing_dot(*text)
                                                                                        : *text);
      std::ranges::transform(normalized, normalized.begin(), to_lowercase);
      hash = XXH3_64bits_withSeed(normalized.data(), normalized.size(), hash);
    } else if (const auto* const address = std::get_if<ByteView>(&value)) {
      hash = XXH3_64bits_withSeed(address->data(), address->size(), hash);
    }
  }
  return hash;
}

class ClassificationProcessor final : public RecordProcessor<ClassificationProcessor> {
 public:
  ClassificationProcessor(Classifier& classifier, const StreamInfo& stream, uint32_t pipeline_version,
                          ByteView snapshot)
      : classifier_(classifier),
        pipeline_version_(pipeline_version),
        tenant_(stream.tenant),
        indicators_(classifier.indicators.at(classifier.indicators.contains(tenant_) ? tenant_ : "")) {
    const uint8_t version = snapshot.empty() ? kSnapshotVersion : std::clamp<uint8_t>(snapshot[0], 1, kSnapshotVersion);
    read_snapshot(snapshot, version, [this](ByteReader& reader) { reader(last_alerts_); });
    // The snapshot may be from a pipeline version with other rules. An entry without a rule keeps its lifetime.
    last_alerts_.update_entries([&](auto& entry) {
      entry.value = version >= 2 ? entry.value : kUnknownSignatureId;
      entry.lifetime_s = classifier_.rules.find_suppress_s(entry.value).value_or(entry.lifetime_s);
    });
    JsonWriter& json = classifier_.json;
    json.clear();
    json.write_key("tenant").write_text(stream.tenant);
    json.write_key("stream_name").write_text(stream.name);
    json.write_key("generation").write_integer(stream.generation);
    stream_members_ = json.get_text();
  }

  void begin_chunk(const ChunkInfo& chunk, StageOutput& /*output*/) override {
    sequence_ = chunk.sequence;
    event_index_ = 0;
    chunk_summary_ = {};
    input_range_ = {chunk.offset, chunk.byte_count};
    capture_drop_count_ = 0;
  }

  void process_record(const RecordView& record, StageOutput& output) {
    if (record.type == EventRecord::kType) {
      write_event(record.get_body<EventRecord>(), record.get_tail<EventRecord>(), output);
    } else if (record.type == FlowFeaturesRecord::kType) {
      write_flow(record.get_body<FlowFeaturesRecord>(), true, output);
    } else if (record.type == ScanProgressRecord::kType) {
      write_flow(record.get_body<ScanProgressRecord>().probe, false, output);
    } else if (record.type == FloodSummaryRecord::kType) {
      const auto summary = record.get_body<FloodSummaryRecord>();
      write_flood_members(summary, begin_line(summary.time_ns, "flow_summary"));
      end_line(output);
    } else if (record.type == ChunkSummaryRecord::kType) {
      chunk_summary_ = record.get_body<ChunkSummaryRecord>();
      if (const ByteView tail = record.get_tail<ChunkSummaryRecord>(); tail.size() >= sizeof input_range_) {
        std::memcpy(&input_range_, tail.data(), sizeof input_range_);
      }
    } else if (record.type == CaptureDropsRecord::kType) {
      capture_drop_count_ += record.get_body<CaptureDropsRecord>().packet_count;
    } else if (record.type == AnomalyRecord::kType) {
      write_anomaly(record.get_body<AnomalyRecord>(), to_text(record.get_tail<AnomalyRecord>()), output);
    } else if (record.type == ErrorRecord::kType) {
      write_error(record.get_body<ErrorRecord>().time_ns, to_text(record.get_tail<ErrorRecord>()), output);
    } else if (record.type == CustomEventRecord::kType) {
      write_plugin_event(record.get_body<CustomEventRecord>(), to_text(record.get_tail<CustomEventRecord>()), output);
    }
  }

  bool finish_chunk(const ChunkInfo& chunk, StageOutput& output) override {
    ChunkInfo reported_chunk = chunk;
    reported_chunk.offset = input_range_.offset;
    reported_chunk.byte_count = input_range_.byte_count;
    reported_chunk.dropped_packet_count += capture_drop_count_;
    write_chunk_object(reported_chunk, chunk_summary_, pipeline_version_, begin_line(chunk_summary_.time_ns, "chunk"));
    end_line(output);
    return true;
  }

  void write_snapshot(Bytes& snapshot) const override { ByteWriter{snapshot}(kSnapshotVersion, last_alerts_); }

  size_t get_state_bytes() const override {
    return sizeof *this + stream_members_.size() + last_alerts_.get_state_bytes();
  }

 private:
  JsonWriter& begin_line(int64_t time_ns, std::string_view event_type) {
    JsonWriter& json = classifier_.json;
    json.clear();
    json.begin_object();
    json.write_key("timestamp").write_timestamp(time_ns);
    json.write_key("event_type").write_name(event_type);
    json.write_fragment(stream_members_);
    json.write_key("sequence").write_integer(sequence_);
    json.write_key("event_index").write_integer(event_index_++);
    return json;
  }

  JsonWriter& begin_flow_line(int64_t time_ns, std::string_view event_type, const FlowIdentity& flow) {
    JsonWriter& json = begin_line(time_ns, event_type);
    classifier_.identity_writer.write_members(flow, json);
    return json;
  }

  void end_line(StageOutput& output) {
    classifier_.json.end_line();
    output.write(to_bytes(classifier_.json.get_text()));
  }

  void write_event(const EventRecord& event, ByteView fields, StageOutput& output) {
    // Flows have their own record type, and their rules need features.
    if (event.event_type <= EventType::kFlowUpdate || static_cast<size_t>(event.event_type) >= kEventTypeNames.size()) {
      return;
    }
    const std::string_view name = get_enumerator_name(kEventTypeNames, event.event_type);
    JsonWriter& json = begin_flow_line(event.time_ns, name, event.identity);
    if (event.event_type == EventType::kFileInfo) {
      write_app_protocol(event.app_protocol, json);
    }
    write_field_objects(event.event_type, fields, json);
    end_line(output);
    const RuleInput input{.identity = event.identity,
                          .app_protocol = event.app_protocol,
                          .fields = fields,
                          .has_tunnel_entropy = event.has_tunnel_entropy != 0,
                          .tenant = tenant_,
                          .indicators = &indicators_};
    write_alerts(event.event_type, input, event.time_ns, nullptr, output);
  }

  /// Without `has_event`, it writes only the flow's alerts.
  void write_flow(const FlowFeaturesRecord& record, bool has_event, StageOutput& output) {
    const FlowSummary& summary = record.flow.summary;
    RuleInput input{.identity = summary.identity,
                    .app_protocol = record.flow.app_protocol,
                    .features = &record.features,
                    .has_tunnel_entropy = record.flow.has_tunnel_entropy != 0,
                    .tenant = tenant_,
                    .indicators = &indicators_};
    const Classification classification = classifier_.classify(input);
    if (has_event) {
      const std::string_view name = record.flow.is_final() ? "flow" : "flow_update";
      write_flow_members(record, classification, begin_flow_line(summary.time_ns, name, summary.identity));
      end_line(output);
    }
    input.label = classification.label;
    input.score = classification.score;
    write_alerts(EventType::kFlow, input, summary.time_ns, &summary.counters, output);
  }

  /// `flow_counters` is null unless `event_type` is kFlow.
  void write_alerts(EventType event_type, const RuleInput& input, int64_t time_ns, const FlowCounters* flow_counters,
                    StageOutput& output) {
    const uint32_t now_s = to_table_seconds(time_ns);
    for (const AlertRule& rule : classifier_.rules.get_alert_rules(event_type)) {
      if (matches_all(rule.conditions, input) && record_match(rule, input, now_s)) {
        JsonWriter& json = begin_flow_line(time_ns, "alert", input.identity);
        if (flow_counters != nullptr) {
          write_flow_times(*flow_counters, json);
        }
        write_alert_members(rule, input, json);
        end_line(output);
      }
    }
    const size_t count = last_alerts_.enforce_limits(now_s, classifier_.max_suppression_entries);
    if (count > 0) {
      write_anomaly({time_ns, count}, "classification.suppression_evicted", output);
    }
  }

  /// Returns whether this match of `rule` raises an alert.
  bool record_match(const AlertRule& rule, const RuleInput& input, uint32_t now_s) {
    if (rule.suppress_s == 0) {
      return true;
    }
    const uint64_t key = hash_suppression_key(rule, input);
    if (auto* const entry = last_alerts_.find_entry(key)) {
      *entry = {entry->start_s, rule.suppress_s, rule.signature_id};
      if (entry->is_live(now_s)) {
        return false;
      }
    }
    last_alerts_.find_or_insert(key, now_s, rule.suppress_s).value = rule.signature_id;
    return true;
  }

  void write_plugin_event(const CustomEventRecord& event, std::string_view tail, StageOutput& output) {
    const std::string_view name = tail.substr(0, event.event_type_size);
    const std::string_view json_object = tail.substr(name.size());
    if (!is_valid_custom_event(name, json_object)) {
      write_error(
          event.time_ns,
          fmt::format("a plugin's event \"{}\" has a reserved or invalid type, or is not a JSON object on one line "
                      "within the limits for nesting and numbers",
                      name),
          output);
      return;
    }
    JsonWriter& json =
        event.has_flow != 0 ? begin_flow_line(event.time_ns, name, event.identity) : begin_line(event.time_ns, name);
    json.write_key(name).write_json(json_object);
    end_line(output);
  }

  void write_error(int64_t time_ns, std::string_view message, StageOutput& output) {
    JsonWriter& json = begin_line(time_ns, "error");
    json.write_key("error").begin_object();
    json.write_key("message").write_text(message);
    json.end_object();
    end_line(output);
  }

  void write_anomaly(const AnomalyRecord& anomaly, std::string_view name, StageOutput& output) {
    JsonWriter& json = begin_line(anomaly.time_ns, "anomaly");
    json.write_key("anomaly").begin_object();
    json.write_key("event").write_text(name);
    json.write_key("count").write_integer(anomaly.count);
    json.end_object();
    end_line(output);
  }

  Classifier& classifier_;
  uint32_t pipeline_version_;
  std::string tenant_;
  const TenantIndicators& indicators_;
  /// The JSON members that name the stream.
  std::string stream_members_;
  /// For each suppression key, the time and the signature_id of its last alert. The lifetime is that rule's suppress_s.
  ExpiringTable<uint32_t> last_alerts_;

  uint64_t sequence_ = 0;
  uint64_t event_index_ = 0;
  ChunkSummaryRecord chunk_summary_;
  InputRange input_range_;
  /// Packets that the capture file itself declares as dropped in this chunk.
  uint64_t capture_drop_count_ = 0;
};

class ClassificationStage final : public Stage {
 public:
  explicit ClassificationStage(Classifier classifier) : classifier_(std::move(classifier)) {}

  std::unique_ptr<StreamProcessor> create_processor(const StreamInfo& stream, uint32_t pipeline_version,
                                                    ByteView snapshot) override {
    return std::make_unique<ClassificationProcessor>(classifier_, stream, pipeline_version, snapshot);
  }

 private:
  Classifier classifier_;
};

/// Without `model_labels`, a class's label is its number.
void complete_model_labels(size_t class_count, std::vector<std::string>& labels) {
  if (labels.empty()) {
    for (size_t index = 0; index < class_count; ++index) {
      labels.push_back(std::to_string(index));
    }
  } else if (labels.size() != class_count) {
    throw std::invalid_argument(
        fmt::format("setting model_labels has {} labels, but the model has {} classes", labels.size(), class_count));
  }
}

Classifier create_classifier(std::string_view settings_json) {
  std::vector<std::string> model_labels;
  uint32_t max_suppression_entries = 1U << 16;
  SettingsReader reader("classification", settings_json);
  auto revision = SettingsRevision::kOriginal;
  reader.read_integer("revision", 1, static_cast<uint64_t>(SettingsRevision::kCurrent), revision);
  const std::optional<std::string> rules = reader.read_text("rules");
  const std::optional<std::string> model_text = reader.read_text("model");
  reader.read_texts("model_labels", model_labels);
  reader.read_integer("max_suppression_entries", 16, 1U << 24, max_suppression_entries);
  reader.reject_unknown();

  std::optional<XgboostModel> model;
  if (model_text) {
    model.emplace(*model_text, revision);
  }
  complete_model_labels(model ? model->get_class_count() : 0, model_labels);
  return {RuleSet(rules, revision, model_labels), std::move(model), model_labels, max_suppression_entries};
}

}  // namespace

std::unique_ptr<Stage> create_classification_stage(std::string_view settings_json,
                                                   const std::vector<NamedIndicatorSet>& indicator_sets) {
  Classifier classifier = create_classifier(settings_json);
  classifier.indicators = group_indicators_by_tenant(indicator_sets);
  return std::make_unique<ClassificationStage>(std::move(classifier));
}

std::set<std::string> list_tested_set_names(std::string_view settings_json) {
  // Large rules and models take long to parse.
  return settings_json.find("in_set") == std::string_view::npos
             ? std::set<std::string>()
             : create_classifier(settings_json).rules.list_set_names();
}

std::string add_classification_revision(std::string_view settings_json) {
  nlohmann::json settings = nlohmann::json::parse(settings_json, nullptr, false);
  if (!settings.contains("rules") && !settings.contains("model")) {
    return std::string(settings_json);
  }
  settings.emplace("revision", SettingsRevision::kCurrent);
  return settings.dump();
}

}  // namespace eagerpipe
