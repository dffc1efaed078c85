#pragma once

#include "stages/decode/analyzer.h"

namespace eagerpipe {

/// DNS over TCP, where a 16-bit length precedes each message.
class DnsAnalyzer : public AnalyzerDefaults {
 public:
  bool process(Direction direction, ByteView payload, AnalyzerContext& context);
  bool resume(Direction direction, ByteView payload, AnalyzerContext& context);
  bool skip(Direction direction, uint64_t gap_bytes, AnalyzerContext& context);
  void lose_start(Direction direction, Loss /*loss*/, int64_t /*acknowledgment_number*/) {
    sides_[direction].is_searching = true;
  }
  void finish(AnalyzerContext& context);
  bool accepts_tls(Direction /*direction*/) const { return false; }
  size_t get_buffered_bytes() const { return sides_[0].partial.size() + sides_[1].partial.size(); }

  template <class Archive>
  void serialize(Archive& archive, uint8_t version) {
    for (Side& side : sides_) {
      archive(side.partial, side.discard_bytes);
      if (version >= 2) {
        archive(side.time_ns, side.is_searching);
      }
    }
  }

 private:
  struct Side {
    /// The start of a message, with its length prefix.
    Bytes partial;
    /// The rest of a message that a gap interrupted.
    uint32_t discard_bytes = 0;
    /// Of the last bytes of `partial`; 0 if a snapshot of version 1 did not store it.
    int64_t time_ns = 0;
    /// The position of the next message is unknown, so only a whole and valid one counts.
    bool is_searching = false;
  };

  /// Decodes and releases `side.partial`, complete or not.
  static void decode_partial(Side& side, AnalyzerContext& context);

  std::array<Side, 2> sides_;
};

}  // namespace eagerpipe
