#include "replication/follower.h"

#include <algorithm>

#include "replication/copy_history.h"

namespace eagerpipe::replication {
namespace {

/// Primaries that send nothing learn of a change of this fraction of the log at once, and of smaller ones by a timer.
constexpr uint64_t kSpaceReportDivisor = 32;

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

void Follower::apply_assignment(PartitionId partition, const PartitionInfo* assignment) {
  const uint32_t epoch = assignment != nullptr ? assignment->epoch : 0;
  if (partitions_[partition].epoch != epoch) {
    partitions_[partition] = {.epoch = epoch};
  }
}

void Follower::retry_early_manifests() {
  for (auto& [key, early] : std::exchange(early_manifests_, {})) {
    on_manifest(*early.link, std::move(early.manifest));
  }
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

void Follower::run_tick() {
  update_highest_claim();
  report_space();
  for (size_t partition = 0; partition < partitions_.size(); ++partition) {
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
  const PartitionInfo& assignment = get_assignment(manifest.partition);
  const Partition& state = partitions_[manifest.partition];
  if (manifest.epoch == restorer_.get_epoch(manifest.partition)) {
    restorer_.add_offer(link, std::move(manifest));
  } else if (manifest.epoch > assignment.epoch || (manifest.epoch == assignment.epoch && state.epoch == 0)) {
    EarlyManifest& early = early_manifests_[{manifest.partition, link.get_primary().primary}];
    if (std::tie(manifest.epoch, manifest.session) > std::tie(early.manifest.epoch, early.manifest.session)) {
      early = {&link, std::move(manifest)};
    }
  } else if (manifest.epoch == state.epoch && manifest.session > state.session &&
             assignment.holders[0].shard == link.get_primary().primary &&
             assignment.holders[0].incarnation == link.get_primary().primary_incarnation) {
    start_session(link, std::move(manifest));
  }
}

void Follower::on_commit(PrimaryLink& link, const SessionIndex& position) {
  const Partition* state = find_session(link, position.partition, position.session);
  if (state == nullptr) {
    return;
  }
  const EntryIndex index = std::min(position.index, store_.get_partition(position.partition).header.last_index);
  store_.commit(position.partition, index, [state](const Entry& entry) {
    for (size_t i = 0; state->backfill_releases && i < entry.fields.release_count; ++i) {
      const Release release = entry.get_release(i);
      EntryIndex& end_index = (*state->backfill_releases)[release.key];
      end_index = std::max(end_index, release.end_index);
    }
  });
}

void Follower::on_entry(PrimaryLink& link, const FinishEntry& message, ByteView descriptor, PayloadWriter* writer) {
  const auto fields = read_object<EntryFields>(descriptor);
  Partition* state = find_session(link, fields.partition, message.session);
  if (state == nullptr) {
    restorer_.add_entry(link, message, descriptor, writer);
    return;
  }
  if (writer == nullptr || writer->is_corrupt()) {
    reject_session(fields.partition, fields.index);
    return;
  }
  const bool is_backfill = fields.index <= state->manifest_committed_index;
  if (writer->get_payload_bytes() != fields.payload_bytes || (is_backfill && !state->backfill_releases) ||
      store_.get_partition(fields.partition).find_entry(fields.index) != nullptr) {
    throw FormatError("replicated entry " + std::to_string(fields.index) + " is not missing, or has the wrong size");
  }
  if (is_backfill) {
    const auto release = state->backfill_releases->find(fields.key);
    if (release != state->backfill_releases->end() && fields.index < release->second) {
      return;
    }
  }
  writer->close_payload().parse_descriptor(descriptor);
  writer->finish();
  if (fields.index == state->awaited_tail_index) {
    state->awaited_tail_index = 0;
    record_progress(fields.partition);
  } else if (!is_backfill && state->awaited_tail_index == 0) {
    acknowledge(fields.partition);
  }
}

void Follower::on_backfill_end(PrimaryLink& link, const SessionIndex& position) {
  if (Partition* state = find_session(link, position.partition, position.session)) {
    on_commit(link, position);
    state->backfill_releases.reset();
    record_progress(position.partition);
  } else {
    restorer_.end_transfer(link, position);
  }
}

void Follower::on_link_lost(PrimaryLink& link) {
  for (Partition& state : partitions_) {
    state.link = state.link == &link ? nullptr : state.link;
  }
  restorer_.remove_link(link);
  prover_.remove_link(link);
  std::erase_if(early_manifests_, [&](const auto& early) { return early.second.link == &link; });
  links_.remove_if([&](const PrimaryLink& other) { return &other == &link; });
}

const PartitionInfo& Follower::get_assignment(PartitionId partition) const {
  if (partition >= partitions_.size()) {
    throw FormatError("a primary names the unknown partition " + std::to_string(partition));
  }
  return (context_.map.get().*table_)[partition];
}

bool Follower::is_listed_complete(PartitionId partition) const {
  return std::ranges::find(get_assignment(partition).holders, context_.id, &Holder::shard)->state ==
         HolderState::kComplete;
}

void Follower::start_session(PrimaryLink& link, Manifest manifest) {
  const PartitionId partition = manifest.partition;
  const PartitionCopy& copy = store_.get_partition(partition);
  const bool is_trusted = is_listed_complete(partition) && !copy.has_holes();
  Partition& state = partitions_[partition];
  if (is_ahead_of_holder(copy, get_assignment(partition), manifest.branches, manifest.last_index)) {
    state = {.epoch = manifest.epoch, .session = manifest.session, .is_ahead_of_primary = true};
    return;
  }
  state = {.epoch = manifest.epoch,
           .session = manifest.session,
           .link = &link,
           .manifest_committed_index = manifest.committed_index,
           .manifest_last_index = manifest.last_index};
  state.comparison = std::make_unique<ManifestComparison>(copy, std::move(manifest), is_trusted);
  steps_.add_step([this, partition, &state, epoch = state.epoch, session = state.session](int64_t& budget) {
    const bool is_current = state.link != nullptr && state.epoch == epoch && state.session == session;
    return is_current ? continue_session_start(partition, budget) : StepQueue::Result::kDone;
  });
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
    state.backfill_releases = std::make_unique<absl::flat_hash_map<uint64_t, EntryIndex>>();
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
  header.epoch = state.epoch;
  if (!state.backfill_releases) {
    header.gap = {};
  }
  store_.set_header(partition, header);
  acknowledge(partition);
}

void Follower::acknowledge(PartitionId partition) {
  const Partition& state = partitions_[partition];
  const PartitionCopy& copy = store_.get_partition(partition);
  state.link->acknowledge_when_durable({{partition, state.session, copy.header.last_index}, !copy.has_holes()});
}

}  // namespace eagerpipe::replication
