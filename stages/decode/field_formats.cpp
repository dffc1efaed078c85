#include "stages/decode/field_formats.h"

#include <utility>

#include <fmt/format.h>

namespace eagerpipe {

std::string format_code32(std::span<const CodeName32> names, uint32_t code) {
  const auto entry = std::ranges::find(names, code, &CodeName32::code);
  return entry == names.end() ? std::to_string(code) : std::string(entry->name);
}

std::string format_hex_text(ByteView bytes) {
  std::string text(2 * bytes.size(), '\0');
  format_hex(bytes, text.data());
  return text;
}

std::string format_colon_hex(ByteView bytes) {
  std::string text(std::max<size_t>(3 * bytes.size(), 1) - 1, ':');
  for (size_t index = 0; index < bytes.size(); ++index) {
    format_hex(bytes.subspan(index, 1), &text[3 * index]);
  }
  return text;
}

std::string convert_utf16(ByteView bytes, bool is_big_endian) {
  const auto get_unit = [&](size_t offset) -> uint32_t {
    return offset + 2 > bytes.size() ? 0
           : is_big_endian           ? bytes[offset] << 8 | bytes[offset + 1]
                                     : bytes[offset + 1] << 8 | bytes[offset];
  };
  std::string text;
  for (size_t offset = 0; get_unit(offset) != 0; offset += 2) {
    uint32_t code = get_unit(offset);
    if (code >> 10 == 0x36 && get_unit(offset + 2) >> 10 == 0x37) {
      offset += 2;
      code = 0x10000 + ((code & 0x3ff) << 10 | (get_unit(offset) & 0x3ff));
    }
    const int continuation_count = code < 0x80 ? 0 : code < 0x800 ? 1 : code < 0x10000 ? 2 : 3;
    text += static_cast<char>(continuation_count == 0 ? code
                                                      : 0xff80 >> continuation_count | code >> 6 * continuation_count);
    for (int index = continuation_count - 1; index >= 0; --index) {
      text += static_cast<char>(0x80 | (code >> 6 * index & 0x3f));
    }
  }
  return text;
}

void remove_long_fields(Bytes& fields) {
  const Bytes all_fields = std::exchange(fields, {});
  for (ByteView rest = all_fields; const std::optional<Field> field = take_field(rest);) {
    if (field->value.size() <= kMaxRepeatedTextBytes) {
      append_field(fields, field->id, field->value);
    }
  }
}

bool TextList::add(std::string_view text) {
  JsonWriter json;
  json.write_text(text.substr(0, kMaxBytes));
  if (elements_.size() + json.get_size() > kMaxBytes) {
    return false;
  }
  elements_ += json.get_text();
  return true;
}

void TextList::append_to(Bytes& fields, FieldId id) const {
  append_field(fields, id, fmt::format("[{}]", std::string_view(elements_).substr(0, elements_.size() - 1)));
}

}  // namespace eagerpipe
