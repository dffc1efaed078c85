#pragma once

#include <span>
#include <vector>

#include "transport/path.h"

namespace eagerpipe::transport {

/// Creates the paths between `local_count` and `remote_count` ports. The first max(local_count, remote_count) are the
/// direct paths, which use every port. The rest are cross pairs. With `needs_spare`, a sole pair gets a second path, so
/// that a new connection can be tried while the first stays open.
std::vector<Path> create_paths(size_t local_count, size_t remote_count, bool needs_spare = false);

/// Decides, on the connecting side, which paths of a link have a connection: one while the link is light, the direct
/// paths while it is heavy, all while its ports are unequal, and more while none is healthy.
class PathOpener {
 public:
  PathOpener(std::span<Path> paths, size_t direct_count, size_t first_index, bool is_always_heavy);

  /// Accounts for data in either direction. Returns true if the link has just become heavy.
  bool record_bytes(size_t bytes);
  void mark_heavy() { record_bytes(heavy_bytes_); }
  void request_cross_paths(TimePoint now);
  /// Ends a period in which the link sent `sent_bytes`. Cross pairs open on trial while it `is_unbalanced`, because
  /// they cost throughput unless the two ends have different slow ports. Returns the paths of a failed trial, which the
  /// caller drains. See journal/multi-port-hashing.md.
  std::span<Path> review_cross_paths(TimePoint now, bool is_unbalanced, size_t sent_bytes);
  /// A closed path that should be opened now, or null. While none is healthy, each open one must first have made no
  /// progress for `min_wait_duration`.
  Path* find_path_to_open(TimePoint now, bool is_link_established, Duration min_wait_duration);
  /// A path that the link no longer needs, or null.
  Path* find_path_to_close(TimePoint now);
  /// `best_rate` is that of the link's fastest path, in bytes per second.
  void tick(TimePoint now, double best_rate);

 private:
  static constexpr size_t kMinHeavyBytes = 512U << 10;

  size_t get_needed_count(TimePoint now) const;

  std::span<Path> paths_;
  size_t direct_count_;
  size_t first_index_;
  bool is_always_heavy_;
  bool is_heavy_ = false;
  bool is_period_heavy_ = false;
  size_t heavy_bytes_ = kMinHeavyBytes;
  size_t period_bytes_ = 0;
  size_t tick_bytes_ = 0;
  TimePoint period_end_;
  TimePoint heavy_until_;
  TimePoint cross_until_;
  int remaining_trial_period_count_ = 0;
  /// Sent in the period before the trial.
  size_t direct_bytes_ = 0;
  TimePoint next_trial_time_;
  TimePoint next_reconnect_time_;
};

}  // namespace eagerpipe::transport
