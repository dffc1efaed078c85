#pragma once

#include <absl/container/inlined_vector.h>

#include "transport/wire_format.h"

namespace eagerpipe::transport {

/// The body of a received data frame, split into its items.
struct DataFrame {
  struct Item {
    RecordHeader header;
    /// Of the item's bytes in `body`.
    uint32_t offset = 0;
    uint32_t checksum = 0;
  };

  /// Finds the items of `body`, and returns its CRC-32C. That is combined from the items' checksums, so the one pass
  /// that verifies the frame also verifies the checksum that each item carries from here on (I17). Throws FormatError.
  uint32_t parse_items(size_t record_count);
  Slice get_item_bytes(const Item& item) const;

  Slice body;
  absl::InlinedVector<Item, 4> items;
  uint64_t control_dependency = 0;
};

}  // namespace eagerpipe::transport
