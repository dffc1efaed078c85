#include "stages/reassembly/payload_filter.h"

#include <algorithm>
#include <charconv>
#include <optional>

#include "stages/events/proxy_header.h"
#include "stages/events/quic_version.h"
#include "stages/events/text.h"
#include "stages/events/tls_limits.h"
#include "stages/events/tls_retry.h"
#include "stages/packet_parsing/byte_order.h"

namespace eagerpipe {
namespace {

/// Two ClientHellos of the largest record size, as after a HelloRetryRequest.
constexpr uint64_t kClientHelloPrefixBytes = 32U << 10;
/// A ServerHello and a certificate of the largest size that `decode` reads.
constexpr uint64_t kMaxServerHandshakeBytes = 2 * kMaxCertificateBytes;
constexpr uint64_t kOtherTlsPrefixBytes = 512;
constexpr uint64_t kSshPrefixBytes = 1024;
constexpr uint64_t kAlwaysForwardedDatagramCount = 8;
constexpr uint64_t kMaxBodyBytes = uint64_t{1} << 55;
constexpr std::string_view kHttpVersion = "HTTP/1.";

bool starts_with_server_hello(ByteView bytes) {
  return bytes.size() >= 6 && bytes[0] == 22 && bytes[1] == 3 && bytes[2] <= 4 && bytes[5] == 2;
}

/// Returns how many bytes to forward if `bytes` start an encrypted protocol, or else 0.
uint64_t get_encrypted_prefix_bytes(ByteView bytes) {
  if (to_text(bytes).starts_with("SSH-")) {
    return kSshPrefixBytes;
  }
  bytes = skip_record_before_client_hello(bytes);
  const bool is_tls = bytes.size() >= 6 && bytes[0] >= 20 && bytes[0] <= 23 && bytes[1] == 3 && bytes[2] <= 4 &&
                      load_big_endian<uint16_t>(&bytes[3]) <= (16U << 10) + 2048;
  if (!is_tls) {
    return 0;
  }
  if (bytes[0] != 22 || bytes[5] != 1) {
    return kOtherTlsPrefixBytes;
  }
  const uint64_t hello_bytes =
      bytes.size() >= 9 ? load_big_endian<uint32_t>(&bytes[5]) & 0xffffff : kMaxClientHelloBytes;
  // Two of them, and as much as a third for their record headers.
  return std::max(kClientHelloPrefixBytes, 3 * std::min<uint64_t>(hello_bytes, kMaxClientHelloBytes));
}

std::optional<uint64_t> parse_content_length(std::string_view value) {
  value.remove_prefix(std::min(value.find_first_not_of(' '), value.size()));
  uint64_t length = 0;
  const auto [end, error] = std::from_chars(value.data(), value.data() + value.size(), length);
  if (error != std::errc() || end != value.data() + value.size() || length > kMaxBodyBytes) {
    return std::nullopt;
  }
  return length;
}

/// Removes and returns a line that ends with CRLF.
std::optional<std::string_view> take_line(std::string_view& text) {
  const size_t end = text.find('\n');
  if (end == std::string_view::npos || end == 0 || text[end - 1] != '\r') {
    return std::nullopt;
  }
  const std::string_view line = text.substr(0, end - 1);
  text.remove_prefix(end + 1);
  return line;
}

// The decoder searches the body of a message whose start line it refuses, so these accept only what it surely does.

/// `line` has at least 12 bytes, and starts with kHttpVersion.
bool is_regular_status_line(std::string_view line) {
  return line[8] == ' ' && line[9] != '0' &&
         line.substr(9, 3).find_first_not_of("0123456789") == std::string_view::npos;
}

/// `line` has at least 12 bytes.
bool is_regular_request_line(std::string_view line) {
  const size_t method_bytes = line.find_first_not_of("ABCDEFGHIJKLMNOPQRSTUVWXYZ");
  return method_bytes >= 3 && method_bytes <= 20 && method_bytes + 10 < line.size() && line[method_bytes] == ' ' &&
         line.find_first_of(" \t\r", method_bytes + 1) == line.size() - 9 &&
         line.substr(line.size() - 8).starts_with(kHttpVersion) && line.back() >= '0' && line.back() <= '9';
}

struct HttpFraming {
  size_t head_bytes = 0;
  uint64_t body_bytes = 0;
  bool is_response = false;
};

/// Succeeds only if `text` starts with a whole HTTP/1 head that gives the body's length without ambiguity.
std::optional<HttpFraming> parse_http_framing(std::string_view text) {
  std::string_view rest = text;
  const auto start_line = take_line(rest);
  if (!start_line || start_line->size() < 12) {
    return std::nullopt;
  }
  const bool is_response = start_line->starts_with(kHttpVersion);
  if (!(is_response ? is_regular_status_line(*start_line) : is_regular_request_line(*start_line))) {
    return std::nullopt;
  }
  constexpr std::string_view kContentLength = "content-length:";
  std::optional<uint64_t> body_bytes;
  for (auto line = take_line(rest); line != ""; line = take_line(rest)) {
    // A client need not send a body for which it expects a 100 response.
    if (!line || starts_with_ignoring_case(*line, "transfer-encoding") || starts_with_ignoring_case(*line, "expect:")) {
      return std::nullopt;
    }
    if (starts_with_ignoring_case(*line, kContentLength)) {
      const bool is_repeated = body_bytes.has_value();
      body_bytes = parse_content_length(line->substr(kContentLength.size()));
      if (is_repeated || !body_bytes) {
        return std::nullopt;
      }
    }
  }
  if (is_response) {
    const std::string_view status = start_line->substr(9, 3);
    if (status[0] == '1' || status == "204" || status == "304") {
      body_bytes = 0;
    } else if (!body_bytes) {
      return std::nullopt;
    }
  }
  return HttpFraming{text.size() - rest.size(), body_bytes.value_or(0), is_response};
}

}  // namespace

size_t TcpPayloadFilter::start_message(ByteView bytes, bool forwards_http_bodies) {
  if (starts_with_server_hello(bytes)) {
    mode_ = Mode::kServerHandshake;
    return 0;
  }
  if (const uint64_t prefix_bytes = get_encrypted_prefix_bytes(bytes); prefix_bytes > 0) {
    mode_ = Mode::kPrefix;
    boundary_ += prefix_bytes;
    return 0;
  }
  if (const size_t header_bytes = get_proxy_header_bytes(to_text(bytes));
      header_bytes > 0 && header_bytes <= bytes.size()) {
    boundary_ += header_bytes;
    return header_bytes;
  }
  const auto framing = parse_http_framing(to_text(bytes));
  if (!framing || (forwards_http_bodies && framing->body_bytes > 0)) {
    mode_ = Mode::kEverything;
    return 0;
  }
  mode_ = framing->is_response ? Mode::kPossibleResponseBody : Mode::kMessages;
  body_bytes_ = framing->body_bytes;
  boundary_ += framing->head_bytes + (framing->is_response ? 0 : framing->body_bytes);
  return framing->head_bytes;
}

void TcpPayloadFilter::observe_peer(ByteView bytes) {
  // The decoder expects no body in a response to HEAD, so it searches the bytes after that head whatever they are.
  if ((mode_ == Mode::kMessages || mode_ == Mode::kPossibleResponseBody) &&
      to_text(bytes).find("HEAD ") != std::string_view::npos) {
    mode_ = Mode::kEverything;
  }
}

void TcpPayloadFilter::follow_server_handshake(uint64_t offset, ByteView bytes) {
  constexpr size_t kHeaderBytes = 5;
  while (mode_ == Mode::kServerHandshake && boundary_ < offset + bytes.size()) {
    const ByteView rest = boundary_ < offset ? ByteView() : bytes.subspan(boundary_ - offset);
    if (rest.empty() || (rest[0] != 20 && rest[0] != 22) || boundary_ > kMaxServerHandshakeBytes) {
      // The decoder needs the header and one byte of the record that ends the handshake.
      mode_ = Mode::kPrefix;
      boundary_ = std::max(boundary_ + kHeaderBytes + 1, offset);
    } else if (rest.size() < kHeaderBytes) {
      mode_ = Mode::kPrefix;
      boundary_ += kMaxServerHandshakeBytes;
    } else {
      boundary_ += kHeaderBytes + load_big_endian<uint16_t>(&rest[3]);
    }
  }
}

ByteView TcpPayloadFilter::select_part(uint64_t offset, ByteView bytes, bool forwards_http_bodies) {
  // Indexes into `bytes`. A body between two heads is forwarded with them.
  size_t start = mode_ == Mode::kMessages && boundary_ > offset ? std::min(boundary_ - offset, bytes.size()) : 0;
  size_t end = start;
  while (mode_ == Mode::kMessages || mode_ == Mode::kPossibleResponseBody) {
    if (boundary_ < offset) {  // The boundary was in a gap.
      mode_ = Mode::kEverything;
      break;
    }
    const uint64_t index = boundary_ - offset;
    if (index >= bytes.size()) {
      return bytes.subspan(start, end - start);
    }
    const ByteView rest = bytes.subspan(index);
    if (mode_ == Mode::kMessages) {
      end = index + start_message(rest, forwards_http_bodies);
    } else if (const std::string_view text = to_text(rest); body_bytes_ == 0) {
      mode_ = Mode::kMessages;
    } else if (kHttpVersion.starts_with(text.substr(0, kHttpVersion.size()))) {
      mode_ = Mode::kEverything;
    } else {
      // The decoder needs the first bytes to draw the same conclusion if it did not see the request.
      end = index + std::min<uint64_t>({kHttpVersion.size() + 1, body_bytes_, rest.size()});
      mode_ = Mode::kMessages;
      boundary_ += body_bytes_;
    }
  }
  follow_server_handshake(offset, bytes);
  end = mode_ == Mode::kPrefix ? std::min(boundary_ - offset, bytes.size()) : bytes.size();
  return bytes.subspan(start, end - start);
}

bool is_datagram_decodable(ByteView payload, uint64_t packet_count) {
  if (packet_count <= kAlwaysForwardedDatagramCount) {
    return true;
  }
  if (payload.size() < 12) {
    return false;
  }
  // Each of a DNS header's four record counts is below 256 in a datagram. A response may have no record.
  const bool is_response = (payload[2] & 0x80) != 0;
  const bool may_be_dns = (payload[4] | payload[6] | payload[8] | payload[10]) == 0 &&
                          ((payload[5] | payload[7] | payload[9] | payload[11]) != 0 || is_response);
  const bool is_quic_long_header =
      (payload[0] & 0x80) != 0 && find_quic_version(load_big_endian<uint32_t>(&payload[1])) != nullptr;
  const bool is_dtls_handshake = payload[0] == 22 && payload[1] == 0xfe;
  // The tags of Kerberos' requests, replies and errors, and a long-form length.
  const bool is_kerberos = ((payload[0] >= 0x6a && payload[0] <= 0x6d) || payload[0] == 0x7e) &&
                           (payload[1] == 0x82   ? payload[4]
                            : payload[1] == 0x81 ? payload[3]
                                                 : payload[2]) == 0x30 &&
                           (payload[1] > 0x80 || payload[1] + 2U == payload.size());
  const bool is_dhcp =
      payload[0] <= 2 && payload.size() >= 240 && load_big_endian<uint32_t>(&payload[236]) == 0x63825363;
  return may_be_dns || is_kerberos || is_dhcp || is_quic_long_header || is_dtls_handshake ||
         (payload[0] == '\r' && get_proxy_header_bytes(to_text(payload)) > 0);
}

}  // namespace eagerpipe
