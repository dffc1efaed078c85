#pragma once

#include <cstdint>

#include <absl/container/inlined_vector.h>

#include "eagerpipe/bytes.h"

namespace eagerpipe {

/// Starts at 1 and is consecutive within a partition's history. A committed index always names the same entry.
using EntryIndex = uint64_t;
/// The bits of an index from here on are the PartitionInfo::history in which it was assigned (I15).
inline constexpr int kHistoryIndexShift = 40;

inline constexpr size_t kMaxEntryMetadataBytes = 2U << 10;

/// Releases the entries of `key` with an index below `end_index`, which is at most the releasing entry's index + 1.
struct Release {
  uint64_t key = 0;
  EntryIndex end_index = 0;
};

struct EntryHeader {
  uint64_t key = 0;
  ByteView metadata;
  /// At most four.
  absl::InlinedVector<Release, 2> releases;
};

/// `metadata` is valid during the call that passes it.
struct EntryView {
  EntryIndex index = 0;
  uint64_t key = 0;
  uint64_t payload_bytes = 0;
  ByteView metadata;
};

}  // namespace eagerpipe
