#include "sandbox/sandbox_protocol.h"

#include <cerrno>

#include <sys/socket.h>

namespace eagerpipe {
namespace {

template <class View, class Transfer>
bool transfer_all(View bytes, Transfer transfer) {
  while (!bytes.empty()) {
    const ssize_t size = transfer(bytes);
    if (size > 0) {
      bytes = bytes.subspan(size);
    } else if (size == 0 || errno != EINTR) {
      return false;
    }
  }
  return true;
}

}  // namespace

bool write_sandbox_message(int socket, ByteView message) {
  Bytes framed = encode(uint64_t{message.size()});
  append_bytes(framed, message);
  return transfer_all(ByteView(framed),
                      [&](ByteView bytes) { return send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL); });
}

bool read_sandbox_message(int socket, Bytes& message) {
  const auto receive = [&](MutableByteView bytes) { return recv(socket, bytes.data(), bytes.size(), MSG_WAITALL); };
  message.resize(sizeof(uint64_t));
  if (!transfer_all(MutableByteView(message), receive)) {
    return false;
  }
  message.resize(decode<uint64_t>(message));
  return transfer_all(MutableByteView(message), receive);
}

}  // namespace eagerpipe
