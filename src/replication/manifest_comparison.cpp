#include "replication/manifest_comparison.h"

#include <algorithm>

namespace eagerpipe::replication {

bool ManifestScan::visit_entries(const Manifest& manifest, int64_t& budget, Visitor visitor) {
  for (; run_index_ < manifest.runs.size(); ++run_index_) {
    const EntryRun& run = manifest.runs[run_index_];
    for (next_index_ = std::max(next_index_, run.first_index); next_index_ < run.get_end_index(); ++next_index_) {
      if (budget-- <= 0) {
        return false;
      }
      const bool is_missing = visitor(next_index_, run);
      if (is_missing && is_range_open_) {
        ranges_.back().end_index = next_index_ + 1;
      } else if (is_missing) {
        ranges_.push_back({next_index_, next_index_ + 1});
      }
      is_range_open_ = is_missing;
    }
  }
  return true;
}

ManifestComparison::ManifestComparison(const PartitionCopy& copy, Manifest manifest, bool is_trusted)
    : copy_(copy),
      manifest_(std::move(manifest)),
      fork_index_(find_abandoned_fork(copy.header, manifest_.branches)),
      trusted_index_(is_trusted && !fork_index_ ? std::min(copy.header.committed_index, manifest_.last_index) : 0),
      first_payload_index_(manifest_.scope == PayloadScope::kAll    ? 0
                           : manifest_.scope == PayloadScope::kNone ? UINT64_MAX
                                                                    : manifest_.committed_index + 1) {}

bool ManifestComparison::compare_entries(int64_t& budget) {
  auto first_unkept = copy_.peek_next_entry(kept_index_);
  const bool has_ended = scan_.visit_entries(manifest_, budget, [&](EntryIndex index, const EntryRun& run) {
    const uint32_t epoch = run.epoch;
    const auto own =
        !first_unkept || first_unkept->fields.index >= index ? first_unkept : copy_.peek_next_entry(index - 1);
    const bool has_entry =
        own && own->fields.index == index && own->fields.epoch == epoch && index <= fork_index_.value_or(index);
    if (has_entry && !own->is_corrupt) {
      if (own != first_unkept) {
        dropped_ranges_.push_back({kept_index_ + 1, index});
      }
      kept_index_ = index;
      first_unkept = copy_.peek_next_entry(index);
      gap_ = missing_span_;
      return own->is_absent && !run.is_absent && index >= first_payload_index_;
    }
    if (index > trusted_index_) {
      missing_span_ = missing_span_.unite({index, index, epoch});
      // The gap remembers a corrupt entry that this copy may have acknowledged, until it has the entry again.
      const bool may_be_committed = index <= manifest_.committed_index || has_entry ||
                                    (copy_.header.gap.contains(index) && !copy_.header.gap.is_unbounded());
      gap_ = may_be_committed ? missing_span_ : gap_;
    }
    return index > trusted_index_;
  });
  if (has_ended && first_unkept) {
    dropped_ranges_.push_back({kept_index_ + 1, UINT64_MAX});
  }
  return has_ended;
}

CopyHeader ManifestComparison::get_header() const {
  const EntryIndex committed_index = std::max(manifest_.committed_index, trusted_index_);
  return {fork_index_ ? 0 : copy_.header.epoch, gap_, std::max({committed_index, kept_index_, gap_.last_index}),
          committed_index, manifest_.branches};
}

}  // namespace eagerpipe::replication
