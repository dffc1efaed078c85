#include "tap/live_input.h"

#include <cerrno>
#include <cstring>
#include <list>
#include <thread>

#include <fmt/core.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include "base/error.h"
#include "capture/input_reader.h"
#include "runtime/socket_address.h"
#include "runtime/socket_options.h"
#include "tap/stream_capture.h"

namespace eagerpipe {
namespace {

using Clock = std::chrono::steady_clock;
using CaptureKind = StreamCapture::Kind;

/// The writer of a pipe usually gets the same signal, and then flushes its buffer.
constexpr Duration kStopGracePeriod = 1s;
/// How long a stopping tap waits for a writer whose backlog arrives slowly.
constexpr Duration kMaxBacklogTime = 10s;
/// More than the kernel buffers of a pipe, or of both ends of a connection, hold.
constexpr uint64_t kMaxBacklogBytes = 16U << 20;
constexpr Duration kReconnectInterval = 500ms;
constexpr size_t kMaxConnectionCount = 256;

/// Reads pipes or connections, each with one capture, into one stream.
class StreamSet {
 public:
  StreamSet(const LiveContext& context, CaptureKind kind) : context_(context), kind_(kind) {}

  void add_stream(const std::string& name, InputReader reader) {
    streams_.push_back({name, std::move(reader), StreamCapture(context_.writer, kind_)});
  }

  size_t get_size() const { return streams_.size(); }

  /// Waits briefly for input or for `listener`, and spools one read of each stream.
  void read_streams(int listener = -1) {
    SpoolWriter& writer = context_.writer;
    if (context_.is_stopping && !stop_time_) {
      stop_time_ = Clock::now();
    }
    // A stopping tap takes the backlog, which its writers consider delivered, beyond the spool's limit.
    if (!stop_time_ && !writer.has_space()) {
      writer.wait_for_release();
      return;
    }
    int timeout_ms = writer.run_timers();
    requests_.clear();
    for (const Stream& stream : streams_) {
      requests_.push_back({.fd = stream.reader.get_descriptor(), .events = POLLIN});
      timeout_ms = stream.reader.has_buffered_input() || is_grace_over(stream) ? 0 : timeout_ms;
    }
    requests_.push_back({.fd = listener, .events = POLLIN});
    if (::poll(requests_.data(), requests_.size(), timeout_ms) < 0) {
      return;
    }
    auto request = requests_.begin();
    bool has_partial_record = false;
    streams_.remove_if([&](Stream& stream) {
      const bool is_readable = (request++)->revents != 0 || stream.reader.has_buffered_input();
      const bool has_ended = is_readable ? read_stream(stream) : handle_idle_stream(stream);
      has_partial_record |= !has_ended && stream.capture.has_partial_record();
      return has_ended;
    });
    writer.set_partial_packet(has_partial_record);
  }

  void read_to_end() {
    while (!streams_.empty()) {
      read_streams();
    }
  }

 private:
  struct Stream {
    std::string name;
    InputReader reader;
    StreamCapture capture;
    /// What was read before the request to stop.
    uint64_t raw_bytes_at_stop = 0;
    TimePoint read_time{};
  };

  /// A writer that is behind may have more in its own buffer, so its period restarts with each read.
  bool is_grace_over(const Stream& stream) const {
    return stop_time_ && Clock::now() - kStopGracePeriod >=
                             (stream.capture.is_current() ? *stop_time_ : std::max(*stop_time_, stream.read_time));
  }

  /// These return whether the stream has ended.
  bool read_stream(Stream& stream) {
    std::optional<size_t> size;
    try {
      size = stream.reader.read_once(stream.capture.get_space(context_.writer.get_read_bytes()));
    } catch (const Error& error) {
      stream.capture.finish(stop_time_.has_value());
      context_.reporter.report_failure(error);
      return true;
    }
    if (size == 0) {
      return finish_stream(stream);
    }
    stream.capture.commit(size.value_or(0));
    stream.capture.write_records();
    stream.read_time = Clock::now();
    if (!stop_time_) {
      stream.raw_bytes_at_stop = stream.reader.get_raw_bytes();
    } else if (stream.reader.get_raw_bytes() - stream.raw_bytes_at_stop > kMaxBacklogBytes ||
               (!stream.capture.is_current() && stream.read_time > *stop_time_ + kMaxBacklogTime)) {
      context_.reporter.report_failure(
          {ExitCode::kFailure, fmt::format("{:?} is still being written; the rest is not sent", stream.name)});
      return finish_stream(stream);
    }
    return false;
  }

  bool handle_idle_stream(Stream& stream) {
    if (is_grace_over(stream)) {
      return finish_stream(stream);
    }
    // Another stream may be behind this one's time.
    if (streams_.size() == 1 && !stream.reader.is_inside_frame()) {
      stream.capture.handle_idle_input();
    }
    return false;
  }

  bool finish_stream(Stream& stream) {
    if (const std::string damage = stream.capture.finish(stop_time_.has_value()); !damage.empty()) {
      context_.reporter.report_failure({ExitCode::kBadInput, fmt::format("{:?}: {}", stream.name, damage)});
    }
    return true;
  }

  const LiveContext& context_;
  CaptureKind kind_;
  std::list<Stream> streams_;
  std::vector<pollfd> requests_;
  std::optional<TimePoint> stop_time_;
};

[[noreturn]] void throw_socket_error(std::string_view action, const Address& address, const char* cause) {
  throw Error(ExitCode::kBadInput, fmt::format("cannot {} {}: {}", action, format_address(address), cause));
}

SocketAddress require_address(const Address& address) {
  const SocketAddress resolved = resolve_address(address);
  if (resolved.error != nullptr) {
    throw_socket_error("resolve", address, resolved.error);
  }
  return resolved;
}

void add_connection(StreamSet& streams, FileDescriptor socket, const Address& address) {
  // Detects a peer that has vanished within about a minute.
  set_socket_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 15);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 5);
  streams.add_stream(format_address(address), InputReader(format_address(address), std::move(socket)));
}

FileDescriptor connect_socket(const Address& address) {
  const SocketAddress peer = require_address(address);
  FileDescriptor socket(::socket(peer.get_family(), SOCK_STREAM | SOCK_CLOEXEC, 0));
  set_socket_option(socket, IPPROTO_TCP, TCP_SYNCNT, 2);
  if (::connect(socket.get(), peer.get(), peer.size) != 0) {
    throw_socket_error("connect to", address, std::strerror(errno));
  }
  return socket;
}

void follow_connections(const LiveContext& context, const Address& address) {
  StreamSet streams(context, CaptureKind::kOneOfCaptures);
  for (std::string last_error; !context.is_stopping;) {
    try {
      add_connection(streams, connect_socket(address), address);
      last_error.clear();
    } catch (const Error& error) {
      if (std::exchange(last_error, error.what()) != error.what()) {
        Reporter::print_notice("waiting: " + last_error);
      }
    }
    streams.read_to_end();
    for (const TimePoint end = Clock::now() + kReconnectInterval; Clock::now() < end && !context.is_stopping;) {
      std::this_thread::sleep_for(std::chrono::milliseconds(context.writer.run_timers()));
    }
  }
}

/// The kernel completes a connection before it is accepted, and its sender may then write. So each is read or reported.
void accept_connections(const LiveContext& context, StreamSet& streams, const FileDescriptor& listener,
                        const Address& address, size_t max_count) {
  for (FileDescriptor socket;
       (socket = FileDescriptor(::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC))).is_valid();) {
    if (streams.get_size() < max_count) {
      add_connection(streams, std::move(socket), address);
    } else {
      context.reporter.report_failure(
          {ExitCode::kBadInput,
           fmt::format("a connection to {} was closed unread: the limit is {}{}", format_address(address), max_count,
                       max_count == 1 ? " without --follow" : "")});
    }
  }
}

void serve_connections(const LiveContext& context, FileDescriptor listener, const Address& address, bool is_followed) {
  StreamSet streams(context, is_followed ? CaptureKind::kOneOfCaptures : CaptureKind::kOnlyCapture);
  for (bool is_last_round = false; !is_last_round && (is_followed || streams.get_size() == 0);) {
    is_last_round = context.is_stopping;
    streams.read_streams(listener.get());
    accept_connections(context, streams, listener, address, is_followed ? kMaxConnectionCount : 1);
  }
  // The kernel now refuses further senders.
  listener = FileDescriptor();
  streams.read_to_end();
}

}  // namespace

LiveInput open_pipe_input(const std::string& path) {
  return {LiveInput::Kind::kStream, [path](const LiveContext& context) {
            StreamSet streams(context, CaptureKind::kOnlyCapture);
            streams.add_stream(path == "-" ? "stdin" : path, InputReader(path, false));
            streams.read_to_end();
          }};
}

LiveInput open_connecting_input(const Address& address, bool is_followed) {
  if (is_followed) {
    return {LiveInput::Kind::kStream, [address](const LiveContext& context) { follow_connections(context, address); }};
  }
  const auto socket = std::make_shared<FileDescriptor>(connect_socket(address));
  return {LiveInput::Kind::kStream, [address, socket](const LiveContext& context) {
            StreamSet streams(context, CaptureKind::kOnlyCapture);
            add_connection(streams, std::move(*socket), address);
            streams.read_to_end();
          }};
}

LiveInput open_listening_input(const Address& address, bool is_followed, bool is_remote_allowed) {
  const SocketAddress local = require_address(address);
  if (!is_loopback_host(local.to_address().host) && !is_remote_allowed) {
    throw Error(ExitCode::kUsage, fmt::format("PCAP-over-IP has no encryption or authentication, so listening on {}, "
                                              "beyond loopback, needs --allow-plaintext",
                                              format_address(address)));
  }
  const auto listener =
      std::make_shared<FileDescriptor>(::socket(local.get_family(), SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  set_socket_option(*listener, SOL_SOCKET, SO_REUSEADDR, 1);
  if (::bind(listener->get(), local.get(), local.size) != 0 || ::listen(listener->get(), SOMAXCONN) != 0) {
    throw_socket_error("listen on", address, std::strerror(errno));
  }
  return {LiveInput::Kind::kStream, [address, listener, is_followed](const LiveContext& context) {
            serve_connections(context, std::move(*listener), address, is_followed);
          }};
}

}  // namespace eagerpipe
