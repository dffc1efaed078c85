#include "stages/feature_extraction/flow_features.h"

#include <cmath>
#include <limits>

namespace eagerpipe {
namespace {

using enum Feature;

enum AddressScope : uint8_t { kGlobalScope = 0, kPrivateScope = 1, kGroupScope = 2 };

AddressScope get_server_scope(const FlowSummary& flow) {
  const FlowIdentity& identity = flow.identity;
  const IpAddress& address = identity.server_address;
  if (identity.ip_version == 6) {
    const bool is_private = (address[0] & 0xfe) == 0xfc || (address[0] == 0xfe && address[1] >> 6 == 2) ||
                            address == IpAddress{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};
    return address[0] == 0xff ? kGroupScope : is_private ? kPrivateScope : kGlobalScope;
  }
  const bool is_private = address[0] == 10 || address[0] == 127 || (address[0] == 172 && address[1] >> 4 == 1) ||
                          (address[0] == 192 && address[1] == 168) || (address[0] == 169 && address[1] == 254) ||
                          (address[0] == 100 && address[1] >> 6 == 1);
  // The netmask is unknown, so a private address that ends in 255 counts as a broadcast address, unless it is a TCP
  // peer or a sender.
  const bool is_host = identity.protocol == kTcp || flow.counters.directions[kToClient].packet_count > 0;
  const bool is_group = address[0] >= 224 || (is_private && address[3] == 255 && !is_host);
  return is_group ? kGroupScope : is_private ? kPrivateScope : kGlobalScope;
}

Feature offset_feature(Feature first, size_t offset) {
  return static_cast<Feature>(static_cast<size_t>(first) + offset);
}

double compute_deviation(double mean, uint64_t square_sum, uint64_t count) {
  return std::sqrt(std::max(0.0, static_cast<double>(square_sum) / static_cast<double>(count) - mean * mean));
}

void set_direction_features(const FlowSummary& flow, const LargeSizes& sizes, Direction direction,
                            FeatureVector& features) {
  const DirectionCounters& counters = flow.counters.directions[direction];
  const auto set = [&](Feature toserver_feature, auto value) {
    set_feature(features, offset_feature(toserver_feature, direction), static_cast<double>(value));
  };
  set(kPacketsToserver, counters.packet_count);
  set(kBytesToserver, counters.byte_count);
  set(kPayloadBytesToserver, counters.payload_bytes + counters.gap_bytes);
  if (counters.packet_count > 0) {
    const double mean = static_cast<double>(counters.byte_count) / static_cast<double>(counters.packet_count);
    set(kSizeMeanToserver, mean);
    set(kSizeDeviationToserver, compute_deviation(mean, counters.packet_size_square_sum, counters.packet_count));
    set(kSizeMinToserver, sizes.min_packet_sizes[direction]);
    set(kSizeMaxToserver, sizes.max_packet_sizes[direction]);
  }
  if (counters.payload_bytes > 0) {
    set(kEntropyToserver, counters.entropy_millibits);
  }
  if (flow.identity.protocol == kTcp) {
    set(kTcpFlagsToserver, counters.tcp_flags);
  }
}

void set_time_features(const FlowCounters& counters, FeatureVector& features) {
  const double duration_us =
      static_cast<double>(static_cast<uint64_t>(counters.end_ns) - static_cast<uint64_t>(counters.start_ns)) / 1e3;
  set_feature(features, kDurationMs, duration_us / 1e3);
  const uint64_t packet_count = counters.directions[0].packet_count + counters.directions[1].packet_count;
  if (packet_count > 1) {
    const double mean = duration_us / static_cast<double>(packet_count - 1);
    set_feature(features, kIntervalMeanUs, mean);
    set_feature(features, kIntervalDeviationUs,
                compute_deviation(mean, counters.interval_square_sum_us2, packet_count - 1));
    set_feature(features, kIntervalMinUs, counters.min_interval_us);
    set_feature(features, kIntervalMaxUs, counters.max_interval_us);
  }
}

}  // namespace

bool is_probe(const FlowSummary& flow) {
  constexpr uint16_t kFirstEphemeralPort = 32768;
  const auto& [client, server] = flow.counters.directions;
  if (client.packet_count == 0 || get_server_scope(flow) == kGroupScope) {
    return false;
  }
  if (flow.identity.protocol == kTcp) {
    // A lone RST is the remainder of an earlier connection.
    return (client.tcp_flags & kAck) == 0 && client.tcp_flags != kRst && server.payload_bytes == 0;
  }
  return flow.identity.protocol == kUdp && server.packet_count == 0 && flow.identity.server_port < kFirstEphemeralPort;
}

FeatureVector compute_flow_features(const DecodedFlowRecord& flow, ByteView tail) {
  const LargeSizes sizes = get_large_sizes(flow.summary.counters, tail);
  const FlowIdentity& identity = flow.summary.identity;
  const FlowCounters& counters = flow.summary.counters;
  FeatureVector features;
  features.fill(std::numeric_limits<float>::quiet_NaN());
  set_feature(features, kIpProtocol, identity.protocol);
  set_feature(features, kClientPort, identity.client_port);
  set_feature(features, kServerPort, identity.server_port);
  set_feature(features, kServerScope, get_server_scope(flow.summary));
  set_feature(features, kAppProtocol, static_cast<uint8_t>(flow.app_protocol));
  set_feature(features, kIsMidstream, identity.is_midstream);
  set_feature(features, kEventCount, flow.event_count);
  set_feature(features, kIsProbe, is_probe(flow.summary) ? 1 : 0);
  set_direction_features(flow.summary, sizes, kToServer, features);
  set_direction_features(flow.summary, sizes, kToClient, features);
  set_time_features(counters, features);

  const double upload_bytes = features[static_cast<size_t>(kPayloadBytesToserver)];
  if (const double total = upload_bytes + features[static_cast<size_t>(kPayloadBytesToclient)]; total > 0) {
    set_feature(features, kUploadPermille, 1000 * upload_bytes / total);
  }
  for (size_t index = 0; index < sizes.first_payload_sizes.size() && sizes.first_payload_sizes[index] != 0; ++index) {
    set_feature(features, offset_feature(kPayloadSize0, index), sizes.first_payload_sizes[index]);
  }
  return features;
}

}  // namespace eagerpipe
