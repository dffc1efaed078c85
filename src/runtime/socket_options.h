#pragma once

#include <sys/socket.h>

#include "base/file_descriptor.h"

namespace eagerpipe {

/// For options whose failure is harmless.
inline void set_socket_option(const FileDescriptor& socket, int level, int name, int value = 1) {
  setsockopt(socket.get(), level, name, &value, sizeof value);
}

}  // namespace eagerpipe
