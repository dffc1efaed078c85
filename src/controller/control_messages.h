// Service::kControl. Every node keeps a link to every controller and sends all of them its heartbeats, so a new leader
// knows at once who is alive. The leader answers with map updates (kMapUpdateType).
#pragma once

#include <map>
#include <optional>
#include <vector>

#include <cereal/types/map.hpp>
#include <cereal/types/optional.hpp>

#include "base/load_control.h"
#include "controller/map_identity.h"
#include "replication/log_report.h"
#include "routing/cluster_map.h"
#include "routing/role.h"
#include "transport/link.h"

namespace eagerpipe {

inline constexpr Duration kHeartbeatInterval = kLoadControl.heartbeat_interval;

/// Of all messages between nodes. Raise it, and say so in the changelog, when a node of the previous release would
/// misread one. Clients depend only on the transport's version.
inline constexpr uint16_t kNodeProtocolVersion = 4;

/// From the node, first. Fields are only appended, so that a node of any release learns why it is refused.
struct NodeHello {
  static constexpr uint8_t kType = 1;

  uint64_t cluster_id = 0;
  uint64_t map_version = 0;
  NodeInfo node;
  uint16_t protocol_version = kNodeProtocolVersion;
  /// Of the map of `map_version`.
  MapIdentity map_identity;
  /// A map has listed this process.
  bool was_listed = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(cluster_id, map_version, node, protocol_version);
    serialize_appended(archive, map_identity, was_listed);
    serialize_appended(archive, node.host, node.disk_loss_time_s);
  }
};

struct HeartbeatId {
  uint64_t incarnation = 0;
  /// Heartbeat::time_ns, which orders the heartbeats of a process.
  uint64_t sequence = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(incarnation, sequence);
  }
};

/// From the node, in fragments: periodically, and after each map update if it has a log.
struct Heartbeat {
  static constexpr uint8_t kType = 3;

  /// Every shard had this map when it made its report.
  uint64_t map_version = 0;
  bool is_drain_requested = false;
  /// One per shard; none for a role without a log.
  std::vector<LogReport> reports;
  /// One per shard of an ingress node. They are empty while the map has a single pipeline version.
  std::vector<PipelineUsage> pipeline_usages;
  /// Why a stage node cannot run the current pipeline version, as a predicate that follows its name; usually empty.
  std::string stage_error;
  /// By the node's monotonic clock.
  int64_t time_ns = 0;
  /// Of the node's newest map, if it has changed since the previous heartbeat.
  std::optional<MapIdentity> map_identity;
  /// From a standby controller: the latest of each node that it hears, except controllers.
  std::optional<std::vector<HeartbeatId>> received_heartbeats;
  /// The union of the shards' ShardContext::unreachable_nodes, and that of their slow_nodes.
  std::vector<NodeId> unreachable_nodes;
  std::vector<NodeId> slow_nodes;
  /// One per shard, like `reports`.
  std::vector<TenantReport> tenant_reports;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(map_version, is_drain_requested, reports, pipeline_usages, stage_error, time_ns, map_identity,
            received_heartbeats, unreachable_nodes, slow_nodes, tenant_reports);
  }
};

/// The leader's answer to a heartbeat, after every map that it has published. Its field is Heartbeat::time_ns.
inline constexpr MessageType kLeaderIsAliveType = 4;

/// From a leader whose store has lost the map. It has no fields. The node answers with a snapshot (kMapUpdateType).
inline constexpr MessageType kRequestMapType = 5;

/// From a new leader. It has no fields. The node answers with MapVersionAnswer.
inline constexpr MessageType kQueryMapVersionType = 8;

struct MapVersionAnswer {
  static constexpr uint8_t kType = 9;

  MapIdentity identity;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(identity);
  }
};

/// From a node with a log: after NodeHello, and whenever SavedMap::get_written_identity changes.
struct MapSaved {
  static constexpr uint8_t kType = 10;

  MapIdentity identity;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(identity);
  }
};

/// From the leader to a stage node, in fragments: tries to create a stage of a version that is not yet in the map.
struct ValidateStage {
  static constexpr uint8_t kType = 11;

  uint64_t id = 0;
  /// A snapshot of a map with only that version, whose other stages are empty. Like the map itself it is compressed, so
  /// kMaxStoredMapBytes keeps it within a link's queue of control messages.
  Bytes pipeline_map;
  uint32_t stage_index = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(id, pipeline_map, stage_index);
  }
};

struct StageValidationResult {
  static constexpr uint8_t kType = 12;

  uint64_t id = 0;
  /// Empty if the node has created the stage.
  std::string error;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(id, error);
  }
};

/// From the leader, to a node that has a map of another lineage and no data. It has no fields. Unless the node has data
/// by then, it deletes its map and its empty log, and restarts.
inline constexpr MessageType kDiscardMapType = 13;

/// From a controller that an operator stops. It has no fields.
inline constexpr MessageType kControllerIsStoppingType = 14;

/// From a controller, in answer to NodeHello: another process has taken this one's name in the map. It has no fields.
/// The process connects to no controller again, so that its outdated disk never displaces its replacement.
inline constexpr MessageType kProcessIsReplacedType = 15;

/// From a node whose log an earlier release has written, in fragments: directly after NodeHello, until a map lists it.
struct OpenStreams {
  static constexpr uint8_t kType = 16;

  /// By stream identifier: the chunks before the checkpoint in an ingress log, and the results that a sink has deleted.
  std::map<uint64_t, uint64_t> checkpoint_counts;
  std::map<uint64_t, uint64_t> deleted_counts;

  /// Both counts only grow, so the later copy of a partition has the higher ones.
  void merge_counts(const OpenStreams& other) {
    for (const auto counts : {&OpenStreams::checkpoint_counts, &OpenStreams::deleted_counts}) {
      for (const auto& [stream_id, count] : other.*counts) {
        (this->*counts)[stream_id] = std::max((this->*counts)[stream_id], count);
      }
    }
  }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(checkpoint_counts, deleted_counts);
  }
};

}  // namespace eagerpipe
