#include "storage/recovery.h"

#include <algorithm>
#include <map>
#include <set>

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "base/error.h"
#include "storage/damage_tracker.h"

namespace eagerpipe {
namespace {

/// A file holds at most one record beyond the segment size.
constexpr size_t kMaxFileBytes = kMaxSegmentBytes + 2 * kMaxFragmentBytes;
constexpr size_t kHeaderBytes = 4096;

struct SegmentFile {
  FileId file = 0;
  BatchRecord header;
  SegmentLabel label;
};

struct Fragment {
  Extent extent;
  bool is_damaged = false;
};

bool is_zero(ByteView bytes) {
  return std::ranges::all_of(bytes, [](uint8_t byte) { return byte == 0; });
}

/// An outage of the device may end, but a log that continues without its files gives them up for good.
[[noreturn]] void refuse_unreadable_log(std::error_code error) {
  throw Error(ExitCode::kFailure,
              fmt::format("cannot read the log in node.data_directory: {}. The log is unchanged. Repair the disk and "
                          "start the node again, or start it on an empty directory",
                          error.message()));
}

class LogScanner {
 public:
  LogScanner(Disk& disk, const LogOwner& owner) : disk_(disk), owner_(owner) {}

  RecoveredLog scan() && {
    identify_files();
    if (!segments_.empty()) {
      scan_segments();
      for (PartitionCopy& partition : log_.partitions) {
        partition.logged_header = partition.header;
      }
      add_gaps_of_missing_entries();
      complete_retention();
      scan_retained_segments();
    }
    if (const uint64_t last_sequence = segments_.empty() ? 0 : segments_.rbegin()->first;
        max_unverified_sequence_ > last_sequence || header_error_) {
      record_damaged_segment(last_sequence);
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
    return std::move(log_);
  }

 private:
  void identify_files() {
    std::vector<FileId> files = disk_.list_files();
    log_.has_loss_marker = std::erase(files, kLossMarkerFile) > 0;
    // The labels come first, because any of them may exclude any file.
    std::map<FileId, FileContent> prefixes;
    for (const FileId file : files) {
      apply_label((prefixes[file] = disk_.load_file(file, kHeaderBytes)).bytes);
      log_.layout.next_file = std::max(log_.layout.next_file, file + 1);
    }
    std::vector<FileId>& excluded_files = log_.layout.label.excluded_files;
    for (const auto& [file, prefix] : prefixes) {
      if (excluded_files_.contains(file)) {
        excluded_files.push_back(file);
      } else {
        identify_file(file, prefix);
      }
    }
    if ((header_error_ == std::errc::io_error && !has_readable_bytes_) ||
        excluded_files.size() > SegmentLabel::kMaxExcludedFileCount) {
      refuse_unreadable_log(header_error_);
    }
  }

  /// The segment's header has been readable, so a failure of every page is an outage and no bad sector.
  FileContent load_segment(FileId file, size_t max_size) {
    FileContent content = disk_.load_file(file, max_size);
    if (content.failure.error && content.failure.byte_count == content.bytes.size()) {
      refuse_unreadable_log(content.failure.error);
    }
    return content;
  }

  void apply_label(ByteView prefix) {
    const auto header = parse_segment_header(prefix);
    const SegmentLabel label = header ? parse_segment_label(prefix, header->salt) : SegmentLabel{};
    if (label.identity.is_known()) {
      owner_.verify_identity(label.identity);
      log_.layout.label.identity = label.identity;
    }
    for (const FileId file : label.excluded_files) {
      excluded_files_.insert(file);
      log_.layout.next_file = std::max(log_.layout.next_file, file + 1);
    }
  }

  /// The newest segment must not pass for a free file, because nothing else would show that it is missing.
  void identify_file(FileId file, FileContent content) {
    if (content.failure.error || (!parse_segment_header(content.bytes) && !is_zero(content.bytes))) {
      content = disk_.load_file(file, kMaxFileBytes);
    }
    has_readable_bytes_ |= content.failure.byte_count < content.bytes.size();
    std::optional<BatchRecord> header = parse_segment_header(content.bytes);
    if (header) {
      // The first read may have failed.
      apply_label(content.bytes);
    } else {
      const RepeatedHeader repeated = find_repeated_segment_header(content.bytes);
      max_unverified_sequence_ = std::max(max_unverified_sequence_, repeated.max_unverified_sequence);
      header = repeated.header;
    }
    if (header) {
      const SegmentFile segment{file, *header, parse_segment_label(content.bytes, header->salt)};
      if (!segments_.try_emplace(header->sequence, segment).second) {
        max_repeated_sequence_ = std::max(max_repeated_sequence_, header->sequence);
        log_.layout.label.excluded_files.push_back(file);
      }
    } else if (content.failure.error) {
      header_error_ = content.failure.error;
      log_.layout.label.excluded_files.push_back(file);
    } else {
      log_.layout.free_files.push_back(file);
    }
  }

  /// Files of two histories, such as those of a backup among later ones, do not add up to one log.
  void verify_segment_chain() {
    if (max_repeated_sequence_ >= log_.layout.head_sequence) {
      record_damaged_segment(max_repeated_sequence_);
    }
    for (const auto& [sequence, segment] : segments_) {
      const auto previous = segments_.find(sequence - 1);
      if (sequence >= log_.layout.head_sequence && previous != segments_.end() && segment.label.previous_salt != 0 &&
          segment.label.previous_salt != previous->second.header.salt) {
        record_damaged_segment(sequence);
      }
    }
  }

  void scan_segments() {
    const auto& [last_sequence, last] = *segments_.rbegin();
    log_.layout.label.previous_salt = last.header.salt;
    log_.layout.label.limit_bytes = last.label.limit_bytes;
    const auto [last_bytes, failure] = load_segment(last.file, kMaxFileBytes);
    size_t last_batch_offset = 0;
    for (size_t offset = 0; offset < last_bytes.size();
         offset = find_next_batch(last_bytes, last.header.salt, offset)) {
      last_batch_offset = offset;
    }
    // Unreadable pages are no torn write, and may hide later batches.
    if (failure.end_offset > last_batch_offset) {
      record_damaged_segment(last_sequence);
    }
    const BatchRecord last_batch = parse_segment_header(last_bytes, last_batch_offset).value_or(last.header);
    auto segment = segments_.lower_bound(std::min(last_batch.head_sequence, last_sequence));
    log_.layout.head_sequence = segment->first;
    if (segment->first != last_batch.head_sequence) {
      record_damaged_segment(segment->first);
    }
    verify_segment_chain();
    for (; segment->first != last_sequence; ++segment) {
      scan_sealed_segment(segment->second, std::next(segment)->second.header);
    }
    log_.layout.files.emplace_back(last.file);
    log_.layout.segment_sizes.push_back(scan_segment(last.header, last_bytes, last_batch_offset));
  }

  void add_gaps_of_missing_entries() {
    log_.has_lost_records |= damage_.has_unknown_loss();
    for (const auto& [entry, epoch] : damage_.get_missing_entries()) {
      const auto [partition, index] = entry;
      CopyHeader& header = get_partition(partition).header;
      header.gap = header.gap.unite({index, index, epoch});
      header.last_index = std::max(header.last_index, index);
    }
  }

  /// A crash may have come between a retention record and the batch that moves the head past that segment.
  void complete_retention() {
    SegmentLayout& layout = log_.layout;
    for (; layout.files.size() > 1 && layout.retained_segments.contains(layout.head_sequence); ++layout.head_sequence) {
      layout.files.pop_front();
      layout.segment_sizes.pop_front();
    }
    layout.retained_segments.erase(layout.retained_segments.lower_bound(layout.head_sequence),
                                   layout.retained_segments.end());
  }

  /// The other segments before the head are free. It goes backwards, because a later copy of a fragment wins.
  void scan_retained_segments() {
    SegmentLayout& layout = log_.layout;
    for (auto found = std::reverse_iterator(segments_.lower_bound(layout.head_sequence)); found != segments_.rend();
         ++found) {
      const auto& [sequence, segment] = *found;
      if (log_.has_lost_records) {
        // Its retention record may be among them.
        layout.retained_segments.try_emplace(sequence, RetainedSegment{.size = disk_.get_file_size(segment.file)});
      }
      if (const auto retained = layout.retained_segments.find(sequence); retained != layout.retained_segments.end()) {
        retained->second.file = segment.file;
        scan_fragments(segment, std::min(retained->second.size, kMaxFileBytes));
      } else {
        layout.free_files.push_back(segment.file);
      }
    }
    for (const auto& [sequence, retained] : layout.retained_segments) {
      if (!retained.file) {
        record_lost_fragments(sequence);
      }
    }
  }

  void scan_fragments(const SegmentFile& segment, size_t size) {
    const BatchRecord& header = segment.header;
    const Bytes bytes = load_segment(segment.file, size).bytes;
    size_t offset = 0;
    size_t parsed_bytes = 0;
    while (offset < bytes.size()) {
      const auto record = parse_record(bytes, header.salt, offset);
      if (record && record->type == LogRecordType::kFragment) {
        if (const auto fragment = read_object<FragmentRecord>(record->body);
            !fragments_.contains({fragment.payload_id, fragment.payload_offset})) {
          add_fragment(fragment, make_position(header.sequence, offset), !record->is_payload_intact());
        }
      }
      parsed_bytes += record ? record->get_size() : 0;
      offset = record ? offset + record->get_size() : find_next_record(bytes, header.salt, offset);
    }
    if (parsed_bytes != size) {
      record_lost_fragments(header.sequence);
    }
  }

  void record_lost_fragments(uint64_t sequence) {
    has_lost_fragments_ = true;
    log_.damaged_sequence = std::max(log_.damaged_sequence, sequence);
  }

  void scan_sealed_segment(const SegmentFile& segment, const BatchRecord& next) {
    // Only damage leaves a gap, and only bytes that were never a log leave one this long.
    constexpr uint64_t kMaxGapSegments = 1U << 16;
    const uint64_t gap = next.sequence - segment.header.sequence - 1;
    if (gap > kMaxGapSegments) {
      throw FormatError("the log's segment numbers jump from " + std::to_string(segment.header.sequence) + " to " +
                        std::to_string(next.sequence));
    }
    log_.layout.files.emplace_back(segment.file);
    log_.layout.files.resize(log_.layout.files.size() + gap);
    const size_t size = gap > 0 ? kMaxFileBytes : std::min<uint64_t>(next.previous_segment_bytes, kMaxFileBytes);
    log_.layout.segment_sizes.push_back(size);
    log_.layout.segment_sizes.resize(log_.layout.files.size());
    if (scan_segment(segment.header, load_segment(segment.file, size).bytes, size) != size) {
      record_damaged_segment(next.sequence - 1);
    }
  }

  /// Damage below `synced_bytes` is corruption; later damage is a torn write. Returns the end of the last record.
  size_t scan_segment(const BatchRecord& header, ByteView bytes, size_t synced_bytes) {
    size_t offset = 0;
    while (offset < bytes.size()) {
      const auto record = parse_record(bytes, header.salt, offset);
      const bool is_intact = record && record->is_payload_intact();
      if (!is_intact && offset >= synced_bytes) {
        break;
      }
      if (record) {
        apply_record(*record, make_position(header.sequence, offset), !is_intact);
        offset += record->get_size();
      } else {
        const size_t damaged_offset = std::exchange(offset, find_next_record(bytes, header.salt, offset));
        damage_.add_damage(make_position(header.sequence, damaged_offset), make_position(header.sequence, offset));
        record_lost_fragments(header.sequence);
      }
    }
    return offset;
  }

  void apply_record(const ParsedRecord& record, LogPosition position, bool is_payload_damaged) {
    switch (record.type) {
      case LogRecordType::kBatch:
      case LogRecordType::kPadding:
        break;
      case LogRecordType::kSummary:
        if (damage_.has_damage()) {
          damage_.apply_summary(decode<RecordSummary>(record.body));
        }
        break;
      case LogRecordType::kFragment:
        add_fragment(read_object<FragmentRecord>(record.body), position, is_payload_damaged);
        break;
      case LogRecordType::kEntry:
        add_entry(record.body, position);
        break;
      case LogRecordType::kPartition:
        set_header(record.body, position);
        break;
      case LogRecordType::kDrop: {
        const auto drop = read_object<DropRecord>(record.body);
        get_partition(drop.partition).remove_range(drop.first_index, drop.end_index, [](const EntryPointer&) {});
        // A dropped entry releases nothing.
        PartitionCopy::Entries& releasing_entries = releasing_entries_[drop.partition];
        releasing_entries.erase(releasing_entries.lower_bound(drop.first_index),
                                releasing_entries.lower_bound(std::max(drop.first_index, drop.end_index)));
        damage_.forget_entries(drop.partition, drop.first_index, drop.end_index);
        break;
      }
      case LogRecordType::kRetention:
        if (const auto retention = read_object<RetentionRecord>(record.body); retention.size > 0) {
          log_.layout.retained_segments[retention.sequence] = {.size = retention.size, .record_position = position};
        } else {
          log_.layout.retained_segments.erase(retention.sequence);
        }
        break;
      default:
        throw FormatError("a log record has the unknown type " + std::to_string(static_cast<int>(record.type)));
    }
  }

  void set_header(ByteView body, LogPosition position) {
    const auto record = read_object<PartitionRecord>(body);
    IndexGap gap = record.has_holes != 0 ? IndexGap::make_unbounded() : IndexGap{};
    if (body.size() >= sizeof record + sizeof(SegmentGapRecord)) {
      const auto stored = read_object<SegmentGapRecord>(body.subspan(sizeof record));
      gap = {stored.first_index, stored.last_index, static_cast<uint32_t>(stored.last_epoch)};
    }
    PartitionCopy& partition = get_partition(record.partition);
    partition.header = {record.epoch, gap, record.last_index, record.committed_index};
    for (size_t offset = sizeof record + sizeof(SegmentGapRecord); offset < body.size(); offset += sizeof(Branch)) {
      partition.header.branches.push_back(read_object<Branch>(body.subspan(offset)));
    }
    partition.record_position = position;
    partition.has_logged_holes = record.has_holes != 0;
  }

  void add_fragment(const FragmentRecord& record, LogPosition position, bool is_damaged) {
    const LogPosition payload_position = position + sizeof(RecordPrefix) + sizeof record;
    log_.damaged_sequence = std::max(log_.damaged_sequence, is_damaged ? get_sequence(position) : 0);
    fragments_[{record.payload_id, record.payload_offset}] = {
        {payload_position, record.payload_offset, record.size, record.crc}, is_damaged};
  }

  void add_entry(ByteView body, LogPosition position) {
    const auto record = read_object<EntryRecord>(body);
    auto entry = std::make_shared<Entry>();
    entry->parse_descriptor(body.subspan(sizeof record));
    entry->payload_id = record.payload_id;
    entry->is_absent = record.payload_id == EntryRecord::kAbsentPayloadId;
    entry->record_position = position;
    PartitionCopy& partition = get_partition(entry->fields.partition);
    const EntryIndex index = entry->fields.index;
    partition.header.last_index = std::max(partition.header.last_index, index);
    partition.header.committed_index = std::max(partition.header.committed_index, record.committed_index);
    if (index == UINT64_MAX) {
      throw FormatError("a log entry has the index " + std::to_string(index));
    }
    partition.remove_range(index, index + 1, [](const EntryPointer&) {});
    damage_.forget_entries(entry->fields.partition, index, index + 1);
    PartitionCopy::Entries& releasing_entries = releasing_entries_[entry->fields.partition];
    if (entry->fields.release_count > 0) {
      releasing_entries[index] = entry;
    }
    partition.insert(std::move(entry));
    apply_logged_commit(partition, releasing_entries);
  }

  /// This keeps the scan's memory near that of the running log. After a lost drop record, the committed index may cover
  /// an entry that was never committed.
  void apply_logged_commit(PartitionCopy& partition, PartitionCopy::Entries& releasing_entries) const {
    while (!log_.has_lost_records && !damage_.has_damage() && !releasing_entries.empty() &&
           releasing_entries.begin()->first <= partition.header.committed_index) {
      partition.apply_releases(*releasing_entries.begin()->second, [](const EntryPointer&) {});
      releasing_entries.erase(releasing_entries.begin());
    }
  }

  /// A copy of an entry can follow the entry that releases it, so releases are applied again after the scan.
  static void apply_committed_releases(PartitionCopy& partition) {
    std::vector<EntryPointer> releasing_entries;
    for (const auto& [index, entry] : partition.get_entries()) {
      if (index <= partition.header.committed_index && entry->fields.release_count > 0) {
        releasing_entries.push_back(entry);
      }
    }
    for (const EntryPointer& entry : releasing_entries) {
      partition.apply_releases(*entry, [](const EntryPointer&) {});
    }
  }

  void attach_payloads(PartitionCopy& partition) {
    std::vector<EntryIndex> reclaimed_indexes;
    for (const auto& [index, entry] : partition.get_entries()) {
      const auto [payload_bytes, is_damaged] = attach_extents(*entry);
      if (entry->is_absent || payload_bytes == entry->fields.payload_bytes) {
        continue;
      }
      if (is_damaged || log_.has_lost_records || has_lost_fragments_ || partition.has_logged_holes ||
          index > partition.header.committed_index) {
        entry->extents.clear();
        partition.mark_corrupt(*entry);
      } else {
        // Only a released entry loses fragments with its segment. The entry that released it is gone too.
        reclaimed_indexes.push_back(index);
      }
    }
    for (const EntryIndex index : reclaimed_indexes) {
      partition.remove_range(index, index + 1, [](const EntryPointer&) {});
    }
  }

  /// Returns the size of the payload's intact prefix, and whether a damaged fragment ends it.
  std::pair<uint64_t, bool> attach_extents(Entry& entry) const {
    uint64_t offset = 0;
    while (!entry.is_absent && offset < entry.fields.payload_bytes) {
      const auto fragment = fragments_.find({entry.payload_id, static_cast<uint32_t>(offset)});
      if (fragment == fragments_.end() || fragment->second.is_damaged) {
        return {offset, fragment != fragments_.end()};
      }
      entry.extents.push_back(fragment->second.extent);
      offset += fragment->second.extent.size;
    }
    return {offset, false};
  }

  PartitionCopy& get_partition(PartitionId partition) {
    log_.partitions.resize(std::max<size_t>(log_.partitions.size(), partition + 1));
    return log_.partitions[partition];
  }

  void record_damaged_segment(uint64_t sequence) {
    log_.has_lost_records = true;
    log_.damaged_sequence = std::max(log_.damaged_sequence, sequence);
  }

  Disk& disk_;
  const LogOwner& owner_;
  RecoveredLog log_;
  std::map<uint64_t, SegmentFile> segments_;
  uint64_t max_unverified_sequence_ = 0;
  /// The highest segment number that two files have.
  uint64_t max_repeated_sequence_ = 0;
  /// Those of all labels.
  std::set<FileId> excluded_files_;
  /// Why a file that may be the newest segment cannot be identified.
  std::error_code header_error_;
  bool has_readable_bytes_ = false;
  DamageTracker damage_;
  /// A record is damaged, or a retained segment is missing.
  bool has_lost_fragments_ = false;
  /// By payload identifier and offset.
  absl::flat_hash_map<std::pair<uint64_t, uint32_t>, Fragment> fragments_;
  /// By partition and index, the entries with releases that are not yet applied.
  std::map<PartitionId, PartitionCopy::Entries> releasing_entries_;
};

}  // namespace

RecoveredLog recover_log(Disk& disk, const LogOwner& owner) {
  try {
    return LogScanner(disk, owner).scan();
  } catch (const FormatError& error) {
    throw Error(ExitCode::kFailure,
                std::string("the log has valid checksums but was not written by this program: ") + error.what());
  }
}

}  // namespace eagerpipe
