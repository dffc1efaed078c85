#include "sink/flow_id_map.h"

#include <utility>

namespace eagerpipe {

void FlowIdMap::add_pair(uint64_t flow_id, uint64_t stored_id) {
  const auto stored = stored_flows_.find(stored_id);
  if (stored == stored_flows_.end() || stored->second.is_paired) {
    return;
  }
  stored->second.is_paired = stored_ids_.try_emplace(flow_id, stored_id).first->second == stored_id;
  if (stored->second.is_paired && flow_id == stored_id) {
    expired_ids_.push_back(flow_id);
  }
}

uint64_t FlowIdMap::translate_id(uint64_t flow_id, uint64_t endpoints_hash) {
  // A stream's identifiers are consecutive modulo 2^51, so none of them differs from another in only this bit.
  constexpr uint64_t kHighestBit = uint64_t{1} << 50;
  const auto stored = stored_flows_.find(flow_id);
  if (stored != stored_flows_.end() && stored->second.endpoints_hash == endpoints_hash) {
    add_pair(flow_id, flow_id);
  }
  if (const auto pair = stored_ids_.find(flow_id); pair != stored_ids_.end()) {
    return pair->second;
  }
  return stored == stored_flows_.end() ? flow_id : flow_id ^ kHighestBit;
}

void FlowIdMap::remove_expired_ids() {
  for (const uint64_t flow_id : std::exchange(expired_ids_, {})) {
    stored_ids_.erase(flow_id);
    if (const auto stored = stored_flows_.find(flow_id); stored != stored_flows_.end() && stored->second.is_paired) {
      stored_flows_.erase(stored);
    }
  }
}

}  // namespace eagerpipe
