#include "controller/slow_node_detector.h"

#include <algorithm>
#include <utility>
#include <vector>

#include <fmt/core.h>

#include "base/median.h"

namespace eagerpipe {
namespace {

using Bottleneck = SlowNodeDetector::Bottleneck;
using SlowNode = SlowNodeDetector::SlowNode;

constexpr uint64_t kMinSlowdownFactor = 3;
/// A primary that its follower limits sends the same bytes to the next role too, so its throughput falls less.
constexpr uint64_t kMinThroughputFactor = 2;
constexpr Duration kMinBacklogDuration = 1500ms;
constexpr Duration kMinStragglerDuration = 4s;
constexpr uint64_t kMaxPeerLoadPercent = 90;

/// A lower bound of the capacity. With a backlog of its own, a resource has no more.
uint64_t get_proven_rate(const ResourceLoad& load) {
  return std::max(load.bytes_per_s, load.transfer_bytes_per_s);
}

bool is_slow(const ResourceLoad& load, uint64_t expected_bytes_per_s) {
  return get_proven_rate(load) * kMinSlowdownFactor < expected_bytes_per_s;
}

uint64_t compute_recovered_rate(const Bottleneck& bottleneck) {
  const uint64_t bytes_per_s = bottleneck.load.bytes_per_s;
  return std::min(2 * bytes_per_s, (3 * bytes_per_s + bottleneck.expected_bytes_per_s) / 4);
}

std::vector<uint64_t> list_peaks(const std::vector<Bottleneck>& candidates) {
  std::vector<uint64_t> peaks(candidates.size());
  std::ranges::transform(candidates, peaks.begin(), &Bottleneck::expected_bytes_per_s);
  return peaks;
}

std::string describe_rate(const Bottleneck& bottleneck) {
  return fmt::format("{:.1f} MB/s instead of {:.1f}", static_cast<double>(bottleneck.load.bytes_per_s) / 1e6,
                     static_cast<double>(bottleneck.expected_bytes_per_s) / 1e6);
}

/// kNoNode unless the backlogged shards of a node all replicate to the same one.
NodeId find_sole_follower(const NodeObservation& observation) {
  std::optional<NodeId> follower;
  for (const LogReport& report : observation.reports) {
    if (report.port_load.has_backlog) {
      follower = follower.value_or(report.sole_follower) == report.sole_follower ? report.sole_follower : kNoNode;
    }
  }
  return follower.value_or(kNoNode);
}

SlowNode blame_disk(const Bottleneck& disk) {
  return {disk.node, &LogReport::disk_load, compute_recovered_rate(disk), "its disk writes " + describe_rate(disk)};
}

SlowNode blame_ports(const RoleView& view, const Bottleneck& ports) {
  return {ports.node, &LogReport::port_load, compute_recovered_rate(ports),
          "each of its ports carries " + describe_rate(ports), find_sole_follower(view.observations[ports.node])};
}

std::optional<SlowNode> find_slow_link_end(const RoleView& view, const Bottleneck& ports) {
  const bool has_fast_frames = ports.load.transfer_bytes_per_s * kMinSlowdownFactor >= ports.expected_bytes_per_s;
  // With one follower, either end can cause the backlog. A slow follower does if the primary's frames to other roles
  // are fast, or if it carries more than the primary.
  const NodeId follower = find_sole_follower(view.observations[ports.node]);
  if (follower < view.nodes.size() && view.is_eligible(follower)) {
    const ResourceLoad load = sum_shard_loads(view.observations[follower], &LogReport::port_load);
    if (is_slow(load, ports.expected_bytes_per_s) && (has_fast_frames || load.bytes_per_s > ports.load.bytes_per_s)) {
      return SlowNode{follower, &LogReport::port_load, compute_recovered_rate(ports),
                      fmt::format("it limits each port of {} to {}", view.nodes[ports.node].name, describe_rate(ports)),
                      ports.node};
    }
  }
  return is_slow(ports.load, ports.expected_bytes_per_s) ? std::optional(blame_ports(view, ports)) : std::nullopt;
}

}  // namespace

std::optional<SlowNodeDetector::SlowNode> SlowNodeDetector::find_slow_node(const RoleView& view, Duration now) {
  const std::vector<Bottleneck> disk_loads = disks_.record_loads(view);
  const std::vector<Bottleneck> port_loads = ports_.record_loads(view);
  const auto disk = disks_.find_bottleneck(disk_loads, now);
  const auto ports = ports_.find_bottleneck(port_loads, now);
  const Duration interval = std::min<Duration>(now - std::exchange(last_update_time_, now), 500ms);
  const auto disk_straggler = disks_.find_straggler(view, disk_loads, interval);
  const auto port_straggler = ports_.find_straggler(view, port_loads, interval);
  if (disk && is_slow(disk->load, disk->expected_bytes_per_s)) {
    return blame_disk(*disk);
  }
  if (std::optional<SlowNode> slow_node = ports ? find_slow_link_end(view, *ports) : std::nullopt) {
    return slow_node;
  }
  if (disk_straggler) {
    return blame_disk(*disk_straggler);
  }
  return port_straggler ? std::optional(blame_ports(view, *port_straggler)) : std::nullopt;
}

std::vector<Bottleneck> SlowNodeDetector::Resource::record_loads(const RoleView& view) {
  std::vector<Bottleneck> candidates;
  for (size_t node = 0; node < view.nodes.size(); ++node) {
    if (!view.is_eligible(node)) {
      histories_.erase(node);
      continue;
    }
    const ResourceLoad load = sum_shard_loads(view.observations[node], load_);
    uint64_t& peak_bytes_per_s = histories_[node].peak_bytes_per_s;
    peak_bytes_per_s = std::max(peak_bytes_per_s, get_proven_rate(load));
    candidates.push_back({static_cast<NodeId>(node), load, peak_bytes_per_s});
  }
  return candidates;
}

std::optional<Bottleneck> SlowNodeDetector::Resource::find_bottleneck(std::vector<Bottleneck> candidates,
                                                                      Duration now) {
  std::vector<uint64_t> peaks = list_peaks(candidates);
  std::ranges::sort(peaks);
  std::optional<Bottleneck> slowest;
  size_t slow_count = 0;
  for (Bottleneck& candidate : candidates) {
    // The upper quartile, because a node that has had little load has proven little.
    candidate.expected_bytes_per_s = std::max(candidate.expected_bytes_per_s, peaks[peaks.size() * 3 / 4]);
    const ResourceLoad& load = candidate.load;
    std::optional<Duration>& start_time = histories_[candidate.node].backlog_start_time;
    if (!load.has_backlog || load.bytes_per_s * kMinThroughputFactor >= candidate.expected_bytes_per_s) {
      start_time.reset();
      continue;
    }
    start_time = start_time.value_or(now);
    slow_count += is_slow(load, candidate.expected_bytes_per_s) ? 1 : 0;
    if (now - *start_time >= kMinBacklogDuration &&
        (!slowest || get_proven_rate(load) < get_proven_rate(slowest->load))) {
      slowest = candidate;
    }
  }
  return 2 * slow_count > candidates.size() ? std::nullopt : slowest;
}

std::optional<Bottleneck> SlowNodeDetector::Resource::find_straggler(const RoleView& view,
                                                                     std::vector<Bottleneck> candidates,
                                                                     Duration interval) {
  std::vector<uint64_t> peaks = list_peaks(candidates);
  uint64_t total_bytes_per_s = 0;
  for (Bottleneck& candidate : candidates) {
    ResourceLoad& load = candidate.load;
    load.has_backlog |= load_ == &LogReport::port_load && view.observations[candidate.node].is_intermittent;
    total_bytes_per_s += load.bytes_per_s;
    Duration& duration = histories_[candidate.node].net_backlog_duration;
    duration = std::clamp<Duration>(duration + (load.has_backlog ? interval : -interval), 0s, kMinStragglerDuration);
  }
  std::erase_if(candidates, [this](const Bottleneck& candidate) {
    return histories_[candidate.node].net_backlog_duration <= kMinStragglerDuration / 2;
  });
  if (candidates.size() != 1 || histories_[candidates[0].node].net_backlog_duration < kMinStragglerDuration) {
    return std::nullopt;
  }
  const uint64_t peer_count = peaks.size() - 1;
  candidates[0].expected_bytes_per_s = compute_lower_median(std::move(peaks));
  const uint64_t bytes_per_s = candidates[0].load.bytes_per_s;
  const bool is_hot = bytes_per_s * peer_count > total_bytes_per_s - bytes_per_s;
  const bool fits_peers =
      total_bytes_per_s < peer_count * candidates[0].expected_bytes_per_s / 100 * kMaxPeerLoadPercent;
  return candidates[0].load.has_backlog && !is_hot && fits_peers ? std::optional(candidates[0]) : std::nullopt;
}

void SlowNodeDetector::Resource::restart_backlogs() {
  for (auto& [node, history] : histories_) {
    history.backlog_start_time.reset();
    history.net_backlog_duration = {};
  }
}

ResourceLoad sum_shard_loads(const NodeObservation& observation, ResourceLoad LogReport::*resource) {
  ResourceLoad sum;
  for (const LogReport& report : observation.reports) {
    const ResourceLoad& load = report.*resource;
    sum.bytes_per_s += load.bytes_per_s;
    sum.transfer_bytes_per_s = std::max(sum.transfer_bytes_per_s, load.transfer_bytes_per_s);
    sum.has_backlog |= load.has_backlog;
  }
  return sum;
}

}  // namespace eagerpipe
