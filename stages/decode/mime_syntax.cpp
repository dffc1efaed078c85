#include "stages/decode/mime_syntax.h"

#include <array>
#include <utility>

#include "stages/events/text.h"

namespace eagerpipe {
namespace {

constexpr uint8_t kNoDigit = 64;

constexpr auto kBase64Digits = [] {
  constexpr std::string_view kAlphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
  std::array<uint8_t, 256> digits{};
  digits.fill(kNoDigit);
  for (size_t index = 0; index < kAlphabet.size(); ++index) {
    digits[static_cast<uint8_t>(kAlphabet[index])] = index;
  }
  return digits;
}();

}  // namespace

std::vector<std::string_view> split_outside_quotes(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  bool is_quoted = false;
  size_t start = 0;
  for (size_t index = 0; index <= text.size(); ++index) {
    if (index == text.size() || (text[index] == separator && !is_quoted)) {
      parts.push_back(trim_blanks(text.substr(start, index - start)));
      start = index + 1;
    } else {
      is_quoted ^= text[index] == '"';
    }
  }
  return parts;
}

std::string decode_percent_escapes(std::string_view text) {
  std::string decoded;
  while (!text.empty()) {
    const auto byte = text[0] == '%' && text.size() >= 3 ? parse_integer<uint8_t>(text.substr(1, 2), 16) : std::nullopt;
    decoded += byte ? static_cast<char>(*byte) : text[0];
    text.remove_prefix(byte ? 3 : 1);
  }
  return decoded;
}

std::string get_field_parameter(std::string_view value, std::string_view name) {
  std::string plain;
  std::string extended;
  for (const std::string_view parameter : split_outside_quotes(value, ';')) {
    const size_t equals = parameter.find('=');
    if (equals == std::string_view::npos || !starts_with_ignoring_case(parameter, name)) {
      continue;
    }
    const std::string_view suffix = trim_blanks(parameter.substr(name.size(), equals - name.size()));
    std::string_view text = trim_blanks(parameter.substr(equals + 1));
    if (text.size() >= 2 && text.starts_with('"') && text.ends_with('"')) {
      text = text.substr(1, text.size() - 2);
    }
    if (suffix.empty()) {
      plain = text;
    } else if (suffix.starts_with('*')) {
      // An encoded value starts with its character set and its language, each before an apostrophe.
      extended += suffix.ends_with('*') ? decode_percent_escapes(text.substr(text.rfind('\'') + 1)) : std::string(text);
    }
  }
  return plain.empty() ? extended : plain;
}

TransferDecoder::TransferDecoder(std::string_view encoding_name)
    : encoding_(equals_ignoring_case(encoding_name, "base64")             ? Encoding::kBase64
                : equals_ignoring_case(encoding_name, "quoted-printable") ? Encoding::kQuotedPrintable
                                                                          : Encoding::kIdentity) {}

void TransferDecoder::decode(std::string_view text, std::string& output) {
  if (encoding_ == Encoding::kBase64) {
    decode_base64(text, output);
  } else if (encoding_ == Encoding::kQuotedPrintable) {
    decode_quoted_printable(text, output);
  } else {
    output += text;
  }
}

bool TransferDecoder::end_line() {
  return encoding_ != Encoding::kBase64 && std::exchange(pending_count_, 0) == 0;
}

void TransferDecoder::decode_base64(std::string_view text, std::string& output) {
  size_t size = output.size();
  output.resize(size + text.size());
  char* const bytes = output.data();
  uint32_t bits = pending_bits_;
  uint32_t count = pending_count_ % 8;
  for (const char character : text) {
    if (const uint8_t digit = kBase64Digits[static_cast<uint8_t>(character)]; digit != kNoDigit) [[likely]] {
      bits = bits << 6 | digit;
      count += 6;
      bytes[size] = static_cast<char>(bits >> count % 8);
      size += count / 8;
      count %= 8;
    } else if (character == '=') {
      count = 0;
    }
  }
  pending_bits_ = bits;
  pending_count_ = count;
  output.resize(size);
}

void TransferDecoder::decode_quoted_printable(std::string_view text, std::string& output) {
  for (const char& character : text) {
    if (pending_count_ > 0 && parse_integer<uint8_t>({&character, 1}, 16)) {
      const std::array digits{static_cast<char>(std::exchange(pending_bits_, character)), character};
      pending_count_ = pending_count_ == 1 ? 2 : 0;
      if (pending_count_ == 0) {
        output += static_cast<char>(parse_integer<uint8_t>({digits.data(), digits.size()}, 16).value_or(0));
      }
      continue;
    }
    // A malformed escape stands for itself (RFC 2045, section 6.7).
    output.append(pending_count_ > 0 ? 1 : 0, '=').append(pending_count_ > 1 ? 1 : 0, static_cast<char>(pending_bits_));
    pending_count_ = character == '=' ? 1 : 0;
    output.append(1 - pending_count_, character);
  }
}

}  // namespace eagerpipe
