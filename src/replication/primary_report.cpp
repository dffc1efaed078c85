// What a primary measures about its followers, and tells the controller.
#include <algorithm>
#include <map>

#include "base/median.h"
#include "replication/primary.h"

namespace eagerpipe::replication {
namespace {

constexpr Duration kUnreachableTimeout = 1s;
/// When a cluster starts, all shards open all links at once, and a follower's first answer waits for their TLS
/// handshakes (journal/tls.md). Half of P3's 10 s remains to replace one that is really cut off.
constexpr Duration kStartupGracePeriod = 5s;
/// For this long, a lack of CPU in this shard renews the grace period. It never delays one report by more.
constexpr Duration kMaxStartupDuration = 30s;
constexpr Duration kLinkUseTime = 1s;
constexpr Duration kSlowTimeout = 2s;

}  // namespace

void Primary::measure_followers() {
  const TimePoint now = context_.loop.get_time();
  const TimePoint previous_time = std::exchange(tick_time_, now);
  if (now - previous_time >= 2 * kTickInterval && now < start_time_ + kMaxStartupDuration &&
      previous_time < get_grace_period_end_time()) {
    startup_lag_time_ = now;
  }
  for (size_t partition = 0; partition < partitions_.size(); ++partition) {
    for (Replica& replica : partitions_[partition].replicas) {
      probe_replica(partition, replica);
    }
  }
}

void Primary::add_to_report(LogReport& report) const {
  std::map<std::pair<ShardId, uint64_t>, FollowerFault::Cause> faults;
  const TimePoint now = context_.loop.get_time();
  for (size_t partition = 0; partition < partitions_.size(); ++partition) {
    const Partition& state = partitions_[partition];
    if (const auto bytes_per_s = state.epoch == 0 ? 0 : static_cast<uint64_t>(state.byte_rate.get_rate(now))) {
      report.partition_loads.push_back({static_cast<PartitionId>(partition), bytes_per_s});
    }
    for (const Replica& replica : state.replicas) {
      const ShardId shard = replica.link->get_shard();
      if (replica.needs_report && state.durable_index && replica.session && replica.session->is_complete) {
        report.synchronized_followers.push_back({static_cast<PartitionId>(partition), state.epoch, shard});
      }
      if (const auto cause = find_fault(replica)) {
        faults[{shard, replica.link->get_incarnation()}] = *cause;
      }
    }
  }
  for (const auto& [follower, cause] : faults) {
    report.follower_faults.push_back({follower.first, follower.second, cause});
  }
  const std::vector<const FollowerLink*> links = list_used_links();
  // They are ordered by node.
  if (!links.empty() && links.front()->get_shard().node == links.back()->get_shard().node) {
    report.sole_follower = links.front()->get_shard().node;
  }
}

std::vector<const FollowerLink*> Primary::list_used_links() const {
  std::vector<const FollowerLink*> used_links;
  for (const auto& [id, link] : links_.get_links()) {
    if (link->is_open() && (context_.loop.get_time() - link->get_writable_time() < kLinkUseTime ||
                            link->get_congestion_delay() > kTickInterval)) {
      used_links.push_back(link.get());
    }
  }
  return used_links;
}

Duration Primary::get_link_delay() const {
  std::vector<Duration> delays;
  std::ranges::transform(list_used_links(), std::back_inserter(delays), &FollowerLink::get_congestion_delay);
  return delays.empty() ? Duration::zero() : compute_lower_median(std::move(delays));
}

void Primary::probe_replica(PartitionId partition, Replica& replica) {
  const bool has_answered = replica.is_streaming() && replica.session->acknowledged_index >= replica.probe_index;
  // An entry that this shard cannot read back from its own disk yet is not the follower's fault.
  if (has_answered || partitions_[partition].durable_index < replica.probe_index) {
    replica.probe_tick_count = 0;
  } else {
    ++replica.probe_tick_count;
  }
  if (has_answered) {
    replica.probe_index = store_.get_partition(partition).header.last_index;
  }
}

TimePoint Primary::get_grace_period_end_time() const {
  return startup_lag_time_.value_or(start_time_) + kStartupGracePeriod;
}

bool Primary::is_in_startup_grace_period(const FollowerLink& link) const {
  return (startup_lag_time_ || !link.has_heard_follower()) && context_.loop.get_time() < get_grace_period_end_time();
}

std::optional<FollowerFault::Cause> Primary::find_fault(const Replica& replica) const {
  const bool is_starting = is_in_startup_grace_period(*replica.link);
  const bool is_late = replica.probe_tick_count * kTickInterval >= (is_starting ? kStartupGracePeriod : kSlowTimeout) &&
                       !(replica.session && replica.session->has_ended);
  if (context_.loop.get_time() - replica.link->get_reachable_time() >=
      (is_starting ? kStartupGracePeriod : kUnreachableTimeout)) {
    return FollowerFault::Cause::kUnreachable;
  }
  if (replica.link->has_disk_failed() || (is_late && replica.was_rejected)) {
    return FollowerFault::Cause::kOutOfDisk;
  }
  // In an overload every follower is late, and replacing one would add its load and a backfill to the others.
  const bool is_slow = is_late && !context_.transport.is_saturated();
  return is_slow ? std::optional(FollowerFault::Cause::kSlow) : std::nullopt;
}

}  // namespace eagerpipe::replication
