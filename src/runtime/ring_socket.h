#pragma once

#include <optional>

#include "runtime/basic_socket.h"
#include "runtime/epoll_loop.h"
#include "runtime/shared_mapping.h"
#include "runtime/shared_ring.h"

namespace eagerpipe {

/// A connection between two processes of one machine, with a SharedRing for each direction. A Unix socket carries the
/// rings' memory, a byte for each wake-up, and the end of the connection. See journal/shared-hosts.md.
class RingSocket final : public BasicSocket {
 public:
  /// The accepting side creates the memory. The other side is connected once it has received that.
  enum class Side : uint8_t { kConnecting, kAccepting };

  /// `descriptor` is a connected, non-blocking Unix stream socket.
  RingSocket(EpollLoop& loop, FileDescriptor descriptor, Side side, std::string peer_description);

  size_t read(std::span<const MutableByteView> buffers) override;
  size_t write(std::span<const ByteView> buffers) override;
  TimePoint get_arrival_time() const override;
  bool uses_port() const override { return false; }
  std::string describe_peer() const override { return peer_description_; }

 private:
  struct Rings {
    Rings(const FileDescriptor& memory, Side side);

    /// Indexed by the side that writes.
    SharedMapping<std::array<SharedRing, 2>> mapping;
    RingWriter writer;
    RingReader reader;
  };

  /// These two throw std::exception.
  void send_memory();
  void receive_memory();
  void receive_wake_ups();
  void wake_peer();
  void handle_events();
  /// The bytes that the ring has are still read.
  void end_connection(std::string reason);

  EpollLoop& loop_;
  FileDescriptor descriptor_;
  std::string peer_description_;
  std::optional<Rings> rings_;
  std::optional<EpollLoop::Watch> watch_;
  bool is_write_blocked_;
};

}  // namespace eagerpipe
