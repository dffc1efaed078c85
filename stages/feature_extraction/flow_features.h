#pragma once

#include "eagerpipe/analysis_records.h"

namespace eagerpipe {

/// Stores `value`, rounded to a whole number: results are shorter and faster to write without fractions.
inline void set_feature(FeatureVector& features, Feature feature, double value) {
  // Adding and subtracting 1.5 * 2^52 rounds to the nearest even integer without a library call.
  constexpr double kRoundingConstant = 0x1.8p52;
  features[static_cast<size_t>(feature)] = static_cast<float>(value + kRoundingConstant - kRoundingConstant);
}

/// Whether the flow looks like a test for an open port: the client never completed a TCP handshake, or got no reply
/// from a UDP port below the ephemeral and traceroute ranges.
bool is_probe(const FlowSummary& flow);

/// Returns the features that depend on the flow alone. The others are missing. `tail` is the record's.
FeatureVector compute_flow_features(const DecodedFlowRecord& flow, ByteView tail);

}  // namespace eagerpipe
