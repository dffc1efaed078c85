// The result fields that identify a flow.
#pragma once

#include "eagerpipe/records.h"
#include "stages/events/digest.h"
#include "stages/events/json_writer.h"

namespace eagerpipe {

/// The port members of such a flow have its type and code, and its ports in results and rules are 0.
inline bool is_icmp(const FlowIdentity& flow) {
  return flow.protocol == kIcmp || flow.protocol == kIcmpv6;
}

/// The value of `proto`: the IANA keyword, or three digits, as in EVE.
std::string_view get_ip_protocol_name(uint8_t protocol);

/// The 4 or 16 bytes of `address` that `flow` uses.
inline ByteView get_address_bytes(const FlowIdentity& flow, const IpAddress& address) {
  return ByteView(address).first(flow.ip_version == 4 ? 4 : 16);
}

class FlowIdentityWriter {
 public:
  /// Writes `flow_id`, the endpoints, the encapsulation and `community_id`.
  void write_members(const FlowIdentity& flow, JsonWriter& json);

 private:
  void write_community_id(const FlowIdentity& flow, JsonWriter& json);

  Digest sha1_{"SHA1"};
};

}  // namespace eagerpipe
