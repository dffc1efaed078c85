#include "stages/reassembly/flow_table.h"

#include <optional>
#include <tuple>

#include "stages/reassembly/tcp_reassembler.h"

namespace eagerpipe {
namespace {

/// Above the data in flight of most connections, and a thousandth of the sequence space.
constexpr uint64_t kMaxSequenceDistance = 1U << 22;
constexpr uint64_t kTunnelEntropyMask = uint64_t{0xff} << 32;

/// The greatest one selects the flow.
using Rank = std::tuple<bool, bool, bool, int64_t, uint64_t>;

/// Returns nothing if `packet` cannot belong to `flow`.
std::optional<Rank> rank_flow(const Flow& flow, uint64_t network, uint8_t source_index, const DecodedPacket& packet) {
  const Direction direction = flow.get_direction(source_index);
  const uint64_t distance =
      packet.protocol == kTcp ? TcpReassembler::get_sequence_distance(flow, direction, packet) : 0;
  const bool is_in_sequence = distance <= kMaxSequenceDistance;
  const uint64_t difference = flow.networks[source_index] ^ network;
  const bool is_same_network = (difference & ~(packet.has_tunnel_entropy ? kTunnelEntropyMask : 0)) == 0;
  const bool is_first_reply = flow.counters.directions[direction].packet_count == 0 && is_in_sequence;
  if (!is_same_network && !is_first_reply) {
    return std::nullopt;
  }
  return Rank{is_in_sequence, is_same_network, difference == 0, -static_cast<int64_t>(distance), flow.serial_number};
}

}  // namespace

Flow* FlowTable::select_flow(Flow* first, const FlowKey& key, uint8_t source_index, const DecodedPacket& packet) const {
  if (outside_groups_) {
    if (const auto position = outside_groups_->find(key); position != outside_groups_->end()) {
      return *position;
    }
  }
  Flow* best_flow = nullptr;
  std::optional<Rank> best_rank;
  for (Flow* flow = first; flow != nullptr; flow = flow->next_in_group) {
    if (const auto rank = rank_flow(*flow, key.network, source_index, packet); rank > best_rank) {
      best_flow = flow;
      best_rank = rank;
    }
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
    outside_groups_ = std::make_unique<FlowSet<true>>();
  }
  return outside_groups_->insert(&flow).second;
}

void FlowTable::erase(Flow& flow) {
  if (flow.is_outside_group != 0) {
    outside_groups_->erase(&flow);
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
