#include "stages/classification/indicator_list.h"

#include <bit>
#include <cstring>
#include <stdexcept>

#include <fmt/format.h>

#include "stages/classification/indicator_set.h"
#include "stages/classification/parallel_tasks.h"
#include "stages/events/text.h"

namespace eagerpipe {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr size_t kMaxQuotedBytes = 80;
/// The text is parsed in parallel, in blocks of whole lines of about this size.
constexpr size_t kBlockBytes = 256U << 10;

enum CharacterClass : uint8_t {
  kDigit = 1,
  kHexLetter = 2,
  /// The other characters of a label.
  kLetter = 4,
  kDot = 8,
  kColon = 16,
  kSlash = 32,
  kOther = 64,
  /// In addition to a letter's class.
  kUppercase = 128,
};

using Characters = uint8_t __attribute__((vector_size(16)));

bool is_field_end(char character) {
  return character == '\n' || character == '\r' || character == ',' || character == ';' || character == '\t' ||
         character == ' ' || character == '"';
}

/// Returns the CharacterClass of each, but 0 for kOther and for the end of a field.
Characters classify_characters(Characters characters) {
  const Characters letter_indexes = (characters | 0x20) - 'a';
  const auto is_hex_letter = letter_indexes < 6;
  const auto is_label_character = (letter_indexes < 26) | (characters == '-') | (characters == '_');
  return std::bit_cast<Characters>(((characters - '0' < 10) & char{kDigit}) | (is_hex_letter & char{kHexLetter}) |
                                   (is_label_character & ~is_hex_letter & char{kLetter}) |
                                   ((characters == '.') & char{kDot}) | ((characters == ':') & char{kColon}) |
                                   ((characters == '/') & char{kSlash}) |
                                   ((characters - 'A' < 26) & static_cast<char>(kUppercase)));
}

/// Returns the length of the field at the start of `text`, and adds its classes to `classes`.
size_t scan_field(std::string_view text, uint8_t& classes) {
  static_assert(std::endian::native == std::endian::little);
  constexpr Characters kIndexes{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
  Characters all_classes{};
  size_t size = 0;
  while (true) {
    Characters characters{};
    if (text.size() - size >= sizeof characters) [[likely]] {
      std::memcpy(&characters, text.data() + size, sizeof characters);
    } else {
      std::array<char, sizeof characters> padded{};
      text.copy(padded.data(), padded.size(), size);
      characters = std::bit_cast<Characters>(padded);
    }
    const Characters next_classes = classify_characters(characters);
    const auto [low, high] = std::bit_cast<std::array<uint64_t, 2>>(next_classes == 0);
    if ((low | high) == 0) {
      all_classes |= next_classes;
      size += sizeof characters;
      continue;
    }
    const auto count = static_cast<uint8_t>(std::countr_zero(low) / 8 + (low == 0 ? std::countr_zero(high) / 8 : 0));
    all_classes |= next_classes & std::bit_cast<Characters>(kIndexes < count);
    size += count;
    if (size == text.size() || is_field_end(text[size])) {
      break;
    }
    classes |= kOther;
    ++size;
  }
  auto [word, other_word] = std::bit_cast<std::array<uint64_t, 2>>(all_classes);
  word |= other_word;
  word |= word >> 32;
  word |= word >> 16;
  classes |= static_cast<uint8_t>(word | word >> 8);
  return size;
}

/// The start of a line.
struct Field {
  std::string_view text;
  /// The union of its CharacterClass values.
  uint8_t classes = 0;
  bool is_wildcard = false;
  /// The rest of the line.
  std::string_view rest;

  bool has_only(uint8_t allowed_classes) const { return (classes & ~(allowed_classes | kUppercase)) == 0; }
};

Field take_field(std::string_view& text) {
  Field field;
  size_t start = 0;
  while (start < text.size() && (text[start] == ' ' || text[start] == '\t' || text[start] == '"')) {
    ++start;
  }
  field.is_wildcard = text.substr(start).starts_with("*.");
  start += field.is_wildcard ? 1 : 0;
  const size_t end = start + scan_field(text.substr(start), field.classes);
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
  if (!field.has_only(kDigit | kHexLetter | kLetter | kDot) || (field.classes & kDot) == 0 ||
      name.size() > IndicatorSet::kMaxTextBytes || name.find("..") != name.npos) {
    return false;
  }
  const auto last_letter = std::find_if(name.rbegin(), name.rend(), [](char character) {
    return character != '-' && (character < '0' || character > '9');
  });
  return last_letter != name.rend() && *last_letter != '.' &&
         (name.size() == field.text.size() || name.find('.') != name.npos);
}

/// Returns why `field` is no indicator, or an empty string.
std::string_view add_field(const Field& field, IndicatorSet::Builder& builder) {
  if (!field.rest.empty()) {
    const std::string_view next = trim_blanks(field.rest);
    const bool has_next_word = !next.empty() && !is_field_end(next[0]) && !is_comment(next);
    const bool is_hosts_line = field.text == "0.0.0.0" || field.text == "127.0.0.1";
    if (has_next_word && (field.rest.starts_with(' ') || is_hosts_line)) {
      return "expected one indicator, and further columns only after a comma, semicolon or tab";
    }
  }
  if (!field.is_wildcard &&
      field.has_only(kDigit | kDot | kSlash | ((field.classes & kColon) != 0 ? kColon | kHexLetter : 0))) {
    if (const std::optional<AddressRange> range = AddressRange::parse(field.text)) {
      builder.add_range(*range);
      return {};
    }
  }
  if (!is_host_name(field) && !is_hash(field)) {
    return "expected an IP address, a CIDR range, an ASCII host name or a hash in the first column, not defanged";
  }
  builder.add_text(field.text, (field.classes & (kUppercase | kColon)) == 0);
  return {};
}

struct InvalidLine {
  /// Within its block.
  size_t line_index = 0;
  std::string_view text;
  std::string_view cause;
  /// It is its block's first row, and has a word in its first column.
  bool may_be_header = false;
};

struct Block {
  std::string_view text;
  size_t line_count = 0;
  bool has_rows = false;
  std::vector<InvalidLine> invalid_lines;
};

std::vector<Block> split_into_blocks(std::string_view text) {
  std::vector<Block> blocks;
  while (!text.empty()) {
    std::string_view rest = text.substr(std::min(kBlockBytes, text.size()));
    take_field(rest);
    blocks.push_back({text.substr(0, text.size() - rest.size())});
    text = rest;
  }
  return blocks;
}

[[gnu::flatten]] Block parse_block(std::string_view text, IndicatorSet::Builder& builder) {
  if (text.find('\0') != std::string_view::npos) {
    throw std::invalid_argument("the file is not UTF-8 text; it may be compressed, or UTF-16");
  }
  Block block{text};
  for (; !text.empty(); ++block.line_count) {
    const Field field = take_field(text);
    if (is_empty_line(field)) {
      continue;
    }
    if (const std::string_view cause = add_field(field, builder); !cause.empty()) {
      const bool is_word = (field.classes & (kDot | kColon | kOther)) == 0 && (field.classes & kLetter) != 0;
      block.invalid_lines.push_back({block.line_count,
                                     {field.text.data(), field.text.size() + field.rest.size()},
                                     cause,
                                     is_word && !block.has_rows});
    }
    block.has_rows = true;
  }
  return block;
}

}  // namespace

std::string compile_indicator_list(std::string_view text, const InvalidLineHandler& handle_invalid_line) {
  text.remove_prefix(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
  std::vector<Block> blocks = split_into_blocks(text);
  std::vector<IndicatorSet::Builder> builders(std::min(count_usable_cores(), blocks.size()));
  run_parallel_tasks(blocks.size(), builders.size(), [&](size_t index, size_t thread_index) {
    blocks[index] = parse_block(blocks[index].text, builders[thread_index]);
  });
  size_t first_line_number = 1;
  bool has_earlier_rows = false;
  for (const Block& block : blocks) {
    for (const InvalidLine& line : block.invalid_lines) {
      if (has_earlier_rows || !line.may_be_header) {
        const std::string description = fmt::format("line {}: {:?} is invalid; {}", first_line_number + line.line_index,
                                                    line.text.substr(0, kMaxQuotedBytes), line.cause);
        handle_invalid_line ? handle_invalid_line(description) : throw std::invalid_argument(description);
      }
    }
    first_line_number += block.line_count;
    has_earlier_rows |= block.has_rows;
  }
  return IndicatorSet::Builder::create_image(builders);
}

}  // namespace eagerpipe
