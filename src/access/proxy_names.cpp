#include "access/proxy_names.h"

#include <array>
#include <span>

#include <fmt/format.h>
#include <openssl/sha.h>

#include "eagerpipe/bytes.h"

namespace eagerpipe {
namespace {

constexpr size_t kDigestBytes = 8;
constexpr uint16_t kSeedCount = 8;

}  // namespace

std::string get_proxy_server_name(const Address& destination) {
  const std::string text = fmt::format("{}:{}", destination.host, destination.tcp_port);
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(to_bytes(text).data(), text.size(), digest.data());
  return fmt::format("{:02x}{}", fmt::join(std::span(digest).first(kDigestBytes), ""), kProxyNameSuffix);
}

std::vector<Endpoint> list_proxy_seeds() {
  std::vector<Endpoint> seeds;
  for (uint16_t number = 1; number <= kSeedCount; ++number) {
    seeds.push_back({{"seed", number}});
  }
  return seeds;
}

}  // namespace eagerpipe
