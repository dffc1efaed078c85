// Payload is copied from small pools that stay in the cache, and stamped, so that it differs for each key.
#pragma once

#include <cstdint>

#include "eagerpipe/bytes.h"

namespace eagerpipe::traffic {

inline constexpr size_t kMaxFillBytes = 8192;

/// `key` is a hash. `destination` has at most kMaxFillBytes.
void fill_random(MutableByteView destination, uint64_t key);
/// Lowercase letters.
void fill_text(MutableByteView destination, uint64_t key);

}  // namespace eagerpipe::traffic
