#include "routing/map_change_log.h"

#include <algorithm>

namespace eagerpipe {
namespace {

template <class T>
std::vector<uint32_t> list_differences(const std::vector<T>& base, const std::vector<T>& target) {
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < target.size(); ++index) {
    if (index >= base.size() || base[index] != target[index]) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

}  // namespace

void MapChangeLog::add_version(const ClusterMap& previous, const ClusterMap& map) {
  // The versions of two lineages are not comparable, and a step cannot express a removed node.
  if (previous.version == 0 || previous.lineage != map.lineage || previous.nodes.size() > map.nodes.size()) {
    steps_.clear();
    return;
  }
  steps_.push_back({previous.version,
                    {list_differences(previous.nodes, map.nodes),
                     list_differences(previous.ingress_partitions, map.ingress_partitions),
                     list_differences(previous.sink_partitions, map.sink_partitions)}});
  if (steps_.size() > kMaxVersionCount) {
    steps_.pop_front();
  }
}

std::optional<MapChanges> MapChangeLog::collect_changes(uint64_t version) const {
  const auto first_step = std::ranges::find(steps_, version, &Step::base_version);
  if (first_step == steps_.end()) {
    return std::nullopt;
  }
  MapChanges changes;
  for (const auto list : {&MapChanges::nodes, &MapChanges::ingress_partitions, &MapChanges::sink_partitions}) {
    std::vector<uint32_t>& indexes = changes.*list;
    for (auto step = first_step; step != steps_.end(); ++step) {
      indexes.insert(indexes.end(), (step->changes.*list).begin(), (step->changes.*list).end());
    }
    std::ranges::sort(indexes);
    indexes.erase(std::ranges::unique(indexes).begin(), indexes.end());
  }
  return changes;
}

}  // namespace eagerpipe
