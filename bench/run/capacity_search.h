#pragma once

#include <functional>

namespace eagerpipe::bench {

struct ProbeOutcome {
  bool has_passed = false;
  /// The share of the offered bytes that the cluster delivered while the load lasted.
  double delivered_fraction = 1;
};

/// Returns the highest load scale that passed, after a scale at most 3% higher has failed; 0 if none passed.
double search_capacity(const std::function<ProbeOutcome(double load_scale)>& run_probe);

}  // namespace eagerpipe::bench
