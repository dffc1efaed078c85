#pragma once

#include <vector>

#include "sink/result_index.h"
#include "sink/result_space.h"

namespace eagerpipe {

/// One tenant's committed results in one partition. It exists at least as long as the tenant has streams there.
struct TenantResults {
  /// The records up to `index` had been committed by all consumers by `time`, at which their retention starts.
  struct ReadTime {
    EntryIndex index = 0;
    TimePoint time;
  };

  void set_unread_bytes(uint64_t byte_count, TimePoint now) {
    account->replace_unread_bytes(std::exchange(unread_bytes, byte_count), byte_count, now);
  }
  /// All of the tenant's consumers have committed up to `index`. A new consumer lowers it.
  void set_read_index(EntryIndex index, TimePoint now);
  /// The index up to which the records were read at least `retention` ago.
  EntryIndex find_expired_index(Duration retention, TimePoint now) const;
  /// Removes the oldest `count` records, which end with `last_index`.
  void remove_records(size_t count, EntryIndex last_index);

  TenantAccount* account = nullptr;
  /// This partition's part of TenantAccount::unread_bytes.
  uint64_t unread_bytes = 0;
  ResultIndex records;
  /// In index order.
  std::vector<ReadTime> read_times;
};

}  // namespace eagerpipe
