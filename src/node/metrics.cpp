#include "node/metrics.h"

#include <algorithm>
#include <array>
#include <map>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "routing/cluster_map.h"

namespace eagerpipe {
namespace {

using nlohmann::json;

/// The status fields that only grow, besides times, which end in "_s".
constexpr std::array kCounterNames = {
    "busy_reply_count",   "checkpoint_bytes", "checkpoint_count",   "chunk_count",
    "copied_bytes",       "input_bytes",      "move_count",         "evicted_tombstone_block_count",
    "received_bytes",     "reroute_count",    "resent_frame_count", "evicted_channel_count",
    "move_request_count", "result_bytes",     "result_count",       "sent_bytes",
    "sync_count",         "written_bytes"};

class MetricSet {
 public:
  /// Adds each number and boolean of `fields` to the series of its name.
  void add_fields(std::string_view group, const json& fields, const std::string& labels = "") {
    for (const auto& [field, value] : fields.items()) {
      if (value.is_number() || value.is_boolean()) {
        Metric& metric = metrics_[to_metric_name(group, field)];
        metric.help = fmt::format("The {} field {} of the admin API.", group, field);
        metric.values[labels] += value.is_boolean() ? value.get<bool>() : value.get<double>();
      }
    }
  }

  std::string format() const {
    std::string text;
    for (const auto& [name, metric] : metrics_) {
      text += fmt::format("# HELP {} {}\n", name, metric.help);
      text += fmt::format("# TYPE {} {}\n", name, name.ends_with("_total") ? "counter" : "gauge");
      for (const auto& [labels, value] : metric.values) {
        text += fmt::format("{}{} {}\n", name, labels, value);
      }
    }
    return text;
  }

 private:
  struct Metric {
    std::string help;
    /// By labels.
    std::map<std::string, double> values;
  };

  /// Prometheus reserves the suffix "_count" for histograms.
  static std::string to_metric_name(std::string_view group, std::string field) {
    const bool is_time = field.ends_with("_s") && !field.ends_with("_per_s");
    const bool is_counter = is_time || std::ranges::count(kCounterNames, field) > 0;
    if (is_time) {
      field += "econds";
    } else if (field.ends_with("_count")) {
      field.resize(field.rfind('_'));
    }
    return fmt::format("eagerpipe_{}_{}{}", group, field, is_counter ? "_total" : "");
  }

  std::map<std::string, Metric> metrics_;
};

/// Names of roles and consumers need no escapes.
std::string format_label(std::string_view name, std::string_view value) {
  return fmt::format("{{{}=\"{}\"}}", name, value);
}

void add_cluster_metrics(MetricSet& metrics, const json& map_summary) {
  for (const auto& [role, summary] : map_summary["partitions"].items()) {
    json counts = summary;
    counts.erase("count");
    metrics.add_fields("partitions", counts, format_label("role", role));
  }
  for (const json& node : map_summary["nodes"]) {
    metrics.add_fields("cluster_nodes", {{"up", node["state"] == "up"}, {"down", node["state"] == "down"}},
                       format_label("role", node["role"].get<std::string>()));
  }
}

}  // namespace

std::string format_metrics(const json& status, const json& map_summary) {
  const std::string role = status["role"];
  const std::string_view role_group = role == kIngressRole || role == kSinkRole ? std::string_view(role) : "stage";
  MetricSet metrics;
  for (const char* field : {"is_ready", "has_leader", "is_leader", "map_version"}) {
    metrics.add_fields("node", {{field, status[field]}}, format_label("role", role));
  }
  metrics.add_fields("buffer", status["buffers"]);
  metrics.add_fields("heap", status.value("heap", json::object()));
  for (size_t port = 0; port < status["ports"].size(); ++port) {
    metrics.add_fields("port", status["ports"][port], format_label("port", std::to_string(port)));
  }
  for (const json& shard : status["shards"]) {
    metrics.add_fields("node", {{"idle_s", shard["idle_s"]}, {"shards", 1}});
    metrics.add_fields("transport", shard["transport"]);
    metrics.add_fields("log", shard["log"]);
    metrics.add_fields(role_group, shard["role"]);
    for (const json& consumer : shard["role"].contains("consumers") ? shard["role"]["consumers"] : json()) {
      metrics.add_fields("consumer", consumer, format_label("consumer", consumer["name"].get<std::string>()));
    }
  }
  if (status["is_leader"]) {
    add_cluster_metrics(metrics, map_summary);
  }
  return metrics.format();
}

}  // namespace eagerpipe
