// The payload of a SnapshotRecord. See docs/log-storage.md.
#pragma once

#include <vector>

#include "storage/partition_copy.h"

namespace eagerpipe {

/// The live entries of one partition in a range of indexes.
struct SnapshotPart {
  /// They do not overlap, and have no removed rows.
  std::vector<PackedRun> runs;
  /// The entries that are not in `runs`, in index order.
  std::vector<EntryPointer> entries;

  /// Throws FormatError. The rows of the runs are trusted, so the checksum of `payload` must have passed.
  static SnapshotPart decode_payload(ByteView payload, PartitionId partition);
};

/// Encodes the live entries of `copy` from `first_index` on into `payload`, until that has about `target_bytes`.
/// Returns the end of the range that it covers, which is UINT64_MAX for the last. `copy` has no corrupt entry.
EntryIndex encode_snapshot_part(const PartitionCopy& copy, EntryIndex first_index, size_t target_bytes, Bytes& payload);

}  // namespace eagerpipe
