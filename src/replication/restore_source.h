#pragma once

#include <map>

#include "replication/follower_link.h"

namespace eagerpipe::replication {

/// Offers this shard's copies to the holders that restore their partitions, and sends the entries that those ask for.
/// The copies do not change meanwhile, because the partitions are not active.
class RestoreSource final : private FollowerLinkHandler {
 public:
  RestoreSource(const ShardContext& context, LogStore& store, StepQueue& steps);

  /// Starts, continues or, with null, stops offering the partition to `assignment->holders[0]`.
  void apply_assignment(PartitionId partition, const PartitionInfo* assignment);
  /// Reconnects, and repeats the sessions that have ended.
  void run_tick();

 private:
  struct Offer {
    uint32_t epoch = 0;
    std::shared_ptr<FollowerLink> link;
    /// Null until the link is open.
    std::shared_ptr<Session> session;
  };

  void on_update(const FollowerLink& link, const FollowerUpdate& update) override;
  void on_link_lost(FollowerLink& link) override;

  void start_session(PartitionId partition, Offer& offer);
  /// Null if the session has ended.
  Offer* find_offer(PartitionId partition, SessionId session);

  Task transfer_task_;
  TransferContext transfers_;
  FollowerLinkSet links_;
  std::map<PartitionId, Offer> offers_;
  SessionId next_session_ = 1;
};

}  // namespace eagerpipe::replication
