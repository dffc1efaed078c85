#pragma once

#include <algorithm>
#include <cstring>

#include "eagerpipe/serialization.h"

namespace eagerpipe {

/// Reassembles a handshake message of QUIC or DTLS from fragments that come in any order.
class HandshakeBuffer {
 public:
  static constexpr size_t kMaxBytes = 16U << 10;

  /// Ignores a fragment that ends after kMaxBytes.
  void add_fragment(uint64_t offset, ByteView fragment, int64_t time_ns) {
    if (fragment.empty() || offset + fragment.size() > kMaxBytes) {
      return;
    }
    time_ns_ = std::max(time_ns_, time_ns);
    data_.resize(std::max(data_.size(), offset + fragment.size()));
    is_received_.resize(data_.size());
    std::memcpy(&data_[offset], fragment.data(), fragment.size());
    std::memset(&is_received_[offset], 1, fragment.size());
  }

  /// The bytes before the first missing one.
  ByteView get_prefix() const { return to_bytes(to_text(data_).substr(0, to_text(is_received_).find('\0'))); }
  /// The latest time of a fragment's packet, whatever their order in the capture.
  int64_t get_time_ns() const { return time_ns_; }
  size_t get_buffered_bytes() const { return data_.size() + is_received_.size(); }

  template <class Archive>
  void serialize_state(Archive& archive, uint8_t version) {
    archive(data_, is_received_);
    if (version >= 2) {
      archive(time_ns_);
    }
  }

 private:
  int64_t time_ns_ = 0;
  Bytes data_;
  /// 1 for each byte of data_ that has arrived.
  Bytes is_received_;
};

}  // namespace eagerpipe
