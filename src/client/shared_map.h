#pragma once

#include <exception>
#include <memory>
#include <mutex>
#include <utility>

#include "routing/cluster_map.h"

namespace eagerpipe {

/// Passes what one connection learns from its map source to the connections of other threads. A slow link then carries
/// each update once.
class SharedMap {
 public:
  struct State {
    std::shared_ptr<const ClusterMap> map;
    bool is_cluster_empty = false;
    std::exception_ptr failure;
  };

  explicit SharedMap(std::shared_ptr<const ClusterMap> map) { state_.map = std::move(map); }

  State get_state() const {
    const std::scoped_lock lock(mutex_);
    return state_;
  }
  void set_state(State state) {
    const std::scoped_lock lock(mutex_);
    state_ = std::move(state);
  }

 private:
  mutable std::mutex mutex_;
  State state_;
};

}  // namespace eagerpipe
