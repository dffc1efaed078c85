// Joins the trace events of all nodes, and finds where the slowest chunks waited.
#pragma once

#include <optional>
#include <span>
#include <string>

#include <absl/container/flat_hash_map.h>

#include "tracing/trace_event.h"

namespace eagerpipe {

/// The waits that determined one chunk's latency.
struct CriticalPath {
  struct Step {
    /// The end of the wait, which began with the previous step's end.
    int64_t time_ns = 0;
    /// An index into the nodes of the TraceSet.
    uint32_t node_index = 0;
    WaitQueue queue = WaitQueue::kTap;
  };

  /// Adds the waits in the tap and on the way to the consumer.
  void extend(int64_t due_time_ns, int64_t delivery_time_ns);
  int64_t get_latency_ns() const { return steps.back().time_ns - steps.front().time_ns; }

  /// The number of chunks that this one stands for.
  double weight = 1;
  /// In order of time. The first only marks the start.
  std::vector<Step> steps;
};

/// The events of a cluster's nodes, with times of one clock.
class TraceSet {
 public:
  /// `roles` are the hops in order, from ingress to the sink.
  explicit TraceSet(std::vector<std::string> roles) : roles_(std::move(roles)) {}

  void add_events(const std::string& node_name, const std::string& role, std::span<const TraceEvent> events);
  /// Forgets the chunks that have no event from `time_ns` on.
  void erase_chunks_before(int64_t time_ns);

  /// Nothing unless every hop has sampled the chunk and the sink has committed its result.
  std::optional<CriticalPath> find_critical_path(uint64_t key) const;
  std::vector<CriticalPath> list_critical_paths() const;

  const std::string& get_node_name(const CriticalPath::Step& step) const { return nodes_[step.node_index].name; }

  /// Describes the slowest 1% of `paths`; docs/operations.md explains the fields. Null without paths.
  nlohmann::json describe_tail(std::vector<CriticalPath> paths) const;

 private:
  struct Node {
    std::string name;
    size_t hop_index = 0;
  };

  struct Chunk {
    float weight = 1;
    std::vector<CriticalPath::Step> events;
  };

  nlohmann::json describe_waits(std::span<const CriticalPath> slow_paths, std::span<const CriticalPath> paths) const;
  nlohmann::json list_frequent_nodes(std::span<const CriticalPath> slow_paths,
                                     std::span<const CriticalPath> paths) const;

  std::vector<std::string> roles_;
  std::vector<Node> nodes_;
  absl::flat_hash_map<uint64_t, Chunk> chunks_;
};

/// Formats the result of describe_tail as a table for the chunks that `subject` names. Empty for null.
std::string format_tail(std::string_view subject, const nlohmann::json& tail);

}  // namespace eagerpipe
