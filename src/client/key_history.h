// What `export` knows of the line keys of a partition's ended streams, beyond their positions. The encoding is stored
// data.
#pragma once

#include <cstdint>

#include "eagerpipe/serialization.h"

namespace eagerpipe {

/// A restored cluster can use the keys of a generation again however long ago that has ended. A Bloom filter has a
/// fixed size and forgets none. Its false positives only raise an `event_index` without need, and only after a
/// rollback.
struct KeyHistory {
  /// Filters of stream hashes: the generations that have ended, and those that had ended at the last rollback.
  Bytes ended_filter;
  Bytes rolled_back_filter;
  /// The highest ReadPosition::key_reuse_count so far, and one more than it was at the last rollback.
  uint32_t max_reuse_count = 0;
  uint32_t rolled_back_reuse_count = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(ended_filter, rolled_back_filter, max_reuse_count, rolled_back_reuse_count);
  }
};

}  // namespace eagerpipe
