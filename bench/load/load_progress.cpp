#include "bench/load/load_progress.h"

#include <sys/mman.h>

namespace eagerpipe::bench {

DeliveryCounters::DeliveryCounters(size_t stream_count)
    : byte_count_((stream_count + 1) * sizeof(uint32_t)),
      counts_(static_cast<uint32_t*>(
          mmap(nullptr, byte_count_, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0))) {
  if (counts_ == MAP_FAILED) {
    throw std::bad_alloc();
  }
}

DeliveryCounters::~DeliveryCounters() {
  munmap(counts_, byte_count_);
}

}  // namespace eagerpipe::bench
