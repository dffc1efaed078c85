#include "stages/events/json_limits.h"

#include <cfloat>

#include <nlohmann/json.hpp>

#include "stages/events/text.h"

namespace eagerpipe {
namespace {

/// Of a number written without an exponent.
constexpr size_t kMaxDigitCount = 16'383;
constexpr size_t kMaxDepth = 512;

class JsonLimitChecker final : public nlohmann::json::json_sax_t {
 public:
  bool null() override { return true; }
  bool boolean(bool /*value*/) override { return true; }
  bool number_integer(number_integer_t /*value*/) override { return true; }
  bool number_unsigned(number_unsigned_t /*value*/) override { return true; }
  bool number_float(number_float_t /*value*/, const string_t& text) override {
    const size_t digits_offset = text.find_first_not_of("eE+-", text.find_first_of("eE"));
    const auto exponent =
        parse_integer<uint16_t>(digits_offset == string_t::npos ? "0" : std::string_view(text).substr(digits_offset));
    return exponent && text.size() + *exponent <= kMaxDigitCount;
  }
  bool string(string_t& /*value*/) override { return true; }
  bool binary(binary_t& /*value*/) override { return true; }
  bool key(string_t& /*value*/) override { return true; }
  bool start_object(size_t size) override { return start_array(size); }
  bool end_object() override { return end_array(); }
  bool start_array(size_t /*size*/) override { return ++depth_ <= kMaxDepth; }
  bool end_array() override { return depth_-- > 0; }
  bool parse_error(size_t /*offset*/, const std::string& /*token*/,
                   const nlohmann::json::exception& /*error*/) override {
    return false;
  }

 private:
  size_t depth_ = 0;
};

}  // namespace

bool is_storable_json(std::string_view text) {
  JsonLimitChecker checker;
  return nlohmann::json::sax_parse(text, &checker);
}

bool may_exceed_json_limits(std::string_view text) {
  size_t depth = 0;
  size_t digit_count = 0;
  for (size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (character == '"') {
      while (++index < text.size() && text[index] != '"') {
        // Either can be invalid Unicode.
        if (static_cast<uint8_t>(text[index]) >= 0x80 ||
            (text[index] == '\\' && ++index < text.size() && text[index] == 'u')) {
          return true;
        }
      }
    } else if (character == '{' || character == '[') {
      if (++depth > kMaxDepth) {
        return true;
      }
    } else if (character == '}' || character == ']') {
      --depth;
    } else if (digit_count > 0 && (character == 'e' || character == 'E')) {
      return true;
    }
    digit_count = character >= '0' && character <= '9' ? digit_count + 1 : 0;
    if (digit_count > DBL_MAX_10_EXP) {
      return true;
    }
  }
  return false;
}

}  // namespace eagerpipe
