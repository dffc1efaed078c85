#include "stages/reassembly/settings.h"

#include <stdexcept>

#include "stages/events/settings_reader.h"

namespace eagerpipe {
namespace {

void read_timeout(SettingsReader& reader, const std::string& name, uint64_t& timeout_ns) {
  constexpr uint64_t kMaxTimeoutS = 7 * 24 * 3600;
  uint64_t timeout_s = timeout_ns / kSecondNs;
  reader.read_integer(name, 1, kMaxTimeoutS, timeout_s);
  timeout_ns = timeout_s * kSecondNs;
}

}  // namespace

ReassemblySettings parse_reassembly_settings(std::string_view settings_json) {
  SettingsReader reader("reassembly", settings_json);
  ReassemblySettings settings;
  const std::string forward_payload = reader.read_text("forward_payload").value_or("decodable");
  if (forward_payload != "decodable" && forward_payload != "files" && forward_payload != "all") {
    throw std::invalid_argument(R"(setting forward_payload of stage reassembly must be "decodable", "files" or "all")");
  }
  settings.forwards_all_payload = forward_payload == "all";
  settings.forwards_http_bodies = forward_payload == "files";
  reader.read_boolean("use_network_ids", settings.uses_network_ids);
  read_timeout(reader, "tcp_timeout_s", settings.tcp_timeout_ns);
  read_timeout(reader, "other_timeout_s", settings.other_timeout_ns);
  uint64_t max_state_bytes = 0;
  reader.read_integer("max_state_bytes", 64U << 10, 1U << 30, max_state_bytes);
  if (max_state_bytes > 0) {
    settings.max_state_bytes = max_state_bytes;
    settings.max_flow_bytes = max_state_bytes / 16 * 12;
  }
  reader.read_integer("max_unanswered_flows_per_s", 1, 1'000'000'000, settings.max_unanswered_flows_per_s);
  reader.reject_unknown();
  return settings;
}

}  // namespace eagerpipe
