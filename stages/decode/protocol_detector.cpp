#include "stages/decode/protocol_detector.h"

#include "stages/decode/dns_message.h"
#include "stages/decode/dtls_analyzer.h"
#include "stages/decode/http2_analyzer.h"
#include "stages/decode/ssh_analyzer.h"
#include "stages/decode/tls_analyzer.h"
#include "stages/decode/wire_reader.h"
#include "stages/events/text.h"

namespace eagerpipe {
namespace {

using namespace std::string_view_literals;
using enum AppProtocol;

constexpr uint16_t kDnsPort = 53;
constexpr size_t kMaxPartialLineBytes = 256;
/// The lengths of an SSH packet and of its padding, and the type SSH_MSG_KEXINIT.
constexpr std::string_view kSshKeyExchangePattern = "\0\0???\x14"sv;

struct Signature {
  AppProtocol protocol;
  /// The bytes at `offset`. A question mark matches any byte.
  std::string_view pattern;
  uint16_t offset = 0;
  /// If not 0, one endpoint must have this port.
  uint16_t port = 0;
};

constexpr auto kTcpSignatures = std::to_array<Signature>({
    {kSsh, "SSH-?."},
    {kSmb, "\0???\xffSMB"sv},
    {kSmb, "\0???\xfeSMB"sv},
    {kSmb, "\0???\xfdSMB"sv},
    {kNetbios, "\x81\0\0? "sv},
    {kDcerpc, "\5\0\x0b?\x10\0\0\0"sv},
    {kRdp, "\3\0???\xe0\0\0"sv, 0, 3389},
    {kRdp, "Cookie: msts", 11},
    {kRfb, "RFB 00?.00?\n"},
    {kTelnet, "\xff\xfb?\xff"},
    {kTelnet, "\xff\xfd?\xff"},
    {kTelnet, "\xff", 0, 23},
    {kPop3, "+OK "},
    {kPop3, "+OK", 0, 110},
    {kPop3, "USER ", 0, 110},
    {kImap, "* OK "},
    {kImap, "* PREAUTH "},
    {kMysql, "?\0\0\0\n?."sv},
    {kMysql, "?\0\0\0\n??."sv},
    {kPgsql, "\0\0\0\x08\x04\xd2\x16"sv},
    {kPgsql, "\0\0??\0\3\0?user\0"sv},
    {kPgsql, "\0\0??\0\3\0"sv, 0, 5432},
    {kRedis, "*?\r\n$"},
    {kMqtt, "\x10?\0\4MQTT"sv},
    {kMqtt, "\x10??\0\4MQTT"sv},
    {kMqtt, "\x10?\0\6MQIsdp"sv},
    {kLdap, "\x30", 0, 389},
    {kLdap, "\x30", 0, 3268},
    {kKerberos, "\0\0"sv, 0, 88},
    {kIrc, "NICK "},
    {kIrc, "CAP LS"},
    {kIrc, "NOTICE AUTH "},
    {kBittorrent, "\023BitTorrent protocol"},
    {kStun, "\x21\x12\xa4\x42", 4},
    {kSip, "SIP/2.0 "},
    {kRtsp, "RTSP/1.0 "},
    {kTls, "\x80?\1\3"},  // A ClientHello in the format of SSL 2.
});

constexpr auto kUdpSignatures = std::to_array<Signature>({
    {kStun, "\x21\x12\xa4\x42", 4}, {kDhcp, "\x63\x82\x53\x63", 236},
    {kDhcp, "????\0"sv, 0, 547},    {kDtls, "\x16\xfe?\0\0\0\0\0"sv},
    {kDtls, "\x17\xfe\xfd\0\1"sv},  {kQuic, "Q0", 9, 443},          // Google QUIC before and after version 46.
    {kQuic, "Q0", 1, 443},          {kQuic, "\xff\0\0"sv, 1, 443},  // Drafts.
    {kNtp, "?", 47, 123},           {kSnmp, "\x30?\2\1?\4"},
    {kSnmp, "\x30", 0, 161},        {kSnmp, "\x30", 0, 162},
    {kSsdp, "M-SEARCH * HTTP/1.1"}, {kSsdp, "NOTIFY * HTTP/1.1"},
    {kSsdp, "HTTP/1.1 200 OK\r\n"}, {kSip, "SIP/2.0 "},
    {kNetbios, " ", 14, 138},       {kKerberos, "\x30", 4, 88},
    {kKerberos, "\x30", 3, 88},     {kLdap, "\x30", 0, 389},
    {kBittorrent, "d1:ad2:id20:"},  {kBittorrent, "d1:rd2:id20:"},
    {kSyslog, "<", 0, 514},         {kTftp, "\0\1"sv, 0, 69},
    {kTftp, "\0\2"sv, 0, 69},       {kIke, "?", 27, 500},
    {kIke, "\0\0\0\0"sv, 0, 4500},
});

bool has_port(const FlowIdentity& flow, uint16_t port) {
  return flow.server_port == port || flow.client_port == port;
}

bool matches_pattern(std::string_view text, std::string_view pattern) {
  return text.size() >= pattern.size() &&
         std::equal(pattern.begin(), pattern.end(), text.begin(),
                    [](char expected, char actual) { return expected == actual || expected == '?'; });
}

AppProtocol match_signatures(std::span<const Signature> signatures, const FlowIdentity& flow, std::string_view text) {
  const auto match = std::ranges::find_if(signatures, [&](const Signature& signature) {
    return (signature.port == 0 || has_port(flow, signature.port)) && text.size() > signature.offset &&
           matches_pattern(text.substr(signature.offset), signature.pattern);
  });
  return match == signatures.end() ? kUnknown : match->protocol;
}

/// Protocols whose first line identifies them, but not by a fixed pattern.
AppProtocol match_first_line(std::string_view text) {
  const std::string_view line = text.substr(0, text.find('\r'));
  if (line.ends_with(" SIP/2.0") || line.ends_with(" RTSP/1.0")) {
    return line.ends_with(" SIP/2.0") ? kSip : kRtsp;
  }
  // FTP and SMTP servers both greet with 220. If the greeting names neither, the client's first command decides.
  const bool is_greeting = line.starts_with("220 ") || line.starts_with("220-");
  const auto is_command = [&](std::string_view command) { return starts_with_ignoring_case(line, command); };
  if ((is_greeting && contains_ignoring_case(line, "SMTP")) || is_command("EHLO ") || is_command("HELO ")) {
    return kSmtp;
  }
  if ((is_greeting && contains_ignoring_case(line, "FTP")) || is_command("USER ") || is_command("AUTH TLS")) {
    return kFtp;
  }
  return kUnknown;
}

/// A SOCKS proxy can send its reply and the server's first bytes in one segment.
std::string_view skip_socks_reply(std::string_view text) {
  for (const std::string_view reply : {"\0Z??????"sv, "\5\0\0\1??????"sv, "\5\0\0\4??????????????????"sv}) {
    if (matches_pattern(text, reply)) {
      return text.substr(reply.size());
    }
  }
  return text;
}

bool is_line_character(char character) {
  return static_cast<uint8_t>(character) >= ' ' || character == '\r' || character == '\t' || character == '\x1b';
}

/// Reads the tag and the length of a BER element, and returns the length.
uint32_t read_ber_header(WireReader& reader) {
  reader.read_integer(1);
  const uint32_t length = reader.read_integer(1);
  return length < 0x80 ? length : reader.read_integer(length & 3);
}

/// For versions 1 and 2c, whose PDU follows the version and the community.
std::optional<Direction> get_snmp_direction(ByteView message) {
  constexpr uint32_t kFirstPduTag = 0xa0;
  constexpr uint32_t kResponseTag = 0xa2;
  WireReader reader(message);
  read_ber_header(reader);
  reader.read_bytes(read_ber_header(reader));
  reader.read_bytes(read_ber_header(reader));
  const uint32_t tag = reader.read_integer(1);
  return tag < kFirstPduTag ? std::nullopt : std::optional(tag == kResponseTag ? kToClient : kToServer);
}

/// `datagram` has matched a signature of `protocol`.
std::optional<Direction> get_datagram_direction(AppProtocol protocol, ByteView datagram) {
  const auto select_direction = [](bool is_request, bool is_response) {
    return is_request ? std::optional(kToServer) : is_response ? std::optional(kToClient) : std::nullopt;
  };
  switch (protocol) {
    case kSyslog:
    case kTftp:
      return kToServer;
    case kSip:  // Either side sends requests, so only a response has a signature.
      return kToClient;
    case kSsdp:
      return datagram[0] == 'H' ? kToClient : kToServer;
    case kNtp:
      return select_direction((datagram[0] & 7) == 3, (datagram[0] & 7) == 4);
    case kStun:
      return select_direction(false, datagram[0] == 1);
    case kSnmp:
      return get_snmp_direction(datagram);
    case kDtls: {
      const uint8_t type = get_dtls_handshake_type(datagram).value_or(0);
      return select_direction(type == kClientHelloType, type == 2 || type == 3);  // ServerHello, HelloVerifyRequest.
    }
    default:
      return std::nullopt;
  }
}

Detection detect_datagram(const FlowIdentity& flow, ByteView datagram) {
  constexpr std::array<std::pair<uint16_t, AppProtocol>, 4> kDnsFormatPorts{
      {{kDnsPort, kDns}, {5353, kMdns}, {5355, kLlmnr}, {137, kNetbios}}};
  for (const auto& [port, protocol] : kDnsFormatPorts) {
    if (has_port(flow, port) && starts_as_dns_message(datagram)) {
      return {protocol, get_dns_direction(datagram)};
    }
  }
  if (ByteView rest = datagram; take_quic_packet(rest)) {
    return {kQuic};
  }
  if (is_dns_message(datagram)) {
    return {kDns, get_dns_direction(datagram)};
  }
  const std::string_view text = to_text(datagram);
  if ((text.size() == 148 && text.starts_with("\1\0\0\0"sv)) || (text.size() == 92 && text.starts_with("\2\0\0\0"sv))) {
    return {kWireguard, datagram[0] == 1 ? kToServer : kToClient};
  }
  const AppProtocol protocol = match_signatures(kUdpSignatures, flow, text);
  return {protocol == kUnknown && match_first_line(text) == kSip ? kSip : protocol,
          get_datagram_direction(protocol, datagram)};
}

/// Returns the size of the TLS record that `bytes` start with, or 0.
size_t measure_tls_record(ByteView bytes) {
  constexpr uint32_t kMaxRecordBytes = (16U << 10) + 2048;
  constexpr size_t kHeaderBytes = 5;
  WireReader reader(bytes);
  const uint32_t content_type = reader.read_integer(1);
  const uint32_t version = reader.read_integer(2);
  const uint32_t size = reader.read_integer(2);
  // Without a byte of content, this may be the start of a ClientHello.
  const bool is_record = reader.has_remaining() && content_type >= 20 && content_type <= 23 && version >> 8 == 3 &&
                         (version & 0xff) <= 4 && size > 0 && size <= kMaxRecordBytes;
  return is_record ? kHeaderBytes + size : 0;
}

}  // namespace

Detection detect_protocol_at_segment(const FlowIdentity& flow, ByteView segment) {
  if (starts_with_client_hello(segment)) {
    return {kTls, kToServer};
  }
  if (starts_with_http_request(to_text(segment))) {
    return {kHttp, kToServer};
  }
  if (parse_status_line(to_text(segment))) {
    return {kHttp, kToClient};
  }
  if (to_text(segment).starts_with(kHttp2PrefaceLine)) {
    return {kHttp2, kToServer};
  }
  if (const std::optional<Direction> direction = detect_http2_direction(segment)) {
    return {kHttp2, direction};
  }
  WireReader reader(segment);
  const uint32_t size = reader.read_integer(2);
  ByteView rest = reader.get_remaining();
  const ByteView message = take_prefix(rest, size);
  if (message.size() == size && is_dns_message(message)) {
    return {kDns, get_dns_direction(message)};
  }
  // The middle of a message can start like another one, which must not exchange client and server.
  if (has_port(flow, kDnsPort) && starts_as_dns_message(message)) {
    return {kDns};
  }
  return {};
}

Detection detect_protocol(const FlowIdentity& flow, ByteView bytes) {
  if (flow.protocol != kTcp) {
    return detect_datagram(flow, bytes);
  }
  if (const Detection detection = detect_protocol_at_segment(flow, bytes); detection.protocol != kUnknown) {
    return detection;
  }
  if (measure_tls_record(bytes) > 0) {
    return {kTls};
  }
  if (flow.is_midstream == 0 && starts_with_http2_settings(bytes)) {
    return {kHttp2};
  }
  const AppProtocol protocol = match_signatures(kTcpSignatures, flow, to_text(bytes));
  return {protocol == kUnknown ? match_first_line(to_text(bytes)) : protocol};
}

bool has_line_detection(AppProtocol protocol) {
  return protocol == kSsh || protocol == kFtp || protocol == kSmtp || protocol == kPop3 || protocol == kImap;
}

bool may_be_body_text(const FlowIdentity& flow, AppProtocol protocol) {
  return (protocol == kIrc || (has_line_detection(protocol) && protocol != kSsh)) &&
         protocol != get_line_protocol(flow.server_port);
}

bool starts_with_dialog_line(std::string_view text) {
  std::string_view line = text.substr(0, text.find('\n') + 1);
  // Only clients end their lines without CR.
  const bool may_be_reply = line.ends_with("\r\n");
  line = line.substr(0, line.find_first_of("\r\n"));
  const std::string_view first = take_word(line);
  const std::string_view second = take_word(line);
  const std::string_view code = first.substr(0, first.find('-'));
  const bool is_reply = (code.size() == 3 && parse_integer<uint16_t>(code)) || first.starts_with(':') ||
                        is_one_of(first, {"+OK", "-ERR", "+", "*"}) || is_one_of(second, {"OK", "NO", "BAD"});
  return (may_be_reply && is_reply) ||
         is_one_of(first, {"APOP", "AUTH", "CAP",  "CAPA", "DATA", "DELE",   "EHLO", "FEAT",
                           "HELO", "LIST", "MAIL", "NICK", "NOOP", "NOTICE", "OPTS", "PASS",
                           "PING", "RCPT", "RETR", "STAT", "SYST", "TOP",    "UIDL", "USER"}) ||
         is_one_of(second, {"APPEND", "AUTHENTICATE", "CAPABILITY", "FETCH", "ID", "LOGIN", "NOOP", "SELECT", "UID"});
}

bool PendingDetection::detect_tls_records(Direction direction, ByteView segment) {
  uint16_t& remaining_bytes = tls_record_bytes[direction];
  // An unconfirmed record must not hide one that starts this segment.
  const auto ends_at_boundary = [&](size_t size) {
    return size > 0 && size <= segment.size() &&
           (size == segment.size() || measure_tls_record(segment.subspan(size)) > 0);
  };
  const size_t record_bytes = measure_tls_record(segment);
  if (ends_at_boundary(remaining_bytes) || ends_at_boundary(record_bytes)) {
    return true;
  }
  remaining_bytes =
      std::max<size_t>(record_bytes > 0 ? record_bytes : remaining_bytes, segment.size()) - segment.size();
  return false;
}

bool PendingDetection::confirm_ssh_banner(Direction direction, std::string_view line, AppProtocol port_protocol) {
  ssh_banners[direction].clear();
  const bool follows_text = has_text[direction];
  has_text[direction] |= line.find_first_not_of("\r\n") != std::string_view::npos;
  if (!starts_with_ssh_banner(to_bytes(line))) {
    return false;
  }
  ssh_banners[direction].assign(line.substr(0, kMaxPartialLineBytes)).back() = '\n';
  return port_protocol == kSsh || !follows_text || !ssh_banners[direction ^ 1].empty();
}

AppProtocol PendingDetection::detect_in_lines(const FlowIdentity& flow, Direction direction, ByteView payload,
                                              bool is_after_loss, int64_t time_ns) {
  const AppProtocol port_protocol = get_line_protocol(flow.server_port);
  if (is_after_loss && port_protocol == kUnknown) {
    return kUnknown;
  }
  std::string joined = std::exchange(partial_lines[direction], {});
  std::string_view text =
      joined.empty() ? skip_socks_reply(to_text(payload)) : std::string_view(joined.append(to_text(payload)));
  while (!text.empty()) {
    if (!is_after_loss && !ssh_banners[direction].empty() && matches_pattern(text, kSshKeyExchangePattern)) {
      restart_at_line(direction, ssh_banners[direction].append(text));
      return kSsh;
    }
    const size_t end = std::ranges::find_if_not(text, is_line_character) - text.begin();
    if (end == text.size()) {
      partial_lines[direction] = text.substr(0, kMaxPartialLineBytes);
    }
    if (end == text.size() || text[end] != '\n') {
      break;
    }
    const std::string_view line = text.substr(0, end + 1);
    const AppProtocol protocol = confirm_ssh_banner(direction, line, port_protocol)
                                     ? kSsh
                                     : login_detector.add_line(direction, line, port_protocol, time_ns);
    if (protocol != kUnknown && (!is_after_loss || protocol == port_protocol)) {
      restart_at_line(direction, text);
      return protocol;
    }
    text.remove_prefix(line.size());
  }
  return kUnknown;
}

}  // namespace eagerpipe
