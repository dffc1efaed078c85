#pragma once

#include "sim/runtime/simulation.h"
#include "transport/wire_format.h"

namespace eagerpipe::transport {

/// Writes arbitrary bytes to one connection, and collects what it gets.
class RawClient final : private SocketHandler {
 public:
  RawClient(Network& network, const Address& address) : socket_(network.connect(0, address)) {
    socket_->set_handler(*this);
  }

  void send(ByteView bytes) {
    append_bytes(output_, bytes);
    on_writable();
  }

  /// Turns checksums off.
  void send_hello(Hello hello = {.link_id = 1}) {
    hello.connection_number = std::max(hello.connection_number, 1U);
    hello.service = Service::kRoute;
    hello.has_checksums = false;
    hello.credential = "secret";
    const Bytes body = encode(hello);
    send(view_object(Preamble{.body_bytes = static_cast<uint16_t>(body.size())}));
    send(body);
  }

  Bytes input;
  bool is_closed = false;

 private:
  void on_readable() override {
    std::array<uint8_t, 4096> buffer;
    append_bytes(input, ByteView(buffer).first(socket_->read(std::array{MutableByteView(buffer)})));
  }

  void on_writable() override {
    if (!output_.empty()) {
      output_.erase(output_.begin(), output_.begin() + socket_->write(std::array{ByteView(output_)}));
    }
  }

  void on_closed(const std::string& /*reason*/) override { is_closed = true; }

  std::unique_ptr<Socket> socket_;
  Bytes output_;
};

}  // namespace eagerpipe::transport
