#include "storage/log_identity.h"

#include <fmt/format.h>

#include "base/error.h"

namespace eagerpipe {
namespace {

std::string describe_identity(const LogIdentity& identity) {
  return fmt::format("{} node {} (shard {}, cluster {:016x})", identity.role, identity.node_name, identity.shard_index,
                     identity.cluster_id);
}

}  // namespace

void LogOwner::refuse_log(const std::string& stored_owner) const {
  throw Error(ExitCode::kBadConfiguration,
              fmt::format("node.data_directory has log files of {}, but this is {}. The log is unchanged. Start each "
                          "node on its own directory, with the node.name, node.role and node.cluster_file that it had; "
                          "a node without one starts on an empty directory",
                          stored_owner, describe_identity(identity)));
}

void LogOwner::verify_identity(const LogIdentity& stored) const {
  if (identity.is_known() && stored != identity) {
    refuse_log(describe_identity(stored));
  }
}

void LogOwner::verify_entry(const EntryView& entry) const {
  if (is_own_entry && !is_own_entry(entry)) {
    refuse_log("another role");
  }
}

}  // namespace eagerpipe
