#pragma once

#include <array>
#include <charconv>
#include <cstring>
#include <span>
#include <string>

#include "eagerpipe/bytes.h"
#include "stages/events/decimal_digits.h"

namespace eagerpipe {

/// Writes 2 * bytes.size() lowercase hexadecimal digits and returns their end.
char* format_hex(ByteView bytes, char* output);

/// Builds compact JSON in a reusable buffer. Every value is followed by a comma, which the enclosing `end_*` call
/// replaces, so the writer needs no nesting state.
class JsonWriter {
 public:
  void clear() { size_ = 0; }
  size_t get_size() const { return size_; }

  /// Everything written, including the comma after the last value. Valid until the next write.
  std::string_view get_text() const { return {buffer_.data(), size_}; }
  /// A complete top-level value, without its comma.
  std::string_view get_value() const { return get_text().substr(0, size_ - 1); }

  /// `key` must need no escaping. Inlined, a literal key becomes a few stores instead of calls of strlen and memcpy.
  [[gnu::always_inline]] JsonWriter& write_key(std::string_view key) {
    char* const output = extend(key.size() + 3);
    output[0] = '"';
    std::memcpy(output + 1, key.data(), key.size());
    output[key.size() + 1] = '"';
    output[key.size() + 2] = ':';
    return *this;
  }

  void begin_object() { *extend(1) = '{'; }
  void begin_array() { *extend(1) = '['; }
  void end_object() { close('}', ','); }
  void end_array() { close(']', ','); }
  /// Ends a top-level object and its line.
  void end_line() { close('}', '\n'); }

  /// Appends members or elements, each with its comma, that another writer made.
  void write_fragment(std::string_view fragment) {
    std::memcpy(extend(fragment.size()), fragment.data(), fragment.size());
  }

  /// Writes `json`, which must be a valid JSON value.
  void write_json(std::string_view json) {
    write_fragment(json);
    *extend(1) = ',';
  }

  /// Writes a string that needs no escaping.
  void write_name(std::string_view name) {
    write_key(name);
    buffer_[size_ - 1] = ',';
  }

  /// Writes any bytes as a string. NUL and bytes that are not UTF-8 become the four characters \xNN, as in EVE.
  /// Other control characters, C1 included, are JSON escapes, so a line is safe for terminals and for PostgreSQL.
  void write_text(std::string_view text);

  void write_integer(uint64_t value) { end_value(format_integer(value, reserve(kMaxNumberBytes + 1))); }

  /// Writes the shortest decimal that reads back as `value`, or null if it is not finite.
  void write_float(float value) { write_floats({&value, 1}); }
  void write_floats(std::span<const float> values);
  void write_boolean(bool value) { write_json(value ? "true" : "false"); }
  void write_hex(ByteView bytes);
  /// Writes 4 or 16 bytes as EVE does: IPv6 has eight groups of four digits.
  void write_address(ByteView address);
  /// Writes nanoseconds since 1970 as EVE does: "2011-01-25T18:52:22.484409+0000".
  void write_timestamp(int64_t time_ns);

 private:
  static constexpr size_t kMaxNumberBytes = 24;

  void grow(size_t size);
  void format_date(int64_t day_index);

  char* reserve(size_t size) {
    if (size >= buffer_.size() - size_) [[unlikely]] {
      grow(size);
    }
    return buffer_.data() + size_;
  }

  char* extend(size_t size) {
    char* const output = reserve(size);
    size_ += size;
    return output;
  }

  void end_value(char* end) {
    *end = ',';
    size_ = end + 1 - buffer_.data();
  }

  void close(char bracket, char separator) {
    size_ -= buffer_[size_ - 1] == ',' ? 1 : 0;
    char* const output = extend(2);
    output[0] = bracket;
    output[1] = separator;
  }

  std::string buffer_;
  size_t size_ = 0;
  /// The last timestamp's day since 1970, and its text from the quotation mark to the "T".
  int64_t day_index_ = INT64_MIN;
  std::array<char, 12> date_text_{};
};

}  // namespace eagerpipe
