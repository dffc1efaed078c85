#pragma once

#include "stages/decode/analyzer.h"

namespace eagerpipe {

/// DNS over TCP, where a 16-bit length precedes each message.
class DnsAnalyzer : public AnalyzerDefaults {
 public:
  bool process(Direction direction, ByteView payload, AnalyzerContext& context);
  bool skip(Direction direction, uint64_t gap_bytes, AnalyzerContext& context);
  void finish(AnalyzerContext& context);
  bool accepts_tls() const { return false; }
  size_t get_buffered_bytes() const { return sides_[0].partial.size() + sides_[1].partial.size(); }

  template <class Archive>
  void serialize(Archive& archive) {
    for (Side& side : sides_) {
      archive(side.partial, side.discard_bytes);
    }
  }

 private:
  struct Side {
    /// The start of a message, with its length prefix.
    Bytes partial;
    /// The rest of a message that a gap interrupted.
    uint32_t discard_bytes = 0;
  };

  /// Decodes and releases `side.partial`, complete or not.
  static void decode_partial(Side& side, AnalyzerContext& context);

  std::array<Side, 2> sides_;
};

}  // namespace eagerpipe
