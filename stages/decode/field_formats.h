// Conversions of wire values to the text of event fields.
#pragma once

#include <string>

#include "eagerpipe/event_fields.h"
#include "stages/events/json_writer.h"

namespace eagerpipe {

struct CodeName32 {
  uint32_t code;
  std::string_view name;
};

/// Returns the name of `code`, or else its decimal digits.
std::string format_code32(std::span<const CodeName32> names, uint32_t code);

std::string format_hex_text(ByteView bytes);
/// Lowercase hexadecimal bytes with colons between them.
std::string format_colon_hex(ByteView bytes);

/// Converts UTF-16 to UTF-8, up to the first NUL. An unpaired surrogate keeps its three bytes, which results escape.
std::string convert_utf16(ByteView bytes, bool is_big_endian = false);

/// Limits text that later events repeat. Otherwise a few bytes of input could each give an event of 100 KB.
inline constexpr size_t kMaxRepeatedTextBytes = 1024;

/// Removes the fields whose values exceed kMaxRepeatedTextBytes.
void remove_long_fields(Bytes& fields);

/// A JSON array of strings that always fits in a field. It can be a part of an analyzer's state.
class TextList {
 public:
  static constexpr size_t kMaxBytes = 32U << 10;

  /// Returns false, and adds nothing, if the array would exceed kMaxBytes.
  bool add(std::string_view text);
  bool is_empty() const { return elements_.empty(); }
  size_t get_size() const { return elements_.size(); }
  void append_to(Bytes& fields, FieldId id) const;
  void append_unless_empty(Bytes& fields, FieldId id) const {
    if (!is_empty()) {
      append_to(fields, id);
    }
  }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(elements_);
  }

 private:
  /// Each is JSON, and is followed by a comma.
  std::string elements_;
};

}  // namespace eagerpipe
