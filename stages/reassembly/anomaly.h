#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace eagerpipe {

/// Snapshots store these values, so append new ones. docs/records.md describes each.
enum class Anomaly : uint8_t {
  kUnsupportedLinkType,
  kUnknownInterface,
  kNotIp,
  kTruncatedHeader,
  kInvalidHeader,
  kTimeReset,
  kFragmentConflict,
  kFragmentIncomplete,
  kFragmentEvicted,
  kTcpConflict,
  kTcpOutOfWindow,
  kTcpBufferEvicted,
  kFlowEvicted,
  kTimeOutlier,
  kFragmentUnverified,
  kTcpUnverified,
  kLatePacket,
  kPossibleCut,
  kTimeStep,
  kFlowSummarized,
};

inline constexpr auto kAnomalyNames = std::to_array<std::string_view>({
    "decoder.unsupported_link_type",
    "decoder.unknown_interface",
    "decoder.not_ip",
    "decoder.truncated_header",
    "decoder.invalid_header",
    "capture.time_reset",
    "defrag.conflicting_overlap",
    "defrag.incomplete",
    "defrag.evicted",
    "stream.conflicting_overlap",
    "stream.out_of_window",
    "stream.buffer_evicted",
    "flow.evicted",
    "capture.time_outlier",
    "defrag.unverified",
    "stream.unverified_overlap",
    "capture.late_packet",
    "capture.possible_cut",
    "capture.time_step",
    "flow.summarized",
});

}  // namespace eagerpipe
