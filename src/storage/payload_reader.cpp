#include "storage/payload_reader.h"

#include <algorithm>

#include "base/hash.h"

namespace eagerpipe {
namespace {

/// One batch is read per iteration of the loop, which takes milliseconds on a busy shard. With less, a backlog would be
/// read more slowly than it arrives.
constexpr size_t kMaxBatchBytes = 2U << 20;
constexpr size_t kMaxReadBytes = 256U << 10;
constexpr Duration kRetryDelay = 200ms;
constexpr uint8_t kMaxAttemptCount = 5;

bool has_valid_checksums(std::span<const Extent> extents, ByteView bytes) {
  return std::ranges::all_of(extents, [&](const Extent& extent) {
    return compute_crc32c(bytes.subspan(extent.payload_offset - extents[0].payload_offset, extent.size)) == extent.crc;
  });
}

std::error_code find_error(std::span<const DiskRead> reads) {
  const auto failed = std::ranges::find_if(reads, [](const DiskRead& read) { return !!read.error; });
  return failed == reads.end() ? std::error_code{} : failed->error;
}

/// The bytes leave the log with the checksum with which they came (I17).
Slice attach_checksum(Slice bytes, std::span<const Extent> extents) {
  uint32_t crc = 0;
  for (const Extent& extent : extents) {
    crc = combine_crc32c(crc, extent.crc, extent.size);
  }
  bytes.set_checksum(crc);
  return bytes;
}

}  // namespace

PayloadRead::PayloadRead(PayloadReader& reader, EntryPointer entry, uint64_t offset, size_t max_size, Handler handler,
                         bool bypasses_cache)
    : entry_(std::move(entry)),
      payload_id_(entry_ ? entry_->payload_id : 0),
      offset_(offset),
      max_size_(max_size),
      handler_(std::move(handler)),
      bypasses_cache_(bypasses_cache) {
  PayloadReader::enqueue(reader.queue_, *this);
  reader.submit_task_.schedule();
}

PayloadRead::~PayloadRead() {
  if (slot_ != nullptr) {
    *slot_ = nullptr;
  }
}

const Extent* PayloadRead::find_extent() const {
  if (!entry_ || !entry_->is_live || entry_->extents.empty() || entry_->payload_id != payload_id_ ||
      offset_ >= entry_->fields.payload_bytes) {
    return nullptr;
  }
  return std::ranges::upper_bound(entry_->extents, offset_, {}, &Extent::payload_offset) - 1;
}

PayloadReader::PayloadReader(EventLoop& loop, BufferPool& pool, Disk& disk, SegmentLog& segments, ReadHealth& health,
                             std::function<void(Entry&)> on_corrupt)
    : pool_(pool),
      disk_(disk),
      segments_(segments),
      health_(health),
      on_corrupt_(std::move(on_corrupt)),
      submit_task_(
          loop, [this] { submit_batch(); }, Task::Phase::kFlush),
      retry_timer_(loop, [this] { retry_reads(); }) {}

PayloadReader::~PayloadReader() {
  pool_.notify_on_release(Reserve::kLogRead, nullptr);
}

void PayloadReader::handle_progress() {
  requeue_reads(awaiting_sync_);
}

void PayloadReader::sample_progress(Duration interval) {
  health_.sample_progress(is_batch_submitted_ ? std::optional(batch_count_ + disk_.get_read_progress()) : std::nullopt,
                          interval);
}

void PayloadReader::requeue_reads(std::deque<PayloadRead*>& waiting_reads) {
  for (; !waiting_reads.empty(); waiting_reads.pop_front()) {
    if (PayloadRead* request = waiting_reads.front()) {
      enqueue(queue_, *request);
      submit_task_.schedule();
    }
  }
}

void PayloadReader::read_segment(LogPosition position, size_t size, PayloadRead::Handler handler) {
  segment_read_ = {position, size, std::move(handler)};
  submit_task_.schedule();
}

void PayloadReader::enqueue(std::deque<PayloadRead*>& queue, PayloadRead& request) {
  request.slot_ = &queue.emplace_back(&request);
}

void PayloadReader::submit_batch() {
  if (is_batch_submitted_) {
    return;
  }
  disk_reads_.clear();
  release_count_ = segments_.get_release_count();
  if (std::exchange(is_test_read_due_, false)) {
    start_test_read();
  }
  if (segment_read_ && !segment_read_->is_awaiting_retry) {
    start_segment_read();
  }
  for (size_t size = 0; !queue_.empty() && size < kMaxBatchBytes; queue_.pop_front()) {
    if (pool_.get_available_bytes(Reserve::kLogRead) == 0) {
      pool_.notify_on_release(Reserve::kLogRead, [this] { submit_task_.schedule(); });
      break;
    }
    if (PayloadRead* request = queue_.front()) {
      size += start_read(*request);
    }
  }
  is_batch_submitted_ = !batch_.empty() || is_test_read_submitted_ || (segment_read_ && segment_read_->is_submitted);
  if (is_batch_submitted_) {
    disk_.read(disk_reads_, [this] { complete_batch(); });
  }
}

void PayloadReader::start_segment_read() {
  SegmentRead& read = *segment_read_;
  if (pool_.get_available_bytes(Reserve::kLogRead) == 0) {
    pool_.notify_on_release(Reserve::kLogRead, [this] { submit_task_.schedule(); });
    return;
  }
  read.is_submitted = true;
  if (segments_.has_segment(get_sequence(read.position))) {
    read.buffer = pool_.allocate(Reserve::kLogRead, read.size);
    read.disk_read_index = disk_reads_.size();
    disk_reads_.push_back({*segments_.get_segment(get_sequence(read.position)).file, get_offset(read.position),
                           read.buffer.get_mutable_bytes().first(read.size), true});
  }
}

void PayloadReader::start_test_read() {
  const LogPosition end_position = segments_.get_durable_position();
  is_test_read_submitted_ = segments_.has_segment(get_sequence(end_position)) && get_offset(end_position) > 0;
  if (is_test_read_submitted_) {
    disk_reads_.push_back({*segments_.get_segment(get_sequence(end_position)).file,
                           get_offset(end_position) - 1,
                           {&test_byte_, 1},
                           true});
  } else {
    retry_timer_.start_after(kRetryDelay);
  }
}

size_t PayloadReader::start_read(PayloadRead& request) {
  const LogPosition durable_position = segments_.get_durable_position();
  const Extent* first = request.find_extent();
  if (first != nullptr && first->position >= durable_position) {
    enqueue(awaiting_sync_, request);
    return 0;
  }
  ActiveRead& read = batch_.emplace_back(ActiveRead{.request = &request, .disk_read_index = disk_reads_.size()});
  request.slot_ = &read.request;
  if (first == nullptr) {
    return 0;
  }
  const size_t max_size =
      std::min(kMaxReadBytes, request.offset_ - first->payload_offset + std::min(request.max_size_, kMaxReadBytes));
  size_t size = first->size;
  const Extent* end = first + 1;
  for (; end != request.entry_->extents.end() && end->position < durable_position && size + end->size <= max_size;
       ++end) {
    size += end->size;
  }
  read.extent_count = end - first;
  read.buffer = pool_.allocate(Reserve::kLogRead, size);
  for (const Extent& extent : std::span(first, end)) {
    disk_reads_.push_back(
        {*segments_.get_segment(get_sequence(extent.position)).file, get_offset(extent.position),
         read.buffer.get_mutable_bytes().subspan(extent.payload_offset - first->payload_offset, extent.size),
         request.bypasses_cache_});
  }
  return size;
}

void PayloadReader::complete_batch() {
  ++batch_count_;
  if (std::exchange(is_test_read_submitted_, false)) {
    complete_test_read();
  }
  if (const std::error_code error = find_error(disk_reads_)) {
    // The archive renames the file of a segment that has left the log.
    if (error != std::errc::no_such_file_or_directory || segments_.get_release_count() == release_count_) {
      health_.record_error(error);
    }
    if (!retry_timer_.is_active()) {
      retry_timer_.start_after(kRetryDelay);
    }
  }
  for (; !batch_.empty(); batch_.pop_front()) {
    if (PayloadRead* request = batch_.front().request) {
      complete_read(*request, batch_.front());
    }
  }
  if (segment_read_ && segment_read_->is_submitted) {
    complete_segment_read();
  }
  is_batch_submitted_ = false;
  if (!queue_.empty() || segment_read_ || is_test_read_due_) {
    submit_task_.schedule();
  }
}

void PayloadReader::complete_test_read() {
  const bool had_failed = std::exchange(has_test_read_failed_, !!disk_reads_.front().error);
  // The newest bytes may be a bad sector themselves, so the next tests read another file.
  if (has_test_read_failed_ && !had_failed && segments_.get_free_segment_count() > 0 && segments_.can_queue_record()) {
    segments_.seal_segments(get_sequence(segments_.get_durable_position()));
  }
}

void PayloadReader::complete_segment_read() {
  SegmentRead read = *std::exchange(segment_read_, std::nullopt);
  if (!segments_.has_segment(get_sequence(read.position))) {
    read.handler({});
  } else if (disk_reads_[read.disk_read_index].error && record_failed_attempt(read.failure_count)) {
    segment_read_ = {.position = read.position,
                     .size = read.size,
                     .handler = std::move(read.handler),
                     .is_awaiting_retry = true,
                     .failure_count = read.failure_count};
  } else {
    read.handler(std::move(read.buffer));
  }
}

bool PayloadReader::record_failed_attempt(uint8_t& failure_count) const {
  failure_count = has_test_read_failed_ ? 0 : failure_count + 1;
  return failure_count < kMaxAttemptCount;
}

void PayloadReader::retry_reads() {
  is_test_read_due_ = true;
  if (segment_read_) {
    segment_read_->is_awaiting_retry = false;
  }
  requeue_reads(awaiting_retry_);
  submit_task_.schedule();
}

void PayloadReader::complete_read(PayloadRead& request, ActiveRead& read) {
  const Extent* first = request.find_extent();
  Slice result;
  if (first != nullptr && has_valid_checksums({first, read.extent_count}, read.buffer.get_bytes())) {
    const size_t offset = request.offset_ - first->payload_offset;
    const Slice extents = attach_checksum(std::move(read.buffer), {first, read.extent_count});
    result = extents.get_checked_subslice(offset, std::min(extents.size() - offset, request.max_size_));
  } else if (first != nullptr && segments_.get_release_count() != release_count_) {
    // An extent may have been copied forward, and its file reused, during the read.
    enqueue(queue_, request);
    return;
  } else if (first != nullptr && find_error(std::span(disk_reads_).subspan(read.disk_read_index, read.extent_count)) &&
             record_failed_attempt(request.failure_count_)) {
    enqueue(awaiting_retry_, request);
    return;
  } else if (first != nullptr) {
    health_.record_damage(first->position, segments_.get_end_position());
    on_corrupt_(*request.entry_);
  }
  request.slot_ = nullptr;
  std::exchange(request.handler_, nullptr)(std::move(result));
}

}  // namespace eagerpipe
