// The records that `decode`, `feature_extraction` and plugins emit. See docs/records.md.
#pragma once

#include "eagerpipe/event_fields.h"
#include "eagerpipe/features.h"
#include "eagerpipe/records.h"

namespace eagerpipe {

constexpr RecordType make_analysis_type(uint16_t index) {
  return static_cast<RecordType>(static_cast<uint16_t>(RecordType::kFirstAnalysisType) + index);
}

/// A protocol event of a flow. The tail is its fields (event_fields.h).
struct EventRecord {
  static constexpr RecordType kType = make_analysis_type(0);

  int64_t time_ns = 0;
  EventType event_type = EventType::kDns;
  AppProtocol app_protocol = AppProtocol::kUnknown;
  /// 1 if the low 8 bits of the flow's tunnel_id are NVGRE's entropy.
  uint8_t has_tunnel_entropy = 0;
  std::array<uint8_t, 5> reserved{};
  FlowIdentity identity;
};

/// Replaces a FlowEndRecord, or a FlowUpdateRecord if `summary.reason` is kNone.
struct DecodedFlowRecord {
  static constexpr RecordType kType = make_analysis_type(1);

  FlowSummary summary;
  /// Zero in an update.
  std::array<Sha256Digest, 2> payload_sha256{};
  /// The number of EventRecords of this flow so far.
  uint32_t event_count = 0;
  AppProtocol app_protocol = AppProtocol::kUnknown;
  /// 1 if the low 8 bits of the flow's tunnel_id are NVGRE's entropy.
  uint8_t has_tunnel_entropy = 0;
  /// 1 if only the ports and the first packet's direction say which endpoint is the client.
  uint8_t has_inferred_roles = 0;
  uint8_t reserved = 0;

  bool is_final() const { return summary.reason != FlowEndReason::kNone; }
};

/// Replaces a DecodedFlowRecord.
struct FlowFeaturesRecord {
  static constexpr RecordType kType = make_analysis_type(2);

  DecodedFlowRecord flow;
  FeatureVector features;
};

/// Replaces a SummarizedFlowRecord with which a scan has grown. It can raise an alert, and gives no `flow` event.
struct ScanProgressRecord {
  static constexpr RecordType kType = make_analysis_type(4);

  FlowFeaturesRecord probe;
};

/// An event of a plugin, for `classification` to write. The tail is the event's type and then a JSON object.
struct CustomEventRecord {
  static constexpr RecordType kType = make_analysis_type(3);

  int64_t time_ns = 0;
  uint32_t event_type_size = 0;
  /// 1 if `identity` is set.
  uint32_t has_flow = 0;
  FlowIdentity identity;
};

/// Adds a result line whose member `event_type` is `json_object`. `event_type` has lowercase letters, digits and
/// underscores, and is no member of a line and no built-in event type up to `anomaly`. `flow` may be null.
inline void write_custom_event(StageOutput& output, int64_t time_ns, const FlowIdentity* flow,
                               std::string_view event_type, std::string_view json_object) {
  const CustomEventRecord record{time_ns, static_cast<uint32_t>(event_type.size()), flow != nullptr ? 1U : 0U,
                                 flow != nullptr ? *flow : FlowIdentity()};
  write_record_head(output, record, event_type.size() + json_object.size());
  output.write(to_bytes(event_type));
  output.write(to_bytes(json_object));
}

static_assert(std::has_unique_object_representations_v<EventRecord> &&
              std::has_unique_object_representations_v<CustomEventRecord> &&
              std::has_unique_object_representations_v<DecodedFlowRecord> &&
              sizeof(FlowFeaturesRecord) == sizeof(DecodedFlowRecord) + sizeof(FeatureVector));

}  // namespace eagerpipe
