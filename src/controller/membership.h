#pragma once

#include <functional>
#include <list>
#include <map>
#include <optional>
#include <string>

#include "controller/failure_detector.h"
#include "controller/map_exchange.h"
#include "controller/quota_allocator.h"
#include "routing/map_view.h"
#include "transport/transport.h"

namespace eagerpipe {

/// A controller's links to the nodes, and the members that they have admitted. It runs whether or not the controller
/// leads.
class Membership {
 public:
  /// If no node has joined for this long, probably all that run have.
  static constexpr Duration kSettlingTime = 3s;

  /// `local_map` is the map of the controller's own node. `on_map_saved` is called after each MapSaved.
  Membership(EventLoop& loop, Transport& transport, const MapView& local_map, uint64_t cluster_id,
             std::function<void()> on_map_saved);
  ~Membership();

  /// Call it every FailureDetector::kTickInterval.
  void advance_time();
  Duration get_time() const { return detector_.get_time(); }
  const FailureDetector& get_detector() const { return detector_; }
  MapExchange& get_maps() { return maps_; }
  const MapExchange& get_maps() const { return maps_; }

  /// Adds the nodes that have joined to `map`, and updates states and incarnations. Returns whether it changed any.
  /// Unless `is_mass_failure_confirmed`, the silence of most nodes of a role is believed only after a long time.
  bool update_nodes(ClusterMap& map, bool is_mass_failure_confirmed = false) const;
  /// Null unless this incarnation of `node` has connected.
  const Member* find_member(const NodeInfo& node) const;
  /// Standbys that miss nodes, and processes that are refused because their name is in use.
  std::vector<std::string> list_problems(const ClusterMap& map) const;
  /// Of the nodes of `role` that can join `map`, whether or not it lists them.
  size_t count_connected_nodes(std::string_view role, const ClusterMap& map) const;
  std::vector<uint64_t> list_failed_controllers() const { return detector_.list_failed_controllers(local_map_.get()); }
  size_t get_member_count() const { return members_.size(); }
  /// Time since a name was last heard of for the first time.
  Duration get_time_since_join() const { return get_time() - last_join_time_; }

  /// Sends `request`, an encoded ValidateStage with that `id`, unless the node has no link or got it on this link.
  void request_validation(const NodeInfo& node, uint64_t id, ByteView request);
  OpenStreams merge_open_streams() const;
  /// The connected nodes with data that cannot join `map`.
  std::vector<const NodeInfo*> list_conflicting_nodes(const ClusterMap& map) const;
  void announce_stop();

 private:
  friend class MemberSession;

  bool is_replaced(const NodeHello& hello) const;
  bool is_heard(const Member& member) const;
  Member& admit(const NodeHello& hello);
  bool update_node_state(NodeInfo& node, const ClusterMap& map, bool is_mass_failure_confirmed) const;

  EventLoop& loop_;
  Transport& transport_;
  const MapView& local_map_;
  uint64_t cluster_id_;
  std::function<void()> on_map_saved_;
  Duration last_join_time_{};
  std::map<std::string, Member> members_;
  FailureDetector detector_;
  QuotaAllocator quota_allocator_;
  std::list<MemberSession> sessions_;
  MapExchange maps_{sessions_};
};

}  // namespace eagerpipe
