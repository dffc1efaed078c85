#pragma once

#include <optional>
#include <vector>

#include <absl/functional/function_ref.h>

#include "replication/messages.h"
#include "storage/partition_copy.h"

namespace eagerpipe::replication {

/// Visits the entries of a manifest in index order, in any number of steps, and collects those to ask for.
class ManifestScan {
 public:
  /// Returns whether to ask for the entry.
  using Visitor = absl::FunctionRef<bool(EntryIndex index, const EntryRun& run)>;

  /// Continues until `budget` is used up. Returns whether every entry has been visited.
  bool visit_entries(const Manifest& manifest, int64_t& budget, Visitor visitor);
  std::vector<IndexRange> take_ranges() { return std::move(ranges_); }

 private:
  size_t run_index_ = 0;
  EntryIndex next_index_ = 0;
  std::vector<IndexRange> ranges_;
  bool is_range_open_ = false;
};

/// Finds how a follower's copy differs from its primary's manifest. The copy does not change meanwhile.
class ManifestComparison {
 public:
  /// A copy that `is_trusted` has had every entry up to its committed index, so one that it lacks there is released,
  /// and has only reappeared on the primary.
  ManifestComparison(const PartitionCopy& copy, Manifest manifest, bool is_trusted);

  /// Continues until `budget` is used up. Returns whether the comparison has ended. The results below need that.
  bool compare_entries(int64_t& budget);

  /// They cover each entry that is not in the manifest or is corrupt, and no other live entry.
  std::vector<IndexRange>& get_dropped_ranges() { return dropped_ranges_; }
  /// They also cover the absent payloads of the manifest's scope.
  std::vector<IndexRange> take_missing_ranges() { return scan_.take_ranges(); }
  /// The copy's header once the ranges are dropped. Its epoch is still the old one, or 0 if that is abandoned.
  CopyHeader get_header() const;

 private:
  const PartitionCopy& copy_;
  const Manifest manifest_;
  /// Set if the copy is of an abandoned branch, whose later entries can have the manifest's indexes and epochs.
  const std::optional<EntryIndex> fork_index_;
  const EntryIndex trusted_index_;
  /// The copy needs the payloads of the entries from here on.
  const EntryIndex first_payload_index_;
  ManifestScan scan_;
  std::vector<IndexRange> dropped_ranges_;
  /// The last entry that both have.
  EntryIndex kept_index_ = 0;
  /// Spans all missing entries.
  IndexGap missing_span_;
  /// Spans those below the copy's new last index. The others arrive in order, and so leave no gap.
  IndexGap gap_;
};

}  // namespace eagerpipe::replication
