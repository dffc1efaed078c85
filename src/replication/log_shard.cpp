#include "replication/log_shard.h"

#include <algorithm>

#include <nlohmann/json.hpp>
#include <spdlog/spdlog.h>

#include "replication/copy_dropper.h"
#include "replication/copy_history.h"
#include "replication/election.h"
#include "replication/release_set.h"
#include "replication/write_delay_meter.h"
#include "routing/link_cache.h"

namespace eagerpipe {
namespace {

using replication::StepQueue;

class EntryRead final : public PendingRead {
 public:
  EntryRead(PayloadReader& reader, EntryPointer entry, uint64_t offset, size_t max_size, PayloadRead::Handler handler)
      : read_(reader, std::move(entry), offset, max_size, std::move(handler)) {}

 private:
  PayloadRead read_;
};

CopyState get_copy_state(const PartitionCopy& copy, bool was_log_lost) {
  if (copy.header.gap.is_unbounded()) {
    // An interrupted drop_copy leaves such a gap too, and that copy has acknowledged nothing since.
    return copy.header.epoch > 0 || was_log_lost ? CopyState::kDamaged : CopyState::kUnknown;
  }
  if (copy.header.epoch == 0 && copy.header.last_index == 0) {
    return was_log_lost ? CopyState::kEmpty : CopyState::kUnknown;
  }
  return copy.has_holes() || copy.header.epoch == 0 ? CopyState::kIncomplete : CopyState::kUsable;
}

/// For CopyPosition::prefix_bytes. It returns 0 if the suffix is too long for one iteration (I14).
uint64_t count_prefix_bytes(const PartitionCopy& copy) {
  constexpr EntryIndex kMaxSuffixEntryCount = 4096;
  const IndexGap& gap = copy.header.gap;
  if (gap.is_empty() || gap.is_unbounded() || copy.header.last_index > gap.last_index + kMaxSuffixEntryCount) {
    return 0;
  }
  uint64_t prefix_bytes = copy.used_bytes;
  for (const auto& [index, entry] : copy.get_entries(gap.last_index)) {
    prefix_bytes -= std::min(prefix_bytes, get_reservation_charge(entry->fields.payload_bytes));
  }
  return prefix_bytes;
}

/// Gives each partition to its election or to the restore logic, as the map says.
class MappedLogShard final : public LogShard {
 public:
  MappedLogShard(EventLoop& loop, BufferPool& pool, Disk& disk, uint64_t limit_bytes, uint64_t preallocated_bytes,
                 const LogOwner& owner, uint64_t verified_bytes)
      : identity_(owner.identity),
        store_(loop, pool, disk, limit_bytes, preallocated_bytes, owner, verified_bytes),
        had_unidentified_entries_(!store_.get_segments().get_identity().is_known() && store_.get_used_bytes() > 0),
        steps_(loop),
        tick_timer_(loop, [this] { run_tick(); }) {}

  ~MappedLogShard() override {
    if (context_) {
      context_->transport.register_service(Service::kReplication, [](std::unique_ptr<Link> /*link*/) {});
    }
  }

  void start(const ShardContext& context, PartitionTable table, const RoutingSettings& routing) override {
    context_.emplace(context);
    table_ = table;
    // The node has passed all checks of its directory by now, and a controller has listed it.
    store_.set_identity(identity_);
    store_.ensure_partition_count(get_assignments().size());
    primary_.emplace(context, store_, steps_, table, routing);
    restorer_.emplace(context, store_, steps_, table);
    restore_source_.emplace(*primary_);
    follower_.emplace(context, store_, steps_, *restorer_, table);
    election_.emplace(context, store_, steps_, table, *primary_, *follower_, *restorer_, *restore_source_);
    dropper_.emplace(context, store_, steps_, table);
    store_.set_progress_handler([this] { handle_disk_progress(); });
    context.transport.register_service(Service::kReplication,
                                       [this](std::unique_ptr<Link> link) { follower_->accept_link(std::move(link)); });
    path_tests_.emplace(
        *context_, Service::kMap, [] {}, [](ShardId /*shard*/, MessageType /*type*/, ByteView /*body*/) {});
    subscription_.emplace(context.map, [this] { apply_map(); });
    tick_timer_.start_periodic(replication::kTickInterval);
    apply_map();
  }

  bool had_unidentified_entries() const override { return had_unidentified_entries_; }

  LogStore& get_store() override { return store_; }

  void visit_recovered_entries(const std::function<void(const EntryView&, bool)>& visitor) const override {
    for (size_t partition = 0; partition < store_.get_partition_count(); ++partition) {
      const PartitionCopy::EntryScan entries = store_.get_partition(partition).get_entries();
      std::map<uint64_t, EntryIndex> released_ends;
      for (const auto& [index, entry] : entries) {
        for (size_t release_index = 0; release_index < entry->fields.release_count; ++release_index) {
          const Release release = entry->get_release(release_index);
          released_ends[release.key] = std::max(released_ends[release.key], release.end_index);
        }
      }
      for (const auto& [index, entry] : entries) {
        if (index >= released_ends[entry->fields.key]) {
          visitor(entry->get_view(), !store_.get_partition(partition).header.gap.is_empty());
        }
      }
    }
  }

  LogReport get_report() const override {
    LogReport report;
    report.disk_error = describe_disk_error();
    for (const PartitionId partition : own_partitions_) {
      add_copy_to_report(partition, report);
    }
    primary_->add_to_report(report);
    for (const FollowerDelay& follower : report.follower_delays) {
      if (follower.delay >= kLoadControl.min_hop_timeout) {
        path_tests_->request_link(follower.shard);
      }
    }
    election_->add_to_report(report);
    report.write_delay = write_meter_.get_delay();
    report.last_write_duration = write_meter_.get_last_duration();
    report.capacity_bytes = get_capacity_bytes();
    report.used_fraction = static_cast<double>(get_used_bytes()) / static_cast<double>(get_capacity_bytes());
    return report;
  }

  nlohmann::json get_status() const override {
    size_t acquired_count = 0;
    size_t stalled_count = 0;
    size_t copy_count = 0;
    size_t incomplete_count = 0;
    size_t damaged_count = 0;
    size_t entry_count = 0;
    size_t absent_count = 0;
    for (const PartitionId partition : own_partitions_) {
      const PartitionCopy& copy = store_.get_partition(partition);
      if (primary_->is_acquired(partition)) {
        ++acquired_count;
        stalled_count += primary_->is_follower_stalled(partition, kLoadControl.holder_stall_delay) ? 1 : 0;
      } else if (get_primary_hint(partition).shard == context_->id) {
        ++stalled_count;
      }
      copy_count += copy.header != CopyHeader{} ? 1 : 0;
      incomplete_count += copy.has_holes() ? 1 : 0;
      const bool is_holder = get_assignments()[partition].find_holder(context_->id) != nullptr;
      damaged_count += is_holder && copy.header.gap.is_unbounded() ? 1 : 0;
      entry_count += copy.get_entry_count();
      absent_count += copy.get_absent_count();
    }
    const SegmentLog& segments = store_.get_segments();
    return {{"limit_bytes", store_.get_limit_bytes()},
            {"capacity_bytes", get_capacity_bytes()},
            {"used_bytes", get_used_bytes()},
            {"written_bytes", get_written_bytes()},
            {"copied_bytes", store_.get_copied_bytes()},
            {"scrubbed_bytes", store_.get_scrubbed_bytes()},
            {"unverified_truncation_count", restorer_->get_unverified_truncation_count()},
            {"sync_count", segments.get_sync_count()},
            {"segment_count", segments.get_segment_count()},
            {"entry_count", entry_count},
            {"absent_payload_count", absent_count},
            {"takeover_count", election_->get_takeover_count()},
            {"handover_count", election_->get_handover_count()},
            {"backup_exchange_count", primary_->get_exchange_count()},
            {"hedged_bytes", primary_->get_hedged_bytes()},
            {"shard_delay_s", to_seconds(primary_->get_shard_delay())},
            {"substitution_count", primary_->get_substitution_count()},
            {"partition_count", copy_count},
            {"primary_partition_count", acquired_count},
            {"stalled_partition_count", stalled_count},
            {"incomplete_partition_count", incomplete_count},
            {"damaged_partition_count", damaged_count},
            {"disk_error", describe_disk_error()}};
  }

  void set_handler(LogHandler& handler) override { primary_->set_handler(handler); }
  PrimaryHint get_primary_hint(PartitionId partition) const override { return election_->get_primary_hint(partition); }
  uint32_t get_epoch(PartitionId partition) const override { return primary_->get_term(partition); }
  EntryIndex get_next_index(PartitionId partition) const override {
    return store_.get_partition(partition).header.last_index + 1;
  }
  Branch get_branch(PartitionId partition) const override {
    const BranchPath& path = store_.get_partition(partition).header.branches;
    return path.empty() ? Branch{} : path.back();
  }

  bool visit_next_entries(PartitionId partition, EntryIndex& index, size_t max_count,
                          const EntryVisitor& visitor) const override {
    const PartitionCopy& copy = store_.get_partition(partition);
    for (auto entry = copy.peek_next_entry(index); entry && entry->fields.index <= copy.header.committed_index;
         entry = copy.peek_next_entry(index)) {
      if (max_count-- == 0) {
        return false;
      }
      index = entry->fields.index;
      visitor(entry->get_view());
    }
    return true;
  }

  void prefetch_for_append(PartitionId partition, size_t depth) const override {
    primary_->prefetch_partition(partition, depth);
  }
  bool is_writable(PartitionId partition) override { return primary_->is_writable(partition); }

  Duration get_replication_delay(PartitionId partition) const override {
    return primary_->get_replication_delay(partition);
  }
  std::optional<TimePoint> find_substitution_time(PartitionId partition) const override {
    return primary_->find_substitution_time(partition);
  }
  Duration get_replication_queue_delay(PartitionId partition) const override {
    return primary_->get_replication_queue_delay(partition);
  }
  TimePoint request_leadership_proof(PartitionId partition) override {
    return primary_->request_leadership_proof(partition);
  }
  bool is_follower_stalled(PartitionId partition, Duration min_duration) override {
    return primary_->is_follower_stalled(partition, min_duration);
  }

  bool has_space(PartitionId partition, uint64_t byte_count) const override {
    return primary_->has_space(partition, byte_count, SpaceClass::kData);
  }

  std::unique_ptr<EntryWriter> begin_entry(PartitionId partition, size_t payload_bytes, SpaceClass space) override {
    return primary_->begin_entry(partition, payload_bytes, space);
  }

  EntryIndex append_entry(PartitionId partition, const Slice& payload, const EntryHeader& header,
                          SpaceClass space) override {
    return primary_->append_entry(partition, payload, header, space);
  }

  std::unique_ptr<PendingRead> read(PartitionId partition, EntryIndex index, uint64_t offset, size_t max_size,
                                    ReadHandler handler) override {
    return std::make_unique<EntryRead>(store_.get_reader(), store_.get_partition(partition).find_entry(index), offset,
                                       max_size, std::move(handler));
  }

  void report_lag(PartitionId partition, PartitionLag lag, double stream_byte_rate) override {
    primary_->report_lag(partition, lag, stream_byte_rate);
  }
  LogUsage get_usage(PartitionId partition) const override { return primary_->get_usage(partition); }
  void set_space_claim(PartitionId partition, const SpaceClaim& claim) override {
    primary_->set_space_claim(partition, claim);
    follower_->set_space_claim(context_->id, claim);
  }
  SpaceClaim get_highest_claim(PartitionId partition) const override {
    return std::max(primary_->get_highest_claim(partition), follower_->get_highest_claim());
  }
  uint64_t get_capacity_bytes() const override { return get_space_bytes(store_.get_limit_bytes(), SpaceLimit::kData); }
  bool is_archived() const override { return store_.has_archive(); }
  uint64_t get_used_bytes() const override { return store_.get_used_bytes(); }
  uint64_t get_wrap_bytes() const override { return store_.get_wrap_bytes(); }
  uint64_t get_written_bytes() const override { return store_.get_segments().get_written_bytes(); }
  Duration get_standing_delay() const override {
    return std::max(write_meter_.get_delay(), primary_->get_follower_delay());
  }

 private:
  std::string describe_disk_error() const {
    if (dropper_ && dropper_->count_diverged_copies() > 0) {
      return "its copies of " + std::to_string(dropper_->count_diverged_copies()) +
             " partitions have diverged: they have committed entries that the holders lack, as after a restore of the "
             "other nodes from a backup; to give those entries up, start the node with an empty data directory";
    }
    const SegmentLog& segments = store_.get_segments();
    return write_meter_.get_delay() >= kLoadControl.holder_stall_delay && !segments.has_write_failed()
               ? "a log write does not complete"
               : store_.describe_disk_error();
  }

  const std::vector<PartitionInfo>& get_assignments() const { return context_->map.get().*table_; }

  /// The marker is needed while the map lists an earlier process of this shard, and takes its copy for intact.
  void update_loss_marker() {
    if (!store_.get_loss_marker().is_set()) {
      return;
    }
    const auto is_earlier_process = [this](const auto& holder) {
      return holder.shard == context_->id && holder.incarnation != context_->incarnation;
    };
    for (size_t partition = 0; partition < get_assignments().size(); ++partition) {
      const PartitionInfo& assignment = get_assignments()[partition];
      if (std::ranges::any_of(assignment.list_holders(), is_earlier_process) ||
          std::ranges::any_of(assignment.retired_holders, [&](const RetiredHolder& retired) {
            return is_earlier_process(retired) && !retired.is_erased;
          })) {
        return;
      }
    }
    store_.clear_loss_marker();
  }

  void list_own_partitions() {
    own_partitions_.clear();
    for (size_t partition = 0; partition < get_assignments().size(); ++partition) {
      const PartitionCopy& copy = store_.get_partition(partition);
      if (get_assignments()[partition].lists_copy(context_->id) || copy.header != CopyHeader{} ||
          copy.get_entry_count() > 0) {
        own_partitions_.push_back(partition);
      }
    }
  }

  void apply_map() {
    list_own_partitions();
    update_loss_marker();
    int64_t budget = StepQueue::kIterationBudget;
    if (apply_assignments(budget) != StepQueue::Result::kDone && !std::exchange(is_map_step_queued_, true)) {
      steps_.add_step([this](int64_t& step_budget) {
        const auto result = apply_assignments(step_budget);
        is_map_step_queued_ = result != StepQueue::Result::kDone;
        return result;
      });
    }
  }

  /// The role unloads each partition that it loses. Those beyond `budget` stay in their old epoch for now, which is as
  /// safe as a late map.
  StepQueue::Result apply_assignments(int64_t& budget) {
    auto result = StepQueue::Result::kDone;
    for (size_t partition = 0; partition < get_assignments().size(); ++partition) {
      const PartitionInfo& assignment = get_assignments()[partition];
      if (primary_->is_acquired(partition) && assignment.get_primary() != context_->id &&
          !is_term_of_epoch(primary_->get_term(partition), assignment.epoch)) {
        if (budget <= 0) {
          result = StepQueue::Result::kUnfinished;
          continue;
        }
        budget -= StepQueue::kEntryChangeCost * static_cast<int64_t>(store_.get_partition(partition).get_entry_count());
      }
      apply_assignment(partition);
    }
    election_->retry_waiting_messages();
    return result;
  }

  void apply_assignment(PartitionId partition) {
    const PartitionInfo& assignment = get_assignments()[partition];
    const Holder* holder = assignment.find_holder(context_->id);
    const bool is_current = holder != nullptr && holder->incarnation == context_->incarnation;
    const bool is_first = is_current && holder == assignment.holders.data();
    dropper_->apply_assignment(partition);
    const bool is_active = assignment.state == PartitionState::kActive && !dropper_->is_diverged(partition) &&
                           !replication::is_of_other_history(store_.get_partition(partition), assignment);
    const bool is_replaced = context_->map.get().nodes[context_->id.node].incarnation != context_->incarnation;
    const bool is_source = !is_replaced && assignment.is_restoring && assignment.lists_copy(context_->id) &&
                           assignment.holders[0].shard != context_->id;
    election_->apply_assignment(partition, is_active);
    restorer_->apply_assignment(partition, assignment.is_restoring && is_first ? &assignment : nullptr);
    restore_source_->apply_assignment(partition, is_source ? &assignment : nullptr);
  }

  void handle_disk_progress() {
    // When the disk is the bottleneck, the first to resume gets all of the free queue, so they take turns.
    const bool is_primary_first = store_.get_segments().get_sync_count() % 2 == 0;
    if (is_primary_first) {
      primary_->handle_disk_progress();
    }
    follower_->handle_disk_progress();
    if (!is_primary_first) {
      primary_->handle_disk_progress();
    }
    steps_.retry_blocked_steps();
  }

  void run_tick() {
    primary_->run_tick(write_meter_.get_delay());
    follower_->run_tick(primary_->get_shard_delay());
    election_->run_tick();
    log_failovers();
    restorer_->run_tick();
    restore_source_->run_tick();
    dropper_->run_tick();
    for (const PartitionId partition : own_partitions_) {
      if (get_assignments()[partition].state == PartitionState::kActive && is_ahead_of_holders(partition) &&
          (!is_promised_by_map(partition) || has_two_other_complete_holders(partition))) {
        dropper_->mark_diverged(partition);
      }
    }
    steps_.retry_blocked_steps();
    store_.get_reader().sample_progress(replication::kTickInterval);
    write_meter_.sample(store_.get_segments(), replication::kTickInterval);
  }

  /// One line per tick, because a failure concerns hundreds of partitions.
  void log_failovers() {
    const uint64_t takeover_count = election_->get_takeover_count();
    if (const uint64_t count = takeover_count - std::exchange(logged_takeover_count_, takeover_count); count > 0) {
      spdlog::info("shard {} is elected as the primary of {} partitions whose primary is silent", context_->id.index,
                   count);
    }
    const uint64_t substitution_count = primary_->get_substitution_count();
    if (const uint64_t count = substitution_count - std::exchange(logged_substitution_count_, substitution_count);
        count > 0) {
      spdlog::info("shard {} sends the payloads of {} partitions to standbys, because their backups stall",
                   context_->id.index, count);
    }
  }

  /// Whether the holders of an active partition lack entries that this copy knows to be committed.
  bool is_ahead_of_holders(PartitionId partition) const {
    return follower_->is_ahead_of_primary(partition) || dropper_->is_ahead_of_holders(partition) ||
           replication::is_of_other_history(store_.get_partition(partition), get_assignments()[partition]);
  }

  bool has_two_other_complete_holders(PartitionId partition) const {
    const PartitionInfo& assignment = get_assignments()[partition];
    return assignment.has_complete_backup() && assignment.holders[0].shard != context_->id &&
           assignment.holders[1].shard != context_->id;
  }

  /// Whether the map counts on this copy's entries. The holders of another branch never had to have them.
  bool is_promised_by_map(PartitionId partition) const {
    const PartitionInfo& assignment = get_assignments()[partition];
    return assignment.get_primary() == context_->id ||
           find_branch(store_.get_partition(partition).header.branches, assignment.branch_id) != nullptr;
  }

  /// Whether this copy makes the active partition lost. The recovery would prefer it to whatever two other holders have
  /// committed at the same indexes, so it yields to them unless they have no entry.
  bool contradicts_map(PartitionId partition) const {
    if (!is_promised_by_map(partition)) {
      return false;
    }
    if (!dropper_->is_diverged(partition)) {
      return is_ahead_of_holders(partition) && !has_two_other_complete_holders(partition);
    }
    // A later epoch shows that the map was restored too, so the holders lack nothing that it has promised.
    return dropper_->are_holders_empty(partition) &&
           store_.get_partition(partition).header.epoch < get_next_epoch(get_assignments()[partition].epoch);
  }

  void add_copy_to_report(PartitionId partition, LogReport& report) const {
    const PartitionInfo& assignment = get_assignments()[partition];
    const Holder* holder = assignment.find_holder(context_->id);
    const PartitionCopy& copy = store_.get_partition(partition);
    const bool is_active = assignment.state == PartitionState::kActive;
    // A backup that has stalled for a while has a gap until its session has filled it.
    const bool is_damaged =
        !copy.get_corrupt_indexes().empty() || (copy.has_holes() && !follower_->has_session(partition));
    if (is_active && holder != nullptr && is_damaged && holder->state == HolderState::kComplete &&
        holder->incarnation == context_->incarnation) {
      report.corrupt_copies.push_back({partition, assignment.epoch});
    }
    // A failing disk may never make the position durable. Its copy is still a source, and must not block the others.
    const bool is_settled =
        copy.end_position <= store_.get_segments().get_durable_position() || !report.disk_error.empty();
    if (is_active ? contradicts_map(partition)
                  : (assignment.lists_copy(context_->id) || copy.get_entry_count() > 0) &&
                        !primary_->is_leading(partition) && is_settled) {
      const CopyHeader& header = copy.header;
      const bool was_log_lost = store_.get_loss_marker().is_set();
      const size_t corrupt_count = copy.get_corrupt_indexes().size();
      report.positions.push_back({partition, assignment.epoch, get_copy_state(copy, was_log_lost), header.epoch,
                                  header.last_index, header.committed_index, header.gap,
                                  copy.get_entry_count() - corrupt_count - copy.get_absent_count(), corrupt_count,
                                  restorer_->list_merged_sources(partition), copy.used_bytes, count_prefix_bytes(copy),
                                  is_active, header.branches, copy.get_absent_count(),
                                  replication::find_needed_absent_entry(copy) != nullptr});
    }
  }

  const LogIdentity identity_;
  LogStore store_;
  const bool had_unidentified_entries_;
  StepQueue steps_;
  replication::WriteDelayMeter write_meter_;
  /// Those that the map lists for this shard, or of which it had a copy when the map came. No other copy can begin.
  std::vector<PartitionId> own_partitions_;
  bool is_map_step_queued_ = false;
  uint64_t logged_takeover_count_ = 0;
  uint64_t logged_substitution_count_ = 0;
  // These are set by `start`.
  std::optional<ShardContext> context_;
  PartitionTable table_ = nullptr;
  std::optional<replication::Primary> primary_;
  std::optional<replication::Restorer> restorer_;
  std::optional<replication::RestoreSource> restore_source_;
  std::optional<replication::Follower> follower_;
  std::optional<replication::Election> election_;
  std::optional<replication::CopyDropper> dropper_;
  /// Links to the followers that have stalled. One that cannot connect is reported until it can, also after the
  /// controller has separated the two nodes.
  mutable std::optional<LinkCache> path_tests_;
  std::optional<MapView::Subscription> subscription_;

  Timer tick_timer_;
};

}  // namespace

std::unique_ptr<LogShard> open_log_shard(EventLoop& loop, BufferPool& pool, Disk& disk, const LogSettings& settings,
                                         size_t shard_count, const LogOwner& owner) {
  const uint64_t limit_bytes = std::max(settings.limit_bytes / shard_count, LogSettings::kMinShardLimitBytes);
  const uint64_t preallocated_bytes =
      std::min(settings.preallocation_limit_bytes, disk.get_free_bytes() / 2 / shard_count);
  return std::make_unique<MappedLogShard>(loop, pool, disk, limit_bytes,
                                          settings.is_preallocated ? preallocated_bytes : 0, owner,
                                          settings.start_verification_bytes / shard_count);
}

}  // namespace eagerpipe
