#pragma once

#include <string>
#include <vector>

#include "cluster/cluster_status.h"

namespace eagerpipe {

/// Says whose unread results take much of the sink's space, and why they are unread; the largest first. While no log is
/// nearly full, it omits results that are being read, and begins only when half of the space is taken.
std::vector<std::string> describe_unread_results(const ClusterSnapshot& snapshot, bool is_log_nearly_full);

}  // namespace eagerpipe
