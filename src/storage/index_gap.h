#pragma once

#include <algorithm>
#include <cstdint>

#include "storage/entry_header.h"

namespace eagerpipe {

/// The indexes at which a copy may lack live entries. An entry that it lacks outside the gap is released.
struct IndexGap {
  EntryIndex first_index = 0;
  /// 0 if the gap is empty.
  EntryIndex last_index = 0;
  /// The epoch of the entry at `last_index`. A copy that has that entry agrees with this copy's history up to there.
  uint32_t last_epoch = 0;

  /// For a copy that has lost records, and so knows neither its entries nor its last index.
  static constexpr IndexGap make_unbounded() { return {1, UINT64_MAX}; }

  bool is_empty() const { return last_index == 0; }
  bool is_unbounded() const { return last_index == UINT64_MAX; }
  bool contains(EntryIndex index) const { return first_index <= index && index <= last_index; }
  bool operator==(const IndexGap&) const = default;

  /// Returns the smallest gap that covers both.
  IndexGap unite(const IndexGap& other) const {
    if (is_empty() || other.is_empty()) {
      return is_empty() ? other : *this;
    }
    IndexGap result = last_index >= other.last_index ? *this : other;
    result.first_index = std::min(first_index, other.first_index);
    return result;
  }

  IndexGap intersect(const IndexGap& other) const {
    IndexGap result = last_index <= other.last_index ? *this : other;
    result.first_index = std::max(first_index, other.first_index);
    return result.first_index <= result.last_index && !result.is_empty() ? result : IndexGap{};
  }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(first_index, last_index, last_epoch);
  }
};

}  // namespace eagerpipe
