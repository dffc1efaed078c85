#pragma once

#include <array>
#include <deque>
#include <functional>
#include <optional>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/settings.h"
#include "controller/holder_health.h"
#include "controller/link_faults.h"
#include "controller/load_estimator.h"
#include "controller/map_store.h"
#include "controller/membership.h"
#include "controller/partition_balancer.h"
#include "controller/pipeline_versions.h"
#include "routing/routing_settings.h"

namespace eagerpipe {

struct ControllerSettings {
  /// The first map is made when this many nodes, controllers included, have connected. With 0 it is made when no node
  /// has joined for three seconds.
  uint64_t expected_node_count = 0;
  /// The holders of each partition, of which all but two are standbys. With 2, only the controller replaces a failed
  /// holder; more than 3 need more answers in each election. See journal/three-holders.md.
  uint64_t holder_count = 3;

  void visit_settings(SettingVisitor& visitor) {
    visitor.visit("controller.expected_node_count", expected_node_count, 0, kNoNode);
    visitor.visit("controller.holder_count", holder_count, 2, 5);
  }
};

/// The answer to an administrative request. A failure has the body {"error": MESSAGE}.
struct AdminReply {
  ExitCode status = ExitCode::kSuccess;
  nlohmann::json body;
};

/// While it leads, it edits a draft of the map, stores it, and only then sends it to the nodes.
class Controller : private MapStoreHandler {
 public:
  using ReplyHandler = std::function<void(AdminReply)>;

  /// `initial_map` has version 0, no nodes and unassigned partitions. `local_map` is that of the controller's node.
  Controller(EventLoop& loop, Transport& transport, const MapView& local_map, MapStore& store, ClusterMap initial_map,
             const ControllerSettings& settings, const RoutingSettings& routing);

  bool is_leader() const { return phase_ != Phase::kStandby; }
  /// Calls `reply` once the store and a write quorum of nodes have the edits that it depends on, possibly at once.
  void handle_request(std::string_view name, const nlohmann::json& arguments, const PeerIdentity& caller,
                      ReplyHandler reply);
  /// For the heartbeat of the controller's own node. Nothing while it leads, because only the leader reads the lists.
  std::optional<std::vector<HeartbeatId>> list_recent_heartbeats() const {
    return is_leader() ? std::nullopt : std::optional(membership_.get_detector().list_recent_heartbeats());
  }
  /// Tells the nodes that an operator stops this controller.
  void announce_stop() { membership_.announce_stop(); }

 private:
  enum class Phase : uint8_t {
    kStandby,
    /// It leads, and asks the nodes whether the store had the newest map.
    kQuerying,
    /// A node had a newer map than the store. The draft is the newest that has been fetched.
    kRestoring,
    /// It may edit the draft.
    kLeading,
  };

  /// What the leader remembers about ingress or sink.
  struct LogRole {
    std::string_view name;
    std::vector<PartitionInfo> ClusterMap::*partitions;
    HolderHealth health;
    LoadEstimator estimator;
    PartitionBalancer balancer;
    /// The first map version that showed its assignment, or the latest failure, restart or impairment of a node.
    uint64_t failure_version = 0;
    /// The start of the latest period in which repairs are deferred.
    std::optional<Duration> deferral_time;
    /// For RoleView::committed_indexes.
    std::vector<uint64_t> committed_indexes;
  };

  /// What a write quorum must have saved before a reply; nothing if `version` is 0.
  struct RequiredMap {
    uint64_t version = 0;
    uint64_t ballot = 0;
    /// It has a new consumer. A sink primary with an older map deletes the results that only this one has not read.
    bool is_needed_by_sink = false;
  };

  struct PendingReply {
    /// The store must have it.
    uint64_t map_version;
    RequiredMap saved_map;
    Duration deadline;
    nlohmann::json body;
    ReplyHandler reply;
  };

  struct PipelineRequest {
    PipelineProposal proposal;
    ReplyHandler reply;
  };

  void on_elected(const std::vector<Bytes>& updates) override;
  void on_deposed() override;
  void on_stored() override;

  void tick();
  /// Leaves the lead to other controllers while this one is cut off from nodes. Returns whether it is handing over.
  bool update_candidacy();
  /// Advances the ballot, records that the cluster has data, and passes the maps of abandoned branches. Returns whether
  /// it changed the draft.
  bool update_identity();
  bool is_membership_settled() const;
  /// Whether every running ingress and sink process has applied a map that lists it. Until then a new log has a
  /// LossMarker, and a crash would make it look wiped.
  bool have_holders_applied_map() const;
  /// Advances `phase_` to kLeading, and restores the map from the nodes if the store has lost it. Returns whether the
  /// draft can be used.
  bool confirm_history();
  /// Whether the draft may be changed, which ends the way back to an earlier release. Sets `upgrade_refusal_`.
  bool confirm_upgrade();
  void start_query(Phase phase);
  void start_term();
  void end_restore();
  void send_replies();
  void fail_replies();
  void reset_roles();
  bool plan_role(LogRole& role, bool is_move_round);
  RoleView update_role_view(LogRole& role);
  void store_draft();
  StoredUpdate encode_draft();
  /// Throws, or else calls `reply` or keeps it.
  void execute_request(std::string_view name, const nlohmann::json& arguments, const PeerIdentity& caller,
                       const ReplyHandler& reply);
  void propose_pipeline(PipelineSpec pipeline, const ReplyHandler& reply);
  void advance_pipeline_request();
  /// Throws Error (kUnavailable) unless the draft is known to be the cluster's only map.
  void require_established_map() const;
  /// Sends `body` once the store has the edits up to `edit_version_`, and a write quorum has `saved_map`.
  void queue_reply(nlohmann::json body, RequiredMap saved_map, ReplyHandler reply);
  /// Ends the wait for nodes: that of confirm_history, or else that of every partition.
  nlohmann::json force_recovery();
  /// Empty unless a node with data cannot join the draft.
  std::string describe_map_conflict() const;
  nlohmann::json get_status() const;
  std::vector<std::string> list_problems() const;

  EventLoop& loop_;
  MapStore& store_;
  ClusterMap initial_map_;
  ControllerSettings settings_;
  RoutingSettings routing_;
  Membership membership_;
  std::array<LogRole, 2> roles_;
  LinkFaults link_faults_;
  /// From the reports of ingress, for the views of both roles.
  std::set<PartitionId> backlogged_partitions_;
  Duration downstream_overload_end_time_{};
  Phase phase_ = Phase::kStandby;
  Duration query_time_{};
  /// Empty unless confirm_upgrade refuses.
  std::string upgrade_refusal_;
  /// Its version is above that of `stored_map_` if it has changes.
  ClusterMap draft_;
  std::shared_ptr<const ClusterMap> stored_map_;
  /// Null unless a write is in progress.
  std::shared_ptr<const ClusterMap> written_map_;
  /// How many more bytes of deltas may follow the stored snapshot.
  size_t delta_budget_bytes_ = 0;
  size_t stored_delta_count_ = 0;
  /// The first version of this term, and the ballot from which it acknowledges edits.
  uint64_t term_version_ = 0;
  uint64_t term_ballot_ = 0;
  /// When this controller last gave up the lead for one that hears more nodes.
  std::optional<Duration> handover_time_;
  /// The version of the latest edit by a request, or the first of this term, which covers those of earlier terms.
  uint64_t edit_version_ = 0;
  std::deque<PendingReply> pending_replies_;
  std::optional<PipelineRequest> pipeline_request_;
  Duration next_move_time_{};
  size_t move_round_count_ = 0;
  Timer tick_timer_;
};

}  // namespace eagerpipe
