// Fixed-layout structs as bytes, for the wire and log formats.
#pragma once

#include <cstring>
#include <string>
#include <type_traits>

#include "eagerpipe/serialization.h"

namespace eagerpipe {

/// Padding would put uninitialized bytes into frames, files and checksums.
template <class T>
concept Unpadded = std::has_unique_object_representations_v<T>;

template <Unpadded T>
ByteView view_object(const T& object) {
  return {reinterpret_cast<const uint8_t*>(&object), sizeof object};
}

template <Unpadded T>
MutableByteView view_mutable_object(T& object) {
  return {reinterpret_cast<uint8_t*>(&object), sizeof object};
}

/// Copies a T from the start of `bytes`. Throws FormatError if `bytes` is too short.
template <Unpadded T>
T read_object(ByteView bytes) {
  if (bytes.size() < sizeof(T)) {
    throw FormatError("a field of " + std::to_string(sizeof(T)) + " bytes has only " + std::to_string(bytes.size()));
  }
  T object;
  std::memcpy(&object, bytes.data(), sizeof object);
  return object;
}

template <class Buffers>
size_t get_total_size(const Buffers& buffers) {
  size_t total_size = 0;
  for (const auto& buffer : buffers) {
    total_size += buffer.size();
  }
  return total_size;
}

}  // namespace eagerpipe
