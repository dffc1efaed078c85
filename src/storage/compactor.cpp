#include "storage/compactor.h"

#include <algorithm>

#include "base/error.h"

namespace eagerpipe {
namespace {

/// A log of this many segments is not worth shortening.
constexpr size_t kSmallSegmentCount = 8;
/// A segment with at most this fraction of live bytes is freed early.
constexpr size_t kSparseDivisor = 64;
/// Extents are read this many bytes at a time, or one at a time if they are larger.
constexpr size_t kReadAheadBytes = 128U << 10;

}  // namespace

Compactor::Compactor(EventLoop& loop, LogStore& store, uint64_t damaged_sequence)
    : store_(store), segments_(store.segments_), damaged_sequence_(damaged_sequence), task_(loop, [this] { run(); }) {
  task_.schedule();
}

void Compactor::run() {
  if (pending_read_count_ > 0) {
    return;
  }
  reads_.clear();
  const uint64_t end_bytes = copied_bytes_ + kReadAheadBytes;
  while (segments_.has_buffer_space() && copied_bytes_ < end_bytes) {
    if (!moves_.empty()) {
      start_move(moves_.front());
      moves_.pop_front();
    } else if (pending_read_count_ > 0 || !is_oldest_segment_due()) {
      return;
    } else if (segments_.get_segment(segments_.get_head_sequence()).live_bytes > 0) {
      plan_moves();
    } else {
      release_segment();
    }
  }
}

void Compactor::free_damaged_segment(uint64_t sequence) {
  damaged_sequence_ = std::max(damaged_sequence_, sequence);
  segments_.seal_segments(sequence);
  task_.schedule();
}

bool Compactor::is_oldest_segment_due() const {
  const uint64_t head_sequence = segments_.get_head_sequence();
  if (head_sequence <= damaged_sequence_) {
    // A sealed segment may still have batches to write.
    return segments_.get_durable_position() == segments_.get_end_position() ||
           head_sequence < get_sequence(segments_.get_durable_position());
  }
  if (segments_.get_segment_count() <= kSmallSegmentCount ||
      head_sequence >= get_sequence(segments_.get_durable_position())) {
    return false;
  }
  return segments_.get_max_segment_count() <= segments_.get_segment_count() + kStartFreeSegmentCount ||
         segments_.get_segment(head_sequence).live_bytes <= segments_.get_segment_bytes() / kSparseDivisor;
}

void Compactor::plan_moves() {
  auto entry_ids = std::move(segments_.get_segment(segments_.get_head_sequence()).entry_ids);
  std::ranges::sort(entry_ids);
  entry_ids.erase(std::unique(entry_ids.begin(), entry_ids.end()), entry_ids.end());
  for (const auto& [partition, index] : entry_ids) {
    if (const EntryPointer entry = store_.get_partition(partition).find_entry(index)) {
      plan_entry(entry);
    }
  }
  for (const PayloadWriter* writer : store_.writers_) {
    if (writer->entry_) {
      plan_entry(writer->entry_);
    }
  }
  EAGERPIPE_CHECK(!moves_.empty());
}

void Compactor::plan_entry(const EntryPointer& entry) {
  const uint64_t head_sequence = segments_.get_head_sequence();
  for (size_t i = 0; i < entry->extents.size(); ++i) {
    if (get_sequence(entry->extents[i].position) == head_sequence) {
      moves_.push_back({entry, i});
    }
  }
  if (get_sequence(entry->record_position) == head_sequence) {
    moves_.push_back({entry, Move::kRecord});
  }
}

void Compactor::start_move(const Move& move) {
  Entry& entry = *move.entry;
  if (entry.is_live && move.extent_index == Move::kRecord) {
    store_.write_entry_record(entry);
  } else if (move.extent_index < entry.extents.size()) {
    const Extent& extent = entry.extents[move.extent_index];
    copied_bytes_ += extent.size;
    ++pending_read_count_;
    reads_.emplace_back(store_.reader_, move.entry, extent.payload_offset, extent.size,
                        [this, move](const Slice& data) { move_extent(move, data); });
  }
}

void Compactor::move_extent(const Move& move, const Slice& data) {
  if (!data.empty()) {
    Entry& entry = *move.entry;
    Extent& extent = entry.extents[move.extent_index];
    store_.remove_live_bytes(extent.position, extent.size);
    extent = store_.write_fragment(entry, {entry.payload_id, extent.payload_offset, extent.size, extent.crc}, {}, data);
  }
  if (--pending_read_count_ == 0) {
    task_.schedule();
  }
}

void Compactor::release_segment() {
  // Recovery must learn of each commit whose releases made bytes of this segment garbage.
  for (size_t partition = 0; partition < store_.partitions_.size(); ++partition) {
    const PartitionCopy& copy = store_.partitions_[partition];
    const bool is_record_here = get_sequence(copy.record_position) == segments_.get_head_sequence();
    if (copy.header != copy.logged_header || !copy.get_corrupt_indexes().empty() ||
        (is_record_here && copy.header != CopyHeader{})) {
      store_.write_partition_record(partition);
    }
  }
  segments_.release_oldest_segment();
}

}  // namespace eagerpipe
