#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "protocol/route_messages.h"

namespace eagerpipe {

/// Decides what follows from the failures of stages on one stream. Only a failure in a child process is evidence
/// against a chunk (I13); anything else isolates the stream, which changes no result.
class PoisonDetector {
 public:
  enum class Action : uint8_t {
    kIsolate,
    kRetry,
    kQuarantine,
    /// No quarantine avoids the failure.
    kFail,
  };

  /// `reset` has cause kStageFailed. The stream's latest checkpoint is at `checkpoint_sequence`.
  Action handle_failure(const RouteReset& reset, uint64_t result_count, uint64_t checkpoint_sequence) {
    const bool is_new_chunk = reset.call == StageCall::kChunk && reset.sequence >= result_count;
    // The route held the chunk until the sink, which has fenced older epochs, confirmed that it is next.
    const bool was_held = is_new_chunk && std::exchange(failed_sequence_, reset.sequence) == reset.sequence;
    if (!reset.is_isolated) {
      return Action::kIsolate;
    }
    if (reset.call == StageCall::kSnapshot) {
      // Each attempt costs a replay from the checkpoint. Doubling the distance keeps their sum linear in the input.
      const uint64_t end = std::max(reset.sequence + 1, checkpoint_sequence + 1);
      min_barrier_sequence_ = end + (end - checkpoint_sequence);
      return Action::kRetry;
    }
    if (!is_new_chunk) {
      return Action::kFail;
    }
    return was_held ? Action::kQuarantine : Action::kRetry;
  }

  /// Holds the chunk at once, so that one failure in a child process decides (P3).
  void handle_suspect_call(const SuspectCallReport& report, uint64_t result_count) {
    if (report.call == StageCall::kChunk && report.sequence >= result_count && !failed_sequence_) {
      failed_sequence_ = report.sequence;
    }
  }

  /// The route had begun `begun_count` chunks. Returns true if the stream has lost a hop of that stage before, and
  /// still lacks a result of that route's chunks. That covers a node that could not report its call, as in an OOM kill.
  bool handle_lost_hop(size_t stage_index, uint64_t begun_count) {
    lost_end_ = std::max(lost_end_, begun_count);
    const StageSet stage = make_stage_set(stage_index);
    return (std::exchange(lost_stages_, lost_stages_ | stage) & stage) != 0;
  }

  void handle_results(uint64_t result_count) {
    failed_sequence_ = failed_sequence_ < result_count ? std::nullopt : failed_sequence_;
    lost_stages_ = result_count >= lost_end_ ? 0 : lost_stages_;
  }

  /// Also follows a change of the pipeline version.
  void handle_checkpoint() { min_barrier_sequence_ = 0; }
  bool has_failing_snapshot() const { return min_barrier_sequence_ != 0; }
  bool permits_barrier(uint64_t sequence) const { return sequence >= min_barrier_sequence_; }

  /// A chunk that made a stage fail waits until it is accepted and next at the sink. Later chunks wait for its
  /// result, because one of them could end the route first, in an earlier stage, every time.
  bool is_held(uint64_t sequence, uint64_t result_count, uint64_t accepted_count) const {
    if (!failed_sequence_ || sequence != *failed_sequence_) {
      return failed_sequence_ && sequence > *failed_sequence_;
    }
    return result_count < sequence || accepted_count <= sequence;
  }

 private:
  std::optional<uint64_t> failed_sequence_;
  /// The routes that lost hops of these stages had begun the chunks below `lost_end_`.
  StageSet lost_stages_ = 0;
  uint64_t lost_end_ = 0;
  uint64_t min_barrier_sequence_ = 0;
};

}  // namespace eagerpipe
