// The header that a load balancer puts before a connection's data: HAProxy's PROXY protocol, versions 1 and 2.
#pragma once

#include <cstdint>
#include <string_view>

namespace eagerpipe {

/// Returns the size of the header that `text` starts with, a size above text.size() if `text` may be the start of
/// one, or else 0.
inline size_t get_proxy_header_bytes(std::string_view text) {
  using namespace std::string_view_literals;
  constexpr size_t kMaxVersion1Bytes = 107;
  constexpr size_t kVersion2FixedBytes = 16;
  if (!text.starts_with('P') && !text.starts_with('\r')) {
    return 0;
  }
  const auto may_start_with = [&](std::string_view prefix) { return text.starts_with(prefix.substr(0, text.size())); };
  if (may_start_with("\r\n\r\n\0\r\nQUIT\n"sv)) {
    return kVersion2FixedBytes + (text.size() < kVersion2FixedBytes
                                      ? 0
                                      : static_cast<uint8_t>(text[14]) << 8 | static_cast<uint8_t>(text[15]));
  }
  if (!may_start_with("PROXY TCP") && !may_start_with("PROXY UNKNOWN")) {
    return 0;
  }
  const size_t end = text.substr(0, kMaxVersion1Bytes).find('\n');
  return end != std::string_view::npos ? end + 1 : text.size() < kMaxVersion1Bytes ? text.size() + 1 : 0;
}

}  // namespace eagerpipe
