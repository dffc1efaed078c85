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
  void send_hello(Hello hello = {.link_id = 1}, Service service = Service::kRoute,
                  const std::string& credential = "secret") {
    hello.connection_number = std::max(hello.connection_number, 1U);
    hello.service = service;
    hello.has_checksums = false;
    hello.credential = credential;
    const Bytes body = encode(hello);
    send(view_object(Preamble{.body_bytes = static_cast<uint16_t>(body.size())}));
    send(body);
  }

  /// The control frames in `input` after the Welcome.
  uint64_t count_control_frames() {
    if (frame_offset_ == 0 && input.size() >= sizeof(Preamble)) {
      frame_offset_ = sizeof(Preamble) + read_object<Preamble>(input).body_bytes;
    }
    while (input.size() >= frame_offset_ + sizeof(FrameHeader)) {
      const auto header = read_object<FrameHeader>(ByteView(input).subspan(frame_offset_));
      control_frame_count_ += header.kind == FrameKind::kControl ? 1 : 0;
      frame_offset_ += sizeof header + header.body_bytes;
    }
    return control_frame_count_;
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
  size_t frame_offset_ = 0;
  uint64_t control_frame_count_ = 0;
};

}  // namespace eagerpipe::transport
