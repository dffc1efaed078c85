#pragma once

#include "runtime/event_loop.h"

namespace eagerpipe {

/// A uniformly distributed delay, so that the clients of a failed node do not all retry at once.
inline Duration draw_delay(EventLoop& loop, Duration min, Duration max) {
  return min + Duration(loop.generate_random() % static_cast<uint64_t>((max - min).count() + 1));
}

}  // namespace eagerpipe
