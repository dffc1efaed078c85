#pragma once

#include <optional>
#include <string>

#include "base/file_descriptor.h"
#include "base/identifiers.h"
#include "base/time.h"
#include "eagerpipe/bytes.h"

namespace eagerpipe::bench {

/// Length-prefixed messages over a blocking stream socket. Methods throw Error if the connection fails.
class MessageSocket {
 public:
  MessageSocket(FileDescriptor socket, std::string peer_name)
      : socket_(std::move(socket)), peer_name_(std::move(peer_name)) {}

  /// `address` is numeric. Waits some seconds for a host that is still starting.
  static MessageSocket connect_to(const Address& address);

  void send_message(ByteView message);
  /// Nothing if the peer has closed the connection. Throws Interruption.
  std::optional<Bytes> receive_message(uint64_t max_bytes = UINT64_MAX, Duration timeout = 24h * 365);

  const std::string& get_peer_name() const { return peer_name_; }

 private:
  void send_bytes(ByteView bytes, int flags);
  bool receive_bytes(MutableByteView bytes, TimePoint deadline);
  [[noreturn]] void throw_socket_error() const;

  FileDescriptor socket_;
  std::string peer_name_;
};

class MessageListener {
 public:
  /// Throws Error.
  explicit MessageListener(const Address& address);

  /// Throws Interruption.
  MessageSocket accept_connection() const;

 private:
  FileDescriptor socket_;
};

}  // namespace eagerpipe::bench
