#pragma once

#include <algorithm>
#include <cstddef>
#include <vector>

namespace eagerpipe {

/// `values` is not empty.
template <class T>
T compute_lower_median(std::vector<T> values) {
  const auto median = values.begin() + static_cast<ptrdiff_t>(values.size() - 1) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

}  // namespace eagerpipe
