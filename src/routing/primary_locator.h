#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "protocol/locator_messages.h"
#include "routing/map_view.h"
#include "transport/transport.h"

namespace eagerpipe {

/// Knows the primaries of one role's partitions: the map's, unless a holder has named a successor.
///
/// A search asks a partition's other holders, and leaves the links to the present primary alone. So it may start at the
/// first sign of a failure, long before those links time out.
class PrimaryLocator {
 public:
  /// `on_changed` runs from the event loop after hints have changed any result of get_primary.
  PrimaryLocator(EventLoop& loop, Transport& transport, MapView& map, PartitionTable table,
                 std::function<void()> on_changed);
  ~PrimaryLocator();

  /// Invalid unless the partition is active.
  ShardId get_primary(PartitionId partition);
  /// Follows the answer of a shard that does not lead. It may name an earlier term than was known, because that
  /// one may be of a candidate that has not won.
  void follow_redirect(const PrimaryHint& hint);
  /// Watches the partition's other holders for the next few seconds. Repeated calls are cheap.
  void search_partition(PartitionId partition);
  /// The same for each partition for which get_primary has returned `shard`.
  void search_successors(ShardId shard);

 private:
  class HolderLink;

  const PartitionInfo& get_assignment(PartitionId partition) const { return (map_.get().*table_)[partition]; }
  PrimaryHint get_hint(PartitionId partition) const;
  /// Whether `hint` names a running shard, and a term of the epoch of a partition that get_primary was called for.
  bool is_usable(const PrimaryHint& hint) const;
  void set_hint(const PrimaryHint& hint);
  void send_requests();
  void close_unused_links();

  struct Partition {
    PrimaryHint hint;
    TimePoint next_search_time;
  };

  EventLoop& loop_;
  Transport& transport_;
  MapView& map_;
  const PartitionTable table_;
  std::map<PartitionId, Partition> partitions_;
  std::set<PartitionId> unsent_searches_;
  std::map<ShardId, TimePoint> next_search_times_;
  std::map<ShardId, std::unique_ptr<HolderLink>> links_;
  Task request_task_;
  Task change_task_;
  Timer expiry_timer_;
};

}  // namespace eagerpipe
