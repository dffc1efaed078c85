#include "transport/path_opener.h"

#include <algorithm>

namespace eagerpipe::transport {
namespace {

constexpr Duration kPeriod = 1s;
/// A link is heavy if it uses this share of a port, but not below kMinHeavyBytes in a period.
constexpr double kHeavyUtilization = 0.01;
/// So many bytes between two ticks are a large chunk, which should use every port.
constexpr size_t kHeavyBurstBytes = 2U << 20;
/// How long extra paths stay open after they were last needed.
constexpr Duration kHoldDuration = 30s;
/// While no path is healthy, another is opened at this interval.
constexpr Duration kReconnectInterval = 120ms;
/// Cross pairs stay if the last period of their trial carries this factor of the period before it.
constexpr double kMinTrialGain = 1.05;
constexpr int kTrialPeriodCount = 2;
constexpr Duration kTrialInterval = 20s;

}  // namespace

std::vector<Path> create_paths(size_t local_count, size_t remote_count, bool needs_spare) {
  std::vector<Path> paths(std::min(local_count * remote_count, kMaxPathCount));
  const size_t direct_count = std::max(local_count, remote_count);
  for (size_t i = 0; i < paths.size(); ++i) {
    const size_t port = i % direct_count;
    const size_t shifted_port = port + i / direct_count;
    paths[i].local_port = local_count < remote_count ? shifted_port % local_count : port;
    paths[i].remote_port = local_count < remote_count ? port : shifted_port % remote_count;
  }
  if (needs_spare && paths.size() == 1) {
    paths.emplace_back();
  }
  return paths;
}

PathOpener::PathOpener(std::span<Path> paths, size_t direct_count, size_t first_index, bool is_always_heavy)
    : paths_(paths), direct_count_(direct_count), first_index_(first_index), is_always_heavy_(is_always_heavy) {}

bool PathOpener::record_bytes(size_t bytes) {
  period_bytes_ += bytes;
  tick_bytes_ += bytes;
  is_period_heavy_ = is_period_heavy_ || period_bytes_ >= heavy_bytes_ || tick_bytes_ >= kHeavyBurstBytes;
  return (is_period_heavy_ || is_always_heavy_) && !std::exchange(is_heavy_, true);
}

void PathOpener::request_cross_paths(TimePoint now) {
  cross_until_ = now + kHoldDuration;
}

std::span<Path> PathOpener::review_cross_paths(TimePoint now, bool is_unbalanced, size_t sent_bytes) {
  const bool has_trial_ended = remaining_trial_period_count_ > 0 && --remaining_trial_period_count_ == 0;
  if (has_trial_ended && static_cast<double>(sent_bytes) < kMinTrialGain * static_cast<double>(direct_bytes_) &&
      std::ranges::all_of(paths_.first(direct_count_), &Path::is_healthy)) {
    cross_until_ = now;
    next_trial_time_ = now + kTrialInterval;
    return paths_.subspan(direct_count_);
  }
  if (is_unbalanced && now >= next_trial_time_) {
    if (now >= cross_until_) {
      direct_bytes_ = sent_bytes;
      remaining_trial_period_count_ = kTrialPeriodCount;
    }
    request_cross_paths(now);
  }
  return {};
}

void PathOpener::tick(TimePoint now, double best_rate) {
  heavy_bytes_ = std::max(kMinHeavyBytes, static_cast<size_t>(best_rate * to_seconds(kPeriod) * kHeavyUtilization));
  tick_bytes_ = 0;
  if (now >= period_end_) {
    period_bytes_ = 0;
    if (std::exchange(is_period_heavy_, false)) {
      heavy_until_ = now + kHoldDuration;
    }
    is_heavy_ = now < heavy_until_ || (is_heavy_ && is_always_heavy_);
    period_end_ = now + kPeriod;
  }
}

size_t PathOpener::get_needed_count(TimePoint now) const {
  // Within a host, a second connection adds no capacity.
  if (std::ranges::any_of(paths_, [](const Path& path) { return path.connection && !path.connection->uses_port(); })) {
    return 0;
  }
  if (now < cross_until_) {
    return paths_.size();
  }
  return is_heavy_ ? direct_count_ : 0;
}

Path* PathOpener::find_path_to_open(TimePoint now, bool is_link_established, Duration min_wait_duration) {
  const auto can_open = [&](const Path& path) { return path.state == Path::State::kClosed && now >= path.retry_time; };
  const auto needed_paths = paths_.first(is_link_established ? get_needed_count(now) : 0);
  if (const auto path = std::ranges::find_if(needed_paths, can_open); path != needed_paths.end()) {
    return &*path;
  }
  const bool is_all_closed =
      std::ranges::all_of(paths_, [](const Path& path) { return path.state == Path::State::kClosed; });
  const auto may_work = [&](const Path& path) {
    return path.is_healthy() || (path.state != Path::State::kClosed && path.wait_duration < min_wait_duration);
  };
  if (std::ranges::any_of(paths_, may_work) || (now < next_reconnect_time_ && !is_all_closed)) {
    return nullptr;
  }
  // If every direct path has refused, nothing listens.
  for (size_t i = 0; i < (is_all_closed ? direct_count_ : paths_.size()); ++i) {
    if (Path& path = paths_[i < direct_count_ ? (first_index_ + i) % direct_count_ : i]; can_open(path)) {
      next_reconnect_time_ = now + kReconnectInterval;
      return &path;
    }
  }
  return nullptr;
}

Path* PathOpener::find_path_to_close(TimePoint now) {
  if (now < next_reconnect_time_ + kHoldDuration || std::ranges::count_if(paths_, &Path::is_healthy) < 2) {
    return nullptr;
  }
  for (size_t i = paths_.size(); i-- > get_needed_count(now);) {
    if (i != first_index_ && paths_[i].is_healthy() && !paths_[i].is_awaiting_answer() &&
        !paths_[i].partial_input_time) {
      return &paths_[i];
    }
  }
  return nullptr;
}

}  // namespace eagerpipe::transport
