#pragma once

#include "tests/analysis_support/record_script.h"

namespace eagerpipe {

inline std::string make_request(const std::string& method_and_url, const std::string& header_fields = "") {
  return method_and_url + " HTTP/1.1\r\nHost: a.test\r\n" + header_fields + "\r\n";
}

inline std::string make_response(int status, const std::string& header_fields = "Content-Length: 0\r\n") {
  return "HTTP/1.1 " + std::to_string(status) + " Reason\r\n" + header_fields + "\r\n";
}

/// `pattern` has the bits above `prefix_mask`.
inline std::string encode_hpack_integer(uint8_t pattern, uint8_t prefix_mask, size_t value) {
  std::string bytes(1, static_cast<char>(pattern | std::min<size_t>(value, prefix_mask)));
  if (value >= prefix_mask) {
    for (value -= prefix_mask; value >= 0x80; value >>= 7) {
      bytes += static_cast<char>(0x80 | (value & 0x7f));
    }
    bytes += static_cast<char>(value);
  }
  return bytes;
}

/// An HPACK string of `length` characters "0", whose Huffman code is five zero bits. `length` is a multiple of 8.
inline std::string encode_huffman_zeros(size_t length) {
  return encode_hpack_integer(0x80, 0x7f, length / 8 * 5) + std::string(length / 8 * 5, '\0');
}

/// Returns [url, status] of each event.
inline nlohmann::json list_exchanges(const Events& events) {
  nlohmann::json exchanges = nlohmann::json::array();
  for (const nlohmann::json& http : collect_values(events, "http", "/http")) {
    exchanges.push_back(nlohmann::json::array({http.at("url"), http.value("status", nlohmann::json())}));
  }
  return exchanges;
}

}  // namespace eagerpipe
