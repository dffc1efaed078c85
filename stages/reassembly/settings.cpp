#include "stages/reassembly/settings.h"

#include <stdexcept>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

namespace eagerpipe {
namespace {

uint64_t parse_integer(const std::string& name, const nlohmann::json& value, uint64_t min, uint64_t max) {
  if (!value.is_number_unsigned() || value < min || value > max) {
    throw std::invalid_argument(
        fmt::format("reassembly setting {} must be an integer from {} to {}, not {}", name, min, max, value.dump()));
  }
  return value;
}

}  // namespace

ReassemblySettings parse_reassembly_settings(std::string_view settings_json) {
  constexpr uint64_t kMaxTimeoutS = 7 * 24 * 3600;
  const auto object = nlohmann::json::parse(settings_json, nullptr, /*allow_exceptions=*/false);
  if (!object.is_object()) {
    throw std::invalid_argument("reassembly settings must be a JSON object");
  }
  ReassemblySettings settings;
  for (const auto& [name, value] : object.items()) {
    if (name == "forward_payload") {
      if (value != "all" && value != "decodable") {
        throw std::invalid_argument(R"(reassembly setting forward_payload must be "decodable" or "all", not )" +
                                    value.dump());
      }
      settings.forwards_all_payload = value == "all";
    } else if (name == "tcp_timeout_s") {
      settings.tcp_timeout_ns = parse_integer(name, value, 1, kMaxTimeoutS) * kSecondNs;
    } else if (name == "other_timeout_s") {
      settings.other_timeout_ns = parse_integer(name, value, 1, kMaxTimeoutS) * kSecondNs;
    } else if (name == "max_state_bytes") {
      settings.max_state_bytes = parse_integer(name, value, 64U << 10, 1U << 30);
    } else {
      throw std::invalid_argument("unknown reassembly setting " + name +
                                  "; expected forward_payload, tcp_timeout_s, other_timeout_s or max_state_bytes");
    }
  }
  return settings;
}

}  // namespace eagerpipe
