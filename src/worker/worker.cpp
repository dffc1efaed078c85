#include "worker/worker.h"

#include <algorithm>
#include <cmath>

#include <nlohmann/json.hpp>
#include <spdlog/spdlog.h>

#include "base/error.h"
#include "routing/store_and_forward.h"

namespace eagerpipe {
namespace {

constexpr Duration kMaintenanceInterval = 100ms;
/// Per decision. A move costs a checkpoint and a restore at every stage.
constexpr size_t kMaxMoveCount = 40;
constexpr size_t kMaxDrainMoveCount = 250;
/// A stream with this share of the shard's bytes is an elephant.
constexpr double kHeavyShare = 0.05;
/// With less input waiting, the shard does not count as backpressured.
constexpr size_t kMinBlockedBytes = 1U << 20;
constexpr double kMaxSaturationPenalty = 0.3;
/// A run queue that empties sooner has held only a burst.
constexpr Duration kMinCatchUpTime = 300ms;
/// After this, the recovering streams' backlog counts as load, so that no new streams open until it has drained.
constexpr Duration kMaxCatchUpTime = 30s;
/// An overload makes ingress refuse chunks, which is needless while live streams keep up. Beyond this, the shard is
/// slow.
constexpr double kMaxCatchUpLoad = 2;

size_t find_stage_index(const ShardContext& context) {
  const ClusterMap& map = context.map.get();
  const std::vector<StageSpec>& stages = map.pipelines.back().stages;
  const auto stage = std::ranges::find(stages, map.nodes[context.id.node].role, &StageSpec::role);
  EAGERPIPE_CHECK(stage != stages.end());
  return stage - stages.begin();
}

}  // namespace

Worker::Worker(const ShardContext& context, const WorkerSettings& settings, const RoutingSettings& routing,
               StageCreator create_stage, StageSupervision supervision)
    : context_(context),
      settings_(settings),
      stages_(context.loop, find_stage_index(context), settings.max_sandbox_count, std::move(create_stage),
              std::move(supervision)),
      connect_task_(context.loop, [this] { connect_routes(); }),
      producer_links_(context.transport, Service::kRoute,
                      {.on_channel = [this](auto channel, const auto& /*peer*/) { accept_route(std::move(channel)); },
                       .on_accepted = [this](Link& link) { link.send(report_); },
                       .on_message = [this](MessageType /*type*/,
                                            ByteView body) { shedder_.add_notice(decode<OverloadNotice>(body)); }}),
      scheduler_(context_),
      map_subscription_(context.map, [this] { handle_map(); }),
      maintenance_timer_(context.loop, [this] { run_maintenance(); }) {
  const auto on_available = [this] { connect_task_.schedule(); };
  if (get_stage_index() + 1 < context.map.get().pipelines.back().stages.size()) {
    selector_.emplace(context_, routing, get_stage_index() + 1, on_available,
                      [this](const RouteReset& reset) { report_slow_hop(reset); });
  } else {
    sink_links_.emplace(context_, Service::kRoute, on_available);
  }
  maintenance_timer_.start_periodic(kMaintenanceInterval);
}

void Worker::accept_route(std::unique_ptr<ChannelReceiver> channel) {
  const uint64_t id = next_route_id_++;
  routes_[id] = std::make_unique<WorkerRoute>(*this, id, accept_route_channel(context_, std::move(channel)));
}

std::optional<NodeSelector::Choice> Worker::choose_next_hop(const RouteOpen& route) {
  if (selector_) {
    return selector_->choose_shard(route);
  }
  const ShardId sink = context_.map.get().sink_partitions[route.partition].get_primary();
  Link* link = sink_links_->request_link(sink);
  return link == nullptr ? std::nullopt : std::optional(NodeSelector::Choice{sink, link});
}

void Worker::connect_routes() {
  unconnected_routes_.drain([](WorkerRoute& route) { route.connect_next_hop(); });
}

void Worker::remove(WorkerRoute& route) {
  scheduler_.cancel(route);
  state_bytes_ -= route.get_state_bytes();
  routes_.erase(route.get_id());
  EAGERPIPE_CHECK(!routes_.empty() || (state_bytes_ == 0 && stages_.get_sandbox_count() == 0));
}

void Worker::log_stage_failure(const RouteOpen& route, const RouteReset& reset) {
  ++stage_failure_count_;
  if (context_.loop.get_time() >= next_failure_log_time_) {
    next_failure_log_time_ = context_.loop.get_time() + kMaintenanceInterval;
    spdlog::error("stream {:?} of tenant {:?}, chunk {}, pipeline version {}{}: {:?}", route.stream.name,
                  route.stream.tenant, reset.sequence, route.pipeline_version, reset.is_isolated ? ", isolated" : "",
                  reset.message);
  }
}

std::string Worker::describe_impairment() const {
  const uint32_t version = context_.map.get().pipelines.back().version;
  const std::string error = stages_.get_load_error(version);
  return error.empty() ? "" : fmt::format("cannot create its stage of pipeline version {}: {}", version, error);
}

void Worker::run_maintenance() {
  connect_routes();
  stages_.drop_unused_versions(context_.map.get().pipelines.back().version);
  inspect_routes();
  shed_state();
  report_load();
  shed_load();
}

void Worker::shed_state() {
  const uint64_t limit_bytes = settings_.state_limit_bytes;
  // Without the hysteresis, a stream that has left would return at once.
  is_state_full_ = state_bytes_ > (is_state_full_ ? limit_bytes - limit_bytes / 8 : limit_bytes);
  // The oldest route stays, so that some stream always finishes.
  uint64_t remaining_bytes = state_bytes_;
  for (auto entry = routes_.rbegin(); remaining_bytes > limit_bytes && std::next(entry) != routes_.rend(); ++entry) {
    if (WorkerRoute& route = *entry->second; route.get_state_bytes() > 0) {
      remaining_bytes -= route.get_state_bytes();
      move_request_count_ += route.request_move(true) ? 1 : 0;
    }
  }
}

void Worker::inspect_routes() {
  if (context_.pool.get_used_bytes(Reserve::kInput) < kMinBlockedBytes) {
    return;
  }
  std::map<ShardId, size_t> blocked_bytes;
  for (const auto& [id, route] : routes_) {
    if (const size_t size = route->get_blocked_bytes(); size > 0) {
      blocked_bytes[route->get_next_hop()] += size;
    }
  }
  if (!blocked_bytes.empty()) {
    backpressured_time_ += kMaintenanceInterval;
    reset_blocked_routes(blocked_bytes);
  }
}

void Worker::reset_blocked_routes(const std::map<ShardId, size_t>& blocked_bytes) {
  size_t total_bytes = 0;
  for (const auto& [hop, size] : blocked_bytes) {
    total_bytes += size;
  }
  const auto [hop, hop_bytes] =
      *std::ranges::max_element(blocked_bytes, {}, [](const auto& entry) { return entry.second; });
  const bool has_alternative = !selector_ || selector_->get_candidate_count() > 1;
  const size_t limit_bytes = context_.pool.get_share_bytes(Reserve::kInput) / 2;
  if (!has_alternative || hop_bytes < limit_bytes || hop_bytes < total_bytes / 4 * 3) {
    return;
  }
  const RouteReset reset{.suspect = hop, .message = "node " + context_.map.get().nodes[hop.node].name + " is too slow"};
  size_t remaining_bytes = hop_bytes;
  for (WorkerRoute* route : sort_routes_by_rate()) {
    if (remaining_bytes > limit_bytes / 2 && route->get_next_hop() == hop && route->get_blocked_bytes() > 0) {
      remaining_bytes -= route->get_blocked_bytes();
      route->reset_route(reset);
    }
  }
}

void Worker::report_slow_hop(const RouteReset& reset) {
  for (const auto& [id, route] : routes_) {
    if (route->get_next_hop() == reset.suspect) {
      route->report_upstream(reset);
    }
  }
}

double Worker::measure_load(double utilization) {
  // Turns are fair, so a backlog of a few heavy streams causes no long wait for a turn.
  const double saturation_penalty =
      std::min(get_queueing_penalty(scheduler_.get_live_saturation_time() / 2), kMaxSaturationPenalty);
  const double load = utilization + std::max(get_queueing_penalty(scheduler_.take_queue_delay()), saturation_penalty);
  if (scheduler_.get_saturation_time() < kMinCatchUpTime || scheduler_.get_live_saturation_time() >= kMinCatchUpTime) {
    return load;
  }
  if (scheduler_.get_saturation_time() > kMaxCatchUpTime) {
    return std::max(load, 1.0);
  }
  // Recovering streams take all spare time, so the load is what will remain once they have caught up.
  double offered_byte_rate = 0;
  for (const auto& [id, route] : routes_) {
    offered_byte_rate += route->get_offered_byte_rate(context_.loop.get_time());
  }
  const double byte_rate = std::max(chunk_byte_rate_.get_rate(context_.loop.get_time()), 1.0);
  const double offered_load = offered_byte_rate / byte_rate;
  return offered_load > kMaxCatchUpLoad ? 1 + kMaxSaturationPenalty : std::min(offered_load, 1.0);
}

void Worker::report_load() {
  const double utilization = scheduler_.measure_utilization();
  const double byte_rate = chunk_byte_rate_.get_rate(context_.loop.get_time());
  const LoadReport report{.load = static_cast<float>(measure_load(utilization)),
                          .load_per_byte_rate = utilization > 0.002 && byte_rate > 1
                                                    ? static_cast<float>(utilization / byte_rate)
                                                    : report_.load_per_byte_rate,
                          .stream_count = static_cast<uint32_t>(routes_.size()),
                          .downstream_load = selector_ ? static_cast<float>(selector_->get_pipeline_load()) : 0,
                          .is_full = is_state_full_,
                          .is_downstream_full = selector_ && selector_->is_pipeline_full()};
  constexpr double kMinChange = 0.002;
  if (std::abs(report.load - report_.load) > kMinChange ||
      std::abs(report.downstream_load - report_.downstream_load) > 5 * kMinChange ||
      report.stream_count != report_.stream_count || report.is_full != report_.is_full ||
      report.is_downstream_full != report_.is_downstream_full) {
    report_ = report;
    producer_links_.visit_links([&](Link& link) { link.send(report); });
  }
}

void Worker::handle_map() {
  const std::vector<NodeInfo>& nodes = context_.map.get().nodes;
  shedder_.set_node_count(std::ranges::count_if(nodes, [&](const NodeInfo& node) {
    return node.state == NodeState::kUp && node.role == nodes[context_.id.node].role;
  }));
  connect_task_.schedule();
}

void Worker::shed_load() {
  const bool is_draining = context_.map.get().nodes[context_.id.node].state == NodeState::kDraining;
  const double shed_fraction = shedder_.end_interval(producer_links_.get_link_count(), kMaintenanceInterval);
  if (!is_draining && shed_fraction == 0) {
    return;
  }
  const TimePoint now = context_.loop.get_time();
  const double total_byte_rate = std::max(chunk_byte_rate_.get_rate(now), 1.0);
  double excess_byte_rate = is_draining ? INFINITY : total_byte_rate * shed_fraction;
  const std::vector<WorkerRoute*> routes = sort_routes_by_rate();
  const auto is_new_elephant = [&](const WorkerRoute* route) {
    return route->was_underestimated(now) && route->get_recent_byte_rate(now) > kHeavyShare * total_byte_rate;
  };
  if (std::ranges::any_of(routes, is_new_elephant)) {
    shedder_.exempt_round();
  }
  size_t move_count = 0;
  for (WorkerRoute* route : routes) {
    // The average understates a new elephant, which would then overload the next shard instead of this one.
    const double recent_byte_rate = route->get_recent_byte_rate(now);
    const double byte_rate =
        recent_byte_rate > kHeavyShare * total_byte_rate ? recent_byte_rate : route->get_byte_rate(now);
    const bool is_worth_moving = is_draining || (byte_rate <= excess_byte_rate && byte_rate > excess_byte_rate / 200);
    if (move_count < (is_draining ? kMaxDrainMoveCount : kMaxMoveCount) && is_worth_moving &&
        route->request_move(false)) {
      excess_byte_rate -= byte_rate;
      shedder_.record_move(byte_rate / total_byte_rate);
      ++move_count;
      // The rest is within the measurement's error.
      if (excess_byte_rate < total_byte_rate * 0.005) {
        break;
      }
    }
  }
  move_request_count_ += move_count;
}

std::vector<WorkerRoute*> Worker::sort_routes_by_rate() const {
  std::vector<std::pair<double, WorkerRoute*>> entries;
  entries.reserve(routes_.size());
  for (const auto& [id, route] : routes_) {
    entries.emplace_back(route->get_byte_rate(context_.loop.get_time()), route.get());
  }
  std::ranges::stable_sort(entries, std::greater(), [](const auto& entry) { return entry.first; });
  std::vector<WorkerRoute*> routes(entries.size());
  std::ranges::transform(entries, routes.begin(), [](const auto& entry) { return entry.second; });
  return routes;
}

nlohmann::json Worker::get_status() const {
  std::vector<WorkerRoute*> routes = sort_routes_by_rate();
  routes.resize(std::min<size_t>(routes.size(), 5));
  nlohmann::json heaviest = nlohmann::json::array();
  for (const WorkerRoute* route : routes) {
    heaviest.push_back({{"tenant", route->get_stream().tenant},
                        {"name", route->get_stream().name},
                        {"bytes_per_s", route->get_byte_rate(context_.loop.get_time())}});
  }
  return {{"stream_count", routes_.size()},
          {"input_bytes", scheduler_.get_input_bytes()},
          {"state_bytes", state_bytes_},
          {"isolated_route_count", stages_.get_sandbox_count()},
          {"pipeline_version_count", stages_.get_version_count()},
          {"stage_failure_count", stage_failure_count_},
          {"busy_s", to_seconds(scheduler_.get_busy_time())},
          {"backpressured_s", to_seconds(backpressured_time_)},
          {"load", report_.load},
          {"move_request_count", move_request_count_},
          {"heaviest_streams", heaviest}};
}

nlohmann::json Worker::handle_request(std::string_view name, const nlohmann::json& arguments) {
  if (name == "status") {
    return get_status();
  }
  if (name == "set_cost_factor") {
    scheduler_.set_cost_factor(arguments.at("factor").get<double>());
    return nlohmann::json::object();
  }
  if (name == "trace") {
    nlohmann::json intervals = nlohmann::json::array();
    for (const auto& interval : scheduler_.restart_trace(arguments.value("max_interval_count", size_t{0}))) {
      intervals.push_back({{"name", interval.name},
                           {"sequence", interval.sequence},
                           {"start_ns", interval.start.time_since_epoch().count()},
                           {"end_ns", interval.end.time_since_epoch().count()}});
    }
    return intervals;
  }
  return nullptr;
}

std::unique_ptr<Role> create_worker_role(const ShardContext& context, const WorkerSettings& settings,
                                         const RoutingSettings& routing, StageCreator create_stage,
                                         StageSupervision supervision) {
  return std::make_unique<Worker>(context, settings, routing, std::move(create_stage), std::move(supervision));
}

}  // namespace eagerpipe
