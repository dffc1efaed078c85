#pragma once

#include <memory>
#include <optional>

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include "routing/node_selector.h"
#include "routing/primary_locator.h"
#include "worker/capacity_estimator.h"
#include "worker/move_planner.h"
#include "worker/turn_scheduler.h"
#include "worker/worker_role.h"

namespace eagerpipe {

/// One shard of a stage node: owns its routes, reports its load, and sheds streams when it has too many.
class Worker final : public Role {
 public:
  Worker(const ShardContext& context, const WorkerSettings& settings, const RoutingSettings& routing,
         StageCreator create_stage, StageSupervision supervision);

  nlohmann::json handle_request(std::string_view name, const nlohmann::json& arguments) override;
  std::string describe_impairment() const override;

  const ShardContext& get_context() const { return context_; }
  size_t get_stage_index() const { return stages_.get_stage_index(); }
  StageHost& get_stages() { return stages_; }
  /// The newest pipeline version whose factory has returned or failed.
  uint32_t get_loaded_version() const { return loaded_version_; }

  std::optional<NodeSelector::Choice> choose_next_hop(const RouteOpen& route);
  void search_successors(const RouteOpen& route, ShardId primary) {
    (route.lanes.is_lane() ? ingress_primaries_ : sink_primaries_).search_successors(primary);
  }
  void follow_redirect(const RouteOpen& route, const PrimaryHint& hint) {
    (route.lanes.is_lane() ? ingress_primaries_ : sink_primaries_).follow_redirect(hint);
  }
  bool is_last_hop(const RouteOpen& route) const { return get_stage_index() + 1 == route.hops.size(); }
  bool has_move_target(ShardId source, double byte_rate) {
    return !selector_ || selector_->has_move_target(source, byte_rate);
  }
  Link* request_ingress_link(ShardId shard) { return ingress_links_.request_link(shard); }
  /// Leads to WorkerRoute::open_missing_channel.
  void wait_for_link(WorkerRoute& route) { unconnected_routes_.push(route); }
  void count_snapshot(size_t byte_count) { snapshot_bytes_ += byte_count; }
  void schedule(WorkerRoute& route) { scheduler_.schedule(route); }
  /// A chunk that had `ingress_bytes` at ingress has given this stage `input_bytes`.
  void record_chunk(uint64_t ingress_bytes, uint64_t input_bytes);
  void change_state_bytes(size_t old_size, size_t new_size) { state_bytes_ += new_size - old_size; }
  /// See MoveRequest::state_fraction.
  float compute_state_fraction(size_t state_bytes) const;
  /// Logs at most one failure per maintenance interval, because one fault may fail every stream.
  void log_stage_failure(const RouteOpen& route, const RouteReset& reset);
  /// Destroys `route`.
  void remove(WorkerRoute& route);

 private:
  void accept_route(std::unique_ptr<ChannelReceiver> channel);
  void connect_routes();
  /// The primary of the route's sink partition, or for a lane that of the merged stream in ingress.
  ShardId get_destination(const RouteOpen& route);
  /// Resets the routes that lead to a replaced sink primary, which may be silent.
  void follow_sink_primaries();
  void run_maintenance();
  /// Creates the stage of a new pipeline version while the routes continue with theirs, and then tells them.
  void load_current_stage();
  void report_slow_hop(const RouteReset& reset);
  std::vector<NodeSelector::RoutedStream> list_streams(ShardId next_hop) const;
  void control_load();
  void measure_demand();
  /// Returns CapacityEstimator::Sample::port_bytes since the previous call.
  uint64_t take_port_bytes();
  void measure_capacity();
  void report_load();
  void shed_load();
  /// Asks the newest streams to leave while the state exceeds its limit.
  void shed_state();
  /// For each route that waits for a child process, asks one of the oldest routes that have one to release it.
  void rotate_sandboxes();
  /// No selector watches the links to the sinks. Only another node of this stage avoids a slow one.
  void leave_slow_sink_paths();
  void measure_backpressure();
  /// Calls `visitor(route, byte_rate)` for each route that has a stream.
  void visit_stream_rates(absl::FunctionRef<void(WorkerRoute&, double)> visitor) const;
  std::vector<WorkerRoute*> sort_routes_by_rate() const;
  nlohmann::json get_status() const;

  ShardContext context_;
  WorkerSettings settings_;
  StageHost stages_;
  uint32_t loaded_version_ = 0;

  Task connect_task_;
  /// The last stage has sink_links_, the others selector_.
  std::optional<NodeSelector> selector_;
  std::optional<LinkCache> sink_links_;
  PrimaryLocator sink_primaries_{context_.loop, context_.transport, context_.map, &ClusterMap::sink_partitions,
                                 [this] { follow_sink_primaries(); }};
  /// For the routes of lanes that end after this stage.
  std::optional<LinkCache> merge_links_;
  PrimaryLocator ingress_primaries_{context_.loop, context_.transport, context_.map, &ClusterMap::ingress_partitions,
                                    [this] { follow_sink_primaries(); }};
  LinkCache ingress_links_{context_, Service::kSnapshot, [this] { connect_task_.schedule(); }};
  AcceptedLinks producer_links_;
  TurnScheduler scheduler_;
  WaitList<WorkerRoute> unconnected_routes_;
  uint64_t next_route_id_ = 0;
  absl::btree_map<uint64_t, std::unique_ptr<WorkerRoute>> routes_;

  LoadReport report_;
  LoadReport sent_report_;
  CapacityEstimator capacity_estimator_;
  StreamMovePlanner move_planner_;
  /// The notices and filler of the current interval.
  std::vector<OverloadNotice> notices_;
  PortStatus measured_port_bytes_;
  uint64_t measured_input_bytes_ = 0;
  size_t route_visit_budget_ = 0;
  /// Decayed sums of the arguments of record_chunk.
  double recent_ingress_bytes_ = 0;
  double recent_input_bytes_ = 0;
  /// The sum over all routes.
  uint64_t state_bytes_ = 0;
  bool is_state_full_ = false;
  uint64_t snapshot_bytes_ = 0;
  uint64_t stage_failure_count_ = 0;
  TimePoint next_failure_log_time_;
  uint64_t move_request_count_ = 0;
  Duration backpressured_time_{};

  MapView::Subscription map_subscription_;
  Timer maintenance_timer_;
};

}  // namespace eagerpipe
