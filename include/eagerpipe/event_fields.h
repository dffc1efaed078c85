// The vocabulary of protocol events: application protocols, event types, and the fields that an event carries.
// Enumerator values are part of the record and snapshot formats: append, never reorder.
#pragma once

#include <algorithm>
#include <array>
#include <cstring>
#include <optional>

#include "eagerpipe/bytes.h"

namespace eagerpipe {

// clang-format off
enum class AppProtocol : uint8_t {
  kUnknown, kDns, kHttp, kTls, kQuic, kSsh, kMdns, kLlmnr, kNetbios, kFtp, kSmtp, kPop3, kImap, kTelnet, kHttp2, kSmb,
  kDcerpc, kRdp, kRfb, kMysql, kPgsql, kRedis, kMqtt, kLdap, kKerberos, kSip, kRtsp, kIrc, kBittorrent, kDhcp, kNtp,
  kSnmp, kSsdp, kStun, kDtls, kSyslog, kTftp, kIke, kWireguard,
};

/// The values of `app_proto`, indexed by AppProtocol. "failed" is the EVE name for an undetected protocol.
inline constexpr auto kAppProtocolNames = std::to_array<std::string_view>({
  "failed", "dns", "http", "tls", "quic", "ssh", "mdns", "llmnr", "netbios", "ftp", "smtp", "pop3", "imap", "telnet",
  "http2", "smb", "dcerpc", "rdp", "rfb", "mysql", "pgsql", "redis", "mqtt", "ldap", "krb5", "sip", "rtsp", "irc",
  "bittorrent", "dhcp", "ntp", "snmp", "ssdp", "stun", "dtls", "syslog", "tftp", "ike", "wireguard",
});
// clang-format on
static_assert(kAppProtocolNames.size() == static_cast<size_t>(AppProtocol::kWireguard) + 1);

/// Returns the element of `names` for `value`, or the first one if a record holds a value that is not an enumerator.
template <class Enum>
std::string_view get_enumerator_name(std::span<const std::string_view> names, Enum value) {
  const auto index = static_cast<size_t>(value);
  return names[index < names.size() ? index : 0];
}

enum class EventType : uint8_t { kFlow, kFlowUpdate, kDns, kHttp, kTls, kQuic, kSsh, kLogin, kAnomaly };

inline constexpr auto kEventTypeNames =
    std::to_array<std::string_view>({"flow", "flow_update", "dns", "http", "tls", "quic", "ssh", "login", "anomaly"});

// clang-format off
enum class FieldId : uint8_t {
  kDnsVersion, kDnsType, kDnsId, kDnsName, kDnsRecordType, kDnsResponseCode, kDnsAnswers, kDnsOmittedAnswerCount,
  kDnsSubdomainLength, kDnsLongSubdomainCount,
  kHttpMethod, kHttpUrl, kHttpProtocol, kHttpHostname, kHttpPort, kHttpUserAgent, kHttpReferer, kHttpStatus,
  kHttpContentType,
  kServerName, kClientAlpns, kJa3, kJa4,
  kSshClientProtocol, kSshClientSoftware, kSshServerProtocol, kSshServerSoftware,
  kLoginMechanism,
  kAnomalyEvent, kAnomalyCount,
  kHttpInferredBoundary,
};
// clang-format on

enum class FieldKind : uint8_t {
  kText,     ///< Any bytes.
  kInteger,  ///< 32 bits, unsigned, little-endian.
  kJson,     ///< A complete JSON value, copied to the result as it is.
};

struct FieldInfo {
  /// The key within the event's object. "a.b" is the key b of the nested object a.
  std::string_view name;
  FieldKind kind;
  /// An event of this type can have the field. The fields of kTls also belong to kQuic.
  EventType event_type;
};

/// Indexed by FieldId.
inline constexpr auto kFields = std::to_array<FieldInfo>({
    {"version", FieldKind::kInteger, EventType::kDns},
    {"type", FieldKind::kText, EventType::kDns},
    {"id", FieldKind::kInteger, EventType::kDns},
    {"rrname", FieldKind::kText, EventType::kDns},
    {"rrtype", FieldKind::kText, EventType::kDns},
    {"rcode", FieldKind::kText, EventType::kDns},
    {"answers", FieldKind::kJson, EventType::kDns},
    {"omitted_answer_count", FieldKind::kInteger, EventType::kDns},
    {"subdomain_length", FieldKind::kInteger, EventType::kDns},
    {"long_subdomain_count", FieldKind::kInteger, EventType::kDns},
    {"http_method", FieldKind::kText, EventType::kHttp},
    {"url", FieldKind::kText, EventType::kHttp},
    {"protocol", FieldKind::kText, EventType::kHttp},
    {"hostname", FieldKind::kText, EventType::kHttp},
    {"http_port", FieldKind::kInteger, EventType::kHttp},
    {"http_user_agent", FieldKind::kText, EventType::kHttp},
    {"http_refer", FieldKind::kText, EventType::kHttp},
    {"status", FieldKind::kInteger, EventType::kHttp},
    {"http_content_type", FieldKind::kText, EventType::kHttp},
    {"sni", FieldKind::kText, EventType::kTls},
    {"client_alpns", FieldKind::kJson, EventType::kTls},
    {"ja3.hash", FieldKind::kText, EventType::kTls},
    {"ja4", FieldKind::kText, EventType::kTls},
    {"client.proto_version", FieldKind::kText, EventType::kSsh},
    {"client.software_version", FieldKind::kText, EventType::kSsh},
    {"server.proto_version", FieldKind::kText, EventType::kSsh},
    {"server.software_version", FieldKind::kText, EventType::kSsh},
    {"mechanism", FieldKind::kText, EventType::kLogin},
    {"event", FieldKind::kText, EventType::kAnomaly},
    {"count", FieldKind::kInteger, EventType::kAnomaly},
    {"inferred_boundary", FieldKind::kText, EventType::kHttp},
});
static_assert(kFields.size() == static_cast<size_t>(FieldId::kHttpInferredBoundary) + 1);

/// A field is encoded as its id (8 bits), the size of its value (16 bits, little-endian) and the value.
inline constexpr size_t kFieldHeaderBytes = 3;
inline constexpr size_t kMaxFieldBytes = 0xffff;

/// Appends a field of kind kText or kJson, truncated to kMaxFieldBytes.
inline void append_field(Bytes& fields, FieldId id, std::string_view value) {
  const size_t size = std::min(value.size(), kMaxFieldBytes);
  const std::array header{static_cast<uint8_t>(id), static_cast<uint8_t>(size), static_cast<uint8_t>(size >> 8)};
  append_bytes(fields, header);
  append_bytes(fields, to_bytes(value.substr(0, size)));
}

inline void append_field(Bytes& fields, FieldId id, uint32_t value) {
  append_field(fields, id, std::string_view(reinterpret_cast<const char*>(&value), sizeof value));
}

struct Field {
  FieldId id;
  std::string_view value;

  uint32_t get_integer() const {
    uint32_t integer = 0;
    std::memcpy(&integer, value.data(), std::min(value.size(), sizeof integer));
    return integer;
  }
};

/// Removes and returns the first field of `fields`, skipping unknown ids. Empty at the end or at a truncated field.
inline std::optional<Field> take_field(ByteView& fields) {
  while (fields.size() >= kFieldHeaderBytes) {
    const uint8_t id = fields[0];
    const size_t size = fields[1] | size_t{fields[2]} << 8;
    if (size > fields.size() - kFieldHeaderBytes) {
      break;
    }
    const ByteView value = fields.subspan(kFieldHeaderBytes, size);
    fields = fields.subspan(kFieldHeaderBytes + size);
    if (id < kFields.size()) {
      return Field{FieldId{id}, to_text(value)};
    }
  }
  return std::nullopt;
}

inline std::optional<Field> find_field(ByteView fields, FieldId id) {
  std::optional<Field> field;
  while ((field = take_field(fields)) && field->id != id) {
  }
  return field;
}

}  // namespace eagerpipe
