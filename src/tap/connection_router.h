#pragma once

#include <list>
#include <stop_token>
#include <vector>

#include "tap/connection_queue.h"

namespace eagerpipe {

/// Accepts the connections of `--listen --follow`, and gives each source a stream of its own, because a stream has one
/// packet clock.
///
/// The connections of one address continue each other's stream in the order of their acceptance. A sender's close
/// returns before its bytes have arrived, so a connection waits for the end of the previous one, and its bytes go to a
/// backlog file meanwhile. If the previous one proves to be concurrent, the two are different sources, and the later
/// takes another stream.
class ConnectionRouter {
 public:
  /// `first_queue` is that of the stream of `context`. Messages call the listener `name`.
  ConnectionRouter(const LiveContext& context, FileDescriptor listener, std::string name,
                   std::shared_ptr<ConnectionQueue> first_queue);

  /// Ends each stream's input when the tap is asked to stop and each connection has its stream, or at `stop_token`.
  void run(const std::stop_token& stop_token);

 private:
  struct Stream {
    std::shared_ptr<ConnectionQueue> queue;
    /// Of its latest connection; the host is empty before the first.
    std::string peer_host{};
    std::weak_ptr<SenderConnection> connection{};
    std::shared_ptr<std::atomic<Duration>> packet_time{};
    uint64_t connection_number = 0;
    bool has_failed = false;
  };

  /// A connection without a stream.
  struct Arrival {
    std::shared_ptr<SenderConnection> connection;
    TimePoint accept_time;
    std::optional<Duration> first_packet_time{};
    /// The Stream::connection_number for whose end it waits, and that one's received bytes at the wait's start and at
    /// the last check.
    uint64_t awaited_number = 0;
    uint64_t start_bytes = 0;
    uint64_t checked_bytes = 0;
    /// The wait ends then, unless the awaited connection delivers further bytes, which extend it up to the maximum.
    TimePoint deadline{};
    TimePoint max_deadline{};
  };

  void accept_connections(size_t max_count);
  /// Returns whether a backlog has grown.
  bool route_arrivals();
  /// Returns false if the connection must wait.
  bool route_connection(Arrival& arrival);
  /// Of the streams of the connection's address, the one whose packet time is nearest to its own; null if none.
  Stream* find_continued_stream(const Arrival& arrival);
  /// Whether the open connection of `stream` may be closed by its sender, with its last bytes yet to arrive.
  static bool may_be_draining(Arrival& arrival, const Stream& stream, const SenderConnection& previous);
  /// Null if every stream has an open connection.
  Stream* find_free_stream(const std::string& peer_host);
  Stream& add_stream();
  uint64_t count_backlog_bytes() const;
  void wait_for_connections() const;

  const LiveContext& context_;
  FileDescriptor listener_;
  std::string name_;
  std::deque<Stream> streams_;
  std::list<Arrival> arrivals_;
  /// All that are open, with or without a stream.
  std::vector<std::weak_ptr<SenderConnection>> connections_;
  uint64_t routed_count_ = 0;
};

/// Returns null if none waits.
std::shared_ptr<SenderConnection> accept_connection(const FileDescriptor& listener, const std::string& name);

}  // namespace eagerpipe
