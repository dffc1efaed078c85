// The methods with which FlowTracker ends flows: by their timers, at the state limit, and with the stream.
#include <algorithm>
#include <functional>

#include "stages/reassembly/flow_eviction.h"
#include "stages/reassembly/flow_tracker.h"

namespace eagerpipe {

void FlowTracker::remove_flow(std::unique_ptr<Flow> flow, FlowEndReason reason) {
  if (snapshot_ != nullptr) [[unlikely]] {
    preserve_flow(*flow);
  }
  if (flow->has_held_segments()) [[unlikely]] {
    release_held_segments(*flow);
  }
  if (flow->has_waiting_segments()) [[unlikely]] {
    change_flow(*flow, [&] { resolve_waiting_segments(*flow); });
  }
  extension_bytes_ -= flow->get_extension_bytes();
  flows_.erase(*flow);
  emit_flow_end(*flow, reason);
  free_indexes_.push_back(flow->index);
  if (timers_.empty()) {  // An idle stream keeps nothing of its busiest time.
    unanswered_count_ = 0;
    flows_ = decltype(flows_)();
    timers_ = std::vector<Timer>();
    free_indexes_ = std::vector<uint32_t>();
  }
}

void FlowTracker::evict_flows() {
  constexpr size_t kPrefetchDistance = 8;
  size_t finished_count = 0;
  std::vector<std::pair<EvictionRank, uint32_t>> ranks;
  ranks.reserve(timers_.size());
  for (uint32_t index = 0; index < timers_.size(); ++index) {
    prefetch_eviction_rank(*timers_[std::min(index + kPrefetchDistance, timers_.size() - 1)].flow);
    const Flow& flow = *timers_[index].flow;
    const bool is_among_newest = started_flow_count_ - flow.serial_number <= timers_.size() / 8;
    ranks.emplace_back(get_eviction_rank(flow, context_.get_clock_ns(), is_among_newest), index);
    finished_count += std::get<EvictionCost>(ranks.back().first) == EvictionCost::kFinished ? 1 : 0;
  }
  // One scan of all flows frees a share of them, so it costs a constant time for each.
  const size_t evicted_count = std::clamp(finished_count, timers_.size() / 32 + 1, timers_.size() / 8 + 1);
  const std::span victims = std::span(ranks).first(evicted_count);
  std::ranges::nth_element(ranks, ranks.begin() + static_cast<ptrdiff_t>(evicted_count - 1));
  std::ranges::sort(victims);
  std::vector<std::unique_ptr<Flow>> flows;
  for (const auto& [rank, index] : victims) {
    flows.push_back(std::move(timers_[index].flow));
  }
  const auto kept_end = std::remove_if(timers_.begin(), timers_.end(), [](const Timer& timer) { return !timer.flow; });
  std::make_heap(timers_.begin(), kept_end, std::greater());
  context_.count_anomaly(Anomaly::kFlowEvicted, evicted_count);
  for (size_t index = 0; index < flows.size(); ++index) {
    prefetch_flow(*flows[std::min(index + kPrefetchDistance, flows.size() - 1)]);
    flows_.prefetch(*flows[std::min(index + kPrefetchDistance / 2, flows.size() - 1)]);
    timers_.pop_back();  // One at a time, because the free indexes are derived from the number of timers.
    remove_flow(std::move(flows[index]), FlowEndReason::kForced);
  }
}

bool FlowTracker::shut_down_flow() {
  if (flood_ != nullptr) {
    expire_waiting_packets(true);
  }
  if (timers_.empty()) {
    return false;
  }
  remove_flow(pop_timer(), FlowEndReason::kShutdown);
  return true;
}

uint64_t FlowTracker::get_deadline_ns(const Flow& flow) const {
  const ReassemblySettings& settings = context_.get_settings();
  if (flow.key.get_protocol() != kTcp) {
    return flow.last_packet_clock_ns + settings.other_timeout_ns;
  }
  return flow.last_packet_clock_ns +
         (flow.is_closed() ? std::min(kClosedTimeoutNs, settings.tcp_timeout_ns) : settings.tcp_timeout_ns);
}

void FlowTracker::set_timer(std::unique_ptr<Flow> flow) {
  const uint64_t clock_ns = std::min(get_deadline_ns(*flow), context_.get_clock_ns() + kClosedTimeoutNs);
  timers_.push_back({clock_ns, timer_count_++, std::move(flow)});
  std::push_heap(timers_.begin(), timers_.end(), std::greater());
}

std::unique_ptr<Flow> FlowTracker::pop_timer() {
  std::pop_heap(timers_.begin(), timers_.end(), std::greater());
  std::unique_ptr<Flow> flow = std::move(timers_.back().flow);
  timers_.pop_back();
  // Timers fire in runs. The next flow was prefetched by the previous call, and one of its children follows it.
  if (timers_.size() >= 3) {
    prefetch_flow(*timers_[1].flow);
    prefetch_flow(*timers_[2].flow);
    flows_.prefetch(*timers_[0].flow);
  }
  return flow;
}

void FlowTracker::fire_timer() {
  std::unique_ptr<Flow> flow = pop_timer();
  if (flow->has_held_segments() && context_.get_clock_ns() - flow->last_packet_clock_ns >= kMaxHoldNs) [[unlikely]] {
    release_held_segments(*flow);
  }
  while (flow->has_early_segments() &&
         context_.get_clock_ns() >= std::min(get_deadline_ns(*flow), flow->last_packet_clock_ns + kMaxDirectionLagNs))
      [[unlikely]] {
    change_flow(*flow, [&] { release_early_segments(*flow); });
  }
  if (get_deadline_ns(*flow) <= context_.get_clock_ns()) {
    timeout_clock_ns_ = get_deadline_ns(*flow);
    remove_flow(std::move(flow), FlowEndReason::kTimeout);
  } else {
    change_flow(*flow, [&] { tcp_.skip_lost_bytes(*flow); });
    set_timer(std::move(flow));
  }
}

}  // namespace eagerpipe
