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

struct KeyLabels {
  std::string_view payload_key;
  std::string_view iv;
  std::string_view header_key;
};

constexpr KeyLabels kVersion1Labels{"tls13 quic key", "tls13 quic iv", "tls13 quic hp"};
constexpr KeyLabels kVersion2Labels{"tls13 quicv2 key", "tls13 quicv2 iv", "tls13 quicv2 hp"};

/// Returns the number nearest to `expected` that ends with the `size` bytes `truncated` (RFC 9000, appendix A.3).
uint64_t expand_packet_number(uint64_t expected, uint64_t truncated, size_t size) {
  const uint64_t window = uint64_t{1} << (8 * size);
  const uint64_t candidate = (expected & ~(window - 1)) | truncated;
  if (candidate + window / 2 <= expected) {
    return candidate + window;
  }
  return candidate > expected + window / 2 && candidate >= window ? candidate - window : candidate;
}

}  // namespace

std::optional<QuicPacket> take_quic_packet(ByteView& datagram) {
  WireReader reader(datagram);
  const uint32_t flags = reader.read_integer(1);
  QuicPacket packet{.version = (flags & 0x80) == 0 ? nullptr : find_quic_version(reader.read_integer(4))};
  if (packet.version == nullptr) {
    return std::nullopt;
  }
  const uint32_t type = ((flags >> 4) - (packet.version->is_like_version2 ? 1 : 0)) & 3;
  if (type == kRetry) {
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

QuicKeys QuicDecryptor::derive_client_keys(const QuicVersion& version, ByteView destination_id) {
  const KeyLabels& labels = version.is_like_version2 ? kVersion2Labels : kVersion1Labels;
  Secret client_secret{};
  expand_label(compute_hmac(*version.salt, destination_id), "tls13 client in", client_secret);
  QuicKeys keys;
  expand_label(client_secret, labels.payload_key, keys.payload_key);
  expand_label({}, labels.iv, keys.iv);
  expand_label({}, labels.header_key, keys.header_key);
  return keys;
}

std::optional<ByteView> QuicDecryptor::decrypt(const QuicPacket& packet, const QuicKeys& keys,
                                               uint64_t& next_packet_number) {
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
  for (size_t index = 0; index < number_size; ++index) {
    packet_number[index] ^= mask[index + 1];
  }
  const uint64_t number = expand_packet_number(
      next_packet_number, WireReader({packet_number, number_size}).read_integer(number_size), number_size);
  auto nonce = keys.iv;
  for (size_t index = 0; index < sizeof number; ++index) {
    nonce[nonce.size() - 1 - index] ^= number >> (8 * index);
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
  if (!is_authentic) {
    return std::nullopt;
  }
  next_packet_number = std::max(next_packet_number, number + 1);
  return frames;
}

}  // namespace eagerpipe
