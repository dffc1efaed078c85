#pragma once

#include <vector>

#include "stages/events/digest.h"
#include "stages/events/json_writer.h"
#include "stages/events/tls_limits.h"

namespace eagerpipe {

inline constexpr uint8_t kClientHelloType = 1;
/// A handshake message starts with its type and a 24-bit size.
inline constexpr size_t kHandshakeHeaderBytes = 4;

/// The values are the first character of a JA4 fingerprint.
enum class HelloTransport : char { kTcp = 't', kQuic = 'q', kDtls = 'd' };

/// Parses a TLS ClientHello and computes its JA3 and JA4 fingerprints. It keeps its buffers between calls.
class ClientHelloParser {
 public:
  /// Appends the event fields of `body`, a ClientHello without its handshake header. Returns false if it is malformed.
  bool append_fields(ByteView body, HelloTransport transport, Bytes& fields);

  /// Whether the ClientHello of the last call announced 0-RTT data.
  bool offers_early_data() const;

 private:
  /// The code lists are in wire order and have no GREASE values (RFC 8701).
  using Codes = std::vector<uint16_t>;

  bool parse(ByteView body, bool is_dtls);
  void parse_extension(uint16_t type, ByteView content);
  void append_ja3(Bytes& fields);
  /// Sorts ciphers_ and extensions_, so it runs after append_ja3.
  void append_ja4(HelloTransport transport, Bytes& fields);
  void append_ja4_hash(const Codes& codes, const Codes& suffix_codes);

  uint16_t legacy_version_ = 0;
  Codes ciphers_;
  Codes extensions_;
  Codes groups_;
  Codes point_formats_;
  Codes signature_algorithms_;
  Codes versions_;
  std::string_view server_name_;
  std::vector<std::string_view> alpns_;

  std::string hash_input_;
  std::string ja4_;
  JsonWriter json_;
  Digest md5_{"MD5"};
  Digest sha256_{"SHA256"};
};

}  // namespace eagerpipe
