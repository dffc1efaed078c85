#include "cluster/cluster_status.h"

#include <algorithm>
#include <set>

#include <fmt/format.h>

#include "base/median.h"
#include "cluster/parallel_requests.h"
#include "cluster/unread_results.h"

namespace eagerpipe {
namespace {

using nlohmann::json;

constexpr double kLogWarningFraction = 0.7;
constexpr double kTombstoneWarningFraction = 0.8;
constexpr std::chrono::days kCertificateWarningTime{14};

std::vector<NodeAnswer> get_from_all(const AdminClient& client, const std::vector<std::string>& urls,
                                     const std::string& path) {
  return send_in_parallel(urls.size(), [&](size_t index) { return client.get_json(urls[index], path); });
}

bool is_running(const json& node) {
  return node["state"] == "up" || node["state"] == "draining";
}

/// Asks the running nodes of the summary that have not been asked yet.
void fetch_missing_statuses(const AdminClient& client, ClusterSnapshot& snapshot) {
  std::vector<std::string> urls;
  for (const json& node : snapshot.summary["nodes"]) {
    if (is_running(node) && !snapshot.statuses.contains(node["name"]) && !snapshot.errors.contains(node["admin_url"])) {
      urls.push_back(node["admin_url"]);
    }
  }
  for (size_t index = 0; NodeAnswer & answer : get_from_all(client, urls, "/status")) {
    if (const std::string& url = urls[index++]; answer.error) {
      snapshot.errors[url] = answer.error->what();
    } else {
      const std::string name = answer.body["name"];
      snapshot.statuses[name] = std::move(answer.body);
    }
  }
}

/// Takes the summary of the node whose status shows the newest map. Returns whether that changed the summary.
bool fetch_newer_summary(const AdminClient& client, ClusterSnapshot& snapshot) {
  uint64_t version = snapshot.summary["version"];
  std::string url;
  for (const json& node : snapshot.summary["nodes"]) {
    const json* status = is_running(node) ? snapshot.find_status(node["name"]) : nullptr;
    if (status != nullptr && !(*status)["node_id"].is_null() && (*status)["map_version"] > version) {
      version = (*status)["map_version"];
      url = node["admin_url"];
    }
  }
  if (url.empty()) {
    return false;
  }
  try {
    // The node may have restarted with an empty disk.
    if (json summary = client.get_json(url, "/summary"); summary["version"] >= version) {
      snapshot.summary = std::move(summary);
      return true;
    }
  } catch (const Error& error) {
    snapshot.errors[url] = error.what();
  }
  return false;
}

class HealthChecker {
 public:
  HealthChecker(const AdminClient& client, const ClusterSnapshot& snapshot) : client_(client), snapshot_(snapshot) {}

  ClusterHealth check() {
    if (snapshot_.summary["nodes"].empty()) {
      check_first_map();
      return health_;
    }
    check_nodes();
    check_partitions();
    check_controller_count();
    check_controllers();
    for (const auto& [name, status] : snapshot_.statuses) {
      check_machine(name, status);
      check_shards(name, status);
    }
    check_streams();
    check_headroom();
    for (const std::string& cause : describe_unread_results(snapshot_, is_sink_log_nearly_full_)) {
      report(ExitCode::kDegraded, "{}", cause);
    }
    return health_;
  }

 private:
  template <class... Arguments>
  void report(ExitCode status, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    health_.status = std::max(health_.status, status);
    health_.problems.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  std::string find_cause(const json& node) const {
    const auto error = snapshot_.errors.find(node["admin_url"]);
    return error == snapshot_.errors.end() ? "" : fmt::format(" ({})", error->second);
  }

  void check_first_map() {
    report(ExitCode::kUnavailable, "no node has joined yet: the first map needs a leader and running nodes");
    for (const NodeAnswer& answer : get_from_all(client_, client_.get_config().controller_urls, "/etcd")) {
      if (const std::string problem = answer.error ? "" : answer.body["problem"]; !problem.empty()) {
        report(ExitCode::kUnavailable, "{}", problem);
      }
    }
  }

  void check_nodes() {
    for (const json& node : snapshot_.summary["nodes"]) {
      const std::string name = node["name"];
      const json* status = snapshot_.find_status(name);
      for (const std::string other_name : node.value("address_conflicts", json())) {
        report(ExitCode::kDegraded,
               "node {} advertises an address of node {}, so peers reach only one of them; check network.advertise",
               name, other_name);
      }
      if (node["state"] == "down") {
        report(ExitCode::kDegraded, "node {} is down", name);
      } else if (node["state"] != "removed" && (status == nullptr || (*status)["node_id"].is_null())) {
        report(ExitCode::kDegraded, "node {} {}", name,
               status == nullptr ? "does not answer" + find_cause(node) : "has not joined");
      } else if (node["state"] != "removed" && (*status)["map_version"] > snapshot_.summary["version"]) {
        report(ExitCode::kDegraded, "node {} has a newer map, which could not be fetched{}", name, find_cause(node));
      }
    }
    for (const json& role : snapshot_.summary["roles"]) {
      check_role(role);
    }
  }

  void check_role(const std::string& role) {
    size_t running_count = 0;
    size_t draining_count = 0;
    for (const json& node : snapshot_.summary["nodes"]) {
      if (node["role"] == role && is_running(node) && snapshot_.find_status(node["name"]) != nullptr) {
        ++running_count;
        draining_count += node["state"] == "draining" ? 1 : 0;
      }
    }
    const size_t min_count = role == kIngressRole || role == kSinkRole ? 2 : 1;
    if (running_count < min_count) {
      report(ExitCode::kUnavailable, "role {} has too few running nodes: {}", role, running_count);
    } else if (draining_count > 0 && running_count - draining_count <= min_count) {
      report(ExitCode::kDegraded, "role {} would not continue through a failure while {} of its {} nodes are drained",
             role, draining_count, running_count);
    } else if (running_count == min_count) {
      health_.warnings.push_back(fmt::format("role {} has no spare node, so one failure would stop it", role));
    }
  }

  void check_partitions() {
    for (const std::string& problem : describe_unavailable_partitions(snapshot_.summary)) {
      report(ExitCode::kUnavailable, "{}", problem);
    }
    for (const auto& [role, partitions] : snapshot_.summary["partitions"].items()) {
      if (const size_t count = partitions["under_replicated_count"]; count > 0) {
        report(ExitCode::kDegraded, "{} {} partitions are under-replicated", count, role);
      }
    }
  }

  /// Addresses may be translated, so only their number is compared.
  void check_controller_count() {
    std::set<std::string> names;
    for (const json& node : snapshot_.summary["nodes"]) {
      if (node["role"] == kControllerRole) {
        names.insert(node["name"]);
      }
    }
    if (const size_t count = client_.get_config().controller_urls.size(); names.size() < count) {
      report(ExitCode::kDegraded, "only {} of the {} controllers in controller_urls have ever joined", names.size(),
             count);
    }
  }

  void check_controllers() {
    std::vector<std::string> leader_names;
    for (const json& node : snapshot_.summary["nodes"]) {
      const json* status = snapshot_.find_status(node["name"]);
      try {
        if (status != nullptr && is_running(node) && node["role"] == kControllerRole) {
          check_controller(node["admin_url"], (*status)["is_leader"]);
          if ((*status)["is_leader"]) {
            leader_names.push_back(node["name"]);
          }
        }
      } catch (const Error& error) {
        report(ExitCode::kDegraded, "{}", error.what());
      }
    }
    if (leader_names.size() > 1) {
      report(ExitCode::kDegraded,
             "{} all lead; unless that ends at once, their writes to etcd fail or they use separate etcd clusters",
             fmt::join(leader_names, ", "));
    } else if (leader_names.empty()) {
      report(ExitCode::kDegraded, "no controller leads, so a failed ingress or sink node would not be replaced");
      check_holders_without_leader("a controller leads");
    }
  }

  bool serves_all_partitions(const std::string& role) const {
    double served_count = 0;
    for (const json& node : snapshot_.summary["nodes"]) {
      if (const json* status = snapshot_.find_status(node["name"]); status != nullptr && node["role"] == role) {
        served_count += sum_node_shards(*status, "log", "primary_partition_count") -
                        sum_node_shards(*status, "log", "stalled_partition_count");
      }
    }
    return served_count >= snapshot_.summary["partitions"][role]["count"].get<double>();
  }

  /// Only a leader that has confirmed the map records in it that a partition is unavailable.
  void check_holders_without_leader(std::string_view awaited_event) {
    for (const json& node : snapshot_.summary["nodes"]) {
      const json* status = snapshot_.find_status(node["name"]);
      if (!is_running(node) || node["copy_count"] == 0) {
        continue;
      }
      const std::string name = node["name"];
      const bool is_answering = status != nullptr && !(*status)["node_id"].is_null();
      if (!is_answering && serves_all_partitions(node["role"])) {
        report(ExitCode::kDegraded, "the other holders serve the partitions of node {}, which is not replaced until {}",
               name, awaited_event);
      } else if (!is_answering) {
        report(ExitCode::kUnavailable, "the partitions of node {} are not served until {}", name, awaited_event);
      } else if (const double count = sum_node_shards(*status, "log", "stalled_partition_count"); count > 0) {
        report(ExitCode::kUnavailable, "{} partitions of node {} wait for their other holders", count, name);
      }
    }
  }

  void check_controller(const std::string& url, bool is_leader) {
    if (const std::string problem = client_.get_json(url, "/etcd")["problem"]; !problem.empty()) {
      report(ExitCode::kDegraded, "{}", problem);
    }
    if (!is_leader) {
      return;
    }
    const json leader = client_.post_json(url, "/controller/status");
    for (const json& warning : leader.value("warnings", json())) {
      health_.warnings.push_back(warning);
    }
    for (const json& problem : leader.value("problems", json())) {
      report(ExitCode::kDegraded, "{}", problem.get<std::string>());
    }
    if (leader["is_recovering_map"]) {
      check_holders_without_leader("the leader stops waiting");
    }
    for (const auto& [name, reason] : leader["impaired_nodes"].items()) {
      report(ExitCode::kDegraded, "node {} gets no partitions: {}", name, reason.get<std::string>());
    }
  }

  void check_machine(const std::string& name, const json& status) {
    for (size_t port = 0; port < status["ports"].size(); ++port) {
      if (const std::string problem = status["ports"][port].value("problem", ""); !problem.empty()) {
        report(ExitCode::kDegraded, "port {} of node {} is down: {}", port, name, problem);
      }
    }
    if (!status.contains("certificate")) {
      return;
    }
    if (const std::chrono::seconds remaining(status["certificate"]["remaining_s"].get<int64_t>());
        remaining < kCertificateWarningTime) {
      report(ExitCode::kDegraded,
             "the certificate of node {} expires in {} hours, or its authority does; run `cluster certify`, and "
             "install its files with tls/ca.pem",
             name, remaining / 1h);
    }
  }

  void check_streams() {
    for (const auto& [field, description] :
         {std::pair("disconnected_stream_count", "open streams have no tap; see `stream list`"),
          std::pair("quarantined_chunk_count", "chunks are quarantined; see `quarantine list`"),
          std::pair("dropped_packet_count", "packets were dropped at taps since ingress started; see `stream list`")}) {
      if (const double count = snapshot_.sum_shards(std::string(kIngressRole), "role", field); count > 0) {
        health_.warnings.push_back(fmt::format("{:.0f} {}", count, description));
      }
    }
  }

  void check_headroom() {
    std::vector<double> loads;
    for (const auto& [name, status] : snapshot_.statuses) {
      for (const json& shard : status["shards"]) {
        if (shard["role"].contains("pipeline_load_after_failure")) {
          loads.push_back(shard["role"]["pipeline_load_after_failure"]);
        }
      }
    }
    if (const double load = loads.empty() ? 0 : compute_lower_median(std::move(loads)); load >= 1) {
      health_.warnings.push_back(fmt::format(
          "a stage has no headroom for a failure: it needs {:.0f}% of its capacity without its largest node, so a "
          "failure would refuse the newest streams",
          100 * load));
    }
  }

  void check_shards(const std::string& name, const json& status) {
    if (const std::string error = status.value("disk_error", ""); !error.empty()) {
      report(ExitCode::kDegraded, "the disk of node {} fails: {}", name, error);
    }
    if (const std::string error = status.value("archive", json::object()).value("error", ""); !error.empty()) {
      report(ExitCode::kDegraded, "the packet archive of node {} fails: {}", name, error);
    }
    // The map does not show whether a standby has been repaired.
    if (const double count = sum_node_shards(status, "log", "damaged_partition_count"); count > 0) {
      report(ExitCode::kDegraded, "node {} has not yet repaired its damaged copies of {} partitions", name, count);
    }
    std::set<json> reported_limits;
    for (const json& shard : status["shards"]) {
      for (const json& limit : shard["transport"].value("reached_limits", json())) {
        if (!reported_limits.insert(limit).second) {
          continue;
        }
        const std::string tenant = limit["tenant"];
        health_.warnings.push_back(fmt::format("node {} refuses or closes links of {}, which has {}", name,
                                               tenant.empty() ? "the administrator" : "tenant " + tenant,
                                               limit["description"].get<std::string>()));
      }
      const json& role = shard["role"];
      for (const json& stream : role.contains("stalled_streams") ? role["stalled_streams"] : json()) {
        report(ExitCode::kDegraded, "generation {} of stream {:?} of tenant {} has stalled for {:.0f} s: {}",
               stream["generation"].dump(), stream["name"].get<std::string>(), stream["tenant"].get<std::string>(),
               stream["stall_s"].get<double>(), stream["reason"].get<std::string>());
      }
      for (const json& stream : role.contains("streams_with_drops") ? role["streams_with_drops"] : json()) {
        health_.warnings.push_back(fmt::format("the tap of stream {:?} of tenant {} has dropped {} packets",
                                               stream["name"].get<std::string>(), stream["tenant"].get<std::string>(),
                                               stream["dropped_packet_count"].dump()));
      }
      for (const json& limit : role.contains("limited_tenants") ? role["limited_tenants"] : json()) {
        health_.warnings.push_back(fmt::format("node {} refuses chunks of tenant {}: {}", name,
                                               limit["tenant"].get<std::string>(), limit["reason"].get<std::string>()));
      }
      if (const double fraction =
              role.contains("tombstone_limit_fraction") ? role["tombstone_limit_fraction"].get<double>() : 0;
          fraction > kTombstoneWarningFraction) {
        report(ExitCode::kDegraded,
               "the tombstones of finished streams on node {} are at {:.0f}% of the limit at which it refuses new "
               "streams; raise log.limit_bytes or lower ingress.tombstone_lifetime_s",
               name, 100 * fraction);
      }
      const json& log = shard["log"];
      const double fraction = log.is_null() ? 0 : log["used_bytes"].get<double>() / log["capacity_bytes"].get<double>();
      if (fraction > kLogWarningFraction) {
        report(ExitCode::kDegraded, "a log of node {} is {:.0f}% full", name, 100 * fraction);
        is_sink_log_nearly_full_ |= status["role"] == kSinkRole;
      }
    }
  }

  const AdminClient& client_;
  const ClusterSnapshot& snapshot_;
  ClusterHealth health_;
  bool is_sink_log_nearly_full_ = false;
};

}  // namespace

const json* ClusterSnapshot::find_status(const std::string& name) const {
  const auto status = statuses.find(name);
  return status == statuses.end() ? nullptr : &status->second;
}

double sum_node_shards(const json& status, const std::string& group, const std::string& field) {
  double sum = 0;
  for (const json& shard : status["shards"]) {
    sum += shard[group].contains(field) ? shard[group][field].get<double>() : 0;
  }
  return sum;
}

double ClusterSnapshot::sum_shards(const std::string& role, const std::string& group, const std::string& field) const {
  double sum = 0;
  for (const auto& [name, status] : statuses) {
    sum += status["role"] == role ? sum_node_shards(status, group, field) : 0;
  }
  return sum;
}

json fetch_map_summary(const AdminClient& client) {
  // Without it the answer would be a refusal from every node.
  client.get_config().get_credential(CredentialKind::kAdmin);
  std::optional<Error> error;
  for (const auto* urls : {&client.get_config().controller_urls, &client.get_config().node_urls}) {
    json newest;
    for (NodeAnswer& answer : get_from_all(client, *urls, "/summary")) {
      if (answer.error) {
        error = error ? error : answer.error;
      } else if (newest.is_null() || answer.body["version"] > newest["version"]) {
        newest = std::move(answer.body);
      }
    }
    if (!newest.is_null()) {
      return newest;
    }
  }
  if (!error) {
    throw Error(ExitCode::kBadConfiguration, "the client configuration has no controller_urls");
  }
  throw Error(*error);
}

ClusterSnapshot fetch_cluster_snapshot(const AdminClient& client) {
  ClusterSnapshot snapshot{.summary = fetch_map_summary(client)};
  // Only a node that was not running before can show a newer map again.
  do {
    fetch_missing_statuses(client, snapshot);
  } while (fetch_newer_summary(client, snapshot));
  return snapshot;
}

std::vector<std::string> describe_unavailable_partitions(const json& summary) {
  std::vector<std::string> lines;
  for (const auto& [role, partitions] : summary["partitions"].items()) {
    for (const auto& [reason, count] : partitions["unavailable_reasons"].items()) {
      lines.push_back(fmt::format("{} {} partitions are unavailable: {}", count.get<size_t>(), role, reason));
    }
  }
  return lines;
}

ClusterHealth check_health(const AdminClient& client, const ClusterSnapshot& snapshot) {
  return HealthChecker(client, snapshot).check();
}

}  // namespace eagerpipe
