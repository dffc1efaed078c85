#include "storage/damage_tracker.h"

namespace eagerpipe {

void DamageTracker::add_damage(LogPosition first_position, LogPosition end_position) {
  has_damage_ = true;
  // No summary replaces a segment's label.
  has_unknown_loss_ |= get_offset(first_position) == 0;
  unexplained_ranges_.emplace_back(first_position, end_position);
}

void DamageTracker::apply_summary(const RecordSummary& summary) {
  for (const auto& [first_position, end_position] : std::exchange(unexplained_ranges_, {})) {
    has_unknown_loss_ |= first_position < summary.first_position;
    for (const RecordSummary::Item& item : summary.items) {
      if (item.position < first_position || item.position >= end_position) {
        continue;
      }
      if (item.index == 0) {
        has_unknown_loss_ = true;
      } else {
        missing_entries_[{item.partition, item.index}] = item.epoch;
      }
    }
  }
}

void DamageTracker::forget_entries(PartitionId partition, EntryIndex first_index, EntryIndex end_index) {
  missing_entries_.erase(missing_entries_.lower_bound({partition, first_index}),
                         missing_entries_.lower_bound({partition, std::max(first_index, end_index)}));
}

}  // namespace eagerpipe
