#include "replication/restorer.h"

#include <algorithm>
#include <limits>
#include <ranges>

#include <spdlog/spdlog.h>

#include "replication/branch_rank.h"
#include "replication/release_set.h"

namespace eagerpipe::replication {
namespace {

/// Null unless the manifest has an entry at `index`.
const EntryRun* find_run(const Manifest& manifest, EntryIndex index) {
  const auto run = std::ranges::upper_bound(manifest.runs, index, {}, &EntryRun::get_end_index);
  return run != manifest.runs.end() && run->first_index <= index ? &*run : nullptr;
}

/// A committed index always names the same entry. Above it, all entries of one epoch belong to one history, and so
/// do the earlier ones of a copy that is synchronized with that epoch's primary.
EntryIndex compute_valid_index(const IndexGap& gap, const Manifest& offer) {
  const auto runs = offer.runs | std::views::reverse;
  const auto run = std::ranges::find_if(runs, [&](const EntryRun& candidate) {
    const bool is_same_history =
        std::max(candidate.epoch, offer.copy_epoch) == gap.last_epoch || candidate.epoch == gap.last_epoch;
    return candidate.get_end_index() <= offer.committed_index + 1 ||
           (is_same_history && candidate.first_index <= gap.last_index);
  });
  return std::max(offer.committed_index, run == runs.end() ? 0 : std::min(run->get_end_index() - 1, gap.last_index));
}

/// Whether the offer's entries above `header.last_index` continue the copy, and none of them is released.
bool continues_tail(const CopyHeader& header, const Manifest& offer) {
  return offer.copy_epoch == header.epoch && offer.committed_index <= header.last_index &&
         offer.gap.last_index <= header.last_index;
}

/// An offer of an abandoned branch keeps only its shared entries. It may have released others, so its gap is unbounded.
void remove_abandoned_entries(Manifest& offer, const CopyHeader& header, const PartitionInfo& assignment) {
  const CopyHeader source{offer.copy_epoch, offer.gap, offer.last_index, offer.committed_index, offer.branches};
  const std::optional<EntryIndex> fork_index = find_abandoned_fork(source, header.branches);
  if (!fork_index || get_branch_rank(source, assignment) >= get_branch_rank(header, assignment)) {
    return;
  }
  std::erase_if(offer.runs, [&](const EntryRun& run) { return run.first_index > *fork_index; });
  if (!offer.runs.empty()) {
    EntryRun& run = offer.runs.back();
    run.count = std::min<uint64_t>(run.count, *fork_index + 1 - run.first_index);
  }
  offer.committed_index = std::min(offer.committed_index, *fork_index);
  offer.last_index = std::min(offer.last_index, *fork_index);
  offer.copy_epoch = 0;
  offer.gap = IndexGap::make_unbounded();
}

}  // namespace

void Restorer::apply_assignment(PartitionId partition, const PartitionInfo* assignment) {
  if (assignment == nullptr) {
    if (const auto restore = restores_.find(partition); restore != restores_.end() && !restore->second.on_merged) {
      restores_.erase(restore);
    }
    return;
  }
  Restore& restore = restores_[partition];
  if (restore.epoch != assignment->epoch) {
    restore = {.epoch = assignment->epoch};
    if (assignment->is_loss_accepted) {
      start_verifier(partition, restore);
    }
  }
  // A node that was awaited may be down now.
  advance_restore(partition, restore);
}

void Restorer::start_election_merge(PartitionId partition, uint32_t term, std::vector<ShardId> sources,
                                    std::function<void()> on_merged) {
  Restore& restore = restores_[partition];
  restore = {.epoch = term, .voters = std::move(sources), .on_merged = std::move(on_merged)};
  advance_restore(partition, restore);
}

void Restorer::end_election_merge(PartitionId partition) {
  if (const auto restore = restores_.find(partition); restore != restores_.end() && restore->second.on_merged) {
    restores_.erase(restore);
  }
}

void Restorer::run_tick() {
  for (auto& [partition, restore] : restores_) {
    if (has_new_corruption(partition, restore)) {
      advance_restore(partition, restore);
    }
  }
}

uint32_t Restorer::get_epoch(PartitionId partition) const {
  const auto restore = restores_.find(partition);
  return restore == restores_.end() ? 0 : restore->second.epoch;
}

size_t Restorer::count_offers(PartitionId partition) const {
  const auto restore = restores_.find(partition);
  return restore == restores_.end() ? 0 : restore->second.offers.size();
}

std::vector<ShardId> Restorer::list_merged_sources(PartitionId partition) const {
  std::vector<ShardId> sources;
  const auto restore = restores_.find(partition);
  if (restore != restores_.end() && !restore->second.is_busy() && !has_new_corruption(partition, restore->second)) {
    for (const auto& [source, offer] : restore->second.offers) {
      sources.push_back(source);
    }
  }
  return sources;
}

void Restorer::add_offer(PrimaryLink& link, Manifest manifest) {
  const PartitionId partition = manifest.partition;
  const auto restore = restores_.find(partition);
  if (restore == restores_.end()) {
    return;
  }
  if (manifest.copy_epoch < get_assignment(partition).history_epoch && !accepts_loss(partition)) {
    manifest = {.partition = partition, .session = manifest.session, .is_erased = manifest.is_erased};
  }
  remove_abandoned_entries(manifest, store_.get_partition(partition).header, get_assignment(partition));
  const ShardId source = link.get_primary().primary;
  std::optional<Merge>& merge = restore->second.merge;
  if (merge && merge->source == source) {
    merge.reset();
  }
  restore->second.offers[source] = {&link, std::move(manifest)};
  advance_restore(partition, restore->second);
}

void Restorer::add_entry(PrimaryLink& link, const ReceivedEntry& received) {
  using enum ReceivedEntry::Payload;
  const auto fields = read_object<EntryFields>(received.descriptor);
  Restore* restore = find_transfer(link, fields.partition, received.session);
  if (restore == nullptr) {
    return;
  }
  if (received.payload == kRefused) {
    link.send_rejection({fields.partition, received.session, fields.index});
    restore->offers.erase(std::exchange(restore->merge, std::nullopt)->source);
    advance_restore(fields.partition, *restore);
    return;
  }
  const PartitionCopy& copy = store_.get_partition(fields.partition);
  const EntryPointer own = copy.find_entry(fields.index);
  if (own && !own->is_corrupt && !own->is_absent) {
    throw FormatError("restored entry " + std::to_string(fields.index) + " is not missing");
  }
  const bool is_tail = fields.index > copy.header.last_index && !accepts_loss(fields.partition);
  if ((own && received.payload != kWritten) || (is_tail && fields.index > copy.header.last_index + 1)) {
    return;
  }
  if (own && own->is_absent) {
    received.writer->supply_payload(own);
  } else if (received.payload == kAbsent || (received.payload == kCorrupt && is_tail)) {
    // This copy has never acknowledged an entry beyond its end, which a corrupt one would suggest.
    store_.insert_absent_entry(received.descriptor);
    restore->merge->has_added_absent_entries = true;
  } else {
    Entry& entry = received.writer->close_payload();
    entry.parse_descriptor(received.descriptor);
    entry.is_corrupt = received.payload == kCorrupt;
    received.writer->finish();
  }
}

void Restorer::end_transfer(const PrimaryLink& link, const SessionIndex& position) {
  if (Restore* restore = find_transfer(link, position.partition, position.session)) {
    restore->merge->is_transferring = false;
    add_merge_step(position.partition, *restore->merge, &Restorer::finish_merge);
  }
}

void Restorer::remove_link(const PrimaryLink& link) {
  for (auto& [partition, restore] : restores_) {
    if (restore.merge && restore.offers.at(restore.merge->source).link == &link) {
      restore.merge.reset();
    }
    if (std::erase_if(restore.offers, [&](const auto& offer) { return offer.second.link == &link; }) > 0) {
      advance_restore(partition, restore);
    }
  }
}

Restorer::Restore* Restorer::find_transfer(const PrimaryLink& link, PartitionId partition, SessionId session) {
  const auto restore = restores_.find(partition);
  if (restore == restores_.end() || !restore->second.merge || !restore->second.merge->is_transferring) {
    return nullptr;
  }
  const Offer& offer = restore->second.offers.at(restore->second.merge->source);
  return offer.link == &link && offer.manifest.session == session ? &restore->second : nullptr;
}

bool Restorer::has_new_corruption(PartitionId partition, const Restore& restore) const {
  return !std::ranges::includes(restore.requested_indexes, store_.get_partition(partition).get_corrupt_indexes());
}

void Restorer::advance_restore(PartitionId partition, Restore& restore) {
  if (restore.is_busy()) {
    return;
  }
  if (has_new_corruption(partition, restore)) {
    restore.requested_indexes = store_.get_partition(partition).get_corrupt_indexes();
    restore.repeat_merges();
  }
  for (const auto& [source, offer] : restore.offers) {
    if (!offer.is_merged) {
      if (!restore.on_merged && adopt_later_history(offer.manifest)) {
        restore.repeat_merges();
      }
      const IndexGap& gap = store_.get_partition(partition).header.gap;
      restore.merge = Merge{next_merge_id_++, source, compute_valid_index(gap, offer.manifest)};
      add_merge_step(partition, *restore.merge, &Restorer::request_entries);
      return;
    }
  }
  if (!accepts_loss(partition)) {
    drop_uncommitted_absent_tail(partition, restore);
    const std::set<EntryIndex> released_indexes = list_corrupt_entries_that_tail_releases(partition, restore);
    if (!released_indexes.empty() && restore.verifier == nullptr) {
      // A tail with unread damage could still be cut off.
      return start_verifier(partition, restore);
    }
    for (const EntryIndex index : released_indexes) {
      store_.drop_entries(partition, index, index + 1);
    }
    drop_uncommitted_damaged_tail(partition, restore);
    drop_uncommitted_absent_tail(partition, restore);
    if (restore.on_merged && has_all_offers(partition, restore)) {
      restore.on_merged();
    }
  } else if (has_all_offers(partition, restore)) {
    accept_loss(partition, restore);
  }
}

bool Restorer::has_all_offers(PartitionId partition, const Restore& restore) const {
  const auto has_offer = [&](ShardId shard) { return restore.offers.contains(shard); };
  if (restore.on_merged) {
    return std::ranges::all_of(restore.voters, has_offer);
  }
  const ClusterMap& map = context_.map.get();
  return std::ranges::all_of(get_assignment(partition).list_copies(), [&](ShardId shard) {
    return shard == context_.id || has_offer(shard) || !map.nodes[shard.node].is_running() ||
           map.find_endpoint(shard) == nullptr;
  });
}

/// The copy keeps the entries that belong to the offer's history, and all later ones become its gap.
bool Restorer::adopt_later_history(const Manifest& offer) {
  const PartitionId partition = offer.partition;
  const PartitionCopy& copy = store_.get_partition(partition);
  const CopyHeader old = copy.header;
  if (accepts_loss(partition) || copy.has_holes() ||
      old.epoch < std::max(get_assignment(partition).history_epoch, 1U) || offer.gap.is_empty() ||
      offer.gap.is_unbounded() || continues_tail(old, offer) ||
      std::pair(offer.copy_epoch, offer.last_index) <= std::pair(old.epoch, old.last_index)) {
    return false;
  }
  EntryIndex shared_index = old.committed_index;
  for (EntryPointer entry = copy.find_next_entry(shared_index); entry;
       entry = copy.find_next_entry(entry->fields.index)) {
    const EntryFields& fields = entry->fields;
    const EntryRun* run = find_run(offer, fields.index);
    if (run != nullptr ? run->epoch == fields.epoch
                       : fields.index == offer.gap.last_index && fields.epoch == offer.gap.last_epoch) {
      shared_index = fields.index;
    }
  }
  // The offer cannot tell whether an entry in its gap is abandoned, and this may be that entry's only copy.
  if (shared_index < offer.gap.last_index) {
    return false;
  }
  IndexGap end = offer.gap;
  if (!offer.runs.empty()) {
    const EntryRun& run = offer.runs.back();
    end = end.unite({1, run.get_end_index() - 1, run.epoch});
  }
  const IndexGap gap = IndexGap{1, end.last_index, end.last_epoch}.intersect({shared_index + 1, UINT64_MAX});
  // In this order no crash leaves a copy that conceals a missing entry, or has a foreign one in its new history.
  if (old.last_index > shared_index) {
    store_.set_header(
        partition, {old.epoch, {shared_index + 1, old.last_index}, old.last_index, old.committed_index, old.branches});
    store_.drop_entries(partition, shared_index + 1, UINT64_MAX);
  }
  store_.set_header(partition, {offer.copy_epoch, gap, std::max(offer.last_index, shared_index),
                                std::max(offer.committed_index, old.committed_index), offer.branches});
  return true;
}

void Restorer::add_merge_step(PartitionId partition, const Merge& merge, MergeStep step) {
  steps_.add_step([this, partition, id = merge.id, step](int64_t& budget) {
    const auto restore = restores_.find(partition);
    const bool is_current = restore != restores_.end() && restore->second.merge && restore->second.merge->id == id;
    return is_current ? (this->*step)(partition, restore->second, budget) : StepQueue::Result::kDone;
  });
}

StepQueue::Result Restorer::request_entries(PartitionId partition, Restore& restore, int64_t& budget) {
  Merge& merge = *restore.merge;
  const Offer& offer = restore.offers.at(merge.source);
  if (!merge.scan.visit_entries(offer.manifest, budget, [&](EntryIndex index, const EntryRun& run) {
        return needs_entry(offer.manifest, merge.valid_index, index, run);
      })) {
    return StepQueue::Result::kUnfinished;
  }
  std::vector<IndexRange> ranges = merge.scan.take_ranges();
  merge.is_transferring = !ranges.empty();
  if (merge.is_transferring) {
    offer.link->send_missing_entries({partition, offer.manifest.session, std::move(ranges)});
  } else {
    add_merge_step(partition, merge, &Restorer::finish_merge);
  }
  return StepQueue::Result::kDone;
}

bool Restorer::needs_entry(const Manifest& offer, EntryIndex valid_index, EntryIndex index, const EntryRun& run) const {
  const uint32_t epoch = run.epoch;
  const PartitionCopy& copy = store_.get_partition(offer.partition);
  const CopyHeader& header = copy.header;
  if (const EntryPointer own = copy.find_entry(index)) {
    return (own->is_corrupt || own->is_absent) && own->fields.epoch == epoch && !run.is_absent;
  }
  if (accepts_loss(offer.partition)) {
    return (header.gap.contains(index) || index > header.last_index) &&
           (index <= valid_index || std::max(epoch, offer.copy_epoch) >= header.epoch);
  }
  if (index > header.last_index) {
    return continues_tail(header, offer) && epoch <= header.epoch;
  }
  // A copy that has lost records may have lost the drop of an entry that was never committed.
  return header.gap.contains(index) && index <= valid_index && !offer.gap.is_unbounded();
}

StepQueue::Result Restorer::finish_merge(PartitionId partition, Restore& restore, int64_t& budget) {
  Merge& merge = *restore.merge;
  const PartitionCopy& copy = store_.get_partition(partition);
  for (EntryPointer entry = copy.find_next_entry(merge.release_index);
       entry && entry->fields.index <= copy.header.committed_index; entry = copy.find_next_entry(merge.release_index)) {
    if (budget <= 0) {
      return StepQueue::Result::kUnfinished;
    }
    const size_t entry_count = copy.get_entry_count();
    merge.release_index = entry->fields.index;
    store_.apply_releases(entry);
    budget -= StepQueue::kEntryChangeCost * static_cast<int64_t>(1 + entry_count - copy.get_entry_count());
  }
  Offer& offer = restore.offers.at(merge.source);
  for (EntryPointer entry; (entry = copy.find_next_absent_entry(merge.absent_index)) != nullptr; --budget) {
    if (budget <= 0) {
      return StepQueue::Result::kUnfinished;
    }
    merge.absent_index = entry->fields.index;
    drop_if_released(offer.manifest, merge.absent_index);
  }
  for (const EntryIndex index : absl::btree_set<EntryIndex>(copy.get_corrupt_indexes())) {
    drop_if_released(offer.manifest, index);
  }
  if (merge.has_added_absent_entries) {
    restore.repeat_merges();
  }
  CopyHeader header = copy.header;
  header.gap =
      header.gap.intersect(offer.manifest.gap).unite(header.gap.intersect({merge.valid_index + 1, UINT64_MAX}));
  if (header != copy.header && !copy.header.gap.is_unbounded()) {
    store_.set_header(partition, header);
    // The new end of the gap may show that more of an earlier offer is valid.
    restore.repeat_merges();
  }
  offer.is_merged = true;
  restore.merge.reset();
  advance_restore(partition, restore);
  return StepQueue::Result::kDone;
}

/// The committed index rises first, because a copy must not lack an entry above it without a gap.
void Restorer::drop_if_released(const Manifest& offer, EntryIndex index) {
  if (index > offer.committed_index || offer.gap.contains(index) || find_run(offer, index) != nullptr) {
    return;
  }
  const PartitionCopy& copy = store_.get_partition(offer.partition);
  if (const EntryIndex committed_index = std::min(offer.committed_index, copy.header.last_index);
      committed_index > copy.header.committed_index && !copy.header.gap.is_unbounded()) {
    store_.commit(offer.partition, committed_index, [](const Entry& /*entry*/) {});
    store_.set_header(offer.partition, CopyHeader(copy.header));
  }
  store_.drop_entries(offer.partition, index, index + 1);
}

bool Restorer::may_have_acknowledged(const Restore& restore, ShardId shard, const EntryFields& entry) const {
  const PartitionInfo& assignment = get_assignment(entry.partition);
  const auto retired = std::ranges::find(assignment.retired_holders, shard, &RetiredHolder::shard);
  const bool was_holder = retired != assignment.retired_holders.end() && retired->last_term >= entry.epoch;
  if (!was_holder && assignment.find_holder(shard) == nullptr) {
    return false;
  }
  const auto offer = restore.offers.find(shard);
  if (offer == restore.offers.end()) {
    return true;
  }
  const Manifest& manifest = offer->second.manifest;
  const EntryRun* run = find_run(manifest, entry.index);
  const uint64_t incarnation = offer->second.link->get_primary().primary_incarnation;
  const bool has_restarted = was_holder && retired->incarnation != incarnation;
  const bool is_partly_dropped = manifest.gap.is_unbounded() && manifest.copy_epoch == 0 && !manifest.is_erased;
  // A holder stores a term before it acknowledges in it. One that is not retired has not restarted since.
  const bool precedes_entry = !was_holder && manifest.gap.is_unbounded() && manifest.copy_epoch < entry.epoch &&
                              assignment.find_holder(shard)->incarnation == incarnation;
  return (run != nullptr && !run->is_absent && (entry.epoch == 0 || run->epoch == entry.epoch)) ||
         entry.index <= manifest.committed_index ||
         (manifest.gap.contains(entry.index) && !is_partly_dropped && !precedes_entry) ||
         (has_restarted && (manifest.is_erased || retired->is_erased));
}

/// An entry commits when two listed nodes have its payload. This one may be among them unless the payload `is_absent`.
bool Restorer::may_be_committed(const Restore& restore, const EntryFields& entry, bool is_absent) const {
  std::set<NodeId> nodes;
  for (const ShardId shard : get_assignment(entry.partition).list_copies()) {
    if (shard != context_.id && may_have_acknowledged(restore, shard, entry)) {
      nodes.insert(shard.node);
    }
  }
  return nodes.size() >= (is_absent ? 2 : 1) || std::ranges::any_of(restore.offers, [&](const auto& offer) {
           return entry.index <= offer.second.manifest.committed_index;
         });
}

/// The tail commits before the role reads anything, as far as it releases its own corrupt entries. No other copy can be
/// activated without it, because all have offered their entries and none has the corrupt one intact.
std::set<EntryIndex> Restorer::list_corrupt_entries_that_tail_releases(PartitionId partition,
                                                                       const Restore& restore) const {
  const PartitionCopy& copy = store_.get_partition(partition);
  std::set<EntryIndex> indexes;
  if (!copy.header.gap.is_empty() || find_needed_absent_entry(copy) ||
      !std::ranges::all_of(get_assignment(partition).list_copies(),
                           [&](ShardId shard) { return shard == context_.id || restore.offers.contains(shard); })) {
    return indexes;
  }
  std::set<EntryIndex> released_indexes;
  std::set<EntryIndex> unreleased_tail_indexes;
  for (EntryPointer entry = copy.find_next_entry(copy.header.committed_index);
       entry && (!entry->is_corrupt || may_be_committed(restore, entry->fields));
       entry = copy.find_next_entry(entry->fields.index)) {
    if (entry->is_corrupt) {
      unreleased_tail_indexes.insert(entry->fields.index);
    }
    for (const EntryIndex index : copy.get_corrupt_indexes()) {
      for (size_t i = 0; i < entry->fields.release_count && index < entry->fields.index; ++i) {
        if (const Release release = entry->get_release(i);
            index < release.end_index && release.key == copy.find_entry(index)->fields.key) {
          released_indexes.insert(index);
          unreleased_tail_indexes.erase(index);
        }
      }
    }
    if (unreleased_tail_indexes.empty()) {
      indexes.merge(released_indexes);
    }
  }
  return indexes;
}

void Restorer::start_verifier(PartitionId partition, Restore& restore) {
  restore.verifier = std::make_unique<CopyVerifier>(
      context_.loop, store_, partition, UINT64_MAX, std::numeric_limits<double>::infinity(),
      [this, partition, &restore] { advance_restore(partition, restore); });
}

/// Only damage leaves a hole above the committed index, so another holder's old disk would be a second failure.
void Restorer::drop_uncommitted_damaged_tail(PartitionId partition, const Restore& restore) {
  const PartitionCopy& copy = store_.get_partition(partition);
  const CopyHeader& header = copy.header;
  if (!copy.has_holes() || header.gap.is_unbounded()) {
    return;
  }
  // The epoch of a missing entry is not known.
  EntryFields first_hole{.index = header.gap.is_empty() ? UINT64_MAX : header.gap.first_index, .partition = partition};
  if (!copy.get_corrupt_indexes().empty() && *copy.get_corrupt_indexes().begin() < first_hole.index) {
    first_hole = copy.find_entry(*copy.get_corrupt_indexes().begin())->fields;
  }
  if (first_hole.index > header.committed_index && !may_be_committed(restore, first_hole)) {
    report_unverified_truncation(restore, first_hole);
    truncate_copy(first_hole);
  }
}

/// It waits for all offers, because one may have the entry that releases the absent one. A truncation can remove such
/// an entry, so it is repeated.
void Restorer::drop_uncommitted_absent_tail(PartitionId partition, const Restore& restore) {
  const PartitionCopy& copy = store_.get_partition(partition);
  for (EntryPointer entry = find_needed_absent_entry(copy);
       entry && entry->fields.index > copy.header.committed_index && copy.header.gap.is_empty() &&
       has_all_offers(partition, restore) && !may_be_committed(restore, entry->fields, true);
       entry = find_needed_absent_entry(copy)) {
    truncate_copy(entry->fields);
  }
}

void Restorer::truncate_copy(const EntryFields& first_hole) {
  CopyHeader header = store_.get_partition(first_hole.partition).header;
  header.last_index = first_hole.index - 1;
  header.gap = {};
  store_.drop_entries(first_hole.partition, first_hole.index, UINT64_MAX);
  store_.set_header(first_hole.partition, header);
}

void Restorer::report_unverified_truncation(const Restore& restore, const EntryFields& first_hole) {
  for (const RetiredHolder& retired : get_assignment(first_hole.partition).retired_holders) {
    const auto offer = restore.offers.find(retired.shard);
    if (offer != restore.offers.end() && retired.last_term >= first_hole.epoch &&
        retired.incarnation != offer->second.link->get_primary().primary_incarnation) {
      spdlog::warn(
          "partition {} is truncated at its damaged entry {}, which the restarted node {} lacks; if that node has an "
          "old disk, committed entries may be lost",
          first_hole.partition, first_hole.index, context_.map.get().nodes[retired.shard.node].name);
      ++unverified_truncation_count_;
      return;
    }
  }
}

void Restorer::accept_loss(PartitionId partition, const Restore& restore) {
  const PartitionCopy& copy = store_.get_partition(partition);
  CopyHeader header = copy.header;
  if (header.epoch == restore.epoch && !copy.has_holes() && copy.get_absent_count() == 0) {
    return;
  }
  if (const size_t count = copy.get_absent_count(); count > 0) {
    spdlog::error("{} entries of partition {} have no payload on any running node, and are lost", count, partition);
  }
  while (const EntryPointer entry = copy.find_next_absent_entry(0)) {
    store_.drop_entries(partition, entry->fields.index, entry->fields.index + 1);
  }
  while (!copy.get_corrupt_indexes().empty()) {
    const EntryIndex index = *copy.get_corrupt_indexes().begin();
    spdlog::error("entry {} of partition {} has no intact copy, and is lost", index, partition);
    store_.drop_entries(partition, index, index + 1);
  }
  if (!header.gap.is_empty()) {
    spdlog::error("partition {} may have lost entries from index {} on", partition, header.gap.first_index);
  }
  header.epoch = restore.epoch;
  header.gap = {};
  store_.set_header(partition, header);
}

}  // namespace eagerpipe::replication
