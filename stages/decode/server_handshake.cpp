#include "stages/decode/server_handshake.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <fmt/format.h>

#include "stages/decode/der_reader.h"
#include "stages/decode/field_formats.h"

namespace eagerpipe {
namespace {

using namespace std::string_view_literals;

constexpr uint32_t kTls12 = 0x0303;
constexpr uint32_t kSupportedVersionsExtension = 43;
constexpr size_t kRandomBytes = 32;
/// The start of the random bytes of a HelloRetryRequest (RFC 8446, section 4.1.3).
constexpr auto kRetryRandomPrefix = "\xcf\x21\xad\x74\xe5\x9a\x61\x11\xbe\x1d\x8c\x02\x1e\x65\xb8\x91"sv;

std::string format_version(uint32_t version) {
  constexpr auto kNames = std::to_array<std::string_view>({"SSLv3", "TLSv1", "TLS 1.1", "TLS 1.2", "TLS 1.3"});
  if (version - 0x0300 < kNames.size()) {
    return std::string(kNames[version - 0x0300]);
  }
  return version >> 8 == 0x7f ? fmt::format("TLS 1.3 draft-{}", version & 0xff) : fmt::format("0x{:04x}", version);
}

std::string format_attribute_type(ByteView identifier) {
  constexpr auto kNames = std::to_array<std::pair<std::string_view, std::string_view>>({
      {"\x55\4\3", "CN"},
      {"\x55\4\4", "surname"},
      {"\x55\4\5", "serialNumber"},
      {"\x55\4\6", "C"},
      {"\x55\4\7", "L"},
      {"\x55\4\x08", "ST"},
      {"\x55\4\x09", "streetAddress"},
      {"\x55\4\x0a", "O"},
      {"\x55\4\x0b", "OU"},
      {"\x55\4\x0c", "title"},
      {"\x55\4\x0d", "description"},
      {"\x55\4\x0f", "businessCategory"},
      {"\x55\4\x11", "postalCode"},
      {"\x55\4\x29", "name"},
      {"\x55\4\x2a", "givenName"},
      {"\x2a\x86\x48\x86\xf7\x0d\1\x09\1", "Email"},
      {"\x2b\6\1\4\1\x82\x37\x3c\2\1\1", "msJurisdictionLocality"},
      {"\x2b\6\1\4\1\x82\x37\x3c\2\1\2", "msJurisdictionStateOrProvince"},
      {"\x2b\6\1\4\1\x82\x37\x3c\2\1\3", "msJurisdictionCountry"},
      {"\x09\x92\x26\x89\x93\xf2\x2c\x64\1\x19", "DC"},
  });
  for (const auto& [encoding, name] : kNames) {
    if (encoding == to_text(identifier)) {
      return std::string(name);
    }
  }
  std::string text;
  uint64_t arc = 0;
  for (const uint8_t byte : identifier) {
    arc = arc << 7 | (byte & 0x7f);
    if (byte < 0x80) {
      const uint64_t root = std::min<uint64_t>(arc / 40, 2);
      text += text.empty() ? absl::StrCat(root, ".", arc - 40 * root) : absl::StrCat(".", arc);
      arc = 0;
    }
  }
  return "OID(" + text + ")";
}

std::string format_name(ByteView components) {
  std::string text;
  while (!components.empty()) {
    std::string_view separator = text.empty() ? "" : ", ";
    for (ByteView attributes = take_der_element(components).content; !attributes.empty(); separator = " + ") {
      ByteView attribute = take_der_element(attributes).content;
      text.append(separator).append(format_attribute_type(take_der_element(attribute).content)).append("=");
      const DerElement value = take_der_element(attribute);
      text += value.tag == kDerBmpString ? convert_utf16(value.content, true) : std::string(to_text(value.content));
    }
  }
  return text;
}

void append_time(Bytes& fields, FieldId id, const DerElement& time) {
  std::string digits(to_text(time.content).substr(0, to_text(time.content).find_first_not_of("0123456789")));
  if (time.tag == kDerUtcTime) {
    digits.insert(0, digits < "50" ? "20" : "19");
  }
  if (const std::string_view text = digits; text.size() == 14) {
    append_field(fields, id,
                 fmt::format("{}-{}-{}T{}:{}:{}", text.substr(0, 4), text.substr(4, 2), text.substr(6, 2),
                             text.substr(8, 2), text.substr(10, 2), text.substr(12)));
  }
}

}  // namespace

std::optional<ServerHello> ServerHandshakeParser::append_hello_fields(ByteView body, Bytes& fields) {
  WireReader reader(body);
  uint32_t version = reader.read_integer(2);
  const bool is_retry_request = to_text(reader.read_bytes(kRandomBytes)).starts_with(kRetryRandomPrefix);
  reader.read_vector(1);  // Session id.
  ja3s_.clear();
  absl::StrAppend(&ja3s_, version, ",", reader.read_integer(2), ",");
  reader.read_integer(1);  // Compression method.
  WireReader extensions(reader.has_remaining() ? reader.read_vector(2) : ByteView());
  while (extensions.has_remaining()) {
    const uint32_t type = extensions.read_integer(2);
    WireReader content(extensions.read_vector(2));
    version = type == kSupportedVersionsExtension ? content.read_integer(2) : version;
    absl::StrAppend(&ja3s_, type, extensions.has_remaining() ? "-" : "");
  }
  if (!reader.is_valid() || !extensions.is_valid()) {
    return std::nullopt;
  }
  append_field(fields, FieldId::kTlsVersion, format_version(version));
  std::array<char, 32> hash{};
  format_hex(md5_.compute(to_bytes(ja3s_)), hash.data());
  append_field(fields, FieldId::kTlsJa3s, {hash.data(), hash.size()});
  return ServerHello{is_retry_request, version <= kTls12};
}

void ServerHandshakeParser::append_certificate_fields(ByteView certificate, Bytes& fields) {
  ByteView members = get_der_element(get_der_element(certificate).content).content;
  DerElement serial = take_der_element(members);
  if (serial.tag == kDerContext) {  // The version is optional.
    serial = take_der_element(members);
  }
  take_der_element(members);  // Signature algorithm.
  const DerElement issuer = take_der_element(members);
  ByteView validity = take_der_element(members).content;
  const DerElement subject = take_der_element(members);
  if (serial.tag != kDerInteger || issuer.tag != kDerSequence || subject.tag != kDerSequence || subject.is_truncated) {
    return;
  }
  append_field(fields, FieldId::kTlsSubject, format_name(subject.content));
  append_field(fields, FieldId::kTlsIssuer, format_name(issuer.content));
  append_field(fields, FieldId::kTlsSerial, absl::AsciiStrToUpper(format_colon_hex(serial.content)));
  append_field(fields, FieldId::kTlsFingerprint, format_colon_hex(sha1_.compute(certificate)));
  append_time(fields, FieldId::kTlsNotBefore, take_der_element(validity));
  append_time(fields, FieldId::kTlsNotAfter, take_der_element(validity));
}

}  // namespace eagerpipe
