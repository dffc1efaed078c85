#pragma once

#include <cstdlib>

#include "stages/reassembly/time_jump_buffer.h"

namespace eagerpipe {

/// Chooses the packets of other flows whose times the reassembly stage needs to end a flow where the analysis has.
class TimeSampler {
 public:
  /// Returns whether the stage gets the time of this packet, as it does if the packet `is_selected`.
  bool sample_time(int64_t time_ns, bool is_selected) {
    const int64_t step_ns = std::abs(time_ns - time_ns_);
    needed_count_ = step_ns >= TimeJumpBuffer::kMinJumpNs ? kCountAfterJump : needed_count_;
    if (!is_selected && needed_count_ == 0 && step_ns < kMaxStepNs) {
      return false;
    }
    needed_count_ -= needed_count_ > 0 ? 1 : 0;
    time_ns_ = time_ns;
    return true;
  }

 private:
  /// It is far below the stage's timeouts.
  static constexpr int64_t kMaxStepNs = 10'000'000;
  /// The stage follows times that go back after 256 packets.
  static constexpr size_t kCountAfterJump = 512;

  int64_t time_ns_ = 0;
  /// The first packet may follow a jump too.
  size_t needed_count_ = kCountAfterJump;
};

}  // namespace eagerpipe
