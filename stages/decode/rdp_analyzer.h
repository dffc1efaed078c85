#pragma once

#include <cereal/types/array.hpp>

#include "stages/decode/analyzer.h"

namespace eagerpipe {

/// Emits one event for each of the up to four cleartext messages that start an RDP connection (MS-RDPBCGR, 1.3.1.1).
class RdpAnalyzer : public AnalyzerDefaults {
 public:
  bool process(Direction direction, ByteView payload, AnalyzerContext& context);
  bool accepts_tls(Direction direction) const { return partial_packets_[direction].empty(); }
  size_t get_buffered_bytes() const { return partial_packets_[0].size() + partial_packets_[1].size(); }

  template <class Archive>
  void serialize(Archive& archive, uint8_t /*version*/) {
    archive(partial_packets_, event_count_);
  }

 private:
  /// TPKT packets, which have at most 64 KiB.
  std::array<Bytes, 2> partial_packets_;
  uint8_t event_count_ = 0;
};

}  // namespace eagerpipe
