#include "stages/decode/mirror_filter.h"

#include <algorithm>

#include <cereal/types/memory.hpp>
#include <xxhash.h>

#include "stages/decode/dns_message.h"

namespace eagerpipe {
namespace {

constexpr size_t kMaxEventCount = 4096;
/// For the mirrored lookups and the queries over TCP together.
constexpr size_t kMaxOriginCount = 2 * kMaxEventCount;
constexpr uint32_t kMaxTcpDelayMs = 10'000;
/// A later datagram can be a retransmission that took another route.
constexpr uint32_t kMaxUdpDelayMs = 1000;
/// Within one network. A device with fixed ports and sequence numbers can repeat a whole connection.
constexpr uint32_t kMaxDuplicateDelayMs = 1000;
/// The same for datagrams without an IP identification, which only their time tells from a retransmission. LLMNR
/// retransmits after about 100 ms.
constexpr uint32_t kMaxUnidentifiedDelayMs = 75;
/// Longer than a resolver waits for an answer.
constexpr uint32_t kOriginLifetimeMs = 30'000;
/// `reassembly` can delay a payload by half as long. A larger step back is one of the capture's clock.
constexpr uint64_t kMaxPayloadDelayNs = 120'000'000'000;
/// Of Entry::network. No VLAN identifier has it.
constexpr uint64_t kServerStartBit = 1U << 15;

/// `message_id` is equal only for the copies of one message.
uint64_t compute_fingerprint(const FlowIdentity& flow, ByteView fields, uint64_t message_id) {
  const FlowIdentity connection{.flow_id = message_id,
                                .client_address = flow.client_address,
                                .server_address = flow.server_address,
                                .client_port = flow.client_port,
                                .server_port = flow.server_port};
  return XXH3_64bits_withSeed(fields.data(), fields.size(), XXH3_64bits(&connection, sizeof connection));
}

uint64_t get_network(const FlowIdentity& flow) {
  return uint64_t{flow.tunnel_id} << 32 | std::bit_cast<uint32_t>(flow.vlan_ids);
}

/// Returns nothing unless `event` is of the DNS message `message`.
std::optional<Direction> get_lookup_direction(const EventRecord& event, ByteView message) {
  return event.event_type == EventType::kDns && message.size() >= kDnsHeaderBytes
             ? std::optional(get_dns_direction(message))
             : std::nullopt;
}

/// The limits are for entries of different networks, and of one network.
template <class Entry>
bool are_copies(const Entry& left, const Entry& right, uint32_t max_delay_ms, uint32_t max_duplicate_delay_ms) {
  return std::max(left.time_ns, right.time_ns) - std::min(left.time_ns, right.time_ns) <
         (left.network != right.network ? max_delay_ms : max_duplicate_delay_ms) * uint64_t{1'000'000};
}

/// An entry lasts a second longer than `max_delay_ms`, because the table's time is not the event's. A full table treats
/// it as `age_ms` older than it is, but does not evict it in this call.
template <class Value>
void add_entry(ExpiringTable<Value>& table, uint64_t key, const Value& value, uint32_t time_ms, uint32_t max_delay_ms,
               size_t max_count = kMaxEventCount, uint32_t age_ms = 0) {
  table.enforce_limits(time_ms, max_count - 1);
  table.find_or_insert(key, time_ms, 0) = {time_ms - age_ms, age_ms + max_delay_ms + 1000, value};
}

}  // namespace

bool MirrorFilter::filter_tcp_event(EventRecord& event, ByteView fields, ByteView message,
                                    uint32_t first_sequence_number, uint32_t event_index, int64_t stream_time_ns) {
  State& state = update_state(stream_time_ns);
  const uint32_t time_ms = state.get_time_ms();
  const uint64_t fingerprint =
      compute_fingerprint(event.identity, fields, uint64_t{first_sequence_number} << 32 | event_index);
  const Entry entry{get_network(event.identity), static_cast<uint64_t>(event.time_ns)};
  const Entry* const other = state.tcp_events.find(fingerprint, time_ms);
  if (other != nullptr && are_copies(*other, entry, kMaxTcpDelayMs, kMaxDuplicateDelayMs)) {
    if (const Origin* const original = state.origins.find(fingerprint, time_ms)) {
      track_lookup(event, message, *original);
    }
    return true;
  }
  track_lookup(event, message, std::nullopt);
  if (get_lookup_direction(event, message) == kToServer) {
    // Most queries have no copy, so their entries must not evict those of the lookups that had one.
    add_entry(state.origins, fingerprint, get_origin(event.identity), time_ms, kMaxTcpDelayMs, kMaxOriginCount,
              kOriginLifetimeMs);
  }
  add_entry(state.tcp_events, fingerprint, entry, time_ms, kMaxTcpDelayMs);
  return false;
}

bool MirrorFilter::filter_udp_event(EventRecord& event, ByteView fields, const Datagram& datagram,
                                    int64_t stream_time_ns) {
  const ByteView payload = datagram.payload;
  if (payload.size() < 2) {
    return false;
  }
  State& state = update_state(stream_time_ns);
  const uint32_t time_ms = state.get_time_ms();
  const FlowIdentity& flow = event.identity;
  // A DNS identifier or the random bytes of a ClientHello make a datagram unique. But two networks can each have an
  // equal DNS message with the identifier 0, and a host on several networks sends its multicast messages to each.
  const bool is_per_network = (payload[0] | payload[1]) == 0 || datagram.has_group_address;
  const uint64_t payload_hash =
      XXH3_64bits_withSeed(payload.data(), payload.size(), is_per_network ? get_network(flow) : 0);
  const uint64_t fingerprint = compute_fingerprint(flow, fields, payload_hash + datagram.event_index);
  // A flow has the identifiers of its first datagram only. Two that start at opposite ends of one network each have
  // their replies from another one.
  const Entry entry{get_network(flow) ^ (datagram.starts_at_server ? kServerStartBit : 0),
                    static_cast<uint64_t>(event.time_ns)};
  if (const UdpEntry* const other = state.udp_events.find(fingerprint, time_ms)) {
    const uint32_t max_duplicate_delay_ms = other->origin.ip_identification != datagram.ip_identification ? 0
                                            : datagram.ip_identification == 0 ? kMaxUnidentifiedDelayMs
                                                                              : kMaxDuplicateDelayMs;
    if (are_copies(other->entry, entry, kMaxUdpDelayMs, max_duplicate_delay_ms)) {
      track_lookup(event, payload, other->origin);
      return true;
    }
  }
  track_lookup(event, payload, std::nullopt);
  Origin origin = get_origin(flow);
  origin.ip_identification = datagram.ip_identification;
  add_entry(state.udp_events, fingerprint, {entry, origin}, time_ms, kMaxUdpDelayMs);
  return false;
}

MirrorFilter::Origin MirrorFilter::get_origin(const FlowIdentity& flow) {
  return {flow.flow_id, flow.vlan_ids, flow.tunnel_id, flow.tunnel_type};
}

void MirrorFilter::track_lookup(EventRecord& event, ByteView message, std::optional<Origin> original) {
  const std::optional<Direction> direction = get_lookup_direction(event, message);
  if (!direction) {
    return;
  }
  FlowIdentity& flow = event.identity;
  const uint32_t time_ms = state_->get_time_ms();
  const uint64_t lookup_key = XXH3_64bits_withSeed(message.data(), 2, flow.flow_id);
  const Origin* const origin = state_->origins.find(lookup_key, time_ms);
  if (direction == kToServer && (original || origin != nullptr)) {
    add_entry(state_->origins, lookup_key, original.value_or(get_origin(flow)), time_ms, kOriginLifetimeMs,
              kMaxOriginCount);
  } else if (direction == kToClient && origin != nullptr) {
    flow.flow_id = origin->flow_id;
    flow.vlan_ids = origin->vlan_ids;
    flow.tunnel_id = origin->tunnel_id;
    flow.tunnel_type = origin->tunnel_type;
  }
}

size_t MirrorFilter::get_state_bytes() const {
  return state_ ? sizeof(State) + state_->tcp_events.get_state_bytes() + state_->udp_events.get_state_bytes() +
                      state_->origins.get_state_bytes()
                : 0;
}

void MirrorFilter::save_state(ByteWriter& writer) const {
  writer(state_);
}

void MirrorFilter::load_state(ByteReader& reader, uint8_t version, int64_t stream_time_ns) {
  if (version >= 5) {
    reader(state_);
    return;
  }
  uint32_t entry_count = 0;
  for (reader(entry_count); entry_count > 0; --entry_count) {
    uint64_t fingerprint = 0;
    Entry entry;
    reader(fingerprint, entry.network, entry.time_ns);
    State& state = update_state(stream_time_ns);
    add_entry(state.tcp_events, fingerprint, entry, state.get_time_ms(), kMaxTcpDelayMs);
  }
}

MirrorFilter::State& MirrorFilter::update_state(int64_t stream_time_ns) {
  if (!state_) {
    state_ = std::make_unique<State>();
  }
  const uint64_t delay_ns = static_cast<uint64_t>(state_->time_ns) - static_cast<uint64_t>(stream_time_ns);
  // The time must not stand still, because a full table evicts by it.
  constexpr uint64_t kEventIntervalNs = 10'000;
  state_->time_ns =
      delay_ns > kMaxPayloadDelayNs ? stream_time_ns : static_cast<int64_t>(state_->time_ns + kEventIntervalNs);
  return *state_;
}

}  // namespace eagerpipe
