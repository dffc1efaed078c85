#pragma once

#include "stages/decode/analyzer.h"

namespace eagerpipe {

/// Emits one event for each DHCPv4 message (RFC 2131). It has no state.
class DhcpAnalyzer : public AnalyzerDefaults {
 public:
  static bool process(Direction direction, ByteView datagram, AnalyzerContext& context);

  template <class Archive>
  void serialize(Archive& /*archive*/, uint8_t /*version*/) {}
};

}  // namespace eagerpipe
