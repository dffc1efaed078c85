#include "runtime/ring_socket.h"

#include <algorithm>
#include <cstring>

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/stat.h>

namespace eagerpipe {
namespace {

constexpr size_t kMemoryBytes = 2 * sizeof(SharedRing);
/// Without these, the peer could truncate the memory, and the next access would end this process with SIGBUS.
constexpr int kSeals = F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL;
/// Bounds the effect of a wrong write time on the transport's estimates.
constexpr Duration kMaxArrivalAge = 60s;

/// One byte, with room for one file descriptor.
struct DescriptorMessage {
  uint8_t byte = 0;
  iovec vector{&byte, sizeof byte};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{
      .msg_iov = &vector, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = CMSG_LEN(sizeof(int))};
};

void check_system_call(bool is_successful, const char* message) {
  if (!is_successful) {
    throw std::system_error(errno, std::generic_category(), message);
  }
}

}  // namespace

RingSocket::Rings::Rings(const FileDescriptor& memory, Side side)
    : mapping(memory),
      writer(mapping.get()[static_cast<size_t>(side)]),
      reader(mapping.get()[1 - static_cast<size_t>(side)]) {}

RingSocket::RingSocket(EpollLoop& loop, FileDescriptor descriptor, Side side, std::string peer_description)
    : BasicSocket(loop),
      loop_(loop),
      descriptor_(std::move(descriptor)),
      peer_description_(std::move(peer_description)),
      is_write_blocked_(side == Side::kConnecting) {
  try {
    watch_.emplace(loop, descriptor_.get(), EPOLLIN, [this](uint32_t /*events*/) { handle_events(); });
    if (side == Side::kAccepting) {
      send_memory();
    }
  } catch (const std::exception& error) {
    end_connection(error.what());
  }
}

void RingSocket::send_memory() {
  const FileDescriptor memory(memfd_create("eagerpipe-ring", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  check_system_call(
      memory.is_valid() && ftruncate(memory.get(), kMemoryBytes) == 0 && fcntl(memory.get(), F_ADD_SEALS, kSeals) == 0,
      "cannot create shared memory");
  rings_.emplace(memory, Side::kAccepting);
  DescriptorMessage message;
  cmsghdr& entry = *CMSG_FIRSTHDR(&message.header);
  entry = {.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  const int value = memory.get();
  std::memcpy(CMSG_DATA(&entry), &value, sizeof value);
  check_system_call(sendmsg(descriptor_.get(), &message.header, MSG_NOSIGNAL) > 0, "cannot send shared memory");
}

void RingSocket::receive_memory() {
  DescriptorMessage message;
  check_system_call(recvmsg(descriptor_.get(), &message.header, MSG_CMSG_CLOEXEC) >= 0, "cannot receive shared memory");
  int value = -1;
  if (cmsghdr* entry = CMSG_FIRSTHDR(&message.header); entry != nullptr && entry->cmsg_type == SCM_RIGHTS) {
    std::memcpy(&value, CMSG_DATA(entry), sizeof value);
  }
  const FileDescriptor memory(value);
  const int seals = fcntl(memory.get(), F_GET_SEALS);
  struct stat status {};
  if (seals < 0 || (seals & kSeals) != kSeals || fstat(memory.get(), &status) != 0 || status.st_size != kMemoryBytes) {
    throw std::runtime_error("the peer sent no sealed shared memory of " + std::to_string(kMemoryBytes) + " bytes");
  }
  rings_.emplace(memory, Side::kConnecting);
}

void RingSocket::receive_wake_ups() {
  std::array<uint8_t, 64> bytes;
  if (const ssize_t size = recv(descriptor_.get(), bytes.data(), bytes.size(), 0);
      size == 0 || (size < 0 && errno != EAGAIN)) {
    end_connection("the peer closed the connection");
  }
}

void RingSocket::wake_peer() {
  // If the socket is full, the peer has wake-ups left. If it is closed, receive_wake_ups reports that.
  send(descriptor_.get(), "", 1, MSG_NOSIGNAL);
}

void RingSocket::handle_events() {
  try {
    rings_ ? receive_wake_ups() : receive_memory();
    set_readable(rings_->reader.poll_bytes());
    if (is_write_blocked_ && !is_closed() && rings_->writer.poll_space()) {
      is_write_blocked_ = false;
      report_writable();
    }
  } catch (const std::exception& error) {
    end_connection(error.what());
  }
  dispatch_events();
}

void RingSocket::end_connection(std::string reason) {
  watch_.reset();
  report_closed(std::move(reason));
}

size_t RingSocket::read(std::span<const MutableByteView> buffers) {
  if (!rings_) {
    return 0;
  }
  const size_t size = rings_->reader.read(buffers);
  if (rings_->reader.take_waiting_writer()) {
    wake_peer();
  }
  set_readable(rings_->reader.poll_bytes());
  return size;
}

size_t RingSocket::write(std::span<const ByteView> buffers) {
  if (is_write_blocked_ || is_closed()) {
    return 0;
  }
  const size_t size = rings_->writer.write(buffers, loop_.refresh_time());
  if (size > 0 && rings_->writer.take_sleeping_reader()) {
    wake_peer();
  }
  if (size < get_total_size(buffers)) {
    is_write_blocked_ = !rings_->writer.poll_space();
    if (!is_write_blocked_) {
      report_writable();
    }
  }
  return size;
}

TimePoint RingSocket::get_arrival_time() const {
  const TimePoint now = loop_.get_time();
  return rings_ ? std::clamp(rings_->reader.get_write_time(), now - kMaxArrivalAge, now) : now;
}

}  // namespace eagerpipe
