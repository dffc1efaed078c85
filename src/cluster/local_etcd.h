// The etcd members of a local cluster. `processes` is always the whole list of cluster.json.
#pragma once

#include "cluster/local_cluster.h"

namespace eagerpipe {

/// For etcd's environment. By default, Go lets a heap grow to twice its live size before it collects garbage.
inline constexpr const char* kEtcdMemorySetting = "GOGC=20";

bool has_etcd_data(const LocalProcess& member);

/// `cluster_token` starts a new etcd cluster. It is empty for a member that has data or joins an existing cluster.
std::vector<std::string> get_etcd_command(const std::filesystem::path& directory, const LocalProcess& member,
                                          const std::vector<LocalProcess>& processes, const std::string& cluster_token);

/// Makes the other members forget `member`, which has lost its disk, and expect it under a new identity: with its old
/// one it could vote twice in a term. Waits for their quorum. Throws Error.
void replace_etcd_member(const std::filesystem::path& directory, const LocalProcess& member,
                         const std::vector<LocalProcess>& processes);

}  // namespace eagerpipe
