#include "tap/live_input.h"

#include <cerrno>
#include <cstring>
#include <thread>

#include <fmt/core.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "base/error.h"
#include "capture/input_reader.h"
#include "runtime/socket_address.h"
#include "runtime/socket_options.h"
#include "tap/stream_set.h"

namespace eagerpipe {
namespace {

using Clock = std::chrono::steady_clock;
using CaptureKind = StreamCapture::Kind;

constexpr Duration kReconnectInterval = 500ms;
constexpr size_t kMaxConnectionCount = 256;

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

void add_connection(StreamSet& streams, FileDescriptor socket, const Address& address,
                    const std::string& peer_host = "") {
  // Detects a peer that has vanished within about a minute.
  set_socket_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 15);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 5);
  streams.add_stream(format_address(address), InputReader(format_address(address), std::move(socket)), peer_host);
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
  for (std::string last_problem; !context.is_stopping;) {
    std::string problem;
    try {
      add_connection(streams, connect_socket(address), address);
    } catch (const Error& error) {
      problem = error.what();
    }
    if (!streams.read_to_end() && problem.empty() && !context.is_stopping) {
      problem = fmt::format("{} has closed the connection without a byte", format_address(address));
    }
    if (std::exchange(last_problem, problem) != problem && !problem.empty()) {
      Reporter::print_notice("waiting: " + problem);
    }
    for (const TimePoint end = Clock::now() + kReconnectInterval; Clock::now() < end && !context.is_stopping;) {
      streams.advance_quiet_time();
      std::this_thread::sleep_for(std::chrono::milliseconds(context.writer.run_timers()));
    }
  }
}

/// The kernel completes a connection before it is accepted, and its sender may then write. So each is read or reported.
void accept_connections(const LiveContext& context, StreamSet& streams, const FileDescriptor& listener,
                        const Address& address, bool is_followed, size_t max_count) {
  while (streams.get_size() < max_count) {
    SocketAddress peer{.size = sizeof(peer.storage)};
    FileDescriptor socket(
        ::accept4(listener.get(), reinterpret_cast<sockaddr*>(&peer.storage), &peer.size, SOCK_CLOEXEC));
    if (!socket.is_valid()) {
      return;
    }
    if (is_followed || streams.get_size() == 0) {
      add_connection(streams, std::move(socket), address, peer.to_address().host);
    } else {
      context.reporter.report_failure(
          {ExitCode::kBadInput, fmt::format("a connection to {} was closed unread: the limit is 1 without --follow",
                                            format_address(address))});
    }
  }
}

void serve_connections(const LiveContext& context, FileDescriptor listener, const Address& address, bool is_followed) {
  StreamSet streams(context, is_followed ? CaptureKind::kOneOfCaptures : CaptureKind::kOnlyCapture);
  for (bool is_last_round = false; !is_last_round && (is_followed || streams.get_size() == 0);) {
    is_last_round = context.is_stopping;
    // Further connections wait in the listener's backlog, and then slow their senders.
    const size_t max_count = is_last_round || !is_followed ? SIZE_MAX
                             : context.writer.has_space()  ? kMaxConnectionCount
                                                           : 0;
    streams.read_streams(listener.get(), streams.get_size() < max_count);
    accept_connections(context, streams, listener, address, is_followed, max_count);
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
