// The branches of a partition's log (I15). The disks that a partition starts from may be those of a backup, so each
// such start begins a branch. Indexes and epochs are unique only along one path from the root.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "storage/entry_header.h"

namespace eagerpipe {

struct Branch {
  /// Pseudorandom, and 0 for the root.
  uint32_t id = 0;
  /// The branch's first epoch.
  uint32_t epoch = 0;
  /// The last index that it shares with its parent.
  EntryIndex fork_index = 0;

  bool operator==(const Branch&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(id, epoch, fork_index);
  }
};

/// A copy's branch, preceded by its latest ancestors. It is empty on the root.
using BranchPath = std::vector<Branch>;

/// Null if `path` does not have that branch.
inline const Branch* find_branch(const BranchPath& path, uint32_t id) {
  static constexpr Branch kRoot;
  const auto branch = std::ranges::find(path, id, &Branch::id);
  return branch != path.end() ? &*branch : path.empty() && id == 0 ? &kRoot : nullptr;
}

/// Returns the last index that a copy shares with `current_path`, if it has continued elsewhere: it has committed a
/// later index, or has reached the epoch of a branch that it lacks. An ancestor of `current_path` has done neither.
/// `Position` has the fields of a CopyHeader.
template <class Position>
std::optional<EntryIndex> find_abandoned_fork(const Position& copy, const BranchPath& current_path) {
  const BranchPath& path = copy.branches;
  const auto is_shared = [&](const Branch& branch) { return find_branch(path, branch.id) != nullptr; };
  const auto shared = std::find_if(current_path.rbegin(), current_path.rend(), is_shared);
  if (shared == current_path.rbegin()) {
    return std::nullopt;
  }
  // Without a shared branch, the copy may precede all of `current_path`.
  const Branch& successor = *shared.base();
  EntryIndex fork_index = successor.fork_index;
  if (shared != current_path.rend()) {
    const auto own = std::ranges::find(path, shared->id, &Branch::id);
    fork_index = path.end() - own > 1 ? std::min(fork_index, std::next(own)->fork_index) : fork_index;
  }
  // A copy that has lost records may have lost its latest path, and still have a later entry's committed index.
  const bool has_later_commit = copy.committed_index > fork_index && !copy.gap.is_unbounded();
  return has_later_commit || copy.epoch >= successor.epoch ? std::optional(fork_index) : std::nullopt;
}

}  // namespace eagerpipe
