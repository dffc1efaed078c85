#include "stages/reassembly/tcp_direction.h"

#include <algorithm>
#include <cstdlib>

namespace eagerpipe {

void PositionClaim::record_position(int64_t distance, Evidence evidence, PositionClaim& other) {
  distance = std::clamp<int64_t>(distance, 0, UINT32_MAX);
  const int64_t change = distance - lead_bytes;
  const bool is_far = std::abs(change) > kMaxSequenceDistance;
  if (change == 0 || (change == -1 && evidence != Evidence::kConclusive)) {  // A keep-alive is one byte early.
    is_disputed = 0;
    return;
  }
  if (change < 0 && evidence != Evidence::kConclusive && !(is_far && is_doubtful != 0)) {
    if (evidence == Evidence::kWeak && !is_far) {
      return;
    }
    if (is_disputed == 0) {
      is_disputed = 1;
      return;
    }
  }
  const bool is_agreed = std::abs(distance - other.lead_bytes) <= kMaxSequenceDistance;
  lead_bytes = distance;
  is_doubtful = is_far && distance > kMaxSequenceDistance && !is_agreed ? 1 : 0;
  is_disputed = 0;
  if (is_agreed) {
    other.is_doubtful = 0;
  }
}

}  // namespace eagerpipe
