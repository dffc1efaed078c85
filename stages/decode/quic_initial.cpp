#include "stages/decode/quic_initial.h"

#include <algorithm>

#include <openssl/core_names.h>

#include "stages/decode/wire_reader.h"

namespace eagerpipe {
namespace {

constexpr size_t kMaxConnectionIdBytes = 20;
constexpr size_t kMaxPacketNumberBytes = 4;
constexpr size_t kSampleBytes = 16;
constexpr size_t kTagBytes = 16;

/// The numbering of version 1. Version 2 adds one, modulo 4.
enum PacketType : uint8_t { kInitial = 0, kRetry = 3 };

struct VersionParameters {
  std::array<uint8_t, 20> salt;
  std::string_view payload_key_label;
  std::string_view iv_label;
  std::string_view header_key_label;
};

constexpr VersionParameters kVersion1Parameters{{0x38, 0x76, 0x2c, 0xf7, 0xf5, 0x59, 0x34, 0xb3, 0x4d, 0x17,
                                                 0x9a, 0xe6, 0xa4, 0xc8, 0x0c, 0xad, 0xcc, 0xbb, 0x7f, 0x0a},
                                                "tls13 quic key",
                                                "tls13 quic iv",
                                                "tls13 quic hp"};
constexpr VersionParameters kVersion2Parameters{{0x0d, 0xed, 0xe3, 0xde, 0xf7, 0x00, 0xa6, 0xdb, 0x81, 0x93,
                                                 0x81, 0xbe, 0x6e, 0x26, 0x9d, 0xcb, 0xf9, 0xbd, 0x2e, 0xd9},
                                                "tls13 quicv2 key",
                                                "tls13 quicv2 iv",
                                                "tls13 quicv2 hp"};

}  // namespace

std::optional<QuicPacket> take_quic_packet(ByteView& datagram) {
  WireReader reader(datagram);
  const uint32_t flags = reader.read_integer(1);
  QuicPacket packet{.version = reader.read_integer(4)};
  const uint32_t type = ((flags >> 4) - (packet.version == kQuicVersion2 ? 1 : 0)) & 3;
  if ((flags & 0x80) == 0 || (packet.version != kQuicVersion1 && packet.version != kQuicVersion2) || type == kRetry) {
    return std::nullopt;
  }
  packet.is_initial = type == kInitial;
  packet.destination_id = reader.read_vector(1);
  const ByteView source_id = reader.read_vector(1);
  if (packet.is_initial) {
    reader.read_bytes(reader.read_varint());  // Token.
  }
  const ByteView protected_bytes = reader.read_bytes(reader.read_varint());
  if (protected_bytes.size() < kMaxPacketNumberBytes + kSampleBytes ||
      std::max(packet.destination_id.size(), source_id.size()) > kMaxConnectionIdBytes) {
    return std::nullopt;
  }
  packet.packet_number_offset = protected_bytes.data() - datagram.data();
  packet.bytes = datagram.first(packet.packet_number_offset + protected_bytes.size());
  datagram = reader.get_remaining();
  return packet;
}

QuicDecryptor::QuicDecryptor() {
  const OpensslPointer<EVP_MAC, EVP_MAC_free> algorithm(EVP_MAC_fetch(nullptr, "HMAC", nullptr));
  require_openssl(algorithm && header_cipher_ && payload_cipher_, "fetching HMAC");
  hmac_.reset(EVP_MAC_CTX_new(algorithm.get()));
  std::string digest_name = "SHA256";
  const std::array parameters{OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
                              OSSL_PARAM_construct_end()};
  require_openssl(hmac_ && EVP_MAC_CTX_set_params(hmac_.get(), parameters.data()) == 1 &&
                      EVP_EncryptInit_ex2(header_cipher_.get(), EVP_aes_128_ecb(), nullptr, nullptr, nullptr) == 1 &&
                      EVP_DecryptInit_ex2(payload_cipher_.get(), EVP_aes_128_gcm(), nullptr, nullptr, nullptr) == 1,
                  "creating the QUIC ciphers");
}

QuicDecryptor::Secret QuicDecryptor::compute_hmac(ByteView key, ByteView message) {
  Secret result{};
  size_t size = 0;
  require_openssl(EVP_MAC_init(hmac_.get(), key.empty() ? nullptr : key.data(), key.size(), nullptr) == 1 &&
                      EVP_MAC_update(hmac_.get(), message.data(), message.size()) == 1 &&
                      EVP_MAC_final(hmac_.get(), result.data(), &size, result.size()) == 1,
                  "HMAC");
  return result;
}

void QuicDecryptor::expand_label(ByteView secret, std::string_view label, MutableByteView output) {
  // The output size, the label, an empty context, and the number of the only HKDF block.
  std::array<uint8_t, 32> message{0, static_cast<uint8_t>(output.size()), static_cast<uint8_t>(label.size())};
  std::ranges::copy(label, &message[3]);
  message[label.size() + 4] = 1;
  const Secret block = compute_hmac(secret, ByteView(message).first(label.size() + 5));
  std::copy_n(block.begin(), output.size(), output.begin());
}

QuicKeys QuicDecryptor::derive_client_keys(uint32_t version, ByteView destination_id) {
  const VersionParameters& parameters = version == kQuicVersion2 ? kVersion2Parameters : kVersion1Parameters;
  Secret client_secret{};
  expand_label(compute_hmac(parameters.salt, destination_id), "tls13 client in", client_secret);
  QuicKeys keys;
  expand_label(client_secret, parameters.payload_key_label, keys.payload_key);
  expand_label({}, parameters.iv_label, keys.iv);
  expand_label({}, parameters.header_key_label, keys.header_key);
  return keys;
}

std::optional<ByteView> QuicDecryptor::decrypt(const QuicPacket& packet, const QuicKeys& keys) {
  packet_.assign(packet.bytes.begin(), packet.bytes.end());
  uint8_t* const packet_number = &packet_[packet.packet_number_offset];
  std::array<uint8_t, 2 * kSampleBytes> mask{};
  int size = 0;
  require_openssl(EVP_EncryptInit_ex2(header_cipher_.get(), nullptr, keys.header_key.data(), nullptr, nullptr) == 1 &&
                      EVP_EncryptUpdate(header_cipher_.get(), mask.data(), &size, packet_number + kMaxPacketNumberBytes,
                                        kSampleBytes) == 1,
                  "AES-ECB");
  packet_[0] ^= mask[0] & 0x0f;
  const size_t number_size = (packet_[0] & 3) + 1;
  // Initial packet numbers are small, so the truncated number is the whole number.
  auto nonce = keys.iv;
  for (size_t index = 0; index < number_size; ++index) {
    packet_number[index] ^= mask[index + 1];
    nonce[nonce.size() - number_size + index] ^= packet_number[index];
  }

  const size_t header_size = packet.packet_number_offset + number_size;
  const MutableByteView frames =
      MutableByteView(packet_).subspan(header_size, packet_.size() - header_size - kTagBytes);
  uint8_t* const tag = frames.data() + frames.size();
  EVP_CIPHER_CTX* const cipher = payload_cipher_.get();
  const bool is_authentic =
      EVP_DecryptInit_ex2(cipher, nullptr, keys.payload_key.data(), nonce.data(), nullptr) == 1 &&
      EVP_DecryptUpdate(cipher, nullptr, &size, packet_.data(), static_cast<int>(header_size)) == 1 &&
      EVP_DecryptUpdate(cipher, frames.data(), &size, frames.data(), static_cast<int>(frames.size())) == 1 &&
      EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1 &&
      EVP_DecryptFinal_ex(cipher, tag, &size) == 1;
  return is_authentic ? std::optional<ByteView>(frames) : std::nullopt;
}

}  // namespace eagerpipe
