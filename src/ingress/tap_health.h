#pragma once

#include <optional>
#include <string>

#include "base/time.h"
#include "protocol/tap_messages.h"

namespace eagerpipe {

/// What a primary knows about a stream's latest tap, for `tap list` and the metrics. A new primary learns it again.
struct TapHealth {
  /// A connected tap is silent after this long without a packet. The stream's record then gets the time of the last, so
  /// that changes of the primary do not hide the silence.
  static constexpr int64_t kSilenceTimeS = 30;

  /// As ingress sees it, so that of a proxy if there is one.
  std::string address;
  /// Empty for a tap that sends none.
  std::optional<TapStatus> status;
  /// The latest busy reply.
  std::optional<TimePoint> busy_time;
  std::string busy_reason;
};

}  // namespace eagerpipe
