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
std::string make_tls_record(std::string_view content, uint8_t content_type = 22);

std::string make_crypto_frame(size_t offset, std::string_view data);

struct QuicInitial {
  uint32_t version = 1;
  /// The keys come from key_id. The header has destination_id, or key_id if that is empty.
  std::string key_id = "firstcid";
  std::string destination_id;
  uint16_t packet_number = 0;

  std::string protect(std::string frames) const;
};

}  // namespace eagerpipe
