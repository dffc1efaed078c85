#include "worker/worker.h"

#include <algorithm>
#include <cmath>
#include <map>

#include <nlohmann/json.hpp>
#include <spdlog/spdlog.h>

#include "base/error.h"
#include "routing/store_and_forward.h"

namespace eagerpipe {
namespace {

/// With less input waiting, the shard does not count as backpressured.
constexpr size_t kMinBlockedBytes = 1U << 20;
/// A route without a chunk for this time gives up its state while that keeps other streams out.
constexpr Duration kIdleRouteTime = 4s;
/// Without this hysteresis, a stream that has left a full shard would return at once.
constexpr uint64_t kStateLimitPerHysteresis = 8;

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
                                            ByteView body) { notices_.push_back(decode<OverloadNotice>(body)); }}),
      scheduler_(context_),
      map_subscription_(context.map, [this] { connect_task_.schedule(); }),
      maintenance_timer_(context.loop, [this] { run_maintenance(); }) {
  const auto on_available = [this] { connect_task_.schedule(); };
  if (get_stage_index() + 1 < context.map.get().pipelines.back().stages.size()) {
    selector_.emplace(context_, routing, get_stage_index() + 1,
                      NodeSelector::Handlers{.on_available = on_available,
                                             .on_ejected = [this](const RouteReset& reset) { report_slow_hop(reset); },
                                             .list_streams = [this](ShardId shard) { return list_streams(shard); }});
  } else {
    sink_links_.emplace(context_, Service::kRoute, on_available);
    sink_links_->set_fault_handler([this](ShardId shard) { sink_primaries_.search_successors(shard); });
  }
  maintenance_timer_.start_periodic(kLoadControl.interval);
}

void Worker::accept_route(std::unique_ptr<ChannelReceiver> channel) {
  const uint64_t id = next_route_id_++;
  routes_[id] = std::make_unique<WorkerRoute>(*this, id, accept_route_channel(context_, std::move(channel)));
}

std::optional<NodeSelector::Choice> Worker::choose_next_hop(const RouteOpen& route) {
  if (!is_last_hop(route)) {
    return selector_->choose_shard(route);
  }
  if (route.lanes.is_lane() && !merge_links_) {
    merge_links_.emplace(context_, Service::kRoute, [this] { connect_task_.schedule(); });
    merge_links_->set_fault_handler([this](ShardId shard) { ingress_primaries_.search_successors(shard); });
  }
  const ShardId destination = get_destination(route);
  Link* link = (route.lanes.is_lane() ? merge_links_ : sink_links_)->request_link(destination);
  return link == nullptr ? std::nullopt : std::optional(NodeSelector::Choice{destination, link});
}

ShardId Worker::get_destination(const RouteOpen& route) {
  return route.lanes.is_lane()
             ? ingress_primaries_.get_primary(context_.map.get().get_partition(route.stream.tenant, route.stream.name))
             : sink_primaries_.get_primary(route.partition);
}

void Worker::connect_routes() {
  unconnected_routes_.drain([](WorkerRoute& route) { route.open_missing_channel(); });
}

void Worker::follow_sink_primaries() {
  std::vector<WorkerRoute*> misdirected_routes;
  for (const auto& [id, route] : routes_) {
    if (route->get_next_hop().is_valid() && is_last_hop(route->get_open_message()) &&
        route->get_next_hop() != get_destination(route->get_open_message())) {
      misdirected_routes.push_back(route.get());
    }
  }
  for (WorkerRoute* route : misdirected_routes) {
    route->reset_route({.message = "the sink partition has moved"});
  }
  connect_routes();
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
    next_failure_log_time_ = context_.loop.get_time() + kLoadControl.interval;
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
  load_current_stage();
  stages_.drop_unused_versions(context_.map.get().pipelines.back().version);
  measure_backpressure();
  leave_slow_sink_paths();
  shed_state();
  rotate_sandboxes();
  control_load();
}

void Worker::load_current_stage() {
  const PipelineSpec& pipeline = context_.map.get().pipelines.back();
  // A factory that crashes must not end a node whose routes are all isolated.
  const auto is_local = [](const auto& entry) {
    return entry.second->get_next_hop().is_valid() && !entry.second->get_runner().get_processor().is_isolated();
  };
  if (loaded_version_ == pipeline.version) {
    return;
  }
  if (std::ranges::any_of(routes_, is_local)) {
    const std::shared_ptr<StageHost::Version> version = stages_.acquire_version(pipeline);
    if (version->error.empty()) {
      stages_.load_stage(*version, {.timeout_s = pipeline.call_timeout_s});
    }
    if (version->is_loading()) {
      return;
    }
  }
  loaded_version_ = pipeline.version;
  for (const auto& [id, route] : routes_) {
    route->report_loaded_version();
  }
}

float Worker::compute_state_fraction(size_t state_bytes) const {
  return static_cast<float>(state_bytes * kStateLimitPerHysteresis) /
         static_cast<float>(std::max<uint64_t>(settings_.state_limit_bytes, 1));
}

void Worker::shed_state() {
  const uint64_t limit_bytes = settings_.state_limit_bytes;
  const uint64_t resume_bytes = limit_bytes - limit_bytes / kStateLimitPerHysteresis;
  is_state_full_ = state_bytes_ > (is_state_full_ ? resume_bytes : limit_bytes);
  uint64_t remaining_bytes = state_bytes_;
  const auto shed_route = [&](WorkerRoute& route) {
    if (route.get_state_bytes() > 0) {
      remaining_bytes -= route.get_state_bytes();
      move_request_count_ += route.request_move(true) ? 1 : 0;
    }
  };
  if (is_state_full_ && state_bytes_ <= limit_bytes) {
    // Only input ends a stream, so those without any would keep the others out for good.
    for (auto entry = routes_.rbegin(); remaining_bytes > resume_bytes && entry != routes_.rend(); ++entry) {
      if (context_.loop.get_time() - entry->second->get_chunk_time() > kIdleRouteTime) {
        shed_route(*entry->second);
      }
    }
  }
  // The oldest route stays, so that some stream always finishes.
  for (auto entry = routes_.rbegin(); remaining_bytes > limit_bytes && std::next(entry) != routes_.rend(); ++entry) {
    shed_route(*entry->second);
  }
}

void Worker::rotate_sandboxes() {
  if (!stages_.has_sandbox_waiters()) {
    return;
  }
  size_t waiting_count = 0;
  std::vector<WorkerRoute*> holders;
  for (const auto& [id, route] : routes_) {
    if (route->get_next_hop().is_valid() && route->get_runner().get_processor().is_isolated()) {
      const RouteProcessor& processor = route->get_runner().get_processor();
      if (!processor.has_sandbox()) {
        waiting_count += processor.is_waiting() ? 1 : 0;
      } else if (route->get_runner().is_restored()) {
        // Ingress has sent chunks after the restore, and a move finishes them, so every turn makes progress.
        holders.push_back(route.get());
      }
    }
  }
  for (WorkerRoute* route : std::span(holders).first(std::min(waiting_count, holders.size()))) {
    move_request_count_ += route->request_move(false, true) ? 1 : 0;
  }
}

void Worker::leave_slow_sink_paths() {
  if (!sink_links_ || context_.slow_nodes->empty()) {
    return;
  }
  for (const auto& [id, route] : routes_) {
    if (context_.slow_nodes->contains(route->get_next_hop().node)) {
      route->report_upstream(RouteReset{.cause = RouteReset::Cause::kHopSlow,
                                        .suspect = context_.id,
                                        .message = "the path from the last stage to the sink is very slow"});
    }
  }
}

void Worker::measure_backpressure() {
  if (context_.pool.get_used_bytes(Reserve::kInput) >= kMinBlockedBytes &&
      std::ranges::any_of(routes_, [](const auto& entry) { return entry.second->get_blocked_bytes() > 0; })) {
    backpressured_time_ += kLoadControl.interval;
  }
}

void Worker::visit_stream_rates(absl::FunctionRef<void(WorkerRoute&, double)> visitor) const {
  auto prefetched = std::next(routes_.begin(), static_cast<ptrdiff_t>(std::min(kPrefetchGroupSize, routes_.size())));
  for (const auto& [id, route] : routes_) {
    if (prefetched != routes_.end()) {
      (prefetched++)->second->prefetch_for_demand();
    }
    if (route->has_stream()) {
      visitor(*route, route->get_byte_rate(context_.loop.get_time()));
    }
  }
}

std::vector<WorkerRoute*> Worker::sort_routes_by_rate() const {
  std::vector<std::pair<double, WorkerRoute*>> entries;
  entries.reserve(routes_.size());
  visit_stream_rates([&](WorkerRoute& route, double byte_rate) { entries.emplace_back(byte_rate, &route); });
  std::ranges::stable_sort(entries, std::greater(), [](const auto& entry) { return entry.first; });
  std::vector<WorkerRoute*> routes(entries.size());
  std::ranges::transform(entries, routes.begin(), [](const auto& entry) { return entry.second; });
  return routes;
}

nlohmann::json Worker::get_status() const {
  constexpr size_t kHeaviestStreamCount = 5;
  std::multimap<double, const WorkerRoute*, std::greater<>> heaviest_routes;
  size_t stream_count = 0;
  visit_stream_rates([&](const WorkerRoute& route, double byte_rate) {
    if (++stream_count <= kHeaviestStreamCount) {
      heaviest_routes.emplace(byte_rate, &route);
    } else if (const auto lightest = std::prev(heaviest_routes.end()); byte_rate > lightest->first) {
      heaviest_routes.erase(lightest);
      heaviest_routes.emplace(byte_rate, &route);
    }
  });
  nlohmann::json heaviest = nlohmann::json::array();
  for (const auto& [byte_rate, route] : heaviest_routes) {
    heaviest.push_back(
        {{"tenant", route->get_stream().tenant}, {"name", route->get_stream().name}, {"bytes_per_s", byte_rate}});
  }
  return {{"stream_count", stream_count},
          {"input_bytes", scheduler_.get_input_bytes()},
          {"state_bytes", state_bytes_},
          {"snapshot_bytes", snapshot_bytes_},
          {"isolated_route_count", stages_.get_sandbox_count()},
          {"pipeline_version_count", stages_.get_version_count()},
          {"stage_failure_count", stage_failure_count_},
          {"busy_s", to_seconds(scheduler_.get_busy_time())},
          {"backpressured_s", to_seconds(backpressured_time_)},
          {"load", report_.run_queue.capacity > 0 ? report_.demand / report_.run_queue.capacity : 0},
          {"standing_delay_s", report_.run_queue.standing_delay_s},
          {"capacity_bytes_per_s", report_.run_queue.capacity},
          {"next_hops", selector_ ? selector_->describe_peers() : nlohmann::json::array()},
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
