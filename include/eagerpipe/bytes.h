#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace eagerpipe {

using ByteView = std::span<const uint8_t>;
using MutableByteView = std::span<uint8_t>;
using Bytes = std::vector<uint8_t>;

inline ByteView to_bytes(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

inline std::string_view to_text(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

inline void append_bytes(Bytes& destination, ByteView source) {
  destination.insert(destination.end(), source.begin(), source.end());
}

}  // namespace eagerpipe
