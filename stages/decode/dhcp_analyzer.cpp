#include "stages/decode/dhcp_analyzer.h"

#include <map>

#include "stages/decode/field_formats.h"
#include "stages/decode/wire_reader.h"

namespace eagerpipe {
namespace {

constexpr size_t kOptionsOffset = 240;
constexpr size_t kAddressBytes = 4;
constexpr size_t kMacBytes = 6;
/// With this limit, every list fits in a field.
constexpr size_t kMaxOptionBytes = 1024;

enum Operation : uint8_t { kBootRequest = 1, kBootReply = 2 };

enum Option : uint8_t {
  kPad = 0,
  kSubnetMask = 1,
  kRouters = 3,
  kDnsServers = 6,
  kHostname = 12,
  kRequestedAddress = 50,
  kLeaseTime = 51,
  kOverload = 52,
  kMessageType = 53,
  kParameters = 55,
  kRenewalTime = 58,
  kRebindingTime = 59,
  kVendorClass = 60,
  kClientId = 61,
  kEnd = 255,
};

using Options = std::map<uint8_t, Bytes>;

/// The parts of a repeated option are concatenated (RFC 3396).
void read_options(ByteView bytes, Options& options) {
  for (WireReader reader(bytes); reader.has_remaining();) {
    const uint32_t code = reader.read_integer(1);
    if (code == kEnd) {
      return;
    }
    if (ByteView value = code == kPad ? ByteView() : reader.read_vector(1); !value.empty()) {
      fill_buffer(options[code], kMaxOptionBytes, value);
    }
  }
}

void append_addresses(Bytes& fields, FieldId id, ByteView addresses, JsonWriter& json) {
  json.clear();
  json.begin_array();
  while (addresses.size() >= kAddressBytes) {
    json.write_address(take_prefix(addresses, kAddressBytes));
  }
  json.end_array();
  append_field(fields, id, json.get_value());
}

/// EVE lists only the parameters that it has a name for.
void append_parameters(Bytes& fields, ByteView codes) {
  constexpr auto kNames = std::to_array<CodeName>({{1, "subnet_mask"},
                                                   {3, "router"},
                                                   {6, "dns_server"},
                                                   {15, "domain"},
                                                   {35, "arp_timeout"},
                                                   {42, "ntp_server"},
                                                   {66, "tftp_server_name"},
                                                   {150, "tftp_server_ip"}});
  TextList names;
  for (const uint8_t code : codes) {
    if (const auto* const entry = std::ranges::find(kNames, code, &CodeName::code); entry != kNames.end()) {
      names.add(entry->name);
    }
  }
  names.append_to(fields, FieldId::kDhcpParameters);
}

void append_option(Bytes& fields, uint8_t code, ByteView value, JsonWriter& json) {
  using enum FieldId;
  constexpr auto kTypeNames = std::to_array<std::string_view>(
      {"unknown", "discover", "offer", "request", "decline", "ack", "nak", "release", "inform"});
  switch (code) {
    case kMessageType:
      return append_field(fields, kDhcpMessageType, get_enumerator_name(kTypeNames, value[0]));
    case kHostname:
    case kVendorClass:
      // Some clients end the text with NUL.
      return append_field(fields, code == kHostname ? kDhcpHostname : kDhcpVendorClass,
                          to_text(value).substr(0, to_text(value).find_last_not_of('\0') + 1));
    case kClientId:
      return append_field(fields, kDhcpClientId, format_colon_hex(value.subspan(1)));
    case kParameters:
      return append_parameters(fields, value);
    case kRouters:
    case kDnsServers:
      return append_addresses(fields, code == kRouters ? kDhcpRouters : kDhcpDnsServers, value, json);
    default:
      break;
  }
  if (value.size() != 4) {
    return;
  }
  if (code == kSubnetMask || code == kRequestedAddress) {
    append_field(fields, code == kSubnetMask ? kDhcpSubnetMask : kDhcpRequestedIp, to_text(value));
  } else if (code == kLeaseTime || code == kRenewalTime || code == kRebindingTime) {
    append_field(fields,
                 code == kLeaseTime     ? kDhcpLeaseTime
                 : code == kRenewalTime ? kDhcpRenewalTime
                                        : kDhcpRebindingTime,
                 WireReader(value).read_integer(4));
  }
}

}  // namespace

bool DhcpAnalyzer::process(Direction /*direction*/, ByteView datagram, AnalyzerContext& context) {
  using enum FieldId;
  if (to_text(get_range(datagram, kOptionsOffset - 4, 4)) != "\x63\x82\x53\x63" ||
      (datagram[0] != kBootRequest && datagram[0] != kBootReply)) {
    return true;
  }
  Bytes& fields = context.begin_fields();
  const auto append_address = [&](FieldId id, size_t offset) {
    append_field(fields, id, to_text(datagram.subspan(offset, kAddressBytes)));
  };
  append_field(fields, kDhcpType, datagram[0] == kBootRequest ? "request" : "reply");
  append_field(fields, kDhcpId, WireReader(datagram.subspan(4)).read_integer(4));
  append_field(fields, kDhcpClientMac, format_colon_hex(datagram.subspan(28, kMacBytes)));
  append_address(kDhcpAssignedIp, 16);
  append_address(kDhcpClientIp, 12);
  if (datagram[0] == kBootReply) {
    append_address(kDhcpRelayIp, 24);
    append_address(kDhcpNextServerIp, 20);
  }
  Options options;
  read_options(datagram.subspan(kOptionsOffset), options);
  // The bits say that the header's file name and server name hold more options.
  const uint8_t overload = options.contains(kOverload) ? options[kOverload][0] : 0;
  read_options(datagram.subspan(108, (overload & 1) != 0 ? 128 : 0), options);
  read_options(datagram.subspan(44, (overload & 2) != 0 ? 64 : 0), options);
  for (const auto& [code, value] : options) {
    append_option(fields, code, value, context.scratch.json);
  }
  context.emit_transaction(EventType::kDhcp, fields, context.time_ns, 0);
  return true;
}

}  // namespace eagerpipe
