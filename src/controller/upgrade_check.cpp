#include "controller/upgrade_check.h"

#include <algorithm>

#include <fmt/format.h>

namespace eagerpipe {

bool is_map_of_earlier_release(const ClusterMap& map) {
  return map.lineage == 0 && map.ballot == 0 && map.has_holders();
}

bool has_upgrade_quorum(const ClusterMap& map, const Membership& membership) {
  const bool is_settled = membership.get_time_since_join() >= Membership::kSettlingTime;
  const auto is_reported = [&](const PartitionInfo& partition) {
    const auto find_answer = [&](const Holder& holder) {
      return membership.get_maps().find_queried_map(map.nodes[holder.shard.node].name);
    };
    // A node without a map has a new disk, and a backfilling one may lack the stream.
    const auto is_witness = [&](const Holder& holder) {
      return holder.state != HolderState::kBackfilling && find_answer(holder).value_or(MapIdentity{}).version > 0;
    };
    return std::ranges::all_of(partition.holders,
                               [&](const Holder& holder) { return find_answer(holder).has_value(); }) ||
           (is_settled && std::ranges::any_of(partition.holders, is_witness));
  };
  return std::ranges::all_of(map.ingress_partitions, is_reported) &&
         std::ranges::all_of(map.sink_partitions, is_reported);
}

std::string describe_upgrade_refusal(const Membership& membership) {
  const OpenStreams streams = membership.merge_open_streams();
  const size_t count = std::ranges::count_if(streams.deleted_counts, [&](const auto& stream) {
    const auto checkpoint = streams.checkpoint_counts.find(stream.first);
    return checkpoint != streams.checkpoint_counts.end() && checkpoint->second < stream.second;
  });
  return count == 0
             ? ""
             : fmt::format(
                   "the upgrade is refused, and has changed no data: for {} open streams, the sink has deleted "
                   "results that follow the last checkpoint, so events could be repeated or lost. Stop the taps, "
                   "run the previous release again for a minute with its consumers, and then repeat the upgrade. If a "
                   "stream's checkpoint_count stays below its result_count, first raise log.limit_bytes of the ingress "
                   "and sink nodes. If a stream is stuck even then, "
                   "`cluster recover --accept-data-loss` continues this upgrade",
                   count);
}

}  // namespace eagerpipe
