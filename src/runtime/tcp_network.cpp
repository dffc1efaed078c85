#include "runtime/tcp_network.h"

#include <climits>
#include <cstring>

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include "base/error.h"
#include "runtime/basic_socket.h"
#include "runtime/socket_listener.h"
#include "runtime/socket_options.h"

namespace eagerpipe {
namespace {

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr int kKeepaliveIntervalS = 1;
constexpr const char* kEndOfStreamReason = "the peer closed the connection";

using IoVectors = absl::InlinedVector<iovec, 64>;

bool set_congestion_control(const FileDescriptor& socket, std::string_view name) {
  return setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0;
}

/// Accepted sockets inherit these options from their listener.
FileDescriptor create_socket(int family, std::string_view congestion_control) {
  FileDescriptor socket(::socket(family, SOCK_STREAM | kSocketFlags, 0));
  if (socket.is_valid()) {
    set_socket_option(socket, SOL_SOCKET, SO_REUSEADDR);
    set_socket_option(socket, IPPROTO_TCP, TCP_NODELAY);
    set_congestion_control(socket, congestion_control);
  }
  return socket;
}

template <class View>
IoVectors create_io_vectors(std::span<const View> buffers) {
  IoVectors vectors;
  for (const View& buffer : buffers.first(std::min<size_t>(buffers.size(), IOV_MAX))) {
    vectors.push_back({const_cast<uint8_t*>(buffer.data()), buffer.size()});
  }
  return vectors;
}

/// The argument of recvmsg, with room for control messages.
struct ReceiveMessage {
  explicit ReceiveMessage(std::span<iovec> vectors)
      : header{.msg_iov = vectors.data(),
               .msg_iovlen = vectors.size(),
               .msg_control = control.data(),
               .msg_controllen = control.size()} {}

  template <class Value>
  std::optional<Value> find(int level, int type) {
    for (cmsghdr* entry = CMSG_FIRSTHDR(&header); entry != nullptr; entry = CMSG_NXTHDR(&header, entry)) {
      if (entry->cmsg_level == level && entry->cmsg_type == type) {
        Value value;
        std::memcpy(&value, CMSG_DATA(entry), sizeof(value));
        return value;
      }
    }
    return std::nullopt;
  }

  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec))> control{};
  msghdr header;
};

/// Edge-triggered, so that a message costs no epoll_ctl. TCP_INQ makes each read report whether bytes remain.
class TcpSocket final : public BufferedSocket {
 public:
  TcpSocket(EpollLoop& loop, FileDescriptor descriptor, Address peer)
      : BufferedSocket(loop), loop_(loop), peer_(std::move(peer)), is_connected_(true) {
    start_watching(std::move(descriptor));
  }

  TcpSocket(EpollLoop& loop, HostResolver& resolver, const SocketAddress& source, Address peer,
            const std::string& congestion_control)
      : BufferedSocket(loop), loop_(loop), peer_(std::move(peer)), is_write_blocked_(true) {
    const SocketAddress destination = parse_address(peer_);
    if (destination.error == nullptr) {
      start_connecting(source, destination, congestion_control);
    } else {
      resolution_ = std::make_unique<HostResolver::Request>(resolver, peer_, [=, this](const SocketAddress& resolved) {
        start_connecting(source, resolved, congestion_control);
      });
    }
  }

  size_t read(std::span<const MutableByteView> buffers) override {
    if (!may_have_input_ || get_total_size(buffers) == 0) {
      return 0;
    }
    IoVectors vectors = create_io_vectors(buffers);
    ReceiveMessage message(vectors);
    const ssize_t size = recvmsg(descriptor_.get(), &message.header, 0);
    if (!check_received_size(size)) {
      return 0;
    }
    may_have_input_ = message.find<int>(IPPROTO_TCP, TCP_CM_INQ) != 0 || has_ended_;
    arrival_time_ = is_polled_ ? arrival_time_ : read_arrival_time(message);
    if (!is_polled_ || has_ended_) {
      set_readable(may_have_input_);
    }
    return size;
  }

  size_t write(std::span<const ByteView> buffers) override { return send_buffers(buffers, false); }
  size_t write_by_reference(std::span<const ByteView> buffers) override {
    return send_buffers(buffers, can_write_by_reference() && loop_.get_splice_writer()->open_pipe());
  }
  bool can_write_by_reference() const override { return loop_.get_splice_writer() != nullptr; }

  TimePoint get_arrival_time() const override { return arrival_time_; }
  std::string describe_peer() const override { return format_address(peer_); }

  /// The kernel assigns the lowest free descriptor.
  DescriptorUsage get_descriptor_usage() const override {
    rlimit limit{};
    getrlimit(RLIMIT_NOFILE, &limit);
    return {.used_count = static_cast<size_t>(descriptor_.get()) + 1, .limit = limit.rlim_cur};
  }

  PeerHostState get_peer_host_state() const override {
    tcp_info info{};
    socklen_t size = sizeof info;
    // One keepalive probe may be in flight.
    if (getsockopt(descriptor_.get(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0 || info.tcpi_state != TCP_ESTABLISHED ||
        info.tcpi_retransmits > 0 || info.tcpi_probes > 1) {
      return PeerHostState::kUnknown;
    }
    return info.tcpi_unacked > 0 ? PeerHostState::kResponsive : PeerHostState::kCaughtUp;
  }

  void enable_keepalive() override {
    if (!std::exchange(has_keepalive_, true)) {
      set_socket_option(descriptor_, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIntervalS);
      set_socket_option(descriptor_, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalS);
      set_socket_option(descriptor_, SOL_SOCKET, SO_KEEPALIVE);
    }
  }

  Arrival peek_arrival(size_t max_size) override {
    is_polled_ = true;
    iovec vector{nullptr, std::min<size_t>(max_size, INT_MAX)};
    ReceiveMessage message({&vector, 1});
    // MSG_TRUNC copies nothing. The sanitizers' recvmsg does not know that, hence the direct system call.
    const ssize_t size = syscall(SYS_recvmsg, descriptor_.get(), &message.header, MSG_PEEK | MSG_TRUNC);
    set_readable(false);
    if (!check_received_size(size)) {
      return {};
    }
    may_have_input_ = true;
    return {static_cast<size_t>(size), read_arrival_time(message)};
  }

  void grow_receive_buffer(size_t size) override {
    // Unlike SO_RCVBUF, a low-water mark keeps automatic tuning and is not limited by net.core.rmem_max.
    set_socket_option(descriptor_, SOL_SOCKET, SO_RCVLOWAT, static_cast<int>(size));
    set_socket_option(descriptor_, SOL_SOCKET, SO_RCVLOWAT, 1);
  }

 private:
  size_t send_buffers(std::span<const ByteView> buffers, bool is_by_reference) {
    if (is_write_blocked_ || has_write_failed_) {
      return 0;
    }
    IoVectors vectors = create_io_vectors(buffers);
    const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
    const ssize_t result = is_by_reference ? loop_.get_splice_writer()->send_vectors(descriptor_, vectors)
                                           : sendmsg(descriptor_.get(), &message, MSG_NOSIGNAL);
    if (result < 0 && errno != EAGAIN) {
      has_write_failed_ = true;
      end_reason_ = std::strerror(errno);
      // The reader first gets the bytes that have arrived, and then the end of the stream.
      shutdown(descriptor_.get(), SHUT_RDWR);
      return 0;
    }
    const size_t size = std::max<ssize_t>(result, 0);
    is_write_blocked_ = size < get_total_size(buffers.first(vectors.size()));
    if (!is_write_blocked_ && vectors.size() < buffers.size()) {
      return size + send_buffers(buffers.subspan(vectors.size()), is_by_reference);
    }
    return size;
  }

  /// The kernel's timestamps use the wall clock, so one that lies in the future, or is absent, counts as now.
  TimePoint read_arrival_time(ReceiveMessage& message) const {
    Duration age{};
    if (const auto timestamp = message.find<timespec>(SOL_SOCKET, SO_TIMESTAMPNS)) {
      age = std::chrono::system_clock::now().time_since_epoch() - (timestamp->tv_sec * 1s + timestamp->tv_nsec * 1ns);
    }
    return loop_.refresh_time() - std::max(age, Duration::zero());
  }

  /// Returns true if `size`, the result of recvmsg, is positive.
  bool check_received_size(ssize_t size) {
    if (size <= 0) {
      if (size == 0 || errno != EAGAIN) {
        report_closed(size == 0 ? end_reason_ : std::strerror(errno));
      }
      may_have_input_ = false;
      set_readable(false);
    }
    return size > 0;
  }

  void start_connecting(const SocketAddress& source, const SocketAddress& destination,
                        std::string_view congestion_control) {
    if (destination.error != nullptr) {
      report_closed(fmt::format("cannot resolve {}: {}", peer_.host, destination.error));
      return;
    }
    FileDescriptor descriptor = create_socket(destination.get_family(), congestion_control);
    bool is_started = descriptor.is_valid();
    if (is_started && source.get_family() == destination.get_family()) {
      // Otherwise each connection would take a TCP port for itself, whatever its destination.
      set_socket_option(descriptor, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT);
      is_started = bind(descriptor.get(), source.get(), source.size) == 0;
    }
    if (is_started && (::connect(descriptor.get(), destination.get(), destination.size) == 0 || errno == EINPROGRESS)) {
      start_watching(std::move(descriptor));
    } else {
      report_closed(std::strerror(errno));
    }
  }

  void start_watching(FileDescriptor descriptor) {
    descriptor_ = std::move(descriptor);
    set_socket_option(descriptor_, IPPROTO_TCP, TCP_INQ);
    set_socket_option(descriptor_, SOL_SOCKET, SO_TIMESTAMPNS);
    watch_.emplace(loop_, descriptor_.get(), EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET,
                   [this](uint32_t events) { handle_events(events); });
  }

  std::string take_error() {
    int error = 0;
    socklen_t size = sizeof(error);
    getsockopt(descriptor_.get(), SOL_SOCKET, SO_ERROR, &error, &size);
    return error == 0 ? end_reason_ : std::strerror(error);
  }

  void handle_events(uint32_t events) {
    has_ended_ |= (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
    if (!is_connected_ && (events & (EPOLLHUP | EPOLLERR)) != 0) {
      report_closed(take_error());
    } else {
      is_connected_ = true;
      if (has_ended_ || (events & EPOLLIN) != 0) {
        may_have_input_ = true;
        set_readable(true);
      }
      if (is_write_blocked_ && (events & EPOLLOUT) != 0) {
        is_write_blocked_ = false;
        report_writable();
      }
    }
    dispatch_events();
  }

  EpollLoop& loop_;
  Address peer_;
  std::unique_ptr<HostResolver::Request> resolution_;
  FileDescriptor descriptor_;
  std::optional<EpollLoop::Watch> watch_;
  std::string end_reason_ = kEndOfStreamReason;
  /// When the bytes of the last read arrived. The emulator, which polls, has its own arrival times.
  TimePoint arrival_time_;
  bool is_connected_ = false;
  bool is_write_blocked_ = false;
  bool has_write_failed_ = false;
  bool has_keepalive_ = false;
  bool may_have_input_ = false;
  /// Nothing follows the bytes in the receive buffer.
  bool has_ended_ = false;
  bool is_polled_ = false;
};

SocketAddress resolve_local_address(const Address& address) {
  SocketAddress resolved = resolve_address(address);
  if (resolved.error != nullptr) {
    throw Error(resolved.is_error_temporary ? ExitCode::kUnavailable : ExitCode::kBadConfiguration,
                fmt::format("cannot resolve {}: {}", address.host, resolved.error));
  }
  return resolved;
}

}  // namespace

std::string find_congestion_control_problem(const std::string& name) {
  const FileDescriptor probe(socket(AF_INET, SOCK_STREAM | kSocketFlags, 0));
  if (set_congestion_control(probe, name)) {
    return "";
  }
  if (errno == EPERM) {
    return "net.ipv4.tcp_allowed_congestion_control does not list it";
  }
  return errno == ENOENT ? "the kernel does not have it" : std::strerror(errno);
}

TcpNetwork::TcpNetwork(EpollLoop& loop, const std::vector<std::string>& source_hosts, std::string congestion_control)
    : loop_(loop), resolver_(loop), congestion_control_(std::move(congestion_control)) {
  for (const std::string& host : source_hosts) {
    source_addresses_.push_back(host.empty() ? SocketAddress{} : resolve_local_address({host, 0}));
  }
}

std::unique_ptr<Listener> TcpNetwork::listen(size_t /*port_index*/, const Address& address, AcceptHandler handler) {
  const SocketAddress local = resolve_local_address(address);
  FileDescriptor descriptor = create_socket(local.get_family(), congestion_control_);
  // An interface without carrier may get its address later.
  set_socket_option(descriptor, IPPROTO_IP, IP_FREEBIND);
  if (!descriptor.is_valid() || bind(descriptor.get(), local.get(), local.size) != 0 ||
      ::listen(descriptor.get(), SOMAXCONN) != 0) {
    const char* reason = std::strerror(errno);
    throw Error(ExitCode::kFailure, fmt::format("cannot listen on {}: {}", format_address(address), reason));
  }
  return std::make_unique<SocketListener>(
      loop_, std::move(descriptor),
      [&loop = loop_, handler = std::move(handler)](FileDescriptor accepted, const SocketAddress& peer) {
        handler(std::make_unique<TcpSocket>(loop, std::move(accepted), peer.to_address()));
      });
}

std::unique_ptr<Socket> TcpNetwork::connect(size_t port_index, const Address& address) {
  return std::make_unique<TcpSocket>(loop_, resolver_, source_addresses_.at(port_index), address, congestion_control_);
}

}  // namespace eagerpipe
