#pragma once

#include <compare>
#include <vector>

#include "base/identifiers.h"
#include "base/varint.h"
#include "storage/entry_header.h"

namespace eagerpipe {

struct EntryId {
  PartitionId partition = 0;
  EntryIndex index = 0;

  auto operator<=>(const EntryId&) const = default;
};

/// A list that stores each identifier as its difference to the previous one, in 2 to 5 bytes instead of 16.
class EntryIdList {
 public:
  size_t get_count() const { return count_; }

  /// Omits a repetition of the last identifier.
  void add(EntryId id) {
    if (id != last_id_) {
      append_difference(bytes_, id.partition, last_id_.partition);
      append_difference(bytes_, id.index, last_id_.index);
      last_id_ = id;
      ++count_;
    }
  }

  std::vector<EntryId> decode_ids() const {
    std::vector<EntryId> ids(count_);
    const uint8_t* position = bytes_.data();
    EntryId previous;
    for (EntryId& id : ids) {
      previous.partition = static_cast<PartitionId>(read_difference(position, previous.partition));
      previous.index = read_difference(position, previous.index);
      id = previous;
    }
    return ids;
  }

  void shrink_to_fit() { bytes_.shrink_to_fit(); }

 private:
  Bytes bytes_;
  EntryId last_id_;
  size_t count_ = 0;
};

}  // namespace eagerpipe
