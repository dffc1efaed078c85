#include "cluster/tail_monitor.h"

#include <fmt/format.h>

#include "cluster/parallel_requests.h"

namespace eagerpipe {

nlohmann::json TailMonitor::fetch_tail(const AdminClient& client, const ClusterSnapshot& snapshot) {
  std::vector<const nlohmann::json*> nodes;
  for (const nlohmann::json& node : snapshot.summary["nodes"]) {
    if (snapshot.find_status(node["name"]) != nullptr && node["state"] != "removed") {
      nodes.push_back(&node);
      cursors_.try_emplace(node["name"]);
    }
  }
  const std::vector<NodeAnswer> answers = send_in_parallel(nodes.size(), [&](size_t index) {
    return client.post_json((*nodes[index])["admin_url"], fmt::format("/shards/{}", kTraceEventsRequest),
                            cursors_.at((*nodes[index])["name"]).make_request_arguments());
  });
  int64_t wall_time_ns = 0;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const std::string name = (*nodes[index])["name"];
    const nlohmann::json& clocks = snapshot.find_status(name)->at("clocks");
    wall_time_ns = std::max(wall_time_ns, clocks["wall_ns"].get<int64_t>());
    if (!answers[index].error) {
      std::vector<TraceEvent> events;
      const Duration clock_offset(clocks["wall_ns"].get<int64_t>() - clocks["monotonic_ns"].get<int64_t>());
      cursors_.at(name).read_answers(answers[index].body, clock_offset, events);
      traces_.add_events(name, (*nodes[index])["role"], events);
    }
  }
  traces_.erase_chunks_before(wall_time_ns - Duration(kWindow).count());
  return traces_.describe_tail(traces_.list_critical_paths());
}

}  // namespace eagerpipe
