// Checks of what a node needs from its machine.
#pragma once

#include <cstdint>
#include <string>

#include "runtime/socket_address.h"
#include "runtime/tls_network.h"

namespace eagerpipe {

/// Throws Error unless peers would accept the certificate now. Returns the time at which the first certificate of its
/// chain expires, in seconds since 1970.
int64_t verify_certificate(const TlsFiles& files);
/// Throws Error (kBadConfiguration) unless the certificate, which has passed verify_certificate, names `admin_host`.
void verify_certificate_host(const TlsFiles& files, const std::string& admin_host);

/// For these two, the TCP port of `address` is 0.
bool is_local_address(const SocketAddress& address);
/// Why the kernel cannot use the local `address`; empty if it can.
std::string find_interface_problem(const SocketAddress& address);

}  // namespace eagerpipe
