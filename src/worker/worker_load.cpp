// The methods of Worker that measure and report its load, and move streams to other shards.
#include <algorithm>
#include <cmath>

#include "base/hash.h"
#include "worker/worker.h"

namespace eagerpipe {
namespace {

/// Summing the rates visits every route, so a shard with more routes does it less often (I14).
constexpr size_t kMaxVisitedRoutesPerInterval = 4096;

/// Returns whether producers that still use `previous` would decide differently from `current`.
bool has_changed(const LoadReport& previous, const LoadReport& current) {
  const auto differs = [](double first, double second, double negligible_value) {
    return std::abs(first - second) > std::max({first, second, negligible_value}) * kLoadControl.share_tolerance / 4;
  };
  const double target_s = to_seconds(kLoadControl.target_delay);
  return differs(previous.demand, current.demand, 1) ||
         differs(previous.run_queue.capacity, current.run_queue.capacity, 0) ||
         differs(previous.port_capacity, current.port_capacity, 0) ||
         differs(previous.filler_speed, current.filler_speed, 0) ||
         differs(previous.run_queue.standing_delay_s, current.run_queue.standing_delay_s, target_s) ||
         differs(previous.output_delay_s, current.output_delay_s, target_s) ||
         differs(previous.downstream.standing_delay_s, current.downstream.standing_delay_s, target_s) ||
         differs(previous.downstream.utilization, current.downstream.utilization, 1) ||
         differs(previous.downstream.survivor_utilization, current.downstream.survivor_utilization, 1) ||
         (previous.input_ratio > 0) != (current.input_ratio > 0) || previous.stream_count != current.stream_count ||
         previous.new_stream_count != current.new_stream_count ||
         previous.has_room_for_state != current.has_room_for_state || previous.has_next_hop != current.has_next_hop ||
         differs(previous.input_delay_s, current.input_delay_s, target_s);
}

}  // namespace

void Worker::control_load() {
  const OverloadNotice notice = combine_notices(notices_, producer_links_.get_link_count());
  measure_demand();
  measure_capacity();
  notices_.clear();
  report_load();
  const bool is_draining = context_.map.get().nodes[context_.id.node].state == NodeState::kDraining;
  if (move_planner_.end_interval(is_draining ? OverloadNotice{.excess_fraction = 1, .is_urgent = true} : notice)) {
    shed_load();
  }
}

void Worker::record_chunk(uint64_t ingress_bytes, uint64_t input_bytes) {
  recent_ingress_bytes_ += static_cast<double>(ingress_bytes);
  recent_input_bytes_ += static_cast<double>(input_bytes);
}

void Worker::measure_demand() {
  if (recent_ingress_bytes_ >= 1) {
    report_.input_ratio = static_cast<float>(recent_input_bytes_ / recent_ingress_bytes_);
    const double decay = 1 - to_seconds(kLoadControl.interval) / to_seconds(kLoadControl.averaging_time);
    recent_ingress_bytes_ *= decay;
    recent_input_bytes_ *= decay;
  }
  route_visit_budget_ += kMaxVisitedRoutesPerInterval;
  if (route_visit_budget_ < routes_.size()) {
    return;
  }
  route_visit_budget_ = 0;
  const float input_ratio = report_.input_ratio > 0 ? report_.input_ratio : 1;
  const double min_heavy_rate = report_.demand * kLoadControl.heavy_stream_fraction;
  report_.demand = report_.heavy_demand = 0;
  report_.stream_count = report_.new_stream_count = 0;
  visit_stream_rates([&](const WorkerRoute& /*route*/, double byte_rate) {
    const auto rate = static_cast<float>(byte_rate) * input_ratio;
    report_.demand += rate;
    report_.heavy_demand += rate > min_heavy_rate ? rate : 0;
    ++report_.stream_count;
    report_.new_stream_count += rate == 0 ? 1 : 0;
  });
}

uint64_t Worker::take_port_bytes() {
  PortStatus total;
  for (const PortStatus& port : context_.transport.get_port_statuses()) {
    total.sent_bytes += port.sent_bytes;
    total.received_bytes += port.received_bytes;
  }
  const PortStatus previous = std::exchange(measured_port_bytes_, total);
  const double input_per_output_byte =
      std::min(1.0, static_cast<double>(total.received_bytes) / static_cast<double>(total.sent_bytes + 1));
  return std::max(
      total.received_bytes - previous.received_bytes,
      static_cast<uint64_t>(static_cast<double>(total.sent_bytes - previous.sent_bytes) * input_per_output_byte));
}

void Worker::measure_capacity() {
  const uint64_t input_bytes = scheduler_.get_input_bytes();
  const uint64_t new_bytes = input_bytes - std::exchange(measured_input_bytes_, input_bytes);
  // Input from the shard's own host passes no port, but a port capacity is compared with the whole demand.
  CapacityEstimator::Sample sample{.input_bytes = new_bytes,
                                   .port_bytes = std::max(take_port_bytes(), new_bytes),
                                   .saturation_time = scheduler_.get_live_saturation_time(),
                                   .backlogged_time = scheduler_.take_backlogged_time(),
                                   .notices = notices_,
                                   .producer_count = producer_links_.get_link_count()};
  if (sample.saturation_time >= kLoadControl.interval) {
    for (const auto& [id, route] : routes_) {
      sample.standing_bytes += route->get_ready_live_bytes();
    }
  }
  if (capacity_estimator_.needs_filler()) {
    capacity_estimator_.record_filler(TurnScheduler::kFillerTime, scheduler_.run_filler());
  }
  capacity_estimator_.end_interval(context_.loop.get_time(), sample, report_);
}

void Worker::report_load() {
  report_.producer_count = std::max<uint32_t>(producer_links_.get_link_count(), 1);
  report_.output_delay_s = selector_ ? selector_->get_output_delay_s() : 0;
  report_.downstream = selector_ ? selector_->get_bottleneck() : StageSummary{};
  report_.has_room_for_state = !is_state_full_ && !(selector_ && selector_->is_pipeline_full());
  report_.has_next_hop = !selector_ || selector_->has_reachable_shard();
  if (has_changed(sent_report_, report_)) {
    sent_report_ = report_;
    producer_links_.visit_links([this](Link& link) { link.send(report_); });
  }
}

void Worker::shed_load() {
  const TimePoint now = context_.loop.get_time();
  std::vector<WorkerRoute*> routes = sort_routes_by_rate();
  double total_rate = 1;
  double leaving_rate = 0;
  for (const WorkerRoute* route : routes) {
    total_rate += route->get_byte_rate(now);
    leaving_rate += route->is_leaving(now) ? route->get_byte_rate(now) : 0;
  }
  std::erase_if(routes, [&](const WorkerRoute* route) { return !route->may_move(now); });
  // Among streams of similar rates, the order correlates with the flush phase, and the target would get one burst.
  const uint64_t seed = context_.loop.generate_random();
  std::ranges::sort(routes, std::greater(), [&](const WorkerRoute* route) {
    return route->get_byte_rate(now) * (1 + hash_to_unit_interval(seed, route->get_id()));
  });
  std::vector<double> fractions(routes.size());
  std::ranges::transform(routes, fractions.begin(),
                         [&](const WorkerRoute* route) { return route->get_byte_rate(now) / total_rate; });
  for (const size_t index : move_planner_.select_streams(fractions, leaving_rate / total_rate)) {
    move_request_count_ += routes[index]->request_move(false) ? 1 : 0;
  }
}

void Worker::report_slow_hop(const RouteReset& reset) {
  for (const auto& [id, route] : routes_) {
    if (route->get_next_hop() == reset.suspect) {
      route->report_upstream(reset);
    }
  }
}

std::vector<NodeSelector::RoutedStream> Worker::list_streams(ShardId next_hop) const {
  std::vector<NodeSelector::RoutedStream> streams;
  for (const auto& [id, route] : routes_) {
    if (route->get_next_hop() == next_hop) {
      streams.push_back({route->get_byte_rate(context_.loop.get_time()),
                         [route = route.get(), next_hop] { route->report_upstream(MoveRequest{.shard = next_hop}); }});
    }
  }
  return streams;
}

}  // namespace eagerpipe
