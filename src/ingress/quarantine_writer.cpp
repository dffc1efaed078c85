#include "ingress/quarantine_writer.h"

namespace eagerpipe {

QuarantineWriter::QuarantineWriter(EventLoop& loop, ReplicatedLog& log, StreamLog& stream_log, Quarantine quarantine,
                                   std::function<void()> on_done)
    : log_(log),
      stream_log_(stream_log),
      quarantine_(std::move(quarantine)),
      on_done_(std::move(on_done)),
      timer_(loop, [this] { copy_next_part(); }) {
  timer_.start_after({});
}

void QuarantineWriter::copy_next_part() {
  const PartitionId partition = stream_log_.get_partition();
  if (!log_.is_writable(partition)) {
    timer_.start_after(10ms);
    return;
  }
  if (writer_ == nullptr) {
    // The decision lets the stream go on, which is what frees its space.
    writer_ = log_.begin_entry(partition, quarantine_.chunk.byte_count, SpaceClass::kRelease);
  }
  if (writer_ == nullptr) {
    quarantine_.chunk_index = stream_log_.find_chunk(quarantine_.chunk.sequence)->index;
    copied_bytes_ = quarantine_.chunk.byte_count;
    writer_ = log_.begin_release_entry(partition);
  }
  if (writer_ != nullptr && !has_read_failed_) {
    if (!part_.empty()) {
      copied_bytes_ += part_.size();
      writer_->append(std::exchange(part_, {}));
    }
    if (copied_bytes_ < quarantine_.chunk.byte_count) {
      const EntryIndex index = stream_log_.find_chunk(quarantine_.chunk.sequence)->index;
      read_ = log_.read(partition, index, copied_bytes_, BufferPool::kMaxBufferBytes, [this](Slice bytes) {
        has_read_failed_ = bytes.empty();
        part_ = std::move(bytes);
        timer_.start_after({});
      });
      return;
    }
    stream_log_.append_quarantine(*writer_, quarantine_);
  }
  std::exchange(on_done_, nullptr)();
}

}  // namespace eagerpipe
