// The stateless parts of MIME, which HTTP's header fields share, and its transfer encodings.
#pragma once

#include <string>
#include <vector>

namespace eagerpipe {

/// Splits `text` at each `separator` outside double quotes, and trims the parts.
std::vector<std::string_view> split_outside_quotes(std::string_view text, char separator);

std::string decode_percent_escapes(std::string_view text);

/// Returns the parameter `name` of a header field's `value`, also from the forms of RFC 2231, or an empty string.
std::string get_field_parameter(std::string_view value, std::string_view name);

/// Decodes a Content-Transfer-Encoding, wherever its input is split.
class TransferDecoder {
 public:
  explicit TransferDecoder(std::string_view encoding_name = {});

  /// Appends the bytes of `text`, which has no line end, to `output`.
  void decode(std::string_view text, std::string& output);
  /// Returns whether the line end that follows is a part of the content.
  bool end_line();

  template <class Archive>
  void serialize(Archive& archive) {
    archive(encoding_, pending_count_, pending_bits_);
  }

 private:
  /// Snapshots store these values.
  enum class Encoding : uint8_t { kIdentity, kBase64, kQuotedPrintable };

  void decode_base64(std::string_view text, std::string& output);
  void decode_quoted_printable(std::string_view text, std::string& output);

  Encoding encoding_ = Encoding::kIdentity;
  /// For base64, the bits that no byte has taken. For quoted-printable, the characters of an escape, and its first
  /// digit.
  uint8_t pending_count_ = 0;
  uint32_t pending_bits_ = 0;
};

}  // namespace eagerpipe
