#include "storage/scrubber.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "storage/compactor.h"

namespace eagerpipe {
namespace {

/// More than the largest record. With kMaxPause, the rate is about 4 MiB/s.
constexpr size_t kPartBytes = 272U << 10;
constexpr Duration kMaxPause = 60ms;
constexpr double kFirstPassBytesPerS = 64U << 20;

}  // namespace

Scrubber::Scrubber(EventLoop& loop, LogStore& store, uint64_t unverified_sequence)
    : loop_(loop),
      store_(store),
      segments_(store.segments_),
      pass_end_position_(unverified_sequence > 0 ? make_position(unverified_sequence + 1, 0) : 0),
      timer_(loop, [this] { read_next_part(); }) {
  timer_.start_after(unverified_sequence > 0 ? 0s : kPassInterval);
}

void Scrubber::read_next_part() {
  position_ = std::max(position_, make_position(segments_.find_next_sequence(get_sequence(position_)), 0));
  for (; position_ < pass_end_position_; skip_segment()) {
    const Segment& segment = segments_.get_segment(get_sequence(position_));
    if (segment.file && get_offset(position_) < segment.durable_bytes) {
      const size_t size = std::min(kPartBytes, segment.durable_bytes - get_offset(position_));
      store_.reader_.read_segment(position_, size, [this, start_time = loop_.get_time()](const Slice& data) {
        const uint64_t previous_bytes = scrubbed_bytes_;
        if (!data.empty()) {
          verify_part(data.get_bytes());
        }
        timer_.start_after(compute_pause(segments_.get_segment_count() * segments_.get_segment_bytes(),
                                         scrubbed_bytes_ - previous_bytes, loop_.get_time() - start_time,
                                         is_first_pass_));
      });
      return;
    }
  }
  position_ = 0;
  is_first_pass_ = false;
  pass_end_position_ = segments_.get_segment_count() > 0 ? segments_.get_durable_position() : 0;
  timer_.start_after(kPassInterval);
}

Duration Scrubber::compute_pause(uint64_t log_bytes, uint64_t part_bytes, Duration read_duration, bool is_first_pass) {
  const double bytes_per_s =
      std::max(static_cast<double>(log_bytes) / to_seconds(kMaxPassDuration), is_first_pass ? kFirstPassBytesPerS : 1);
  const Duration interval = from_seconds(static_cast<double>(part_bytes) / bytes_per_s);
  // A slow device gets half of its time for other work.
  return std::min(kMaxPause, std::max(interval - read_duration, read_duration));
}

void Scrubber::verify_part(ByteView bytes) {
  const uint64_t sequence = get_sequence(position_);
  bool has_salt = get_offset(position_) > 0;
  if (const auto header = has_salt ? std::nullopt : parse_segment_header(bytes)) {
    has_salt = header->sequence == sequence;
    salt_ = header->salt;
  }
  const LogPosition first_position = position_;
  while (const auto record = has_salt ? parse_leading_record(bytes, salt_, get_offset(position_)) : std::nullopt) {
    position_ += record->get_size();
    bytes = bytes.subspan(record->get_size());
    if (!record->is_payload_intact()) {
      mark_payload_corrupt(position_ - record->payload.size());
      // Even a released entry may reappear after a restart, and would then count as corrupt.
      repair_segment();
    }
  }
  scrubbed_bytes_ += position_ - first_position;
  // A later record may only be cut off by the end of the part. It is then the first of the next part.
  if (position_ == first_position) {
    spdlog::error("the log record at offset {} of segment {} fails its checksum; the segment is rewritten",
                  get_offset(position_), sequence);
    repair_segment();
    skip_segment();
  }
}

void Scrubber::repair_segment() {
  // The segment's start stands for the damage, because the repair seals the segment and writes to a later one.
  store_.read_health_.record_damage(make_position(get_sequence(position_), 0), segments_.get_end_position());
  store_.compactor_->free_damaged_segment(get_sequence(position_));
}

void Scrubber::mark_payload_corrupt(LogPosition position) {
  for (const auto& [partition, index] : segments_.get_segment(get_sequence(position)).entry_ids.decode_ids()) {
    const EntryPointer entry = store_.get_partition(partition).find_entry(index);
    if (entry && std::ranges::count(entry->extents, position, &Extent::position) > 0) {
      store_.mark_corrupt(*entry);
      return;
    }
  }
}

}  // namespace eagerpipe
