#include "tap/stream_set.h"

#include <algorithm>

#include <fmt/core.h>
#include <sys/socket.h>

namespace eagerpipe {
namespace {

using Clock = std::chrono::steady_clock;

/// The writer of a pipe usually gets the same signal, and then flushes its buffer.
constexpr Duration kStopGracePeriod = 1s;
/// More than the kernel buffers of a pipe, or of both ends of a connection, hold.
constexpr uint64_t kMaxBacklogBytes = 16U << 20;
constexpr Duration kMaxBacklogTime = 30s;
/// A stream without input for this long holds no other back.
constexpr Duration kMaxActiveIdleTime = 2s;
/// A capture whose first packet precedes its connection by more than this is an upload.
constexpr Duration kMaxLiveStartDelay = 2s;
/// Well below the four minutes after which Linux can discard the unsent bytes of a closed connection without a window.
constexpr Duration kMaxHoldTime = 120s;

bool is_readable(int descriptor) {
  pollfd request{.fd = descriptor, .events = POLLIN};
  return ::poll(&request, 1, 0) > 0;
}

bool has_input(const InputReader& reader) {
  return reader.has_buffered_input() || is_readable(reader.get_descriptor());
}

}  // namespace

void StreamSet::add_stream(const std::string& name, InputReader reader, const std::string& peer_host) {
  streams_.push_back({name, std::move(reader), StreamCapture(context_.writer, kind_), peer_host,
                      std::chrono::system_clock::now().time_since_epoch()});
  set_reset_on_close(streams_.back(), true);
}

void StreamSet::set_reset_on_close(const Stream& stream, bool is_enabled) {
  if (!stream.peer_host.empty()) {
    const linger option{.l_onoff = is_enabled ? 1 : 0, .l_linger = 0};
    ::setsockopt(stream.reader.get_descriptor(), SOL_SOCKET, SO_LINGER, &option, sizeof option);
  }
}

void StreamSet::read_streams(int listener, bool is_accepting) {
  SpoolWriter& writer = context_.writer;
  if (context_.is_stopping && !stop_time_) {
    stop_time_ = Clock::now();
    stop_wall_time_ = std::chrono::system_clock::now().time_since_epoch();
  }
  // A stopping tap takes the backlog, which its writers consider delivered, beyond the spool's limit.
  if (!stop_time_ && !writer.has_space()) {
    writer.wait_for_release();
    return;
  }
  update_holds();
  int timeout_ms = writer.run_timers();
  requests_.clear();
  for (const Stream& stream : streams_) {
    requests_.push_back({.fd = stream.is_held ? -1 : stream.reader.get_descriptor(), .events = POLLIN});
    timeout_ms = !stream.is_held && (stream.reader.has_buffered_input() || is_grace_over(stream)) ? 0 : timeout_ms;
  }
  requests_.push_back({.fd = is_accepting ? listener : -1, .events = POLLIN});
  if (::poll(requests_.data(), requests_.size(), timeout_ms) < 0) {
    return;
  }
  auto request = requests_.begin();
  bool has_partial_record = false;
  for (auto stream = streams_.begin(); stream != streams_.end();) {
    const bool has_bytes = (request++)->revents != 0 || stream->reader.has_buffered_input();
    bool has_ended = false;
    if (!stream->is_held && has_bytes) {
      has_ended = read_stream(*stream);
    } else if (!stream->is_held && is_grace_over(*stream)) {
      record_wait_timeout(*stream);
      finish_stream(*stream);
      has_ended = true;
    }
    if (has_ended) {
      record_end(*stream);
    }
    has_partial_record |= !has_ended && stream->capture.has_partial_record();
    stream = has_ended ? streams_.erase(stream) : std::next(stream);
  }
  writer.set_partial_packet(has_partial_record);
  // A connection that is not yet accepted may have earlier packets.
  if (listener < 0 || !is_readable(listener)) {
    advance_quiet_time();
  }
}

bool StreamSet::read_to_end() {
  has_read_input_ = false;
  while (!streams_.empty()) {
    read_streams();
  }
  return has_read_input_;
}

void StreamSet::exclude_wait_time(TimePoint now) {
  const Duration wait_time = context_.writer.take_wait_time();
  for (Stream& stream : streams_) {
    stream.read_time = std::min(now, stream.read_time + wait_time);
    stream.first_read_time = std::min(now, stream.first_read_time + wait_time);
  }
}

void StreamSet::update_holds() {
  const TimePoint now = Clock::now();
  exclude_wait_time(now);
  Duration earliest_time = Duration::max();
  Duration earliest_replay_time = Duration::max();
  Duration earliest_live_backlog_time = Duration::max();
  for (Stream& stream : streams_) {
    if (!is_active(stream, now)) {
      continue;
    }
    earliest_time = std::min(earliest_time, *stream.packet_time);
    stream.is_live |= stream.capture.is_current();
    // Only the recent rate counts, so a sender that has caught up with its backlog soon holds nobody.
    stream.first_packet_time =
        std::max(stream.first_packet_time, *stream.packet_time - 2 * (now - stream.first_read_time));
    if (is_catching_up(stream, now)) {
      earliest_replay_time = std::min(earliest_replay_time, *stream.packet_time);
      if (stream.is_live) {
        earliest_live_backlog_time = std::min(earliest_live_backlog_time, *stream.packet_time);
      }
    }
  }
  for (Stream& stream : streams_) {
    stream.is_awaited_by_live_stream = false;
    if (std::exchange(stream.is_awaited, false) && !may_have_unread_end(stream, true, now)) {
      record_wait_timeout(stream);
    }
  }
  // A stream's time limit starts at its release, so this bounds the time to stop.
  const bool may_hold = !stop_time_ || now < *stop_time_ + kMaxBacklogTime;
  for (Stream& stream : streams_) {
    if (!is_active(stream, now)) {
      continue;
    }
    const bool is_current = stream.has_spooled_packet ? stream.capture.is_current() : stream.is_live;
    const bool is_ahead = !is_current && *stream.packet_time - kMaxPacketTimeDifference >
                                             (stream.is_live ? earliest_live_backlog_time : earliest_replay_time);
    Stream* const predecessor = is_ahead ? nullptr : find_predecessor(stream, now);
    const bool needs_hold = is_ahead || predecessor != nullptr;
    stream.hold_deadline = needs_hold ? std::min(stream.hold_deadline, now + kMaxHoldTime) : TimePoint::max();
    const bool is_held = may_hold && needs_hold && now < stream.hold_deadline;
    if (is_held && predecessor != nullptr) {
      (stream.is_upload ? predecessor->is_awaited : predecessor->is_awaited_by_live_stream) = true;
    }
    if (std::exchange(stream.is_held, is_held)) {
      stream.release_time = stream.read_time = stream.first_read_time = now;
    }
    if (is_held) {
      continue;
    }
    if (*stream.packet_time - kMaxPacketTimeDifference > earliest_time &&
        !std::exchange(has_reported_time_difference_, true)) {
      Reporter::print_notice(
          fmt::format("{:?}: the packet times of concurrent connections differ by {:.0f} s, which can "
                      "split their flows; give each sender a port of its own",
                      stream.name, to_seconds(*stream.packet_time - earliest_time)));
    }
    spool_records(stream);
    stream.has_spooled_packet = true;
  }
}

void StreamSet::spool_records(Stream& stream) {
  stream.capture.write_records();
  stream.packet_time = stream.capture.find_packet_time();
}

StreamSet::Stream* StreamSet::find_predecessor(const Stream& stream, TimePoint now) {
  if (stream.has_spooled_packet) {
    return nullptr;
  }
  for (auto earlier = streams_.begin(); &*earlier != &stream; ++earlier) {
    if (earlier->is_held || earlier->peer_host != stream.peer_host || earlier->packet_time > stream.packet_time) {
      continue;
    }
    // A stream that may be live waits only for an upload's unread bytes, so never for another sender's pace.
    if (stream.is_upload
            ? may_have_unread_end(*earlier, stream.waits_for_bytes_in_flight, now)
            : earlier->is_upload && earlier->live_awaited_bytes <= kMaxBacklogBytes && has_input(earlier->reader)) {
      return &*earlier;
    }
  }
  return nullptr;
}

bool StreamSet::may_have_unread_end(const Stream& stream, bool includes_bytes_in_flight, TimePoint now) {
  const bool is_sending = stream.packet_time ? is_active(stream, now) && is_catching_up(stream, now)
                                             : now - stream.first_read_time < kMaxActiveIdleTime;
  return stream.awaited_bytes <= kMaxBacklogBytes &&
         ((includes_bytes_in_flight && is_sending) || has_input(stream.reader));
}

void StreamSet::record_wait_timeout(const Stream& predecessor) {
  if (!predecessor.release_time) {
    return;
  }
  for (Stream& stream : streams_) {
    stream.waits_for_bytes_in_flight &= stream.peer_host != predecessor.peer_host;
  }
}

bool StreamSet::is_active(const Stream& stream, TimePoint now) {
  return stream.packet_time && (stream.is_held || now - stream.read_time < kMaxActiveIdleTime);
}

bool StreamSet::is_catching_up(const Stream& stream, TimePoint now) {
  return *stream.packet_time - stream.first_packet_time >= 2 * (now - stream.first_read_time - kMaxActiveIdleTime);
}

bool StreamSet::read_stream(Stream& stream) {
  const uint64_t previous_raw_bytes = stream.reader.get_raw_bytes();
  std::optional<size_t> size;
  try {
    size = stream.reader.read_once(stream.capture.get_space(context_.writer.get_read_bytes()));
  } catch (const Error& error) {
    stream.capture.finish(stop_time_.has_value(), true);
    context_.reporter.report_failure(error);
    return true;
  }
  if (size == 0) {
    stream.has_left = stream.capture.is_current() && !stream.capture.has_partial_record();
    finish_stream(stream);
    set_reset_on_close(stream, false);
    return true;
  }
  stream.capture.commit(size.value_or(0));
  has_read_input_ |= stream.reader.get_raw_bytes() > 0;
  stream.read_time = Clock::now();
  const uint64_t read_bytes = stream.reader.get_raw_bytes() - previous_raw_bytes;
  stream.awaited_bytes += stream.is_awaited ? read_bytes : 0;
  stream.live_awaited_bytes += stream.is_awaited_by_live_stream ? read_bytes : 0;
  if (!stream.packet_time) {
    stream.packet_time = stream.capture.find_packet_time();
    stream.first_packet_time = stream.packet_time.value_or(0s);
    stream.first_read_time = stream.packet_time ? stream.read_time : stream.first_read_time;
    stream.is_upload = stream.packet_time && *stream.packet_time < stream.open_wall_time - kMaxLiveStartDelay;
    stream.is_live = stream.packet_time && StreamCapture::is_current_time(*stream.packet_time);
    may_get_backlog_ |= stream.is_upload;
    update_holds();
  }
  if (!stream.is_held) {
    spool_records(stream);
  }
  if (stream.packet_time) {
    stream.clock.record_read(stream.read_time, *stream.packet_time, stream.capture.has_partial_record());
  }
  if (!stop_time_) {
    stream.raw_bytes_at_stop = stream.reader.get_raw_bytes();
  } else if (stream.reader.get_raw_bytes() - stream.raw_bytes_at_stop > kMaxBacklogBytes ||
             (has_backlog(stream) && stream.read_time > get_drain_start_time(stream) + kMaxBacklogTime)) {
    context_.reporter.report_failure(
        {ExitCode::kFailure, fmt::format("{:?} is still being written; the rest is not read", stream.name)});
    finish_stream(stream);
    return true;
  }
  return false;
}

void StreamSet::finish_stream(Stream& stream) {
  if (const std::string damage = stream.capture.finish(stop_time_.has_value()); !damage.empty()) {
    context_.reporter.report_failure({ExitCode::kBadInput, fmt::format("{:?}: {}", stream.name, damage)});
  }
}

void StreamSet::record_end(const Stream& stream) {
  if (stream.packet_time) {
    may_get_backlog_ |= !stream.has_left;
    leave_time_ = Clock::now();
    leave_packet_time_ = Duration(stream.capture.find_quiet_time_ns().value_or(stream.packet_time->count()));
  }
}

bool StreamSet::has_backlog(const Stream& stream) const {
  return stream.packet_time < stop_wall_time_ && !stream.clock.has_sent_until(*stop_time_);
}

TimePoint StreamSet::get_drain_start_time(const Stream& stream) const {
  return std::max(*stop_time_, stream.release_time.value_or(*stop_time_));
}

bool StreamSet::is_grace_over(const Stream& stream) const {
  return stop_time_ && Clock::now() - kStopGracePeriod >= (has_backlog(stream) ? std::max(*stop_time_, stream.read_time)
                                                                               : get_drain_start_time(stream));
}

void StreamSet::advance_quiet_time() {
  std::optional<int64_t> time_ns = INT64_MAX;
  for (const Stream& stream : streams_) {
    time_ns = stream.reader.is_inside_frame() ? std::nullopt : std::min(time_ns, stream.capture.find_quiet_time_ns());
  }
  if (time_ns && !streams_.empty()) {
    context_.writer.advance_time(*time_ns);
  } else if (streams_.empty() && leave_time_ && !may_get_backlog_) {
    if (const Duration idle_time = Clock::now() - *leave_time_; idle_time >= context_.writer.get_quiet_interval()) {
      context_.writer.advance_time((leave_packet_time_ + idle_time).count());
    }
  }
}

}  // namespace eagerpipe
