// What a machine can do without the product, for comparison with a run's results.
#pragma once

#include "bench/hosts/host_messages.h"

namespace eagerpipe::bench {

/// Measures one TCP connection to the next of `request.hosts`, which must be in this call too, and synced writes to
/// the temporary directory. Throws Error.
MachineRecord probe_machine(const ProbeMachine& request);

/// The core-seconds that the hypervisor has withheld from this machine since it started.
double read_steal_s();

}  // namespace eagerpipe::bench
