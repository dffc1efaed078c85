#include "tap/file_merger.h"

#include "tap/live_input.h"

namespace eagerpipe {
namespace {

using File = DirectoryIndex::File;

/// Each interleaved file has a descriptor and a read buffer. A turn also looks at only so many earlier files.
constexpr size_t kMaxMergedFileCount = 64;

/// Packet times are untrusted, so the sum saturates.
int64_t add_max_difference(int64_t time_ns) {
  return std::min(time_ns, INT64_MAX - kMaxPacketTimeDifference.count()) + kMaxPacketTimeDifference.count();
}

}  // namespace

void FileMerger::set_files(const std::vector<uint64_t>& file_ids) {
  next_times_.clear();
  for (const uint64_t file_id : file_ids) {
    if (const File* const file = index_.find_file(file_id); file != nullptr && file->times) {
      next_times_.emplace(file->times->next_ns, file_id);
    }
  }
}

FileMerger::Turn FileMerger::plan_turn(File& file, ByteView block) {
  const uint64_t file_id = index_.get_record(file).file_id;
  if (!file.times || next_times_.erase({file.times->next_ns, file_id}) == 0) {
    return {block.size()};
  }
  // Most blocks overlap no file, so each is scanned only if another file is pending.
  const CaptureScanner& scanner = file.sender->get_scanner();
  CaptureScanner::TimeSplit split = next_times_.empty() ? CaptureScanner::TimeSplit{block.size(), scanner.get_time_ns()}
                                                        : scanner.split_after_time(block, INT64_MAX);
  Turn turn{block.size()};
  auto entry = next_times_.lower_bound({std::max(file.times->next_ns, file.times->first_ns), 0});
  for (size_t count = 0; count < kMaxMergedFileCount && entry != next_times_.begin(); ++count) {
    --entry;
  }
  std::erase_if(paused_file_ids_, [&](uint64_t id) {
    const File* const paused = index_.find_file(id);
    return id == file_id || paused == nullptr || !paused->is_pending;
  });
  while (entry != next_times_.end() && add_max_difference(entry->first) < split.time_ns) {
    File* const other = index_.find_file(entry->second);
    if (other == nullptr || !other->is_pending || !other->times || other->times->next_ns != entry->first) {
      entry = next_times_.erase(entry);
    } else if ((paused_file_ids_.size() < kMaxMergedFileCount || paused_file_ids_.contains(entry->second)) &&
               have_overlap(file, *other)) {
      paused_file_ids_.insert(file_id);
      split = scanner.split_after_time(block, add_max_difference(entry->first));
      turn = {split.byte_count, entry->second};
      break;
    } else if (!ends_after(file, add_max_difference(file.times->first_ns))) {
      break;
    } else {
      ++entry;
    }
  }
  file.times->next_ns = split.time_ns;
  next_times_.emplace(split.time_ns, file_id);
  return turn;
}

bool FileMerger::have_overlap(File& file, File& other) {
  const int64_t min_end_time_ns = add_max_difference(std::max(file.times->first_ns, other.times->first_ns));
  // A copy has the same packets, which only one of the two files sends.
  return index_.get_record(file).seen.get_key() != index_.get_record(other).seen.get_key() &&
         ends_after(file, min_end_time_ns) && ends_after(other, min_end_time_ns);
}

bool FileMerger::ends_after(File& file, int64_t time_ns) {
  DirectoryIndex::PacketTimes& times = *file.times;
  if (times.last_ns <= time_ns && std::exchange(times.measured_bytes, file.status.size) != file.status.size) {
    try {
      if (const std::unique_ptr<CaptureFile> reader = index_.open_reader(file, read_bytes_)) {
        reader->skip_records(UINT64_MAX, file.status.size);
        times.last_ns = reader->get_scanner().get_time_ns();
      }
    } catch (const FileReadError&) {  // The file's own turn reports it.
    }
  }
  return times.last_ns > time_ns;
}

}  // namespace eagerpipe
