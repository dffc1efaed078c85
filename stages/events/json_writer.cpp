#include "stages/events/json_writer.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <cmath>

namespace eagerpipe {
namespace {

constexpr size_t kMaxEscapeBytes = 6;
constexpr std::string_view kTimestampTemplate = R"("0000-00-00T00:00:00.000000+0000",)";

char* copy_text(std::string_view text, char* output) {
  return std::copy(text.begin(), text.end(), output);
}

constexpr bool is_plain(uint8_t byte) {
  return byte >= 0x20 && byte < 0x7f && byte != '"' && byte != '\\';
}

/// is_plain for eight bytes. A borrow or carry between bytes occurs only beside a byte that fails anyway.
bool is_plain_word(uint64_t word) {
  constexpr uint64_t kOnes = 0x0101010101010101;
  const uint64_t failures =
      word | (word + kOnes) | (word - kOnes * 0x20) | ((word ^ kOnes * '"') - kOnes) | ((word ^ kOnes * '\\') - kOnes);
  return (failures & kOnes * 0x80) == 0;
}

/// Returns the size of the multi-byte UTF-8 sequence that starts `bytes`, or 0 if there is none (RFC 3629, section 4).
size_t get_sequence_size(ByteView bytes) {
  const uint8_t lead = bytes[0];
  const size_t size = lead < 0xe0 ? 2 : lead < 0xf0 ? 3 : 4;
  if (lead < 0xc2 || lead > 0xf4 || size > bytes.size()) {
    return 0;
  }
  const uint8_t min_second = lead == 0xe0 ? 0xa0 : lead == 0xf0 ? 0x90 : 0x80;
  const uint8_t max_second = lead == 0xed ? 0x9f : lead == 0xf4 ? 0x8f : 0xbf;
  const bool is_valid = bytes[1] >= min_second && bytes[1] <= max_second &&
                        std::ranges::all_of(bytes.subspan(2, size - 2), [](uint8_t byte) { return byte >> 6 == 2; });
  return is_valid ? size : 0;
}

/// Writes the character that starts `bytes` and is not plain, and removes it.
char* escape_character(ByteView& bytes, char* output) {
  const uint8_t lead = bytes[0];
  const size_t sequence_size = get_sequence_size(bytes);
  const ByteView character = bytes.first(std::max<size_t>(sequence_size, 1));
  bytes = bytes.subspan(character.size());
  if (lead == '"' || lead == '\\') {
    return copy_text(to_text(character), copy_text("\\", output));
  }
  if (lead == 0 || (lead >= 0x80 && sequence_size == 0)) {
    return format_hex(character, copy_text("\\\\x", output));
  }
  if (lead < 0x80 || (lead == 0xc2 && character[1] < 0xa0)) {
    return format_hex(character.last(1), copy_text("\\u00", output));
  }
  return copy_text(to_text(character), output);
}

void format_two_digits(uint32_t value, char* output) {
  output[0] = static_cast<char>('0' + value / 10);
  output[1] = static_cast<char>('0' + value % 10);
}

}  // namespace

char* format_hex(ByteView bytes, char* output) {
  static constexpr auto kDigitPairs = [] {
    constexpr std::string_view kDigits = "0123456789abcdef";
    std::array<std::array<char, 2>, 256> pairs{};
    for (size_t byte = 0; byte < pairs.size(); ++byte) {
      pairs[byte] = {kDigits[byte >> 4], kDigits[byte & 15]};
    }
    return pairs;
  }();
  for (const uint8_t byte : bytes) {
    std::memcpy(output, kDigitPairs[byte].data(), 2);
    output += 2;
  }
  return output;
}

void JsonWriter::grow(size_t size) {
  buffer_.resize(2 * (size_ + size) + 1);
}

void JsonWriter::write_text(std::string_view text) {
  char* output = reserve(text.size() * kMaxEscapeBytes + 3);
  *output++ = '"';
  for (ByteView bytes = to_bytes(text); !bytes.empty();) {
    uint64_t word = 0;
    if (bytes.size() >= sizeof word) {
      std::memcpy(&word, bytes.data(), sizeof word);
    }
    if (is_plain_word(word)) {
      std::memcpy(output, &word, sizeof word);
      output += sizeof word;
      bytes = bytes.subspan(sizeof word);
    } else if (is_plain(bytes[0])) {
      *output++ = static_cast<char>(bytes[0]);
      bytes = bytes.subspan(1);
    } else {
      output = escape_character(bytes, output);
    }
  }
  *output++ = '"';
  end_value(output);
}

void JsonWriter::write_floats(std::span<const float> values) {
  char* output = reserve(values.size() * (kMaxNumberBytes + 1));
  for (const float value : values) {
    // Features are whole numbers, and integer formatting is several times faster.
    if (std::abs(value) < 0x1p31F && static_cast<float>(static_cast<int32_t>(value)) == value) [[likely]] {
      const auto integer = static_cast<int32_t>(value);
      *output = '-';
      output = format_integer(std::abs(integer), output + (integer < 0 ? 1 : 0));
    } else if (std::isfinite(value)) {
      output = std::to_chars(output, output + kMaxNumberBytes, value).ptr;
    } else {
      output = copy_text("null", output);
    }
    *output++ = ',';
  }
  size_ = output - buffer_.data();
}

void JsonWriter::write_hex(ByteView bytes) {
  end_value(copy_text("\"", format_hex(bytes, copy_text("\"", reserve(2 * bytes.size() + 3)))));
}

void JsonWriter::write_address(ByteView address) {
  char* output = copy_text("\"", reserve(sizeof R"("0000:0000:0000:0000:0000:0000:0000:0000",)"));
  if (address.size() == 4) {
    for (const uint8_t byte : address) {
      output = copy_text(".", format_integer(byte, output));
    }
  } else {
    for (size_t offset = 0; offset < 16; offset += 2) {
      output = copy_text(":", format_hex(address.subspan(offset, 2), output));
    }
  }
  output[-1] = '"';
  end_value(output);
}

void JsonWriter::format_date(int64_t day_index) {
  const std::chrono::year_month_day date{std::chrono::sys_days(std::chrono::days(day_index))};
  const auto year = static_cast<uint32_t>(static_cast<int>(date.year()));
  copy_text(kTimestampTemplate.substr(0, date_text_.size()), date_text_.data());
  format_two_digits(year / 100, &date_text_[1]);
  format_two_digits(year % 100, &date_text_[3]);
  format_two_digits(static_cast<unsigned>(date.month()), &date_text_[6]);
  format_two_digits(static_cast<unsigned>(date.day()), &date_text_[9]);
  day_index_ = day_index;
}

void JsonWriter::write_timestamp(int64_t time_ns) {
  const auto time = std::chrono::floor<std::chrono::microseconds>(std::chrono::nanoseconds(time_ns));
  const auto day = std::chrono::floor<std::chrono::days>(time);
  if (day.count() != day_index_) [[unlikely]] {
    format_date(day.count());
  }
  const auto second = static_cast<uint32_t>((time - day).count() / 1'000'000);
  const auto microsecond = static_cast<uint32_t>((time - day).count() % 1'000'000);
  // The digits HH0MM0SS are added to the characters "00:00:00".
  const uint64_t clock_text =
      split_decimal_digits(second / 3600 * 1'000'000 + second / 60 % 60 * 1000 + second % 60) | 0x30303a30303a3030;
  const uint64_t fraction_text = (split_decimal_digits(microsecond) | kZeroCharacters) >> 16;
  char* const output = extend(kTimestampTemplate.size());
  copy_text(kTimestampTemplate, output);
  std::memcpy(output, date_text_.data(), date_text_.size());
  std::memcpy(output + date_text_.size(), &clock_text, sizeof clock_text);
  std::memcpy(output + kTimestampTemplate.find('.') + 1, &fraction_text, 6);
}

}  // namespace eagerpipe
