#include "stages/classification/flow_identity.h"

#include <fmt/format.h>

#include "eagerpipe/event_fields.h"

namespace eagerpipe {
namespace {

void write_encapsulation(const FlowIdentity& flow, JsonWriter& json) {
  if (flow.vlan_ids[0] != 0 || flow.vlan_ids[1] != 0) {
    json.write_key("vlan").begin_array();
    json.write_integer(flow.vlan_ids[0]);
    if (flow.vlan_ids[1] != 0) {
      json.write_integer(flow.vlan_ids[1]);
    }
    json.end_array();
  }
  if (flow.tunnel_type != TunnelType::kNone) {
    json.write_key("encapsulation").begin_object();
    json.write_key("type").write_name(get_enumerator_name(kTunnelTypeNames, flow.tunnel_type));
    json.write_key("id").write_integer(flow.tunnel_id);
    json.end_object();
  }
}

}  // namespace

std::string_view get_ip_protocol_name(uint8_t protocol) {
  static const auto kNames = [] {
    std::array<std::string, 256> names;
    for (size_t number = 0; number < names.size(); ++number) {
      names[number] = fmt::format("{:03}", number);
    }
    for (const auto& [number, name] : std::initializer_list<std::pair<uint8_t, const char*>>{{kIcmp, "ICMP"},
                                                                                             {2, "IGMP"},
                                                                                             {kTcp, "TCP"},
                                                                                             {kUdp, "UDP"},
                                                                                             {46, "RSVP"},
                                                                                             {47, "GRE"},
                                                                                             {50, "ESP"},
                                                                                             {51, "AH"},
                                                                                             {kIcmpv6, "IPv6-ICMP"},
                                                                                             {88, "EIGRP"},
                                                                                             {89, "OSPFIGP"},
                                                                                             {103, "PIM"},
                                                                                             {112, "VRRP"},
                                                                                             {kSctp, "SCTP"}}) {
      names[number] = name;
    }
    return names;
  }();
  return kNames[protocol];
}

void FlowIdentityWriter::write_members(const FlowIdentity& flow, JsonWriter& json) {
  json.write_key("flow_id").write_integer(flow.flow_id);
  write_encapsulation(flow, json);
  json.write_key("src_ip").write_address(get_address_bytes(flow, flow.client_address));
  json.write_key("src_port").write_integer(is_icmp(flow) ? 0 : flow.client_port);
  json.write_key("dest_ip").write_address(get_address_bytes(flow, flow.server_address));
  json.write_key("dest_port").write_integer(is_icmp(flow) ? 0 : flow.server_port);
  json.write_key("proto").write_name(get_ip_protocol_name(flow.protocol));
  if (is_icmp(flow)) {
    json.write_key("icmp_type").write_integer(flow.client_port);
    json.write_key("icmp_code").write_integer(flow.server_port);
  }
  write_community_id(flow, json);
}

// Community ID version 1 with seed 0.
void FlowIdentityWriter::write_community_id(const FlowIdentity& flow, JsonWriter& json) {
  std::pair first(flow.client_address, flow.client_port);
  std::pair second(flow.server_address, flow.server_port);
  const auto reply_type = is_icmp(flow) ? get_icmp_counterpart_type(flow.protocol, flow.client_port) : std::nullopt;
  if (reply_type) {
    second.second = *reply_type;
  }
  // An ICMP message without a counterpart keeps its direction. The ports decide between equal addresses.
  if ((reply_type || !is_icmp(flow)) && second < first) {
    std::swap(first, second);
  }

  std::array<uint8_t, 2 + 2 * sizeof(IpAddress) + 6> message{};
  uint8_t* end = std::ranges::copy(get_address_bytes(flow, first.first), &message[2]).out;
  end = std::ranges::copy(get_address_bytes(flow, second.first), end).out;
  *end = flow.protocol;
  end += 2;
  if (flow.protocol == kTcp || flow.protocol == kUdp || flow.protocol == kSctp || is_icmp(flow)) {
    for (const uint16_t port : {first.second, second.second}) {
      *end++ = port >> 8;
      *end++ = port & 0xff;
    }
  }
  const ByteView hash = sha1_.compute({message.data(), end});
  std::array<uint8_t, 32> text{'1', ':'};
  const size_t size = 2 + EVP_EncodeBlock(&text[2], hash.data(), static_cast<int>(hash.size()));
  json.write_key("community_id").write_name(to_text(text).substr(0, size));
}

}  // namespace eagerpipe
