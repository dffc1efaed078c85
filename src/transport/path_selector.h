#pragma once

#include <optional>
#include <span>

#include "transport/path.h"
#include "transport/transport_context.h"

namespace eagerpipe::transport {

/// Chooses the path of each frame of one link by `transport.port_policy`. See journal/multi-port-hashing.md.
class PathSelector {
 public:
  PathSelector(const TransportContext& context, const std::span<Path>& paths) : context_(context), paths_(paths) {}

  void set_remote_loads(const PortLoads& loads) { remote_loads_ = loads; }
  /// The path for a frame of stream `key` when `backlog_bytes` are queued, or null if the frame should wait.
  Path* select_for_data(uint64_t key, size_t backlog_bytes);
  /// A healthy path with a short queue, or null if there is no healthy path.
  Path* select_for_control();
  /// For a control frame: the path of the data frame of stream `key` that follows, if any, so that both share a write.
  Path* select_before_data(std::optional<uint64_t> key, size_t backlog_bytes);
  /// Whether the items of stream `key` may be in a frame on `path`.
  bool may_carry(const Path& path, uint64_t key) const;
  void record_data_frame(Path& path, size_t bytes);
  /// A side that sends no data answers on the connection of the peer's latest data frame, whose state is in cache.
  void record_peer_path(Path& path) { recent_path_ = frame_count_ == 0 ? &path : recent_path_; }

 private:
  /// Rendezvous hashing over the paths with a positive weight.
  template <class Weight>
  Path* select_by_hash(uint64_t key, Weight get_weight) const;
  Path* select_static(uint64_t key) const;
  Path* select_load_adjusted(uint64_t frame_key, size_t backlog_bytes) const;
  Path* find_earliest(size_t bytes) const;
  double predict_finish_seconds(const Path& path, size_t bytes) const;

  const TransportContext& context_;
  const std::span<Path>& paths_;
  PortLoads remote_loads_{};
  uint64_t frame_count_ = 0;
  /// Frames stay on one path for a while, so that they share writes, find its socket in cache and arrive in order.
  Path* recent_path_ = nullptr;
  size_t recent_path_bytes_ = 0;
  size_t next_static_index_ = 0;
};

}  // namespace eagerpipe::transport
