#include "storage/compactor.h"

#include <algorithm>

#include "base/error.h"

namespace eagerpipe {
namespace {

/// A log of this many segments is not worth shortening.
constexpr size_t kSmallSegmentCount = 8;
/// A segment with at most this fraction of live bytes is freed early.
constexpr size_t kSparseDivisor = 64;
/// Retaining a segment takes the space of its entry records and frees none. If those are charged more than this
/// fraction of it, it needs kMinRetentionFreeSegmentCount free segments.
constexpr size_t kFewRecordsDivisor = 16;
constexpr size_t kMinRetentionFreeSegmentCount = 5;
/// While space is not short, a segment is retained only if that frees this many.
constexpr size_t kMinSparseSegmentsPerRetention = 3;
/// Such a segment is copied instead if at most this fraction of it is live.
constexpr size_t kCopiedHeadDivisor = 8;
/// Extents are read this many bytes at a time, or one at a time if they are larger.
constexpr size_t kReadAheadBytes = 128U << 10;

}  // namespace

Compactor::Compactor(EventLoop& loop, LogStore& store, const RecoveredLog& log)
    : store_(store),
      segments_(store.segments_),
      suspect_sequence_(log.has_lost_records ? log.damaged_sequence : 0),
      damaged_sequences_(log.damaged_sequences),
      task_(loop, [this] { run(); }) {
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
    } else if (pending_read_count_ > 0) {
      return;
    } else if (victim_ && has_unplanned_extents_) {
      plan_moves();
    } else if (victim_) {
      // Before the writers would wait for the archive, it takes the risk that a crash loses some of its reports.
      if (store_.archive_ != nullptr && !store_.archive_->prepare_release(victim_->sequence) &&
          segments_.get_free_segment_count() > kReservedSegmentCount + 1) {
        return;
      }
      finish_victim();
    } else {
      victim_ = choose_victim();
      if (!victim_) {
        return;
      }
      plan_moves();
    }
  }
}

void Compactor::free_damaged_segment(uint64_t sequence) {
  damaged_sequences_.insert(sequence);
  segments_.seal_segments(sequence);
  task_.schedule();
}

std::optional<Compactor::Victim> Compactor::choose_victim() {
  const std::map<uint64_t, Segment>& retained = segments_.get_retained_segments();
  if (!retained.empty() && retained.begin()->first <= suspect_sequence_) {
    return Victim{retained.begin()->first};
  }
  std::erase_if(damaged_sequences_, [this](uint64_t sequence) { return !segments_.has_segment(sequence); });
  if (!damaged_sequences_.empty() && retained.contains(*damaged_sequences_.begin())) {
    return Victim{*damaged_sequences_.begin()};
  }
  const uint64_t head_sequence = segments_.get_head_sequence();
  const bool is_head_durable = head_sequence < get_sequence(segments_.get_durable_position());
  if (!damaged_sequences_.empty()) {
    // A sealed segment may still have batches to write.
    const bool is_due = is_head_durable || segments_.get_durable_position() == segments_.get_end_position();
    return is_due ? std::optional(choose_head_victim()) : std::nullopt;
  }
  if (segments_.get_segment_count() <= kSmallSegmentCount) {
    return std::nullopt;
  }
  const bool may_free_early =
      is_head_durable && segments_.get_segment_count() - retained.size() > get_small_segment_count();
  if (may_free_early && is_sparse(segments_.get_segment(head_sequence))) {
    return Victim{head_sequence};
  }
  if (const uint64_t last_sequence = get_sequence(segments_.get_end_position()); searched_sequence_ != last_sequence) {
    for (const auto& [sequence, segment] : retained) {
      if (is_sparse(segment)) {
        return Victim{sequence};
      }
    }
    dead_prefix_sequence_ = head_sequence <= dead_prefix_sequence_ ? dead_prefix_sequence_ : find_dead_prefix();
    searched_sequence_ = last_sequence;
  }
  if (may_free_early && head_sequence <= dead_prefix_sequence_) {
    return choose_head_victim();
  }
  const bool is_space_short =
      segments_.get_max_segment_count() <= segments_.get_segment_count() + kStartFreeSegmentCount;
  return is_space_short ? choose_emptiest_segment(is_head_durable) : std::nullopt;
}

Compactor::Victim Compactor::choose_head_victim() {
  const uint64_t sequence = segments_.get_head_sequence();
  const Segment& head = segments_.get_segment(sequence);
  return {sequence, sequence > suspect_sequence_ && !damaged_sequences_.contains(sequence) &&
                        head.live_bytes > segments_.get_segment_bytes() / kCopiedHeadDivisor &&
                        can_retain_segment(head, sum_header_bytes(sequence))};
}

uint64_t Compactor::find_dead_prefix() const {
  const uint64_t head_sequence = segments_.get_head_sequence();
  const size_t min_sparse_count = get_small_segment_count();
  uint64_t last_sequence = 0;
  size_t sparse_count = 0;
  for (uint64_t sequence = head_sequence; sequence < get_sequence(segments_.get_durable_position()); ++sequence) {
    if (is_sparse(segments_.get_segment(sequence)) && ++sparse_count > min_sparse_count &&
        sparse_count >= (sequence - head_sequence + 1 - sparse_count) * kMinSparseSegmentsPerRetention) {
      last_sequence = sequence;
    }
  }
  return last_sequence;
}

bool Compactor::is_sparse(const Segment& segment) const {
  return segment.live_bytes <= segments_.get_segment_bytes() / kSparseDivisor;
}

size_t Compactor::get_small_segment_count() const {
  // Partition records are not among the live bytes, but freeing their segments early would only write them again.
  return kSmallSegmentCount + store_.compute_max_header_bytes() / segments_.get_segment_bytes();
}

uint64_t Compactor::sum_header_bytes(uint64_t sequence) const {
  uint64_t header_bytes = 0;
  for (const PartitionCopy& copy : store_.partitions_) {
    if (sequence == 0 || get_sequence(copy.record_position) == sequence) {
      header_bytes += LogStore::compute_header_bytes(copy);
    }
  }
  return header_bytes;
}

std::optional<Compactor::Victim> Compactor::choose_emptiest_segment(bool is_head_durable) {
  const uint64_t head_sequence = segments_.get_head_sequence();
  const Segment& head = segments_.get_segment(head_sequence);
  // Partition records are copied too. A head that is full of them must not pass for the emptiest segment.
  const uint64_t head_header_bytes = sum_header_bytes(head_sequence);
  std::optional<Victim> victim = is_head_durable ? std::optional(Victim{head_sequence}) : std::nullopt;
  uint64_t live_bytes = is_head_durable ? head.live_bytes + head_header_bytes : UINT64_MAX;
  for (const auto& [sequence, segment] : segments_.get_retained_segments()) {
    if (segment.live_bytes < live_bytes) {
      victim = {sequence};
      live_bytes = segment.live_bytes;
    }
  }
  const bool may_retain = is_head_durable && can_retain_segment(head, head_header_bytes);
  const uint64_t mean_bytes = (sum_live_bytes() + sum_header_bytes(0)) / segments_.get_segment_count();
  return may_retain && live_bytes > mean_bytes ? Victim{head_sequence, true} : victim;
}

bool Compactor::can_retain_segment(const Segment& segment, uint64_t header_bytes) const {
  // Writers that have reached the reserve would otherwise wait until a whole run of full segments is copied.
  const bool has_few_records = segment.entry_ids.get_count() * kEntryChargeBytes + header_bytes <=
                               segments_.get_segment_bytes() / kFewRecordsDivisor;
  const size_t min_free_count = has_few_records ? kReservedSegmentCount : kMinRetentionFreeSegmentCount;
  // A file that is larger than a segment is left from a higher limit.
  return segment.durable_bytes <= segments_.get_segment_bytes() &&
         segments_.get_max_segment_count() >= segments_.get_segment_count() + min_free_count;
}

uint64_t Compactor::sum_live_bytes() const {
  uint64_t live_bytes = 0;
  for (uint64_t sequence = segments_.find_next_sequence(0); sequence <= get_sequence(segments_.get_end_position());
       sequence = segments_.find_next_sequence(sequence + 1)) {
    live_bytes += segments_.get_segment(sequence).live_bytes;
  }
  return live_bytes;
}

void Compactor::plan_moves() {
  has_unplanned_extents_ = false;
  Segment& segment = segments_.get_segment(victim_->sequence);
  if (segment.live_bytes == 0) {
    return;
  }
  std::vector<EntryId> entry_ids = segment.entry_ids.decode_ids();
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
}

void Compactor::plan_entry(const EntryPointer& entry) {
  for (size_t i = 0; i < entry->extents.size() && !victim_->is_retained; ++i) {
    if (get_sequence(entry->extents[i].position) == victim_->sequence) {
      moves_.push_back({entry, i});
    }
  }
  if (get_sequence(entry->record_position) == victim_->sequence) {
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

void Compactor::finish_victim() {
  const auto [sequence, is_retained] = *std::exchange(victim_, std::nullopt);
  // Recovery must learn of each commit whose releases made bytes of this segment garbage. It must also learn that
  // the holes are gone, or it would take a released entry that reappears without its fragments for a corrupt one.
  for (size_t partition = 0; partition < store_.partitions_.size(); ++partition) {
    const PartitionCopy& copy = store_.partitions_[partition];
    const bool is_record_here = get_sequence(copy.record_position) == sequence;
    if (copy.header != copy.logged_header || copy.has_holes() != copy.has_logged_holes ||
        !copy.get_corrupt_indexes().empty() || (is_record_here && copy.header != CopyHeader{})) {
      store_.write_partition_record(partition);
    }
  }
  is_retained ? segments_.retain_head_segment() : segments_.release_segment(sequence);
}

}  // namespace eagerpipe
