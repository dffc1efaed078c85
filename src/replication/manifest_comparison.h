#pragma once

#include <utility>
#include <vector>

#include "replication/messages.h"
#include "storage/partition_copy.h"

namespace eagerpipe::replication {

struct ManifestComparison {
  /// Half-open index ranges that cover each entry that is not in the manifest or is corrupt, and no other live entry.
  std::vector<std::pair<EntryIndex, EntryIndex>> dropped_ranges;
  std::vector<EntryRun> missing_runs;
  /// The copy's header once the ranges are dropped. Its epoch is still the old one.
  CopyHeader header;
};

/// Throws FormatError if the runs are not in order.
void check_manifest(const Manifest& manifest);

/// A copy that `is_trusted` has had every entry up to its committed index, so one that it lacks there is released, and
/// has only reappeared on the primary.
ManifestComparison compare_with_manifest(const PartitionCopy& copy, const Manifest& manifest, bool is_trusted);

}  // namespace eagerpipe::replication
