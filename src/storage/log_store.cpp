#include "storage/log_store.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "base/hash.h"
#include "storage/compactor.h"
#include "storage/scrubber.h"
#include "storage/snapshot_writer.h"

namespace eagerpipe {
namespace {

/// A fragment is never split between segments, so this bounds the unused end of a segment.
constexpr size_t kMinFragmentsPerSegment = 16;
constexpr size_t kMaxSpareEntryCount = 8192;
/// Partition records are not charged. This fraction of the limit is left for them above SpaceLimit::kPhysical.
constexpr uint64_t kLimitBytesPerHeaderByte = 16;

size_t get_record_bytes(const Entry& entry) {
  return sizeof(RecordPrefix) + sizeof(EntryRecord) + sizeof entry.fields + entry.tail.size();
}

/// Includes the record's item in a summary.
size_t get_partition_record_bytes(size_t branch_count) {
  return sizeof(RecordPrefix) + sizeof(PartitionRecord) + branch_count * sizeof(Branch) +
         RecordSummary::Item::kEncodedBytes;
}

uint64_t sum_charges(const std::vector<PartitionCopy>& partitions) {
  uint64_t charge = 0;
  for (const PartitionCopy& partition : partitions) {
    charge += partition.used_bytes;
  }
  return charge;
}

/// A log without room for release entries could never free space. So a lowered limit takes effect only as far as it
/// leaves the entries within the capacity. `previous_limit_bytes` is 0 if it is not known.
uint64_t fit_limit(uint64_t limit_bytes, uint64_t previous_limit_bytes, uint64_t used_bytes) {
  uint64_t needed_bytes = used_bytes / static_cast<uint64_t>(SpaceLimit::kData) * 100;
  if (used_bytes + kEntryReservationBytes <= get_space_bytes(previous_limit_bytes, SpaceLimit::kRelease)) {
    needed_bytes = std::min(needed_bytes, previous_limit_bytes);
  }
  if (needed_bytes <= limit_bytes) {
    return limit_bytes;
  }
  spdlog::warn("the log's entries do not fit into a limit of {} bytes; it may use {} until the next start", limit_bytes,
               needed_bytes);
  return needed_bytes;
}

/// Partition records are not charged, and a heartbeat can contain the branches of all copies. A copy needs its own
/// branch and the parent.
size_t compute_max_branch_count(uint64_t limit_bytes, size_t partition_count) {
  const uint64_t budget_bytes = std::min<uint64_t>(limit_bytes / 32, 1U << 20);
  return std::clamp<uint64_t>(budget_bytes / sizeof(Branch) / partition_count, 2, 16);
}

}  // namespace

LogStore::LogStore(EventLoop& loop, BufferPool& pool, Disk& disk, uint64_t limit_bytes, uint64_t preallocated_bytes,
                   const LogOwner& owner, uint64_t verified_bytes)
    : LogStore(loop, pool, disk, recover_log(disk, owner, verified_bytes), limit_bytes, verified_bytes, owner.archive) {
  segments_.prepare_files(preallocated_bytes);
  if (owner.identity != segments_.get_identity()) {
    // The log may be of an earlier release, which must be able to read it if the cluster refuses the upgrade.
    segments_.suspend_writes();
  }
}

LogStore::LogStore(EventLoop& loop, BufferPool& pool, Disk& disk, RecoveredLog log, uint64_t limit_bytes,
                   uint64_t verified_bytes, SegmentArchive* archive)
    : disk_(disk),
      archive_(archive),
      loss_marker_(disk, log),
      partitions_(std::move(log.partitions)),
      used_bytes_(sum_charges(partitions_)),
      limit_bytes_(fit_limit(limit_bytes, log.layout.label.limit_bytes, used_bytes_)),
      segments_(
          loop, pool, disk, std::move(log.layout), limit_bytes_,
          [this] {
            reader_.handle_progress();
            compactor_->run();
            snapshot_writer_->handle_progress();
            if (progress_handler_) {
              progress_handler_();
            }
          },
          // A log that is verified whole at each start needs no index. Indexes are not charged, so a log that is nearly
          // full needs their space.
          [this, verified_bytes] {
            return limit_bytes_ > verified_bytes && used_bytes_ <= get_space_bytes(limit_bytes_, SpaceLimit::kBackfill);
          },
          archive),
      read_health_(loop),
      reader_(loop, pool, disk, segments_, read_health_, [this](Entry& entry) { mark_corrupt(entry); }),
      compactor_(std::make_unique<Compactor>(loop, *this, log)),
      scrubber_(std::make_unique<Scrubber>(loop, *this, log.unverified_sequence)),
      snapshot_writer_(std::make_unique<SnapshotWriter>(loop, *this, log, verified_bytes)) {
  if (log.damaged_sequence != 0) {
    spdlog::error("the log is corrupt in segment {}; its partitions are restored from their other holders",
                  log.damaged_sequence);
  }
  ensure_partition_count(partitions_.size());
  for (PartitionCopy& partition : partitions_) {
    partition.visit_entries([this](const Entry& entry) {
      add_live_bytes(entry.record_position, get_record_bytes(entry));
      register_entry(entry, entry.record_position);
      for (const Extent& extent : entry.extents) {
        add_live_bytes(extent.position, extent.size);
        register_entry(entry, extent.position);
      }
    });
  }
  for (uint64_t sequence = segments_.get_head_sequence(); sequence < get_sequence(segments_.get_end_position());
       ++sequence) {
    segments_.get_segment(sequence).entry_ids.shrink_to_fit();
  }
  if (archive_ != nullptr) {
    attach_archive(log);
  }
  // A crash has preceded apply_releases, which would have written these records.
  for (const EntryPointer& entry : log.late_releasing_entries) {
    if (partitions_[entry->fields.partition].find_entry(entry->fields.index) == entry) {
      write_entry_record(*entry);
    }
  }
  // The first write excludes the unreadable files, after which only these records show the loss.
  for (size_t partition = 0; log.has_lost_records && partition < partitions_.size(); ++partition) {
    write_partition_record(partition);
  }
}

LogStore::~LogStore() {
  if (archive_ != nullptr) {
    archive_->attach_log({});
  }
  disk_.cancel_operations();
}

void LogStore::attach_archive(const RecoveredLog& log) {
  for (const auto& [entry, is_committed] : log.removed_entries) {
    archive_->add_entry(*entry, is_committed);
  }
  for (const PartitionCopy& copy : partitions_) {
    archive_committed_entries(copy, 0);
  }
  archive_->attach_log({[this] { return find_reported_position(); }, [this] { compactor_->run(); }});
}

void LogStore::archive_entry(Entry& entry) {
  if (archive_ != nullptr && !std::exchange(entry.is_archived, true)) {
    archive_->add_entry(entry, entry.fields.index <= partitions_[entry.fields.partition].get_trusted_index());
  }
}

void LogStore::archive_committed_entries(const PartitionCopy& copy, EntryIndex index) {
  for (EntryPointer entry; archive_ != nullptr && (entry = copy.find_next_entry(index)) != nullptr &&
                           entry->fields.index <= copy.get_trusted_index();
       index = entry->fields.index) {
    archive_entry(*entry);
  }
}

LogPosition LogStore::find_reported_position() const {
  LogPosition position = segments_.get_end_position();
  for (const PartitionCopy& copy : partitions_) {
    for (EntryPointer entry = copy.find_next_entry(copy.get_trusted_index()); entry != nullptr;
         entry = copy.find_next_entry(entry->fields.index)) {
      position = entry->is_archived ? position : std::min(position, entry->record_position);
    }
  }
  return position;
}

void LogStore::ensure_partition_count(size_t count) {
  partitions_.resize(std::max(count, partitions_.size()));
  // Otherwise the records of very many partitions could take the space that is promised to the entries.
  const uint64_t header_bytes = compute_max_header_bytes();
  segments_.set_max_bytes(limit_bytes_ + header_bytes -
                          std::min(header_bytes, limit_bytes_ / kLimitBytesPerHeaderByte));
}

void LogStore::set_header(PartitionId partition, const CopyHeader& header) {
  EAGERPIPE_CHECK(partition < partitions_.size());
  const EntryIndex trusted_index = partitions_[partition].get_trusted_index();
  partitions_[partition].header = header;
  archive_committed_entries(partitions_[partition], trusted_index);
  BranchPath& branches = partitions_[partition].header.branches;
  const size_t max_count = compute_max_branch_count(limit_bytes_, partitions_.size());
  branches.erase(branches.begin(), branches.end() - static_cast<ptrdiff_t>(std::min(branches.size(), max_count)));
  write_partition_record(partition);
}

EntryPointer LogStore::insert_absent_entry(ByteView descriptor) {
  EntryPointer entry = create_entry();
  entry->parse_descriptor(descriptor);
  entry->is_absent = entry->fields.payload_bytes > 0;
  entry->payload_id = entry->is_absent ? EntryRecord::kAbsentPayloadId : 0;
  insert_entry(entry);
  return entry;
}

void LogStore::discard_payload(const EntryPointer& entry) {
  EAGERPIPE_CHECK(entry->is_live && !entry->is_corrupt);
  if (entry->extents.empty()) {
    return;
  }
  PartitionCopy& copy = partitions_[entry->fields.partition];
  archive_entry(*entry);
  discard_extents(*entry);
  copy.mark_absent(*entry);
  entry->payload_id = EntryRecord::kAbsentPayloadId;
  write_entry_record(*entry);
  used_bytes_ -= get_payload_charge(entry->fields.payload_bytes);
  copy.used_bytes -= get_payload_charge(entry->fields.payload_bytes);
}

void LogStore::drop_entries(PartitionId partition, EntryIndex first_index, EntryIndex end_index) {
  EAGERPIPE_CHECK(partition < partitions_.size());
  PartitionCopy& copy = partitions_[partition];
  // A dropped entry releases nothing at the next start, unless the log shows before that it had committed.
  if (copy.logged_header.committed_index < copy.header.committed_index) {
    write_partition_record(partition);
  }
  copy.remove_range(first_index, end_index, [this](EntryPointer entry) { discard_entry(std::move(entry)); });
  segments_.append_record(LogRecordType::kDrop, {view_object(DropRecord{first_index, end_index, partition})});
  copy.end_position = segments_.get_end_position();
}

size_t LogStore::drop_last_entries(PartitionId partition, EntryIndex first_index, EntryIndex end_index,
                                   size_t max_count) {
  std::vector<EntryIndex> indexes = partitions_[partition].list_last_indexes(end_index, max_count);
  std::erase_if(indexes, [&](EntryIndex index) { return index < first_index; });
  // The record also voids released entries in the range, which a restart could otherwise bring back.
  drop_entries(partition,
               indexes.size() < max_count ? first_index
               : indexes.empty()          ? end_index
                                          : indexes.back(),
               end_index);
  return indexes.size();
}

void LogStore::apply_releases(const EntryPointer& entry) {
  LogPosition last_position = 0;
  partitions_[entry->fields.partition].apply_releases(*entry, [&](EntryPointer released) {
    last_position = std::max(last_position, released->record_position);
    discard_entry(std::move(released));
  });
  // A released entry could reappear after a restart if its record followed the last one of the releasing entry.
  if (last_position == 0 || (last_position <= entry->record_position && !snapshot_writer_->is_partly_before(*entry))) {
    return;
  }
  if (entry->is_live) {
    write_entry_record(*entry);
  } else {
    append_entry_record(*entry);
  }
}

void LogStore::commit(PartitionId partition, EntryIndex index, absl::FunctionRef<void(const Entry&)> on_committed) {
  EAGERPIPE_CHECK(partition < partitions_.size());
  PartitionCopy& copy = partitions_[partition];
  while (copy.header.committed_index < index) {
    const EntryPointer entry = copy.find_next_entry(copy.header.committed_index);
    if (entry == nullptr || entry->fields.index > index) {
      copy.header.committed_index = index;
      return;
    }
    copy.header.committed_index = entry->fields.index;
    archive_committed_entry(*entry);
    apply_releases(entry);
    on_committed(*entry);
  }
}

bool LogStore::is_writable() const {
  return segments_.has_buffer_space() && segments_.get_free_segment_count() > Compactor::kReservedSegmentCount;
}

std::string LogStore::describe_disk_error() const {
  return segments_.has_write_failed() ? segments_.describe_disk_error() : read_health_.describe_failure();
}

uint64_t LogStore::get_wrap_bytes() const {
  const size_t segment_bytes = segments_.get_segment_bytes();
  return (limit_bytes_ / segment_bytes - Compactor::kStartFreeSegmentCount - 1) * segment_bytes;
}

uint64_t LogStore::get_copied_bytes() const {
  return compactor_->get_copied_bytes();
}

uint64_t LogStore::get_scrubbed_bytes() const {
  return scrubber_->get_scrubbed_bytes();
}

uint64_t LogStore::compute_max_header_bytes() const {
  const size_t branch_count = compute_max_branch_count(limit_bytes_, std::max<size_t>(partitions_.size(), 1));
  return partitions_.size() * get_partition_record_bytes(branch_count);
}

uint64_t LogStore::compute_header_bytes(const PartitionCopy& copy) {
  return copy.header == CopyHeader{} ? 0 : get_partition_record_bytes(copy.header.branches.size());
}

void LogStore::write_partition_record(PartitionId partition) {
  PartitionCopy& copy = partitions_[partition];
  const CopyHeader& header = copy.header;
  const PartitionRecord record{header.last_index, header.committed_index, header.epoch,
                               partition,         copy.has_holes(),       StoredGap::encode_gap(header.gap)};
  const ByteView branches(reinterpret_cast<const uint8_t*>(header.branches.data()),
                          header.branches.size() * sizeof(Branch));
  copy.record_position = segments_.append_record(LogRecordType::kPartition, {view_object(record), branches});
  copy.end_position = segments_.get_end_position();
  copy.logged_header = header;
  copy.has_logged_holes = copy.has_holes();
}

LogPosition LogStore::append_entry_record(const Entry& entry) {
  PartitionCopy& copy = partitions_[entry.fields.partition];
  snapshot_writer_->count_entry_record();
  const EntryRecord record{entry.payload_id, copy.header.committed_index};
  copy.logged_header.committed_index = record.committed_index;
  copy.logged_header.last_index = std::max(copy.logged_header.last_index, entry.fields.index);
  return segments_.append_record(LogRecordType::kEntry, {view_object(record), view_object(entry.fields), entry.tail},
                                 entry.fields);
}

void LogStore::write_entry_record(Entry& entry) {
  if (entry.record_position != 0) {
    remove_live_bytes(entry.record_position, get_record_bytes(entry));
  }
  entry.record_position = append_entry_record(entry);
  add_live_bytes(entry.record_position, get_record_bytes(entry));
  register_entry(entry, entry.record_position);
}

Extent LogStore::write_fragment(const Entry& entry, const FragmentRecord& record, ByteView prefix, const Slice& data) {
  const LogPosition position = segments_.append_fragment(record, prefix, data);
  add_live_bytes(position, record.size);
  if (entry.record_position != 0) {
    register_entry(entry, position);
  }
  return {position, record.payload_offset, record.size, record.crc};
}

void LogStore::insert_entry(EntryPointer entry) {
  EAGERPIPE_CHECK(entry->fields.partition < partitions_.size());
  PartitionCopy& copy = partitions_[entry->fields.partition];
  if (const EntryIndex index = entry->fields.index; copy.get_corrupt_indexes().contains(index)) {
    // Recovery keeps the later record of an index, so no drop record is needed.
    copy.remove_range(index, index + 1, [this](EntryPointer corrupt) { discard_entry(std::move(corrupt)); });
  }
  for (const Extent& extent : entry->extents) {
    register_entry(*entry, extent.position);
  }
  write_entry_record(*entry);
  used_bytes_ += entry->get_charge();
  copy.used_bytes += entry->get_charge();
  copy.header.last_index = std::max(copy.header.last_index, entry->fields.index);
  copy.end_position = segments_.get_end_position();
  if (entry->is_corrupt) {
    mark_corrupt(*entry);
  }
  archive_committed_entry(*entry);
  copy.insert(std::move(entry));
}

void LogStore::attach_payload(Entry& entry, Entry& payload) {
  EAGERPIPE_CHECK(payload.fields.payload_bytes == entry.fields.payload_bytes);
  PartitionCopy& copy = partitions_[entry.fields.partition];
  copy.mark_present(entry);
  entry.payload_id = payload.payload_id;
  entry.extents = payload.extents;
  payload.extents.clear();
  for (const Extent& extent : entry.extents) {
    register_entry(entry, extent.position);
  }
  compactor_->invalidate_plan();
  // Recovery keeps the later record of an index, and the earlier one stays in the log until this one is durable.
  write_entry_record(entry);
  entry.is_archived = false;
  archive_committed_entry(entry);
  used_bytes_ += get_payload_charge(entry.fields.payload_bytes);
  copy.used_bytes += get_payload_charge(entry.fields.payload_bytes);
  copy.end_position = segments_.get_end_position();
}

void LogStore::register_entry(const Entry& entry, LogPosition position) {
  segments_.get_segment(get_sequence(position)).entry_ids.add({entry.fields.partition, entry.fields.index});
}

void LogStore::remove_live_bytes(LogPosition position, size_t size) {
  Segment& segment = segments_.get_segment(get_sequence(position));
  EAGERPIPE_CHECK(size <= segment.live_bytes);
  segment.live_bytes -= size;
  if (segment.live_bytes == 0) {
    segment.entry_ids = {};
  }
}

void LogStore::discard_extents(Entry& entry) {
  for (const Extent& extent : entry.extents) {
    remove_live_bytes(extent.position, extent.size);
  }
  entry.extents.clear();
}

void LogStore::discard_entry(EntryPointer entry) {
  archive_entry(*entry);
  discard_extents(*entry);
  remove_live_bytes(entry->record_position, get_record_bytes(*entry));
  used_bytes_ -= entry->get_charge();
  partitions_[entry->fields.partition].used_bytes -= entry->get_charge();
  entry->is_live = false;
  if (entry.use_count() == 1 && spare_entries_.size() < kMaxSpareEntryCount) {
    spare_entries_.push_back(std::move(entry));
  }
}

EntryPointer LogStore::create_entry() {
  if (spare_entries_.empty()) {
    return std::make_shared<Entry>();
  }
  EntryPointer entry = std::move(spare_entries_.back());
  spare_entries_.pop_back();
  if (!spare_entries_.empty()) {
    prefetch_bytes(spare_entries_.back().get(), sizeof(Entry));
  }
  std::destroy_at(entry.get());
  std::construct_at(entry.get());
  return entry;
}

void LogStore::mark_corrupt(Entry& entry) {
  discard_extents(entry);
  entry.is_corrupt = true;
  if (entry.record_position != 0) {
    spdlog::error("entry {} of partition {} fails its checksum", entry.fields.index, entry.fields.partition);
    partitions_[entry.fields.partition].mark_corrupt(entry);
    write_partition_record(entry.fields.partition);
  }
}

PayloadWriter::PayloadWriter(LogStore& store)
    : store_(store), entry_(store.create_entry()), writer_index_(store.writers_.size()) {
  store_.writers_.push_back(this);
  store_.used_bytes_ += kEntryReservationBytes;
}

PayloadWriter::~PayloadWriter() {
  if (entry_) {
    store_.discard_extents(*entry_);
    entry_->is_live = false;
    store_.used_bytes_ -= kEntryReservationBytes + get_payload_charge(reserved_bytes_);
  }
  store_.writers_[writer_index_] = store_.writers_.back();
  store_.writers_[writer_index_]->writer_index_ = writer_index_;
  store_.writers_.pop_back();
}

void PayloadWriter::reserve_space(uint64_t size) {
  EAGERPIPE_CHECK(can_grow(size));
  store_.used_bytes_ += get_payload_charge(reserved_bytes_ + size) - get_payload_charge(reserved_bytes_);
  reserved_bytes_ += size;
}

void PayloadWriter::append(Slice data, bool is_last) {
  EAGERPIPE_CHECK(data.size() <= get_unused_bytes());
  const size_t max_size = std::min(kMaxFragmentBytes, store_.segments_.get_segment_bytes() / kMinFragmentsPerSegment);
  while (gathered_.size() + data.size() >= (is_last ? 1 : kMinFragmentBytes)) {
    write_fragment(data.take_prefix(std::min(data.size(), max_size - gathered_.size())));
  }
  if (!data.empty()) {
    const size_t gathered_bytes = gathered_.size();
    gathered_crc_ = combine_crc32c(gathered_crc_, data.get_checksum(), data.size());
    gathered_.resize(gathered_bytes + data.size());
    std::copy_n(data.data(), data.size(), gathered_.data() + gathered_bytes);
  }
}

Entry& PayloadWriter::close_payload() {
  if (!gathered_.empty()) {
    write_fragment({});
  }
  return *entry_;
}

EntryPointer PayloadWriter::finish() {
  EAGERPIPE_CHECK(gathered_.empty() && entry_->fields.index > 0);
  store_.used_bytes_ -= kEntryReservationBytes + get_payload_charge(reserved_bytes_);
  store_.insert_entry(entry_);
  return std::move(entry_);
}

bool PayloadWriter::supply_payload(const EntryPointer& entry) {
  if (!entry || !entry->is_live || !entry->is_absent || is_corrupt()) {
    return false;
  }
  store_.attach_payload(*entry, close_payload());
  store_.used_bytes_ -= kEntryReservationBytes + get_payload_charge(reserved_bytes_);
  std::exchange(entry_, nullptr)->is_live = false;
  return true;
}

void PayloadWriter::write_fragment(const Slice& data) {
  Entry& entry = *entry_;
  const auto size = static_cast<uint32_t>(gathered_.size() + data.size());
  if (!entry.is_corrupt) {
    if (entry.extents.empty()) {
      entry.payload_id = store_.segments_.get_end_position();
    }
    const uint32_t crc = combine_crc32c(gathered_crc_, data.get_checksum(), data.size());
    const FragmentRecord record{entry.payload_id, entry.fields.payload_bytes, size, crc};
    entry.extents.push_back(store_.write_fragment(entry, record, gathered_, data));
  }
  entry.fields.payload_bytes += size;
  gathered_.clear();
  gathered_crc_ = 0;
}

}  // namespace eagerpipe
