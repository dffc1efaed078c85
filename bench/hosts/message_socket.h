#pragma once

#include <optional>
#include <string>

#include "eagerpipe/bytes.h"
#include "runtime/file_descriptor.h"

namespace eagerpipe::bench {

/// Length-prefixed messages over a blocking stream socket. Methods throw Error if the connection fails.
class MessageSocket {
 public:
  MessageSocket(FileDescriptor socket, std::string peer_name)
      : socket_(std::move(socket)), peer_name_(std::move(peer_name)) {}

  void send_message(ByteView message);
  /// Nothing if the peer has closed the connection. Throws Interruption.
  std::optional<Bytes> receive_message(uint64_t max_bytes = UINT64_MAX);

  const std::string& get_peer_name() const { return peer_name_; }

 private:
  void send_bytes(ByteView bytes, int flags);
  bool receive_bytes(MutableByteView bytes);
  [[noreturn]] void throw_socket_error() const;

  FileDescriptor socket_;
  std::string peer_name_;
};

}  // namespace eagerpipe::bench
