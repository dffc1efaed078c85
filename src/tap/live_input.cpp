#include "tap/live_input.h"

#include <cerrno>
#include <cstring>
#include <thread>

#include <fmt/core.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include "base/error.h"
#include "runtime/socket_address.h"
#include "runtime/socket_options.h"
#include "tap/connection_router.h"
#include "tap/stream_reader.h"

namespace eagerpipe {
namespace {

using Clock = std::chrono::steady_clock;
using CaptureKind = StreamCapture::Kind;

constexpr Duration kReconnectInterval = 500ms;

[[noreturn]] void throw_socket_error(std::string_view action, const Address& address, const char* cause) {
  throw Error(ExitCode::kBadInput, fmt::format("cannot {} {}: {}", action, format_address(address), cause));
}

SocketAddress require_address(const Address& address) {
  SocketAddress resolved = resolve_address(address);
  if (resolved.error != nullptr) {
    throw_socket_error("resolve", address, resolved.error);
  }
  return resolved;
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
  StreamReader reader(context, CaptureKind::kOneOfCaptures);
  for (std::string last_problem; !context.is_stopping;) {
    std::string problem;
    std::optional<SenderConnection> connection;
    try {
      connection.emplace(format_address(address), connect_socket(address));
    } catch (const Error& error) {
      problem = error.what();
    }
    if (connection && !reader.read_connection(*connection) && !context.is_stopping) {
      problem = fmt::format("{} has closed the connection without a byte", format_address(address));
    }
    connection.reset();
    if (std::exchange(last_problem, problem) != problem && !problem.empty()) {
      Reporter::print_notice("waiting: " + problem);
    }
    for (const TimePoint end = Clock::now() + kReconnectInterval; Clock::now() < end && !context.is_stopping;) {
      reader.advance_quiet_time(Clock::now());
      std::this_thread::sleep_for(std::chrono::milliseconds(context.writer.run_timers()));
    }
  }
}

void serve_one_connection(const LiveContext& context, FileDescriptor listener, const std::string& name) {
  std::shared_ptr<SenderConnection> connection;
  for (bool is_last_round = false; !is_last_round && connection == nullptr;) {
    is_last_round = context.is_stopping;
    pollfd request{.fd = listener.get(), .events = POLLIN};
    ::poll(&request, 1, is_last_round ? 0 : context.writer.run_timers());
    connection = accept_connection(listener, name);
  }
  // The kernel completes a connection before it is accepted, and its sender may then write. So each is reported.
  while (connection != nullptr && accept_connection(listener, name) != nullptr) {
    context.reporter.report_failure(
        {ExitCode::kBadInput,
         fmt::format("a connection to {} was closed unread: the limit is 1 without --follow", name)});
  }
  listener = FileDescriptor();
  if (connection != nullptr) {
    StreamReader(context, CaptureKind::kOnlyCapture).read_connection(*connection);
  }
}

void serve_connections(const LiveContext& context, FileDescriptor listener, const std::string& name) {
  const auto queue = std::make_shared<ConnectionQueue>();
  ConnectionRouter router(context, std::move(listener), name, queue);
  const std::jthread thread([&router](const std::stop_token& stop_token) { router.run(stop_token); });
  queue->read_connections(context);
}

}  // namespace

LiveInput open_pipe_input(const std::string& path) {
  return {LiveInput::Kind::kStream,
          [path](const LiveContext& context) { StreamReader(context, CaptureKind::kOnlyCapture).read_pipe(path); }};
}

LiveInput open_connecting_input(const Address& address, bool is_followed) {
  if (is_followed) {
    return {LiveInput::Kind::kStream, [address](const LiveContext& context) { follow_connections(context, address); }};
  }
  const auto socket = std::make_shared<FileDescriptor>(connect_socket(address));
  return {LiveInput::Kind::kStream, [address, socket](const LiveContext& context) {
            SenderConnection connection(format_address(address), std::move(*socket));
            StreamReader(context, CaptureKind::kOnlyCapture).read_connection(connection);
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
            (is_followed ? serve_connections : serve_one_connection)(context, std::move(*listener),
                                                                     format_address(address));
          }};
}

}  // namespace eagerpipe
