#include "node/metrics.h"

#include <algorithm>
#include <array>

#include <fmt/format.h>
#include <nlohmann/json.hpp>
#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include "routing/cluster_map.h"
#include "tracing/chunk_tracer.h"

namespace eagerpipe {
namespace {

using nlohmann::json;
using prometheus::Labels;
using prometheus::Registry;

/// The status fields that only grow.
constexpr std::array kCounterNames = {"backpressured_s",
                                      "busy_s",
                                      "idle_s",
                                      "busy_reply_count",
                                      "quota_reply_count",
                                      "checkpoint_bytes",
                                      "checkpoint_count",
                                      "chunk_count",
                                      "copied_bytes",
                                      "dropped_packet_count",
                                      "scrubbed_bytes",
                                      "suspension_count",
                                      "input_bytes",
                                      "move_count",
                                      "expired_bytes",
                                      "read_bytes",
                                      "evicted_tombstone_block_count",
                                      "received_bytes",
                                      "discarded_bytes",
                                      "reroute_count",
                                      "resent_frame_count",
                                      "evicted_channel_count",
                                      "move_request_count",
                                      "result_bytes",
                                      "result_count",
                                      "sent_bytes",
                                      "snapshot_bytes",
                                      "sync_count",
                                      "unverified_truncation_count",
                                      "written_bytes"};

void add_value(Registry& registry, std::string_view group, const std::string& field, const Labels& labels,
               double value) {
  // Prometheus spells units out.
  const char* const unit_suffix = field.ends_with("_per_s") ? "econd" : (field.ends_with("_s") ? "econds" : "");
  std::string name = fmt::format("eagerpipe_{}_{}{}", group, field, unit_suffix);
  // Prometheus reserves this suffix for histograms.
  if (name.ends_with("_count")) {
    name.resize(name.rfind('_'));
  }
  const std::string help = fmt::format("The {} field {} of the admin API.", group, field);
  if (std::ranges::count(kCounterNames, field) > 0) {
    prometheus::BuildCounter().Name(name + "_total").Help(help).Register(registry).Add(labels).Increment(value);
  } else {
    prometheus::BuildGauge().Name(name).Help(help).Register(registry).Add(labels).Increment(value);
  }
}

/// Adds each number and boolean of `fields` to the series of its name.
void add_fields(Registry& registry, std::string_view group, const json& fields, const Labels& labels = {}) {
  for (const auto& [field, value] : fields.items()) {
    if (value.is_number() || value.is_boolean()) {
      add_value(registry, group, field, labels, value.is_boolean() ? value.get<bool>() : value.get<double>());
    }
  }
}

void add_wait_histograms(Registry& registry, const std::string& role, const json& histograms) {
  const std::vector bounds(ChunkTracer::kBucketBoundsS.begin(), ChunkTracer::kBucketBoundsS.end());
  for (const auto& [queue, histogram] : histograms.items()) {
    prometheus::BuildHistogram()
        .Name("eagerpipe_chunk_wait_seconds")
        .Help("The time that a chunk waited in a queue of this node, estimated from a sample.")
        .Register(registry)
        .Add({{"role", role}, {"queue", queue}}, bounds)
        .ObserveMultiple(histogram["bucket_counts"], histogram["sum_s"]);
  }
}

void add_cluster_metrics(Registry& registry, const json& map_summary) {
  for (const auto& [role, summary] : map_summary["partitions"].items()) {
    json counts = summary;
    counts.erase("count");
    add_fields(registry, "partitions", counts, {{"role", role}});
  }
  for (const json& node : map_summary["nodes"]) {
    add_fields(registry, "cluster_nodes", {{"up", node["state"] == "up"}, {"down", node["state"] == "down"}},
               {{"role", node["role"]}});
  }
}

}  // namespace

std::string format_metrics(const json& status, const json& control_plane) {
  const std::string role = status["role"];
  const std::string_view role_group = role == kIngressRole || role == kSinkRole ? std::string_view(role) : "stage";
  // The shards own the values, so each request fills a new registry.
  Registry registry;
  for (const char* field : {"is_ready", "has_leader", "is_leader", "map_version"}) {
    add_fields(registry, "node", {{field, status[field]}}, {{"role", role}});
  }
  add_fields(registry, "buffer", status["buffers"]);
  const json no_certificate = {{"remaining_s", std::numeric_limits<double>::infinity()}};
  add_fields(registry, "certificate", status.value("certificate", no_certificate));
  if (status.contains("archive")) {
    add_fields(registry, "archive", status["archive"]);
    add_fields(registry, "archive", {{"has_error", !status["archive"]["error"].get<std::string>().empty()}});
  }
  add_fields(registry, "heap", status.value("heap", json::object()));
  for (size_t port = 0; port < status["ports"].size(); ++port) {
    add_fields(registry, "port", status["ports"][port], {{"port", std::to_string(port)}});
  }
  for (const json& shard : status["shards"]) {
    add_fields(registry, "node", {{"idle_s", shard["idle_s"]}, {"shards", 1}});
    add_fields(registry, "transport", shard["transport"]);
    if (const json& log = shard["log"]; !log.is_null()) {
      add_fields(registry, "log", log);
      add_fields(registry, "log", {{"has_disk_error", !log["disk_error"].get<std::string>().empty()}});
    }
    add_fields(registry, role_group, shard["role"]);
    add_wait_histograms(registry, role, shard["waits"]);
    for (const json& consumer : shard["role"].contains("consumers") ? shard["role"]["consumers"] : json()) {
      add_fields(registry, "consumer", consumer, {{"consumer", consumer["name"]}});
    }
    for (const json& tenant : shard["role"].contains("tenants") ? shard["role"]["tenants"] : json()) {
      add_fields(registry, "tenant", tenant, {{"tenant", tenant["name"]}});
    }
  }
  if (control_plane.contains("is_etcd_healthy")) {
    add_fields(registry, "etcd", {{"is_healthy", control_plane["is_etcd_healthy"]}});
  }
  if (control_plane.contains("leader")) {
    const json& leader = control_plane["leader"];
    add_fields(registry, "cluster",
               {{"problems", leader["problems"].size()}, {"impaired_nodes", leader["impaired_nodes"].size()}});
    add_cluster_metrics(registry, control_plane["summary"]);
  }
  return prometheus::TextSerializer().Serialize(registry.Collect());
}

}  // namespace eagerpipe
