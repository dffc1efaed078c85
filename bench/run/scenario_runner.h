#pragma once

#include "bench/check/history.h"
#include "bench/hosts/node_host.h"

namespace eagerpipe::bench {

struct RunOptions {
  HostOptions host;
  /// Numeric addresses of `eagerpipe-bench host` commands. Without any, that part runs on this machine.
  std::vector<Address> node_hosts;
  std::vector<Address> tap_hosts;
  std::vector<Address> consumer_hosts;
  double load_scale = 1;
  /// Encrypts every link of the cluster and its clients.
  bool is_tls_enabled = false;
  /// Ends the run, as invalid, as soon as it has clearly missed a criterion.
  bool ends_early = false;
};

/// Starts a cluster, offers the load, injects the faults, and removes the cluster again. Forks, so the process must
/// have one thread. Throws Error if that is not possible, and Interruption.
History run_scenario(const RunOptions& options);

}  // namespace eagerpipe::bench
