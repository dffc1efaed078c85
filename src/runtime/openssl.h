#pragma once

#include <memory>
#include <string>

#include <openssl/err.h>

namespace eagerpipe {

template <auto Free>
struct OpenSslDeleter {
  void operator()(auto* object) const { Free(object); }
};

template <class Object, auto Free>
using OpenSslPointer = std::unique_ptr<Object, OpenSslDeleter<Free>>;

/// Describes the first error of this thread's queue, and clears the queue.
inline std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason == nullptr ? "unknown error" : reason;
}

}  // namespace eagerpipe
