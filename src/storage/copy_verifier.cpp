#include "storage/copy_verifier.h"

namespace eagerpipe {
namespace {

/// Entries and extents that are visited at a time. Thousands of partitions may be verified at once.
constexpr size_t kBatchSize = 32;
constexpr uint64_t kMaxBatchBytes = 256U << 10;

}  // namespace

CopyVerifier::CopyVerifier(EventLoop& loop, LogStore& store, PartitionId partition, EntryIndex last_index,
                           double max_bytes_per_s, std::function<void()> on_done)
    : store_(store),
      partition_(partition),
      last_index_(last_index),
      max_bytes_per_s_(max_bytes_per_s),
      on_done_(std::move(on_done)),
      timer_(loop, [this] { start_reads(); }) {
  timer_.start_after(0s);
}

void CopyVerifier::start_reads() {
  reads_.clear();
  batch_bytes_ = 0;
  for (size_t count = 0; count < kBatchSize && batch_bytes_ < kMaxBatchBytes; ++count) {
    if (entry_ && extent_index_ < entry_->extents.size()) {
      const Extent& extent = entry_->extents[extent_index_++];
      ++pending_read_count_;
      batch_bytes_ += std::max<uint64_t>(extent.size, BufferPool::kPageBytes);
      const auto count_read = [this](const Slice&) {
        if (--pending_read_count_ == 0) {
          timer_.start_after(from_seconds(static_cast<double>(batch_bytes_) / max_bytes_per_s_));
        }
      };
      reads_.emplace_back(store_.get_reader(), entry_, extent.payload_offset, extent.size, count_read, true);
    } else if (EntryPointer next = store_.get_partition(partition_).find_next_entry(entry_ ? entry_->fields.index : 0);
               next && next->fields.index <= last_index_) {
      entry_ = std::move(next);
      extent_index_ = 0;
    } else if (reads_.empty()) {
      is_done_ = true;
      on_done_();
      return;
    }
  }
  if (reads_.empty()) {
    timer_.start_after(0s);
  }
}

}  // namespace eagerpipe
