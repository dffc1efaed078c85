#pragma once

#include <cereal/types/array.hpp>

#include "stages/decode/analyzer.h"
#include "stages/events/tls_retry.h"

namespace eagerpipe {

/// A record header and the type of a handshake message.
inline constexpr size_t kClientHelloStartBytes = 6;

/// Whether `payload` starts with a TLS handshake record that starts a ClientHello.
inline bool starts_with_client_hello(ByteView payload) {
  payload = skip_record_before_client_hello(payload);
  return payload.size() >= kClientHelloStartBytes && payload[0] == 22 && payload[1] == 3 && payload[2] <= 4 &&
         payload[5] == kClientHelloType;
}

/// Emits each ClientHello of a TLS client, however records and segments split it.
class TlsAnalyzer : public AnalyzerDefaults {
 public:
  bool process(Direction direction, ByteView payload, AnalyzerContext& context);
  bool skip(Direction direction, uint64_t /*gap_bytes*/, AnalyzerContext& /*context*/) {
    return direction == kToClient;
  }
  void finish(AnalyzerContext& context);
  bool accepts_tls(Direction /*direction*/) const { return false; }
  size_t get_buffered_bytes() const { return handshake_.size(); }

  template <class Archive>
  void serialize(Archive& archive, uint8_t /*version*/) {
    archive(record_header_, record_header_size_, record_remaining_bytes_, has_client_hello_, expects_early_data_,
            handshake_);
  }

 private:
  /// Takes the content of a handshake record. Returns false at any message but a valid ClientHello.
  bool process_handshake(ByteView content, AnalyzerContext& context);

  std::array<uint8_t, 5> record_header_{};
  uint8_t record_header_size_ = 0;
  uint16_t record_remaining_bytes_ = 0;
  bool has_client_hello_ = false;
  bool expects_early_data_ = false;
  /// The start of a handshake message.
  Bytes handshake_;
};

}  // namespace eagerpipe
