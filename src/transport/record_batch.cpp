#include "transport/record_batch.h"

#include <algorithm>

#include "base/error.h"

namespace eagerpipe::transport {
namespace {

constexpr size_t kMaxBlockBytes = 64U << 10;

}  // namespace

MutableByteView RecordBatch::extend_block(size_t size) {
  if (space_.size() < size) {
    // A block is about as large as the batch, so a light link holds little memory until its frame is acknowledged.
    const size_t expected_bytes = empty() ? previous_byte_count_ : byte_count_ / 2;
    space_ = pool_.allocate(Reserve::kOutput, std::clamp(expected_bytes, size, kMaxBlockBytes));
  }
  Slice part = space_.take_prefix(size);
  const MutableByteView bytes = part.get_mutable_bytes();
  if (blocks_.empty() || !blocks_.back().try_merge(part)) {
    blocks_.push_back(std::move(part));
  }
  return bytes;
}

void RecordBatch::append(const RecordHeader& header, ByteView prefix, const Slice& payload, uint64_t key,
                         TimePoint now) {
  const MutableByteView record = extend_block(sizeof header + prefix.size() + payload.size());
  uint8_t* const body = std::copy_n(view_object(header).data(), sizeof header, record.data());
  std::copy_n(payload.data(), payload.size(), std::copy_n(prefix.data(), prefix.size(), body));
  const uint32_t head_checksum = compute_crc32c(prefix, compute_crc32c(view_object(header)));
  const uint32_t checksum =
      payload.empty() ? head_checksum : combine_crc32c(head_checksum, payload.get_checksum(), payload.size());
  records_.push_back({static_cast<uint32_t>(record.size()), checksum, key, now});
  byte_count_ += record.size();
}

void RecordBatch::fill_frame(OutgoingFrame& frame, size_t max_body_bytes, size_t max_charge) {
  size_t size = 0;
  while (!empty() && frame.body_bytes + records_.front().size <= max_body_bytes &&
         frame.get_charge() + records_.front().size + kRecordChargeBytes <= max_charge) {
    const RecordInfo record = records_.pop_front();
    frame.body_checksum = combine_crc32c(frame.body_checksum, record.checksum, record.size);
    frame.body_bytes += record.size;
    ++frame.record_count;
    frame.has_live_items = true;
    frame.queue_time = std::min(frame.queue_time, record.queue_time);
    size += record.size;
    ++removed_count_;
  }
  byte_count_ -= size;
  previous_byte_count_ = size;
  while (size > 0) {
    Slice& block = blocks_.front();
    frame.data_body.push_back(block.take_prefix(std::min(size, block.size())));
    size -= frame.data_body.back().size();
    if (block.empty()) {
      blocks_.pop_front();
    }
  }
  if (empty()) {
    EAGERPIPE_CHECK(byte_count_ == 0 && blocks_.empty());
    space_ = {};
  }
}

void RecordBatch::clear() {
  removed_count_ = get_appended_count();
  records_.clear();
  blocks_.clear();
  space_ = {};
  byte_count_ = 0;
}

}  // namespace eagerpipe::transport
