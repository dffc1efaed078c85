// The part of Primary that sends late payloads to the standby too. The first follower to have them commits them.
#include <algorithm>

#include "replication/primary.h"

namespace eagerpipe::replication {
namespace {

/// An entry is late after this multiple of the shard's usual commit delay, and no sooner than batching can delay it.
constexpr int kLateFactor = 3;
constexpr Duration kMinHedgeDelay = 15ms;
/// Entries are reviewed in batches, so that hedging costs a busy shard few wake-ups.
constexpr Duration kReviewInterval = 5ms;
/// Hedges get this fraction of the payload bytes, so they cannot worsen an overload by more. What is unused
/// accumulates for about kBudgetTime.
constexpr double kBudgetFraction = 0.1;
constexpr Duration kBudgetTime = 5s;

}  // namespace

Duration Primary::get_hedge_delay() const {
  return std::max(kMinHedgeDelay, kLateFactor * usual_commit_delay_);
}

void Primary::watch_entry(const Entry& entry) {
  if (!has_hedging_ || !partitions_[entry.fields.partition].has_backup_and_standby()) {
    return;
  }
  hedge_budget_bytes_ += kBudgetFraction * static_cast<double>(entry.get_charge());
  hedge_income_bytes_ += kBudgetFraction * static_cast<double>(entry.get_charge());
  watched_entries_.push_back({context_.loop.get_time(), entry.fields.partition, entry.fields.index});
  if (!hedge_timer_.is_active()) {
    start_hedge_timer();
  }
}

void Primary::start_hedge_timer() {
  hedge_due_time_ =
      std::max(watched_entries_.front().time + get_hedge_delay(), context_.loop.get_time() + kReviewInterval);
  hedge_timer_.start_at(hedge_due_time_);
}

void Primary::review_watched_entries() {
  const TimePoint now = context_.loop.get_time();
  // After a pause of this shard, the acknowledgments may be waiting in its sockets.
  const TimePoint late_time = now - hedge_due_time_ > kReviewInterval ? TimePoint::min() : now - get_hedge_delay();
  for (; !watched_entries_.empty(); watched_entries_.pop_front()) {
    const auto& [time, partition, index] = watched_entries_.front();
    if (index > store_.get_partition(partition).header.committed_index) {
      if (time > late_time) {
        return start_hedge_timer();
      }
      hedge_entries(partition, index);
    }
  }
}

void Primary::hedge_entries(PartitionId partition, EntryIndex late_index) {
  const Partition& state = partitions_[partition];
  if (!state.may_move() || state.durable_index < late_index) {
    return;
  }
  // A partition whose rate has just grown by more than the budget's causes the queue itself, most likely at this node's
  // ports, which it passes twice. Every hedge would add to its lag.
  const double rate_increase = state.byte_rate.get_rate(context_.loop.get_time()) - state.usual_byte_rate;
  if (rate_increase * to_seconds(kBudgetTime) > hedge_income_bytes_ &&
      state.replicas[0].link->has_draining_queue(kMinHedgeDelay)) {
    hedge_budget_bytes_ = 0;
    return;
  }
  const Replica& standby = state.replicas[1];
  if (standby.is_awaited || !is_usable(standby) || !standby.link->is_writable() ||
      standby.link->get_queue_delay() > get_hedge_delay()) {
    return;
  }
  // Acknowledgments are cumulative, so the standby needs every uncommitted payload up to the late one.
  Session& session = *standby.session;
  const PartitionCopy& copy = store_.get_partition(partition);
  std::vector<EntryPointer> entries;
  uint64_t byte_count = 0;
  for (EntryPointer entry = copy.find_next_entry(std::max(copy.header.committed_index, session.hedged_index));
       entry && entry->fields.index <= late_index; entry = copy.find_next_entry(entry->fields.index)) {
    byte_count += entry->get_charge();
    entries.push_back(entry);
    if (static_cast<double>(byte_count) > hedge_budget_bytes_) {
      return;
    }
  }
  if (entries.empty() || !standby.link->has_space(byte_count, SpaceLimit::kBackfill)) {
    return;
  }
  hedge_budget_bytes_ -= static_cast<double>(byte_count);
  hedged_bytes_ += byte_count;
  session.hedged_index = late_index;
  EntryChannel& channel = standby.link->get_live_channel();
  for (auto& unsent = session.unsent_entries; !unsent.empty() && unsent.front()->fields.index <= late_index;
       unsent.pop_front()) {
    if (unsent.front()->fields.index < entries.front()->fields.index) {
      channel.send_descriptor(standby.session, unsent.front());
    }
  }
  for (EntryPointer& entry : entries) {
    channel.send_entry(standby.session, std::move(entry), 0);
  }
}

void Primary::decay_hedge_budget() {
  hedge_budget_bytes_ -= hedge_budget_bytes_ / static_cast<double>(kBudgetTime / kTickInterval);
  hedge_income_bytes_ -= hedge_income_bytes_ / static_cast<double>(kBudgetTime / kTickInterval);
}

}  // namespace eagerpipe::replication
