// The members of a result line that depend on its event_type. docs/results.md describes them.
#pragma once

#include "stages/classification/rule_set.h"
#include "stages/events/json_writer.h"

namespace eagerpipe {

struct Classification {
  std::string_view label;
  double score = 0;
  /// What the rules say, if a model gave `label`.
  std::optional<std::string_view> rule_label;
};

void write_app_protocol(AppProtocol protocol, JsonWriter& json);

void write_flow_members(const FlowFeaturesRecord& record, const Classification& classification, JsonWriter& json);

/// Writes the objects that an EventRecord's fields belong to. The fields of one object must be adjacent.
void write_field_objects(EventType event_type, ByteView fields, JsonWriter& json);

/// Whether a plugin's event gives a valid line that cannot be taken for a built-in event.
bool is_valid_custom_event(std::string_view event_type, std::string_view json_object);

/// Writes the `flow` object of an alert that a flow raised, by which a search finds it at the times of its packets.
void write_flow_times(const FlowCounters& counters, JsonWriter& json);

void write_alert_members(const AlertRule& rule, const RuleInput& input, JsonWriter& json);

void write_chunk_object(const ChunkInfo& chunk, const ChunkSummaryRecord& summary, uint32_t pipeline_version,
                        JsonWriter& json);

/// Writes the endpoints that the flows share, and the object `flow_summary`.
void write_flood_members(const FloodSummaryRecord& summary, JsonWriter& json);

}  // namespace eagerpipe
