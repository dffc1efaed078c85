#pragma once

#include <optional>
#include <utility>

#include "protocol/route_messages.h"

namespace eagerpipe {

/// Finds a chunk of one stream that makes a stage fail. Every `result_count` is the number of committed results.
class PoisonDetector {
 public:
  StageSet get_isolated_stages() const { return isolated_stages_; }

  void handle_results(uint64_t result_count) {
    failed_sequence_ = failed_sequence_ < result_count ? std::nullopt : failed_sequence_;
  }

  /// Returns true if chunk `reset.sequence` is poison.
  bool handle_failure(const RouteReset& reset, size_t stage_index, uint64_t result_count) {
    isolated_stages_ |= make_stage_set(stage_index);
    if (reset.call != StageCall::kChunk || reset.sequence < result_count) {
      return false;
    }
    // The route held the chunk until the sink, which has fenced older epochs, confirmed that it is next.
    const bool was_held = std::exchange(failed_sequence_, reset.sequence) == reset.sequence;
    return reset.is_isolated && was_held;
  }

  /// A chunk that made a stage fail waits until it is accepted and next at the sink. Later chunks wait for its
  /// result, because one of them could end the route first, in an earlier stage, every time.
  bool is_held(uint64_t sequence, uint64_t result_count, uint64_t accepted_count) const {
    if (!failed_sequence_ || sequence != *failed_sequence_) {
      return failed_sequence_ && sequence > *failed_sequence_;
    }
    return result_count < sequence || accepted_count <= sequence;
  }

 private:
  StageSet isolated_stages_ = 0;
  std::optional<uint64_t> failed_sequence_;
};

}  // namespace eagerpipe
