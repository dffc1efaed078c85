#pragma once

#include <list>
#include <vector>

#include <poll.h>

#include "capture/input_reader.h"
#include "tap/live_input.h"
#include "tap/sender_clock.h"
#include "tap/stream_capture.h"

namespace eagerpipe {

/// Reads pipes or connections, each with one capture, into one stream.
class StreamSet {
 public:
  StreamSet(const LiveContext& context, StreamCapture::Kind kind) : context_(context), kind_(kind) {}

  void add_stream(const std::string& name, InputReader reader, const std::string& peer_host = "");
  size_t get_size() const { return streams_.size(); }
  /// Waits briefly for input or, with `is_accepting`, for `listener`, and spools one read of each stream.
  void read_streams(int listener = -1, bool is_accepting = false);
  /// Returns whether it has read any byte.
  bool read_to_end();
  /// Lets idle flows end if every sender is quiet or has left. read_streams calls it.
  void advance_quiet_time();

 private:
  struct Stream {
    std::string name;
    InputReader reader;
    StreamCapture capture;
    std::string peer_host;
    Duration open_wall_time{};
    SenderClock clock{};
    /// What was read before the request to stop.
    uint64_t raw_bytes_at_stop = 0;
    TimePoint read_time{};
    /// That of StreamCapture::find_packet_time, and its first value with the time of that read (until then, of the
    /// connection).
    std::optional<Duration> packet_time{};
    Duration first_packet_time{};
    TimePoint first_read_time = std::chrono::steady_clock::now();
    /// Its first packet precedes its connection.
    bool is_upload = false;
    /// A packet was current when it was read. It stays set, because the tap's own waits make later packets old.
    bool is_live = false;
    bool is_held = false;
    /// Ends its consecutive waits for other streams.
    TimePoint hold_deadline = TimePoint::max();
    /// The end of its last hold.
    std::optional<TimePoint> release_time{};
    bool has_spooled_packet = false;
    /// Without it, the stream waits only while a predecessor has unread bytes.
    bool waits_for_bytes_in_flight = true;
    /// A later stream waits for its end, and the raw bytes that were read during such waits.
    bool is_awaited = false;
    uint64_t awaited_bytes = 0;
    /// The same for the later streams that are no uploads, so that they leave an upload its whole limit.
    bool is_awaited_by_live_stream = false;
    uint64_t live_awaited_bytes = 0;
    /// It has ended in order, and its sender had nothing else to send.
    bool has_left = false;
  };

  /// A sender takes an orderly close for a confirmation. So an accepted connection is reset, also by a crash, unless
  /// all of it is spooled, up to the sender's end.
  static void set_reset_on_close(const Stream& stream, bool is_enabled);
  static void spool_records(Stream& stream);
  /// No stream is read while the spool waits for space, so that time makes none idle or slow.
  void exclude_wait_time(TimePoint now);
  /// The stream has one clock, so a later capture would end the flows of an earlier one. This holds a replay back while
  /// an earlier one is catching up. A live capture's writer would drop packets, so only its backlog is held, and only
  /// for another live capture's.
  void update_holds();
  /// A sender's close returns while the kernel still has its bytes, so its next connection overlaps that one. Returns
  /// an earlier stream that `stream` may continue in this way and must wait for, or null.
  Stream* find_predecessor(const Stream& stream, TimePoint now);
  /// Whether `stream` may be closed with bytes that are unread or, with `includes_bytes_in_flight`, yet to arrive.
  static bool may_have_unread_end(const Stream& stream, bool includes_bytes_in_flight, TimePoint now);
  /// A wait for `predecessor` has ended without its close. A release restarts a stream's timeout, so the timeouts of
  /// held streams would add up; the first to expire therefore ends its host's current waits for bytes in flight.
  void record_wait_timeout(const Stream& predecessor);
  static bool is_active(const Stream& stream, TimePoint now);
  /// Whether its packet time advances at least twice as fast as the clock, or it has only just started.
  static bool is_catching_up(const Stream& stream, TimePoint now);
  /// Returns whether the stream has ended.
  bool read_stream(Stream& stream);
  void finish_stream(Stream& stream);
  /// Its packets are from before the request to stop, so its writer may have more of them.
  bool has_backlog(const Stream& stream) const;
  void record_end(const Stream& stream);
  /// The start of the stream's time limits after the request to stop. They exclude the time for which it is held.
  TimePoint get_drain_start_time(const Stream& stream) const;
  bool is_grace_over(const Stream& stream) const;

  const LiveContext& context_;
  StreamCapture::Kind kind_;
  std::list<Stream> streams_;
  std::vector<pollfd> requests_;
  std::optional<TimePoint> stop_time_;
  Duration stop_wall_time_{};
  bool has_reported_time_difference_ = false;
  bool has_read_input_ = false;
  /// Some sender has uploaded earlier packets or lost its connection, so a time without streams may not be quiet.
  bool may_get_backlog_ = false;
  /// When the last sender left, and the packet time then.
  std::optional<TimePoint> leave_time_;
  Duration leave_packet_time_{};
};

}  // namespace eagerpipe
