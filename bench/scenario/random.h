#pragma once

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <random>
#include <string_view>
#include <vector>

#include "base/hash.h"
#include "bench/scenario/scenario.h"

namespace eagerpipe::bench {

/// SplitMix64: small enough for one per stream. Each purpose and index has its own sequence, so adding a draw in one
/// part of a scenario changes no other part.
class Random {
 public:
  using result_type = uint64_t;

  Random(uint64_t seed, std::string_view purpose, uint64_t index = 0)
      : state_(mix_bits(mix_bits(mix_bits(seed) + compute_crc32c(to_bytes(purpose))) + index)) {}

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return UINT64_MAX; }
  uint64_t operator()() { return mix_bits(state_ += 0x9e3779b97f4a7c15); }

  size_t draw_index(size_t count) { return (*this)() % count; }
  double draw_uniform(Range range) { return range.begin + range.get_length() * ((*this)() >> 11) * 0x1p-53; }
  double draw_exponential(double mean) { return std::exponential_distribution(1 / mean)(*this); }

  std::vector<size_t> draw_permutation(size_t count) {
    std::vector<size_t> indexes(count);
    std::iota(indexes.begin(), indexes.end(), 0);
    std::shuffle(indexes.begin(), indexes.end(), *this);
    return indexes;
  }

 private:
  uint64_t state_;
};

}  // namespace eagerpipe::bench
