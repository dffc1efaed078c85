#pragma once

#include <compare>
#include <cstdint>

namespace eagerpipe {

/// Orders the routes of a stream (I10).
struct StreamEpoch {
  uint32_t partition_epoch = 0;
  uint64_t counter = 0;

  auto operator<=>(const StreamEpoch&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(partition_epoch, counter);
  }
};

}  // namespace eagerpipe
