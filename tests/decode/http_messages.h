#pragma once

#include "tests/analysis_support/record_script.h"

namespace eagerpipe {

inline std::string make_request(const std::string& method_and_url, const std::string& header_fields = "") {
  return method_and_url + " HTTP/1.1\r\nHost: a.test\r\n" + header_fields + "\r\n";
}

inline std::string make_response(int status, const std::string& header_fields = "Content-Length: 0\r\n") {
  return "HTTP/1.1 " + std::to_string(status) + " Reason\r\n" + header_fields + "\r\n";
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
