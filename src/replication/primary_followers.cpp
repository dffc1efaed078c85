// The part of Primary that decides which followers get a partition's payloads.
#include <algorithm>

#include "replication/primary.h"

namespace eagerpipe::replication {
namespace {

/// A follower is stalled when it owes an answer, and its link has made no progress for this many ticks beyond a
/// multiple of its usual delay. One that is only slow stays awaited: a substitute would add load, and the slowness may
/// be this shard's own.
constexpr uint32_t kStallTicks = 3;
constexpr int kUsualDelayFactor = 4;
/// Its stall ends when it has made progress for this many ticks. It need not have caught up, which it could not while
/// this shard's ports lack the capacity for a second copy.
constexpr uint32_t kRecoveryTicks = 10;

}  // namespace

void Primary::review_followers(PartitionId partition) {
  bool has_late_backup = false;
  for (Replica& replica : partitions_[partition].replicas) {
    probe_replica(partition, replica);
    const uint32_t late_tick_count = std::max(replica.probe_tick_count, replica.link->get_overdue_tick_count());
    const uint32_t stuck_tick_count = std::min(late_tick_count, replica.link->get_idle_tick_count());
    const bool has_progressed = stuck_tick_count < kStallTicks && !replica.link->has_disk_failed() &&
                                replica.is_streaming() && replica.session->acknowledged_index.has_value();
    replica.progress_tick_count = has_progressed ? replica.progress_tick_count + 1 : 0;
    const auto stall_tick_count =
        kStallTicks + kUsualDelayFactor * replica.link->get_acknowledgment_meter().get_usual_delay() / kTickInterval;
    if (replica.link->has_disk_failed() || stuck_tick_count >= stall_tick_count) {
      replica.is_stalled = true;
    } else if (replica.progress_tick_count >= kRecoveryTicks) {
      has_late_backup |= std::exchange(replica.is_stalled, false) && !replica.is_standby &&
                         late_tick_count >= kStallTicks + replica.link->get_base_delay() / kTickInterval;
    }
  }
  // Commits would wait for its backlog, so its substitute stays.
  if (has_late_backup) {
    try_exchange_followers(partition);
  }
  choose_followers(partition);
  free_redundant_payloads(partition);
}

void Primary::choose_followers(PartitionId partition) {
  auto& replicas = partitions_[partition].replicas;
  const auto* first_usable = std::ranges::find(replicas, false, &Replica::is_stalled);
  for (Replica& replica : replicas) {
    bool is_awaited = !replica.is_standby;
    if (first_usable != replicas.end()) {
      is_awaited = first_usable->is_standby ? &replica == first_usable : is_awaited && !replica.is_stalled;
    }
    if (is_awaited && replica.is_standby) {
      partitions_[partition].substitution_time = context_.loop.get_time();
    }
    if (std::exchange(replica.is_awaited, is_awaited) != is_awaited) {
      transfers_.has_follower_unblocked = true;
      resume_task_.schedule();
      if (replica.is_standby) {
        substitution_count_ += is_awaited ? 1 : 0;
        end_session(replica.session);
      }
    }
  }
  for (Replica& replica : replicas) {
    // A follower that has fallen too far behind would only lose its next session too.
    if (!replica.session && replica.link->is_ready() && (replica.is_awaited || replica.link->is_writable())) {
      start_session(partition, replica);
    }
  }
  advance_commit(partition);
}

/// A standby keeps the payloads that it got as a full holder or a substitute until their entries are released, unless
/// it needs the space (I13).
void Primary::free_redundant_payloads(PartitionId partition) {
  const Partition& state = partitions_[partition];
  const PartitionCopy& copy = store_.get_partition(partition);
  if (!state.is_acquired || copy.has_holes() || state.replicas.size() < 2) {
    return;
  }
  const Replica& backup = state.replicas.front();
  if (backup.is_stalled || !backup.is_streaming() || !backup.session->is_complete) {
    return;
  }
  const EntryIndex index = std::min(copy.header.committed_index, backup.session->acknowledged_index.value_or(0));
  for (const Replica& replica : state.replicas) {
    if (replica.get_scope() != PayloadScope::kNone || !replica.is_streaming() || !replica.session->acknowledged_index ||
        !replica.link->get_usage().exceeds_percent(50)) {
      continue;
    }
    if (Session& session = *replica.session;
        session.redundant_index < std::min(index, std::max(session.manifest_last_index, session.hedged_index))) {
      session.redundant_index = index;
      replica.link->send_redundant_payloads({partition, session.id, index});
    }
  }
}

}  // namespace eagerpipe::replication
