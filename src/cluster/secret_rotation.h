// A rotation has two steps. The new secret is added to cluster.toml, which reaches the nodes as a file, so that neither
// etcd nor a holder of an earlier secret learns it. Once every running node has it, the map retires the earlier ones.
#pragma once

#include <filesystem>

#include "base/time.h"

namespace eagerpipe {

/// Adds a secret to the cluster file in `directory`, unless an earlier call has added one and not finished. Waits for
/// the running nodes, renews the directory's client file, and calls set_secret_overlap. Throws Error, with
/// kUnavailable if a running node lacks the file after `timeout`.
void rotate_secret(const std::filesystem::path& directory, Duration overlap, Duration timeout);

/// Makes the credentials of the previous secret expire after `overlap`. `cluster` is the argument of --cluster.
void set_secret_overlap(const std::filesystem::path& cluster, Duration overlap);

/// In the format of RFC 3339.
std::string format_wall_time(int64_t time_s);

}  // namespace eagerpipe
