#include "traffic/payload_pool.h"

#include <array>
#include <cstring>

#include "base/hash.h"

namespace eagerpipe::traffic {
namespace {

template <size_t OffsetCount>
using Pool = std::array<uint8_t, OffsetCount + kMaxFillBytes>;

template <size_t OffsetCount>
Pool<OffsetCount> make_pool(uint8_t first_value, unsigned value_count) noexcept {
  Pool<OffsetCount> pool;
  for (size_t index = 0; index < pool.size(); ++index) {
    pool[index] = first_value + mix_bits(index + 1) % value_count;
  }
  return pool;
}

constexpr size_t kRandomOffsetCount = 32U << 10;
constexpr size_t kTextOffsetCount = 4U << 10;
const auto kRandomPool = make_pool<kRandomOffsetCount>(0, 256);
const auto kTextPool = make_pool<kTextOffsetCount>('a', 26);

void copy_and_stamp(MutableByteView destination, const uint8_t* source, uint64_t stamp) {
  std::memcpy(destination.data(), source, destination.size());
  if (destination.size() >= sizeof stamp) {
    std::memcpy(destination.data() + destination.size() - sizeof stamp, &stamp, sizeof stamp);
  }
}

}  // namespace

void fill_random(MutableByteView destination, uint64_t key) {
  copy_and_stamp(destination, kRandomPool.data() + key % kRandomOffsetCount, key);
}

void fill_text(MutableByteView destination, uint64_t key) {
  copy_and_stamp(destination, kTextPool.data() + key % kTextOffsetCount,
                 (key >> 4 & 0x0f0f0f0f0f0f0f0f) + 0x6161616161616161);
}

}  // namespace eagerpipe::traffic
