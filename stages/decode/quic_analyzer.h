#pragma once

#include <cereal/types/array.hpp>

#include "stages/decode/analyzer.h"

namespace eagerpipe {

/// Emits each ClientHello in a QUIC client's Initial packets, whose CRYPTO frames may come in any order.
class QuicAnalyzer : public AnalyzerDefaults {
 public:
  bool process(Direction direction, ByteView datagram, AnalyzerContext& context);
  void finish(AnalyzerContext& context);
  bool accepts_tls() const { return false; }
  size_t get_buffered_bytes() const { return crypto_data_.size() + is_received_.size(); }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(keys_.payload_key, keys_.iv, keys_.header_key, has_keys_, crypto_offset_, last_hello_hash_, crypto_data_,
            is_received_);
  }

 private:
  std::optional<ByteView> decrypt(const QuicPacket& packet, QuicDecryptor& decryptor);
  void read_frames(ByteView frames);
  void add_crypto_data(uint64_t offset, ByteView data);
  void emit_client_hello_if_complete(AnalyzerContext& context);
  void restart_crypto_stream(uint32_t offset);

  QuicKeys keys_;
  bool has_keys_ = false;
  /// The offset in the CRYPTO stream of crypto_data_, which is where the next ClientHello starts.
  uint32_t crypto_offset_ = 0;
  /// After a Retry packet the client repeats its ClientHello under new keys. That is no new event.
  uint64_t last_hello_hash_ = 0;
  Bytes crypto_data_;
  /// 1 for each byte of crypto_data_ that has arrived.
  Bytes is_received_;
};

}  // namespace eagerpipe
