#pragma once

#include <cstddef>

namespace eagerpipe {

/// `decode` reads no larger ClientHello, so `reassembly` need not forward one.
inline constexpr size_t kMaxClientHelloBytes = 64U << 10;

}  // namespace eagerpipe
