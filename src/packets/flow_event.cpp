#include "packets/flow_event.h"

#include <map>

#include <arpa/inet.h>
#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "archive/flow_filter.h"
#include "base/error.h"
#include "export/time_window.h"
#include "stages/classification/flow_identity.h"

namespace eagerpipe {
namespace {

using nlohmann::json;

const json& get_field(const json& object, const char* name) {
  if (!object.contains(name)) {
    throw std::invalid_argument(fmt::format("it has no field {}; expected whole lines of `eagerpipe results`", name));
  }
  return object[name];
}

template <class Integer>
Integer get_integer(const json& value, const char* name) {
  if (!value.is_number_unsigned() || !std::in_range<Integer>(value.get<uint64_t>())) {
    throw std::invalid_argument(
        fmt::format("{} is not an integer from 0 to {}", name, +std::numeric_limits<Integer>::max()));
  }
  return value.get<Integer>();
}

template <class Integer>
Integer get_integer_field(const json& object, const char* name) {
  return get_integer<Integer>(get_field(object, name), name);
}

std::string get_string_field(const json& object, const char* name) {
  if (!get_field(object, name).is_string()) {
    throw std::invalid_argument(fmt::format("{} is not a string", name));
  }
  return object[name];
}

int64_t get_time_field(const json& object, const char* name) {
  const std::optional<absl::Time> time = parse_time(get_string_field(object, name));
  if (!time) {
    throw std::invalid_argument(fmt::format("{} is not a time in ISO 8601", name));
  }
  return std::clamp<int64_t>(absl::ToUnixNanos(*time), 0, kMaxTimeNs);
}

uint8_t parse_protocol(const std::string& name) {
  for (int number = 0; number <= UINT8_MAX; ++number) {
    if (get_ip_protocol_name(number) == name) {
      return number;
    }
  }
  throw std::invalid_argument(fmt::format("proto {:?} is unknown", name));
}

void parse_endpoints(const json& event, FlowEvent& flow) {
  std::array<uint8_t, 2 * sizeof(IpAddress)> addresses{};
  const bool is_ipv6 = get_string_field(event, "src_ip").find(':') != std::string::npos;
  for (uint8_t* address = addresses.data(); const char* name : {"src_ip", "dest_ip"}) {
    if (inet_pton(is_ipv6 ? AF_INET6 : AF_INET, get_string_field(event, name).c_str(), address) != 1) {
      throw std::invalid_argument(fmt::format("{} is not an IPv{} address", name, is_ipv6 ? 6 : 4));
    }
    address += is_ipv6 ? 16 : 4;
  }
  DecodedPacket packet;
  packet.addresses = addresses.data();
  packet.ip_version = is_ipv6 ? 6 : 4;
  packet.protocol = parse_protocol(get_string_field(event, "proto"));
  const bool is_icmp = packet.protocol == kIcmp || packet.protocol == kIcmpv6;
  packet.source_port = get_integer_field<uint16_t>(event, is_icmp ? "icmp_type" : "src_port");
  packet.destination_port = get_integer_field<uint16_t>(event, is_icmp ? "icmp_code" : "dest_port");
  flow.endpoint_hash = hash_endpoints(packet);
  flow.is_tcp = packet.protocol == kTcp;
}

FlowEvent parse_flow_event(const json& event) {
  FlowEvent flow{{get_string_field(event, "tenant"), get_string_field(event, "stream_name"),
                  get_integer_field<uint32_t>(event, "generation")},
                 get_integer_field<uint64_t>(event, "flow_id"),
                 get_integer_field<uint64_t>(event, "sequence")};
  parse_endpoints(event, flow);
  for (size_t index = 0; event.contains("vlan") && index < std::min(event["vlan"].size(), size_t{2}); ++index) {
    flow.vlan_ids.at(index) = get_integer<uint16_t>(event["vlan"].at(index), "vlan");
  }
  if (event.contains("encapsulation")) {
    flow.tunnel_id = get_integer_field<uint32_t>(event["encapsulation"], "id");
  }
  flow.has_interval = event.contains("flow");
  flow.time_ns = flow.has_interval ? get_time_field(event["flow"], "start") : get_time_field(event, "timestamp");
  if (get_string_field(event, "event_type") == "flow") {
    const json& counters = get_field(event, "flow");
    flow.records = {get_integer_field<uint64_t>(counters, "first_offset"),
                    get_integer_field<uint64_t>(counters, "last_offset"),
                    get_integer_field<uint64_t>(counters, "pkts_toserver") +
                        get_integer_field<uint64_t>(counters, "pkts_toclient")};
  }
  return flow;
}

}  // namespace

std::vector<FlowEvent> read_flow_events(std::istream& input, const std::string& input_name) {
  std::map<std::tuple<StreamKey, uint64_t, uint64_t>, FlowEvent> flows;
  size_t event_count = 0;
  const auto add_event = [&flows](const json& event) {
    if (event.contains("flow_id") || get_string_field(event, "event_type") == "flow" || event.contains("alert")) {
      const FlowEvent flow = parse_flow_event(event);
      FlowEvent& stored = flows.try_emplace({flow.stream, flow.flow_id, flow.endpoint_hash}, flow).first->second;
      if (flow.records && !stored.records) {
        stored = flow;
      }
    }
  };
  try {
    while ((input >> std::ws).peek() != std::istream::traits_type::eof()) {
      ++event_count;
      json value;
      input >> value;
      value.is_array() ? void(std::ranges::for_each(value, add_event)) : add_event(value);
    }
  } catch (const std::exception& error) {
    throw Error(ExitCode::kBadInput,
                fmt::format("event {} of {} is invalid: {}", event_count, input_name, error.what()));
  }
  if (input.bad()) {
    throw Error(ExitCode::kBadInput, fmt::format("cannot read {}", input_name));
  }
  std::vector<FlowEvent> events;
  events.reserve(flows.size());
  for (auto& [key, flow] : flows) {
    events.push_back(std::move(flow));
  }
  return events;
}

}  // namespace eagerpipe
