#include "replication/primary.h"

#include <algorithm>

#include "base/error.h"
#include "replication/release_set.h"
#include "routing/epoch.h"

namespace eagerpipe::replication {
namespace {

/// A primary with this delay leaves its successor a backlog, as a failed one does.
constexpr Duration kSevereDelay = 100ms;

}  // namespace

Primary::Primary(const ShardContext& context, LogStore& store, StepQueue& steps, PartitionTable table,
                 const RoutingSettings& routing)
    : context_(context),
      store_(store),
      table_(table),
      resume_task_(context.loop, [this] { resume_work(); }),
      transfers_{store, context.pool, steps, [this] { resume_task_.schedule(); }},
      links_(context, transfers_, *this, routing.is_recovery_paced ? TrafficClass::kExcess : TrafficClass::kLive),
      partitions_((context.map.get().*table).size()),
      moves_partitions_(routing.has_handovers && routing.node_policy != RoutingSettings::NodePolicy::kStaticHash),
      has_hedging_(routing.has_hedging) {}

void Primary::start_term(PartitionId partition, uint32_t term, ShardId silent_shard,
                         const std::optional<Handover>& handover) {
  const PartitionInfo& assignment = get_assignment(partition);
  const PartitionCopy& copy = store_.get_partition(partition);
  // The followers drop what the manifest lacks, so a gap here would remove their copies of its entries.
  EAGERPIPE_CHECK(copy.header.gap.is_empty() && !find_needed_absent_entry(copy) && term > get_term(partition));
  suspend_term(partition);
  Partition& state = partitions_[partition];
  const bool is_inherited = led_partitions_.insert(partition).second && term != assignment.epoch;
  state.term = term;
  state.is_suspended = state.is_acquisition_queued = false;
  state.durable_index.reset();
  CopyHeader header = copy.header;
  header.epoch = term;
  if (find_branch(header.branches, assignment.branch_id) == nullptr) {
    // An empty path stands for the root.
    header.branches.resize(std::max<size_t>(header.branches.size(), 1));
    header.branches.push_back({assignment.branch_id, term, header.last_index});
  }
  // Lost entries may have had any index of an earlier history or offset.
  header.last_index = std::max(header.last_index, (assignment.history << kHistoryIndexShift) + assignment.index_offset);
  store_.set_header(partition, header);
  await_sync(partition);
  const auto former_replicas = std::exchange(state.replicas, {});
  for (const Holders* holders : {&assignment.holders, &assignment.standbys}) {
    for (const Holder& holder : *holders) {
      if (holder.shard != context_.id) {
        Replica replica{.link = links_.get_link(holder), .is_standby = holders == &assignment.standbys};
        const auto* former = std::ranges::find(former_replicas, replica.link, &Replica::link);
        replica.is_stalled = holder.shard == silent_shard || (former != former_replicas.end() && former->is_stalled);
        state.replicas.push_back(std::move(replica));
      }
    }
  }
  // Other changes bring no backlog, and are so frequent that they would suspend every remedy.
  const bool is_planned = handover || (assignment.get_primary() == context_.id && assignment.has_complete_backup());
  const auto has_failed = [this](const Replica& replica) {
    return replica.link->get_shard_delay() >= kSevereDelay ||
           context_.map.get().nodes[replica.link->get_shard().node].state != NodeState::kUp;
  };
  if (is_inherited && (!is_planned || std::ranges::any_of(state.replicas, has_failed))) {
    takeover_time_ = context_.loop.get_time();
  }
  if (handover && state.replicas.size() == 2) {
    state.trials = handover->trials;
    if (state.replicas[1].link->get_shard() == handover->backup) {
      std::swap(state.replicas[0], state.replicas[1]);
    }
    state.replicas[0].is_standby = false;
    state.replicas[1].is_standby = true;
  }
  choose_followers(partition);
}

void Primary::suspend_term(PartitionId partition) {
  partitions_[partition].is_suspended = true;
  std::ranges::for_each(partitions_[partition].replicas, end_session, &Replica::session);
}

void Primary::stop_leading(PartitionId partition) {
  if (!is_leading(partition)) {
    return;
  }
  suspend_term(partition);
  led_partitions_.erase(partition);
  pending_handovers_.erase(partition);
  if (const Partition previous = std::exchange(partitions_[partition], {}); previous.is_acquired) {
    handler_->on_partition_lost(partition);
  } else if (previous.is_loading) {
    handler_->cancel_loading(partition);
  }
}

bool Primary::is_follower(PartitionId partition, const FollowerLink& link) const {
  return std::ranges::any_of(partitions_[partition].replicas,
                             [&](const Replica& replica) { return replica.link.get() == &link; });
}

void Primary::handle_disk_progress() {
  const LogPosition durable_position = store_.get_segments().get_durable_position();
  context_.tracer->set_commit_queue(WaitQueue::kLogWrite);
  while (!unsynced_indexes_.empty() && unsynced_indexes_.front().position <= durable_position) {
    const UnsyncedIndex synced = unsynced_indexes_.front();
    unsynced_indexes_.pop_front();
    if (partitions_[synced.partition].term == synced.term) {
      partitions_[synced.partition].durable_index = synced.index;
      advance_commit(synced.partition);
    }
  }
  context_.tracer->set_commit_queue(WaitQueue::kBackup);
  if (is_role_awaiting_disk_) {
    resume_task_.schedule();
  }
}

void Primary::run_tick(Duration write_delay) {
  links_.run_tick();
  for (const PartitionId partition : led_partitions_) {
    for (Replica& replica : partitions_[partition].replicas) {
      // The corrupt entry has been released, so no report will start a new epoch.
      if (replica.session && (replica.session->has_backfill_failed || replica.session->has_ended) &&
          !store_.get_partition(partition).has_holes()) {
        end_session(replica.session);
      }
      start_due_backfill(partition, replica);
    }
    // A failed follower stays listed while nothing can replace it. If it is the only one, it cannot succeed this
    // primary without a new epoch, so the leading controller answers for it.
    if (const Partition& state = partitions_[partition];
        state.replicas.size() == 1 && !state.is_suspended &&
        is_term_of_epoch(state.term, get_assignment(partition).epoch) &&
        !context_.map.get().nodes[state.replicas[0].link->get_shard().node].is_running()) {
      advance_proof(partition, context_.map.get_confirmation_time());
    }
    send_term_checks(partition);
    review_followers(partition);
  }
  measure_followers();
  review_delays(write_delay);
  continue_handovers();
  decay_hedge_budget();
  resume_task_.schedule();
}

TimePoint Primary::request_leadership_proof(PartitionId partition) {
  TimePoint& time = partitions_[partition].proof_request_time;
  time = std::max(context_.loop.get_time(), time + 1ns);
  send_term_checks(partition);
  return time;
}

void Primary::send_term_checks(PartitionId partition) {
  const Partition& state = partitions_[partition];
  for (const Replica& replica : state.replicas) {
    if (state.proof_time < state.proof_request_time && replica.link->is_open()) {
      replica.link->send_term_check({partition, state.term, state.proof_request_time.time_since_epoch() / 1ns});
    }
  }
}

void Primary::advance_proof(PartitionId partition, TimePoint time) {
  Partition& state = partitions_[partition];
  time = std::min(time, state.proof_request_time);
  if (time > state.proof_time) {
    state.proof_time = time;
    handler_->on_leadership_proved(partition, time);
  }
}

void Primary::prefetch_partition(PartitionId partition, size_t depth) const {
  store_.prefetch_partition(partition, depth);
  if (partition < partitions_.size() && depth == 0) {
    prefetch_object(&partitions_[partition]);
  } else if (partition < partitions_.size() && depth == 1) {
    for (const Replica& replica : partitions_[partition].replicas) {
      prefetch_object(replica.session.get());
    }
  }
}

void Primary::prefetch_commits(std::span<const Acknowledgment> acknowledgments) const {
  prefetch_group(acknowledgments, 2, [this](const Acknowledgment& acknowledgment, size_t depth) {
    prefetch_partition(acknowledgment.position.partition, depth);
  });
  absl::InlinedVector<std::pair<PartitionId, uint64_t>, kPrefetchGroupSize> keys;
  for (const auto& [position, is_complete, is_hedge] : acknowledgments) {
    if (position.partition < partitions_.size() && is_acquired(position.partition)) {
      if (const std::optional<uint64_t> key = store_.get_partition(position.partition).prefetch_entry(position.index)) {
        keys.emplace_back(position.partition, *key);
      }
    }
  }
  prefetch_group(keys, kCommitPrefetchDepthCount, [this](const auto& key, size_t depth) {
    handler_->prefetch_for_commit(key.first, key.second, depth);
  });
}

void Primary::apply_acknowledgment(const Acknowledgment& acknowledgment) {
  const SessionIndex& position = acknowledgment.position;
  if (Replica* replica = find_replica(position.partition, position.session)) {
    if (acknowledgment.is_hedge) {
      replica->session->synced_hedge_index = position.index;
      return advance_commit(position.partition);
    }
    replica->session->acknowledged_index = position.index;
    replica->session->is_complete = acknowledgment.is_complete;
    replica->link->get_acknowledgment_meter().record_acknowledgments(context_.loop.get_time());
    advance_commit(position.partition);
  }
}

bool Primary::is_writable(PartitionId partition) {
  if (!store_.is_writable()) {
    is_role_awaiting_disk_ = true;
    return false;
  }
  return !partitions_[partition].replicas.empty() &&
         std::ranges::all_of(partitions_[partition].get_awaited_replicas(), &Replica::is_writable);
}

Duration Primary::get_replication_delay(PartitionId partition) const {
  Duration delay{};
  for (const Replica& replica : partitions_[partition].get_awaited_replicas()) {
    delay = std::max(delay, replica.link->get_acknowledgment_meter().get_current_delay(context_.loop.get_time()));
  }
  return delay;
}

Duration Primary::get_replication_queue_delay(PartitionId partition) const {
  Duration delay{};
  for (const Replica& replica : partitions_[partition].get_awaited_replicas()) {
    const Duration total_delay = replica.link->get_acknowledgment_meter().get_current_delay(context_.loop.get_time());
    delay = std::max(delay, total_delay - replica.link->get_base_delay());
  }
  return delay;
}

bool Primary::is_follower_stalled(PartitionId partition, Duration min_duration) const {
  return partitions_[partition].replicas.empty() ||
         std::ranges::any_of(partitions_[partition].get_awaited_replicas(), [&](const Replica& replica) {
           return !replica.is_writable() && context_.loop.get_time() - replica.link->get_writable_time() > min_duration;
         });
}

void Primary::on_update(const FollowerLink& link, const FollowerUpdate& update) {
  offer_handler_->on_update(link, update);
  for (const MissingEntries& missing : update.missing) {
    if (Replica* replica = find_replica(missing.partition, missing.session); replica && !replica->is_streaming()) {
      send_missing_entries(*replica, missing);
    }
  }
  for (std::span rest(update.acknowledgments); !rest.empty();) {
    const std::span group = take_prefetch_group(rest);
    prefetch_commits(group);
    for (const Acknowledgment& acknowledgment : group) {
      apply_acknowledgment(acknowledgment);
    }
  }
  for (const SessionIndex& rejection : update.rejections) {
    if (Replica* replica = find_replica(rejection.partition, rejection.session)) {
      end_session(replica->session);
    }
  }
  for (const auto& [partition, term, time_ns] : update.confirmed_terms) {
    check_partition(partition);
    if (term == get_term(partition) && is_follower(partition, link)) {
      advance_proof(partition, TimePoint(Duration(time_ns)));
    }
  }
  for (const Promise& promise : update.promises) {
    check_partition(promise.partition);
    promise_handler_->on_promise(link, promise);
  }
  for (const Refusal& refusal : update.refusals) {
    check_partition(refusal.partition);
    promise_handler_->on_refusal(refusal);
  }
  resume_task_.schedule();
}

void Primary::on_link_ready(FollowerLink& link) {
  for (const PartitionId partition : led_partitions_) {
    for (Replica& replica : partitions_[partition].replicas) {
      if (replica.link.get() == &link && !replica.session) {
        start_session(partition, replica);
      }
    }
  }
}

void Primary::on_link_lost(FollowerLink& link) {
  offer_handler_->on_link_lost(link);
  for (const PartitionId partition : led_partitions_) {
    for (Replica& replica : partitions_[partition].replicas) {
      if (replica.link.get() == &link) {
        end_session(replica.session);
        replica.is_stalled = true;
        replica.progress_tick_count = 0;
      }
    }
  }
}

void Primary::start_session(PartitionId partition, Replica& replica) {
  if (!replica.link->is_ready() || partitions_[partition].is_suspended) {
    return;
  }
  replica.session = replica.link->start_session(partition, get_term(partition), next_session_++, replica.get_scope());
  const PartitionCopy& copy = store_.get_partition(partition);
  for (EntryPointer entry = copy.find_next_entry(copy.header.committed_index); entry;
       entry = copy.find_next_entry(entry->fields.index)) {
    replica.session->unsent_entries.push_back(entry);
  }
}

void Primary::check_partition(PartitionId partition) const {
  if (partition >= partitions_.size()) {
    throw FormatError("a follower names the unknown partition " + std::to_string(partition));
  }
}

Primary::Replica* Primary::find_replica(PartitionId partition, SessionId session) {
  check_partition(partition);
  for (Replica& replica : partitions_[partition].replicas) {
    if (replica.session && replica.session->id == session && !replica.session->has_ended) {
      return &replica;
    }
  }
  return nullptr;
}

void Primary::send_missing_entries(Replica& replica, const MissingEntries& missing) {
  const std::shared_ptr<Session> session = replica.session;
  const EntryIndex tail_index = session->manifest_committed_index + 1;
  for (const auto& [first_index, end_index] : missing.ranges) {
    if (first_index < tail_index) {
      session->backfill_ranges.push_back({first_index, std::min(end_index, tail_index)});
    }
  }
  start_due_backfill(session->partition, replica);
  session->is_streaming = true;
  for (const EntryPointer& entry : std::exchange(session->unsent_entries, {})) {
    const EntryIndex index = entry->fields.index;
    if (index > session->manifest_last_index && session->scope == PayloadScope::kNone) {
      session->unsent_entries.push_back(entry);
      replica.link->queue_descriptors(session);
    } else if (const auto range = std::ranges::upper_bound(missing.ranges, index, {}, &IndexRange::end_index);
               index > session->manifest_last_index || (range != missing.ranges.end() && range->first_index <= index)) {
      replica.link->get_live_channel().send_entry(session, entry, 0);
    }
  }
  replica.link->queue_commit(session);
  transfers_.has_follower_unblocked = true;
}

void Primary::start_due_backfill(PartitionId partition, Replica& replica) {
  if (replica.session && !replica.session->has_ended && !replica.session->backfill_ranges.empty() &&
      (context_.loop.get_time() >= replica.backfill_time || handler_->prepare_move(partition))) {
    replica.link->get_backfill_channel().send_backfill(replica.session,
                                                       std::exchange(replica.session->backfill_ranges, {}));
  }
}

void Primary::await_sync(PartitionId partition) {
  const PartitionCopy& copy = store_.get_partition(partition);
  unsynced_indexes_.push_back({copy.end_position, partition, get_term(partition), copy.header.last_index});
  for (const Replica& replica : partitions_[partition].replicas) {
    if (replica.is_streaming() && replica.session->scope != PayloadScope::kNone) {
      replica.link->get_acknowledgment_meter().record_entry(replica.session, copy.header.last_index,
                                                            context_.loop.get_time());
    }
  }
}

void Primary::advance_commit(PartitionId partition) {
  Partition& state = partitions_[partition];
  // A null optional is below every index.
  std::optional<EntryIndex> index = state.replicas.empty() ? std::nullopt : state.durable_index;
  for (const Replica& replica : state.replicas) {
    if (replica.session && replica.session->is_listing) {
      return;
    }
    if (replica.is_awaited) {
      index = std::min(index, replica.session ? replica.session->acknowledged_index : std::nullopt);
    }
  }
  if (state.has_backup_and_standby() && state.replicas[1].session) {
    index = std::max(index, std::min(state.durable_index, state.replicas[1].session->synced_hedge_index));
  }
  if (!index) {
    return;
  }
  if (*index > store_.get_partition(partition).header.committed_index) {
    for (const Replica& replica : state.replicas) {
      if (replica.is_streaming()) {
        replica.link->queue_commit(replica.session);
      }
    }
    store_.commit(partition, *index, [&](const Entry& entry) {
      if (state.is_acquired) {
        handler_->on_committed(partition, entry.get_view());
      }
    });
  }
  // A session's first acknowledgment covers the whole manifest, so the tail is now committed.
  if (!state.is_acquired && !std::exchange(state.is_acquisition_queued, true)) {
    queue_acquisition(partition);
  }
}

void Primary::queue_acquisition(PartitionId partition) {
  const auto acquire_partition = [this, partition, term = get_term(partition)](int64_t& budget) {
    constexpr size_t kMaxLoadCount = StepQueue::kIterationBudget / StepQueue::kEntryChangeCost;
    // The step of a later term continues the loading.
    if (get_term(partition) == term) {
      const size_t count = std::min(store_.get_partition(partition).get_entry_count(), kMaxLoadCount);
      budget -= StepQueue::kEntryChangeCost * static_cast<int64_t>(count);
      Partition& state = partitions_[partition];
      state.is_loading = !handler_->load_partition(partition, kMaxLoadCount);
      if (state.is_loading) {
        return StepQueue::Result::kUnfinished;
      }
      state.is_acquired = true;
      state.acquisition_time = context_.loop.get_time();
      handler_->on_partition_acquired(partition);
    }
    return StepQueue::Result::kDone;
  };
  transfers_.steps.add_step(acquire_partition, StepQueue::Priority::kLow);
}

LogUsage Primary::get_usage(PartitionId partition) const {
  LogUsage fullest{store_.get_used_bytes(), get_space_bytes(store_.get_limit_bytes(), SpaceLimit::kData)};
  for (const Replica& replica : partitions_[partition].get_awaited_replicas()) {
    const LogUsage usage = replica.link->get_usage();
    if (usage.capacity_bytes > 0 &&
        static_cast<double>(usage.used_bytes) * static_cast<double>(fullest.capacity_bytes) >
            static_cast<double>(fullest.used_bytes) * static_cast<double>(usage.capacity_bytes)) {
      fullest = usage;
    }
  }
  return fullest;
}

void Primary::set_space_claim(PartitionId partition, const SpaceClaim& claim) {
  for (const auto& [id, link] : links_.get_links()) {
    const bool is_holder = std::ranges::count(partitions_[partition].get_awaited_replicas(), link, &Replica::link) > 0;
    link->set_space_claim(is_holder ? claim : SpaceClaim{});
  }
}

SpaceClaim Primary::get_highest_claim(PartitionId partition) const {
  SpaceClaim claim;
  for (const Replica& replica : partitions_[partition].get_awaited_replicas()) {
    claim = std::max(claim, replica.link->get_highest_claim());
  }
  return claim;
}

bool Primary::has_space(PartitionId partition, uint64_t charge_bytes, SpaceClass space) const {
  const SpaceLimit limit = space == SpaceClass::kData ? SpaceLimit::kData : SpaceLimit::kRelease;
  return store_.has_space(charge_bytes, limit) &&
         std::ranges::all_of(partitions_[partition].get_awaited_replicas(),
                             [&](const Replica& replica) { return replica.link->has_space(charge_bytes, limit); });
}

void Primary::resume_work() {
  links_.run_transfers();
  // Streams that wait for a dead follower must not be polled whenever the other streams make progress.
  is_role_awaiting_disk_ |= std::exchange(transfers_.has_follower_unblocked, false);
  if (is_role_awaiting_disk_ && store_.is_writable()) {
    is_role_awaiting_disk_ = false;
    handler_->on_log_writable();
  }
}

}  // namespace eagerpipe::replication
