#include "stages/classification/event_objects.h"

#include <utility>

#include "stages/classification/flow_identity.h"
#include "stages/events/json_limits.h"
#include "stages/events/text.h"

namespace eagerpipe {
namespace {

constexpr auto kStateNames = std::to_array<std::string_view>({"new", "established", "closed"});
constexpr auto kReasonNames =
    std::to_array<std::string_view>({"unknown", "timeout", "forced", "shutdown", "tcp_reuse"});

void write_flow_object(const DecodedFlowRecord& flow, JsonWriter& json) {
  const FlowCounters& counters = flow.summary.counters;
  json.write_key("flow").begin_object();
  json.write_key("pkts_toserver").write_integer(counters.directions[kToServer].packet_count);
  json.write_key("pkts_toclient").write_integer(counters.directions[kToClient].packet_count);
  json.write_key("bytes_toserver").write_integer(counters.directions[kToServer].byte_count);
  json.write_key("bytes_toclient").write_integer(counters.directions[kToClient].byte_count);
  json.write_key("start").write_timestamp(counters.start_ns);
  json.write_key("end").write_timestamp(counters.end_ns);
  json.write_key("state").write_name(get_enumerator_name(kStateNames, flow.summary.state));
  if (flow.is_final()) {
    json.write_key("reason").write_name(get_enumerator_name(kReasonNames, flow.summary.reason));
  }
  json.write_key("first_offset").write_integer(counters.first_offset);
  json.write_key("last_offset").write_integer(counters.last_offset);
  if (flow.has_inferred_roles != 0) {
    json.write_key("inferred_roles").write_boolean(true);
  }
  json.end_object();
}

void write_payload_object(const DecodedFlowRecord& flow, Direction direction, JsonWriter& json) {
  const DirectionCounters& counters = flow.summary.counters.directions[direction];
  json.begin_object();
  json.write_key("length").write_integer(counters.payload_bytes);
  if (flow.is_final()) {
    json.write_key("sha256").write_hex(flow.payload_sha256[direction]);
  }
  json.write_key("gap_bytes").write_integer(counters.gap_bytes);
  if (counters.has_inferred_first_byte != 0) {
    json.write_key("inferred_first_byte").write_boolean(true);
  }
  json.end_object();
}

/// Alerts go to more readers than the events do, and any part of a URL can be a secret. So an alert has only the
/// longest part of `url` that an operand of `rule` has matched.
std::string_view get_matched_part(const AlertRule& rule, const RuleAttribute& attribute, std::string_view url) {
  std::string_view longest;
  for (const RuleCondition& condition : rule.conditions) {
    if (condition.get_attribute().get_name() == attribute.get_name()) {
      longest = std::ranges::max(longest, condition.find_match(url).value_or(""), {}, &std::string_view::size);
    }
  }
  return longest;
}

void write_rule_value(const AlertRule& rule, const RuleAttribute& attribute, const RuleInput& input, JsonWriter& json) {
  const RuleValue value = attribute.get_value(input);
  if (const auto* const number = std::get_if<double>(&value)) {
    // A flow_id has more digits than a float.
    const bool is_count =
        *number >= 0 && *number < 0x1p53 && *number == static_cast<double>(static_cast<uint64_t>(*number));
    is_count ? json.write_integer(static_cast<uint64_t>(*number)) : json.write_float(static_cast<float>(*number));
  } else if (const auto* const text = std::get_if<std::string_view>(&value)) {
    const bool is_url = attribute.get_format() == RuleAttribute::Format::kUrl;
    attribute.get_format() == RuleAttribute::Format::kBoolean
        ? json.write_boolean(*text == "true")
        : json.write_text(is_url ? get_matched_part(rule, attribute, *text) : *text);
  } else if (const auto* const address = std::get_if<ByteView>(&value)) {
    json.write_address(*address);
  } else {
    json.write_json("null");
  }
}

struct FieldPath {
  /// The nested objects that have the field, outermost first.
  std::vector<std::string_view> objects;
  std::string_view key;
  /// Equal for fields with equal `objects`.
  size_t object_id = 0;
};

std::array<FieldPath, kFields.size()> make_field_paths() {
  std::array<FieldPath, kFields.size()> paths;
  for (size_t index = 0; index < paths.size(); ++index) {
    FieldPath& path = paths[index];
    path = {.objects = {get_object_name(kFields[index])}, .key = kFields[index].name};
    for (size_t dot = 0; (dot = path.key.find('.')) != std::string_view::npos; path.key.remove_prefix(dot + 1)) {
      path.objects.push_back(path.key.substr(0, dot));
    }
    path.object_id = std::ranges::find(paths, path.objects, &FieldPath::objects) - paths.begin();
  }
  return paths;
}

void write_field_value(FieldKind kind, const Field& field, JsonWriter& json) {
  switch (kind) {
    case FieldKind::kText:
      json.write_text(field.value);
      break;
    case FieldKind::kInteger:
      json.write_integer(field.get_integer64());
      break;
    case FieldKind::kJson:
      json.write_json(field.value);
      break;
    case FieldKind::kBoolean:
      json.write_boolean(field.value == "true");
      break;
    case FieldKind::kAddress:
      field.value.size() == 4 ? json.write_address(to_bytes(field.value)) : json.write_json("null");
      break;
  }
}

}  // namespace

void write_app_protocol(AppProtocol protocol, JsonWriter& json) {
  json.write_key("app_proto").write_name(get_enumerator_name(kAppProtocolNames, protocol));
}

void write_flow_members(const FlowFeaturesRecord& record, const Classification& classification, JsonWriter& json) {
  write_app_protocol(record.flow.app_protocol, json);
  write_flow_object(record.flow, json);

  json.write_key("flow_payload").begin_object();
  write_payload_object(record.flow, kToServer, json.write_key("toserver"));
  write_payload_object(record.flow, kToClient, json.write_key("toclient"));
  json.end_object();

  json.write_key("features").begin_object();
  json.write_key("version").write_integer(kFeatureVersion);
  json.write_key("values").begin_array();
  json.write_floats(record.features);
  json.end_array();
  json.end_object();

  json.write_key("classification").begin_object();
  json.write_key("label").write_text(classification.label);
  json.write_key("score").write_float(static_cast<float>(classification.score));
  if (classification.rule_label) {
    json.write_key("rule_label").write_text(*classification.rule_label);
  }
  json.end_object();
}

void write_field_objects(EventType event_type, ByteView fields, JsonWriter& json) {
  static const std::array<FieldPath, kFields.size()> kPaths = make_field_paths();
  const std::string_view own_name = get_enumerator_name(kEventTypeNames, event_type);
  const FieldPath* open_path = nullptr;
  const auto enter_objects = [&](const FieldPath& path) {
    size_t depth = 0;
    if (open_path != nullptr) {
      depth = std::ranges::mismatch(open_path->objects, path.objects).in1 - open_path->objects.begin();
      for (size_t count = open_path->objects.size() - depth; count > 0; --count) {
        json.end_object();
      }
    }
    for (; depth < path.objects.size(); ++depth) {
      json.write_key(depth == 0 && event_type == EventType::kQuic ? own_name : path.objects[depth]).begin_object();
    }
    open_path = &path;
  };
  while (const std::optional<Field> field = take_field(fields)) {
    const auto index = static_cast<size_t>(field->id);
    if (open_path == nullptr || open_path->object_id != kPaths[index].object_id) {
      enter_objects(kPaths[index]);
    }
    write_field_value(kFields[index].kind, *field, json.write_key(kPaths[index].key));
  }
  if (open_path == nullptr) {
    json.write_key(own_name).write_json("{}");
  }
  enter_objects({});
}

bool is_valid_custom_event(std::string_view event_type, std::string_view json_object) {
  constexpr auto kOtherReservedNames = std::to_array<std::string_view>(
      {"",           "alert",     "chunk",       "error",     "timestamp", "event_type",    "tenant", "stream_name",
       "generation", "sequence",  "event_index", "flow_id",   "vlan",      "encapsulation", "src_ip", "src_port",
       "dest_ip",    "dest_port", "proto",       "icmp_type", "icmp_code", "community_id"});
  // A plugin for a release without the later event types may have added one of them itself.
  const auto reserved_types = std::span(kEventTypeNames).first(static_cast<size_t>(EventType::kAnomaly) + 1);
  return event_type.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") == std::string_view::npos &&
         std::ranges::count(reserved_types, event_type) + std::ranges::count(kOtherReservedNames, event_type) == 0 &&
         json_object.starts_with('{') &&
         std::ranges::none_of(to_bytes(json_object), [](uint8_t byte) { return byte < ' '; }) &&
         is_storable_json(json_object);
}

void write_flood_members(const FloodSummaryRecord& summary, JsonWriter& json) {
  const size_t address_bytes = summary.ip_version == 4 ? 4 : 16;
  if (summary.has_several_clients == 0) {
    json.write_key("src_ip").write_address(ByteView(summary.client_address).first(address_bytes));
  }
  if (summary.has_several_servers == 0) {
    json.write_key("dest_ip").write_address(ByteView(summary.server_address).first(address_bytes));
  }
  if (summary.has_several_ports == 0) {
    json.write_key("dest_port").write_integer(summary.server_port);
  }
  if (summary.has_several_protocols == 0) {
    json.write_key("proto").write_name(get_ip_protocol_name(summary.protocol));
  }
  json.write_key("flow_summary").begin_object();
  json.write_key("flow_count").write_integer(summary.flow_count);
  json.write_key("pkts_toserver").write_integer(summary.packet_counts[kToServer]);
  json.write_key("pkts_toclient").write_integer(summary.packet_counts[kToClient]);
  json.write_key("bytes_toserver").write_integer(summary.byte_counts[kToServer]);
  json.write_key("bytes_toclient").write_integer(summary.byte_counts[kToClient]);
  json.write_key("start").write_timestamp(summary.start_ns);
  json.write_key("end").write_timestamp(summary.end_ns);
  json.end_object();
}

void write_flow_times(const FlowCounters& counters, JsonWriter& json) {
  json.write_key("flow").begin_object();
  json.write_key("start").write_timestamp(counters.start_ns);
  json.write_key("end").write_timestamp(counters.end_ns);
  json.end_object();
}

void write_alert_members(const AlertRule& rule, const RuleInput& input, JsonWriter& json) {
  write_app_protocol(input.app_protocol, json);
  json.write_key("alert").begin_object();
  json.write_key("signature_id").write_integer(rule.signature_id);
  json.write_key("signature").write_text(rule.signature);
  json.write_key("category").write_text(rule.category);
  json.write_key("severity").write_integer(rule.severity);
  json.write_key("matched").begin_object();
  std::string_view previous_name;
  for (const RuleCondition& condition : rule.conditions) {
    const RuleAttribute& attribute = condition.get_attribute();
    if (std::exchange(previous_name, attribute.get_name()) != attribute.get_name()) {
      write_rule_value(rule, attribute, input, json.write_key(attribute.get_name()));
    }
  }
  json.end_object();
  json.end_object();
}

void write_chunk_object(const ChunkInfo& chunk, const ChunkSummaryRecord& summary, uint32_t pipeline_version,
                        JsonWriter& json) {
  json.write_key("chunk").begin_object();
  json.write_key("offset").write_integer(chunk.offset);
  json.write_key("bytes").write_integer(chunk.byte_count);
  json.write_key("packet_count").write_integer(summary.packet_count);
  json.write_key("undecoded_packet_count").write_integer(summary.undecoded_packet_count);
  json.write_key("dropped_packet_count").write_integer(chunk.dropped_packet_count);
  json.write_key("pipeline_version").write_integer(pipeline_version);
  json.write_key("is_last").write_boolean(chunk.is_last);
  json.end_object();
}

}  // namespace eagerpipe
