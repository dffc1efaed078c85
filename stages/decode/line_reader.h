#pragma once

#include <optional>
#include <string>

namespace eagerpipe {

/// Splits a byte stream into lines. Only a line that spans payloads is copied.
class LineReader {
 public:
  /// A longer line is truncated to this size.
  static constexpr size_t kMaxLineBytes = 32U << 10;

  /// Removes the next line from `input` and returns it without LF or CRLF. If `input` ends first, keeps that part for
  /// the next call and returns nothing. The line points into `input` or `storage`.
  std::optional<std::string_view> take_line(std::string_view& input, std::string& storage) {
    const size_t end = input.find('\n');
    std::string_view line = input.substr(0, std::min(end, kMaxLineBytes - std::min(partial_.size(), kMaxLineBytes)));
    if (end == std::string_view::npos) {
      partial_ += line;
      input = {};
      return std::nullopt;
    }
    input.remove_prefix(end + 1);
    if (!partial_.empty()) {
      line = storage.assign(partial_).append(line);
      clear();
    }
    return line.ends_with('\r') ? line.substr(0, line.size() - 1) : line;
  }

  std::string_view get_partial_line() const { return partial_; }
  void clear() { std::string().swap(partial_); }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(partial_);
  }

 private:
  std::string partial_;
};

}  // namespace eagerpipe
