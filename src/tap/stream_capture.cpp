#include "tap/stream_capture.h"

#include <algorithm>

namespace eagerpipe {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kQuietInterval = 1s;
/// Covers a capture program's buffering, and the difference between its clock and this host's.
constexpr Duration kMaxCurrentPacketAge = 10s;
const Duration kProcessStartTime = std::chrono::system_clock::now().time_since_epoch();

}  // namespace

StreamCapture::StreamCapture(SpoolWriter& writer, Kind kind)
    : writer_(writer), kind_(kind), keeps_damage_(kind == Kind::kOnlyCapture), cutter_(writer.get_chunk_bytes()) {
  if (kind == Kind::kInterface) {
    writer_.mark_as_new(true);
  }
}

void StreamCapture::write_records() {
  const uint64_t packet_count = scanner_.get_packet_count();
  const bool is_stream_empty = writer_.get_packet_count() == 0;
  while (const auto part = cutter_.take_part()) {
    writer_.write_records(scanner_, part->bytes, keeps_damage_);
  }
  if (scanner_.get_packet_count() > packet_count) {
    const Duration now = std::chrono::system_clock::now().time_since_epoch();
    is_current_ =
        kind_ == Kind::kInterface || std::chrono::abs(now - Duration(scanner_.get_time_ns())) <= kMaxCurrentPacketAge;
    if (const Duration first_time(scanner_.get_first_time_ns());
        is_stream_empty && first_time >= kProcessStartTime && first_time <= now) {
      writer_.mark_as_new(true);
    }
    packet_arrival_time_ = Clock::now();
    next_quiet_time_ = packet_arrival_time_ + std::max(writer_.get_flush_interval(), kQuietInterval);
  }
}

void StreamCapture::handle_idle_input() {
  // A writer that stops inside a record has stalled, and still has packets of the time before.
  if (const TimePoint now = Clock::now(); is_current_ && !has_partial_record() && now >= next_quiet_time_) {
    writer_.advance_time(scanner_.get_time_ns() + Duration(now - packet_arrival_time_).count());
    next_quiet_time_ = now + std::max(writer_.get_flush_interval(), kQuietInterval);
  }
}

std::string StreamCapture::finish(bool is_interrupted) {
  keeps_damage_ &= !is_interrupted;
  cutter_.finish();
  write_records();
  if (!keeps_damage_ && scanner_.has_damage() && !scanner_.get_preamble().empty()) {
    writer_.add_dropped_packets(1);
  }
  return is_interrupted && scanner_.is_truncated() ? "" : scanner_.describe_damage();
}

}  // namespace eagerpipe
