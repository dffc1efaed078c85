// Decides from the positions of its copies how a partition without a complete, running holder continues (I7, I13).
#pragma once

#include <string>

#include "controller/role_view.h"

namespace eagerpipe {

/// A shard that the partition lists, as a holder or a retired one.
struct ReportedCopy {
  ShardId shard;
  /// Null if the shard has not reported in the partition's epoch.
  const CopyPosition* position = nullptr;
};

struct CopyVerdict {
  enum class Action : uint8_t {
    /// A copy that has not reported may have later entries, or the missing ones.
    kWait,
    /// `shard` completes its copy from the others.
    kRestore,
    /// `shard` has every committed entry.
    kActivate,
    /// All copies together may lack a committed entry.
    kDeclareLost,
  };

  Action action = Action::kWait;
  /// Invalid for a restore that accepts the loss if no listed node runs.
  ShardId shard;
};

/// Replaces the position of each copy of an abandoned branch by that of a log without the partition. Its epoch and its
/// indexes say nothing about the map's branch, even if they are higher (I15).
void hide_abandoned_copies(const PartitionInfo& partition, std::span<ReportedCopy> copies);

CopyVerdict compare_copies(const RoleView& view, const PartitionInfo& partition, std::span<const ReportedCopy> copies);

/// Says what a recovery that accepts the loss keeps, and what it may lose.
std::string describe_loss(const RoleView& view, std::span<const ReportedCopy> copies);

}  // namespace eagerpipe
