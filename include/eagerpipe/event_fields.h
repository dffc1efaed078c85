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

// clang-format off
enum class EventType : uint8_t {
  kFlow, kFlowUpdate, kDns, kHttp, kTls, kQuic, kSsh, kLogin, kAnomaly, kDhcp, kKerberos, kSmb, kSmtp, kFtp, kRdp,
  kFileInfo,
};
// clang-format on

inline constexpr auto kEventTypeNames =
    std::to_array<std::string_view>({"flow", "flow_update", "dns", "http", "tls", "quic", "ssh", "login", "anomaly",
                                     "dhcp", "krb5", "smb", "smtp", "ftp", "rdp", "fileinfo"});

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
  kTlsVersion, kTlsJa3s, kTlsSessionResumed, kTlsSubject, kTlsIssuer, kTlsSerial, kTlsFingerprint, kTlsNotBefore,
  kTlsNotAfter,
  kDhcpType, kDhcpId, kDhcpClientMac, kDhcpAssignedIp, kDhcpClientIp, kDhcpRelayIp, kDhcpNextServerIp, kDhcpMessageType,
  kDhcpClientId, kDhcpHostname, kDhcpVendorClass, kDhcpRequestedIp, kDhcpParameters, kDhcpLeaseTime, kDhcpRenewalTime,
  kDhcpRebindingTime, kDhcpSubnetMask, kDhcpRouters, kDhcpDnsServers,
  kKerberosMessageType, kKerberosFailedRequest, kKerberosErrorCode, kKerberosClientName, kKerberosRealm,
  kKerberosServiceName, kKerberosEncryption, kKerberosWeakEncryption, kKerberosTicketEncryption,
  kKerberosTicketWeakEncryption,
  kSmbId, kSmbDialect, kSmbCommand, kSmbStatus, kSmbStatusCode, kSmbSessionId, kSmbTreeId, kSmbClientDialects,
  kSmbClientGuid, kSmbServerGuid, kSmbMaxReadSize, kSmbMaxWriteSize, kSmbNtlmDomain, kSmbNtlmUser, kSmbNtlmHost,
  kSmbNtlmVersion, kSmbKerberosRealm, kSmbKerberosServiceNames, kSmbShare, kSmbNamedPipe, kSmbShareType, kSmbFilename,
  kSmbDirectory, kSmbDisposition, kSmbAccess, kSmbCreated, kSmbAccessed, kSmbModified, kSmbChanged, kSmbSize,
  kSmbFileId, kSmbRenameFrom, kSmbRenameTo, kSmbFunction, kSmbDcerpcRequest, kSmbDcerpcResponse, kSmbDcerpcInterfaces,
  kSmbDcerpcOperation, kSmbDcerpcRequestFragmentCount, kSmbDcerpcRequestBytes, kSmbDcerpcResponseFragmentCount,
  kSmbDcerpcResponseBytes, kSmbDcerpcCallId,
  kSmtpHelo, kSmtpMailFrom, kSmtpRecipients,
  kEmailStatus, kEmailFrom, kEmailTo, kEmailCc, kEmailAttachments,
  kFtpCommand, kFtpCommandData, kFtpCommandTruncated, kFtpCompletionCodes, kFtpReply, kFtpDynamicPort, kFtpMode,
  kFtpReplyReceived, kFtpReplyTruncated,
  kRdpTransactionId, kRdpMessageType, kRdpCookie, kRdpFlags, kRdpServerSupports, kRdpProtocol, kRdpErrorCode,
  kRdpClientVersion, kRdpDesktopWidth, kRdpDesktopHeight, kRdpClientName, kRdpChannels,
  kFileName, kFileGaps, kFileState, kFileMd5, kFileSha1, kFileSha256, kFileStored, kFileSize, kFileStart, kFileEnd,
  kFileTransactionId, kFileSender, kFileContentEncoding,
};
// clang-format on

enum class FieldKind : uint8_t {
  kText,     ///< Any bytes.
  kInteger,  ///< 32 or 64 bits, unsigned, little-endian.
  kJson,     ///< A complete JSON value, copied to the result as it is.
  kBoolean,  ///< The text true or false.
  kAddress,  ///< An IPv4 address in 4 bytes.
};

struct FieldInfo {
  /// The key within the event's object. "a.b" is the key b of the nested object a.
  std::string_view name;
  FieldKind kind;
  /// An event of this type can have the field. The fields of kTls also belong to kQuic, and kFileInfo has some
  /// fields of the protocol that carried the file, in that protocol's object.
  EventType event_type;
  /// The member of the line that has the field, if that is not named after `event_type`.
  std::string_view object_name{};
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
    {"version", FieldKind::kText, EventType::kTls},
    {"ja3s.hash", FieldKind::kText, EventType::kTls},
    {"session_resumed", FieldKind::kBoolean, EventType::kTls},
    {"subject", FieldKind::kText, EventType::kTls},
    {"issuerdn", FieldKind::kText, EventType::kTls},
    {"serial", FieldKind::kText, EventType::kTls},
    {"fingerprint", FieldKind::kText, EventType::kTls},
    {"notbefore", FieldKind::kText, EventType::kTls},
    {"notafter", FieldKind::kText, EventType::kTls},
    {"type", FieldKind::kText, EventType::kDhcp},
    {"id", FieldKind::kInteger, EventType::kDhcp},
    {"client_mac", FieldKind::kText, EventType::kDhcp},
    {"assigned_ip", FieldKind::kAddress, EventType::kDhcp},
    {"client_ip", FieldKind::kAddress, EventType::kDhcp},
    {"relay_ip", FieldKind::kAddress, EventType::kDhcp},
    {"next_server_ip", FieldKind::kAddress, EventType::kDhcp},
    {"dhcp_type", FieldKind::kText, EventType::kDhcp},
    {"client_id", FieldKind::kText, EventType::kDhcp},
    {"hostname", FieldKind::kText, EventType::kDhcp},
    {"vendor_class_identifier", FieldKind::kText, EventType::kDhcp},
    {"requested_ip", FieldKind::kAddress, EventType::kDhcp},
    {"params", FieldKind::kJson, EventType::kDhcp},
    {"lease_time", FieldKind::kInteger, EventType::kDhcp},
    {"renewal_time", FieldKind::kInteger, EventType::kDhcp},
    {"rebinding_time", FieldKind::kInteger, EventType::kDhcp},
    {"subnet_mask", FieldKind::kAddress, EventType::kDhcp},
    {"routers", FieldKind::kJson, EventType::kDhcp},
    {"dns_servers", FieldKind::kJson, EventType::kDhcp},
    {"msg_type", FieldKind::kText, EventType::kKerberos},
    {"failed_request", FieldKind::kText, EventType::kKerberos},
    {"error_code", FieldKind::kText, EventType::kKerberos},
    {"cname", FieldKind::kText, EventType::kKerberos},
    {"realm", FieldKind::kText, EventType::kKerberos},
    {"sname", FieldKind::kText, EventType::kKerberos},
    {"encryption", FieldKind::kText, EventType::kKerberos},
    {"weak_encryption", FieldKind::kBoolean, EventType::kKerberos},
    {"ticket_encryption", FieldKind::kText, EventType::kKerberos},
    {"ticket_weak_encryption", FieldKind::kBoolean, EventType::kKerberos},
    {"id", FieldKind::kInteger, EventType::kSmb},
    {"dialect", FieldKind::kText, EventType::kSmb},
    {"command", FieldKind::kText, EventType::kSmb},
    {"status", FieldKind::kText, EventType::kSmb},
    {"status_code", FieldKind::kText, EventType::kSmb},
    {"session_id", FieldKind::kInteger, EventType::kSmb},
    {"tree_id", FieldKind::kInteger, EventType::kSmb},
    {"client_dialects", FieldKind::kJson, EventType::kSmb},
    {"client_guid", FieldKind::kText, EventType::kSmb},
    {"server_guid", FieldKind::kText, EventType::kSmb},
    {"max_read_size", FieldKind::kInteger, EventType::kSmb},
    {"max_write_size", FieldKind::kInteger, EventType::kSmb},
    {"ntlmssp.domain", FieldKind::kText, EventType::kSmb},
    {"ntlmssp.user", FieldKind::kText, EventType::kSmb},
    {"ntlmssp.host", FieldKind::kText, EventType::kSmb},
    {"ntlmssp.version", FieldKind::kText, EventType::kSmb},
    {"kerberos.realm", FieldKind::kText, EventType::kSmb},
    {"kerberos.snames", FieldKind::kJson, EventType::kSmb},
    {"share", FieldKind::kText, EventType::kSmb},
    {"named_pipe", FieldKind::kText, EventType::kSmb},
    {"share_type", FieldKind::kText, EventType::kSmb},
    {"filename", FieldKind::kText, EventType::kSmb},
    {"directory", FieldKind::kText, EventType::kSmb},
    {"disposition", FieldKind::kText, EventType::kSmb},
    {"access", FieldKind::kText, EventType::kSmb},
    {"created", FieldKind::kInteger, EventType::kSmb},
    {"accessed", FieldKind::kInteger, EventType::kSmb},
    {"modified", FieldKind::kInteger, EventType::kSmb},
    {"changed", FieldKind::kInteger, EventType::kSmb},
    {"size", FieldKind::kInteger, EventType::kSmb},
    {"fuid", FieldKind::kText, EventType::kSmb},
    {"rename.from", FieldKind::kText, EventType::kSmb},
    {"rename.to", FieldKind::kText, EventType::kSmb},
    {"function", FieldKind::kText, EventType::kSmb},
    {"dcerpc.request", FieldKind::kText, EventType::kSmb},
    {"dcerpc.response", FieldKind::kText, EventType::kSmb},
    {"dcerpc.interfaces", FieldKind::kJson, EventType::kSmb},
    {"dcerpc.opnum", FieldKind::kInteger, EventType::kSmb},
    {"dcerpc.req.frag_cnt", FieldKind::kInteger, EventType::kSmb},
    {"dcerpc.req.stub_data_size", FieldKind::kInteger, EventType::kSmb},
    {"dcerpc.res.frag_cnt", FieldKind::kInteger, EventType::kSmb},
    {"dcerpc.res.stub_data_size", FieldKind::kInteger, EventType::kSmb},
    {"dcerpc.call_id", FieldKind::kInteger, EventType::kSmb},
    {"helo", FieldKind::kText, EventType::kSmtp},
    {"mail_from", FieldKind::kText, EventType::kSmtp},
    {"rcpt_to", FieldKind::kJson, EventType::kSmtp},
    {"status", FieldKind::kText, EventType::kSmtp, "email"},
    {"from", FieldKind::kText, EventType::kSmtp, "email"},
    {"to", FieldKind::kJson, EventType::kSmtp, "email"},
    {"cc", FieldKind::kJson, EventType::kSmtp, "email"},
    {"attachment", FieldKind::kJson, EventType::kSmtp, "email"},
    {"command", FieldKind::kText, EventType::kFtp},
    {"command_data", FieldKind::kText, EventType::kFtp},
    {"command_truncated", FieldKind::kBoolean, EventType::kFtp},
    {"completion_code", FieldKind::kJson, EventType::kFtp},
    {"reply", FieldKind::kJson, EventType::kFtp},
    {"dynamic_port", FieldKind::kInteger, EventType::kFtp},
    {"mode", FieldKind::kText, EventType::kFtp},
    {"reply_received", FieldKind::kText, EventType::kFtp},
    {"reply_truncated", FieldKind::kBoolean, EventType::kFtp},
    {"tx_id", FieldKind::kInteger, EventType::kRdp},
    {"event_type", FieldKind::kText, EventType::kRdp},
    {"cookie", FieldKind::kText, EventType::kRdp},
    {"flags", FieldKind::kJson, EventType::kRdp},
    {"server_supports", FieldKind::kJson, EventType::kRdp},
    {"protocol", FieldKind::kText, EventType::kRdp},
    {"error_code", FieldKind::kInteger, EventType::kRdp},
    {"client.version", FieldKind::kText, EventType::kRdp},
    {"client.desktop_width", FieldKind::kInteger, EventType::kRdp},
    {"client.desktop_height", FieldKind::kInteger, EventType::kRdp},
    {"client.client_name", FieldKind::kText, EventType::kRdp},
    {"channels", FieldKind::kJson, EventType::kRdp},
    {"filename", FieldKind::kText, EventType::kFileInfo},
    {"gaps", FieldKind::kBoolean, EventType::kFileInfo},
    {"state", FieldKind::kText, EventType::kFileInfo},
    {"md5", FieldKind::kText, EventType::kFileInfo},
    {"sha1", FieldKind::kText, EventType::kFileInfo},
    {"sha256", FieldKind::kText, EventType::kFileInfo},
    {"stored", FieldKind::kBoolean, EventType::kFileInfo},
    {"size", FieldKind::kInteger, EventType::kFileInfo},
    {"start", FieldKind::kInteger, EventType::kFileInfo},
    {"end", FieldKind::kInteger, EventType::kFileInfo},
    {"tx_id", FieldKind::kInteger, EventType::kFileInfo},
    {"sender", FieldKind::kText, EventType::kFileInfo},
    {"content_encoding", FieldKind::kText, EventType::kFileInfo},
});
static_assert(kFields.size() == static_cast<size_t>(FieldId::kFileContentEncoding) + 1);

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

inline void append_integer64_field(Bytes& fields, FieldId id, uint64_t value) {
  append_field(fields, id, std::string_view(reinterpret_cast<const char*>(&value), sizeof value));
}

inline void append_boolean_field(Bytes& fields, FieldId id, bool value) {
  append_field(fields, id, value ? "true" : "false");
}

struct Field {
  FieldId id;
  std::string_view value;

  /// The low 32 bits.
  uint32_t get_integer() const { return static_cast<uint32_t>(get_integer64()); }

  uint64_t get_integer64() const {
    uint64_t integer = 0;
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
