#include "replication/follower.h"

#include <algorithm>

#include "replication/manifest_comparison.h"

namespace eagerpipe::replication {
namespace {

/// Primaries that send nothing learn of a change of this fraction of the log at once, and of smaller ones by a timer.
constexpr uint64_t kSpaceReportDivisor = 32;

}  // namespace

Follower::Follower(const ShardContext& context, LogStore& store, PartitionTable table)
    : context_(context), store_(store), table_(table), partitions_((context.map.get().*table).size()) {}

void Follower::apply_assignment(PartitionId partition, const PartitionInfo* assignment) {
  const uint32_t epoch = assignment != nullptr ? assignment->epoch : 0;
  if (partitions_[partition].epoch != epoch) {
    partitions_[partition] = {.epoch = epoch};
  }
}

void Follower::retry_early_manifests() {
  for (auto& [partition, early] : std::exchange(early_manifests_, {})) {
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

void Follower::report_space() {
  reported_used_bytes_ = store_.get_used_bytes();
  std::ranges::for_each(links_, &PrimaryLink::send_update);
}

void Follower::on_manifest(PrimaryLink& link, Manifest manifest) {
  check_manifest(manifest);
  const PartitionInfo& assignment = get_assignment(manifest.partition);
  const Partition& state = partitions_[manifest.partition];
  if (manifest.epoch > assignment.epoch || (manifest.epoch == assignment.epoch && state.epoch == 0)) {
    EarlyManifest& early = early_manifests_[manifest.partition];
    if (std::tie(manifest.epoch, manifest.session) > std::tie(early.manifest.epoch, early.manifest.session)) {
      early = {&link, std::move(manifest)};
    }
  } else if (manifest.epoch == state.epoch && manifest.session > state.session &&
             assignment.holders[0].shard == link.get_primary().primary &&
             assignment.holders[0].incarnation == link.get_primary().primary_incarnation) {
    start_session(link, manifest);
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

void Follower::on_entry(PrimaryLink& link, SessionId session, ByteView descriptor, PayloadWriter* writer) {
  const auto fields = read_object<EntryFields>(descriptor);
  Partition* state = find_session(link, fields.partition, session);
  if (state == nullptr) {
    return;
  }
  if (writer == nullptr || writer->is_corrupt()) {
    state->link = nullptr;
    link.send_rejection({fields.partition, session, fields.index});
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
  }
}

void Follower::on_link_lost(PrimaryLink& link) {
  for (Partition& state : partitions_) {
    state.link = state.link == &link ? nullptr : state.link;
  }
  std::erase_if(early_manifests_, [&](const auto& early) { return early.second.link == &link; });
  links_.remove_if([&](const PrimaryLink& other) { return &other == &link; });
}

const PartitionInfo& Follower::get_assignment(PartitionId partition) const {
  if (partition >= partitions_.size()) {
    throw FormatError("a primary names the unknown partition " + std::to_string(partition));
  }
  return (context_.map.get().*table_)[partition];
}

void Follower::start_session(PrimaryLink& link, const Manifest& manifest) {
  const PartitionId partition = manifest.partition;
  const PartitionCopy& copy = store_.get_partition(partition);
  const Holder& holder = *std::ranges::find(get_assignment(partition).holders, context_.id, &Holder::shard);
  const bool is_trusted = holder.state == HolderState::kComplete && !copy.header.has_holes;
  ManifestComparison comparison = compare_with_manifest(copy, manifest, is_trusted);

  // A crash may cut the log between any two records. The drops must precede the new committed index, which could
  // otherwise cover a dropped entry; holes that the drops leave must be declared before them.
  if (!comparison.dropped_ranges.empty() && !is_trusted) {
    CopyHeader header = copy.header;
    header.has_holes = comparison.header.has_holes;
    store_.set_header(partition, header);
  }
  for (const auto& [first_index, end_index] : comparison.dropped_ranges) {
    store_.drop_entries(partition, first_index, end_index);
  }
  store_.set_header(partition, comparison.header);

  const std::vector<EntryRun>& missing = comparison.missing_runs;
  Partition& state = partitions_[partition];
  state = {manifest.epoch, manifest.session, &link, manifest.committed_index, manifest.last_index};
  if (!missing.empty() && missing.back().get_end_index() - 1 > manifest.committed_index) {
    state.awaited_tail_index = missing.back().get_end_index() - 1;
  }
  if (!missing.empty() && missing.front().first_index <= manifest.committed_index) {
    state.backfill_releases = std::make_unique<absl::flat_hash_map<uint64_t, EntryIndex>>();
  }
  link.send_missing_entries({partition, manifest.session, std::move(comparison.missing_runs)});
  record_progress(partition);
}

Follower::Partition* Follower::find_session(const PrimaryLink& link, PartitionId partition, SessionId session) {
  const bool is_current = partition < partitions_.size() && partitions_[partition].link == &link &&
                          partitions_[partition].session == session;
  return is_current ? &partitions_[partition] : nullptr;
}

void Follower::record_progress(PartitionId partition) {
  const Partition& state = partitions_[partition];
  if (state.awaited_tail_index != 0) {
    return;
  }
  const PartitionCopy& copy = store_.get_partition(partition);
  CopyHeader header = copy.header;
  header.last_index = std::max(header.last_index, state.manifest_last_index);
  if (!state.backfill_releases) {
    header.epoch = state.epoch;
    header.has_holes = header.has_holes && copy.has_corrupt_entry();
  }
  store_.set_header(partition, header);
  acknowledge(partition);
}

void Follower::acknowledge(PartitionId partition) {
  const Partition& state = partitions_[partition];
  const CopyHeader& header = store_.get_partition(partition).header;
  state.link->acknowledge_when_durable({{partition, state.session, header.last_index}, !header.has_holes});
}

}  // namespace eagerpipe::replication
