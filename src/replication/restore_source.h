#pragma once

#include <map>

#include "replication/primary.h"

namespace eagerpipe::replication {

/// Offers this shard's copies to the candidates and to the holders that restore their partitions, and sends the entries
/// that those ask for. The copies do not change meanwhile, because they follow no primary. It uses the links of the
/// Primary, because a new one takes many round trips, in which the partition's streams stall.
class RestoreSource final : private FollowerLinkHandler {
 public:
  explicit RestoreSource(Primary& primary) : primary_(primary) { primary.set_offer_handler(*this); }

  /// Starts, continues or, with null, stops offering the partition to `assignment->holders[0]`.
  void apply_assignment(PartitionId partition, const PartitionInfo* assignment);
  /// Starts or continues offering the partition. A new `round` sends the manifest again.
  void offer_to_candidate(PartitionId partition, uint32_t term, uint32_t round, const Holder& candidate);
  void end_election_offer(PartitionId partition);
  /// Repeats the sessions that have ended.
  void run_tick();

 private:
  struct Offer {
    uint32_t term = 0;
    /// 0 unless it is for a candidate.
    uint32_t round = 0;
    std::shared_ptr<FollowerLink> link;
    /// Null until the link is open.
    std::shared_ptr<Session> session;
  };

  void on_update(const FollowerLink& link, const FollowerUpdate& update) override;
  void on_link_lost(FollowerLink& link) override;

  void start_offer(PartitionId partition, uint32_t term, uint32_t round, const Holder& target);
  void end_offer(PartitionId partition, bool is_for_candidate);
  void start_session(PartitionId partition, Offer& offer);
  /// Null if the session has ended.
  Offer* find_offer(PartitionId partition, SessionId session);

  Primary& primary_;
  std::map<PartitionId, Offer> offers_;
};

}  // namespace eagerpipe::replication
