// Times each SHA-256 kernel of this processor by its number of busy lanes: see journal/payload-hashing.md.
#include <algorithm>
#include <chrono>
#include <vector>

#include <fmt/core.h>

#include "stages/reassembly/sha256_kernels.h"

namespace eagerpipe {
namespace {

void measure_kernel(const Sha256Kernel& kernel, size_t lane_count) {
  constexpr size_t kBlockCount = 32;
  constexpr size_t kMessageBytes = kBlockCount * kSha256BlockBytes;
  const std::vector<uint8_t> messages(lane_count * kMessageBytes);
  std::vector<Sha256Words> words(lane_count);
  std::vector<Sha256Lane> lanes(lane_count);
  std::vector<double> costs(20'000);
  for (double& ns_per_byte : costs) {
    const auto start = std::chrono::steady_clock::now();
    for (size_t lane = 0; lane < lane_count; ++lane) {
      lanes[lane] = {&words[lane], &messages[lane * kMessageBytes], kBlockCount};
    }
    kernel.compress(lanes, {});
    ns_per_byte = 1.0 * (std::chrono::steady_clock::now() - start).count() / messages.size();
  }
  std::ranges::sort(costs);
  fmt::print("{:8} {:2} lanes: best {:.3f}, median {:.3f} ns/byte\n", kernel.name, lane_count, costs.front(),
             costs[costs.size() / 2]);
}

}  // namespace
}  // namespace eagerpipe

int main() {
  for (const eagerpipe::Sha256Kernel& kernel : eagerpipe::select_sha256_kernels()) {
    for (size_t lane_count = 1; lane_count <= kernel.max_lane_count; lane_count *= 2) {
      eagerpipe::measure_kernel(kernel, lane_count);
    }
  }
}
