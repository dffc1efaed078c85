#include "tap/sender_connection.h"

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <cstring>

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>

#include "base/error.h"
#include "capture/capture_scanner.h"
#include "capture/input_reader.h"
#include "runtime/socket_options.h"

namespace eagerpipe {
namespace {

constexpr size_t kTransferBytes = 256U << 10;
/// Above the size of most first packets with their file header.
constexpr size_t kHeadBytes = 16U << 10;

}  // namespace

SenderConnection::SenderConnection(std::string name, FileDescriptor socket, std::string peer_host)
    : name_(std::move(name)), socket_(std::move(socket)), peer_host_(std::move(peer_host)) {
  // Detects a peer that has vanished within about a minute.
  set_socket_option(socket_, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_socket_option(socket_, IPPROTO_TCP, TCP_KEEPIDLE, 15);
  set_socket_option(socket_, IPPROTO_TCP, TCP_KEEPINTVL, 5);
  set_reset_on_close(!peer_host_.empty());
}

void SenderConnection::set_reset_on_close(bool is_enabled) const {
  const linger option{.l_onoff = is_enabled ? 1 : 0, .l_linger = 0};
  ::setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &option, sizeof option);
}

SenderConnection::TransferState SenderConnection::get_transfer_state() const {
  pollfd request{.fd = socket_.get(), .events = POLLRDHUP};
  int unread_bytes = 0;
  tcp_info info{};
  socklen_t size = sizeof info;
  ::ioctl(socket_.get(), FIONREAD, &unread_bytes);
  ::getsockopt(socket_.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return {::poll(&request, 1, 0) > 0, static_cast<uint64_t>(unread_bytes), info.tcpi_bytes_received,
          info.tcpi_last_data_recv * 1ms};
}

ssize_t SenderConnection::peek_bytes(MutableByteView destination) {
  const ssize_t size = ::recv(socket_.get(), destination.data(), destination.size(), MSG_PEEK | MSG_DONTWAIT);
  if (size < 0 && errno != EAGAIN && errno != EINTR) {
    error_number_ = errno;
  }
  return size;
}

SenderConnection::Content SenderConnection::probe_content() {
  uint8_t byte = 0;
  const ssize_t size = backlog_bytes_ > 0 ? 1 : peek_bytes({&byte, 1});
  return size > 0 ? Content::kSome : size == 0 || error_number_ != 0 ? Content::kNone : Content::kNoneYet;
}

bool SenderConnection::extend_backlog(const std::filesystem::path& directory) {
  if (get_transfer_state().unread_bytes == 0) {
    return false;
  }
  if (!backlog_.is_valid()) {
    std::string path = directory / "backlog-XXXXXX";
    backlog_ = FileDescriptor(::mkostemp(path.data(), O_CLOEXEC));
    ::unlink(path.c_str());
  }
  // Bytes that the file system does not take stay in the socket.
  Bytes buffer(kTransferBytes);
  const ssize_t size = ::pwrite(backlog_.get(), buffer.data(), std::max<ssize_t>(peek_bytes(buffer), 0),
                                static_cast<off_t>(backlog_bytes_));
  if (size <= 0) {
    return false;
  }
  backlog_bytes_ += std::max<ssize_t>(::recv(socket_.get(), buffer.data(), size, MSG_TRUNC | MSG_DONTWAIT), 0);
  return true;
}

std::optional<Duration> SenderConnection::find_first_packet_time() {
  Bytes head(kHeadBytes);
  head.resize(std::max<ssize_t>(
      backlog_bytes_ > 0 ? ::pread(backlog_.get(), head.data(), head.size(), 0) : peek_bytes(head), 0));
  ByteView unread = head;
  InputReader reader(name_, [&unread](MutableByteView destination) {
    const size_t size = std::min(destination.size(), unread.size());
    std::copy_n(std::exchange(unread, unread.subspan(size)).data(), size, destination.data());
    return size;
  });
  CaptureScanner scanner;
  Bytes buffer(kHeadBytes);
  try {
    for (size_t size = 1, total_bytes = 0; size > 0 && total_bytes < kHeadBytes; total_bytes += size) {
      size = reader.read(buffer);
      scanner.scan(ByteView(buffer).first(size));
    }
  } catch (const Error&) {  // Its stream reports the damage.
  }
  return scanner.get_packet_count() > 0 ? std::optional(Duration(scanner.get_first_time_ns())) : std::nullopt;
}

size_t SenderConnection::read_bytes(MutableByteView destination) {
  ssize_t size = -1;
  if (read_backlog_bytes_ < backlog_bytes_) {
    size = ::pread(backlog_.get(), destination.data(),
                   std::min<uint64_t>(destination.size(), backlog_bytes_ - read_backlog_bytes_),
                   static_cast<off_t>(read_backlog_bytes_));
    read_backlog_bytes_ += std::max<ssize_t>(size, 0);
    if (read_backlog_bytes_ == backlog_bytes_) {
      backlog_ = FileDescriptor();
      backlog_bytes_ = read_backlog_bytes_ = 0;
    }
  } else if (error_number_ != 0) {
    errno = error_number_;
  } else {
    size = TEMP_FAILURE_RETRY(::read(socket_.get(), destination.data(), destination.size()));
  }
  if (size < 0) {
    throw Error(ExitCode::kBadInput, fmt::format("cannot read {}: {}", name_, std::strerror(errno)));
  }
  return size;
}

}  // namespace eagerpipe
