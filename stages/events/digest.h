#pragma once

#include <array>
#include <memory>
#include <stdexcept>

#include <openssl/evp.h>

#include "eagerpipe/bytes.h"

namespace eagerpipe {

template <auto Free>
struct OpensslDeleter {
  void operator()(auto* object) const { Free(object); }
};

template <class T, auto Free>
using OpensslPointer = std::unique_ptr<T, OpensslDeleter<Free>>;

/// Throws if an OpenSSL call that no input can make fail did fail: memory is exhausted or the algorithm is disabled.
inline void require_openssl(bool has_succeeded, const char* operation) {
  if (!has_succeeded) {
    throw std::runtime_error(std::string("OpenSSL failed in ") + operation);
  }
}

/// A hash function whose algorithm is fetched once: a fetch costs more than hashing a short message.
class Digest {
 public:
  explicit Digest(const char* algorithm) : algorithm_(EVP_MD_fetch(nullptr, algorithm, nullptr)) {
    require_openssl(algorithm_ && context_, algorithm);
  }

  /// The result is valid until the next call.
  ByteView compute(ByteView message) {
    unsigned size = 0;
    require_openssl(EVP_DigestInit_ex2(context_.get(), algorithm_.get(), nullptr) == 1 &&
                        EVP_DigestUpdate(context_.get(), message.data(), message.size()) == 1 &&
                        EVP_DigestFinal_ex(context_.get(), result_.data(), &size) == 1,
                    "a digest");
    return ByteView(result_).first(size);
  }

 private:
  OpensslPointer<EVP_MD, EVP_MD_free> algorithm_;
  OpensslPointer<EVP_MD_CTX, EVP_MD_CTX_free> context_{EVP_MD_CTX_new()};
  std::array<uint8_t, EVP_MAX_MD_SIZE> result_{};
};

}  // namespace eagerpipe
