#include "sink/flow_id_map.h"

#include <algorithm>
#include <utility>

namespace eagerpipe {

void FlowIdMap::add_stored_flow(uint64_t stored_id, const Connection& connection) {
  if (stored_flows_.try_emplace(stored_id, connection).second) {
    unclaimed_flows_.emplace(connection, stored_id);
  }
}

void FlowIdMap::add_pair(uint64_t flow_id, uint64_t stored_id) {
  const auto pair = stored_ids_.find(flow_id);
  if ((pair == stored_ids_.end() || pair->second == stored_id) && claim_stored_flow(stored_id)) {
    stored_ids_[flow_id] = stored_id;
    if (flow_id == stored_id) {
      equal_ids_.push_back(flow_id);
    }
  }
}

bool FlowIdMap::claim_stored_flow(uint64_t stored_id) {
  const auto stored = stored_flows_.find(stored_id);
  return stored != stored_flows_.end() && unclaimed_flows_.erase({stored->second, stored_id}) > 0;
}

std::optional<uint64_t> FlowIdMap::find_unclaimed_flow(uint64_t flow_id, const Connection& connection,
                                                       const EndPredicate& has_ended) const {
  if (const auto stored = stored_flows_.find(flow_id);
      stored != stored_flows_.end() && std::get<0>(stored->second) == std::get<0>(connection) &&
      unclaimed_flows_.contains({stored->second, flow_id}) && !has_ended(flow_id)) {
    return flow_id;
  }
  for (auto flow = unclaimed_flows_.lower_bound({connection, 0});
       flow != unclaimed_flows_.end() && std::get<0>(*flow) == connection; ++flow) {
    if (!has_ended(std::get<1>(*flow))) {
      return std::get<1>(*flow);
    }
  }
  return std::nullopt;
}

uint64_t FlowIdMap::translate_id(uint64_t flow_id, const Connection& connection, const EndPredicate& has_ended) {
  // A stream's identifiers are consecutive modulo 2^51, so none of them differs from another in only this bit.
  constexpr uint64_t kHighestBit = uint64_t{1} << 50;
  if (const auto pair = stored_ids_.find(flow_id); pair != stored_ids_.end() && !has_ended(pair->second)) {
    return pair->second;
  }
  stored_ids_.erase(flow_id);
  if (const std::optional<uint64_t> stored_id = find_unclaimed_flow(flow_id, connection, has_ended)) {
    add_pair(flow_id, *stored_id);
    return *stored_id;
  }
  if (!stored_flows_.contains(flow_id) && !has_ended(flow_id)) {
    return flow_id;
  }
  return stored_ids_[flow_id] = flow_id ^ kHighestBit;
}

void FlowIdMap::remove_expired_ids() {
  for (const uint64_t flow_id : std::exchange(equal_ids_, {})) {
    if (const auto pair = stored_ids_.find(flow_id); pair != stored_ids_.end() && pair->second == flow_id) {
      remove_id(flow_id);
    }
  }
  for (const uint64_t flow_id : std::exchange(ended_ids_, {})) {
    remove_id(flow_id);
  }
}

void FlowIdMap::remove_id(uint64_t flow_id) {
  stored_ids_.erase(flow_id);
  if (const auto stored = stored_flows_.find(flow_id);
      stored != stored_flows_.end() && !unclaimed_flows_.contains({stored->second, flow_id})) {
    stored_flows_.erase(stored);
  }
}

}  // namespace eagerpipe
