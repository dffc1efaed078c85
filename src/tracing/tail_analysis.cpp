#include "tracing/tail_analysis.h"

#include <algorithm>
#include <map>
#include <numeric>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/table.h"

namespace eagerpipe {
namespace {

using nlohmann::json;
using Step = CriticalPath::Step;
using enum WaitQueue;

constexpr double kTailFraction = 0.01;
/// The table omits a wait below this share of the slow chunks' latency.
constexpr double kMinListedWaitShare = 0.03;
/// A node is listed if its share of the slow chunks exceeds its share of all chunks by this much.
constexpr double kMinExcessNodeShare = 0.25;

/// The two outcomes of a commit are one step of a path.
WaitQueue get_step_kind(WaitQueue queue) {
  return queue == kBackup ? kLogWrite : queue;
}

double sum_weights(std::span<const CriticalPath> paths) {
  return std::transform_reduce(paths.begin(), paths.end(), 0.0, std::plus{}, std::mem_fn(&CriticalPath::weight));
}

/// Calls `visit(step, wait_ms)` with each step's contribution to the mean latency of `paths`.
template <class Visitor>
void visit_waits(std::span<const CriticalPath> paths, Visitor&& visit) {
  const double total_weight = sum_weights(paths);
  for (const CriticalPath& path : paths) {
    for (size_t index = 1; index < path.steps.size(); ++index) {
      const auto wait_ns = static_cast<double>(path.steps[index].time_ns - path.steps[index - 1].time_ns);
      visit(path.steps[index], wait_ns / 1e6 * path.weight / total_weight);
    }
  }
}

/// By node index, the share of `paths` that pass the node.
std::map<uint32_t, double> compute_node_shares(std::span<const CriticalPath> paths) {
  const double total_weight = sum_weights(paths);
  std::map<uint32_t, double> shares;
  for (const CriticalPath& path : paths) {
    for (size_t index = 0; index < path.steps.size(); ++index) {
      if (index == 0 || path.steps[index].node_index != path.steps[index - 1].node_index) {
        shares[path.steps[index].node_index] += path.weight / total_weight;
      }
    }
  }
  return shares;
}

}  // namespace

void CriticalPath::extend(int64_t due_time_ns, int64_t delivery_time_ns) {
  steps.insert(steps.begin(), {std::min(due_time_ns, steps.front().time_ns), steps.front().node_index});
  steps.push_back({std::max(delivery_time_ns, steps.back().time_ns), steps.back().node_index, kDelivery});
}

void TraceSet::add_events(const std::string& node_name, const std::string& role, std::span<const TraceEvent> events) {
  const auto node_index = static_cast<uint32_t>(std::ranges::find(nodes_, node_name, &Node::name) - nodes_.begin());
  if (node_index == nodes_.size()) {
    nodes_.push_back({node_name, static_cast<size_t>(std::ranges::find(roles_, role) - roles_.begin())});
  }
  for (const TraceEvent& event : events) {
    Chunk& chunk = chunks_[event.key];
    // The samples of the shards are nested, so the smallest decides whether a trace is complete.
    chunk.weight = std::max(chunk.weight, event.weight);
    chunk.events.push_back({event.time_ns, node_index, event.queue});
  }
}

void TraceSet::erase_chunks_before(int64_t time_ns) {
  absl::erase_if(chunks_, [&](const auto& entry) {
    return std::ranges::max(entry.second.events, {}, &Step::time_ns).time_ns < time_ns;
  });
}

std::optional<CriticalPath> TraceSet::find_critical_path(uint64_t key) const {
  const auto chunk = chunks_.find(key);
  if (chunk == chunks_.end()) {
    return std::nullopt;
  }
  // After a replay, the attempt that counts is the last before `end_ns`. If clocks differ, there may be none, and the
  // first attempt is taken.
  const auto find_event = [&](size_t hop_index, WaitQueue queue, int64_t end_ns) {
    const auto get_rank = [&](const Step& step) {
      return step.time_ns <= end_ns ? std::pair(1, step.time_ns) : std::pair(0, -step.time_ns);
    };
    const Step* best = nullptr;
    for (const Step& event : chunk->second.events) {
      if (get_step_kind(event.queue) == queue && nodes_[event.node_index].hop_index == hop_index &&
          (best == nullptr || get_rank(event) > get_rank(*best))) {
        best = &event;
      }
    }
    return best;
  };
  // The path is built backwards from its end.
  std::vector<Step> steps;
  const auto prepend_step = [&](size_t hop_index, WaitQueue queue) {
    const int64_t end_ns = steps.empty() ? INT64_MAX : steps.back().time_ns;
    const Step* event = find_event(hop_index, queue, queue == kTap ? INT64_MIN : end_ns);
    if (event != nullptr) {
      steps.push_back({std::min(event->time_ns, end_ns), event->node_index, event->queue});
    }
    return event != nullptr;
  };
  const size_t sink_index = roles_.size() - 1;
  prepend_step(sink_index, kConsumer);
  if (!prepend_step(sink_index, kLogWrite) || !prepend_step(sink_index, kAcceptMark)) {
    return std::nullopt;
  }
  const size_t mark_index = steps.size() - 1;
  for (size_t hop_index = sink_index; hop_index > 0; --hop_index) {
    if (!prepend_step(hop_index, hop_index == sink_index ? kSink : kRunQueue) || !prepend_step(hop_index, kLink)) {
      return std::nullopt;
    }
  }
  if (!prepend_step(0, kRoute)) {
    return std::nullopt;
  }
  // A result that waited for its accept mark was delayed by the commit at ingress, and not by the stages.
  if (steps[mark_index].time_ns > steps[mark_index + 1].time_ns && find_event(0, kLogWrite, INT64_MAX) != nullptr) {
    steps.resize(mark_index + 1);
    prepend_step(0, kLogWrite);
  }
  // These are missing if the ingress node that recorded them has failed.
  for (const WaitQueue queue : {kLogBuffer, kLink, kAdmission, kTap}) {
    prepend_step(0, queue);
  }
  return CriticalPath{chunk->second.weight, {steps.rbegin(), steps.rend()}};
}

std::vector<CriticalPath> TraceSet::list_critical_paths() const {
  std::vector<CriticalPath> paths;
  for (const auto& [key, chunk] : chunks_) {
    if (auto path = find_critical_path(key)) {
      paths.push_back(*std::move(path));
    }
  }
  return paths;
}

json TraceSet::describe_tail(std::vector<CriticalPath> paths) const {
  if (paths.empty()) {
    return nullptr;
  }
  std::ranges::sort(paths, std::greater{}, &CriticalPath::get_latency_ns);
  size_t slow_count = 0;
  double missing_weight = kTailFraction * sum_weights(paths);
  while (missing_weight > 0) {
    missing_weight -= paths[slow_count++].weight;
  }
  const auto slow_paths = std::span(paths).first(slow_count);
  double mean_ms = 0;
  visit_waits(slow_paths, [&](const Step& /*step*/, double wait_ms) { mean_ms += wait_ms; });
  return {{"sample_count", paths.size()},
          {"slow_sample_count", slow_count},
          {"min_latency_ms", static_cast<double>(slow_paths.back().get_latency_ns()) / 1e6},
          {"mean_latency_ms", mean_ms},
          {"waits", describe_waits(slow_paths, paths)},
          {"frequent_nodes", list_frequent_nodes(slow_paths, paths)}};
}

json TraceSet::describe_waits(std::span<const CriticalPath> slow_paths, std::span<const CriticalPath> paths) const {
  struct Wait {
    double slow_ms = 0;
    double all_ms = 0;
    std::map<uint32_t, double> slow_ms_by_node;
  };
  std::map<std::pair<size_t, WaitQueue>, Wait> waits;
  const auto get_wait = [&](const Step& step) -> Wait& {
    return waits[{nodes_[step.node_index].hop_index, step.queue}];
  };
  visit_waits(paths, [&](const Step& step, double wait_ms) { get_wait(step).all_ms += wait_ms; });
  visit_waits(slow_paths, [&](const Step& step, double wait_ms) {
    get_wait(step).slow_ms += wait_ms;
    get_wait(step).slow_ms_by_node[step.node_index] += wait_ms;
  });
  std::vector<json> rows;
  for (const auto& [location, wait] : waits) {
    if (wait.slow_ms > 0) {
      const auto [node_index, node_ms] =
          *std::ranges::max_element(wait.slow_ms_by_node, {}, [](const auto& entry) { return entry.second; });
      rows.push_back({{"role", roles_[location.first]},
                      {"queue", get_name(location.second)},
                      {"slow_mean_ms", wait.slow_ms},
                      {"all_mean_ms", wait.all_ms},
                      {"node", nodes_[node_index].name},
                      {"node_share", node_ms / wait.slow_ms}});
    }
  }
  std::ranges::stable_sort(rows, std::greater{}, [](const json& row) { return row["slow_mean_ms"].get<double>(); });
  return rows;
}

json TraceSet::list_frequent_nodes(std::span<const CriticalPath> slow_paths,
                                   std::span<const CriticalPath> paths) const {
  const std::map<uint32_t, double> shares = compute_node_shares(paths);
  json nodes = json::array();
  for (const auto& [node_index, slow_share] : compute_node_shares(slow_paths)) {
    if (const double share = shares.at(node_index); slow_share - share >= kMinExcessNodeShare) {
      nodes.push_back({{"node", nodes_[node_index].name}, {"slow_share", slow_share}, {"all_share", share}});
    }
  }
  return nodes;
}

std::string format_tail(std::string_view subject, const json& tail) {
  if (tail.is_null()) {
    return "";
  }
  const auto format_ms = [](const json& value) { return fmt::format("{:.1f}", value.get<double>()); };
  const auto format_share = [](const json& value) { return fmt::format("{:.0f}%", 100 * value.get<double>()); };
  std::vector<TableRow> rows = {{"HOP", "QUEUE", "SLOWEST, ms", "ALL, ms", "MOSTLY ON"}};
  for (const json& wait : tail["waits"]) {
    if (wait["slow_mean_ms"] >= kMinListedWaitShare * tail["mean_latency_ms"].get<double>()) {
      rows.push_back({wait["role"], wait["queue"], format_ms(wait["slow_mean_ms"]), format_ms(wait["all_mean_ms"]),
                      fmt::format("{} ({})", wait["node"].get<std::string>(), format_share(wait["node_share"]))});
    }
  }
  std::string text =
      fmt::format("slowest 1% of {}: at least {} ms, mean {} ms ({} of {} samples)\n{}", subject,
                  format_ms(tail["min_latency_ms"]), format_ms(tail["mean_latency_ms"]),
                  tail["slow_sample_count"].dump(), tail["sample_count"].dump(), format_table(std::move(rows)));
  for (const json& node : tail["frequent_nodes"]) {
    text += fmt::format("{} of them passed {}, against {} of all\n", format_share(node["slow_share"]),
                        node["node"].get<std::string>(), format_share(node["all_share"]));
  }
  return text + '\n';
}

}  // namespace eagerpipe
