#pragma once

#include <cereal/types/array.hpp>

#include "stages/decode/analyzer.h"
#include "stages/decode/handshake_buffer.h"
#include "stages/decode/wire_reader.h"

namespace eagerpipe {

/// Emits each ClientHello in a QUIC client's Initial packets, whose CRYPTO frames may come in any order. The
/// client is the sender of the first packet that a client's keys authenticate.
class QuicAnalyzer : public AnalyzerDefaults {
 public:
  bool process(Direction direction, ByteView datagram, AnalyzerContext& context);
  void finish(AnalyzerContext& context);
  bool accepts_tls(Direction /*direction*/) const { return false; }
  size_t get_buffered_bytes() const { return crypto_data_.get_buffered_bytes(); }

  template <class Archive>
  void serialize(Archive& archive, uint8_t version) {
    archive(keys_.payload_key, keys_.iv, keys_.header_key, has_keys_, crypto_offset_, last_hello_hash_);
    crypto_data_.serialize_state(archive, version);
    if (version >= 2) {
      archive(next_packet_number_);
    }
  }

 private:
  std::optional<ByteView> decrypt(const QuicPacket& packet, QuicDecryptor& decryptor);
  void read_frames(ByteView frames, int64_t time_ns);
  void read_google_frames(ByteView frames, int64_t time_ns);
  void read_crypto_frame(WireReader& reader, int64_t time_ns);
  void emit_client_hello_if_complete(AnalyzerContext& context);
  void restart_crypto_stream(uint32_t offset);

  QuicKeys keys_;
  bool has_keys_ = false;
  /// The offset in the CRYPTO stream of crypto_data_, which is where the next ClientHello starts.
  uint32_t crypto_offset_ = 0;
  /// After a Retry packet the client repeats its ClientHello under new keys. That is no new event.
  uint64_t last_hello_hash_ = 0;
  uint64_t next_packet_number_ = 0;
  HandshakeBuffer crypto_data_;
};

}  // namespace eagerpipe
