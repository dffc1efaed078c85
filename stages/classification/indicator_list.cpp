#include "stages/classification/indicator_list.h"

#include <stdexcept>
#include <utility>

#include <fmt/format.h>

#include "stages/classification/indicator_set.h"
#include "stages/events/text.h"

namespace eagerpipe {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr size_t kMaxQuotedBytes = 80;

enum CharacterClass : uint8_t {
  kDigit = 1,
  kHexLetter = 2,
  /// The other characters of a label.
  kLetter = 4,
  kDot = 8,
  kColon = 16,
  kSlash = 32,
  kOther = 64,
  kFieldEnd = 128,
};

constexpr std::array<uint8_t, 256> kClasses = [] {
  std::array<uint8_t, 256> classes{};
  classes.fill(kOther);
  const auto assign = [&](std::string_view characters, uint8_t value) {
    std::ranges::for_each(characters, [&](uint8_t character) { classes[character] = value; });
  };
  assign("0123456789", kDigit);
  assign("abcdefABCDEF", kHexLetter);
  assign("ghijklmnopqrstuvwxyzGHIJKLMNOPQRSTUVWXYZ-_", kLetter);
  assign(".", kDot);
  assign(":", kColon);
  assign("/", kSlash);
  assign(",;\t \"\r\n", kFieldEnd);
  return classes;
}();

/// The start of a line.
struct Field {
  std::string_view text;
  /// The union of its CharacterClass values.
  uint8_t classes = 0;
  bool is_wildcard = false;
  /// The rest of the line.
  std::string_view rest;

  bool has_only(uint8_t allowed_classes) const { return (classes & ~allowed_classes) == 0; }
};

Field take_field(std::string_view& text) {
  Field field;
  size_t start = 0;
  while (start < text.size() && (text[start] == ' ' || text[start] == '\t' || text[start] == '"')) {
    ++start;
  }
  field.is_wildcard = text.substr(start).starts_with("*.");
  size_t end = start += field.is_wildcard ? 1 : 0;
  for (; end < text.size() && kClasses[static_cast<uint8_t>(text[end])] != kFieldEnd; ++end) {
    field.classes |= kClasses[static_cast<uint8_t>(text[end])];
  }
  field.text = text.substr(start, end - start);
  size_t line_end = end;
  while (line_end < text.size() && text[line_end] != '\n' && text[line_end] != '\r') {
    ++line_end;
  }
  field.rest = text.substr(end, line_end - end);
  text.remove_prefix(std::min(text.size(), line_end + (text.substr(line_end).starts_with("\r\n") ? 2 : 1)));
  return field;
}

bool is_comment(std::string_view text) {
  return text.starts_with('#') || text.starts_with("//");
}

/// Also true for the empty rows of a spreadsheet, and for a comment that begins with a semicolon.
bool is_empty_line(const Field& field) {
  return is_comment(field.text) || (field.text.empty() && (field.rest.starts_with("; ") ||
                                                           field.rest.find_first_not_of(",; \t\"") == field.rest.npos));
}

bool is_hash(const Field& field) {
  const size_t size = field.text.size();
  const bool is_digest = field.has_only(kDigit | kHexLetter) && (size == 32 || size == 40 || size == 64);
  const bool is_fingerprint = field.has_only(kDigit | kHexLetter | kColon) && size == 59 && field.text[2] == ':';
  const bool is_ja4 = field.has_only(kDigit | kHexLetter | kLetter) && size == 36 && field.text[10] == '_';
  return is_digest || is_fingerprint || is_ja4;
}

/// A number as the last label is a wrong address, a date or a score.
bool is_host_name(const Field& field) {
  const std::string_view name = remove_trailing_dot(field.text);
  const size_t dot = name.rfind('.');
  return field.has_only(kDigit | kHexLetter | kLetter | kDot) && name.size() <= IndicatorSet::kMaxTextBytes &&
         dot != name.npos && name.find("..") == name.npos &&
         name.find_first_not_of("0123456789-", dot + 1) != name.npos;
}

/// Returns why `field` is no indicator, or an empty string.
std::string_view add_field(const Field& field, IndicatorSet::Builder& builder) {
  if (!field.rest.empty()) {
    const std::string_view next = trim_blanks(field.rest);
    const bool has_next_word =
        !next.empty() && kClasses[static_cast<uint8_t>(next[0])] != kFieldEnd && !is_comment(next);
    const bool is_hosts_line = field.text == "0.0.0.0" || field.text == "127.0.0.1";
    if (has_next_word && (field.rest.starts_with(' ') || is_hosts_line)) {
      return "expected one indicator, and further columns only after a comma, semicolon or tab";
    }
  }
  if (!field.is_wildcard &&
      field.has_only((field.classes & kColon) != 0 ? ~(kLetter | kOther) : kDigit | kDot | kSlash)) {
    if (const std::optional<AddressRange> range = AddressRange::parse(field.text)) {
      builder.add_range(*range);
      return {};
    }
  }
  if (!is_host_name(field) && !is_hash(field)) {
    return "expected an IP address, a CIDR range, an ASCII host name or a hash in the first column, not defanged";
  }
  builder.add_text(field.text);
  return {};
}

}  // namespace

std::string compile_indicator_list(std::string_view text, const InvalidLineHandler& handle_invalid_line) {
  if (text.find('\0') != std::string_view::npos) {
    throw std::invalid_argument("the file is not UTF-8 text; it may be compressed, or UTF-16");
  }
  text.remove_prefix(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
  IndicatorSet::Builder builder;
  builder.reserve(std::min<size_t>(std::ranges::count(text, '\n') + 1, IndicatorSet::kMaxEntryCount));
  bool may_be_header = true;
  for (size_t line_number = 1; !text.empty(); ++line_number) {
    const Field field = take_field(text);
    if (is_empty_line(field)) {
      continue;
    }
    const std::string_view cause = add_field(field, builder);
    const bool is_header = std::exchange(may_be_header, false) && (field.classes & (kDot | kColon | kOther)) == 0 &&
                           (field.classes & kLetter) != 0;
    if (!cause.empty() && !is_header) {
      const std::string line = fmt::format("{}{}", field.text, field.rest).substr(0, kMaxQuotedBytes);
      const std::string description = fmt::format("line {}: {:?} is invalid; {}", line_number, line, cause);
      handle_invalid_line ? handle_invalid_line(description) : throw std::invalid_argument(description);
    }
  }
  return std::move(builder).create_image();
}

}  // namespace eagerpipe
