#include "tap/connection_router.h"

#include <algorithm>
#include <cmath>
#include <set>

#include <fmt/core.h>
#include <poll.h>

#include "runtime/socket_address.h"

namespace eagerpipe {
namespace {

using Clock = std::chrono::steady_clock;

/// Further connections wait in the listener's backlog. It is also the limit of the streams.
constexpr size_t kMaxConnectionCount = kMaxInputStreamCount;
/// The rest of a closed connection arrives at this rate or faster, with pauses of up to kMaxDrainPause, and within
/// kMaxDrainTime.
constexpr double kMinDrainBytesPerS = 16'000;
constexpr Duration kMaxDrainPause = 5s;
constexpr Duration kMaxDrainTime = 30s;
/// With so many unread bytes, a connection may wait for the tap instead of its sender.
constexpr uint64_t kMinBlockedBytes = 16U << 10;
/// The consecutive captures of one source overlap by less.
constexpr double kMaxCaptureOverlapS = 1;
constexpr int kIdlePollIntervalMs = 100;
constexpr int kWaitPollIntervalMs = 5;

bool is_open(const std::weak_ptr<SenderConnection>& reference) {
  const std::shared_ptr<SenderConnection> connection = reference.lock();
  return connection != nullptr && !connection->get_transfer_state().is_closed;
}

}  // namespace

std::shared_ptr<SenderConnection> accept_connection(const FileDescriptor& listener, const std::string& name) {
  SocketAddress peer{.size = sizeof(peer.storage)};
  FileDescriptor socket(
      ::accept4(listener.get(), reinterpret_cast<sockaddr*>(&peer.storage), &peer.size, SOCK_CLOEXEC));
  return socket.is_valid() ? std::make_shared<SenderConnection>(name, std::move(socket), peer.to_address().host)
                           : nullptr;
}

ConnectionRouter::ConnectionRouter(const LiveContext& context, FileDescriptor listener, std::string name,
                                   std::shared_ptr<ConnectionQueue> first_queue)
    : context_(context), listener_(std::move(listener)), name_(std::move(name)), streams_{{std::move(first_queue)}} {}

void ConnectionRouter::run(const std::stop_token& stop_token) {
  // A stream sends what an earlier tap has left in its spool.
  while (streams_.size() < context_.siblings.last_spooled_number) {
    add_stream();
  }
  while (!stop_token.stop_requested() && (listener_.is_valid() || !arrivals_.empty())) {
    const TimePoint start_time = Clock::now();
    // The kernel completes a connection before it is accepted, and its sender may then write. So a stopping tap
    // accepts each of them before it lets the kernel refuse further ones.
    const bool is_stopping = context_.is_stopping;
    accept_connections(is_stopping ? SIZE_MAX : kMaxConnectionCount);
    if (is_stopping) {
      listener_ = FileDescriptor();
    }
    const bool has_unaccepted_connections = connections_.size() >= kMaxConnectionCount;
    const bool has_progress = route_arrivals();
    for (const Stream& stream : streams_) {
      const auto is_of_stream = [&](const Arrival& arrival) {
        return arrival.connection->get_peer_host() == stream.peer_host;
      };
      if (!has_unaccepted_connections && std::ranges::none_of(arrivals_, is_of_stream)) {
        stream.queue->idle_time = start_time;
      }
    }
    if (!has_progress && (listener_.is_valid() || !arrivals_.empty())) {
      wait_for_connections();
    }
  }
  for (const Stream& stream : streams_) {
    stream.queue->close(false);
  }
}

void ConnectionRouter::wait_for_connections() const {
  const bool is_accepting = connections_.size() < kMaxConnectionCount;
  pollfd request{.fd = is_accepting ? listener_.get() : -1, .events = POLLIN};
  ::poll(&request, 1, is_accepting && arrivals_.empty() ? kIdlePollIntervalMs : kWaitPollIntervalMs);
}

void ConnectionRouter::accept_connections(size_t max_count) {
  std::erase_if(connections_, [](const auto& connection) { return connection.expired(); });
  while (listener_.is_valid() && connections_.size() < max_count) {
    std::shared_ptr<SenderConnection> connection = accept_connection(listener_, name_);
    if (connection == nullptr) {
      return;
    }
    connections_.push_back(connection);
    arrivals_.push_back({std::move(connection), Clock::now()});
  }
}

uint64_t ConnectionRouter::count_backlog_bytes() const {
  uint64_t byte_count = 0;
  for (const std::weak_ptr<SenderConnection>& reference : connections_) {
    const std::shared_ptr<SenderConnection> connection = reference.lock();
    byte_count += connection != nullptr ? connection->get_backlog_bytes() : 0;
  }
  return byte_count;
}

bool ConnectionRouter::route_arrivals() {
  const Spool& spool = context_.writer.get_spool();
  const bool has_backlog_space = !arrivals_.empty() && count_backlog_bytes() < spool.get_settings().limit_bytes;
  bool has_progress = false;
  std::set<std::string> waiting_hosts;
  for (auto arrival = arrivals_.begin(); arrival != arrivals_.end();) {
    SenderConnection& connection = *arrival->connection;
    const SenderConnection::Content content = connection.probe_content();
    bool is_done = false;
    if (content == SenderConnection::Content::kSome) {
      is_done = !waiting_hosts.contains(connection.get_peer_host()) && route_connection(*arrival);
      if (!is_done) {
        waiting_hosts.insert(connection.get_peer_host());
        if (has_backlog_space && connection.extend_backlog(spool.get_directory())) {
          has_progress = true;
        }
      }
    } else if (content == SenderConnection::Content::kNone) {
      // A health check has no capture, and loses nothing.
      connection.confirm_end();
      is_done = true;
    } else if (Clock::now() < arrival->accept_time + kMaxDrainPause) {
      // Its first segment may have been lost.
      waiting_hosts.insert(connection.get_peer_host());
    } else {
      is_done = !listener_.is_valid();
    }
    arrival = is_done ? arrivals_.erase(arrival) : std::next(arrival);
  }
  return has_progress;
}

bool ConnectionRouter::route_connection(Arrival& arrival) {
  const std::string& peer_host = arrival.connection->get_peer_host();
  if (!arrival.first_packet_time) {
    arrival.first_packet_time = arrival.connection->find_first_packet_time();
  }
  Stream* stream = find_continued_stream(arrival);
  if (stream == nullptr) {
    stream = find_free_stream(peer_host);
  } else if (const std::shared_ptr<SenderConnection> previous = stream->connection.lock(); is_open(previous)) {
    stream = may_be_draining(arrival, *stream, *previous) ? nullptr : find_free_stream(peer_host);
  }
  if (stream == nullptr) {
    return false;
  }
  stream->packet_time = arrival.connection->packet_time;
  *stream->packet_time = arrival.first_packet_time.value_or(Duration());
  stream->has_failed = !stream->queue->push_connection(arrival.connection);
  if (std::exchange(stream->peer_host, peer_host) != peer_host && stream != &streams_.front()) {
    const auto index = std::ranges::find(streams_, stream->queue, &Stream::queue) - streams_.begin();
    Reporter::print_notice(fmt::format("{} is a further source on {}, so its packets go to stream {:?}", peer_host,
                                       name_, get_sibling_name(context_.siblings.first_name, index + 1)));
  }
  stream->connection = arrival.connection;
  stream->connection_number = ++routed_count_;
  return !stream->has_failed;
}

ConnectionRouter::Stream* ConnectionRouter::find_continued_stream(const Arrival& arrival) {
  const auto get_rank = [&arrival](const Stream& stream) {
    const std::optional<Duration>& time = arrival.first_packet_time;
    return std::pair(time ? -std::abs(to_seconds(*time) - to_seconds(*stream.packet_time)) : 0,
                     stream.connection_number);
  };
  Stream* best = nullptr;
  for (Stream& stream : streams_) {
    if (stream.peer_host == arrival.connection->get_peer_host() && !stream.has_failed &&
        (best == nullptr || get_rank(stream) > get_rank(*best))) {
      best = &stream;
    }
  }
  return best;
}

bool ConnectionRouter::may_be_draining(Arrival& arrival, const Stream& stream, const SenderConnection& previous) {
  const TimePoint now = Clock::now();
  const SenderConnection::TransferState state = previous.get_transfer_state();
  if (std::exchange(arrival.awaited_number, stream.connection_number) != stream.connection_number) {
    arrival.start_bytes = arrival.checked_bytes = state.received_bytes;
    arrival.deadline = std::max(arrival.accept_time, now - state.idle_time) + kMaxDrainPause;
    arrival.max_deadline = now + kMaxDrainTime;
  }
  if (state.unread_bytes >= kMinBlockedBytes) {
    arrival.deadline = now + kMaxDrainPause;
    arrival.max_deadline = now + kMaxDrainTime;
  }
  const uint64_t new_bytes = state.received_bytes - std::exchange(arrival.checked_bytes, state.received_bytes);
  arrival.deadline = std::min(
      {arrival.deadline + from_seconds(new_bytes / kMinDrainBytesPerS), now + kMaxDrainPause, arrival.max_deadline});
  const bool has_overlap =
      arrival.first_packet_time &&
      to_seconds(*stream.packet_time) > to_seconds(*arrival.first_packet_time) + kMaxCaptureOverlapS;
  return state.is_closed || (now < arrival.deadline && !has_overlap &&
                             state.received_bytes - arrival.start_bytes <= kMaxKernelBufferBytes);
}

ConnectionRouter::Stream* ConnectionRouter::find_free_stream(const std::string& peer_host) {
  // A stream of that address is best, then an unused one, then a new one, and then the least recently used.
  const auto get_rank = [&](const Stream& stream) {
    return stream.peer_host == peer_host ? 0 : stream.connection_number + 1;
  };
  Stream* best = nullptr;
  for (Stream& stream : streams_) {
    if (!stream.has_failed && !is_open(stream.connection) && (best == nullptr || get_rank(stream) < get_rank(*best))) {
      best = &stream;
    }
  }
  return (best != nullptr && get_rank(*best) <= 1) || streams_.size() >= kMaxConnectionCount ? best : &add_stream();
}

ConnectionRouter::Stream& ConnectionRouter::add_stream() {
  const auto queue = std::make_shared<ConnectionQueue>();
  // The last copy of the input is destroyed when its stream has ended, or cannot start.
  const std::shared_ptr<ConnectionQueue> input_queue(queue.get(), [queue](ConnectionQueue*) { queue->close(true); });
  context_.siblings.add_stream(get_sibling_name(context_.siblings.first_name, streams_.size() + 1),
                               {LiveInput::Kind::kSibling,
                                [input_queue](const LiveContext& context) { input_queue->read_connections(context); }});
  return streams_.emplace_back(Stream{queue});
}

}  // namespace eagerpipe
