#include "stages/decode/kerberos_analyzer.h"

#include <fmt/format.h>

#include "stages/decode/der_reader.h"
#include "stages/decode/field_formats.h"

namespace eagerpipe {
namespace {

using namespace std::string_view_literals;
using enum FieldId;

constexpr size_t kLengthBytes = 4;
/// Active Directory's tokens have at most 64 KiB, and a request can carry two.
constexpr size_t kMaxMessageBytes = 160U << 10;

enum MessageType : uint8_t { kAsRequest = 10, kAsReply, kTgsRequest, kTgsReply, kError = 30 };

constexpr auto kMessageNames = std::to_array<CodeName>({{kAsRequest, "KRB_AS_REQ"},
                                                        {kAsReply, "KRB_AS_REP"},
                                                        {kTgsRequest, "KRB_TGS_REQ"},
                                                        {kTgsReply, "KRB_TGS_REP"},
                                                        {kError, "KRB_ERROR"}});

constexpr auto kErrorNames = std::to_array<CodeName>({{0, "KDC_ERR_NONE"},
                                                      {1, "KDC_ERR_NAME_EXP"},
                                                      {2, "KDC_ERR_SERVICE_EXP"},
                                                      {3, "KDC_ERR_BAD_PVNO"},
                                                      {6, "KDC_ERR_C_PRINCIPAL_UNKNOWN"},
                                                      {7, "KDC_ERR_S_PRINCIPAL_UNKNOWN"},
                                                      {8, "KDC_ERR_PRINCIPAL_NOT_UNIQUE"},
                                                      {9, "KDC_ERR_NULL_KEY"},
                                                      {10, "KDC_ERR_CANNOT_POSTDATE"},
                                                      {11, "KDC_ERR_NEVER_VALID"},
                                                      {12, "KDC_ERR_POLICY"},
                                                      {13, "KDC_ERR_BADOPTION"},
                                                      {14, "KDC_ERR_ETYPE_NOSUPP"},
                                                      {15, "KDC_ERR_SUMTYPE_NOSUPP"},
                                                      {16, "KDC_ERR_PADATA_TYPE_NOSUPP"},
                                                      {18, "KDC_ERR_CLIENT_REVOKED"},
                                                      {19, "KDC_ERR_SERVICE_REVOKED"},
                                                      {20, "KDC_ERR_TGT_REVOKED"},
                                                      {21, "KDC_ERR_CLIENT_NOTYET"},
                                                      {22, "KDC_ERR_SERVICE_NOTYET"},
                                                      {23, "KDC_ERR_KEY_EXPIRED"},
                                                      {24, "KDC_ERR_PREAUTH_FAILED"},
                                                      {25, "KDC_ERR_PREAUTH_REQUIRED"},
                                                      {26, "KDC_ERR_SERVER_NOMATCH"},
                                                      {27, "KDC_ERR_MUST_USE_USER2USER"},
                                                      {29, "KDC_ERR_SVC_UNAVAILABLE"},
                                                      {31, "KRB_AP_ERR_BAD_INTEGRITY"},
                                                      {32, "KRB_AP_ERR_TKT_EXPIRED"},
                                                      {33, "KRB_AP_ERR_TKT_NYV"},
                                                      {34, "KRB_AP_ERR_REPEAT"},
                                                      {35, "KRB_AP_ERR_NOT_US"},
                                                      {36, "KRB_AP_ERR_BADMATCH"},
                                                      {37, "KRB_AP_ERR_SKEW"},
                                                      {38, "KRB_AP_ERR_BADADDR"},
                                                      {41, "KRB_AP_ERR_MODIFIED"},
                                                      {52, "KRB_ERR_RESPONSE_TOO_BIG"},
                                                      {60, "KRB_ERR_GENERIC"},
                                                      {61, "KRB_ERR_FIELD_TOOLONG"},
                                                      {68, "KDC_ERR_WRONG_REALM"}});

constexpr auto kEncryptionNames = std::to_array<CodeName>({{1, "des-cbc-crc"},
                                                           {2, "des-cbc-md4"},
                                                           {3, "des-cbc-md5"},
                                                           {5, "des3-cbc-md5"},
                                                           {7, "des3-cbc-sha1"},
                                                           {16, "des3-cbc-sha1-kd"},
                                                           {17, "aes128-cts-hmac-sha1-96"},
                                                           {18, "aes256-cts-hmac-sha1-96"},
                                                           {19, "aes128-cts-hmac-sha256-128"},
                                                           {20, "aes256-cts-hmac-sha384-192"},
                                                           {23, "rc4-hmac"},
                                                           {24, "rc4-hmac-exp"},
                                                           {25, "camellia128-cts-cmac"},
                                                           {26, "camellia256-cts-cmac"}});

std::string format_integer_member(std::span<const CodeName> names, const DerElement& integer) {
  const ByteView bytes = get_range(integer.content, 0, 4);
  const int64_t sign = !bytes.empty() && bytes[0] >= 0x80 ? int64_t{1} << 8 * bytes.size() : 0;
  const int64_t value = WireReader(bytes).read_integer(bytes.size()) - sign;
  return value >= 0 && value <= UINT16_MAX ? format_code(names, value) : std::to_string(value);
}

std::vector<std::string_view> list_name_components(const DerElement& principal) {
  std::vector<std::string_view> components;
  for (ByteView strings = find_der_member(principal.content, 1).content; !strings.empty();) {
    components.push_back(to_text(take_der_element(strings).content));
  }
  return components;
}

void append_names(Bytes& fields, const DerElement& client, const DerElement& realm, const DerElement& service) {
  const auto format_principal = [](const DerElement& principal) {
    return principal.tag == 0 ? "<empty>" : fmt::format("{}", fmt::join(list_name_components(principal), "/"));
  };
  append_field(fields, kKerberosClientName, format_principal(client));
  append_field(fields, kKerberosRealm, realm.tag == 0 ? "<empty>" : to_text(realm.content));
  append_field(fields, kKerberosServiceName, format_principal(service));
}

void append_encryption(Bytes& fields, FieldId name_id, FieldId weakness_id, const DerElement& encrypted_data) {
  const bool is_present = encrypted_data.tag != 0;
  const std::string name =
      is_present ? format_integer_member(kEncryptionNames, find_der_member(encrypted_data.content, 0)) : "<none>";
  append_field(fields, name_id, name);
  append_boolean_field(fields, weakness_id, is_present && !name.starts_with("aes") && !name.starts_with("camellia"));
}

/// Returns the members of the sequence in `element`, which has an application tag.
ByteView get_members(const DerElement& element) {
  return get_der_element(element.content).content;
}

}  // namespace

void append_smb_ticket_fields(ByteView token, Bytes& fields) {
  // The end of the mechanism's identifier, in either of its two forms, and the token type of an AP-REQ.
  constexpr auto kPrefix = "\xf7\x12\1\2\2\1\0"sv;
  const size_t offset = to_text(token).find(kPrefix);
  if (offset == std::string_view::npos) {
    return;
  }
  const ByteView ticket =
      get_members(find_der_member(get_members(get_der_element(token.subspan(offset + kPrefix.size()))), 3));
  if (const DerElement service = find_der_member(ticket, 2); service.tag != 0 && !service.is_truncated) {
    append_field(fields, kSmbKerberosRealm, to_text(find_der_member(ticket, 1).content));
    TextList names;
    for (const std::string_view component : list_name_components(service)) {
      names.add(component);
    }
    names.append_to(fields, kSmbKerberosServiceNames);
  }
}

bool KerberosAnalyzer::process(Direction direction, ByteView payload, AnalyzerContext& context) {
  if (context.flow.identity.protocol != kTcp) {
    decode_message(payload, context);
    return true;
  }
  for (Bytes& partial = partial_messages_[direction]; fill_buffer(partial, kLengthBytes, payload); partial = Bytes()) {
    const size_t size = WireReader(partial).read_integer(kLengthBytes);
    if (size > kMaxMessageBytes) {
      partial = Bytes();
      break;  // The next segment may start a message.
    }
    if (!fill_buffer(partial, kLengthBytes + size, payload)) {
      break;
    }
    decode_message(ByteView(partial).subspan(kLengthBytes), context);
  }
  return true;
}

bool KerberosAnalyzer::skip(Direction direction, uint64_t /*gap_bytes*/, AnalyzerContext& /*context*/) {
  partial_messages_[direction] = Bytes();
  return true;
}

void KerberosAnalyzer::decode_message(ByteView message, AnalyzerContext& context) {
  const DerElement element = get_der_element(message);
  const auto type = static_cast<uint8_t>(element.tag - kDerApplication);
  const ByteView members = get_members(element);
  if (element.is_truncated || members.empty() || std::ranges::count(kMessageNames, type, &CodeName::code) == 0) {
    return;
  }
  Bytes& fields = context.begin_fields();
  append_field(fields, kKerberosMessageType, format_code(kMessageNames, type));
  const bool is_reply = type == kAsReply || type == kTgsReply;
  const ByteView ticket = is_reply ? get_members(find_der_member(members, 5)) : ByteView();
  if (is_reply) {
    append_names(fields, find_der_member(members, 4), find_der_member(members, 3), find_der_member(ticket, 2));
  } else if (type == kError) {
    if (request_type_ != 0) {
      append_field(fields, kKerberosFailedRequest, format_code(kMessageNames, request_type_));
    }
    append_field(fields, kKerberosErrorCode, format_integer_member(kErrorNames, find_der_member(members, 6)));
    append_names(fields, find_der_member(members, 8), find_der_member(members, 7), find_der_member(members, 10));
  } else {
    request_type_ = type;
    const ByteView body = find_der_member(members, 4).content;
    append_names(fields, find_der_member(body, 1), find_der_member(body, 2), find_der_member(body, 3));
  }
  append_encryption(fields, kKerberosEncryption, kKerberosWeakEncryption,
                    is_reply ? find_der_member(members, 6) : DerElement());
  if (is_reply) {
    append_encryption(fields, kKerberosTicketEncryption, kKerberosTicketWeakEncryption, find_der_member(ticket, 3));
  }
  context.emit_transaction(EventType::kKerberos, fields, context.time_ns, message_count_++);
}

}  // namespace eagerpipe
