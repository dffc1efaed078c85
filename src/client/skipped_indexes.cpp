#include "client/skipped_indexes.h"

#include <algorithm>
#include <utility>

namespace eagerpipe {
namespace {

/// An ordinary restart of both holders takes one too.
constexpr size_t kMaxRangeCount = 64;

}  // namespace

bool is_index_read(uint64_t cursor_index, const SkippedRanges& ranges, uint64_t index) {
  return index <= cursor_index &&
         std::ranges::none_of(ranges, [&](const SkippedRange& range) { return range.includes_index(index); });
}

void record_read_index(uint64_t& cursor_index, SkippedRanges& ranges, uint64_t index, uint64_t start_index) {
  const auto range = std::ranges::find_if(ranges, [&](const auto& other) { return other.includes_index(index); });
  uint64_t& previous_index = range == ranges.end() ? cursor_index : range->previous_index;
  const SkippedRange skipped{std::exchange(previous_index, index), index};
  if (skipped.previous_index < start_index && skipped.previous_index + 1 < index) {
    ranges.insert(range, skipped);
  }
  if (ranges.size() > kMaxRangeCount) {
    ranges.erase(ranges.begin());
  }
}

}  // namespace eagerpipe
