#pragma once

#include <cstddef>

namespace eagerpipe {

/// `decode` reads no larger ClientHello, so `reassembly` need not forward one.
inline constexpr size_t kMaxClientHelloBytes = 64U << 10;
/// The same for a server's certificate and its ServerHello.
inline constexpr size_t kMaxCertificateBytes = 32U << 10;

}  // namespace eagerpipe
