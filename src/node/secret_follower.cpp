#include "node/secret_follower.h"

#include <spdlog/spdlog.h>

namespace eagerpipe {

void SecretFollower::check() {
  size_t retired_count = 0;
  try {
    retired_count = node_.get_map()->secret_expiry_times_s.size();
  } catch (const Error&) {  // The agent's loop is blocked.
  }
  try {
    read_new_secrets();
    last_error_.clear();
  } catch (const Error& error) {
    if (std::exchange(last_error_, error.what()) != error.what()) {
      spdlog::warn("the node keeps its secrets: {}", error.what());
    }
  }
  if (retired_count > config_.cluster.rotated_secrets.size()) {
    throw Error(ExitCode::kBadConfiguration,
                fmt::format("node.cluster_file {} lacks the secret of generation {}; copy the present cluster.toml",
                            config_.cluster_file.string(), retired_count));
  }
}

void SecretFollower::read_new_secrets() {
  const ClusterIdentity identity = read_cluster_identity(config_.cluster_file);
  std::vector<std::string>& secrets = config_.cluster.rotated_secrets;
  if (identity.secret != config_.cluster.secret ||
      std::ranges::mismatch(secrets, identity.rotated_secrets).in1 != secrets.end()) {
    throw Error(ExitCode::kBadConfiguration, config_.cluster_file.string() + " lacks some of them");
  }
  if (identity.rotated_secrets.size() > secrets.size()) {
    secrets = identity.rotated_secrets;
    node_.set_authority(config_.cluster.create_authority());
    spdlog::info("the node has the secret of generation {}", secrets.size());
  }
}

}  // namespace eagerpipe
