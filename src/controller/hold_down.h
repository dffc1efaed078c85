#pragma once

#include <map>
#include <vector>

#include <cereal/types/chrono.hpp>
#include <cereal/types/map.hpp>

#include "base/time.h"
#include "controller/role_view.h"

namespace eagerpipe {

/// A fault that recurs within this time after its exclusion is the same one.
inline constexpr Duration kMaxExclusionDuration = 160s;

/// How long a node gets no partitions after a fault. `previous` is zero unless the fault has recurred.
Duration extend_exclusion(Duration previous);

/// Keeps a node of one role that may be flapping without partitions until it has stayed up. It holds a node only while
/// all others are eligible, so the node is a spare and does not count as failed.
class HoldDown {
 public:
  /// Sets `is_held_down` in `view`. Returns the nodes whose hold-down ends now.
  std::vector<NodeId> update(RoleView& view, Duration now);

  template <class Archive>
  void serialize(Archive& archive) {
    archive(histories_);
  }

 private:
  struct History {
    uint64_t incarnation = 0;
    Duration return_time{};
    Duration duration{};
    bool has_recurred = false;
    bool is_down = false;
    bool is_held_down = false;

    template <class Archive>
    void serialize(Archive& archive) {
      archive(incarnation, return_time, duration, has_recurred, is_down, is_held_down);
    }
  };

  std::map<NodeId, History> histories_;
};

}  // namespace eagerpipe
