#include "stages/reassembly/flow_table.h"

#include <optional>
#include <tuple>

#include "stages/reassembly/parallel_connection.h"
#include "stages/reassembly/tcp_connection.h"
#include "stages/reassembly/tcp_reassembler.h"

namespace eagerpipe {
namespace {

/// So many flows outside groups are ranked on each side of a packet's sequence number.
constexpr int kNeighborCount = 4;
constexpr uint64_t kTunnelEntropyMask = uint64_t{0xff} << 32;

/// The greatest one selects the flow.
using Rank = std::tuple<bool, bool, bool, bool, int64_t, uint64_t>;

/// Whether `packet`, which has the numbers of `flow` but other identifiers, has taken another path. Otherwise it starts
/// a mirrored copy of the connection, or it is of another network's connection with the same numbers.
bool has_changed_path(const Flow& flow, Direction direction, const DecodedPacket& packet, int64_t time_ns) {
  if (packet.protocol != kTcp) {
    return false;
  }
  if ((packet.tcp_flags & (kSyn | kAck)) == kSyn) {  // It must be a retransmission.
    return time_ns - flow.counters.end_ns >= kMaxCopyDelayNs &&
           (flow.counters.directions[direction].tcp_flags & kAck) == 0;
  }
  const int64_t distance = get_distance(flow, direction, packet.sequence_number);
  const bool repeats_start = flow.is_midstream != 0 && packet.payload.get_size() > 0 && distance < 0 &&
                             packet.sequence_number == flow.tcp[direction].base_sequence;
  // One number that is only near can be chance.
  const bool has_two_numbers = (packet.tcp_flags & kAck) != 0 && packet.acknowledgment_number != 0;
  return !repeats_start && (has_two_numbers || distance == 0) &&
         !TcpReassembler::has_conflicting_payload(flow, direction, packet);
}

/// Returns nothing if `packet` cannot belong to `flow`.
std::optional<Rank> rank_flow(const Flow& flow, uint64_t network, uint8_t source_index, const DecodedPacket& packet,
                              int64_t time_ns) {
  const Direction direction = flow.get_direction(source_index);
  uint64_t distance = packet.protocol == kTcp ? TcpReassembler::get_sequence_distance(flow, direction, packet) : 0;
  const uint64_t difference = flow.networks[source_index] ^ network;
  const bool is_same_network = (difference & ~(packet.has_tunnel_entropy ? kTunnelEntropyMask : 0)) == 0;
  const bool is_first_reply = !flow.has_packets(direction);
  if (!is_same_network &&
      (distance > kMaxSequenceDistance || !(is_first_reply || has_changed_path(flow, direction, packet, time_ns)))) {
    return std::nullopt;
  }
  if (flow.has_held_segments()) {
    distance = std::min(distance, get_held_distance(flow, source_index, packet));
  }
  return Rank{distance <= kMaxSequenceDistance, is_same_network,   difference == 0, is_first_reply && !is_same_network,
              -static_cast<int64_t>(distance),  flow.serial_number};
}

using DirectionKey = FlowTable::DirectionKey;

enum NetworkMatch : uint8_t { kExactNetwork, kNetworkWithoutEntropy, kAnyNetwork };

DirectionKey make_direction_key(const FlowKey& endpoints, uint8_t source_index, NetworkMatch match, uint64_t network,
                                uint32_t sequence_number, uint64_t serial_number) {
  constexpr std::array<uint64_t, 3> kMasks{UINT64_MAX, ~kTunnelEntropyMask, 0};
  const FlowKey key{endpoints.addresses, endpoints.transport, network & kMasks[match]};
  return {std::bit_cast<std::array<uint64_t, 6>>(key), source_index, match, sequence_number, serial_number};
}

/// Calls `handle_key(DirectionKey)` for each way in which a packet can find `flow`.
template <class Handler>
void visit_direction_keys(const Flow& flow, Handler handle_key) {
  for (const uint8_t source_index : {0, 1}) {
    const Direction direction = flow.get_direction(source_index);
    const uint32_t sequence_number =
        flow.key.get_protocol() == kTcp ? flow.tcp[direction].base_sequence + flow.get_next_offset(direction) : 0;
    const auto visit_key = [&](NetworkMatch match) {
      handle_key(make_direction_key(flow.key, source_index, match, flow.networks[source_index], sequence_number,
                                    flow.serial_number));
    };
    visit_key(flow.counters.directions[direction].packet_count == 0 ? kAnyNetwork : kExactNetwork);
    if (flow.tunnel_type == TunnelType::kGre) {
      visit_key(kNetworkWithoutEntropy);
    }
  }
}

}  // namespace

Flow* FlowTable::select_flow(Flow* first, const FlowKey& key, uint8_t source_index, const DecodedPacket& packet,
                             int64_t time_ns) const {
  Flow* best_flow = nullptr;
  std::optional<Rank> best_rank;
  const auto consider_flow = [&](Flow* flow) {
    if (const auto rank = rank_flow(*flow, key.network, source_index, packet, time_ns);
        rank > best_rank && flow->key.has_same_endpoints(key)) {
      best_flow = flow;
      best_rank = rank;
    }
  };
  for (Flow* flow = first; flow != nullptr; flow = flow->next_in_group) {
    consider_flow(flow);
  }
  if (!outside_groups_) {
    return best_flow;
  }
  const auto consider_neighbors = [&](NetworkMatch match, uint32_t sequence_number, uint64_t serial_number, int count) {
    auto next = outside_groups_->lower_bound(
        make_direction_key(key, source_index, match, key.network, sequence_number, serial_number));
    for (auto previous = next; count > 0; --count) {
      if (next != outside_groups_->end()) {
        consider_flow((next++)->second);
      }
      if (previous != outside_groups_->begin()) {
        consider_flow((--previous)->second);
      }
    }
  };
  if (const auto next = outside_groups_->lower_bound(make_direction_key(key, 0, kExactNetwork, 0, 0, 0));
      next == outside_groups_->end() || !next->second->key.has_same_endpoints(key)) {
    return best_flow;
  }
  for (const NetworkMatch match : {kExactNetwork, kNetworkWithoutEntropy, kAnyNetwork}) {
    consider_neighbors(match, get_data_sequence(packet), UINT64_MAX, kNeighborCount);
    // Sequence numbers wrap.
    consider_neighbors(match, 0, 0, 1);
    consider_neighbors(match, UINT32_MAX, UINT64_MAX, 1);
  }
  return best_flow;
}

bool FlowTable::insert(Flow& flow) {
  if (flow.is_outside_group == 0) {
    const auto [position, is_first] = groups_.insert(&flow);
    if (is_first) {
      return true;
    }
    Flow* last = *position;
    size_t group_size = 1;
    for (; last->next_in_group != nullptr; last = last->next_in_group) {
      ++group_size;
    }
    if (group_size < kMaxGroupSize) {
      last->next_in_group = &flow;
      return true;
    }
    flow.is_outside_group = 1;
  }
  if (!outside_groups_) {
    outside_groups_ = std::make_unique<std::map<DirectionKey, Flow*>>();
  }
  bool is_new = true;
  visit_direction_keys(flow, [&](const DirectionKey& key) { is_new &= outside_groups_->emplace(key, &flow).second; });
  return is_new;
}

void FlowTable::erase(Flow& flow) {
  if (flow.is_outside_group != 0) {
    visit_direction_keys(flow, [&](const DirectionKey& key) { outside_groups_->erase(key); });
    if (outside_groups_->empty()) {
      outside_groups_.reset();
    }
    return;
  }
  const auto position = groups_.find(&flow);
  if (*position == &flow) {
    groups_.erase(position);
    if (flow.next_in_group != nullptr) {
      groups_.insert(flow.next_in_group);
    }
    return;
  }
  Flow* previous = *position;
  while (previous->next_in_group != &flow) {
    previous = previous->next_in_group;
  }
  previous->next_in_group = flow.next_in_group;
}

}  // namespace eagerpipe
