#include "tap/stream_reader.h"

#include <algorithm>

#include <fmt/core.h>
#include <poll.h>

namespace eagerpipe {
namespace {

using Clock = std::chrono::steady_clock;

/// The writer of a pipe usually gets the same signal, and then flushes its buffer.
constexpr Duration kStopGracePeriod = 1s;
constexpr Duration kMaxBacklogTime = 30s;
/// A capture whose first packet precedes its connection by more than this is an upload.
constexpr Duration kMaxLiveStartDelay = 2s;

}  // namespace

void StreamReader::read_pipe(const std::string& path) {
  Input input{path == "-" ? "stdin" : path, InputReader(path, false), StreamCapture(context_.writer, kind_)};
  read_to_end(input);
}

bool StreamReader::read_connection(SenderConnection& connection) {
  const auto read_raw = [&connection](MutableByteView destination) { return connection.read_bytes(destination); };
  Input input{.name = connection.get_name(),
              .reader = InputReader(connection.get_name(), read_raw, false),
              .capture = StreamCapture(context_.writer, kind_),
              .connection = &connection,
              .raw_bytes_at_stop = connection.get_backlog_bytes()};
  const bool has_ended = read_to_end(input) == Outcome::kEnded;
  if (has_ended) {
    connection.confirm_end();
  }
  if (const StreamCapture& capture = input.capture; const std::optional<Duration> time = capture.find_packet_time()) {
    may_get_backlog_ |= !has_ended || !capture.is_current() || capture.is_truncated() ||
                        capture.get_first_packet_time() < connection.get_open_time() - kMaxLiveStartDelay;
    end_time_ = Clock::now();
    end_packet_time_ = Duration(capture.find_quiet_time_ns().value_or(time->count()));
  }
  return input.reader.get_raw_bytes() > 0;
}

void StreamReader::advance_quiet_time(TimePoint idle_time) {
  if (end_time_ && !may_get_backlog_ && idle_time - *end_time_ >= context_.writer.get_quiet_interval()) {
    context_.writer.advance_time((end_packet_time_ + (idle_time - *end_time_)).count());
  }
}

StreamReader::Outcome StreamReader::read_to_end(Input& input) {
  SpoolWriter& writer = context_.writer;
  Outcome outcome = Outcome::kOpen;
  while (outcome == Outcome::kOpen) {
    if (context_.is_stopping && !stop_time_) {
      stop_time_ = Clock::now();
      stop_wall_time_ = std::chrono::system_clock::now().time_since_epoch();
    }
    // A stopping tap takes the backlog, which its writer considers delivered, beyond the spool's limit.
    if (!stop_time_ && !writer.has_space()) {
      writer.wait_for_release();
    } else if (wait_for_bytes(input)) {
      outcome = read_bytes(input);
      writer.set_partial_packet(outcome == Outcome::kOpen && input.capture.has_partial_record());
    } else if (is_grace_period_over(input)) {
      finish_capture(input);
      outcome = Outcome::kInterrupted;
      writer.set_partial_packet(false);
    } else if (const auto time_ns = input.capture.find_quiet_time_ns(); time_ns && !input.reader.is_inside_frame()) {
      writer.advance_time(*time_ns);
    }
  }
  return outcome;
}

bool StreamReader::wait_for_bytes(const Input& input) {
  const int timeout_ms = context_.writer.run_timers();
  if (input.reader.has_buffered_input() || (input.connection != nullptr && input.connection->has_unread_backlog())) {
    return true;
  }
  pollfd request{.fd = input.connection != nullptr ? input.connection->get_descriptor() : input.reader.get_descriptor(),
                 .events = POLLIN};
  return TEMP_FAILURE_RETRY(::poll(&request, 1, is_grace_period_over(input) ? 0 : timeout_ms)) > 0;
}

StreamReader::Outcome StreamReader::read_bytes(Input& input) {
  std::optional<size_t> size;
  try {
    size = input.reader.read_once(input.capture.get_space(context_.writer.get_read_bytes()));
  } catch (const Error& error) {
    input.capture.finish(stop_time_.has_value(), true);
    context_.reporter.report_failure(error);
    return Outcome::kInterrupted;
  }
  if (size == 0) {
    finish_capture(input);
    return Outcome::kEnded;
  }
  input.capture.commit(size.value_or(0));
  input.capture.write_records();
  input.read_time = Clock::now();
  if (const std::optional<Duration> packet_time = input.capture.find_packet_time()) {
    input.clock.record_read(input.read_time, *packet_time, input.capture.has_partial_record());
    if (input.connection != nullptr) {
      *input.connection->packet_time = *packet_time;
    }
  }
  if (!stop_time_) {
    input.raw_bytes_at_stop = std::max(input.raw_bytes_at_stop, input.reader.get_raw_bytes());
  } else if (input.reader.get_raw_bytes() > input.raw_bytes_at_stop + kMaxKernelBufferBytes ||
             (has_backlog(input) && input.read_time > std::max(*stop_time_, input.start_time) + kMaxBacklogTime)) {
    context_.reporter.report_failure(
        {ExitCode::kFailure, fmt::format("{:?} is still being written; the rest is not read", input.name)});
    finish_capture(input);
    return Outcome::kInterrupted;
  }
  return Outcome::kOpen;
}

void StreamReader::finish_capture(Input& input) {
  if (const std::string damage = input.capture.finish(stop_time_.has_value()); !damage.empty()) {
    context_.reporter.report_failure({ExitCode::kBadInput, fmt::format("{:?}: {}", input.name, damage)});
  }
}

bool StreamReader::has_backlog(const Input& input) const {
  return input.capture.find_packet_time() < stop_wall_time_ && !input.clock.has_sent_until(*stop_time_);
}

bool StreamReader::is_grace_period_over(const Input& input) const {
  return stop_time_ && Clock::now() - kStopGracePeriod >=
                           std::max(*stop_time_, has_backlog(input) ? input.read_time : input.start_time);
}

}  // namespace eagerpipe
