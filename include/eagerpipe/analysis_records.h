// The records that `decode` and `feature_extraction` emit. See docs/records.md.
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
  std::array<uint8_t, 6> reserved{};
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
  std::array<uint8_t, 3> reserved{};

  bool is_final() const { return summary.reason != FlowEndReason::kNone; }
};

/// Replaces a DecodedFlowRecord.
struct FlowFeaturesRecord {
  static constexpr RecordType kType = make_analysis_type(2);

  DecodedFlowRecord flow;
  FeatureVector features;
};

static_assert(std::has_unique_object_representations_v<EventRecord> &&
              std::has_unique_object_representations_v<DecodedFlowRecord> &&
              sizeof(FlowFeaturesRecord) == sizeof(DecodedFlowRecord) + sizeof(FeatureVector));

}  // namespace eagerpipe
