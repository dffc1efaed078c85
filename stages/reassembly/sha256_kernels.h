// The SHA-256 compression function over one or several independent messages at once.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace eagerpipe {

inline constexpr size_t kSha256BlockBytes = 64;

using Sha256Words = std::array<uint32_t, 8>;

struct Sha256Lane {
  Sha256Words* words = nullptr;
  const uint8_t* blocks = nullptr;
};

/// Compresses `block_count` blocks of each lane. Every kernel gives the same result.
using Sha256Kernel = void (*)(const Sha256Lane* lanes, size_t block_count);

struct Sha256Kernels {
  Sha256Kernel one_lane = nullptr;
  /// Null if the processor gains nothing from it.
  Sha256Kernel two_lanes = nullptr;
};

Sha256Kernels get_portable_sha256_kernels();

/// The fastest kernels that this processor can run.
Sha256Kernels select_sha256_kernels();

}  // namespace eagerpipe
