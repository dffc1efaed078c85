#pragma once

#include "runtime/event_loop.h"

namespace eagerpipe {

/// A delay that is uniformly distributed from `min` to `max`, so that the peers of a failed node do not retry at once.
inline Duration draw_delay(EventLoop& loop, Duration min, Duration max) {
  return min + Duration(loop.generate_random() % static_cast<uint64_t>((max - min).count() + 1));
}

}  // namespace eagerpipe
