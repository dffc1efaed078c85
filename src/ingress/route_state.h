#pragma once

#include <array>
#include <cstdint>
#include <initializer_list>
#include <string_view>

namespace eagerpipe {

/// The life cycle of a stream's route on its ingress primary.
enum class RouteState : uint8_t {
  /// The stream has no route, and needs none until its next chunk, or a deadline for its next checkpoint.
  kIdle,
  /// An attempt has failed, and the next waits for a deadline.
  kBackoff,
  /// The stream waits for its log entries to commit, or for a recovery slot.
  kQueued,
  /// The route is on its way to the sink.
  kOpening,
  /// The route is attached, and has delivered no new result yet.
  kReplaying,
  kStreaming,
  /// The route begins no further chunk, and ends at a checkpoint.
  kMoving,
  /// The feedback channel has closed. The report that names the cause takes the longer way, back along the route.
  kAwaitingReset,
  /// A poison chunk is being copied into a quarantine entry.
  kQuarantining,
  /// A stage fails in a way that no quarantine avoids. Attempts are rare, and the stream's chunks are refused.
  kFailed,
  /// The sink has committed the last result.
  kFinished,
};

inline std::string_view get_name(RouteState state) {
  constexpr std::array kNames{"idle",   "backoff",        "queued",       "opening", "replaying", "streaming",
                              "moving", "awaiting_reset", "quarantining", "failed",  "finished"};
  return kNames.at(static_cast<size_t>(state));
}

inline bool is_one_of(RouteState state, std::initializer_list<RouteState> states) {
  for (const RouteState candidate : states) {
    if (state == candidate) {
      return true;
    }
  }
  return false;
}

inline bool is_attached(RouteState state) {
  using enum RouteState;
  return is_one_of(state, {kReplaying, kStreaming, kMoving});
}

inline bool has_route(RouteState state) {
  return is_attached(state) || state == RouteState::kOpening || state == RouteState::kAwaitingReset;
}

inline bool may_hold_recovery_slot(RouteState state) {
  using enum RouteState;
  return is_one_of(state, {kQueued, kOpening, kReplaying});
}

inline bool is_legal_transition(RouteState from, RouteState to) {
  using enum RouteState;
  switch (to) {
    case kIdle:
    case kOpening:
      return from == kQueued;
    case kBackoff:
      return from == kQueued || has_route(from);
    case kQueued:
      return from != kFinished;
    case kReplaying:
      return from == kOpening;
    case kStreaming:
      return from == kReplaying || from == kMoving;
    case kMoving:
      return from == kReplaying || from == kStreaming;
    case kAwaitingReset:
      return is_attached(from);
    case kQuarantining:
    case kFailed:
      return has_route(from);
    case kFinished:
      return from == kQueued || has_route(from);
  }
  return false;
}

}  // namespace eagerpipe
