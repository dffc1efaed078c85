#include "controller/holder_health.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "controller/layout.h"
#include "routing/epoch.h"

namespace eagerpipe {
namespace {

/// The first exclusion after a failure, that after slowness, and the longest of either.
constexpr Duration kFailureExclusion = 10s;
constexpr Duration kSlownessExclusion = 30s;
constexpr Duration kMaxExclusion = 160s;
/// A node is slow once it has been congested for this long, which outlasts most noise. A delay above kUnitDelay counts
/// in proportion, and so does a backlog at the taps, up to kMaxEvidenceRate.
constexpr Duration kMinSlowTime = 6s;
constexpr Duration kUnitDelay = 100ms;
constexpr double kMaxEvidenceRate = 6;
/// The rate if the results of all its streams are late, for which a stage may be the cause too.
constexpr double kBacklogEvidenceRate = 1.5;
/// A shard is congested without any delay if this part of its load falls behind at the taps.
constexpr double kMinLaggingFraction = 0.3;
/// A congested node that carries more than this multiple of the others' load is not slow. The balancer takes its
/// excess. In an overload, the node with the most demand may carry least, so the second value applies.
constexpr double kMaxSlowLoadRatio = 1.15;
constexpr double kMaxSlowLoadRatioInOverload = 0.5;
/// A slow node keeps this fraction of its load, or nothing if that is below kMinLevel.
constexpr double kKeptFraction = 0.8;
constexpr double kMinLevel = 0.25;
/// A slow node with a longer delay is impaired, because a planned move would wait for its backfill through that node.
constexpr Duration kSevereDelay = 300ms;
constexpr Duration kDelayAveragingTime = 3s;

/// At least two, and half, of `node_count` nodes stay in service.
ptrdiff_t count_removable_nodes(ptrdiff_t node_count) {
  return std::max<ptrdiff_t>(std::min(node_count - 2, node_count / 2), 0);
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

/// Empty if the node has no fault at present.
std::string find_fault(const RoleView& view, const HolderDelays& delays, NodeId node) {
  const NodeObservation& observation = view.observations[node];
  for (size_t index = 0; index < observation.reports.size(); ++index) {
    const auto delay = delays.shards.find({node, static_cast<uint16_t>(index)});
    if (!observation.reports[index].disk_error.empty()) {
      return "its disk had an error: " + observation.reports[index].disk_error;
    }
    if (delay != delays.shards.end() && observation.heartbeat_delay < delay->second &&
        delay->second >= (view.is_overloaded ? kOverloadStallDelay : delays.stall_delay)) {
      return fmt::format("it delayed replication by {} ms", delay->second / 1ms);
    }
  }
  return observation.link_error;
}

}  // namespace

void HolderHealth::Exclusion::start(Duration now, Duration min_duration) {
  if (now >= end_time) {
    duration = now > end_time + kMaxExclusion ? min_duration : std::clamp(2 * duration, min_duration, kMaxExclusion);
  }
  end_time = now + duration;
}

bool HolderHealth::update(RoleView& view, const std::vector<PartitionInfo>& partitions, Duration now) {
  const Duration elapsed = std::clamp<Duration>(now - std::exchange(now_, now), 0s, kLoadControl.move_interval);
  const bool is_new_leader = records_.empty() && partitions.front().epoch > 0;
  records_.resize(view.nodes.size());
  const std::vector<NodeId> nodes = view.list_nodes();
  for (const NodeId node : nodes) {
    follow_membership(view, node);
    // The previous leader may have avoided a node that holds nothing, or deferred the repair of one that was down.
    const auto is_holder = [node](const PartitionInfo& partition) {
      return std::ranges::any_of(partition.holders, [node](const Holder& holder) { return holder.shard.node == node; });
    };
    if (is_new_leader && (view.observations[node].was_down || std::ranges::none_of(partitions, is_holder))) {
      records_[node].failure.start(now, kFailureExclusion);
    }
    view.observations[node].is_impaired = !records_[node].fault.empty();
  }
  const HolderDelays delays = attributor_.attribute_delays(view, elapsed);
  view.is_overloaded = is_overloaded_ = delays.usual_delay > kLoadControl.target_delay;
  // A stalled pair may be an effect of the fault that has just impaired a node.
  const bool has_new_fault = review_faults(view, delays) || review_pairs(view, delays);
  for (const auto& [pair, end_time] : pair_end_times_) {
    view.stalled_pairs.insert(pair);
  }
  for (const NodeId node : nodes) {
    review_slowness(view, partitions, delays, node, elapsed);
  }
  follow_handovers(view, partitions);
  choose_avoided_nodes(view);
  return has_new_fault;
}

void HolderHealth::follow_membership(const RoleView& view, NodeId node) {
  Record& record = records_[node];
  const bool is_down = !view.nodes[node].is_running();
  const bool has_restarted = record.incarnation != view.nodes[node].incarnation;
  const bool was_down = std::exchange(record.was_down, is_down);
  if (is_down && !was_down) {
    record.failure.start(now_, kFailureExclusion);
  } else if (!is_down && (was_down || has_restarted)) {
    // One restart is routine. A process that was silent has the same machine and network as before.
    const bool may_flap = was_down && (!has_restarted || record.failure.duration > kFailureExclusion);
    record.failure.end_time = now_ + (may_flap ? record.failure.duration : 0s);
  }
  if (is_down || has_restarted) {
    record = {.incarnation = view.nodes[node].incarnation, .was_down = is_down, .failure = record.failure};
  }
}

bool HolderHealth::review_faults(RoleView& view, const HolderDelays& delays) {
  std::vector<NodeId> nodes = view.list_nodes();
  std::erase_if(nodes, [&](NodeId node) { return !view.nodes[node].is_running(); });
  ptrdiff_t free_count = count_removable_nodes(std::ssize(nodes)) -
                         std::ranges::count_if(nodes, [&](NodeId node) { return view.observations[node].is_impaired; });
  for (const NodeId node : nodes) {
    Record& record = records_[node];
    NodeObservation& observation = view.observations[node];
    const std::string fault =
        record.severe_slowness.empty() ? find_fault(view, delays, node) : std::exchange(record.severe_slowness, {});
    if (observation.is_impaired && (free_count < 0 || (fault.empty() && now_ >= record.failure.end_time))) {
      spdlog::info("node {} gets partitions again", view.nodes[node].name);
      record.fault.clear();
      observation.is_impaired = false;
      ++free_count;
    } else if (!observation.is_impaired && !fault.empty() && observation.is_confirmed && free_count > 0) {
      record.fault = fault;
      record.failure.start(now_, kFailureExclusion);
      observation.is_impaired = true;
      spdlog::warn("node {} holds no partitions for at least {} s: {}", view.nodes[node].name,
                   to_seconds(record.failure.duration), fault);
      // The other nodes' reports may be effects of the same fault, so they count again once they have the new map.
      return true;
    }
  }
  return false;
}

bool HolderHealth::review_pairs(RoleView& view, const HolderDelays& delays) {
  // A pair that cannot connect is in the view for exactly as long as that lasts.
  std::erase_if(pair_end_times_,
                [&](const auto& entry) { return now_ >= entry.second || view.stalled_pairs.contains(entry.first); });
  const size_t previous_count = pair_end_times_.size();
  for (const auto& [pair, delay] : delays.pairs) {
    if (delay >= (view.is_overloaded ? kOverloadStallDelay : 2 * delays.stall_delay) &&
        !view.stalled_pairs.contains(pair) && pair_end_times_.emplace(pair, now_ + kFailureExclusion).second) {
      spdlog::info("replication between nodes {} and {} has stalled for {} ms, so they are separated",
                   view.nodes[pair.first].name, view.nodes[pair.second].name, delay / 1ms);
    }
  }
  return pair_end_times_.size() > previous_count;
}

void HolderHealth::review_slowness(RoleView& view, const std::vector<PartitionInfo>& partitions,
                                   const HolderDelays& delays, NodeId node, Duration elapsed) {
  Record& record = records_[node];
  const double unit_delay_s = to_seconds(std::max(kUnitDelay, delays.max_delay));
  double evidence_rate = -1;
  Duration max_delay{};
  ShardId slowest_shard;
  for (auto entry = delays.shards.lower_bound({node, 0}); entry != delays.shards.end() && entry->first.node == node;
       ++entry) {
    const auto [shard, delay] = *entry;
    const LogReport& report = view.get_report(shard);
    // Flow control and admission keep the queue of a saturated primary short. The rest of it is at the taps.
    const bool is_late = report.overload == Overload::kIngress && !view.is_overloaded;
    const auto is_lagging = [](const PartitionLoad& load) { return load.lag != PartitionLag::kNone; };
    const auto is_backlogged = [&](const PartitionLoad& load) {
      return view.backlogged_partitions.contains(load.partition);
    };
    const double lagging_fraction = is_late ? 1 : compute_load_fraction(report, is_lagging);
    max_delay = std::max(max_delay, delay);
    if (delay > delays.max_delay || lagging_fraction > kMinLaggingFraction) {
      view.congested_shards.insert(shard);
    }
    const double rate = std::max({to_seconds(delay) / unit_delay_s, lagging_fraction * kMaxEvidenceRate,
                                  compute_load_fraction(report, is_backlogged) * kBacklogEvidenceRate});
    if (delay > (is_late ? delays.max_delay / 2 : delays.max_delay) && rate > evidence_rate) {
      evidence_rate = std::clamp(rate, 1.0, kMaxEvidenceRate);
      slowest_shard = shard;
    }
  }
  record.mean_delay += (max_delay - record.mean_delay) * (elapsed / 1ms) / (kDelayAveragingTime / 1ms);
  view.observations[node].mean_delay = record.mean_delay;
  // The backfills that relieve one slow node delay the others for a while, which must not make them look slow in turn.
  if (now_ < relief_end_time_ && record.max_level == INFINITY) {
    evidence_rate = std::min(evidence_rate, 1.0);
  }
  record.evidence = std::max<Duration>(record.evidence + from_seconds(evidence_rate * to_seconds(elapsed)), 0s);
  if (record.evidence < kMinSlowTime) {
    return;
  }
  record.evidence = kMinSlowTime / 2;
  const double level = Layout(view, partitions).get_max_level(slowest_shard);
  const auto avoided_count = static_cast<double>(std::ranges::count_if(records_, &Record::is_avoided));
  const double usual_level = 1 + avoided_count * (1 - kKeptFraction) / static_cast<double>(view.list_nodes().size());
  // Less load shortens a queue, but not a write, and an entry waits for up to two writes.
  const double write_factor = to_seconds(delays.max_delay) /
                              to_seconds(std::max(2 * view.get_report(slowest_shard).write_delay, delays.max_delay));
  // A heavy stream that fills healthy ports causes no more than kUnitDelay.
  const double speed = std::min(write_factor, unit_delay_s / to_seconds(max_delay));
  if (level * speed <= usual_level * (view.is_overloaded ? kMaxSlowLoadRatioInOverload : kMaxSlowLoadRatio)) {
    const double max_level =
        level * std::min({kKeptFraction, write_factor, 1 - to_seconds(max_delay) / to_seconds(delays.stall_delay)});
    // In an overload any node may look slow once.
    const bool is_severe = max_delay > kSevereDelay && (!view.is_overloaded || record.max_level == 0);
    record.max_level = max_level < kMinLevel ? 0 : std::min(max_level, record.max_level);
    record.slowness.start(now_, kSlownessExclusion);
    relief_end_time_ = now_ + kMinSlowTime;
    const std::string reason = fmt::format("it delayed replication by {} ms", max_delay / 1ms);
    spdlog::info("node {} keeps {:.0f}% of a share: {}", view.nodes[node].name, 100 * record.max_level, reason);
    record.severe_slowness = is_severe ? reason : "";
  }
}

/// No move for load may undo a handover, unless the shard has lost the partition for carrying more than its share.
void HolderHealth::follow_handovers(const RoleView& view, const std::vector<PartitionInfo>& partitions) {
  std::optional<Layout> layout;
  view.visit_reports([&](ShardId primary, const LogReport& report) {
    for (const auto& [id, term, backup, is_planned] : report.leadership_changes) {
      if (!is_planned || id >= partitions.size() || !is_term_of_epoch(term, partitions[id].epoch)) {
        continue;
      }
      const Holders& holders = partitions[id].holders;
      const ShardId shard = holders[0].shard == primary ? holders.back().shard : holders[0].shard;
      if (!layout) {
        layout.emplace(view, partitions);
      }
      // A dominant partition also moves because it fills any holder.
      if (layout->get_max_level(shard) < kMaxSlowLoadRatio && !layout->is_dominant(view.load->get_expected(id))) {
        records_[shard.node].slowness.start(now_, kSlownessExclusion);
      }
    }
  });
}

void HolderHealth::choose_avoided_nodes(RoleView& view) {
  std::vector<NodeId> nodes = view.list_nodes();
  std::erase_if(nodes, [&](NodeId node) { return !view.is_eligible(node); });
  std::ranges::stable_sort(nodes, {}, [this](NodeId node) {
    return std::pair(records_[node].max_level, -records_[node].slowness.end_time);
  });
  const bool lacks_capacity = view.lacks_capacity();
  const bool are_most_limiting = view.compute_limiting_fraction(Overload::kIngress) >= 0.5;
  ptrdiff_t free_count = count_removable_nodes(std::ssize(nodes));
  for (const NodeId node : nodes) {
    Record& record = records_[node];
    // A first failure or slowness may have been brief, and the other nodes cannot wait out its exclusion.
    if (lacks_capacity && record.failure.duration == kFailureExclusion) {
      record.failure.end_time = std::min(record.failure.end_time, now_);
    }
    if (are_most_limiting && record.slowness.duration == kSlownessExclusion && record.evidence == 0s) {
      record.slowness.end_time = std::min(record.slowness.end_time, now_);
    }
    record.max_level = now_ < record.slowness.end_time ? record.max_level : INFINITY;
    record.is_avoided = now_ < std::max(record.failure.end_time, record.slowness.end_time) && free_count-- > 0;
    view.observations[node].is_avoided = record.is_avoided;
    view.observations[node].max_level = record.is_avoided ? record.max_level : INFINITY;
  }
}

}  // namespace eagerpipe
