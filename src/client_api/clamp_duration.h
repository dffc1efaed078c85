#pragma once

#include <algorithm>

#include "base/time.h"

namespace eagerpipe {

/// Converts an application's time limit. Its type's maximum means "no limit", and would overflow in nanoseconds.
template <class SourceDuration>
Duration clamp_duration(SourceDuration duration) {
  return std::clamp<SourceDuration>(duration, {}, std::chrono::years(100));
}

}  // namespace eagerpipe
