#include "tap/stream_capture.h"

#include <algorithm>

namespace eagerpipe {
namespace {

using Clock = std::chrono::steady_clock;

/// Covers a capture program's buffering, and the difference between its clock and this host's.
constexpr Duration kMaxCurrentPacketAge = 10s;
const Duration kProcessStartTime = std::chrono::system_clock::now().time_since_epoch();

}  // namespace

StreamCapture::StreamCapture(SpoolWriter& writer, Kind kind)
    : writer_(writer), kind_(kind), keeps_damage_(kind == Kind::kOnlyCapture), cutter_(writer.get_chunk_bytes()) {
  if (kind == Kind::kInterface) {
    writer_.mark_as_new(true);
  } else if (kind == Kind::kOneOfCaptures) {
    filter_.emplace();
  }
}

void StreamCapture::write_records(ByteView whole_records) {
  const uint64_t packet_count = scanner_.get_packet_count();
  const bool is_stream_empty = writer_.get_packet_count() == 0;
  if (!whole_records.empty()) {
    writer_.write_records(scanner_, whole_records);
  }
  while (const auto part = cutter_.take_part()) {
    writer_.write_records(scanner_, part->bytes, keeps_damage_);
  }
  for (ByteView records; filter_ && !(records = filter_->take_records(writer_.get_chunk_bytes(), true)).empty();) {
    writer_.add_dropped_packets(filter_->follows_damage() ? 1 : 0);
    writer_.write_records(scanner_, records);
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
  }
}

std::optional<int64_t> StreamCapture::find_quiet_time_ns() const {
  const Duration idle_time = Clock::now() - packet_arrival_time_;
  // A writer that stops inside a record has stalled, and still has packets of the time before.
  const bool is_quiet = is_current_ && !has_partial_record() && idle_time >= writer_.get_quiet_interval();
  return is_quiet ? std::optional(scanner_.get_time_ns() + idle_time.count()) : std::nullopt;
}

std::optional<Duration> StreamCapture::find_packet_time() const {
  return scanner_.get_packet_count() > 0 ? std::optional(Duration(scanner_.get_time_ns())) : std::nullopt;
}

std::string StreamCapture::finish(bool is_interrupted, bool has_read_error) {
  keeps_damage_ &= !is_interrupted;
  is_truncated_ = has_partial_record();
  if (filter_ && !is_interrupted) {
    filter_->finish();
  }
  cutter_.finish();
  write_records();
  if (keeps_damage_ && (has_read_error || scanner_.is_truncated())) {
    writer_.mark_input_as_damaged();
  }
  const bool is_cut = filter_ && filter_->ends_inside_record();
  if (!keeps_damage_ && (is_cut || scanner_.has_damage()) && !scanner_.get_headers().empty()) {
    writer_.add_dropped_packets(1);
  }
  if (filter_ && !filter_->get_damage().empty()) {
    return filter_->get_damage();
  }
  if (is_cut && !is_interrupted) {
    return "truncated capture: it ends inside a record";
  }
  // An empty connection among several, such as a health check, is no capture and loses nothing.
  if (filter_ && scanner_.get_headers().empty()) {
    return "";
  }
  return is_interrupted && scanner_.is_truncated() ? "" : scanner_.describe_damage();
}

}  // namespace eagerpipe
