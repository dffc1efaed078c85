// What a primary measures about its followers, and tells the controller.
#include <algorithm>
#include <map>

#include "base/median.h"
#include "replication/primary.h"

namespace eagerpipe::replication {

void Primary::measure_followers() {
  const TimePoint now = context_.loop.get_time();
  std::erase_if(lags_, [now](const auto& entry) { return now - entry.second.second > kLoadControl.averaging_time; });
  for (const auto& [id, link] : links_.get_links()) {
    // A slow link may carry parts of large entries for a long time before it finishes one.
    const Duration queue_delay = link->is_open() ? link->get_queue_delay() : Duration::zero();
    const bool is_in_use = queue_delay > 0s && now - link->get_writable_time() < kTickInterval + queue_delay;
    link->get_acknowledgment_meter().end_interval(now, kTickInterval,
                                                  is_in_use ? std::optional(queue_delay) : std::nullopt);
  }
}

void Primary::probe_replica(PartitionId partition, Replica& replica) {
  // A standby acknowledges only the manifest.
  const EntryIndex owed_index = replica.get_scope() == PayloadScope::kNone ? 0 : replica.probe_index;
  const bool has_answered = replica.is_streaming() && replica.session->acknowledged_index >= owed_index;
  // An entry that this shard cannot read back from its own disk, yet or at all, is not the follower's fault.
  if (has_answered || partitions_[partition].durable_index < replica.probe_index ||
      (replica.session && replica.session->has_ended)) {
    replica.probe_tick_count = 0;
  } else {
    ++replica.probe_tick_count;
  }
  if (has_answered) {
    replica.probe_index = store_.get_partition(partition).header.last_index;
  }
}

Duration Primary::get_follower_delay() const {
  std::vector<Duration> delays;
  for (const auto& [id, link] : links_.get_links()) {
    if (const auto delay = link->get_acknowledgment_meter().get_standing_delay()) {
      delays.push_back(*delay);
    }
  }
  return delays.empty() ? Duration::zero() : compute_lower_median(std::move(delays));
}

void Primary::report_lag(PartitionId partition, PartitionLag lag, double stream_byte_rate) {
  auto& entry = lags_[partition];
  if (lag != PartitionLag::kLongTransfer || entry.first == PartitionLag::kNone || entry.first == lag) {
    entry = {lag, context_.loop.get_time()};
  }
  relieve_lag(partition, entry.first, stream_byte_rate);
}

PartitionLag Primary::get_reported_lag(PartitionId partition) const {
  const auto lag = lags_.find(partition);
  if (lag == lags_.end()) {
    return PartitionLag::kNone;
  }
  // The controller replaces the map's standby. That is this primary's, at the latest once the map has its backup.
  const Partition& state = partitions_[partition];
  const Holders& standbys = get_assignment(partition).standbys;
  return state.needs_other_standby && state.has_backup_and_standby() && !standbys.empty() &&
                 (standbys[0].shard == state.replicas[1].link->get_shard() ||
                  find_complete_backup(partition).is_valid())
             ? PartitionLag::kAllHolders
             : lag->second.first;
}

void Primary::add_to_report(LogReport& report) const {
  std::map<std::pair<ShardId, uint64_t>, Duration> delays;
  for (const auto& [id, link] : links_.get_links()) {
    if (const auto delay = link->get_acknowledgment_meter().get_standing_delay()) {
      delays[id] = *delay;
    }
  }
  const TimePoint now = context_.loop.get_time();
  for (const PartitionId partition : led_partitions_) {
    const Partition& state = partitions_[partition];
    if (const auto bytes_per_s = static_cast<uint64_t>(state.byte_rate.get_rate(now));
        bytes_per_s > 0 || lags_.contains(partition)) {
      report.partition_loads.push_back({partition, bytes_per_s, get_reported_lag(partition),
                                        store_.get_partition(partition).header.committed_index});
    }
    if (const LogUsage usage = get_usage(partition); usage.used_bytes >= usage.capacity_bytes) {
      report.blocked_partitions.push_back({partition, store_.get_partition(partition).used_bytes});
    }
    const PartitionInfo& assignment = get_assignment(partition);
    for (const Replica& replica : state.replicas) {
      const ShardId shard = replica.link->get_shard();
      if (const Holder* holder = assignment.find_holder(shard); holder != nullptr && !replica.is_standby) {
        const bool is_complete = holder->state == HolderState::kComplete;
        if (!is_complete && holder == &assignment.holders.back() && replica.link->is_backfill_blocked()) {
          report.blocked_backfills.push_back({partition, state.term});
        }
        // A follower that is known to be complete can replace a primary that cannot write.
        if ((!is_complete || assignment.min_copy_epoch == 0 || !assignment.retired_holders.empty()) &&
            (state.durable_index || !report.disk_error.empty()) && replica.session && replica.session->is_complete) {
          report.synchronized_followers.push_back({partition, state.term, shard, state.durable_index.has_value()});
        }
      }
      // This wait outlasts sessions and connections, unlike the meter's samples. Its first tick may be partial.
      if (replica.probe_tick_count > 1) {
        Duration& delay = delays[{replica.link->get_shard(), replica.link->get_incarnation()}];
        delay = std::max<Duration>(delay, replica.probe_tick_count * kTickInterval);
      }
    }
  }
  for (const auto& [follower, delay] : delays) {
    report.follower_delays.push_back({follower.first, follower.second, delay});
  }
}

}  // namespace eagerpipe::replication
