// Builders of protocol messages. Bytes are held in std::string.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace eagerpipe {

std::string encode_integer(uint64_t value, size_t size);
/// `content` after its size in `length_size` bytes.
std::string encode_vector(std::string_view content, size_t length_size);

std::string encode_dns_name(std::string_view name);
std::string make_dns_query(std::string_view name, uint16_t type = 1);
/// A record whose name points to the question's.
std::string make_dns_record(uint16_t type, std::string_view data);
std::string make_dns_answer(std::string_view name, const std::vector<std::string>& records, uint8_t response_code = 0);

/// The handshake message of the JA4 specification's example, with GREASE values added.
std::string make_client_hello(std::string_view server_name, const std::vector<std::string>& alpns = {"h2", "http/1.1"},
                              bool offers_early_data = false);
/// Selects TLS 1.3, or else TLS 1.2 with the cipher suite 49200 and the extensions 65281, 11 and 23.
std::string make_server_hello(bool is_tls13 = true);
std::string make_tls_record(std::string_view content, uint8_t content_type = 22);

/// One record with the bytes from `start` to `end` of a DTLS 1.2 ClientHello, which is otherwise make_client_hello's.
std::string make_dtls_client_hello(std::string_view server_name, std::string_view cookie = "", size_t start = 0,
                                   size_t end = SIZE_MAX);

std::string make_http2_frame(uint8_t type, uint8_t flags, uint32_t stream_id, std::string_view payload = "");
/// A literal that enters the dynamic table. `name_index` is an index of the static table.
std::string make_hpack_field(uint8_t name_index, std::string_view value);

std::string make_crypto_frame(size_t offset, std::string_view data);

struct QuicInitial {
  uint32_t version = 1;
  /// The keys come from key_id. The header has destination_id, or key_id if that is empty.
  std::string key_id = "firstcid";
  std::string destination_id;
  uint16_t packet_number = 0;
  /// 1 or 2.
  size_t packet_number_bytes = 2;

  std::string protect(std::string frames) const;
};

}  // namespace eagerpipe
