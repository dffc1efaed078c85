#pragma once

#include <cereal/types/array.hpp>

#include "stages/decode/analyzer.h"
#include "stages/decode/handshake_buffer.h"

namespace eagerpipe {

/// Returns the type of the handshake message in the first record of `datagram`, if that is an unencrypted DTLS record.
inline std::optional<uint8_t> get_dtls_handshake_type(ByteView datagram) {
  const bool is_handshake =
      datagram.size() >= 25 && datagram[0] == 22 && datagram[1] == 0xfe && (datagram[3] | datagram[4]) == 0;
  return is_handshake ? std::optional(datagram[13]) : std::nullopt;
}

/// Emits each ClientHello of a DTLS flow (RFC 6347, RFC 9147), but not its retransmissions.
class DtlsAnalyzer : public AnalyzerDefaults {
 public:
  bool process(Direction direction, ByteView datagram, AnalyzerContext& context);
  void finish(AnalyzerContext& context);
  bool accepts_tls(Direction /*direction*/) const { return false; }
  size_t get_buffered_bytes() const { return fragments_.get_buffered_bytes(); }

  template <class Archive>
  void serialize(Archive& archive, uint8_t version) {
    fragments_.serialize_state(archive, version);
    archive(message_key_, hello_hashes_);
  }

 private:
  void read_handshake_record(ByteView content, AnalyzerContext& context);

  HandshakeBuffer fragments_;
  /// The size and the message sequence number of the message in fragments_.
  uint64_t message_key_ = 0;
  /// Of the last two ClientHellos: without the server's cookie, and with it.
  std::array<uint64_t, 2> hello_hashes_{};
};

}  // namespace eagerpipe
