// cereal archives over byte ranges, for messages, log records and snapshots.
//
// Encoding: fields in order without padding; numbers little-endian; bool as one byte; a string or vector as a 32-bit
// count and its elements.
#pragma once

#include <bit>
#include <cstring>
#include <stdexcept>
#include <type_traits>

#include <cereal/cereal.hpp>
#include <cereal/types/string.hpp>
#include <cereal/types/vector.hpp>

#include "eagerpipe/bytes.h"

namespace eagerpipe {

static_assert(std::endian::native == std::endian::little);

/// Bytes that are not a valid encoding of the expected type.
class FormatError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

class ByteWriter : public cereal::OutputArchive<ByteWriter, cereal::AllowEmptyClassElision> {
 public:
  /// Appends to `destination`.
  explicit ByteWriter(Bytes& destination) : OutputArchive(this), destination_(destination) {}

  void write(const void* data, size_t size) { append_bytes(destination_, {static_cast<const uint8_t*>(data), size}); }

 private:
  Bytes& destination_;
};

class ByteReader : public cereal::InputArchive<ByteReader, cereal::AllowEmptyClassElision> {
 public:
  explicit ByteReader(ByteView source) : InputArchive(this), remaining_(source) {}

  void require(size_t size) const {
    if (size > remaining_.size()) {
      throw FormatError("a field of " + std::to_string(size) + " bytes exceeds the remaining " +
                        std::to_string(remaining_.size()) + " bytes");
    }
  }

  void read(void* data, size_t size) {
    require(size);
    if (size > 0) {
      std::memcpy(data, remaining_.data(), size);
      remaining_ = remaining_.subspan(size);
    }
  }

  ByteView get_remaining() const { return remaining_; }

 private:
  ByteView remaining_;
};

template <class T>
  requires std::is_arithmetic_v<T>
void save(ByteWriter& writer, const T& value) {
  writer.write(&value, sizeof value);
}

template <class T>
  requires std::is_arithmetic_v<T>
void load(ByteReader& reader, T& value) {
  std::conditional_t<std::is_same_v<T, bool>, uint8_t, T> stored{};
  reader.read(&stored, sizeof stored);
  value = static_cast<T>(stored);
}

template <class T>
void save(ByteWriter& writer, const cereal::BinaryData<T>& array) {
  writer.write(array.data, array.size);
}

template <class T>
void load(ByteReader& reader, cereal::BinaryData<T>& array) {
  reader.read(array.data, array.size);
}

template <class T>
void save(ByteWriter& writer, const cereal::SizeTag<T>& tag) {
  writer(static_cast<uint32_t>(tag.size));
}

template <class T>
void load(ByteReader& reader, cereal::SizeTag<T>& tag) {
  uint32_t count = 0;
  reader(count);
  // An element takes at least one byte, so a damaged count cannot cause a large allocation.
  reader.require(count);
  tag.size = count;
}

template <class Archive, class T>
  requires std::is_same_v<Archive, ByteWriter> || std::is_same_v<Archive, ByteReader>
void serialize(Archive& archive, cereal::NameValuePair<T>& pair) {
  archive(pair.value);
}

/// For fields that were appended to an encoding, which must end with them. They keep their values if it lacks them.
template <class Archive, class... Fields>
void serialize_appended(Archive& archive, Fields&... fields) {
  if constexpr (std::is_same_v<Archive, ByteReader>) {
    if (archive.get_remaining().empty()) {
      return;
    }
  }
  archive(fields...);
}

template <class... Values>
Bytes encode(const Values&... values) {
  Bytes bytes;
  bytes.reserve(64);
  ByteWriter{bytes}(values...);
  return bytes;
}

/// Decodes a T from the start of `bytes`. Throws FormatError. Later bytes are ignored, so fields can be appended.
template <class T>
T decode(ByteView bytes) {
  T value{};
  ByteReader{bytes}(value);
  return value;
}

}  // namespace eagerpipe

CEREAL_SETUP_ARCHIVE_TRAITS(eagerpipe::ByteReader, eagerpipe::ByteWriter)
