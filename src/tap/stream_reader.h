#pragma once

#include "capture/input_reader.h"
#include "tap/live_input.h"
#include "tap/sender_clock.h"
#include "tap/sender_connection.h"
#include "tap/stream_capture.h"

namespace eagerpipe {

/// Spools the captures of one source, a pipe or a sender's consecutive connections, one after the other. After the
/// request to stop, it still takes what their writers had captured before, within limits of size and time.
class StreamReader {
 public:
  StreamReader(const LiveContext& context, StreamCapture::Kind kind) : context_(context), kind_(kind) {}

  /// "-" is stdin.
  void read_pipe(const std::string& path);
  /// Returns whether the connection had any byte.
  bool read_connection(SenderConnection& connection);
  /// Between connections: lets idle flows end if the sender is known to have had nothing to send until `idle_time`.
  void advance_quiet_time(TimePoint idle_time);

 private:
  struct Input {
    std::string name;
    InputReader reader;
    StreamCapture capture;
    /// Null for a pipe.
    SenderConnection* connection = nullptr;
    SenderClock clock{};
    TimePoint start_time = std::chrono::steady_clock::now();
    TimePoint read_time = start_time;
    /// The bytes that the tap had before the request to stop.
    uint64_t raw_bytes_at_stop = 0;
  };

  enum class Outcome : uint8_t { kOpen, kEnded, kInterrupted };

  Outcome read_to_end(Input& input);
  bool wait_for_bytes(const Input& input);
  /// Spools one read.
  Outcome read_bytes(Input& input);
  /// Its packets are from before the request to stop, so its writer may have more of them.
  bool has_backlog(const Input& input) const;
  bool is_grace_period_over(const Input& input) const;
  void finish_capture(Input& input);

  const LiveContext& context_;
  StreamCapture::Kind kind_;
  std::optional<TimePoint> stop_time_;
  Duration stop_wall_time_{};
  /// The sender has uploaded earlier packets or lost a connection, so a time without a connection may not be quiet.
  bool may_get_backlog_ = false;
  /// When the last connection with a packet ended, and the packet time then.
  std::optional<TimePoint> end_time_;
  Duration end_packet_time_{};
};

}  // namespace eagerpipe
