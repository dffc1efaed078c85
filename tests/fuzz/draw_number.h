#pragma once

#include <fuzzer/FuzzedDataProvider.h>

namespace eagerpipe {

/// Mostly small numbers, so that sequences and identifiers match.
inline uint64_t draw_number(FuzzedDataProvider& input) {
  const auto number = input.ConsumeIntegral<uint8_t>();
  return number < 240 ? number % 6 : input.ConsumeIntegral<uint64_t>();
}

}  // namespace eagerpipe
