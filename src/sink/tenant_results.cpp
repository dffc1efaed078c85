#include "sink/tenant_results.h"

#include <algorithm>

namespace eagerpipe {

void TenantResults::set_read_index(EntryIndex index, TimePoint now) {
  const ResultIndex::Split split = records.split_at(index);
  set_unread_bytes(get_log_bytes(split.later_bytes, split.later_count), now);
  while (!read_times.empty() && read_times.back().index > split.previous_index) {
    read_times.pop_back();
  }
  // Rounding bounds the number of times.
  const TimePoint time = std::chrono::ceil<std::chrono::seconds>(now);
  if (!read_times.empty() && read_times.back().time == time) {
    read_times.pop_back();
  }
  if (read_times.empty() || read_times.back().index != split.previous_index) {
    read_times.push_back({split.previous_index, time});
  }
}

EntryIndex TenantResults::find_expired_index(Duration retention, TimePoint now) const {
  const auto unexpired = std::ranges::partition_point(
      read_times, [&](const ReadTime& read) { return retention < 1s || now - read.time >= retention; });
  return unexpired == read_times.begin() ? 0 : std::prev(unexpired)->index;
}

void TenantResults::remove_records(size_t count, EntryIndex last_index) {
  records.remove_records(count);
  read_times.erase(read_times.begin(), std::ranges::upper_bound(read_times, last_index, {}, &ReadTime::index));
}

}  // namespace eagerpipe
