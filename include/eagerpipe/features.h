// The per-flow feature vector. docs/classification.md defines each feature.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace eagerpipe {

/// Increases whenever a feature is added or changes its meaning.
inline constexpr uint32_t kFeatureVersion = 1;

// clang-format off
/// A feature of the direction toward the client follows the one toward the server.
enum class Feature : uint8_t {
  kIpProtocol, kClientPort, kServerPort, kServerScope, kAppProtocol, kIsMidstream, kEventCount, kDurationMs,
  kPacketsToserver, kPacketsToclient, kBytesToserver, kBytesToclient, kPayloadBytesToserver, kPayloadBytesToclient,
  kSizeMeanToserver, kSizeMeanToclient, kSizeDeviationToserver, kSizeDeviationToclient, kSizeMinToserver,
  kSizeMinToclient, kSizeMaxToserver, kSizeMaxToclient, kEntropyToserver, kEntropyToclient, kTcpFlagsToserver,
  kTcpFlagsToclient, kUploadPermille, kIntervalMeanUs, kIntervalDeviationUs, kIntervalMinUs, kIntervalMaxUs,
  kPayloadSize0, kPayloadSize1, kPayloadSize2, kPayloadSize3, kPayloadSize4, kPayloadSize5, kPayloadSize6,
  kPayloadSize7, kIsProbe, kClientFlowCount, kClientServerCount, kClientPortCount, kProbedPortCount, kProbedHostCount,
  kRepeatCount, kPeriodMs, kPeriodJitterPermille,
};

/// Indexed by Feature.
inline constexpr auto kFeatureNames = std::to_array<std::string_view>({
  "ip_protocol", "client_port", "server_port", "server_scope", "app_protocol", "is_midstream", "event_count",
  "duration_ms", "packets_toserver", "packets_toclient", "bytes_toserver", "bytes_toclient", "payload_bytes_toserver",
  "payload_bytes_toclient", "size_mean_toserver", "size_mean_toclient", "size_deviation_toserver",
  "size_deviation_toclient", "size_min_toserver", "size_min_toclient", "size_max_toserver", "size_max_toclient",
  "entropy_toserver", "entropy_toclient", "tcp_flags_toserver", "tcp_flags_toclient", "upload_permille",
  "interval_mean_us", "interval_deviation_us", "interval_min_us", "interval_max_us", "payload_size_0",
  "payload_size_1", "payload_size_2", "payload_size_3", "payload_size_4", "payload_size_5", "payload_size_6",
  "payload_size_7", "is_probe", "client_flow_count", "client_server_count", "client_port_count", "probed_port_count",
  "probed_host_count", "repeat_count", "period_ms", "period_jitter_permille",
});
// clang-format on
static_assert(kFeatureNames.size() == static_cast<size_t>(Feature::kPeriodJitterPermille) + 1);

/// Indexed by Feature. Every value is a whole number, or NaN if it is missing.
using FeatureVector = std::array<float, kFeatureNames.size()>;

}  // namespace eagerpipe
