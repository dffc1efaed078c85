#include "bench/hosts/node_monitor.h"

#include <algorithm>
#include <cmath>
#include <csignal>

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "bench/hosts/machine_probe.h"
#include "bench/load/run_in_parallel.h"

namespace eagerpipe::bench {
namespace {

constexpr size_t kRequestThreadCount = 64;
constexpr Duration kRequestTimeout = 2s;
/// Per shard and second; a stage's turn takes longer than the inverse.
constexpr size_t kMaxTraceIntervalCount = 1'000'000;
/// Enough for the bytes received in the last 2 s.
constexpr size_t kSurveySampleCount = 8;

}  // namespace

void append_routes(const Workload& workload, const nlohmann::json& streams, std::vector<StreamRoute>& routes) {
  for (const nlohmann::json& stream : streams) {
    if (const auto index =
            workload.find_stream(stream.at("tenant").get<std::string>(), stream.at("name").get<std::string>())) {
      routes.push_back({*index, stream.at("route"), {stream.at("result_count"), stream.at("accepted_count")}});
    }
  }
}

void record_pending_chunks(const std::vector<NodeSurvey>& surveys, History& history) {
  for (const NodeSurvey& survey : surveys) {
    for (const StreamRoute& route : survey.routes) {
      if (route.pending_chunks.begin_sequence < route.pending_chunks.end_sequence) {
        history.pending_chunks[route.stream_index] = route.pending_chunks;
      }
    }
  }
}

NodeMonitor::NodeMonitor(const Workload& workload, const std::vector<LocalProcess>& processes, ClientConfig config,
                         RunClock clock, bool is_tracing)
    : workload_(workload), admin_(std::move(config), kRequestTimeout), clock_(clock), is_tracing_(is_tracing) {
  for (const LocalProcess& process : processes) {
    nodes_.push_back({.record = {process.name, process.role}, .admin_url = process.admin_url, .pid = process.pid});
  }
  thread_ = std::jthread([this](const std::stop_token& stop_token) { sample_periodically(stop_token); });
}

size_t NodeMonitor::find_index(const std::string& name) const {
  return std::ranges::find_if(nodes_, [&](const Node& node) { return node.record.name == name; }) - nodes_.begin();
}

pid_t NodeMonitor::exchange_pid(const std::string& name, pid_t pid) {
  const std::lock_guard lock(state_mutex_);
  return std::exchange(nodes_.at(find_index(name)).pid, pid);
}

pid_t NodeMonitor::set_paused(const std::string& name, bool is_paused) {
  const std::lock_guard lock(state_mutex_);
  Node& node = nodes_.at(find_index(name));
  node.is_paused = is_paused;
  return node.pid;
}

void NodeMonitor::signal_if_responsive(const std::string& name, int signal_number) const {
  const std::lock_guard lock(state_mutex_);
  if (const Node& node = nodes_[find_index(name)]; node.pid != 0 && !node.is_paused) {
    kill(node.pid, signal_number);
  }
}

bool NodeMonitor::is_responsive(const std::string& name) const {
  const std::lock_guard lock(state_mutex_);
  const Node& node = nodes_.at(find_index(name));
  return node.pid != 0 && !node.is_paused && read_process_statistics(node.pid);
}

void NodeMonitor::sample_periodically(const std::stop_token& stop_token) try {
  // Shortly before each whole second, at which faults tend to start.
  constexpr double kLeadS = 0.05;
  SocketQueueMeter socket_meter;
  std::condition_variable_any condition;
  std::unique_lock lock(sampling_mutex_);
  while (true) {
    const TimePoint time = clock_.to_time_point(std::floor(clock_.read_time_s() + kLeadS) + 1 - kLeadS);
    condition.wait_until(lock, stop_token, time, [] { return false; });
    sample_nodes();
    if (stop_token.stop_requested()) {
      return;
    }
    // With many sockets this takes long, and must not delay a survey.
    lock.unlock();
    const auto queued_bytes = socket_meter.measure_queued_bytes(list_pids());
    lock.lock();
    for (Node& node : nodes_) {
      if (std::vector<NodeSample>& samples = node.record.samples;
          !samples.empty() && queued_bytes.contains(samples.back().pid)) {
        samples.back().socket_queue_bytes = queued_bytes.at(samples.back().pid);
      }
    }
  }
} catch (const std::exception& error) {
  errors_.push_back(fmt::format("cannot sample the nodes: {}", error.what()));
}

std::vector<pid_t> NodeMonitor::list_pids() const {
  const std::lock_guard lock(state_mutex_);
  std::vector<pid_t> pids;
  std::ranges::transform(nodes_, std::back_inserter(pids), &Node::pid);
  return pids;
}

void NodeMonitor::sample_nodes() {
  run_in_parallel(nodes_.size(), kRequestThreadCount, [&](size_t index, size_t) { sample_node(nodes_[index]); });
}

void NodeMonitor::sample_node(Node& node) {
  std::unique_lock lock(state_mutex_);
  if (node.pid == 0) {
    return;
  }
  NodeSample sample{.time_s = clock_.read_time_s(), .pid = node.pid};
  const auto statistics = read_process_statistics(node.pid);
  if (!statistics) {
    node.pid = 0;
    node.record.unplanned_exits_s.push_back(sample.time_s);
    spdlog::warn("{} exited unplanned before {:.1f} s", node.record.name, sample.time_s);
    return;
  }
  const bool has_api = !node.is_paused && node.record.role != kEtcdRole;
  lock.unlock();

  std::vector<NodeSample>& samples = node.record.samples;
  if (!samples.empty() && samples.back().pid != sample.pid) {
    node.earlier_cpu_s = samples.back().cpu_s;
  }
  sample.cpu_s = node.earlier_cpu_s + statistics->cpu_s;
  sample.steal_s = read_steal_s();
  sample.peak_resident_bytes = statistics->peak_resident_bytes;
  try {
    if (has_api) {
      read_status(node, sample);
      read_trace(node);
      read_trace_events(node);
    }
  } catch (const Error& error) {
    spdlog::debug("{} gave no status: {}", node.record.name, error.what());
  }
  samples.push_back(std::move(sample));
}

void NodeMonitor::read_status(const Node& node, NodeSample& sample) const {
  const nlohmann::json status = admin_.get_json(node.admin_url, "/status");
  sample.time_s = clock_.read_time_s();
  sample.has_status = true;
  sample.is_leader = status.at("is_leader");
  sample.buffer_used_bytes = status.at("buffers").at("used_bytes");
  sample.buffer_peak_bytes = status.at("buffers").at("peak_bytes");
  for (const nlohmann::json& port : status.at("ports")) {
    sample.port_bytes.push_back(port.at("sent_bytes"));
    sample.port_bytes.push_back(port.at("received_bytes"));
  }
  for (const nlohmann::json& shard : status.at("shards")) {
    sample.add_shard_counters(node.record.role, shard);
  }
}

void NodeMonitor::read_trace(Node& node) const {
  const Scenario& scenario = workload_.get_scenario();
  if (!is_tracing_ || std::ranges::count(scenario.cluster.pipeline.stages, node.record.role, &StageSpec::role) == 0) {
    return;
  }
  const auto to_time_s = [&](const nlohmann::json& ns) {
    return clock_.to_time_s(TimePoint(Duration(ns.get<int64_t>())));
  };
  for (const nlohmann::json& shard :
       admin_.post_json(node.admin_url, "/shards/trace", {{"max_interval_count", kMaxTraceIntervalCount}})) {
    for (const nlohmann::json& interval : shard) {
      for (const StreamClass& stream_class : scenario.classes) {
        if (const auto index = workload_.find_stream(stream_class.tenant, interval.at("name").get<std::string>())) {
          node.record.compute_intervals.push_back(
              {*index, interval.at("sequence"), to_time_s(interval.at("start_ns")), to_time_s(interval.at("end_ns"))});
          break;
        }
      }
    }
  }
}

void NodeMonitor::read_trace_events(Node& node) const {
  if (node.record.trace_events.size() < kMaxTraceEventCount / nodes_.size()) {
    const nlohmann::json answers = admin_.post_json(node.admin_url, fmt::format("/shards/{}", kTraceEventsRequest),
                                                    node.trace_cursor.make_request_arguments());
    node.trace_cursor.read_answers(answers, -clock_.origin.time_since_epoch(), node.record.trace_events);
  }
}

std::vector<StreamRoute> NodeMonitor::read_routes(const Node& node) const {
  std::vector<StreamRoute> routes;
  try {
    for (const nlohmann::json& shard : admin_.post_json(node.admin_url, "/shards/streams")) {
      append_routes(workload_, shard, routes);
    }
  } catch (const Error& error) {
    spdlog::warn("{} did not list its streams, so none of them counts as unaffected: {}", node.record.name,
                 error.what());
  }
  return routes;
}

NodeSurvey NodeMonitor::survey_nodes() {
  std::vector<std::vector<StreamRoute>> routes(nodes_.size());
  run_in_parallel(nodes_.size(), kRequestThreadCount, [&](size_t index, size_t) {
    if (nodes_[index].record.role == kIngressRole && is_responsive(nodes_[index].record.name)) {
      routes[index] = read_routes(nodes_[index]);
    }
  });
  const std::lock_guard lock(sampling_mutex_);
  sample_nodes();
  NodeSurvey survey;
  for (size_t index = 0; index < nodes_.size(); ++index) {
    const NodeRecord& record = nodes_[index].record;
    const auto end = record.samples.end();
    survey.nodes.push_back(
        {record.name, record.role, {end - std::min(kSurveySampleCount, record.samples.size()), end}});
    std::ranges::move(routes[index], std::back_inserter(survey.routes));
  }
  return survey;
}

void NodeMonitor::stop(History& history) {
  thread_.request_stop();
  thread_.join();
  for (const Node& node : nodes_) {
    history.nodes.push_back(node.record);
  }
  std::ranges::move(errors_, std::back_inserter(history.errors));
}

}  // namespace eagerpipe::bench
