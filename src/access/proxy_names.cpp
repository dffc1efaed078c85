#include "access/proxy_names.h"

#include <fmt/format.h>

#include "access/digest.h"

namespace eagerpipe {
namespace {

constexpr size_t kDigitCount = 16;
constexpr uint16_t kSeedCount = 8;

}  // namespace

std::string get_proxy_server_name(const Address& destination) {
  const std::string text = fmt::format("{}:{}", destination.host, destination.tcp_port);
  return compute_sha256_hex(text).substr(0, kDigitCount).append(kProxyNameSuffix);
}

std::vector<Endpoint> list_proxy_seeds() {
  std::vector<Endpoint> seeds;
  for (uint16_t number = 1; number <= kSeedCount; ++number) {
    seeds.push_back({{"seed", number}});
  }
  return seeds;
}

}  // namespace eagerpipe
