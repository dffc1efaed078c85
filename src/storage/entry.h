#pragma once

#include <cstdint>
#include <memory>

#include <absl/container/inlined_vector.h>

#include "storage/entry_header.h"
#include "storage/log_space.h"
#include "storage/segment_format.h"

namespace eagerpipe {

/// Where the bytes of one fragment are.
struct Extent {
  LogPosition position = 0;
  uint32_t payload_offset = 0;
  uint32_t size = 0;
  uint32_t crc = 0;

  bool operator==(const Extent&) const = default;
};

/// The in-memory part of an entry, from its first fragment on. Reads, transfers and the compactor share it, and check
/// `is_live` after they have waited.
struct Entry {
  /// Zero until the entry is finished, except that `payload_bytes` is the total of the extents.
  EntryFields fields;
  /// The releases, then the metadata. It is not inline, because a result's would exceed any size that suits a chunk's.
  Bytes tail;
  /// Consecutive from payload offset 0.
  absl::InlinedVector<Extent, 1> extents;
  uint64_t payload_id = 0;
  /// The position of the entry record, or 0 until the entry is finished.
  LogPosition record_position = 0;
  bool is_live = true;
  /// The payload failed its checksum, and `extents` is empty.
  bool is_corrupt = false;
  /// This holder got only the descriptor, and `extents` is empty. `fields.payload_bytes` is the real size, and not 0.
  bool is_absent = false;
  /// The log's SegmentArchive knows the entry, and its payload unless that is absent.
  bool is_archived = false;

  void set_header(PartitionId partition, EntryIndex index, uint32_t epoch, const EntryHeader& header);
  /// Sets `fields` and `tail` from their concatenation, or throws FormatError.
  void parse_descriptor(ByteView descriptor);

  /// The space that the entry takes from the log's limit.
  uint64_t get_charge() const {
    return kEntryChargeBytes + fields.metadata_bytes + (is_absent ? 0 : get_payload_charge(fields.payload_bytes));
  }
  Release get_release(size_t release_index) const {
    return read_object<Release>(ByteView(tail).subspan(release_index * sizeof(Release)));
  }
  EntryView get_view() const {
    return {fields.index, fields.key, fields.payload_bytes, ByteView(tail).last(fields.metadata_bytes)};
  }
};

// With its reference counts, an entry fills a size class of the allocator.
static_assert(sizeof(Entry) <= 112);

using EntryPointer = std::shared_ptr<Entry>;

}  // namespace eagerpipe
