#pragma once

#include <map>
#include <memory>
#include <optional>

#include <absl/container/btree_map.h>

#include "routing/node_selector.h"
#include "worker/load_shedder.h"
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

  std::optional<NodeSelector::Choice> choose_next_hop(const RouteOpen& route);
  bool has_move_target(ShardId source, double byte_rate) {
    return !selector_ || selector_->has_move_target(source, byte_rate);
  }
  void wait_for_next_hop(WorkerRoute& route) { unconnected_routes_.push(route); }
  void schedule(WorkerRoute& route) { scheduler_.schedule(route); }
  void count_chunk_bytes(double byte_count) { chunk_byte_rate_.add(byte_count, context_.loop.get_time()); }
  void change_state_bytes(size_t old_size, size_t new_size) { state_bytes_ += new_size - old_size; }
  /// Logs at most one failure per maintenance interval, because one fault may fail every stream.
  void log_stage_failure(const RouteOpen& route, const RouteReset& reset);
  /// Destroys `route`.
  void remove(WorkerRoute& route);

 private:
  void accept_route(std::unique_ptr<ChannelReceiver> channel);
  void connect_routes();
  void run_maintenance();
  void report_slow_hop(const RouteReset& reset);
  double measure_load(double utilization);
  void report_load();
  void handle_map();
  void shed_load();
  /// Asks the newest streams to leave while the state exceeds its limit.
  void shed_state();
  void inspect_routes();
  /// Resets the routes that wait for one next hop, if they fill the input reserve while other hops work (I3).
  void reset_blocked_routes(const std::map<ShardId, size_t>& blocked_bytes);
  std::vector<WorkerRoute*> sort_routes_by_rate() const;
  nlohmann::json get_status() const;

  ShardContext context_;
  WorkerSettings settings_;
  StageHost stages_;

  Task connect_task_;
  /// The last stage has sink_links_, the others selector_.
  std::optional<NodeSelector> selector_;
  std::optional<LinkCache> sink_links_;
  AcceptedLinks producer_links_;
  TurnScheduler scheduler_;
  WaitList<WorkerRoute> unconnected_routes_;
  uint64_t next_route_id_ = 0;
  absl::btree_map<uint64_t, std::unique_ptr<WorkerRoute>> routes_;

  LoadReport report_;
  RateMeter<600> chunk_byte_rate_;
  LoadShedder shedder_;
  /// The sum over all routes.
  uint64_t state_bytes_ = 0;
  bool is_state_full_ = false;
  uint64_t stage_failure_count_ = 0;
  TimePoint next_failure_log_time_;
  uint64_t move_request_count_ = 0;
  Duration backpressured_time_{};

  MapView::Subscription map_subscription_;
  Timer maintenance_timer_;
};

}  // namespace eagerpipe
