#pragma once

#include "sim/cluster/cluster.h"

namespace eagerpipe::sim {

/// Reads every stream from the ingress nodes' archives, once all have ended and all nodes run. Each chunk that it gets
/// must be the accepted one. With no `lost_node_count`, the number of ingress nodes whose data a fault has destroyed,
/// it must get every chunk without any one node; with one, from all nodes together.
void check_archive(Simulation& simulation, const Schedule& schedule, Cluster& cluster, History& history,
                   size_t lost_node_count);

}  // namespace eagerpipe::sim
