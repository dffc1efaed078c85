#include "storage/recovery.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/error.h"
#include "storage/record_replayer.h"
#include "storage/segment_index.h"

namespace eagerpipe {
namespace {

/// A file holds at most one record beyond the segment size.
constexpr size_t kMaxFileBytes = kMaxSegmentBytes + 2 * kMaxFragmentBytes;
constexpr size_t kHeaderBytes = 4096;

struct SegmentFile {
  FileId file = 0;
  BatchRecord header;
  SegmentLabel label;
  /// False if `header` comes from a later batch record.
  bool is_first_record_intact = false;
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
  LogScanner(Disk& disk, const LogOwner& owner, uint64_t verified_bytes, bool may_load_snapshot)
      : disk_(disk),
        owner_(owner),
        verified_bytes_(verified_bytes),
        may_load_snapshot_(may_load_snapshot),
        replayer_(log_, owner),
        indexes_(disk) {}

  RecoveredLog scan() && {
    identify_files();
    if (!segments_.empty()) {
      scan_segments();
      replayer_.complete_records();
      complete_retention();
      scan_retained_segments();
    }
    if (const uint64_t last_sequence = segments_.empty() ? 0 : segments_.rbegin()->first;
        max_unverified_sequence_ > last_sequence || header_error_) {
      record_damaged_segment(last_sequence);
    }
    replayer_.complete_partitions();
    return std::move(log_);
  }

 private:
  void identify_files() {
    std::vector<FileId> files = disk_.list_files();
    log_.has_loss_marker = std::erase(files, kLossMarkerFile) > 0;
    for (const FileId file : files) {
      disk_.prefetch_range(file, 0, kHeaderBytes);
    }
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
    const bool is_first_record_intact = header.has_value();
    if (is_first_record_intact) {
      // The first read may have failed.
      apply_label(content.bytes);
    } else {
      const RepeatedHeader repeated = find_repeated_segment_header(content.bytes);
      max_unverified_sequence_ = std::max(max_unverified_sequence_, repeated.max_unverified_sequence);
      header = repeated.header;
    }
    if (header) {
      const SegmentFile segment{file, *header, parse_segment_label(content.bytes, header->salt),
                                is_first_record_intact};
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
    log_.layout.label.erased_version = last.label.erased_version;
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
    // The last segment has no index, so it takes its share of `verified_bytes_` even if that is too small.
    verified_bytes_ -= std::min<uint64_t>(verified_bytes_, last_batch_offset);
    uint64_t first_verified_sequence = last_sequence;
    for (auto later = std::prev(segments_.end());
         later != segment && take_verified_bytes(later->second.header.previous_segment_bytes); --later) {
      first_verified_sequence = std::prev(later)->first;
    }
    if (may_load_snapshot_ && last.label.snapshot.first_sequence >= segment->first &&
        first_verified_sequence > segment->first) {
      log_.layout.label.snapshot = last.label.snapshot;
      for (; segment->first < std::min(last.label.snapshot.first_sequence, first_verified_sequence); ++segment) {
        skip_sealed_segment(segment->second, std::next(segment)->second);
      }
    }
    log_.first_replayed_sequence = segment->first;
    for (auto sealed = segment; sealed->first != last_sequence; ++sealed) {
      const SegmentFile& next = std::next(sealed)->second;
      request_index(sealed->second, get_index_location(sealed->second, next), sealed->first >= first_verified_sequence);
    }
    for (; segment->first != last_sequence; ++segment) {
      scan_sealed_segment(segment->second, std::next(segment)->second);
    }
    const size_t last_size = scan_segment(last.header, last_bytes, last_batch_offset);
    log_.layout.segments.push_back({.file = last.file, .size = last_size, .salt = last.header.salt});
  }

  /// Returns whether a segment of `size` bytes is verified. Calls go from the newest segment to the oldest.
  bool take_verified_bytes(uint64_t size) {
    const bool is_verified = size <= verified_bytes_;
    verified_bytes_ = is_verified ? verified_bytes_ - size : 0;
    return is_verified;
  }

  static IndexLocation get_index_location(const SegmentFile& segment, const SegmentFile& next) {
    return next.header.sequence == segment.header.sequence + 1 ? next.label.previous_index : IndexLocation{};
  }

  void request_index(const SegmentFile& segment, IndexLocation location, bool is_verified) {
    // A damaged label is a loss of records, which only a scan reports.
    const bool is_scanned = is_verified || !segment.is_first_record_intact;
    indexes_.add_segment(segment.file, segment.header.salt, is_scanned ? IndexLocation{} : location);
  }

  /// Reads the next requested index, which is that of segment `sequence`. Returns false if the segment needs a scan.
  bool read_index(uint64_t sequence, SegmentIndexReader::Visitor visitor,
                  std::optional<SegmentIndexReader::Visitor> first_visitor = std::nullopt) {
    const bool is_read = indexes_.read_next_index(visitor, first_visitor);
    log_.unverified_sequence = std::max(log_.unverified_sequence, is_read ? sequence : 0);
    return is_read;
  }

  /// A crash may have come between a retention record and the batch that moves the head past that segment.
  void complete_retention() {
    SegmentLayout& layout = log_.layout;
    for (; layout.segments.size() > 1 && layout.retained_segments.contains(layout.head_sequence);
         ++layout.head_sequence) {
      layout.segments.pop_front();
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
        layout.retained_segments.try_emplace(sequence, StoredSegment{.size = disk_.get_file_size(segment.file)});
      }
      if (const auto retained = layout.retained_segments.find(sequence); retained != layout.retained_segments.end()) {
        retained->second.file = segment.file;
        retained->second.salt = segment.header.salt;
        if (!log_.has_snapshot()) {
          request_index(segment, retained->second.index, take_verified_bytes(retained->second.size));
        }
      } else if (owner_.archive != nullptr) {
        layout.freed_segments.push_back({sequence, segment.header.salt, segment.file});
      } else {
        layout.free_files.push_back(segment.file);
      }
    }
    for (const auto& [sequence, retained] : std::views::reverse(layout.retained_segments)) {
      if (retained.file && log_.has_snapshot()) {
        skip_segment(segments_.at(sequence), retained.size);
      } else if (retained.file) {
        scan_retained_segment(segments_.at(sequence), std::min(retained.size, kMaxFileBytes));
      } else {
        replayer_.record_lost_fragments(sequence);
      }
    }
  }

  void scan_retained_segment(const SegmentFile& segment, size_t size) {
    const BatchRecord& header = segment.header;
    const auto apply_item = [&](size_t offset, const ParsedRecord& record) {
      replayer_.apply_retained_record(record, make_position(header.sequence, offset), false);
    };
    if (read_index(header.sequence, apply_item)) {
      return;
    }
    const Bytes bytes = load_segment(segment.file, size).bytes;
    size_t offset = 0;
    size_t parsed_bytes = 0;
    while (offset < bytes.size()) {
      const auto record = parse_record(bytes, header.salt, offset);
      if (record) {
        replayer_.apply_retained_record(*record, make_position(header.sequence, offset), !record->is_payload_intact());
      }
      parsed_bytes += record ? record->get_size() : 0;
      offset = record ? offset + record->get_size() : find_next_record(bytes, header.salt, offset);
    }
    if (parsed_bytes != size) {
      replayer_.record_lost_fragments(header.sequence);
    }
  }

  /// The snapshot has the entries of `segment`, so only the scrubber reads its `size` bytes.
  void skip_segment(const SegmentFile& segment, size_t size) {
    if (!segment.is_first_record_intact || disk_.get_file_size(segment.file) < size) {
      throw RecordReplayer::SnapshotRejected();
    }
    log_.unverified_sequence = std::max(log_.unverified_sequence, segment.header.sequence);
  }

  void skip_sealed_segment(const SegmentFile& segment, const SegmentFile& next) {
    if (next.header.sequence != segment.header.sequence + 1) {
      throw RecordReplayer::SnapshotRejected();
    }
    const size_t size = next.header.previous_segment_bytes;
    skip_segment(segment, size);
    log_.layout.segments.push_back(
        {.file = segment.file, .size = size, .index = get_index_location(segment, next), .salt = segment.header.salt});
  }

  /// Returns the size of the record and its payload if `item` of an index is a part of the loaded snapshot, or else 0.
  size_t get_part_bytes(const ParsedRecord& item, LogPosition position) const {
    const bool is_part = item.type == LogRecordType::kSnapshot && log_.layout.label.snapshot.contains(position);
    return is_part ? item.get_size() + read_object<SnapshotRecord>(item.body).size : 0;
  }

  void apply_index_item(const SegmentFile& segment, size_t offset, const ParsedRecord& item) {
    const LogPosition position = make_position(segment.header.sequence, offset);
    const size_t part_bytes = get_part_bytes(item, position);
    if (part_bytes == 0) {
      return replayer_.apply_record(item, position, false);
    }
    const Bytes bytes = disk_.load_range(segment.file, offset, part_bytes).bytes;
    const auto part = parse_leading_record(bytes, segment.header.salt, offset);
    if (!part || !part->is_payload_intact()) {
      throw RecordReplayer::SnapshotRejected();
    }
    replayer_.apply_record(*part, position, false);
  }

  void scan_sealed_segment(const SegmentFile& segment, const SegmentFile& next) {
    // Only damage leaves a gap, and only bytes that were never a log leave one this long.
    constexpr uint64_t kMaxGapSegments = 1U << 16;
    const uint64_t sequence = segment.header.sequence;
    const uint64_t gap = next.header.sequence - sequence - 1;
    if (gap > kMaxGapSegments) {
      throw FormatError(fmt::format("the log's segment numbers jump from {} to {}", sequence, next.header.sequence));
    }
    const size_t size = gap > 0 ? kMaxFileBytes : std::min<uint64_t>(next.header.previous_segment_bytes, kMaxFileBytes);
    log_.layout.segments.push_back(
        {.file = segment.file, .size = size, .index = get_index_location(segment, next), .salt = segment.header.salt});
    log_.layout.segments.resize(log_.layout.segments.size() + gap);
    const auto apply_item = [&](size_t offset, const ParsedRecord& item) { apply_index_item(segment, offset, item); };
    const auto prefetch_part = [&](size_t offset, const ParsedRecord& item) {
      if (const size_t part_bytes = get_part_bytes(item, make_position(sequence, offset))) {
        disk_.prefetch_range(segment.file, offset, part_bytes);
      }
    };
    if (replayer_.needs_summary()) {
      indexes_.skip_next_index();
    } else if (read_index(sequence, apply_item, prefetch_part)) {
      return;
    }
    if (scan_segment(segment.header, load_segment(segment.file, size).bytes, size) != size) {
      record_damaged_segment(next.header.sequence - 1);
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
        replayer_.apply_record(*record, make_position(header.sequence, offset), !is_intact);
        offset += record->get_size();
      } else {
        const size_t damaged_offset = std::exchange(offset, find_next_record(bytes, header.salt, offset));
        replayer_.add_damage(make_position(header.sequence, damaged_offset), make_position(header.sequence, offset));
      }
    }
    return offset;
  }

  void record_damaged_segment(uint64_t sequence) {
    log_.has_lost_records = true;
    log_.add_damaged_segment(sequence);
  }

  Disk& disk_;
  const LogOwner& owner_;
  /// What remains for segments that have an index.
  uint64_t verified_bytes_;
  const bool may_load_snapshot_;
  RecoveredLog log_;
  RecordReplayer replayer_;
  SegmentIndexReader indexes_;
  std::map<uint64_t, SegmentFile> segments_;
  uint64_t max_unverified_sequence_ = 0;
  /// The highest segment number that two files have.
  uint64_t max_repeated_sequence_ = 0;
  /// Those of all labels.
  std::set<FileId> excluded_files_;
  /// Why a file that may be the newest segment cannot be identified.
  std::error_code header_error_;
  bool has_readable_bytes_ = false;
};

}  // namespace

RecoveredLog recover_log(Disk& disk, const LogOwner& owner, uint64_t verified_bytes) {
  try {
    try {
      // An archive needs the records of the released entries too.
      return LogScanner(disk, owner, verified_bytes, owner.archive == nullptr).scan();
    } catch (const RecordReplayer::SnapshotRejected&) {
      spdlog::warn("the log is damaged or does not match its snapshot; all of its records are replayed");
      return LogScanner(disk, owner, verified_bytes, false).scan();
    }
  } catch (const FormatError& error) {
    throw Error(ExitCode::kFailure,
                std::string("the log has valid checksums but was not written by this program: ") + error.what());
  }
}

}  // namespace eagerpipe
