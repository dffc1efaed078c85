#include "stages/decode/idle_connections.h"

#include <cereal/types/memory.hpp>
#include <xxhash.h>

namespace eagerpipe {
namespace {

using enum AppProtocol;

/// Above the two hours after which TCP sends a keep-alive by default.
constexpr uint32_t kTcpLifetimeS = 3 * 3600;
/// Every UDP flow ends without a close, so its entry lasts only as long as a generous NAT binding.
constexpr uint32_t kUdpLifetimeS = 900;
constexpr size_t kMaxEntryCount = 4096;

/// The hash does not depend on which endpoint is the client, because a flow without a handshake guesses that.
uint64_t hash_endpoints(const FlowIdentity& flow) {
  const auto hash_endpoint = [&](const IpAddress& address, uint16_t port) {
    return XXH3_64bits_withSeed(address.data(), address.size(), uint64_t{flow.protocol} << 16 | port);
  };
  return hash_endpoint(flow.client_address, flow.client_port) + hash_endpoint(flow.server_address, flow.server_port);
}

/// Each datagram of the other protocols over UDP can be detected by itself.
bool has_connections(uint8_t ip_protocol, AppProtocol protocol) {
  return ip_protocol == kTcp ? protocol != kUnknown : protocol == kQuic || protocol == kDtls || protocol == kWireguard;
}

}  // namespace

void IdleConnections::complete_record(DecodedFlowRecord& flow) {
  const FlowSummary& summary = flow.summary;
  const FlowIdentity& identity = summary.identity;
  // TLS without a ClientHello may run within another protocol, as after STARTTLS.
  const bool lacks_protocol = flow.app_protocol == kUnknown || (flow.app_protocol == kTls && flow.event_count == 0);
  if (protocols_ && lacks_protocol && (identity.protocol == kUdp || identity.is_midstream != 0)) {
    const uint32_t* const protocol =
        protocols_->find(hash_endpoints(identity), to_table_seconds(summary.counters.start_ns));
    if (protocol != nullptr && *protocol < kAppProtocolNames.size()) {
      flow.app_protocol = static_cast<AppProtocol>(*protocol);
    }
  }
  if ((summary.reason == FlowEndReason::kTimeout || summary.reason == FlowEndReason::kForced) &&
      summary.state != FlowState::kClosed && has_connections(identity.protocol, flow.app_protocol)) {
    if (!protocols_) {
      protocols_ = std::make_unique<ExpiringTable<uint32_t>>();
    }
    const uint32_t now_s = to_table_seconds(summary.time_ns);
    protocols_->enforce_limits(now_s, kMaxEntryCount - 1);
    protocols_->find_or_insert(hash_endpoints(identity), now_s, 0) = {
        now_s, identity.protocol == kTcp ? kTcpLifetimeS : kUdpLifetimeS, static_cast<uint32_t>(flow.app_protocol)};
  }
}

void IdleConnections::save_state(ByteWriter& writer) const {
  writer(protocols_);
}

void IdleConnections::load_state(ByteReader& reader) {
  reader(protocols_);
}

}  // namespace eagerpipe
