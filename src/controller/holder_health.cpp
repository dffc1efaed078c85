#include "controller/holder_health.h"

#include <algorithm>
#include <numeric>

#include <fmt/core.h>
#include <spdlog/spdlog.h>

namespace eagerpipe {
namespace {

/// A weight is a divisor. A shard with this one gets almost nothing.
constexpr double kMinWeight = 0.01;
/// A lowered weight holds for at least kWeightHoldTime, and then rises by kWeightStep per kWeightStepInterval.
constexpr Duration kWeightHoldTime = 30s;
constexpr double kWeightStep = 0.25;
constexpr Duration kWeightStepInterval = 10s;

/// How many more running nodes may be impaired; negative if too many are. At least two, and half, stay healthy.
int count_expendable_nodes(const RoleView& view) {
  int running_count = 0;
  int healthy_count = 0;
  for (size_t node = 0; node < view.nodes.size(); ++node) {
    if (view.nodes[node].role == view.role && view.nodes[node].is_running()) {
      ++running_count;
      healthy_count += view.observations[node].is_impaired ? 0 : 1;
    }
  }
  return healthy_count - std::max(2, (running_count + 1) / 2);
}

std::vector<NodeId> list_isolated_nodes(const RoleView& view) {
  std::map<NodeId, size_t> stalled_counts;
  for (const auto& [pair, state] : view.slow_pairs) {
    if (state == PairState::kStalled && view.is_eligible(pair.first) && view.is_eligible(pair.second)) {
      ++stalled_counts[pair.first];
      ++stalled_counts[pair.second];
    }
  }
  size_t eligible_count = 0;
  for (size_t node = 0; node < view.nodes.size(); ++node) {
    eligible_count += view.is_eligible(node) ? 1 : 0;
  }
  std::vector<NodeId> nodes;
  for (const auto& [node, stalled_count] : stalled_counts) {
    if (stalled_count + 1 == eligible_count) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

double compute_mean(const std::vector<double>& values) {
  return std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
}

/// The longest delay that `node` causes any primary.
Duration find_max_follower_delay(const RoleView& view, NodeId node) {
  Duration delay{};
  view.visit_reports([&](ShardId /*primary*/, const LogReport& report) {
    for (const FollowerDelay& follower : report.follower_delays) {
      delay = follower.shard.node == node ? std::max(delay, follower.delay) : delay;
    }
  });
  return delay;
}

/// A node below `min_holder_weight` is eligible only because the role could not lose it, so it is not healthy.
/// Nor is one that stalls a primary: between two serving nodes no delay can be attributed, so no weight falls.
bool are_all_others_healthy(const RoleView& view, NodeId node) {
  for (size_t id = 0; id < view.nodes.size(); ++id) {
    if (id == node || view.nodes[id].role != view.role || view.nodes[id].state == NodeState::kRemoved) {
      continue;
    }
    const std::vector<double>& weights = view.observations[id].weights;
    const bool is_slow = (!weights.empty() && compute_mean(weights) < kLoadControl.min_holder_weight) ||
                         find_max_follower_delay(view, id) >= kLoadControl.ejection_time;
    if (!view.is_eligible(id) || is_slow) {
      return false;
    }
  }
  return true;
}

/// Such a node has no spare capacity.
bool has_delayed_shard(const RoleView& view, NodeId node) {
  return std::ranges::count(view.congested_shards, node, &ShardId::node) > 0 ||
         std::ranges::count(view.delayed_shards, node, &ShardId::node) > 0;
}

/// What `shard` has recently served in its busier direction, where 1 is the share of a shard with weight 1.
double compute_served_share(const RoleView& view, const std::vector<PartitionInfo>& partitions, ShardId shard) {
  double primary_load = 0;
  double copy_load = 0;
  for (size_t id = 0; id < partitions.size(); ++id) {
    primary_load += partitions[id].get_primary() == shard ? view.load->get_recent(id) : 0;
    copy_load += std::ranges::count(partitions[id].holders, shard, &Holder::shard) > 0 ? view.load->get_recent(id) : 0;
  }
  return std::max(primary_load, copy_load / 2) * view.sum_weights() / static_cast<double>(partitions.size());
}

/// An idle shard keeps weight 1 however slow its node's disk or ports are, so it does not count.
double compute_mean_used_weight(const RoleView& view, const std::vector<PartitionInfo>& partitions, NodeId node,
                                std::span<const double> weights) {
  std::vector<double> used_weights;
  for (size_t index = 0; index < weights.size(); ++index) {
    bool is_used = weights[index] < 1;
    for (size_t id = 0; id < partitions.size() && !is_used; ++id) {
      is_used = view.load->get_recent(id) > view.load->idle_load &&
                partitions[id].lists_copy({node, static_cast<uint16_t>(index)});
    }
    if (is_used) {
      used_weights.push_back(weights[index]);
    }
  }
  return used_weights.empty() ? 1 : compute_mean(used_weights);
}

/// What a shard with weight 1 writes, receives and sends.
double compute_full_bytes_per_s(const RoleView& view, size_t partition_count) {
  const double role_bytes_per_s = view.load->partition_bytes_per_s * static_cast<double>(partition_count);
  return std::max(2 * role_bytes_per_s / view.sum_weights(),
                  ProbeRequest::kMinBytesPerS / kLoadControl.min_holder_weight);
}

}  // namespace

bool HolderHealth::update(RoleView& view, const std::vector<PartitionInfo>& partitions, Duration now,
                          const ProbeStarter& start_probe) {
  const Duration elapsed = std::clamp<Duration>(now - std::exchange(now_, now), 0s, kLoadControl.move_interval);
  has_new_impairment_ = has_unreplaced_failure_ = false;
  publish(view);
  for (size_t node = 0; node < view.nodes.size(); ++node) {
    if (view.nodes[node].role == view.role) {
      follow_membership(view, node);
    }
  }
  is_first_update_ = false;
  publish(view);

  const double decay = 1 - to_seconds(elapsed) / to_seconds(kLoadControl.smoothing_time);
  const RoleDelays delays = attribute_delays(view, from_seconds(to_seconds(usual_delay_) * decay));
  usual_delay_ = std::min(delays.usual_delay, kLoadControl.min_hop_timeout);
  view.is_overloaded = delays.usual_delay > kLoadControl.target_delay;
  for (const auto& [shard, delay] : delays.shards) {
    review_shard(view, partitions, delays, shard, elapsed);
  }
  if (const auto end = pair_health_.update(view, partitions, delays, now, elapsed, start_probe)) {
    // It carries what is left of the link's load, and `achieved_fraction` of the whole load again.
    const double factor =
        end->achieved_fraction == 0 ? 0 : (pair_health_.compute_served_fraction(view) + end->achieved_fraction) / 2;
    const std::string reason = "a probe shows that it delays replication";
    lower_weight(view, end->shard, view.get_weight(end->shard) * factor, reason);
    impair_if_slow(view, partitions, end->shard.node, reason);
  }
  for (const auto& [node, record] : records_) {
    review_probes(view, partitions, node, delays, start_probe);
  }
  publish(view);
  normalize_weights(view);
  isolated_nodes_ = list_isolated_nodes(view);
  const auto previous_pairs = std::exchange(slow_pairs_, view.slow_pairs);
  return has_new_impairment_ || !std::ranges::includes(previous_pairs, slow_pairs_);
}

HolderHealth::Record& HolderHealth::find_or_add_record(const RoleView& view, NodeId node) {
  return records_.try_emplace(node, Record{.incarnation = view.nodes[node].incarnation}).first->second;
}

void HolderHealth::follow_membership(RoleView& view, NodeId node) {
  const NodeInfo& info = view.nodes[node];
  NodeObservation& observation = view.observations[node];
  if (!records_.contains(node) && info.state != NodeState::kDown) {
    // A leader whose state is lost may have impaired this node.
    if (is_first_update_ && view.is_eligible(node) && observation.has_no_copies && count_expendable_nodes(view) > 0) {
      find_or_add_record(view, node).state = State::kImpaired;
      observation.is_impaired = true;
    }
    return;
  }
  Record& record = find_or_add_record(view, node);
  const bool has_restarted = std::exchange(record.incarnation, info.incarnation) != info.incarnation;
  if (info.state == NodeState::kDown && record.state != State::kDown) {
    // Being down again is a recurrence even during an exclusion, unless this same fault has begun that.
    record.exclusion.end_time =
        record.down_count > 0 && record.state != State::kImpaired ? now_ : record.exclusion.end_time;
    record.state = State::kDown;
    record.down_count = std::min(record.down_count + 1, 2);
    record.exclusion.record_fault(now_);
  } else if (info.is_running() && (record.state == State::kDown || has_restarted)) {
    // One restart is routine. A process that was silent has the same machine and network as before.
    const bool may_flap = record.state == State::kDown && (!has_restarted || record.down_count > 1);
    record.state = may_flap && observation.has_no_copies ? State::kSpare : State::kServing;
    record.exclusion.restart(now_);
    record.weights.clear();
    record.probes.clear();
  }
  if (info.state == NodeState::kRemoved ||
      (record.state == State::kServing && record.weights.empty() && record.exclusion.is_expired(now_))) {
    records_.erase(node);
    observation.weights.clear();
  }
}

void HolderHealth::publish(RoleView& view) const {
  for (const auto& [node, record] : records_) {
    NodeObservation& observation = view.observations[node];
    observation.is_impaired =
        view.nodes[node].is_running() && (record.state == State::kSpare || record.state == State::kImpaired);
    observation.still_replicates = observation.is_impaired && record.still_replicates;
    observation.weights = record.weights;
  }
}

/// Weights are relative. In a role near its limit each shard is an outlier in turn, and none may be impaired for that.
void HolderHealth::normalize_weights(RoleView& view) {
  double max_weight = 0;
  for (size_t node = 0; node < view.nodes.size(); ++node) {
    if (const std::vector<double>& weights = view.observations[node].weights; view.is_eligible(node)) {
      max_weight = std::max(max_weight, weights.empty() ? 1 : std::ranges::max(weights));
    }
  }
  for (auto& [node, record] : records_) {
    if (max_weight < 1 && view.is_eligible(node)) {
      std::ranges::for_each(record.weights, [max_weight](double& weight) { weight /= max_weight; });
      record.weights.resize(std::ranges::min(record.weights) < 1 ? record.weights.size() : 0);
      view.observations[node].weights = record.weights;
    }
  }
}

void HolderHealth::review_shard(RoleView& view, const std::vector<PartitionInfo>& partitions, const RoleDelays& delays,
                                ShardId shard, Duration elapsed) {
  const NodeObservation& observation = view.observations[shard.node];
  const auto [delay, write_delay] = delays.shards.at(shard);
  const bool is_slow = delay > delays.max_delay;
  auto& [evidence, reviewed_delay] = slow_shards_[shard];
  reviewed_delay = !evidence.is_slow() && !is_slow ? 0s : reviewed_delay;
  const LogReport& report = observation.reports[shard.index];
  evidence.record_delay(delay - delays.max_delay, is_slow && has_late_streams(view, shard), elapsed);
  if (is_slow) {
    view.congested_shards.insert(shard);
  }
  if (view.is_overloaded && delay >= std::max(delays.median_delay, delays.usual_delay)) {
    view.delayed_shards.insert(shard);
  }
  if (observation.is_impaired || !observation.is_confirmed) {
    return;
  }
  if (view.is_overloaded && to_seconds(std::max(delay, report.last_write_duration)) * kLoadControl.outlier_ratio <
                                to_seconds(delays.usual_delay)) {
    view.underused_shards.insert(shard);
  }
  const auto describe_delay = [delay = delay] { return fmt::format("it delayed replication by {} ms", delay / 1ms); };
  if (!report.disk_error.empty()) {
    lower_weight(view, shard, 0, "its disk had an error: " + report.disk_error);
  } else if (delay >= delays.stall_delay && observation.heartbeat_delay < delay &&
             (!view.is_overloaded || compute_served_share(view, partitions, shard) <
                                         kLoadControl.min_holder_weight * view.get_weight(shard))) {
    lower_weight(view, shard, 0, describe_delay());
  } else if (!observation.link_error.empty() || (!report.role_error.empty() && !observation.has_cut_off_peer)) {
    // If the whole role answers this late, the links of each node time out in turn, and no other node is better.
    if (delays.usual_delay > kLoadControl.heartbeat_interval) {
      return;
    }
    const bool is_impaired =
        try_impair(view, shard.node, observation.link_error.empty() ? report.role_error : observation.link_error);
    has_unreplaced_failure_ |= !is_impaired;
    if (is_impaired) {
      records_.at(shard.node).still_replicates = true;
      records_.at(shard.node).slow_peer = observation.slow_peer;
    }
  } else if (evidence.is_sufficient()) {
    const double served_share = compute_served_share(view, partitions, shard);
    // Less load shortens a queue, but not a write, so a long write leaves less capacity within `max_delay`.
    const double write_factor = to_seconds(delays.max_delay) / to_seconds(std::max(write_delay, delays.max_delay));
    // A shard with the capacity for more than a full share is not slow, and the balancer takes its excess.
    // If all sink shards have a queue, the one with the most demand serves least, because that fills its ports.
    const bool is_limiting_input =
        view.role == kSinkRole && view.is_overloaded &&
        to_seconds(delays.usual_delay) > kLoadControl.outlier_ratio * to_seconds(report.last_write_duration);
    const double min_share = is_limiting_input ? kLoadControl.min_holder_weight * view.get_weight(shard)
                                               : 1 + kLoadControl.imbalance_tolerance;
    if (served_share * write_factor > min_share) {
      return;
    }
    evidence.await_remedy();
    // A queue that drains with the present weight needs no lower one.
    if (delay >= std::exchange(reviewed_delay, delay) * kLoadControl.holder_utilization) {
      double factor = std::min(
          {kLoadControl.holder_utilization, 1 - to_seconds(delay) / to_seconds(delays.stall_delay), write_factor});
      if (view.is_overloaded) {
        // A large step would make the shards that take the load the next outliers.
        factor = std::max(factor, kLoadControl.planning_utilization);
      } else if (2 * write_delay > delays.max_delay) {
        // An entry waits for up to two writes, so no weight will end this delay.
        factor = std::min(factor, kLoadControl.planning_utilization * view.get_weight(shard));
      }
      const double weight = factor * std::min(served_share, view.get_weight(shard));
      lower_weight(view, shard, std::max(weight, kMinWeight), describe_delay());
      // With a short delay, planned moves empty the shard. An impairment would start all of its backfills at once,
      // which makes other shards the next outliers.
      if (delay >= kLoadControl.interval) {
        impair_if_slow(view, partitions, shard.node, describe_delay());
      }
    }
  }
}

/// A `weight` of 0 says that the shard makes no progress, so no planned move could take its partitions.
void HolderHealth::lower_weight(RoleView& view, ShardId shard, double weight, const std::string& reason) {
  const NodeInfo& node = view.nodes[shard.node];
  if (!node.is_running() || view.observations[shard.node].is_impaired || shard.index >= node.shards.size()) {
    return;
  }
  Record& record = find_or_add_record(view, shard.node);
  record.weights.resize(node.shards.size(), 1);
  if (std::max(weight, kMinWeight) < record.weights[shard.index]) {
    record.weights[shard.index] = std::max(weight, kMinWeight);
    record.exclusion.record_fault(now_);
    record.raise_time = now_ + kWeightHoldTime;
    spdlog::info("shard {} of node {} has weight {:.2f}: {}", shard.index, node.name, weight, reason);
  }
  if (weight == 0) {
    has_unreplaced_failure_ |= !try_impair(view, shard.node, reason);
  }
}

/// The exclusion grows with each relapse, so a shard that stays slow is overloaded ever more rarely.
void HolderHealth::raise_weights(const RoleView& view, NodeId node) {
  Record& record = records_.at(node);
  if (now_ < std::max(record.raise_time, record.exclusion.end_time) || has_delayed_shard(view, node)) {
    return;
  }
  record.raise_time = now_ + kWeightStepInterval;
  std::ranges::for_each(record.weights, [](double& weight) { weight = std::min(weight + kWeightStep, 1.0); });
  spdlog::info("node {} has a mean weight of {:.2f}", view.nodes[node].name, compute_mean(record.weights));
  record.weights.resize(std::ranges::min(record.weights) < 1 ? record.weights.size() : 0);
}

void HolderHealth::impair_if_slow(RoleView& view, const std::vector<PartitionInfo>& partitions, NodeId node,
                                  const std::string& reason) {
  if (view.nodes[node].is_running() && !view.observations[node].is_impaired &&
      compute_mean_used_weight(view, partitions, node, get_weights(node)) < kLoadControl.min_holder_weight) {
    try_impair(view, node, reason);
  }
}

bool HolderHealth::try_impair(RoleView& view, NodeId node, const std::string& reason) {
  // The other nodes' reports may be effects of the same fault, so they count again once they have the new map.
  if (has_new_impairment_ || count_expendable_nodes(view) <= 0) {
    return false;
  }
  Record& record = find_or_add_record(view, node);
  record.state = State::kImpaired;
  record.reason = reason;
  record.still_replicates = false;
  record.probes.clear();
  record.exclusion.record_fault(now_);
  view.observations[node].is_impaired = has_new_impairment_ = true;
  spdlog::warn("node {} holds no partitions for at least {} s: {}", view.nodes[node].name,
               to_seconds(record.exclusion.duration), reason);
  return true;
}

void HolderHealth::review_probes(RoleView& view, const std::vector<PartitionInfo>& partitions, NodeId node,
                                 const RoleDelays& delays, const ProbeStarter& start_probe) {
  Record& record = records_.at(node);
  Exclusion& exclusion = record.exclusion;
  const bool is_impaired = view.observations[node].is_impaired;
  if (!is_impaired) {
    record.slow_peer = kNoNode;
    record.path_probe = nullptr;
  }
  if (!view.nodes[node].is_running() || (!is_impaired && record.weights.empty())) {
    record.required_bytes_per_s = 0;
    return;
  }
  record.required_bytes_per_s =
      std::max(compute_full_bytes_per_s(view, partitions.size()),
               now_ < exclusion.end_time + kLoadControl.estimate_lifetime ? record.required_bytes_per_s : 0);
  if (!is_impaired) {
    raise_weights(view, node);
    return;
  }
  record.still_replicates = record.still_replicates && find_max_follower_delay(view, node) < kLoadControl.ejection_time;
  // The other node's failure may be why this one fails its probes. The exclusion bounds how often the two alternate.
  const bool must_yield = has_unreplaced_failure_ && !has_new_impairment_ && now_ >= exclusion.end_time;
  const bool is_input_refused = view.has_reported_overload(Overload::kIngress);
  const bool is_spare_needed =
      record.state == State::kSpare &&
      (has_unreplaced_failure_ || (is_input_refused && record.down_count < 2) || !are_all_others_healthy(view, node));
  // A first fault may have been brief, and the other nodes cannot wait out its exclusion.
  const bool is_capacity_needed =
      (is_input_refused || (view.is_overloaded && delays.median_delay > kLoadControl.target_delay)) &&
      exclusion.duration == kLoadControl.min_holder_exclusion &&
      now_ >= exclusion.end_time - exclusion.duration + 2 * kLoadControl.ejection_time;
  exclusion.end_time = is_spare_needed || is_capacity_needed ? std::min(exclusion.end_time, now_) : exclusion.end_time;
  if (count_expendable_nodes(view) < 0 || must_yield) {
    readmit(view, node, "its role has too few other nodes");
  } else if (!record.probes.empty() && std::ranges::all_of(record.probes, &std::optional<ProbeResult>::has_value)) {
    apply_probes(view, node);
  } else if (review_path(view, node, delays.max_delay, start_probe) && exclusion.is_probe_due(now_) &&
             !has_delayed_shard(view, node)) {
    exclusion.record_probe(now_);
    if (view.lacks_capacity() && record.weights.empty()) {
      exclusion.next_probe_time = now_ + 2 * kLoadControl.ejection_time;
    }
    const ProbeRequest request{.bytes_per_s = 2 * kLoadControl.min_holder_weight * record.required_bytes_per_s,
                               .max_delay = delays.max_delay};
    record.probes.resize(view.nodes[node].shards.size());
    for (size_t index = 0; index < record.probes.size(); ++index) {
      record.probes[index] = start_probe({node, static_cast<uint16_t>(index)}, request);
    }
  }
}

bool HolderHealth::review_path(const RoleView& view, NodeId node, Duration max_delay, const ProbeStarter& start_probe) {
  Record& record = records_.at(node);
  if (record.slow_peer == kNoNode || !view.nodes[record.slow_peer].is_running() ||
      (record.path_probe && *record.path_probe &&
       record.path_probe->value().bytes_per_s >= ProbeRequest::kMinBytesPerS)) {
    return true;
  }
  if (record.exclusion.is_probe_due(now_)) {
    record.exclusion.record_probe(now_);
    record.path_probe =
        start_probe({node, 0}, {{record.slow_peer}, 1, 0, std::max(max_delay, kLoadControl.heartbeat_interval)});
  }
  return false;
}

void HolderHealth::apply_probes(RoleView& view, NodeId node) {
  Record& record = records_.at(node);
  const NodeObservation& observation = view.observations[node];
  record.state = State::kImpaired;
  // A probe reaches no stage node.
  if (!observation.link_error.empty()) {
    record.reason = observation.link_error;
    record.probes.clear();
    return;
  }
  std::vector<double> weights;
  for (const PendingProbe& probe : std::exchange(record.probes, {})) {
    const ProbeResult& result = probe->value();
    record.reason = "a probe shows that " + result.limit;
    if (result.bytes_per_s == 0 ||
        !std::ranges::all_of(observation.reports, &std::string::empty, &LogReport::disk_error)) {
      return;
    }
    const double weight = kLoadControl.holder_utilization * result.bytes_per_s / record.required_bytes_per_s;
    weights.push_back(weight < kLoadControl.min_holder_weight ? kMinWeight : std::min(weight, 1.0));
  }
  // A node that is barely worth having would soon be impaired again, so only an overloaded role takes it back.
  if (compute_mean(weights) < kLoadControl.min_holder_weight * (view.lacks_capacity() ? 1 : 2)) {
    return;
  }
  // A probe is also limited by its peers' spare capacity, so it gives no lower weight to a node that was only down.
  if (record.weights.empty()) {
    std::ranges::fill(weights, 1);
  }
  if (weights != record.weights) {
    spdlog::info("node {} has a mean weight of {:.2f}: {}", view.nodes[node].name, compute_mean(weights),
                 record.reason);
  }
  record.weights = std::ranges::min(weights) < 1 ? std::move(weights) : std::vector<double>();
  record.raise_time = now_ + kWeightHoldTime;
  readmit(view, node, "it has passed a probe");
}

void HolderHealth::readmit(RoleView& view, NodeId node, std::string_view reason) {
  records_.at(node).state = State::kServing;
  records_.at(node).probes.clear();
  view.observations[node].is_impaired = false;
  spdlog::info("node {} gets partitions again: {}", view.nodes[node].name, reason);
}

std::string HolderHealth::describe_impairment(NodeId node) const {
  const auto entry = records_.find(node);
  return entry != records_.end() && entry->second.state == State::kImpaired ? entry->second.reason : "";
}

std::span<const double> HolderHealth::get_weights(NodeId node) const {
  const auto entry = records_.find(node);
  return entry != records_.end() ? entry->second.weights : std::span<const double>();
}

}  // namespace eagerpipe
