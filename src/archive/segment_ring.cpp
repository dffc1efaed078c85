#include "archive/segment_ring.h"

#include <algorithm>
#include <map>

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/error.h"

namespace eagerpipe {

std::string SegmentRing::format_name(uint64_t number, uint64_t segment_id, uint64_t sequence) {
  return fmt::format("{}packets-{:010}-{}-{}", kArchivePrefix, number, segment_id, sequence);
}

void SegmentRing::load(const std::vector<ArchiveFileStatus>& files) {
  std::map<uint64_t, RingFile> sorted_files;
  for (const ArchiveFileStatus& status : files) {
    const std::vector<std::string> fields = absl::StrSplit(status.name, '-');
    uint64_t number = 0;
    RingFile file{.status = status};
    if (fields.size() == 4 && absl::SimpleAtoi(fields[1], &number) && absl::SimpleAtoi(fields[2], &file.segment_id) &&
        absl::SimpleAtoi(fields[3], &file.sequence) &&
        status.name == format_name(number, file.segment_id, file.sequence)) {
      sorted_files[number] = std::move(file);
    }
  }
  for (auto& [number, file] : sorted_files) {
    next_number_ = number + 1;
    push_file(std::move(file));
  }
}

void SegmentRing::add_log_segment(const SegmentIdentity& segment) {
  const std::lock_guard lock(name_mutex_);
  names_[segment.salt] = format_file_name(segment.file);
}

void SegmentRing::remove_log_segment(const SegmentIdentity& segment) {
  const std::lock_guard lock(name_mutex_);
  if (const auto name = names_.find(segment.salt); name != names_.end() && !name->second.starts_with(kArchivePrefix)) {
    names_.erase(name);
  }
}

void SegmentRing::archive_segment(const SegmentIdentity& segment) {
  RingFile file{segment.salt, segment.sequence, files_.get_status(format_file_name(segment.file))};
  file.status.name = format_name(next_number_++, segment.salt, segment.sequence);
  const std::lock_guard lock(rename_mutex_);
  files_.rename(format_file_name(segment.file), file.status.name);
  push_file(std::move(file));
}

void SegmentRing::import_segment(uint64_t segment_id, ByteView bytes) {
  const std::string name = format_name(next_number_++, segment_id, kImportedSequence);
  try {
    files_.write(name, 0, bytes);
  } catch (const Error&) {
    files_.remove(name);
    throw;
  }
  push_file({segment_id, kImportedSequence, files_.get_status(name)});
}

void SegmentRing::remove_oldest_file() {
  files_.remove(pop_file().status.name);
}

bool SegmentRing::recycle_oldest_file(const SegmentIdentity& segment) {
  const RingFile file = pop_file();
  // A later sequence is of an earlier log, and a start would take a record of it for a sign of a lost segment.
  if (file.sequence > segment.sequence || (!ring_.empty() && file.status.size > 2 * ring_.back().status.size)) {
    files_.remove(file.status.name);
    return false;
  }
  // A start takes a file for free if its first page is zero.
  files_.write(file.status.name, 0, Bytes(4096));
  files_.rename(file.status.name, format_file_name(segment.file));
  return true;
}

void SegmentRing::push_file(RingFile file) {
  file_bytes_ += file.status.size;
  const std::lock_guard lock(name_mutex_);
  names_[file.segment_id] = file.status.name;
  ring_.push_back(std::move(file));
}

SegmentRing::RingFile SegmentRing::pop_file() {
  RingFile file = std::move(ring_.front());
  ring_.pop_front();
  file_bytes_ -= file.status.size;
  const std::lock_guard lock(name_mutex_);
  // A log that was restored from a backup has the segment a second time.
  if (const auto name = names_.find(file.segment_id); name != names_.end() && name->second == file.status.name) {
    names_.erase(name);
  }
  return file;
}

std::optional<std::string> SegmentRing::find_name(uint64_t segment_id) const {
  const std::lock_guard lock(name_mutex_);
  const auto name = names_.find(segment_id);
  return name == names_.end() ? std::nullopt : std::optional(name->second);
}

void SegmentRing::visit_files(absl::FunctionRef<void(uint64_t, const std::string&)> visitor) const {
  for (const RingFile& file : ring_) {
    visitor(file.segment_id, file.status.name);
  }
}

std::optional<uint64_t> SegmentRing::find_segment_id(const std::string& name) const {
  const auto file =
      std::ranges::partition_point(ring_, [&](const RingFile& other) { return other.status.name < name; });
  return file == ring_.end() || file->status.name != name ? std::nullopt : std::optional(file->segment_id);
}

bool SegmentRing::is_in_log(uint64_t segment_id) const {
  const std::optional<std::string> name = find_name(segment_id);
  return name && !name->starts_with(kArchivePrefix);
}

void SegmentRing::zero_file_except(const std::string& name, std::vector<FileRange> retained_ranges) {
  const uint64_t file_bytes = files_.get_status(name).size;
  std::ranges::sort(retained_ranges, {}, &FileRange::offset);
  retained_ranges.push_back({file_bytes});
  std::vector<FileRange> gaps;
  for (uint64_t offset = 0; const FileRange& range : retained_ranges) {
    if (const uint64_t end_offset = std::min(range.offset, file_bytes); offset < end_offset) {
      gaps.push_back({offset, end_offset - offset});
    }
    offset = std::max(offset, range.offset + range.size);
  }
  files_.zero_ranges(name, gaps);
}

bool SegmentRing::contains(uint64_t segment_id) const {
  const std::lock_guard lock(name_mutex_);
  return names_.contains(segment_id);
}

void SegmentRing::read(uint64_t segment_id, std::span<const FileRead> reads) const {
  for (std::optional<std::string> name = find_name(segment_id); name;) {
    std::exception_ptr failure;
    try {
      files_.read(*name, reads);
    } catch (const Error&) {
      failure = std::current_exception();
      const std::lock_guard lock(rename_mutex_);
    }
    // The name may have passed to another file before it was opened.
    const std::optional<std::string> new_name = find_name(segment_id);
    if (new_name == name) {
      return failure ? std::rethrow_exception(failure) : void();
    }
    name = new_name;
  }
  throw Error(ExitCode::kUnavailable, "a segment has expired");
}

}  // namespace eagerpipe
