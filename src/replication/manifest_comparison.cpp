#include "replication/manifest_comparison.h"

#include <algorithm>

namespace eagerpipe::replication {

void check_manifest(const Manifest& manifest) {
  EntryIndex end_index = 1;
  for (const EntryRun& run : manifest.runs) {
    if (run.first_index < end_index || run.get_end_index() <= run.first_index ||
        run.get_end_index() - 1 > manifest.last_index) {
      throw FormatError("a manifest's entries are not in index order");
    }
    end_index = run.get_end_index();
  }
}

ManifestComparison compare_with_manifest(const PartitionCopy& copy, const Manifest& manifest, bool is_trusted) {
  const EntryIndex trusted_index = is_trusted ? std::min(copy.header.committed_index, manifest.last_index) : 0;
  ManifestComparison result;
  auto own = copy.get_entries().begin();
  const auto own_end = copy.get_entries().end();
  EntryIndex kept_index = 0;
  bool has_dropped = false;
  for (const EntryRun& run : manifest.runs) {
    for (EntryIndex index = run.first_index; index < run.get_end_index(); ++index) {
      for (; own != own_end && own->first < index; ++own) {
        has_dropped = true;
      }
      if (own != own_end && own->first == index && own->second->fields.epoch == run.epoch && !own->second->is_corrupt) {
        if (std::exchange(has_dropped, false)) {
          result.dropped_ranges.emplace_back(kept_index + 1, index);
        }
        kept_index = index;
        ++own;
      } else if (index > trusted_index) {
        add_to_runs(result.missing_runs, index, run.epoch);
      }
    }
  }
  if (has_dropped || own != own_end) {
    result.dropped_ranges.emplace_back(kept_index + 1, UINT64_MAX);
  }

  result.header = copy.header;
  result.header.committed_index = std::max(manifest.committed_index, trusted_index);
  result.header.last_index = std::max(result.header.committed_index, kept_index);
  result.header.has_holes |=
      !result.missing_runs.empty() && result.missing_runs.front().first_index <= result.header.last_index;
  return result;
}

}  // namespace eagerpipe::replication
