// QUIC Initial packets, whose keys anyone can derive from the connection id (RFC 9001, section 5; RFC 9369).
#pragma once

#include <array>
#include <optional>

#include "stages/events/digest.h"
#include "stages/events/quic_version.h"

namespace eagerpipe {

/// A packet of a known version with a long header and a length.
struct QuicPacket {
  const QuicVersion* version = nullptr;
  bool is_initial = false;
  ByteView destination_id;
  ByteView bytes;
  size_t packet_number_offset = 0;
};

/// Removes and returns the first packet of `datagram`, if it is a QuicPacket.
std::optional<QuicPacket> take_quic_packet(ByteView& datagram);

struct QuicKeys {
  std::array<uint8_t, 16> payload_key{};
  std::array<uint8_t, 12> iv{};
  std::array<uint8_t, 16> header_key{};
};

class QuicDecryptor {
 public:
  QuicDecryptor();

  /// `destination_id` is that of the client's first Initial packet.
  QuicKeys derive_client_keys(const QuicVersion& version, ByteView destination_id);

  /// Returns the frames of `packet`, valid until the next call, or nothing if `keys` do not authenticate it.
  /// `next_packet_number` is one more than the highest packet number so far, and is updated.
  std::optional<ByteView> decrypt(const QuicPacket& packet, const QuicKeys& keys, uint64_t& next_packet_number);

 private:
  using Secret = std::array<uint8_t, 32>;
  using CipherContext = OpensslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free>;

  /// HMAC-SHA-256. An empty `key` selects the previous call's, which saves its two padding blocks.
  Secret compute_hmac(ByteView key, ByteView message);
  /// HKDF-Expand-Label with an empty context, for at most 32 bytes. `secret` is the `key` of compute_hmac.
  void expand_label(ByteView secret, std::string_view label, MutableByteView output);

  OpensslPointer<EVP_MAC_CTX, EVP_MAC_CTX_free> hmac_;
  CipherContext header_cipher_{EVP_CIPHER_CTX_new()};
  CipherContext payload_cipher_{EVP_CIPHER_CTX_new()};
  Bytes packet_;
};

}  // namespace eagerpipe
