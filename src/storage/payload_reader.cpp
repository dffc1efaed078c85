#include "storage/payload_reader.h"

#include <algorithm>

#include "base/hash.h"

namespace eagerpipe {
namespace {

/// A batch of this size is still in cache when it is verified and sent.
constexpr size_t kMaxBatchBytes = 512U << 10;

}  // namespace

PayloadRead::PayloadRead(PayloadReader& reader, EntryPointer entry, uint64_t offset, size_t max_size, Handler handler)
    : entry_(std::move(entry)), offset_(offset), max_size_(max_size), handler_(std::move(handler)) {
  PayloadReader::enqueue(reader.queue_, *this);
  reader.submit_task_.schedule();
}

PayloadRead::~PayloadRead() {
  if (slot_ != nullptr) {
    *slot_ = nullptr;
  }
}

const Extent* PayloadRead::find_extent() const {
  if (!entry_ || !entry_->is_live || entry_->is_corrupt || offset_ >= entry_->fields.payload_bytes) {
    return nullptr;
  }
  return std::ranges::upper_bound(entry_->extents, offset_, {}, &Extent::payload_offset) - 1;
}

PayloadReader::PayloadReader(EventLoop& loop, BufferPool& pool, Disk& disk, SegmentLog& segments,
                             std::function<void(Entry&)> on_corrupt)
    : pool_(pool), disk_(disk), segments_(segments), on_corrupt_(std::move(on_corrupt)), submit_task_(loop, [this] {
        submit_batch();
      }) {}

PayloadReader::~PayloadReader() {
  pool_.notify_on_release(Reserve::kLogRead, nullptr);
}

void PayloadReader::handle_progress() {
  for (; !awaiting_sync_.empty(); awaiting_sync_.pop_front()) {
    if (PayloadRead* request = awaiting_sync_.front()) {
      enqueue(queue_, *request);
      submit_task_.schedule();
    }
  }
}

void PayloadReader::enqueue(std::deque<PayloadRead*>& queue, PayloadRead& request) {
  request.slot_ = &queue.emplace_back(&request);
}

void PayloadReader::submit_batch() {
  if (!batch_.empty()) {
    return;
  }
  disk_reads_.clear();
  const uint64_t end_bytes = read_bytes_ + kMaxBatchBytes;
  for (; !queue_.empty() && read_bytes_ < end_bytes; queue_.pop_front()) {
    if (pool_.get_available_bytes(Reserve::kLogRead) == 0) {
      pool_.notify_on_release(Reserve::kLogRead, [this] { submit_task_.schedule(); });
      break;
    }
    if (PayloadRead* request = queue_.front()) {
      start_read(*request);
    }
  }
  if (!batch_.empty()) {
    disk_.read(disk_reads_, [this] { complete_batch(); });
  }
}

void PayloadReader::start_read(PayloadRead& request) {
  const Extent* extent = request.find_extent();
  if (extent != nullptr && extent->position >= segments_.get_durable_position()) {
    enqueue(awaiting_sync_, request);
    return;
  }
  ActiveRead& read = batch_.emplace_back(ActiveRead{.request = &request});
  request.slot_ = &read.request;
  if (extent != nullptr) {
    read.extent = *extent;
    read.buffer = pool_.allocate(Reserve::kLogRead, extent->size);
    disk_reads_.push_back({*segments_.get_segment(get_sequence(extent->position)).file, get_offset(extent->position),
                           read.buffer.get_mutable_bytes()});
    read_bytes_ += extent->size;
  }
}

void PayloadReader::complete_batch() {
  for (; !batch_.empty(); batch_.pop_front()) {
    if (PayloadRead* request = batch_.front().request) {
      complete_read(*request, batch_.front());
    }
  }
  if (!queue_.empty()) {
    submit_task_.schedule();
  }
}

void PayloadReader::complete_read(PayloadRead& request, ActiveRead& read) {
  const Extent* extent = request.find_extent();
  Slice result;
  if (extent != nullptr && compute_crc32c(read.buffer.get_bytes()) == read.extent.crc && !read.buffer.empty()) {
    result = std::move(read.buffer);
    result.remove_prefix(request.offset_ - extent->payload_offset);
    result.truncate(std::min(result.size(), request.max_size_));
  } else if (extent != nullptr && extent->position != read.extent.position) {
    // The extent was copied forward, and its file was reused during the read.
    enqueue(queue_, request);
    return;
  } else if (extent != nullptr) {
    on_corrupt_(*request.entry_);
  }
  request.slot_ = nullptr;
  std::exchange(request.handler_, nullptr)(std::move(result));
}

}  // namespace eagerpipe
