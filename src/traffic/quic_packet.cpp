#include "traffic/quic_packet.h"

#include <bit>
#include <memory>

#include <openssl/core_names.h>
#include <openssl/evp.h>

#include "base/error.h"

namespace eagerpipe::traffic {
namespace {

using Secret = std::array<uint8_t, 32>;

constexpr std::array<uint8_t, 20> kInitialSalt{0x38, 0x76, 0x2c, 0xf7, 0xf5, 0x59, 0x34, 0xb3, 0x4d, 0x17,
                                               0x9a, 0xe6, 0xa4, 0xc8, 0x0c, 0xad, 0xcc, 0xbb, 0x7f, 0x0a};
constexpr int kTagBytes = 16;
constexpr size_t kPacketNumberBytes = 4;
constexpr uint16_t kTwoByteVarint = 0x4000;

/// Each thread keeps them, because looking an algorithm up takes a lock, and longer than a packet's encryption.
struct CryptoContexts {
  using CipherContext = std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)>;

  CryptoContexts() {
    std::string digest_name = "SHA256";
    const std::array parameters{OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
                                OSSL_PARAM_construct_end()};
    EAGERPIPE_CHECK(EVP_MAC_CTX_set_params(hmac.get(), parameters.data()) &&
                    EVP_EncryptInit_ex2(payload_cipher.get(), EVP_aes_128_gcm(), nullptr, nullptr, nullptr) &&
                    EVP_EncryptInit_ex2(header_cipher.get(), EVP_aes_128_ecb(), nullptr, nullptr, nullptr));
  }

  std::unique_ptr<EVP_MAC, decltype(&EVP_MAC_free)> algorithm{EVP_MAC_fetch(nullptr, "HMAC", nullptr), EVP_MAC_free};
  std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)> hmac{EVP_MAC_CTX_new(algorithm.get()), EVP_MAC_CTX_free};
  CipherContext payload_cipher{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
  CipherContext header_cipher{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
};

CryptoContexts& get_crypto_contexts() {
  thread_local CryptoContexts contexts;
  return contexts;
}

Secret compute_hmac(ByteView key, ByteView message) {
  EVP_MAC_CTX* const hmac = get_crypto_contexts().hmac.get();
  Secret result;
  size_t size = 0;
  EAGERPIPE_CHECK(EVP_MAC_init(hmac, key.data(), key.size(), nullptr) &&
                  EVP_MAC_update(hmac, message.data(), message.size()) &&
                  EVP_MAC_final(hmac, result.data(), &size, result.size()));
  return result;
}

/// HKDF-Expand-Label of TLS 1.3. The first `size` bytes of the result are valid.
Secret expand_label(const Secret& secret, std::string_view label, uint16_t size) {
  std::array<uint8_t, 32> message;
  WireWriter writer(message.data());
  writer.write_u16(size);
  writer.write_u8(label.size());
  writer.write_text(label);
  writer.write_u16(1);  // An empty context, and HKDF's block counter.
  return compute_hmac(secret, {message.data(), writer.get_position()});
}

uint64_t get_connection_id(const Flow& flow, bool is_server) {
  return flow.hash(is_server ? 23 : 24);
}

/// Writes a long header up to its length field.
void write_long_header(WireWriter& writer, const Flow& flow, const Packet& packet, uint8_t first_byte) {
  writer.write_u8(first_byte);
  writer.write_u32(1);
  for (const bool is_server : {!packet.is_from_server, packet.is_from_server}) {
    writer.write_u8(sizeof(uint64_t));
    writer.write_native(get_connection_id(flow, is_server));
  }
}

void write_length(WireWriter& writer, MutableByteView datagram) {
  writer.write_u16(kTwoByteVarint | (datagram.data() + datagram.size() - writer.get_position() - 2));
}

/// Encrypts the payload after `header_bytes` in place, appends the tag, and protects the header.
void protect_packet(MutableByteView datagram, size_t header_bytes, const Secret& secret) {
  uint8_t* const payload = datagram.data() + header_bytes;
  uint8_t* const packet_number = payload - kPacketNumberBytes;
  const auto payload_bytes = static_cast<int>(datagram.size() - header_bytes - kTagBytes);
  const Secret key = expand_label(secret, "tls13 quic key", 16);
  const Secret header_key = expand_label(secret, "tls13 quic hp", 16);
  Secret nonce = expand_label(secret, "tls13 quic iv", 12);
  for (size_t index = 0; index < kPacketNumberBytes; ++index) {
    nonce[12 - kPacketNumberBytes + index] ^= packet_number[index];
  }

  EVP_CIPHER_CTX* const context = get_crypto_contexts().payload_cipher.get();
  EVP_CIPHER_CTX* const header_context = get_crypto_contexts().header_cipher.get();
  std::array<uint8_t, 16> mask;
  int size = 0;
  EAGERPIPE_CHECK(EVP_EncryptInit_ex2(context, nullptr, key.data(), nonce.data(), nullptr) &&
                  EVP_EncryptUpdate(context, nullptr, &size, datagram.data(), header_bytes) &&
                  EVP_EncryptUpdate(context, payload, &size, payload, payload_bytes) &&
                  EVP_EncryptFinal_ex(context, mask.data(), &size) &&
                  EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_GET_TAG, kTagBytes, payload + payload_bytes) &&
                  EVP_EncryptInit_ex2(header_context, nullptr, header_key.data(), nullptr, nullptr) &&
                  EVP_EncryptUpdate(header_context, mask.data(), &size, payload, mask.size()));
  datagram[0] ^= mask[0] & 0x0f;
  for (size_t index = 0; index < kPacketNumberBytes; ++index) {
    packet_number[index] ^= mask[1 + index];
  }
}

}  // namespace

void write_quic_initial(MutableByteView datagram, const Flow& flow, const Packet& packet, ByteView crypto_bytes) {
  WireWriter writer(datagram.data());
  write_long_header(writer, flow, packet, 0xc0 | (kPacketNumberBytes - 1));
  writer.write_u8(0);  // No token.
  write_length(writer, datagram);
  writer.write_u32(packet.sequence);
  const size_t header_bytes = writer.get_position() - datagram.data();

  writer.write_u8(6);  // CRYPTO.
  writer.write_u16(kTwoByteVarint | packet.message_offset);
  writer.write_u16(kTwoByteVarint | crypto_bytes.size());
  writer.write_bytes(crypto_bytes);
  writer.write_zeros(datagram.data() + datagram.size() - writer.get_position());

  const auto server_id = std::bit_cast<std::array<uint8_t, 8>>(get_connection_id(flow, true));
  const std::string_view label = packet.is_from_server ? "tls13 server in" : "tls13 client in";
  protect_packet(datagram, header_bytes, expand_label(compute_hmac(kInitialSalt, server_id), label, 32));
}

void write_quic_header(MutableByteView datagram, const Flow& flow, const Packet& packet) {
  WireWriter writer(datagram.data());
  if (packet.content == Content::kHandshake) {
    write_long_header(writer, flow, packet, 0xe0 | (datagram[0] & 0x0f));
    write_length(writer, datagram);
  } else {
    writer.write_u8(0x40 | (datagram[0] & 0x1f));
    writer.write_native(get_connection_id(flow, !packet.is_from_server));
  }
}

}  // namespace eagerpipe::traffic
