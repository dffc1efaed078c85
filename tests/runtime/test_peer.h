#pragma once

#include <algorithm>
#include <optional>

#include "base/hash.h"
#include "runtime/event_loop.h"
#include "runtime/network.h"

namespace eagerpipe {

/// One end of a connection, which sends a known byte sequence and verifies what it receives.
class TestPeer final : public SocketHandler {
 public:
  void attach(std::unique_ptr<Socket> new_socket) {
    socket = std::move(new_socket);
    socket->set_handler(*this);
    flush();
  }

  Network::AcceptHandler create_accept_handler() {
    return [this](std::unique_ptr<Socket> accepted) { attach(std::move(accepted)); };
  }

  void send(size_t size) {
    requested_bytes += size;
    flush();
  }

  void on_readable() override {
    Bytes buffer(read_size);
    const MutableByteView view(buffer);
    const size_t size = socket->read(std::array{view.first(read_size / 3), view.subspan(read_size / 3)});
    for (const uint8_t byte : view.first(size)) {
      wrong_byte_count += byte != get_byte(received_bytes++) ? 1 : 0;
    }
  }

  void on_writable() override {
    is_connected = true;
    flush();
  }

  void on_closed(const std::string& reason) override {
    close_reason = reason;
    socket.reset();
  }

  std::unique_ptr<Socket> socket;
  size_t read_size = 50'000;
  size_t requested_bytes = 0;
  size_t sent_bytes = 0;
  size_t received_bytes = 0;
  size_t wrong_byte_count = 0;
  bool is_connected = false;
  std::optional<std::string> close_reason;

 private:
  static uint8_t get_byte(size_t offset) { return mix_bits(offset); }

  void flush() {
    while (socket != nullptr && sent_bytes < requested_bytes) {
      Bytes buffer(std::min<size_t>(requested_bytes - sent_bytes, 40'000));
      std::ranges::generate(buffer, [offset = sent_bytes]() mutable { return get_byte(offset++); });
      const ByteView view(buffer);
      const size_t size = socket->write(std::array{view.first(view.size() / 2), view.subspan(view.size() / 2)});
      sent_bytes += size;
      if (size < buffer.size()) {
        break;
      }
    }
  }
};

}  // namespace eagerpipe
