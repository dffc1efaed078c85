#include "controller/holder_health.h"

#include <algorithm>

#include <fmt/core.h>
#include <spdlog/spdlog.h>

namespace eagerpipe {
namespace {

/// A weight is a divisor. A node with this one gets almost nothing.
constexpr double kMinWeight = 0.01;
/// A lowered weight holds for at least kWeightHoldTime, and then rises by kWeightStep per kWeightStepInterval.
constexpr Duration kWeightHoldTime = 30s;
constexpr double kWeightStep = 0.25;
constexpr Duration kWeightStepInterval = 10s;
/// A node whose weight is not worth keeping is emptied by planned moves if its delay is shorter. An impairment would
/// start all of its backfills at once, which makes other nodes the next outliers.
constexpr Duration kMinImpairingDelay = 100ms;
/// Flow control keeps the delay of a saturated primary short, and the rest of the queue is at the taps or in the
/// ingress log. So this delay is added if all of its load is late. A slow stage or path makes only some of it late.
constexpr Duration kLateStreamDelay = 500ms;
/// A shard is congested without any delay if this part of its load falls behind at the taps.
constexpr double kMinLaggingFraction = 0.3;
/// Three holders hand a late stream over within seconds, so it counts this many times less.
constexpr double kHandoverDiscount = 3;
/// From its first fault until the first probe, if the other nodes lack capacity.
constexpr Duration kUrgentProbeDelay = 2s;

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

/// Whether a primary has waited for `node` for so long that it no longer replicates.
bool stalls_primary(const RoleView& view, NodeId node) {
  bool is_stalled = false;
  view.visit_reports([&](ShardId /*primary*/, const LogReport& report) {
    for (const FollowerDelay& follower : report.follower_delays) {
      is_stalled |= follower.shard.node == node && follower.delay >= kStalledLinkDelay;
    }
  });
  return is_stalled;
}

/// A node below `min_holder_weight` is eligible only because the role could not lose it, so it is not healthy.
/// Nor is one that stalls a primary: between two serving nodes no delay can be attributed, so no weight falls.
bool are_all_others_healthy(const RoleView& view, NodeId node) {
  for (size_t id = 0; id < view.nodes.size(); ++id) {
    if (id != node && view.nodes[id].role == view.role && view.nodes[id].state != NodeState::kRemoved &&
        (!view.is_eligible(id) || view.observations[id].weight < kLoadControl.min_holder_weight ||
         stalls_primary(view, id))) {
      return false;
    }
  }
  return true;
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

/// The part of a primary's load in the partitions that satisfy `predicate`.
double compute_load_fraction(const LogReport& report, auto predicate) {
  double total_bytes_per_s = 1;
  double matching_bytes_per_s = 0;
  for (const PartitionLoad& load : report.partition_loads) {
    total_bytes_per_s += static_cast<double>(load.bytes_per_s);
    matching_bytes_per_s += predicate(load) ? static_cast<double>(load.bytes_per_s) : 0;
  }
  return matching_bytes_per_s / total_bytes_per_s;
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
  view.has_standbys =
      std::ranges::any_of(partitions, [](const PartitionInfo& partition) { return !partition.standbys.empty(); });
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
  const bool has_new_slow_pair = pair_health_.update(view, delays, now, elapsed, start_probe);
  if (const NodeId node = pair_health_.get_slow_primary(); node != kNoNode) {
    lower_weight(view, node, 0, "it replicated slowly to each of its followers");
  }
  const double full_bytes_per_s = compute_full_bytes_per_s(view, partitions.size());
  for (auto& [node, record] : records_) {
    const bool is_recent = now < record.exclusion.end_time + kWeightHoldTime;
    record.required_bytes_per_s = std::max(full_bytes_per_s, is_recent ? record.required_bytes_per_s : 0);
    view.observations[node].is_impaired ? review_exclusion(view, node, delays, start_probe) : raise_weight(view, node);
  }
  publish(view);
  return has_new_impairment_ || has_new_slow_pair;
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
    record.weight = 1;
    record.probes.clear();
  }
  if (info.state == NodeState::kRemoved ||
      (record.state == State::kServing && record.weight == 1 && record.exclusion.is_expired(now_))) {
    records_.erase(node);
    observation.weight = 1;
  }
}

void HolderHealth::publish(RoleView& view) {
  for (const auto& [node, record] : records_) {
    NodeObservation& observation = view.observations[node];
    observation.is_impaired =
        view.nodes[node].is_running() && (record.state == State::kSpare || record.state == State::kImpaired);
    observation.still_replicates = observation.is_impaired && record.still_replicates;
  }
  // Weights are relative. In a role near its limit each node is an outlier in turn, and none may be impaired for that.
  double max_weight = kMinWeight;
  for (size_t node = 0; node < view.nodes.size(); ++node) {
    max_weight = std::max(max_weight, view.is_eligible(node) ? get_weight(node) : 0);
  }
  for (auto& [node, record] : records_) {
    record.weight /= view.is_eligible(node) ? max_weight : 1;
    view.observations[node].weight = record.weight;
  }
}

void HolderHealth::review_shard(RoleView& view, const std::vector<PartitionInfo>& partitions, const RoleDelays& delays,
                                ShardId shard, Duration elapsed) {
  const NodeObservation& observation = view.observations[shard.node];
  const LogReport& report = observation.reports[shard.index];
  const Duration delay = delays.shards.at(shard);
  DelayEvidence& evidence = evidence_[shard];
  const auto is_lagging = [](const PartitionLoad& load) { return load.lag != PartitionLag::kNone; };
  const auto is_late = [&](const PartitionLoad& load) {
    return is_lagging(load) || view.backlogged_partitions.contains(load.partition);
  };
  // Admission keeps the queue of a shard that limits its input short, so a shorter delay marks it as the cause.
  const bool limits_input = report.overload == Overload::kIngress;
  const Duration short_delay = std::max(from_seconds(kLoadControl.outlier_ratio * to_seconds(delays.usual_delay)),
                                        kLoadControl.min_network_delay);
  const Duration excess_delay = delay - (limits_input ? short_delay : delays.max_delay);
  const double late_fraction = compute_load_fraction(report, is_late);
  const double late_weight = late_fraction * late_fraction / (view.has_standbys ? kHandoverDiscount : 1);
  const double late_s = to_seconds(kLateStreamDelay) * (limits_input ? 1 : late_weight);
  evidence.record_delay(excess_delay > 0s ? excess_delay + from_seconds(late_s) : 0s, elapsed);
  if (excess_delay > 0s || compute_load_fraction(report, is_lagging) > kMinLaggingFraction) {
    view.congested_shards.insert(shard);
  }
  if (observation.is_impaired || !observation.is_confirmed) {
    return;
  }
  const auto describe_delay = [delay] { return fmt::format("it delayed replication by {} ms", delay / 1ms); };
  const auto serves_little = [&] {
    return compute_served_share(view, partitions, shard) < kLoadControl.min_holder_weight * observation.weight;
  };
  if (!report.disk_error.empty()) {
    lower_weight(view, shard.node, 0, "its disk had an error: " + report.disk_error);
  } else if (delay >= delays.stall_delay && observation.heartbeat_delay < delay &&
             (!view.is_overloaded || serves_little())) {
    lower_weight(view, shard.node, 0, describe_delay());
  } else if (!observation.link_error.empty() || (!report.role_error.empty() && !observation.has_cut_off_peer)) {
    if (try_impair(view, shard.node, observation.link_error.empty() ? report.role_error : observation.link_error)) {
      records_.at(shard.node).still_replicates = true;
      records_.at(shard.node).slow_peer = observation.slow_peer;
    } else {
      has_unreplaced_failure_ = true;
    }
  } else if (evidence.is_sufficient()) {
    const double served_share = compute_served_share(view, partitions, shard);
    // Less load shortens a queue, but not a write, and an entry waits for up to two writes.
    const double write_factor =
        to_seconds(delays.max_delay) / to_seconds(std::max(2 * report.write_delay, delays.max_delay));
    // A shard with the capacity for more than a full share is not slow, and the balancer takes its excess. If all sink
    // shards have a queue, the one with the most demand serves least, because that fills its ports.
    if (served_share * write_factor > 1 + kLoadControl.imbalance_tolerance ||
        (view.role == kSinkRole && view.is_overloaded && write_factor == 1 && !serves_little())) {
      return;
    }
    if (evidence.request_remedy(delay)) {
      // In an overload, a large step would make the nodes that take the load the next outliers.
      const double factor = view.is_overloaded ? kLoadControl.holder_utilization
                                               : std::min({kLoadControl.holder_utilization, write_factor,
                                                           1 - to_seconds(delay) / to_seconds(delays.stall_delay)});
      const double weight = std::max(factor * std::min(served_share, observation.weight), kMinWeight);
      lower_weight(view, shard.node, weight, describe_delay());
      if (weight < kLoadControl.min_holder_weight && delay >= kMinImpairingDelay) {
        try_impair(view, shard.node, describe_delay());
      }
    }
  }
}

/// A `weight` of 0 says that the node makes no progress, so no planned move could take its partitions.
void HolderHealth::lower_weight(RoleView& view, NodeId node, double weight, const std::string& reason) {
  Record& record = find_or_add_record(view, node);
  if (std::max(weight, kMinWeight) < record.weight) {
    record.weight = std::max(weight, kMinWeight);
    record.exclusion.record_fault(now_);
    record.raise_time = now_ + kWeightHoldTime;
    spdlog::info("node {} has weight {:.2f}: {}", view.nodes[node].name, weight, reason);
  }
  has_unreplaced_failure_ |= weight == 0 && !try_impair(view, node, reason);
}

/// The exclusion grows with each relapse, so a node that stays slow is overloaded ever more rarely.
void HolderHealth::raise_weight(const RoleView& view, NodeId node) {
  Record& record = records_.at(node);
  if (record.weight < 1 && view.nodes[node].is_running() &&
      now_ >= std::max(record.raise_time, record.exclusion.end_time) &&
      std::ranges::count(view.congested_shards, node, &ShardId::node) == 0) {
    record.raise_time = now_ + kWeightStepInterval;
    record.weight = std::min(record.weight + kWeightStep, 1.0);
    spdlog::info("node {} has weight {:.2f}", view.nodes[node].name, record.weight);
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
  record.slow_peer = kNoNode;
  record.probes.clear();
  record.exclusion.record_fault(now_);
  view.observations[node].is_impaired = has_new_impairment_ = true;
  spdlog::warn("node {} holds no partitions for at least {} s: {}", view.nodes[node].name,
               to_seconds(record.exclusion.duration), reason);
  return true;
}

void HolderHealth::review_exclusion(RoleView& view, NodeId node, const RoleDelays& delays,
                                    const ProbeStarter& start_probe) {
  Record& record = records_.at(node);
  Exclusion& exclusion = record.exclusion;
  record.still_replicates = record.still_replicates && !stalls_primary(view, node);
  // The other node's failure may be why this one fails its probes. The exclusion bounds how often the two alternate.
  const bool must_yield = has_unreplaced_failure_ && !has_new_impairment_ && now_ >= exclusion.end_time;
  const bool is_spare_needed =
      record.state == State::kSpare && (has_unreplaced_failure_ || !are_all_others_healthy(view, node));
  // A first fault may have been brief, and the other nodes cannot wait out its exclusion.
  const bool is_capacity_needed = view.lacks_capacity() && exclusion.duration == kLoadControl.min_holder_exclusion &&
                                  ((record.state == State::kSpare && view.has_reported_overload(Overload::kIngress)) ||
                                   now_ >= exclusion.end_time - exclusion.duration + kUrgentProbeDelay);
  exclusion.end_time = is_spare_needed || is_capacity_needed ? std::min(exclusion.end_time, now_) : exclusion.end_time;
  if (count_expendable_nodes(view) < 0 || must_yield) {
    readmit(view, node, "its role has too few other nodes");
  } else if (!record.probes.empty() && std::ranges::all_of(record.probes, &std::optional<ProbeResult>::has_value)) {
    apply_probes(view, node);
  } else if (exclusion.is_probe_due(now_)) {
    exclusion.record_probe(now_);
    if (view.lacks_capacity() && record.weight == 1) {
      exclusion.next_probe_time = now_ + kUrgentProbeDelay;
    }
    const ProbeRequest request{.bytes_per_s = 2 * kLoadControl.min_holder_weight * record.required_bytes_per_s,
                               .max_delay = delays.max_delay};
    record.probes.clear();
    for (size_t index = 0; index < view.nodes[node].shards.size(); ++index) {
      record.probes.push_back(start_probe({node, static_cast<uint16_t>(index)}, request));
    }
    if (record.slow_peer != kNoNode && view.nodes[record.slow_peer].is_running()) {
      record.probes.push_back(start_probe(
          {node, 0}, {{record.slow_peer}, 1, 0, std::max(delays.max_delay, kLoadControl.heartbeat_interval)}));
    }
  }
}

void HolderHealth::apply_probes(RoleView& view, NodeId node) {
  Record& record = records_.at(node);
  const NodeObservation& observation = view.observations[node];
  const std::vector<PendingProbe> probes = std::exchange(record.probes, {});
  const size_t shard_count = std::min(probes.size(), view.nodes[node].shards.size());
  const auto get_rate = [](const PendingProbe& probe) { return probe->value().bytes_per_s; };
  const PendingProbe slowest = std::ranges::min(std::span(probes).first(shard_count), {}, get_rate);
  const double weight =
      std::min(kLoadControl.holder_utilization * get_rate(slowest) / record.required_bytes_per_s, 1.0);
  const bool is_path_slow = probes.size() > shard_count && get_rate(probes.back()) < ProbeRequest::kMinBytesPerS;
  record.state = State::kImpaired;
  // A probe reaches no stage node, so a link error counts too.
  if (!observation.link_error.empty() || is_path_slow) {
    record.reason = observation.link_error.empty() ? record.reason : observation.link_error;
    return;
  }
  record.reason = "a probe shows that " + slowest->value().limit;
  // A node that is barely worth having would soon be impaired again, so only an overloaded role takes it back.
  if (weight >= kLoadControl.min_holder_weight * (view.lacks_capacity() ? 1 : 2) &&
      std::ranges::all_of(observation.reports, &std::string::empty, &LogReport::disk_error)) {
    // A probe is also limited by its peers' spare capacity, so it gives no lower weight to a node that was only down.
    record.weight = record.weight < 1 ? weight : 1;
    record.raise_time = now_ + kWeightHoldTime;
    readmit(view, node, "it has passed a probe");
  }
}

void HolderHealth::readmit(RoleView& view, NodeId node, std::string_view reason) {
  Record& record = records_.at(node);
  record.state = State::kServing;
  record.slow_peer = kNoNode;
  record.probes.clear();
  view.observations[node].is_impaired = false;
  spdlog::info("node {} gets partitions again, with weight {:.2f}: {}", view.nodes[node].name, record.weight, reason);
}

std::string HolderHealth::describe_impairment(NodeId node) const {
  const auto entry = records_.find(node);
  return entry != records_.end() && entry->second.state == State::kImpaired ? entry->second.reason : "";
}

}  // namespace eagerpipe
