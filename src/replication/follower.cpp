#include "replication/follower.h"

#include <algorithm>

#include "base/error.h"
#include "replication/copy_history.h"
#include "replication/handover_policy.h"

namespace eagerpipe::replication {
namespace {

/// Primaries that send nothing learn of a change of this fraction of the log at once, and of smaller ones by a timer.
constexpr uint64_t kSpaceReportDivisor = 32;

/// A hedge may repeat an entry whose descriptor has come, and that has been released since.
bool lacks_entry_or_payload(const PartitionCopy& copy, EntryIndex index) {
  if (index > copy.header.last_index) {
    return true;
  }
  const EntryPointer entry = copy.find_entry(index);
  return entry && entry->is_absent;
}

}  // namespace

Follower::Follower(const ShardContext& context, LogStore& store, StepQueue& steps, Restorer& restorer,
                   PartitionTable table)
    : context_(context),
      store_(store),
      steps_(steps),
      restorer_(restorer),
      table_(table),
      partitions_((context.map.get().*table).size()),
      prover_(context, store, table) {}

void Follower::stop_following(PartitionId partition, bool notifies_primary) {
  if (notifies_primary && partitions_[partition].link != nullptr) {
    reject_session(partition, 0);
  }
  partitions_[partition] = {};
  followed_partitions_.erase(partition);
  adoptions_.erase(partition);
}

void Follower::adopt_copy(PartitionId partition, uint32_t term, ShardId source, std::function<void()> on_adopted) {
  EAGERPIPE_CHECK(partitions_[partition].link == nullptr);
  adoptions_[partition] = {term, source, std::move(on_adopted)};
}

void Follower::retry_waiting_manifests() {
  for (auto& [key, waiting] : std::exchange(waiting_manifests_, {})) {
    on_manifest(*waiting.link, std::move(waiting.manifest));
  }
}

absl::flat_hash_set<ShardId> Follower::list_heard_shards() {
  absl::flat_hash_set<ShardId> shards;
  for (PrimaryLink& link : links_) {
    if (link.check_liveness()) {
      shards.insert(link.get_primary().primary);
    }
  }
  return shards;
}

void Follower::handle_disk_progress() {
  for (PrimaryLink& link : links_) {
    link.handle_disk_progress();
  }
  if (links_.size() > 1) {
    // When the disk is the bottleneck, the first link to resume gets all of the free queue.
    links_.splice(links_.end(), links_, links_.begin());
  }
  const auto [low_bytes, high_bytes] = std::minmax({reported_used_bytes_, store_.get_used_bytes()});
  if (high_bytes - low_bytes > store_.get_limit_bytes() / kSpaceReportDivisor) {
    report_space();
  }
}

void Follower::run_tick(Duration shard_delay) {
  shard_delay_ = shard_delay - shard_delay % kDelayResolution;
  update_highest_claim();
  report_space();
  for (const PartitionId partition : followed_partitions_) {
    const Partition& state = partitions_[partition];
    // A complete holder reports the damage instead, so that it is not promoted meanwhile.
    if (state.link != nullptr && !state.comparison && !store_.get_partition(partition).get_corrupt_indexes().empty() &&
        !is_listed_complete(partition)) {
      reject_session(partition, 0);
    }
  }
}

void Follower::report_space() {
  reported_used_bytes_ = store_.get_used_bytes();
  std::ranges::for_each(links_, &PrimaryLink::send_update);
}

void Follower::set_space_claim(ShardId primary, const SpaceClaim& claim) {
  space_claims_[primary] = {claim, context_.loop.get_time() + SpaceClaim::kLifetime};
  update_highest_claim();
}

void Follower::update_highest_claim() {
  std::erase_if(space_claims_, [this](const auto& entry) { return entry.second.second <= context_.loop.get_time(); });
  SpaceClaim highest_claim;
  for (const auto& [primary, entry] : space_claims_) {
    highest_claim = std::max(highest_claim, entry.first);
  }
  if (std::exchange(highest_claim_, highest_claim) != highest_claim) {
    report_space();
  }
}

void Follower::prefetch_partition(PartitionId partition, size_t depth) const {
  store_.prefetch_partition(partition, depth);
  prefetch_object(depth == 0 && partition < partitions_.size() ? &partitions_[partition] : nullptr);
}

void Follower::verify_hello(const Hello& hello) const {
  if (hello.follower != context_.id || hello.follower_incarnation != context_.incarnation) {
    throw FormatError("the process at this address is not the holder that the primary's map lists");
  }
}

void Follower::on_manifest(PrimaryLink& link, Manifest manifest) {
  const PartitionId partition = manifest.partition;
  const ShardId sender = link.get_primary().primary;
  check_partition(partition);
  if (manifest.term == restorer_.get_epoch(partition)) {
    return restorer_.add_offer(link, std::move(manifest));
  }
  auto verdict = VoteHandler::Verdict::kAccept;
  if (const auto adoption = adoptions_.find(partition);
      adoption != adoptions_.end() && adoption->second.term == manifest.term && adoption->second.source == sender) {
    // The merge that follows fetches the absent payloads.
    manifest.scope = PayloadScope::kNone;
  } else {
    verdict = votes_->judge_primary(link, partition, manifest.term);
  }
  const Partition& state = partitions_[partition];
  if (verdict == VoteHandler::Verdict::kWait) {
    WaitingManifest& waiting = waiting_manifests_[{partition, sender}];
    if (std::tie(manifest.term, manifest.session) > std::tie(waiting.manifest.term, waiting.manifest.session)) {
      waiting = {&link, std::move(manifest)};
    }
  } else if (verdict == VoteHandler::Verdict::kAccept &&
             std::tie(manifest.term, manifest.session) > std::tie(state.term, state.session)) {
    start_session(link, std::move(manifest));
  }
}

void Follower::on_prepare(PrimaryLink& link, const Prepare& prepare) {
  check_partition(prepare.partition);
  votes_->on_prepare(link, prepare);
}

void Follower::on_handover(PrimaryLink& link, const Handover& handover) {
  check_partition(handover.partition);
  if (is_following(handover.partition, link) && partitions_[handover.partition].term == handover.term) {
    votes_->on_handover(handover);
  }
}

bool Follower::is_promised_term(PartitionId partition, uint32_t term) const {
  check_partition(partition);
  return votes_->is_promised_term(partition, term);
}

void Follower::on_commit(PrimaryLink& link, const SessionIndex& position) {
  if (Partition* state = find_session(link, position.partition, position.session)) {
    state->committed_index = std::max(state->committed_index, position.index);
    apply_commit(position.partition);
  }
}

void Follower::apply_commit(PartitionId partition) {
  Partition& state = partitions_[partition];
  const PartitionCopy& copy = store_.get_partition(partition);
  // A missing entry of the tail may be below the last index, and its releases would be skipped.
  if (state.awaited_tail_index != 0) {
    return;
  }
  store_.commit(partition, std::min(state.committed_index, copy.header.last_index), [&state](const Entry& entry) {
    if (state.backfill) {
      state.backfill->releases.add_releases(entry);
    }
  });
  if (!state.backfill || !state.backfill->end_index || *state.backfill->end_index > copy.header.committed_index) {
    return;
  }
  state.backfill.reset();
  record_progress(partition);
  // The primary has not sent these payloads, so their entries are released, by an entry that this copy has never had.
  for (EntryPointer entry; state.scope == PayloadScope::kAll && (entry = copy.find_next_absent_entry(0)) != nullptr &&
                           entry->fields.index <= state.manifest_committed_index;) {
    store_.drop_entries(partition, entry->fields.index, entry->fields.index + 1);
  }
}

void Follower::on_entry(PrimaryLink& link, const ReceivedEntry& received) {
  const auto fields = read_object<EntryFields>(received.descriptor);
  Partition* state = find_session(link, fields.partition, received.session);
  if (state == nullptr) {
    return restorer_.add_entry(link, received);
  }
  if (received.payload == ReceivedEntry::Payload::kRefused) {
    return reject_session(fields.partition, fields.index);
  }
  const bool may_be_hedge = state->scope == PayloadScope::kNone && state->awaited_tail_index == 0 &&
                            fields.index > state->manifest_committed_index;
  if (!may_be_hedge || lacks_entry_or_payload(store_.get_partition(fields.partition), fields.index)) {
    store_entry(*state, fields, received);
  }
  if (fields.index <= state->manifest_committed_index) {
    return;
  }
  if (may_be_hedge && received.payload == ReceivedEntry::Payload::kWritten) {
    link.acknowledge_when_durable({{fields.partition, state->session, fields.index}, false, true});
  }
  if (fields.index == state->awaited_tail_index) {
    state->awaited_tail_index = 0;
    record_progress(fields.partition);
  } else if (state->awaited_tail_index == 0 && state->scope != PayloadScope::kNone) {
    acknowledge(fields.partition);
  }
  if (state->committed_index >= fields.index) {
    apply_commit(fields.partition);
  }
}

void Follower::store_entry(const Partition& state, const EntryFields& fields, const ReceivedEntry& received) {
  const bool is_backfill = fields.index <= state.manifest_committed_index;
  const EntryPointer own = store_.get_partition(fields.partition).find_entry(fields.index);
  if ((is_backfill && !state.backfill) || (own && !own->is_absent)) {
    throw FormatError("replicated entry " + std::to_string(fields.index) + " is not missing");
  }
  const bool has_payload = received.payload == ReceivedEntry::Payload::kWritten;
  if (own) {
    if (has_payload && !received.writer->supply_payload(own)) {
      throw FormatError("the payload of replicated entry " + std::to_string(fields.index) + " is damaged");
    }
  } else if (is_backfill && state.backfill->releases.is_released(fields)) {
    return;
  } else if (has_payload) {
    received.writer->close_payload().parse_descriptor(received.descriptor);
    received.writer->finish();
  } else {
    store_.insert_absent_entry(received.descriptor);
  }
}

void Follower::on_redundant_payloads(PrimaryLink& link, const SessionIndex& position) {
  Partition* state = find_session(link, position.partition, position.session);
  if (state == nullptr) {
    return;
  }
  const PartitionCopy& copy = store_.get_partition(position.partition);
  const auto discard_payloads = [this, &copy, end_index = position.index,
                                 &index = state->discarded_index](int64_t& budget) {
    // An election takes an absent payload above the committed index as a sign that the entry never committed.
    for (PartitionCopy::EntrySnapshot entry; (entry = copy.peek_next_entry(index)) != nullptr &&
                                             entry->fields.index <= std::min(end_index, copy.header.committed_index);
         index = entry->fields.index) {
      if (!store_.is_writable()) {
        return StepQueue::Result::kAwaitsDisk;
      }
      if (budget <= 0) {
        return StepQueue::Result::kUnfinished;
      }
      budget -= StepQueue::kEntryChangeCost;
      if (!entry->is_absent && !entry->is_corrupt && entry->fields.payload_bytes > 0) {
        store_.discard_payload(copy.find_entry(entry->fields.index));
      }
    }
    return StepQueue::Result::kDone;
  };
  add_session_step(position.partition, discard_payloads, StepQueue::Priority::kLow);
}

void Follower::on_backfill_end(PrimaryLink& link, const SessionIndex& position) {
  Partition* state = find_session(link, position.partition, position.session);
  if (state == nullptr) {
    restorer_.end_transfer(link, position);
  } else if (state->backfill) {
    state->backfill->end_index = position.index;
    on_commit(link, position);
  }
}

void Follower::on_link_lost(PrimaryLink& link) {
  votes_->on_link_lost(link);
  for (const PartitionId partition : followed_partitions_) {
    Partition& state = partitions_[partition];
    state.link = state.link == &link ? nullptr : state.link;
  }
  restorer_.remove_link(link);
  prover_.remove_link(link);
  std::erase_if(waiting_manifests_, [&](const auto& waiting) { return waiting.second.link == &link; });
  links_.remove_if([&](const PrimaryLink& other) { return &other == &link; });
}

void Follower::check_partition(PartitionId partition) const {
  if (partition >= partitions_.size()) {
    throw FormatError("a primary names the unknown partition " + std::to_string(partition));
  }
}

bool Follower::is_listed_complete(PartitionId partition) const {
  const Holder* holder = get_assignment(partition).find_holder(context_.id);
  return holder != nullptr && holder->state == HolderState::kComplete;
}

void Follower::start_session(PrimaryLink& link, Manifest manifest) {
  const PartitionId partition = manifest.partition;
  const PartitionCopy& copy = store_.get_partition(partition);
  const bool is_trusted = is_listed_complete(partition) && !copy.has_holes();
  Partition& state = partitions_[partition];
  if (is_ahead_of_holder(copy, get_assignment(partition), manifest.branches, manifest.last_index)) {
    state = {.term = manifest.term, .session = manifest.session, .is_ahead_of_primary = true};
    return;
  }
  state = {.term = manifest.term,
           .session = manifest.session,
           .link = &link,
           .scope = manifest.scope,
           .copy_term = manifest.copy_epoch,
           .manifest_committed_index = manifest.committed_index,
           .manifest_last_index = manifest.last_index};
  followed_partitions_.insert(partition);
  state.comparison = std::make_unique<ManifestComparison>(copy, std::move(manifest), is_trusted);
  add_session_step(
      partition, [this, partition](int64_t& budget) { return continue_session_start(partition, budget); },
      StepQueue::Priority::kHigh);
}

void Follower::add_session_step(PartitionId partition, StepQueue::Step step, StepQueue::Priority priority) {
  const Partition& state = partitions_[partition];
  steps_.add_step(
      [&state, step = std::move(step), term = state.term, session = state.session](int64_t& budget) {
        const bool is_current = state.link != nullptr && state.term == term && state.session == session;
        return is_current ? step(budget) : StepQueue::Result::kDone;
      },
      priority);
}

/// A crash may cut the log between any two records. The drops must precede the new committed index, which could
/// otherwise cover a dropped entry; the gap that the drops leave must be declared before them.
StepQueue::Result Follower::continue_session_start(PartitionId partition, int64_t& budget) {
  Partition& state = partitions_[partition];
  std::vector<IndexRange>& ranges = state.comparison->get_dropped_ranges();
  if (!state.has_compared) {
    state.has_compared = state.comparison->compare_entries(budget);
    if (!state.has_compared) {
      return StepQueue::Result::kUnfinished;
    }
    if (const IndexGap gap = state.comparison->get_header().gap; !ranges.empty() && !gap.is_empty()) {
      CopyHeader header = store_.get_partition(partition).header;
      header.gap = header.gap.unite(gap);
      store_.set_header(partition, header);
    }
  }
  for (; !ranges.empty(); ranges.pop_back()) {
    const StepQueue::Result result = drop_entries_in_steps(store_, partition, ranges.back(), budget);
    if (result != StepQueue::Result::kDone) {
      return result;
    }
  }
  answer_manifest(partition);
  return StepQueue::Result::kDone;
}

void Follower::answer_manifest(PartitionId partition) {
  Partition& state = partitions_[partition];
  const std::unique_ptr<ManifestComparison> comparison = std::move(state.comparison);
  store_.set_header(partition, comparison->get_header());
  std::vector<IndexRange> missing = comparison->take_missing_ranges();
  if (!missing.empty() && missing.back().end_index - 1 > state.manifest_committed_index) {
    state.awaited_tail_index = missing.back().end_index - 1;
  }
  if (!missing.empty() && missing.front().first_index <= state.manifest_committed_index) {
    state.backfill = std::make_unique<Backfill>();
  }
  state.link->send_missing_entries({partition, state.session, std::move(missing)});
  record_progress(partition);
}

void Follower::reject_session(PartitionId partition, EntryIndex index) {
  Partition& state = partitions_[partition];
  std::exchange(state.link, nullptr)->send_rejection({partition, state.session, index});
}

Follower::Partition* Follower::find_session(const PrimaryLink& link, PartitionId partition, SessionId session) {
  const bool is_current = partition < partitions_.size() && partitions_[partition].link == &link &&
                          partitions_[partition].session == session && !partitions_[partition].comparison;
  return is_current ? &partitions_[partition] : nullptr;
}

void Follower::record_progress(PartitionId partition) {
  const Partition& state = partitions_[partition];
  if (state.awaited_tail_index != 0) {
    return;
  }
  CopyHeader header = store_.get_partition(partition).header;
  header.last_index = std::max(header.last_index, state.manifest_last_index);
  header.epoch = state.copy_term;
  if (!state.backfill) {
    header.gap = {};
  }
  store_.set_header(partition, header);
  if (const auto adoption = adoptions_.find(partition); adoption == adoptions_.end()) {
    acknowledge(partition);
  } else if (!state.backfill) {
    adoption->second.on_adopted();
  }
}

void Follower::acknowledge(PartitionId partition) {
  const Partition& state = partitions_[partition];
  const PartitionCopy& copy = store_.get_partition(partition);
  const bool is_complete = state.scope == PayloadScope::kAll && !state.backfill && !copy.has_holes();
  state.link->acknowledge_when_durable({{partition, state.session, copy.header.last_index}, is_complete});
}

}  // namespace eagerpipe::replication
