#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>

#include "base/identifiers.h"
#include "base/time.h"
#include "eagerpipe/bytes.h"

namespace eagerpipe {

/// Calls come from the event loop, never from inside a Socket method. A handler may destroy its socket.
class SocketHandler {
 public:
  virtual ~SocketHandler() = default;
  /// Level-triggered: repeats in each iteration until the bytes are read.
  virtual void on_readable() = 0;
  /// Once when the socket has connected, and once after each write that was not complete.
  virtual void on_writable() = 0;
  /// The connection failed or ended; all bytes before an orderly end were read. No call follows.
  virtual void on_closed(const std::string& reason) = 0;
};

/// The file descriptors of a process when it accepted a connection.
struct DescriptorUsage {
  /// A lower bound. It is exact unless the connection reuses a descriptor below others that are open.
  size_t used_count = 0;
  size_t limit = SIZE_MAX;
};

/// What the peer's kernel does with a connection. It tells a failed or slow port from a slow or paused process.
enum class PeerHostState : uint8_t {
  /// It has not answered in time, or the socket cannot tell.
  kUnknown,
  /// No TCP timeout has expired.
  kResponsive,
  /// It has also acknowledged every byte.
  kCaughtUp,
};

/// A non-blocking TCP connection. Destroying it closes it.
class Socket {
 public:
  /// Below this size, a copy costs less than a reference.
  static constexpr size_t kMinReferencedBytes = 16U << 10;

  virtual ~Socket() = default;
  virtual void set_handler(SocketHandler& handler) = 0;
  /// Return the number of bytes transferred. Errors return 0 and are reported by on_closed.
  virtual size_t read(std::span<const MutableByteView> buffers) = 0;
  virtual size_t write(std::span<const ByteView> buffers) = 0;
  /// Like write. But if can_write_by_reference, the kernel may refer to each buffer of at least kMinReferencedBytes
  /// until the peer has read it, even after this socket is destroyed. The peer gets whatever those pages hold by then.
  virtual size_t write_by_reference(std::span<const ByteView> buffers) { return write(buffers); }
  virtual bool can_write_by_reference() const { return false; }
  /// When the last byte that `read` returned had arrived at the port, or later. The maximum if that is unknown.
  virtual TimePoint get_arrival_time() const { return TimePoint::max(); }
  /// In on_readable, if `read` returns nothing: a handshake has advanced, or a part of a TLS record has arrived.
  virtual bool has_partial_input() const { return false; }
  virtual DescriptorUsage get_descriptor_usage() const { return {}; }
  virtual PeerHostState get_peer_host_state() const { return PeerHostState::kUnknown; }
  /// Keeps get_peer_host_state current while nothing is sent.
  virtual void enable_keepalive() {}
  /// False for a connection within a host.
  virtual bool uses_port() const { return true; }
  virtual std::string describe_peer() const = 0;
};

/// Accepts connections until it is destroyed.
class Listener {
 public:
  virtual ~Listener() = default;
};

/// One shard's view of its node's network ports: real, emulated, encrypted or simulated.
class Network {
 public:
  using AcceptHandler = std::function<void(std::unique_ptr<Socket>)>;

  virtual ~Network() = default;
  /// A client has one port.
  virtual size_t get_port_count() const = 0;
  /// Throws Error if `address` cannot be bound.
  virtual std::unique_ptr<Listener> listen(size_t port_index, const Address& address, AcceptHandler handler) = 0;
  virtual std::unique_ptr<Socket> connect(size_t port_index, const Address& address) = 0;
};

}  // namespace eagerpipe
