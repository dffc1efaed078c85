#pragma once

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "protocol/route_messages.h"

namespace eagerpipe {

/// Finds a chunk of one stream that makes a stage fail. Every `result_count` is the number of committed results.
class PoisonDetector {
 public:
  /// A route has ended, and its first `stage_count` hops may have got the chunks below sequence `end`.
  void record_forwarded_chunks(size_t stage_count, uint64_t end) {
    forwarded_ends_.resize(std::max(forwarded_ends_.size(), stage_count));
    for (size_t stage = 0; stage < stage_count; ++stage) {
      forwarded_ends_[stage] = std::max(forwarded_ends_[stage], end);
    }
  }

  /// The sink stores the suspects with the route's fence, so they outlive this primary.
  void describe_suspects(RouteOpen& open) const {
    open.suspect_chunks = suspects_;
    open.forwarded_ends = forwarded_ends_;
  }

  void handle_attach(const RouteAttached& attached) {
    suspects_.add(attached.suspect_chunks, attached.committed_count);
    forwarded_ends_.clear();
  }

  void handle_results(uint64_t result_count) {
    failed_sequence_ = failed_sequence_ < result_count ? std::nullopt : failed_sequence_;
  }

  /// `in_flight` are the chunks at the hop that `reset` blames. Returns true if chunk `reset.sequence` is poison.
  bool handle_reset(const RouteReset& reset, const SuspectChunks& in_flight, uint64_t result_count) {
    const bool was_isolated = includes_stage(get_isolated_stage(reset.sequence, result_count), in_flight.stage);
    suspects_.add(in_flight, result_count);
    if (reset.cause != RouteReset::Cause::kStageFailed || reset.sequence < result_count) {
      return false;
    }
    // The route held the chunk until the sink, which has fenced older epochs, confirmed that it is next.
    const bool was_held = std::exchange(failed_sequence_, reset.sequence) == reset.sequence;
    return was_isolated && was_held;
  }

  uint8_t get_isolated_stage(uint64_t sequence, uint64_t result_count) const {
    return sequence >= result_count && sequence < suspects_.end ? suspects_.stage : kNoStage;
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
  SuspectChunks suspects_;
  /// Empty once a route has attached.
  std::vector<uint64_t> forwarded_ends_;
  std::optional<uint64_t> failed_sequence_;
};

}  // namespace eagerpipe
