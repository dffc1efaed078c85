#pragma once

#include <functional>
#include <list>
#include <map>
#include <optional>
#include <string>

#include "controller/control_messages.h"
#include "controller/exclusion.h"
#include "routing/map_transfer.h"
#include "routing/map_view.h"
#include "transport/transport.h"

namespace eagerpipe {

/// A controller's links to the nodes, and its failure detector. It runs whether or not the controller leads.
///
/// Silence is measured in observed time, which advances only while this controller's event loop keeps up. A controller
/// that was paused or starved therefore blames no node for it.
class Membership {
 public:
  static constexpr Duration kTickInterval = 50ms;
  /// The upper bound of get_failure_timeout.
  static constexpr Duration kFailureTimeout = kLoadControl.holder_stall_delay;
  /// If no node has joined for this long, probably all that run have.
  static constexpr Duration kSettlingTime = 3s;

  class Session;

  /// The latest process that has connected under a name.
  struct Member {
    NodeInfo node;
    Heartbeat heartbeat;
    /// The latest answer to request_validation.
    StageValidationResult validation;
    /// Its answer to the latest query_map_versions.
    std::optional<uint64_t> queried_map_version;
    /// Of its latest MapSaved.
    uint64_t saved_map_version = 0;
    Duration last_heard_time{};
    /// The decaying maximum of its heartbeats' delays. It starts high, because a process that starts is busy.
    Duration peak_heartbeat_delay = kHeartbeatInterval * 2;
    /// Its link closed and a new connection failed, so the process is gone.
    bool has_exited = false;
    /// Null without a link.
    Session* session = nullptr;
  };

  /// `local_map` is the map of the controller's own node. `on_map_saved` is called after each MapSaved.
  Membership(EventLoop& loop, Transport& transport, const MapView& local_map, uint64_t cluster_id,
             std::function<void()> on_map_saved);
  ~Membership();

  /// Call it every kTickInterval.
  void advance_time();
  Duration get_time() const { return observed_time_; }

  /// Adds the nodes that have joined to `map`, and updates states and incarnations. Returns whether it changed any.
  bool update_nodes(ClusterMap& map) const;
  /// Null unless this incarnation of `node` has connected.
  const Member* find_member(const NodeInfo& node) const;
  /// For how long the next heartbeat has been overdue.
  Duration get_heartbeat_delay(const Member& member) const;
  /// Most nodes went silent together, so probably this controller is cut off.
  bool is_isolated() const;
  /// Their incarnations.
  std::vector<uint64_t> list_failed_controllers() const;
  size_t get_member_count() const { return members_.size(); }
  /// Time since a name was last heard of for the first time.
  Duration get_time_since_join() const { return observed_time_ - last_join_time_; }

  /// No answer comes without a link.
  PendingProbe start_probe(const NodeInfo& node, uint16_t shard_index, ProbeRequest request);
  /// Sends `request`, an encoded ValidateStage with that `id`, unless the node has no link or got it on this link.
  void request_validation(const NodeInfo& node, uint64_t id, ByteView request);
  /// Starts to send `map` to the nodes as their leader, or stops if it is null.
  void publish(std::shared_ptr<const ClusterMap> map);
  /// Asks every node for its map's version, also those that connect later, and forgets the earlier answers. A
  /// heartbeat would not do, because it may have been sent before the previous leader's last map.
  void query_map_versions();
  /// The answer of the node that is named `name`, if it has arrived.
  std::optional<uint64_t> find_queried_map_version(const std::string& name) const;
  /// The highest version that a connected node has.
  uint64_t get_highest_map_version() const;
  /// Returns a node's map of that version once it has arrived; until then asks for it and returns null.
  std::shared_ptr<const ClusterMap> fetch_highest_map();

 private:
  Member& admit(const NodeHello& hello);
  /// To the nodes that have no map.
  void send_first_maps();
  Duration get_silence(const NodeInfo& node) const;
  Duration get_failure_timeout(const Member* member) const;
  bool update_node_state(NodeInfo& node, const ClusterMap& map) const;
  bool is_mass_failure(const std::string& role, const ClusterMap& map) const;

  EventLoop& loop_;
  Transport& transport_;
  const MapView& local_map_;
  uint64_t cluster_id_;
  std::function<void()> on_map_saved_;
  TimePoint last_tick_time_;
  Duration observed_time_{};
  Duration last_join_time_{};
  std::map<std::string, Member> members_;
  std::list<Session> sessions_;
  std::map<uint32_t, PendingProbe::weak_type> probes_;
  uint32_t next_probe_id_ = 0;
  /// As of the last tick.
  bool are_most_nodes_late_ = false;
  bool is_leader_ = false;
  MapSender sender_{kNodeAudience};
  std::shared_ptr<const ClusterMap> fetched_map_;
};

}  // namespace eagerpipe
