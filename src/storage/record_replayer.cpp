#include "storage/record_replayer.h"

#include <algorithm>

#include <fmt/format.h>

#include "storage/snapshot_part.h"

namespace eagerpipe {

void RecordReplayer::apply_record(const ParsedRecord& record, LogPosition position, bool is_payload_damaged) {
  Bytes upgraded_body;
  ByteView body = record.body;
  if (record.version < get_record_version(record.type) && owner_.upgrade_record) {
    body = upgraded_body = owner_.upgrade_record(record.type, record.version, body);
  } else if (record.version != get_record_version(record.type)) {
    throw FormatError(fmt::format("a log record of type {} has the unknown version {}", static_cast<int>(record.type),
                                  record.version));
  }
  switch (record.type) {
    case LogRecordType::kBatch:
    case LogRecordType::kPadding:
      break;
    case LogRecordType::kIndex:
    case LogRecordType::kSnapshot:
      if (is_payload_damaged) {
        log_.add_damaged_segment(get_sequence(position));
      } else if (record.type == LogRecordType::kSnapshot && log_.layout.label.snapshot.contains(position)) {
        load_snapshot_part(read_object<SnapshotRecord>(body), record.payload);
      }
      break;
    case LogRecordType::kSummary:
      if (needs_summary()) {
        damage_.apply_summary(decode<RecordSummary>(body));
      }
      break;
    case LogRecordType::kFragment: {
      const auto fragment = read_object<FragmentRecord>(body);
      fragments_[{fragment.payload_id, fragment.payload_offset}] =
          parse_fragment(fragment, position, is_payload_damaged);
      break;
    }
    case LogRecordType::kEntry:
      add_entry(body, position);
      break;
    case LogRecordType::kPartition:
      set_header(body, position);
      break;
    case LogRecordType::kDrop:
      drop_entries(read_object<DropRecord>(body));
      break;
    case LogRecordType::kRetention:
      if (const auto retention = read_object<RetentionRecord>(body); retention.size > 0) {
        log_.layout.retained_segments[retention.sequence] = {
            .size = retention.size, .index = retention.index, .retention_position = position};
      } else {
        log_.layout.retained_segments.erase(retention.sequence);
      }
      break;
    default:
      throw FormatError(fmt::format("a log record has the unknown type {}", static_cast<int>(record.type)));
  }
}

void RecordReplayer::add_damage(LogPosition first_position, LogPosition end_position) {
  damage_.add_damage(first_position, end_position);
  record_lost_fragments(get_sequence(first_position));
}

void RecordReplayer::complete_records() {
  for (PartitionCopy& partition : log_.partitions) {
    partition.logged_header = partition.header;
  }
  log_.has_lost_records |= damage_.has_unknown_loss();
  for (const auto& [entry, epoch] : damage_.get_missing_entries()) {
    const auto [partition, index] = entry;
    CopyHeader& header = get_partition(partition).header;
    header.gap = header.gap.unite({index, index, epoch});
    header.last_index = std::max(header.last_index, index);
  }
}

void RecordReplayer::apply_retained_record(const ParsedRecord& record, LogPosition position, bool is_payload_damaged) {
  if (record.type != LogRecordType::kFragment) {
    return;
  }
  const auto fragment = read_object<FragmentRecord>(record.body);
  retained_fragments_.try_emplace({fragment.payload_id, fragment.payload_offset},
                                  parse_fragment(fragment, position, is_payload_damaged));
}

void RecordReplayer::record_lost_fragments(uint64_t sequence) {
  has_lost_fragments_ = true;
  log_.add_damaged_segment(sequence);
}

void RecordReplayer::complete_partitions() {
  if (log_.has_snapshot() && (log_.has_lost_records || !log_.damaged_sequences.empty())) {
    throw SnapshotRejected();
  }
  for (PartitionCopy& partition : log_.partitions) {
    if (log_.has_lost_records) {
      partition.header.gap = IndexGap::make_unbounded();
    }
    apply_committed_releases(partition);
    attach_payloads(partition);
    if (!log_.layout.label.identity.is_known()) {
      for (const auto& [index, entry] : partition.get_entries()) {
        owner_.verify_entry(entry->get_view());
      }
    }
  }
  for (auto& [entry, is_committed] : log_.removed_entries) {
    is_committed = is_committed && !log_.has_lost_records;
    if (!entry->is_absent && attach_extents(*entry).first != entry->fields.payload_bytes) {
      entry->extents.clear();
    }
  }
}

/// A copy of an entry can follow the entry that releases it, so releases are applied again after the last record.
void RecordReplayer::apply_committed_releases(PartitionCopy& partition) {
  for (const EntryPointer& entry : partition.list_releasing_entries()) {
    if (entry->fields.index > partition.header.committed_index) {
      break;
    }
    bool is_late = false;
    partition.apply_releases(*entry, [&](EntryPointer released) {
      is_late |= released->record_position > entry->record_position;
      record_removal(std::move(released));
    });
    if (is_late) {
      log_.late_releasing_entries.push_back(entry);
    }
  }
}

void RecordReplayer::record_removal(EntryPointer entry) {
  if (owner_.archive != nullptr) {
    const bool is_committed = entry->fields.index <= log_.partitions[entry->fields.partition].get_trusted_index();
    log_.removed_entries.push_back({std::move(entry), is_committed && !damage_.has_damage()});
  }
}

RecordReplayer::Fragment RecordReplayer::parse_fragment(const FragmentRecord& record, LogPosition position,
                                                        bool is_damaged) {
  if (record.size == 0 || record.size > kMaxFragmentBytes) {
    throw FormatError(fmt::format("a log fragment has the size {}", record.size));
  }
  if (is_damaged) {
    log_.add_damaged_segment(get_sequence(position));
  }
  return {{position + sizeof(RecordPrefix) + sizeof record, record.payload_offset, record.size, record.crc},
          is_damaged};
}

void RecordReplayer::set_header(ByteView body, LogPosition position) {
  const auto record = read_object<PartitionRecord>(body);
  PartitionCopy& partition = get_partition(record.partition);
  partition.header = {record.epoch, record.gap.decode_gap(), record.last_index, record.committed_index};
  for (size_t offset = sizeof record; offset < body.size(); offset += sizeof(Branch)) {
    partition.header.branches.push_back(read_object<Branch>(body.subspan(offset)));
  }
  partition.record_position = position;
  partition.has_logged_holes = record.has_holes != 0;
}

void RecordReplayer::drop_entries(const DropRecord& drop) {
  const auto id = static_cast<PartitionId>(drop.partition);
  PartitionCopy& partition = get_partition(id);
  apply_logged_commit(id);
  partition.remove_range(drop.first_index, drop.end_index,
                         [this](EntryPointer entry) { record_removal(std::move(entry)); });
  // A dropped entry releases nothing.
  auto& releasing_entries = releasing_entries_[id];
  releasing_entries.erase(releasing_entries.lower_bound(drop.first_index),
                          releasing_entries.lower_bound(std::max(drop.first_index, drop.end_index)));
  damage_.forget_entries(id, drop.first_index, drop.end_index);
}

void RecordReplayer::load_snapshot_part(const SnapshotRecord& record, ByteView payload) {
  drop_entries(record.range);
  const auto id = static_cast<PartitionId>(record.range.partition);
  PartitionCopy& partition = log_.partitions[id];
  SnapshotPart part = SnapshotPart::decode_payload(payload, id);
  for (PackedRun& run : part.runs) {
    partition.insert_run(std::move(run));
  }
  for (EntryPointer& entry : part.entries) {
    if (entry->fields.release_count > 0) {
      releasing_entries_[id][entry->fields.index] = entry;
    }
    partition.insert(std::move(entry));
  }
  apply_logged_commit(id);
}

bool RecordReplayer::is_within_log(const Entry& entry) const {
  const SegmentLayout& layout = log_.layout;
  return get_sequence(entry.record_position) >= layout.head_sequence &&
         std::ranges::all_of(entry.extents, [&](const Extent& extent) {
           const uint64_t sequence = get_sequence(extent.position);
           return sequence >= layout.head_sequence || layout.retained_segments.contains(sequence);
         });
}

void RecordReplayer::add_entry(ByteView body, LogPosition position) {
  ++log_.replayed_entry_count;
  const auto record = read_object<EntryRecord>(body);
  auto entry = std::make_shared<Entry>();
  entry->parse_descriptor(body.subspan(sizeof record));
  entry->payload_id = record.payload_id;
  entry->is_absent = record.payload_id == EntryRecord::kAbsentPayloadId;
  entry->record_position = position;
  const EntryIndex index = entry->fields.index;
  if (index == UINT64_MAX) {
    throw FormatError(fmt::format("a log entry has the index {}", index));
  }
  const PartitionId id = entry->fields.partition;
  PartitionCopy& partition = get_partition(id);
  partition.header.last_index = std::max(partition.header.last_index, index);
  partition.header.committed_index = std::max(partition.header.committed_index, record.committed_index);
  if (const EntryPointer previous = partition.find_entry(index)) {
    if (previous->payload_id == entry->payload_id) {
      entry->extents = previous->extents;
    } else if (previous->fields.epoch == entry->fields.epoch) {
      record_removal(previous);
    }
    partition.remove_range(index, index + 1, [](const EntryPointer& /*entry*/) {});
  }
  claim_fragments(*entry);
  damage_.forget_entries(id, index, index + 1);
  if (entry->fields.release_count > 0) {
    releasing_entries_[id][index] = entry;
  }
  partition.insert(std::move(entry));
  apply_logged_commit(id);
}

/// Most fragments directly precede their entry record, so this keeps `fragments_` in cache.
void RecordReplayer::claim_fragments(Entry& entry) {
  if (entry.is_absent || !entry.extents.empty()) {
    return;
  }
  for (uint64_t offset = 0; offset < entry.fields.payload_bytes; offset += entry.extents.back().size) {
    const auto fragment = fragments_.find({entry.payload_id, static_cast<uint32_t>(offset)});
    if (fragment == fragments_.end() || fragment->second.is_damaged) {
      return;
    }
    entry.extents.push_back(fragment->second.extent);
    fragments_.erase(fragment);
  }
}

/// This keeps the memory near that of the running log. After a lost drop record, the committed index may cover an entry
/// that was never committed.
void RecordReplayer::apply_logged_commit(PartitionId id) {
  PartitionCopy& partition = log_.partitions[id];
  auto& releasing_entries = releasing_entries_[id];
  while (!log_.has_lost_records && !damage_.has_damage() && !releasing_entries.empty() &&
         releasing_entries.begin()->first <= partition.header.committed_index) {
    partition.apply_releases(*releasing_entries.begin()->second,
                             [this](EntryPointer entry) { record_removal(std::move(entry)); });
    releasing_entries.erase(releasing_entries.begin());
  }
}

void RecordReplayer::attach_payloads(PartitionCopy& partition) {
  std::vector<EntryIndex> incomplete_indexes;
  partition.visit_entries([&](const Entry& entry) {
    partition.used_bytes += entry.get_charge();
    if (!entry.is_absent && !has_final_extents(entry)) {
      incomplete_indexes.push_back(entry.fields.index);
    } else if (log_.has_snapshot() && !is_within_log(entry)) {
      throw SnapshotRejected();
    }
  });
  std::vector<EntryIndex> reclaimed_indexes;
  for (const EntryIndex index : incomplete_indexes) {
    const EntryPointer entry = partition.find_entry(index);
    const auto [payload_bytes, is_damaged] = attach_extents(*entry);
    if (log_.has_snapshot() && (payload_bytes != entry->fields.payload_bytes || !is_within_log(*entry))) {
      throw SnapshotRejected();
    }
    if (payload_bytes == entry->fields.payload_bytes) {
      continue;
    }
    if (is_damaged || log_.has_lost_records || has_lost_fragments_ || partition.has_logged_holes ||
        index > partition.header.committed_index) {
      entry->extents.clear();
      partition.mark_corrupt(*entry);
    } else {
      // Only a released entry loses fragments with its segment. The entry that released it is gone too.
      reclaimed_indexes.push_back(index);
      partition.used_bytes -= entry->get_charge();
    }
  }
  for (const EntryIndex index : reclaimed_indexes) {
    partition.remove_range(index, index + 1, [](const EntryPointer& /*entry*/) {});
  }
}

bool RecordReplayer::has_final_extents(const Entry& entry) const {
  const uint64_t size = entry.extents.empty() ? 0 : entry.extents.back().payload_offset + entry.extents.back().size;
  return size == entry.fields.payload_bytes && std::ranges::none_of(entry.extents, [&](const Extent& extent) {
           return fragments_.contains({entry.payload_id, extent.payload_offset});
         });
}

std::pair<uint64_t, bool> RecordReplayer::attach_extents(Entry& entry) const {
  const auto claimed_extents = entry.extents;
  entry.extents.clear();
  uint64_t offset = 0;
  for (; offset < entry.fields.payload_bytes; offset += entry.extents.back().size) {
    const std::pair key{entry.payload_id, static_cast<uint32_t>(offset)};
    const size_t i = entry.extents.size();
    Fragment fragment;
    if (const auto copy = fragments_.find(key); copy != fragments_.end()) {
      fragment = copy->second;
    } else if (i < claimed_extents.size() && claimed_extents[i].payload_offset == offset) {
      fragment = {claimed_extents[i]};
    } else if (const auto retained = retained_fragments_.find(key); retained != retained_fragments_.end()) {
      fragment = retained->second;
    }
    if (fragment.extent.size == 0 || fragment.is_damaged) {
      return {offset, fragment.is_damaged};
    }
    entry.extents.push_back(fragment.extent);
  }
  return {offset, false};
}

PartitionCopy& RecordReplayer::get_partition(PartitionId partition) {
  if (partition >= log_.partitions.size()) {
    log_.partitions.resize(partition + 1);
    releasing_entries_.resize(partition + 1);
  }
  return log_.partitions[partition];
}

}  // namespace eagerpipe
