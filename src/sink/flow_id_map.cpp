#include "sink/flow_id_map.h"

#include <utility>

namespace eagerpipe {

template <class Change>
void FlowIdMap::change_stored_flow(uint64_t stored_id, Change change) {
  const auto position = stored_flows_.find(stored_id);
  if (position == stored_flows_.end()) {
    return;
  }
  StoredFlow& flow = position->second;
  available_flows_.erase({flow.connection, flow.end_time_us, stored_id});
  change(flow);
  if (flow.is_used && flow.pair_count == 0 && flow.is_id_expired) {
    stored_flows_.erase(position);
  } else if (!flow.is_open() || !flow.is_used) {
    available_flows_.emplace(flow.connection, flow.end_time_us, stored_id);
  }
}

void FlowIdMap::add_stored_flow(uint64_t stored_id, const Connection& connection, int64_t end_time_us) {
  stored_flows_.try_emplace(stored_id, StoredFlow{connection});
  change_stored_flow(stored_id, [&](StoredFlow& flow) { flow.end_time_us = std::min(flow.end_time_us, end_time_us); });
}

void FlowIdMap::add_pair(uint64_t flow_id, uint64_t stored_id) {
  change_stored_flow(stored_id, [&](StoredFlow& flow) {
    if ((!flow.is_open() || !flow.is_used) && stored_ids_.try_emplace(flow_id, stored_id).second) {
      ++flow.pair_count;
      flow.is_used = true;
      if (flow_id == stored_id) {
        equal_ids_.push_back(flow_id);
      }
    }
    flow.is_used |= !flow.is_open();
  });
}

bool FlowIdMap::ends_before(uint64_t stored_id, int64_t time_us) const {
  const auto stored = stored_flows_.find(stored_id);
  return stored != stored_flows_.end() && stored->second.end_time_us < time_us;
}

std::optional<uint64_t> FlowIdMap::find_available_flow(uint64_t flow_id, const Connection& connection,
                                                       int64_t time_us) const {
  if (const auto stored = stored_flows_.find(flow_id);
      stored != stored_flows_.end() && std::get<0>(stored->second.connection) == std::get<0>(connection) &&
      available_flows_.contains({stored->second.connection, stored->second.end_time_us, flow_id}) &&
      stored->second.end_time_us >= time_us) {
    return flow_id;
  }
  const auto flow = available_flows_.lower_bound({connection, time_us, 0});
  return flow != available_flows_.end() && std::get<0>(*flow) == connection ? std::optional(std::get<2>(*flow))
                                                                            : std::nullopt;
}

uint64_t FlowIdMap::translate_id(uint64_t flow_id, const Connection& connection, int64_t time_us) {
  // A stream's identifiers are consecutive modulo 2^51, so none of them differs from another in only this bit.
  constexpr uint64_t kHighestBit = uint64_t{1} << 50;
  if (const auto pair = stored_ids_.find(flow_id); pair != stored_ids_.end() && !ends_before(pair->second, time_us)) {
    return pair->second;
  }
  remove_pair(flow_id, false);
  if (const std::optional<uint64_t> stored_id = find_available_flow(flow_id, connection, time_us)) {
    add_pair(flow_id, *stored_id);
    return *stored_id;
  }
  if (!stored_flows_.contains(flow_id)) {
    return flow_id;
  }
  return stored_ids_[flow_id] = flow_id ^ kHighestBit;
}

void FlowIdMap::end_flow(uint64_t flow_id, bool is_written) {
  ended_ids_.push_back(flow_id);
  if (const auto pair = stored_ids_.find(flow_id);
      !is_written && pair != stored_ids_.end() && !ends_before(pair->second, kEndTime)) {
    remove_pair(flow_id, true);
  }
}

void FlowIdMap::remove_expired_ids() {
  // A flow that has ended in the stored results must still be known to have.
  for (const uint64_t flow_id : std::exchange(equal_ids_, {})) {
    if (const auto pair = stored_ids_.find(flow_id);
        pair != stored_ids_.end() && pair->second == flow_id && !ends_before(flow_id, kEndTime)) {
      ended_ids_.push_back(flow_id);
    }
  }
  for (const uint64_t flow_id : std::exchange(ended_ids_, {})) {
    remove_pair(flow_id, false);
    change_stored_flow(flow_id, [](StoredFlow& flow) { flow.is_id_expired = true; });
  }
}

void FlowIdMap::remove_pair(uint64_t flow_id, bool releases_open_flow) {
  if (const auto pair = stored_ids_.extract(flow_id)) {
    change_stored_flow(pair.mapped(), [&](StoredFlow& flow) {
      --flow.pair_count;
      flow.is_used = !releases_open_flow;
    });
  }
}

}  // namespace eagerpipe
