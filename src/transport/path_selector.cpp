#include "transport/path_selector.h"

#include <algorithm>
#include <cmath>

#include "base/hash.h"

namespace eagerpipe::transport {
namespace {

using PortPolicy = TransportSettings::PortPolicy;

/// Frames are hashed again after this many bytes on one path, or sooner if they queue there.
size_t get_run_bytes(const Path& path) {
  constexpr size_t kMinRunBytes = 32U << 10;
  constexpr double kRunSeconds = 2e-3;
  return std::max(kMinRunBytes, static_cast<size_t>(path.estimator.get_rate() * kRunSeconds));
}

/// The latest finish that is not clearly later than `earliest_seconds`.
double add_tolerance(double earliest_seconds) {
  return earliest_seconds * 1.25 + 250e-6;
}

/// Below 1 for a port that carries more than the mean of its shard's ports.
double compute_load_weight(uint8_t load) {
  const double ratio = std::clamp(static_cast<double>(kMeanPortLoad) / std::max<uint8_t>(load, 1), 0.5, 2.0);
  return ratio * ratio * ratio * ratio;
}

}  // namespace

template <class Weight>
Path* PathSelector::select_by_hash(uint64_t key, Weight get_weight) const {
  Path* selected = nullptr;
  double best_score = 0;
  for (size_t i = 0; i < paths_.size(); ++i) {
    if (const double weight = paths_[i].is_healthy() ? get_weight(paths_[i]) : 0; weight > 0) {
      if (const double score = -weight / std::log(hash_to_unit_interval(key, i)); score > best_score) {
        best_score = score;
        selected = &paths_[i];
      }
    }
  }
  return selected;
}

double PathSelector::predict_finish_seconds(const Path& path, size_t bytes) const {
  return path.estimator.predict_finish_seconds(context_.loop.get_time(),
                                               std::min(bytes, path.estimator.get_frame_bytes()));
}

Path* PathSelector::find_earliest(size_t bytes) const {
  Path* earliest = nullptr;
  double earliest_seconds = 0;
  for (Path& path : paths_) {
    if (path.is_healthy()) {
      const double seconds = predict_finish_seconds(path, bytes);
      if (earliest == nullptr || seconds < earliest_seconds) {
        earliest = &path;
        earliest_seconds = seconds;
      }
    }
  }
  return earliest;
}

Path* PathSelector::select_static(uint64_t key) const {
  return select_by_hash(key, [](const Path&) { return 1.0; });
}

Path* PathSelector::select_load_adjusted(uint64_t frame_key, size_t backlog_bytes) const {
  const Path* earliest = find_earliest(backlog_bytes);
  if (earliest == nullptr) {
    return nullptr;
  }
  // With a backlog, every path is needed until the backlog is sent.
  double total_rate = 0;
  for (const Path& path : paths_) {
    total_rate += path.is_healthy() ? path.estimator.get_rate() : 0;
  }
  const double backlog_seconds = earliest->can_take_data() ? 0 : static_cast<double>(backlog_bytes) / total_rate;
  const double limit_seconds = add_tolerance(predict_finish_seconds(*earliest, backlog_bytes) + backlog_seconds);
  const auto is_eligible = [&](const Path& path) {
    return path.can_take_data() && predict_finish_seconds(path, backlog_bytes) <= limit_seconds;
  };
  if (recent_path_ != nullptr && recent_path_bytes_ + backlog_bytes < get_run_bytes(*recent_path_) &&
      is_eligible(*recent_path_)) {
    return recent_path_;
  }
  return select_by_hash(frame_key, [&](const Path& path) {
    return !is_eligible(path)
               ? 0
               : path.estimator.get_rate() * compute_load_weight(context_.send_loads.get_loads()[path.local_port]) *
                     compute_load_weight(remote_loads_[path.remote_port]);
  });
}

Path* PathSelector::select_for_data(uint64_t key, size_t backlog_bytes) {
  const uint64_t frame_key = key + mix_bits(frame_count_);
  Path* path = nullptr;
  switch (context_.settings.port_policy) {
    case PortPolicy::kLoadAdjustedHash:
      return select_load_adjusted(frame_key, backlog_bytes);
    case PortPolicy::kStaticHash:
      // The streams of the other ports need not wait for this one.
      path = select_static(key);
      if (path != nullptr && !path->can_take_data()) {
        path = &paths_[next_static_index_++ % paths_.size()];
      }
      break;
    case PortPolicy::kFrameHash:
      path = select_static(frame_key);
      break;
    case PortPolicy::kLeastQueue:
      for (Path& candidate : paths_) {
        if (candidate.can_take_data() &&
            (path == nullptr || candidate.estimator.get_queued_bytes() < path->estimator.get_queued_bytes())) {
          path = &candidate;
        }
      }
      break;
  }
  return path != nullptr && path->can_take_data() ? path : nullptr;
}

Path* PathSelector::select_for_control() {
  Path* earliest = find_earliest(0);
  if (recent_path_ == nullptr || !recent_path_->is_healthy() || recent_path_->connection->is_blocked() ||
      predict_finish_seconds(*recent_path_, 0) > add_tolerance(predict_finish_seconds(*earliest, 0))) {
    recent_path_ = earliest;
    recent_path_bytes_ = 0;
  }
  return recent_path_;
}

Path* PathSelector::select_before_data(std::optional<uint64_t> key, size_t backlog_bytes) {
  const bool is_adaptive = context_.settings.port_policy == PortPolicy::kLoadAdjustedHash;
  Path* path = key && is_adaptive ? select_for_data(*key, backlog_bytes) : nullptr;
  return path != nullptr ? path : select_for_control();
}

bool PathSelector::may_carry(const Path& path, uint64_t key) const {
  return context_.settings.port_policy != PortPolicy::kStaticHash || select_static(key) == &path;
}

void PathSelector::record_data_frame(Path& path, size_t bytes) {
  const bool is_same_run = &path == recent_path_ && recent_path_bytes_ + bytes < get_run_bytes(path);
  recent_path_bytes_ = (is_same_run ? recent_path_bytes_ : 0) + bytes;
  recent_path_ = &path;
  path.period_bytes += bytes;
  ++frame_count_;
}

}  // namespace eagerpipe::transport
