#include "tests/analysis_support/protocol_messages.h"

#include <map>

#include "stages/decode/quic_initial.h"

namespace eagerpipe {
namespace {

using namespace std::string_literals;

std::string encode_codes(std::initializer_list<uint16_t> codes) {
  std::string bytes;
  for (const uint16_t code : codes) {
    bytes += encode_integer(code, 2);
  }
  return bytes;
}

std::string encode_varint(uint32_t value) {
  return encode_integer(0x80000000 | value, 4);
}

uint8_t* get_data(std::string& bytes) {
  return reinterpret_cast<uint8_t*>(bytes.data());
}

}  // namespace

std::string encode_integer(uint64_t value, size_t size) {
  std::string bytes;
  while (size-- > 0) {
    bytes += static_cast<char>(value >> 8 * size);
  }
  return bytes;
}

std::string encode_vector(std::string_view content, size_t length_size) {
  return encode_integer(content.size(), length_size).append(content);
}

std::string encode_dns_name(std::string_view name) {
  std::string bytes;
  while (!name.empty()) {
    const std::string_view label = name.substr(0, name.find('.'));
    bytes += encode_vector(label, 1);
    name.remove_prefix(std::min(label.size() + 1, name.size()));
  }
  return bytes + '\0';
}

std::string make_dns_query(std::string_view name, uint16_t type) {
  return encode_codes({7, 0x0100, 1, 0, 0, 0}) + encode_dns_name(name) + encode_codes({type, 1});
}

std::string make_dns_record(uint16_t type, std::string_view data) {
  return encode_codes({0xc00c, type, 1, 0, 60}) + encode_vector(data, 2);
}

std::string make_dns_answer(std::string_view name, const std::vector<std::string>& records, uint8_t response_code) {
  std::string message = make_dns_query(name);
  message.replace(
      2, 6, encode_codes({static_cast<uint16_t>(0x8180 | response_code), 1, static_cast<uint16_t>(records.size())}));
  for (const std::string& record : records) {
    message += record;
  }
  return message;
}

std::string make_client_hello(std::string_view server_name, const std::vector<std::string>& alpns,
                              bool offers_early_data) {
  std::string alpn_list;
  for (const std::string& alpn : alpns) {
    alpn_list += encode_vector(alpn, 1);
  }
  std::map<uint16_t, std::string> contents{
      {0x00, encode_vector('\0' + encode_vector(server_name, 2), 2)},
      {0x0a, encode_vector(encode_codes({0x3a3a, 29, 23, 24}), 2)},
      {0x0b, "\1\0"s},
      {0x0d, encode_vector(encode_codes({0x403, 0x804, 0x401, 0x503, 0x805, 0x501, 0x806, 0x601}), 2)},
      {0x10, encode_vector(alpn_list, 2)},
      {0x2b, encode_vector(encode_codes({0x7a7a, 0x304, 0x303}), 1)}};
  std::string extensions;
  for (const uint16_t type :
       {0x1a1a, 0x1b, 0, 0x33, 0x10, 0x4469, 0x17, 0x2d, 0x0d, 5, 0x23, 0x12, 0x2b, 0xff01, 0x0b, 0x0a, 0x15}) {
    extensions += encode_integer(type, 2) + encode_vector(contents[type], 2);
  }
  extensions += offers_early_data ? encode_codes({42, 0}) : "";
  const std::string ciphers = encode_codes({0x2a2a, 0x1301, 0x1302, 0x1303, 0xc02b, 0xc02f, 0xc02c, 0xc030, 0xcca9,
                                            0xcca8, 0xc013, 0xc014, 0x9c, 0x9d, 0x2f, 0x35});
  return '\1' + encode_vector("\3\3" + std::string(32, 'r') + '\0' + encode_vector(ciphers, 2) + "\1\0"s +
                                  encode_vector(extensions, 2),
                              3);
}

std::string make_server_hello(bool is_tls13) {
  const auto make_extension = [](uint16_t type, std::string_view content) {
    return encode_integer(type, 2) + encode_vector(content, 2);
  };
  const std::string extensions = is_tls13 ? make_extension(43, "\3\4")
                                          : make_extension(65281, "") + make_extension(11, "") + make_extension(23, "");
  return '\2' + encode_vector("\3\3" + std::string(32, 'r') + encode_vector("", 1) +
                                  encode_integer(is_tls13 ? 0x1301 : 49200, 2) + '\0' + encode_vector(extensions, 2),
                              3);
}

std::string make_tls_record(std::string_view content, uint8_t content_type) {
  return encode_integer(content_type, 1) + "\3\1" + encode_vector(content, 2);
}

std::string make_dtls_client_hello(std::string_view server_name, std::string_view cookie, size_t start, size_t end) {
  const std::string hello = make_client_hello(server_name, {"webrtc"});
  std::string body = "\xfe\xfd" + hello.substr(6, 33) + encode_vector(cookie, 1) + hello.substr(39);
  body.replace(body.find("\3\4\3\3"), 4, "\xfe\xfc\xfe\xfd");
  const std::string fragment = '\1' + encode_integer(body.size(), 3) + encode_integer(cookie.empty() ? 0 : 1, 2) +
                               encode_integer(start, 3) + encode_vector(body.substr(start, end - start), 3);
  return "\x16\xfe\xff" + std::string(8, '\0') + encode_vector(fragment, 2);
}

std::string make_http2_frame(uint8_t type, uint8_t flags, uint32_t stream_id, std::string_view payload) {
  return (encode_integer(payload.size(), 3) + encode_integer(type << 8 | flags, 2) + encode_integer(stream_id, 4))
      .append(payload);
}

std::string make_hpack_field(uint8_t name_index, std::string_view value) {
  return encode_integer(0x40 | name_index, 1) + encode_vector(value, 1);
}

std::string make_crypto_frame(size_t offset, std::string_view data) {
  return ('\6' + encode_varint(offset) + encode_varint(data.size())).append(data);
}

std::string QuicInitial::protect(std::string frames) const {
  constexpr int kTagBytes = 16;
  frames.append(4, '\0');  // Padding, so that there is a full sample.
  std::string header =
      encode_integer((find_quic_version(version)->is_like_version2 ? 0xd0 : 0xc0) + packet_number_bytes - 1, 1) +
      encode_integer(version, 4) + encode_vector(destination_id.empty() ? key_id : destination_id, 1) + "\0\0"s +
      encode_varint(packet_number_bytes + frames.size() + kTagBytes) +
      encode_integer(packet_number, packet_number_bytes);
  QuicKeys keys = QuicDecryptor().derive_client_keys(*find_quic_version(version), to_bytes(key_id));
  keys.iv[10] ^= packet_number >> 8;
  keys.iv[11] ^= packet_number & 0xff;

  const OpensslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> cipher(EVP_CIPHER_CTX_new());
  std::string tag(kTagBytes, '\0');
  int size = 0;
  EVP_EncryptInit_ex2(cipher.get(), EVP_aes_128_gcm(), keys.payload_key.data(), keys.iv.data(), nullptr);
  EVP_EncryptUpdate(cipher.get(), nullptr, &size, get_data(header), static_cast<int>(header.size()));
  EVP_EncryptUpdate(cipher.get(), get_data(frames), &size, get_data(frames), static_cast<int>(frames.size()));
  EVP_EncryptFinal_ex(cipher.get(), get_data(tag), &size);
  EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag.data());
  frames += tag;

  std::array<uint8_t, 32> mask{};
  EVP_EncryptInit_ex2(cipher.get(), EVP_aes_128_ecb(), keys.header_key.data(), nullptr, nullptr);
  EVP_EncryptUpdate(cipher.get(), mask.data(), &size, get_data(frames) + 4 - packet_number_bytes, 16);
  get_data(header)[0] ^= mask[0] & 0x0f;
  for (size_t index = 0; index < packet_number_bytes; ++index) {
    get_data(header)[header.size() - packet_number_bytes + index] ^= mask[1 + index];
  }
  return header + frames;
}

}  // namespace eagerpipe
