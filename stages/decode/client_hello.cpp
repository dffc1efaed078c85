#include "stages/decode/client_hello.h"

#include <algorithm>

#include <absl/strings/ascii.h>

#include "eagerpipe/event_fields.h"
#include "stages/decode/wire_reader.h"
#include "stages/events/event_vocabulary.h"

namespace eagerpipe {
namespace {

constexpr size_t kRandomBytes = 32;
/// With this limit the escaped list fits in a field.
constexpr size_t kMaxAlpnCount = 32;
constexpr size_t kJa4HashBytes = 6;

enum ExtensionType : uint16_t {
  kServerNameExtension = 0,
  kSupportedGroupsExtension = 10,
  kPointFormatsExtension = 11,
  kSignatureAlgorithmsExtension = 13,
  kAlpnExtension = 16,
  kEarlyDataExtension = 42,
  kSupportedVersionsExtension = 43,
};

bool is_grease(uint16_t code) {
  return (code & 0x0f0f) == 0x0a0a && code >> 8 == (code & 0xff);
}

void read_codes(ByteView list, std::vector<uint16_t>& codes) {
  for (size_t offset = 0; offset + 2 <= list.size(); offset += 2) {
    if (const auto code = static_cast<uint16_t>(list[offset] << 8 | list[offset + 1]); !is_grease(code)) {
      codes.push_back(code);
    }
  }
}

/// Writes `codes` in decimal, separated by dashes, with at most 6 characters each.
char* format_decimal_list(std::span<const uint16_t> codes, char* output) {
  for (const uint16_t code : codes) {
    output = std::to_chars(output, output + 5, code).ptr;
    *output++ = '-';
  }
  return codes.empty() ? output : output - 1;
}

/// Writes `codes` in hexadecimal, separated by commas, with at most 5 characters each.
char* format_hex_list(std::span<const uint16_t> codes, char* output) {
  for (const uint16_t code : codes) {
    output = format_hex(std::array{static_cast<uint8_t>(code >> 8), static_cast<uint8_t>(code)}, output);
    *output++ = ',';
  }
  return codes.empty() ? output : output - 1;
}

std::string_view get_ja4_version(uint16_t version) {
  constexpr auto kNames = std::to_array<CodeName>({{0x0304, "13"},
                                                   {0x0303, "12"},
                                                   {0x0302, "11"},
                                                   {0x0301, "10"},
                                                   {0x0300, "s3"},
                                                   {0xfeff, "d1"},
                                                   {0xfefd, "d2"},
                                                   {0xfefc, "d3"}});
  const auto entry = std::ranges::find(kNames, version, &CodeName::code);
  return entry == kNames.end() ? "00" : entry->name;
}

std::array<char, 2> get_ja4_count(size_t count) {
  count = std::min<size_t>(count, 99);
  return {static_cast<char>('0' + count / 10), static_cast<char>('0' + count % 10)};
}

std::array<char, 2> get_ja4_alpn(std::string_view alpn) {
  if (alpn.empty()) {
    return {'0', '0'};
  }
  const std::array ends{alpn.front(), alpn.back()};
  if (absl::ascii_isalnum(ends[0]) && absl::ascii_isalnum(ends[1])) {
    return ends;
  }
  std::array<char, 4> hex{};
  format_hex(to_bytes({ends.data(), ends.size()}), hex.data());
  return {hex.front(), hex.back()};
}

}  // namespace

bool ClientHelloParser::append_fields(ByteView body, HelloTransport transport, Bytes& fields) {
  if (!parse(body, transport == HelloTransport::kDtls)) {
    return false;
  }
  if (!server_name_.empty()) {
    append_field(fields, FieldId::kServerName, server_name_);
  }
  if (!alpns_.empty()) {
    json_.clear();
    json_.begin_array();
    for (const std::string_view alpn : alpns_) {
      json_.write_text(alpn);
    }
    json_.end_array();
    append_field(fields, FieldId::kClientAlpns, json_.get_value());
  }
  // Both fingerprints take at most 6 characters for each byte of the message.
  hash_input_.resize(std::max(hash_input_.size(), 6 * body.size()));
  append_ja3(fields);
  append_ja4(transport, fields);
  return true;
}

bool ClientHelloParser::offers_early_data() const {
  return std::ranges::binary_search(extensions_, kEarlyDataExtension);
}

bool ClientHelloParser::parse(ByteView body, bool is_dtls) {
  for (Codes* codes : {&ciphers_, &extensions_, &groups_, &point_formats_, &signature_algorithms_, &versions_}) {
    codes->clear();
  }
  server_name_ = {};
  alpns_.clear();

  WireReader reader(body);
  legacy_version_ = reader.read_integer(2);
  reader.read_bytes(kRandomBytes);
  reader.read_vector(1);  // Session id.
  if (is_dtls) {
    reader.read_vector(1);  // Cookie.
  }
  read_codes(reader.read_vector(2), ciphers_);
  reader.read_vector(1);  // Compression methods.
  // Before TLS 1.3 the extension list is optional.
  WireReader extensions(reader.has_remaining() ? reader.read_vector(2) : ByteView());
  while (extensions.has_remaining()) {
    const auto type = static_cast<uint16_t>(extensions.read_integer(2));
    parse_extension(type, extensions.read_vector(2));
    if (!is_grease(type)) {
      extensions_.push_back(type);
    }
  }
  return reader.is_valid() && extensions.is_valid() && legacy_version_ >> 8 == (is_dtls ? 0xfe : 3);
}

void ClientHelloParser::parse_extension(uint16_t type, ByteView content) {
  WireReader reader(content);
  switch (type) {
    case kServerNameExtension:
      if (WireReader names(reader.read_vector(2)); server_name_.empty() && names.read_integer(1) == 0) {
        server_name_ = to_text(names.read_vector(2));
      }
      break;
    case kSupportedGroupsExtension:
      read_codes(reader.read_vector(2), groups_);
      break;
    case kPointFormatsExtension:
      std::ranges::copy(reader.read_vector(1), std::back_inserter(point_formats_));
      break;
    case kSignatureAlgorithmsExtension:
      read_codes(reader.read_vector(2), signature_algorithms_);
      break;
    case kAlpnExtension:
      for (WireReader names(reader.read_vector(2)); names.has_remaining() && alpns_.size() < kMaxAlpnCount;) {
        if (const ByteView name = names.read_vector(1); name.size() != 2 || !is_grease(name[0] << 8 | name[1])) {
          alpns_.push_back(to_text(name));
        }
      }
      break;
    case kSupportedVersionsExtension:
      read_codes(reader.read_vector(1), versions_);
      break;
    default:
      break;
  }
}

void ClientHelloParser::append_ja3(Bytes& fields) {
  char* end = format_decimal_list({&legacy_version_, 1}, hash_input_.data());
  for (const Codes* codes : {&ciphers_, &extensions_, &groups_, &point_formats_}) {
    *end++ = ',';
    end = format_decimal_list(*codes, end);
  }
  std::array<char, 32> hash{};
  format_hex(md5_.compute(to_bytes({hash_input_.data(), end})), hash.data());
  append_field(fields, FieldId::kJa3, {hash.data(), hash.size()});
}

void ClientHelloParser::append_ja4(HelloTransport transport, Bytes& fields) {
  ja4_.assign(1, static_cast<char>(transport));
  // The numbers of DTLS versions decrease.
  const auto get_order = [&](uint16_t version) { return transport == HelloTransport::kDtls ? -version : version; };
  ja4_ += get_ja4_version(versions_.empty() ? legacy_version_ : std::ranges::max(versions_, {}, get_order));
  ja4_ += std::ranges::count(extensions_, kServerNameExtension) > 0 ? 'd' : 'i';
  for (const auto& characters : {get_ja4_count(ciphers_.size()), get_ja4_count(extensions_.size()),
                                 get_ja4_alpn(alpns_.empty() ? "" : alpns_.front())}) {
    ja4_.append(characters.data(), characters.size());
  }
  std::erase_if(extensions_, [](uint16_t type) { return type == kServerNameExtension || type == kAlpnExtension; });
  std::ranges::sort(ciphers_);
  std::ranges::sort(extensions_);
  append_ja4_hash(ciphers_, {});
  append_ja4_hash(extensions_, signature_algorithms_);
  append_field(fields, FieldId::kJa4, ja4_);
}

void ClientHelloParser::append_ja4_hash(const Codes& codes, const Codes& suffix_codes) {
  ja4_ += '_';
  ja4_.append(2 * kJa4HashBytes, '0');
  if (codes.empty()) {
    return;
  }
  char* end = format_hex_list(codes, hash_input_.data());
  if (!suffix_codes.empty()) {
    *end++ = '_';
    end = format_hex_list(suffix_codes, end);
  }
  format_hex(sha256_.compute(to_bytes({hash_input_.data(), end})).first(kJa4HashBytes),
             &ja4_[ja4_.size() - 2 * kJa4HashBytes]);
}

}  // namespace eagerpipe
