#pragma once

#include <string>

#include <nlohmann/json.hpp>

namespace eagerpipe::sim {

/// Both documents are scenario files whose criteria are the promises. Their last kLatencyWindowS are at steady state.
struct GeneratedScenario {
  static constexpr double kLatencyWindowS = 8;

  nlohmann::json scenario;
  /// The same load without faults, on a cluster with the capacity that `scenario` has at its end.
  nlohmann::json reference;
  /// One line.
  std::string description;
};

/// Draws a cluster, a load, and faults that leave enough capacity for it.
///
/// - Four roles in five have up to 6 nodes, the others up to 40, and each has enough to lose one. A quarter draw 1 to 8
///   shards, up to 48 in all. Nodes have 1, 2 or 4 ports. Ports or stage cost limit a role.
/// - The load is 40 to 85% at one or more bottleneck roles, which the sink never is. Rates are scaled down to 80 to
///   750 Mb/s, in chunks of 40 kB on average and 128 kB at most.
/// - Beside small streams there may be elephants of up to 45% of a shard, heavy rates that move between streams, bursty
///   streams, short-lived ones, and taps up to 50 ms away.
/// - Up to eight nodes become slow: ports or a stage's CPU by a factor of 1.3 to 100, a holder's CPU by 5 to 200, a
/// disk
///   by 10 to 300 ms, or one pair of nodes. A quarter of them recover.
/// - In 60%, at most one node per role, and perhaps the leader, crashes, is killed or pauses. Half of these return.
///
/// A fault is left out if its role would exceed 88% utilization, or have no healthy node, or only one healthy holder.
/// The reference counts a holder with a slow CPU or disk as absent. Faults overlap, so the criterion for unaffected
/// streams is `min_spared_throughput_ratio`.
GeneratedScenario generate_scenario(uint64_t seed);

}  // namespace eagerpipe::sim
