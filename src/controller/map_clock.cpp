#include "controller/map_clock.h"

#include <algorithm>
#include <utility>

#include <spdlog/spdlog.h>

namespace eagerpipe {
namespace {

/// A series of elections takes the version ahead of the clock by less, and a restore takes longer.
constexpr uint64_t kToleranceUs = 10s / 1us;

uint64_t get_wall_time_us(const EventLoop& loop) {
  return std::max<int64_t>(loop.get_wall_time_s(), 0) * (1s / 1us);
}

}  // namespace

uint64_t get_map_time_us(const ClusterMap& map, const EventLoop& loop) {
  const uint64_t wall_time_us = get_wall_time_us(loop);
  return std::max(wall_time_us, (wall_time_us + map.clock_catch_up_time_us) / 2);
}

bool adjust_map_clock(ClusterMap& map, EventLoop& loop) {
  uint64_t used_time_us = map.version;
  for (const PartitionInfo& partition : map.sink_partitions) {
    used_time_us = std::max(used_time_us, partition.index_offset);
  }
  const uint64_t wall_time_us = get_wall_time_us(loop);
  if (used_time_us <= wall_time_us + kToleranceUs) {
    // The adjusting leader's clock may have been behind. The map's clock would be in the future once that is corrected.
    return std::exchange(map.clock_catch_up_time_us, 0) != 0;
  }
  if (used_time_us <= get_map_time_us(map, loop) + kToleranceUs) {
    return false;
  }
  const uint64_t lead_us = used_time_us - wall_time_us;
  spdlog::warn("the cluster map has a time that is {} s ahead of this controller's clock", lead_us / (1s / 1us));
  // Two runs from a backup that precedes this adjustment must not choose the same times.
  map.clock_catch_up_time_us = used_time_us + lead_us + loop.generate_random() % kToleranceUs;
  return true;
}

}  // namespace eagerpipe
