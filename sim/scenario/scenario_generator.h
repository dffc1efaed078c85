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

/// Draws a cluster, a load, and faults that leave enough capacity for it. docs/simulator.md lists the distributions.
GeneratedScenario generate_scenario(uint64_t seed);

}  // namespace eagerpipe::sim
