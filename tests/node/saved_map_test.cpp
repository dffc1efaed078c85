#include "node/saved_map.h"

#include <gtest/gtest.h>

#include "sim/runtime/simulated_disk.h"
#include "sim/runtime/simulation.h"

namespace eagerpipe {
namespace {

constexpr uint64_t kClusterId = 3;

TEST(SavedMapTest, PowerLossLosesOnlyTheWriteInProgress) {
  Simulation simulation(1);
  DiskImage image;
  ClusterMap map{.cluster_id = kClusterId, .ingress_partitions = std::vector<PartitionInfo>(64)};
  for (int restart = 0; restart < 20; ++restart) {
    SimulatedProcess& process = simulation.add_process("node");
    SimulatedDisk disk(process, image);
    SavedMap saved_map(disk, kClusterId);
    ASSERT_GE(saved_map.get()->version + 1, map.version);
    for (uint64_t count = 2 + simulation.generate_random(600); count > 0; --count) {
      simulation.run_for(5ms);
      map.ingress_partitions[++map.version % 64].epoch = simulation.generate_random();
      saved_map.save(std::make_shared<ClusterMap>(map));
    }
    process.crash();
    image.lose_power(restart);
  }
}

}  // namespace
}  // namespace eagerpipe
