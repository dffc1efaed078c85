// Selects the payload that the decode stage can use. See docs/records.md.
#pragma once

#include <cstdint>

#include "eagerpipe/bytes.h"

namespace eagerpipe {

/// Follows one TCP direction. When in doubt, it forwards.
class TcpPayloadFilter {
 public:
  /// Returns the part of `bytes`, which start at `offset` of the direction, to forward.
  ByteView select(uint64_t offset, ByteView bytes, bool forwards_http_bodies = false) {
    return omits(offset, bytes.size()) ? ByteView() : select_part(offset, bytes, forwards_http_bodies);
  }

  /// `bytes` are forwarded in the opposite direction.
  void observe_peer(ByteView bytes);

 private:
  enum class Mode : uint8_t {
    /// Bytes before the boundary are an HTTP body. A message or the direction starts at the boundary.
    kMessages,
    /// The same, but the body is absent if the request was HEAD; its first bytes tell.
    kPossibleResponseBody,
    /// Bytes after the boundary are encrypted.
    kPrefix,
    kEverything,
    /// Bytes before the boundary are a TLS server's handshake, and a record starts at the boundary.
    kServerHandshake,
  };

  /// Whether it is already certain that none of `size` bytes at `offset` is forwarded.
  bool omits(uint64_t offset, size_t size) const {
    return mode_ == Mode::kPrefix ? offset >= boundary_ : mode_ == Mode::kMessages && offset + size <= boundary_;
  }

  ByteView select_part(uint64_t offset, ByteView bytes, bool forwards_http_bodies);

  /// Sets the mode from `bytes`, which start at the boundary. Returns the size of the HTTP head or PROXY
  /// header there, or else 0.
  size_t start_message(ByteView bytes, bool forwards_http_bodies);
  /// Moves the boundary past the handshake records that start in `bytes`, and leaves the mode at any other record.
  void follow_server_handshake(uint64_t offset, ByteView bytes);

  uint64_t boundary_ = 0;
  /// In kPossibleResponseBody, the body's size; the boundary is then its start.
  uint64_t body_bytes_ : 56 = 0;
  Mode mode_ : 8 = Mode::kMessages;
};

/// `packet_count` counts the direction's packets, this one included.
bool is_datagram_decodable(ByteView payload, uint64_t packet_count);

}  // namespace eagerpipe
