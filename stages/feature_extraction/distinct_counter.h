#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "stages/events/portable_math.h"

namespace eagerpipe {

/// Estimates the number of distinct hashes by linear counting: 5% standard error up to 500, saturating near 1,600.
class DistinctCounter {
 public:
  void add(uint64_t hash) { words_[hash / 32 % words_.size()] |= 1U << hash % 32; }

  uint32_t estimate_count() const {
    static const auto kEstimates = [] {
      std::array<uint16_t, kBitCount + 1> estimates{};
      for (size_t set_count = 0; set_count <= kBitCount; ++set_count) {
        const double clear_count = std::max(0.5, static_cast<double>(kBitCount - set_count));
        estimates[set_count] = static_cast<uint16_t>(std::lround(kBitCount * compute_log(kBitCount / clear_count)));
      }
      return estimates;
    }();
    size_t set_count = 0;
    for (const uint32_t word : words_) {
      set_count += std::popcount(word);
    }
    return kEstimates[set_count];
  }

  /// For ExpiringTable. A scan's counter outlasts those of its single probes.
  uint8_t get_weight() const { return std::min<uint32_t>(estimate_count(), UINT8_MAX); }

  static uint32_t get_max_estimate() {
    DistinctCounter counter;
    counter.words_.fill(UINT32_MAX);
    return counter.estimate_count();
  }

 private:
  static constexpr size_t kBitCount = 256;

  std::array<uint32_t, kBitCount / 32> words_{};
};

}  // namespace eagerpipe
