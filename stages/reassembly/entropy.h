#pragma once

#include <cstdint>

#include "eagerpipe/bytes.h"

namespace eagerpipe {

inline constexpr size_t kEntropySampleBytes = 256;

/// Shannon entropy of up to 256 leading bytes of `bytes`, which is not empty, in 1/1,000 bit per byte. Integer
/// arithmetic makes it the same on every processor.
uint16_t compute_entropy_millibits(ByteView bytes);

}  // namespace eagerpipe
