// The per-flow feature vector. A name with _* stands for _toserver and then _toclient.
//
// 0-2    ip_protocol, client_port, server_port: For ICMP the ports are the type and the code.
// 3      server_scope: 0 Internet; 1 private, shared, link-local or loopback; 2 multicast or broadcast. A private
//        address that ends in 255 is a broadcast address unless it replies or the flow is TCP.
// 4      app_protocol: The index of app_proto in kAppProtocolNames.
// 5      is_midstream: 1 for TCP without a first SYN.
// 6      event_count: The flow's dns, http, tls, quic, ssh, login and anomaly events.
// 7      duration_ms.
// 8-13   packets_*, bytes_*, payload_bytes_*: Payload includes gaps.
// 14-21  size_mean_*, size_deviation_*, size_min_*, size_max_*: Of packets on the wire; missing without one.
// 22-23  entropy_*: Of up to 256 leading payload bytes, in 1/1,000 bit per byte.
// 24-25  tcp_flags_*: The union of the flags; missing unless TCP.
// 26     upload_permille: The client's share of the payload.
// 27-30  interval_mean_us, interval_deviation_us, interval_min_us, interval_max_us: Between packets of both
//        directions.
// 31-38  payload_size_0 to payload_size_7: The first payloads, negative toward the client; without TCP duplicates and
//        retransmissions.
// 39     is_probe: 1 if a TCP client never sent an ACK (a lone RST aside), or a UDP port below 32768 did not reply.
// 40-42  client_flow_count, client_server_count, client_port_count: The client's flows that ended in the current
//        window, and their distinct servers and server ports.
// 43     probed_port_count: Distinct ports of this server that the client probed in the current window.
// 44     probed_host_count: Distinct hosts that the client probed on this port in the current window.
// 45     repeat_count: Intervals of 1 s to max_period_s between the client's connections to this server and port. A
//        TCP flow without a SYN, or a UDP flow from one of the last four client ports, is no new connection.
// 46-47  period_ms, period_jitter_permille: Moving averages over about eight intervals: their length, and their
//        absolute deviation relative to it.
//
// Host state is per stream, VLAN and tunnel; a GTP-U TEID and NVGRE's entropy bits do not count. A window starts with
// the earliest flow that it counts. A probe counts at the time of its first packet and a client's flow at that of its
// last, whenever the flow times out. Distinct counts are estimates with about 5% standard error, and saturate near
// 1,600.
//
// A registered domain is the last two labels of a name, or three under a country code with a label such as co or com.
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
