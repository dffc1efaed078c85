#include "access/digest.h"

#include <array>

#include <fmt/format.h>
#include <openssl/sha.h>

#include "base/error.h"
#include "eagerpipe/bytes.h"

namespace eagerpipe {

std::string compute_sha256_hex(std::string_view bytes) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(to_bytes(bytes).data(), bytes.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

void check_sha256_hex(std::string_view digest) {
  if (digest.size() != 2 * SHA256_DIGEST_LENGTH || digest.find_first_not_of("0123456789abcdef") != digest.npos) {
    throw Error(ExitCode::kBadInput, fmt::format("digest {:?} is invalid; expected 64 hexadecimal digits", digest));
  }
}

}  // namespace eagerpipe
