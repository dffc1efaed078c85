#pragma once

#include <cstring>

#include "eagerpipe/serialization.h"

namespace eagerpipe {

/// Reassembles a handshake message of QUIC or DTLS from fragments that come in any order.
class HandshakeBuffer {
 public:
  static constexpr size_t kMaxBytes = 16U << 10;

  /// Ignores a fragment that ends after kMaxBytes.
  void add_fragment(uint64_t offset, ByteView fragment) {
    if (fragment.empty() || offset + fragment.size() > kMaxBytes) {
      return;
    }
    data_.resize(std::max(data_.size(), offset + fragment.size()));
    is_received_.resize(data_.size());
    std::memcpy(&data_[offset], fragment.data(), fragment.size());
    std::memset(&is_received_[offset], 1, fragment.size());
  }

  /// The bytes before the first missing one.
  ByteView get_prefix() const { return to_bytes(to_text(data_).substr(0, to_text(is_received_).find('\0'))); }
  size_t get_buffered_bytes() const { return data_.size() + is_received_.size(); }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(data_, is_received_);
  }

 private:
  Bytes data_;
  /// 1 for each byte of data_ that has arrived.
  Bytes is_received_;
};

}  // namespace eagerpipe
