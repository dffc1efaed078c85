#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "controller/role_view.h"

namespace eagerpipe {

ResourceLoad sum_shard_loads(const NodeObservation& observation, ResourceLoad LogReport::*resource);

/// Finds a node of one role whose disk or ports delay its streams at a fraction of the rate that this node, or its
/// peers, have reached. A node that is less slow is found later, by its peers' lack of a backlog. A node that merely
/// has more load than its peers runs at that full rate, and an overload delays most nodes, so neither is reported. See
/// journal/slow-holders.md.
class SlowNodeDetector {
 public:
  struct SlowNode {
    NodeId node = kNoNode;
    ResourceLoad LogReport::*resource = &LogReport::disk_load;
    /// The rate of `resource` that shows a change. At its present one, the node would soon have a backlog again.
    uint64_t recovered_bytes_per_s = 0;
    std::string reason;
    /// The other end of the only link that was measured, which may be the slow one instead.
    NodeId other_suspect = kNoNode;

    template <class Archive>
    void serialize(Archive& archive) {
      bool is_disk = resource == &LogReport::disk_load;
      archive(node, is_disk, recovered_bytes_per_s, other_suspect);
      resource = is_disk ? &LogReport::disk_load : &LogReport::port_load;
    }
  };

  struct Bottleneck {
    NodeId node = kNoNode;
    ResourceLoad load;
    uint64_t expected_bytes_per_s = 0;
  };

  /// Reads the reports in `view`.
  std::optional<SlowNode> find_slow_node(const RoleView& view, Duration now);
  /// Call it when a node loses its partitions. A backlog must then last anew, because that node may have caused it.
  void restart_backlogs() {
    disks_.restart_backlogs();
    ports_.restart_backlogs();
  }

 private:
  /// The disks, or the ports, of the role.
  class Resource {
   public:
    explicit Resource(ResourceLoad LogReport::*load) : load_(load) {}

    /// Returns the load of each eligible node, with its own peak as the expected rate. It forgets the other nodes.
    std::vector<Bottleneck> record_loads(const RoleView& view);
    /// The slowest of the nodes whose backlog has lasted, at a throughput far below the expected rate.
    std::optional<Bottleneck> find_bottleneck(std::vector<Bottleneck> candidates, Duration now);
    /// The only node whose backlog has lasted, if it carries no more than its peers and they can take its load.
    std::optional<Bottleneck> find_straggler(const RoleView& view, std::vector<Bottleneck> candidates,
                                             Duration interval);
    void restart_backlogs();

   private:
    struct NodeHistory {
      uint64_t peak_bytes_per_s = 0;
      std::optional<Duration> backlog_start_time;
      /// The time with a backlog less the time without one, so that an intermittent one counts.
      Duration net_backlog_duration{};
    };

    ResourceLoad LogReport::*load_;
    std::map<NodeId, NodeHistory> histories_;
  };

  Duration last_update_time_{};
  Resource disks_{&LogReport::disk_load};
  Resource ports_{&LogReport::port_load};
};

}  // namespace eagerpipe
