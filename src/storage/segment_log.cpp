#include "storage/segment_log.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/error.h"

namespace eagerpipe {
namespace {

constexpr size_t kMinSegmentCount = 64;
constexpr size_t kRecordBufferBytes = 31U << 10;
constexpr size_t kBatchRecordBytes = sizeof(RecordPrefix) + sizeof(BatchRecord);
/// A batch of this size is written while it is in cache, unless the disk is busy.
constexpr size_t kImmediateBytes = 192U << 10;
constexpr Duration kIdleDuration = 1s;
constexpr Duration kWriteRetryDelay = 100ms;
/// Writes that are slow for this long are reported, until none has been for as long.
constexpr Duration kSlowDiskDuration = 2s;

}  // namespace

SegmentLog::SegmentLog(EventLoop& loop, BufferPool& pool, Disk& disk, SegmentLayout layout, uint64_t limit_bytes,
                       std::function<void()> on_progress)
    : loop_(loop),
      pool_(pool),
      disk_(disk),
      segment_bytes_(std::min<uint64_t>(limit_bytes / kMinSegmentCount, kMaxSegmentBytes)),
      max_segment_count_(limit_bytes / segment_bytes_),
      on_progress_(std::move(on_progress)),
      head_sequence_(layout.head_sequence),
      free_files_(std::move(layout.free_files)),
      end_position_(make_position(head_sequence_ + layout.files.size() - 1,
                                  layout.files.empty() ? 0 : layout.segment_sizes.back())),
      durable_position_(end_position_),
      submit_task_(
          loop, [this] { submit_batch(); }, Task::Phase::kFlush),
      immediate_submit_task_(
          loop, [this] { submit_batch(); }, Task::Phase::kImmediate),
      retry_timer_(loop, [this] { submit_batch(); }),
      idle_timer_(loop, [this] { confirm_last_batch(); }) {
  for (const std::optional<FileId> file : layout.files) {
    segments_.push_back({.file = file, .durable_bytes = layout.segment_sizes[segments_.size()]});
    next_file_ = std::max(next_file_, file.value_or(0) + 1);
  }
  for (const FileId file : free_files_) {
    next_file_ = std::max(next_file_, file + 1);
  }
}

void SegmentLog::prepare_files(bool is_preallocated) {
  const auto free_count = static_cast<size_t>(std::max<int64_t>(get_free_segment_count(), 0));
  // A file that is larger than a segment is left from a higher limit.
  std::erase_if(free_files_, [&, kept_count = size_t{0}](FileId file) mutable {
    const uint64_t size = disk_.get_file_size(file);
    const bool is_surplus = kept_count == free_count || size > segment_bytes_ || (is_preallocated && size == 0);
    if (is_surplus) {
      disk_.remove_file(file);
    } else {
      ++kept_count;
    }
    return is_surplus;
  });
  while (is_preallocated && free_files_.size() < free_count) {
    disk_.create_file(next_file_, segment_bytes_);
    free_files_.push_back(next_file_++);
  }
  if (segments_.empty() && free_files_.empty()) {
    disk_.create_file(next_file_, 0);
    free_files_.push_back(next_file_++);
  }
}

LogPosition SegmentLog::append_record(LogRecordType type, std::initializer_list<ByteView> parts) {
  prepare_batch(sizeof(RecordPrefix) + get_total_size(parts));
  return write_record(type, parts);
}

LogPosition SegmentLog::append_fragment(const FragmentRecord& record, ByteView prefix, const Slice& data) {
  constexpr size_t kHeadBytes = sizeof(RecordPrefix) + sizeof record;
  prepare_batch(kHeadBytes + record.size);
  const LogPosition position = write_record(LogRecordType::kFragment, {view_object(record)}, prefix);
  if (!data.empty()) {
    add_buffer(pool_.retain(Reserve::kLogWrite, data));
  }
  return position + kHeadBytes;
}

void SegmentLog::seal_segments(uint64_t sequence) {
  if (header_.sequence <= sequence) {
    start_segment();
  }
}

void SegmentLog::release_oldest_segment() {
  // The new batch must not be in the released segment.
  prepare_batch(kBatchRecordBytes);
  EAGERPIPE_CHECK(segments_.size() > 1 && segments_.front().live_bytes == 0);
  released_files_.emplace_back(head_sequence_++, segments_.front().file);
  segments_.pop_front();
  start_batch();
}

std::string SegmentLog::describe_disk_error() const {
  if (write_error_) {
    return "a log write failed: " + write_error_.message();
  }
  const TimePoint now = loop_.get_time();
  const bool is_stalled = write_start_time_ && now - *write_start_time_ >= kSlowDiskDuration;
  const bool is_slow =
      slow_end_time_ - slow_start_time_ >= kSlowDiskDuration && now - slow_end_time_ < kSlowDiskDuration;
  return is_stalled || is_slow ? "each log write has taken over 200 ms for at least 2 s" : "";
}

void SegmentLog::prepare_batch(size_t size) {
  if (header_.sequence == 0 || get_offset(end_position_) + kBatchRecordBytes + size > segment_bytes_) {
    start_segment();
  } else if (!is_last_batch_open_ || batches_.back().size >= pool_.get_share_bytes(Reserve::kLogWrite) / 2) {
    // With half of the reserve in each batch, one fills while the other is written.
    start_batch();
  }
}

void SegmentLog::start_segment() {
  header_.salt = loop_.generate_random();
  header_.sequence = head_sequence_ + segments_.size();
  header_.previous_segment_bytes = get_offset(end_position_);
  segments_.emplace_back();
  end_position_ = make_position(header_.sequence, 0);
  start_batch();
}

void SegmentLog::start_batch() {
  header_.head_sequence = head_sequence_;
  batches_.push_back({.position = end_position_, .head_sequence = head_sequence_});
  is_last_batch_open_ = true;
  write_record(LogRecordType::kBatch, {view_object(header_)});
  submit_task_.schedule();
}

LogPosition SegmentLog::write_record(LogRecordType type, std::initializer_list<ByteView> parts, ByteView trailer) {
  RecordPrefix prefix{.type = type, .body_bytes = static_cast<uint16_t>(get_total_size(parts))};
  const size_t record_bytes = sizeof prefix + prefix.body_bytes;
  const size_t size = record_bytes + trailer.size();
  if (record_space_.size() < size) {
    record_space_ = pool_.allocate(Reserve::kLogWrite, kRecordBufferBytes);
  }
  uint8_t* const record = record_space_.get_mutable_bytes().data();
  uint8_t* end = std::ranges::copy(view_object(prefix), record).out;
  for (const ByteView part : parts) {
    end = std::copy_n(part.data(), part.size(), end);
  }
  std::copy_n(trailer.data(), trailer.size(), end);
  prefix.crc = compute_record_crc({record, record_bytes}, header_.salt, get_offset(end_position_));
  std::memcpy(record, &prefix.crc, sizeof prefix.crc);

  const LogPosition position = end_position_;
  add_buffer(record_space_.get_subslice(0, size));
  record_space_.remove_prefix(size);
  return position;
}

void SegmentLog::add_buffer(Slice buffer) {
  Batch& batch = batches_.back();
  batch.size += buffer.size();
  end_position_ += buffer.size();
  written_bytes_ += buffer.size();
  if (batch.size >= kImmediateBytes) {
    immediate_submit_task_.schedule();
  }
  if (batch.buffers.empty() || !batch.buffers.back().try_merge(buffer)) {
    batch.buffers.push_back(std::move(buffer));
  }
}

FileId SegmentLog::take_free_file() {
  if (free_files_.empty()) {
    return next_file_++;
  }
  const FileId file = free_files_.back();
  free_files_.pop_back();
  return file;
}

void SegmentLog::submit_batch() {
  if (batches_.empty() || write_start_time_ || retry_timer_.is_active()) {
    return;
  }
  const Batch& batch = batches_.front();
  is_last_batch_open_ = is_last_batch_open_ && batches_.size() > 1;
  std::optional<FileId>& file = get_segment(get_sequence(batch.position)).file;
  if (!file) {
    file = take_free_file();
  }
  write_buffers_.clear();
  for (const Slice& buffer : batch.buffers) {
    write_buffers_.push_back(buffer.get_bytes());
  }
  write_start_time_ = loop_.get_time();
  disk_.write(*file, get_offset(batch.position), write_buffers_,
              [this](std::error_code error) { complete_batch(error); });
}

void SegmentLog::complete_batch(std::error_code error) {
  const TimePoint start_time = *std::exchange(write_start_time_, std::nullopt);
  const TimePoint now = loop_.get_time();
  if (now - start_time < kSlowWriteDuration) {
    slow_start_time_ = slow_end_time_ = {};
  } else {
    slow_start_time_ = start_time - slow_end_time_ < kSlowDiskDuration ? slow_start_time_ : start_time;
    slow_end_time_ = now;
  }
  if (error && !write_error_) {
    spdlog::error("a log write failed and is retried: {}", error.message());
  }
  write_error_ = error;
  if (error) {
    retry_timer_.start_after(kWriteRetryDelay);
    return;
  }
  const Batch& batch = batches_.front();
  durable_position_ = batch.position + batch.size;
  get_segment(get_sequence(batch.position)).durable_bytes = get_offset(batch.position) + batch.size;
  ++write_totals_.write_count;
  write_totals_.byte_count += batch.size;
  write_totals_.duration += now - start_time;
  for (; !released_files_.empty() && released_files_.front().first < batch.head_sequence; released_files_.pop_front()) {
    if (const std::optional<FileId> file = released_files_.front().second) {
      free_files_.push_back(*file);
    }
  }
  write_end_time_ = now;
  if (batch.size > kBatchRecordBytes && !idle_timer_.is_active()) {
    idle_timer_.start_after(kIdleDuration);
  }
  batches_.pop_front();
  // A busy disk must not idle while the handler works.
  submit_batch();
  on_progress_();
}

void SegmentLog::confirm_last_batch() {
  if (loop_.get_time() < write_end_time_ + kIdleDuration) {
    idle_timer_.start_at(write_end_time_ + kIdleDuration);
  } else if (batches_.empty()) {
    prepare_batch(0);
  }
}

}  // namespace eagerpipe
