#pragma once

#include <functional>
#include <list>
#include <optional>
#include <set>

#include "protocol/locator_messages.h"
#include "transport/transport.h"

namespace eagerpipe::replication {

/// Serves Service::kLocator.
class PrimaryAnnouncer {
 public:
  /// Returns null while the partition's first holder has led throughout the epoch.
  using HintSource = std::function<std::optional<PrimaryHint>(PartitionId)>;

  PrimaryAnnouncer(Transport& transport, size_t partition_count, HintSource get_hint);
  ~PrimaryAnnouncer();

  /// Sends the hints of `partitions` to those who watch them.
  void announce_changes(const std::set<PartitionId>& partitions);

 private:
  class Watcher;

  Transport& transport_;
  const size_t partition_count_;
  const HintSource get_hint_;
  std::list<Watcher> watchers_;
};

}  // namespace eagerpipe::replication
