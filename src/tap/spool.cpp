// A segment is a file RUN-NUMBER.spool of records: a RecordPrefix, the encoded metadata, and the chunk's bytes.
#include "tap/spool.h"

#include <algorithm>
#include <cerrno>
#include <cinttypes>
#include <cstdio>

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/uio.h>

#include "base/error.h"
#include "base/files.h"
#include "base/hash.h"
#include "client/stream_checksum.h"
#include "eagerpipe/serialization.h"

namespace eagerpipe {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kFormatVersion = 1;
constexpr uint64_t kMaxSegmentBytes = 16U << 20;
/// Holds the last cursor after its run is deleted.
constexpr std::string_view kCursorFileName = "cursor-v1";

struct RecordPrefix {
  uint32_t format_version = kFormatVersion;
  uint32_t metadata_bytes = 0;
  uint32_t chunk_bytes = 0;
  uint32_t crc = 0;
};

struct Record {
  InputChunk chunk;
  FileCursor cursor;
  uint64_t size = 0;
};

template <class Archive, class Chunk, class Cursor>
void serialize_metadata(Archive&& archive, Chunk& chunk, Cursor& cursor) {
  archive(chunk.offset, chunk.prior_checksum, chunk.preamble, chunk.dropped_packet_count, chunk.time_ns, chunk.is_last,
          cursor);
}

FileDescriptor open_file(const fs::path& path, int flags) {
  FileDescriptor file(::open(path.c_str(), flags | O_CLOEXEC, 0600));
  check_file_operation(file.is_valid(), "open", path);
  return file;
}

FileCursor read_cursor(const fs::path& path) {
  try {
    return decode<FileCursor>(to_bytes(read_file(path)));
  } catch (const FormatError& error) {
    throw Error(ExitCode::kFailure,
                fmt::format("{} is corrupt: {}; delete it to send the directory from its first file", path.string(),
                            error.what()));
  }
}

/// Returns nothing if the record at `offset` is incomplete or corrupt. The file has `file_bytes`.
std::optional<Record> read_record(const fs::path& path, uint64_t offset, uint64_t file_bytes) {
  const FileDescriptor file = open_file(path, O_RDONLY);
  RecordPrefix prefix;
  if (::pread(file.get(), &prefix, sizeof prefix, offset) != sizeof prefix || prefix.format_version == 0) {
    return std::nullopt;
  }
  if (prefix.format_version != kFormatVersion && offset == 0) {
    throw Error(ExitCode::kFailure, fmt::format("{} has the unknown version {}", path.string(), prefix.format_version));
  }
  Record record{.size = sizeof prefix + uint64_t{prefix.metadata_bytes} + prefix.chunk_bytes};
  if (record.size > file_bytes - offset) {
    return std::nullopt;
  }
  Bytes metadata(prefix.metadata_bytes);
  record.chunk.bytes.resize(prefix.chunk_bytes);
  const std::array<iovec, 2> parts{
      {{metadata.data(), metadata.size()}, {record.chunk.bytes.data(), prefix.chunk_bytes}}};
  check_file_operation(::preadv(file.get(), parts.data(), parts.size(), offset + sizeof prefix) >= 0, "read", path);
  if (metadata.empty() || compute_crc32c(record.chunk.bytes, compute_crc32c(metadata)) != prefix.crc) {
    return std::nullopt;
  }
  serialize_metadata(ByteReader(metadata), record.chunk, record.cursor);
  return record;
}

}  // namespace

Spool::Spool(fs::path directory, uint64_t limit_bytes, bool is_resumable, std::function<void()> notify)
    : directory_(std::move(directory)), limit_bytes_(limit_bytes), notify_(std::move(notify)) {
  fs::create_directories(directory_);
  lock_ = lock_directory(directory_, LockMode::kFailIfLocked);
  if (!lock_.is_valid()) {
    check_file_operation(errno == EWOULDBLOCK, "lock", directory_);
    throw Error(ExitCode::kFailure,
                fmt::format("another process is sending this stream: the spool {} is locked", directory_.string()));
  }
  if (fs::exists(directory_ / kCursorFileName)) {
    last_cursor_ = read_cursor(directory_ / kCursorFileName);
  }
  recover_segments();
  recover_tail(is_resumable);
  start_.cursor = is_resumable ? last_cursor_ : FileCursor{};
  read_run_ = segments_.empty() ? write_run_ : segments_.front().run;
}

fs::path Spool::get_path(const Segment& segment) const {
  return directory_ / fmt::format("{}-{}.spool", segment.run, segment.number);
}

void Spool::recover_segments() {
  for (const fs::directory_entry& entry : fs::directory_iterator(directory_)) {
    Segment segment;
    if (std::sscanf(entry.path().filename().c_str(), "%" SCNu64 "-%" SCNu64, &segment.run, &segment.number) == 2 &&
        get_path(segment) == entry.path()) {
      segments_.push_back(segment);
    }
  }
  std::ranges::sort(segments_, {}, &Segment::number);
  for (Segment& segment : segments_) {
    segment.start = write_position_;
    segment.end = write_position_ += fs::file_size(get_path(segment));
    next_segment_number_ = segment.number + 1;
  }
}

void Spool::recover_tail(bool is_resumable) {
  for (; !segments_.empty(); segments_.pop_back()) {
    Segment& segment = segments_.back();
    const fs::path path = get_path(segment);
    std::optional<Record> last;
    write_position_ = segment.start;
    while (auto record = read_record(path, write_position_ - segment.start, segment.end - segment.start)) {
      write_position_ += record->size;
      last = std::move(record);
    }
    if (!last) {
      fs::remove(path);
      continue;
    }
    segment.end = write_position_;
    fs::resize_file(path, segment.end - segment.start);
    write_run_ = first_new_run_ = segment.run + 1;
    if (const InputChunk& chunk = last->chunk; !last->cursor.name.empty()) {
      last_cursor_ = last->cursor;
      if (is_resumable && !chunk.is_last) {
        write_run_ = segment.run;
        start_.offset = chunk.offset + chunk.bytes.size();
        start_.checksum = extend_stream_checksum(chunk.prior_checksum, chunk.offset, chunk.bytes);
      }
    }
    return;
  }
}

void Spool::append(const InputChunk& chunk, const FileCursor& cursor) {
  Bytes metadata;
  serialize_metadata(ByteWriter(metadata), chunk, cursor);
  RecordPrefix prefix{.metadata_bytes = static_cast<uint32_t>(metadata.size()),
                      .chunk_bytes = static_cast<uint32_t>(chunk.bytes.size()),
                      .crc = compute_crc32c(chunk.bytes, compute_crc32c(metadata))};
  const uint64_t size = sizeof prefix + metadata.size() + chunk.bytes.size();

  std::unique_lock lock(mutex_);
  while (notify_ && released_position_ < write_position_ &&
         write_position_ - segments_.front().start + size > limit_bytes_) {
    is_writer_waiting_ = true;
    notify_();
    space_released_.wait(lock);
  }
  if (!notify_) {
    throw Error(ExitCode::kFailure, "the spool is closed");
  }
  is_writer_waiting_ = false;
  if (!write_file_.is_valid() ||
      write_position_ - segments_.back().start >= std::min(kMaxSegmentBytes, limit_bytes_ / 8)) {
    const Segment segment{write_run_, next_segment_number_++, write_position_, write_position_};
    write_file_ = open_file(get_path(segment), O_WRONLY | O_CREAT | O_EXCL);
    segments_.push_back(segment);
  }
  const fs::path path = get_path(segments_.back());
  lock.unlock();

  const std::array<iovec, 3> parts{{{&prefix, sizeof prefix},
                                    {metadata.data(), metadata.size()},
                                    {const_cast<uint8_t*>(chunk.bytes.data()), chunk.bytes.size()}}};
  errno = ENOSPC;  // A short write sets none.
  const ssize_t written_bytes = ::writev(write_file_.get(), parts.data(), parts.size());
  check_file_operation(written_bytes == static_cast<ssize_t>(size), "write", path);

  lock.lock();
  segments_.back().end = write_position_ += size;
  last_cursor_ = cursor.name.empty() ? last_cursor_ : cursor;
  if (notify_) {
    notify_();
  }
}

void Spool::close() {
  const std::scoped_lock lock(mutex_);
  notify_ = nullptr;
  space_released_.notify_one();
}

bool Spool::remove_run() {
  const std::scoped_lock lock(mutex_);
  if (!last_cursor_.name.empty() && (read_run_ == write_run_ || read_position_ == write_position_)) {
    write_private_file(directory_ / kCursorFileName, to_text(encode(last_cursor_)));
  }
  while (!segments_.empty() && segments_.front().run == read_run_) {
    remove_oldest_segment();
  }
  read_position_ = released_position_;
  const bool has_next_run = read_run_ < write_run_;
  read_run_ = segments_.empty() ? write_run_ : segments_.front().run;
  return has_next_run;
}

void Spool::remove_oldest_segment() {
  fs::remove(get_path(segments_.front()));
  released_position_ = std::max(released_position_, segments_.front().end);
  segments_.pop_front();
  is_writer_waiting_ = false;
  space_released_.notify_one();
}

const Spool::Segment* Spool::find_read_segment() const {
  const auto segment = std::ranges::upper_bound(segments_, read_position_, {}, &Segment::end);
  return segment == segments_.end() || segment->run != read_run_ ? nullptr : &*segment;
}

std::optional<InputChunk> Spool::read_chunk() {
  const std::scoped_lock lock(mutex_);
  const Segment* const segment = find_read_segment();
  if (segment == nullptr) {
    return std::nullopt;
  }
  const uint64_t offset = read_position_ - segment->start;
  std::optional<Record> record = read_record(get_path(*segment), offset, segment->end - segment->start);
  if (!record) {
    throw Error(ExitCode::kFailure, fmt::format("{} is corrupt at offset {}; truncate it there to send the rest",
                                                get_path(*segment).string(), offset));
  }
  record->chunk.id = read_position_ += record->size;
  return std::move(record->chunk);
}

void Spool::rewind() {
  const std::scoped_lock lock(mutex_);
  read_position_ = released_position_;
}

void Spool::release(uint64_t chunk_id) {
  const std::scoped_lock lock(mutex_);
  released_position_ = std::max(released_position_, chunk_id);
  // A run keeps its last record, from which a restarted tap continues.
  while (segments_.size() > 1 && segments_[0].end <= released_position_ && segments_[1].run == segments_[0].run &&
         segments_[1].end > segments_[1].start) {
    remove_oldest_segment();
  }
  space_released_.notify_one();
}

bool Spool::is_recovered() const {
  const std::scoped_lock lock(mutex_);
  return read_run_ < first_new_run_;
}

bool Spool::is_exhausted() const {
  const std::scoped_lock lock(mutex_);
  return read_run_ < write_run_ && find_read_segment() == nullptr;
}

bool Spool::is_full() const {
  const std::scoped_lock lock(mutex_);
  return is_writer_waiting_;
}

}  // namespace eagerpipe
