// What clients sent and received in one run, and what was sampled from its nodes. The checker needs nothing else.
// Times are seconds from the start of the load; kInfinity means never.
#pragma once

#include <array>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include <cereal/types/map.hpp>

#include "bench/scenario/workload.h"
#include "eagerpipe/serialization.h"
#include "tracing/trace_event.h"
#include "traffic/traffic_generator.h"

namespace eagerpipe {

template <class Archive>
void serialize(Archive& archive, TrafficCounters& counters) {
  archive(cereal::binary_data(&counters, sizeof counters));
}

}  // namespace eagerpipe

namespace eagerpipe::bench {

inline constexpr uint32_t kUnknownStream = UINT32_MAX;

struct ChunkRecord {
  double due_s = 0;
  double accepted_s = kInfinity;
  /// hash_result of the sequential computation; set if may_have_result.
  uint64_t expected_hash = 0;
  uint32_t byte_count = 0;
  /// How late the load generator noticed that the chunk was due. Saturates.
  uint16_t scheduling_delay_10us = 0;
  bool is_last : 1 = false;
  bool is_promoted : 1 = false;
  /// At least once, directly or with its stream.
  bool is_refused : 1 = false;
  /// It was fully sent, and neither an acknowledgment nor a busy reply has followed.
  bool is_awaiting_reply : 1 = false;
  uint8_t padding = 0;

  /// A result may overtake the acknowledgment, and the run may end in between.
  bool may_have_result() const { return accepted_s != kInfinity || is_awaiting_reply; }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(cereal::binary_data(this, sizeof *this));
  }
};

struct BusyRecord {
  /// The refused chunk; 0 for a refused opening.
  uint32_t sequence = 0;
  /// The due time of that chunk; the time of the attempt for an opening.
  double due_s = 0;
  /// Since the attempt started.
  double delay_s = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(sequence, due_s, delay_s);
  }
};

struct StreamRecord {
  /// Index into Workload::get_streams and History::streams.
  uint32_t index = 0;
  std::string name;
  uint32_t class_index = 0;
  uint32_t site = 0;
  std::vector<Suspension> suspensions;
  /// Every chunk that became due, indexed by sequence.
  std::vector<ChunkRecord> chunks;
  std::vector<BusyRecord> busy_replies;
  /// Why ingress ended the stream, or what it last waited for if chunks remain unaccepted.
  std::string error;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(index, name, class_index, site, suspensions, chunks, busy_replies, error);
  }
};

struct ResultRecord {
  uint32_t stream_index = kUnknownStream;
  uint32_t sequence = 0;
  double time_s = 0;
  uint64_t hash = 0;
  uint64_t trace_key = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(cereal::binary_data(this, sizeof *this));
  }
};

struct NodeSample {
  double time_s = 0;
  /// Counters restart when this changes.
  int32_t pid = 0;
  /// The CPU time of all of this node's processes so far.
  double cpu_s = 0;
  /// The machine's steal time since it booted.
  double steal_s = 0;
  uint64_t peak_resident_bytes = 0;
  uint64_t socket_queue_bytes = 0;
  /// The node answered, so the fields below are set.
  bool has_status = false;
  bool is_leader = false;
  uint64_t buffer_used_bytes = 0;
  uint64_t buffer_peak_bytes = 0;
  uint64_t stream_move_count = 0;
  uint64_t takeover_count = 0;
  uint64_t handover_count = 0;
  uint64_t connection_count = 0;
  /// Sent, then received bytes of port 0, then those of port 1, and so on.
  std::vector<uint64_t> port_bytes;

  /// Adds the counters of `shard`, an element of `shards` in the status of a node of `role`.
  void add_shard_counters(std::string_view role, const nlohmann::json& shard);

  template <class Archive>
  void serialize(Archive& archive) {
    archive(time_s, pid, cpu_s, steal_s, peak_resident_bytes, socket_queue_bytes, has_status, is_leader,
            buffer_used_bytes, buffer_peak_bytes, stream_move_count, takeover_count, handover_count, connection_count,
            port_bytes);
  }
};

/// A time in which a stage computed on a chunk.
struct ComputeInterval {
  uint32_t stream_index = 0;
  uint32_t sequence = 0;
  double begin_s = 0;
  double end_s = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(stream_index, sequence, begin_s, end_s);
  }
};

/// An eagerpipe or etcd process, through all its restarts.
struct NodeRecord {
  std::string name;
  std::string role;
  /// In increasing time: one per second, and one before each fault.
  std::vector<NodeSample> samples;
  std::vector<double> unplanned_exits_s;
  std::vector<ComputeInterval> compute_intervals;
  /// With times from the start of the load.
  std::vector<TraceEvent> trace_events;

  /// The sample with a status that is nearest to `time_s`; null if none is within half a second.
  const NodeSample* find_status(double time_s) const;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(name, role, samples, unplanned_exits_s, compute_intervals, trace_events);
  }
};

struct FaultRecord {
  /// When the action had taken effect.
  double applied_s = kInfinity;
  std::vector<std::string> target_nodes;
  /// In increasing order: the streams that existed just before the fault and did not use its targets.
  std::vector<uint32_t> unaffected_streams;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(applied_s, target_nodes, unaffected_streams);
  }
};

struct ReplicationChange {
  double time_s = 0;
  /// From then on, according to the cluster map.
  bool is_fully_replicated = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(time_s, is_fully_replicated);
  }
};

/// A version of the cluster map that the runner received.
struct PartitionChange {
  double time_s = 0;
  /// The partitions whose holders, or the order of whose holders, it changed.
  uint64_t partition_count = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(time_s, partition_count);
  }
};

/// What a node host achieved before the nodes started, while all hosts measured at once.
struct MachineRecord {
  std::string host;
  double tcp_mbit_s = 0;
  double synced_write_mb_s = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(host, tcp_mbit_s, synced_write_mb_s);
  }
};

struct SiteRecord {
  uint32_t index = 0;
  /// The mean cores that the hypervisor withheld from the site's tap machine, from the warm-up to the end of the load.
  double steal_cores = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(index, steal_cores);
  }
};

/// The accepted chunks of a stream that ingress keeps because they have no result yet.
struct PendingChunks {
  uint64_t begin_sequence = 0;
  uint64_t end_sequence = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(begin_sequence, end_sequence);
  }
};

struct History {
  /// The arguments of parse_scenario.
  std::string scenario_text;
  double load_scale = 1;
  /// The --set assignments.
  std::vector<std::string> settings;
  double offered_mbit_s = 0;
  bool is_tls_enabled = false;
  uint32_t remote_host_count = 0;
  /// The largest uncertainty in the offset of a remote host's clock.
  double clock_error_s = 0;
  /// From the request to start the nodes until the cluster was ready.
  double startup_s = 0;
  /// The end of the drain.
  double end_s = 0;
  /// When the drain timed out with chunks in flight. Results that arrived afterwards are late.
  double drain_timeout_s = kInfinity;
  /// False for a run that was ended early. Its results are not compared.
  bool has_expected_results = true;
  std::vector<StreamRecord> streams;
  /// By stream index, at the end of a run that has not drained.
  std::map<uint32_t, PendingChunks> pending_chunks;
  /// Empty in the simulator.
  std::vector<SiteRecord> sites;
  /// Each stream's results are in order of arrival.
  std::vector<ResultRecord> results;
  std::vector<NodeRecord> nodes;
  /// Indexed like the node hosts; empty on one machine.
  std::vector<MachineRecord> machines;
  /// Indexed like Scenario::faults.
  std::vector<FaultRecord> faults;
  std::vector<ReplicationChange> replication_changes;
  std::vector<PartitionChange> partition_changes;
  /// The CPU time of the taps and the consumer between the warm-up and the end of the load.
  double generator_cpu_s = 0;
  /// These count the generated capture traffic in all accepted chunks, and in those that were due in the warm-up.
  TrafficCounters traffic;
  TrafficCounters warmup_traffic;
  /// Parts of the scenario that the runner failed to carry out. They make the run invalid.
  std::vector<std::string> errors;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(scenario_text, load_scale, settings, offered_mbit_s, is_tls_enabled, remote_host_count, clock_error_s,
            startup_s, end_s, drain_timeout_s, has_expected_results, streams, pending_chunks, sites, results, nodes,
            machines, faults, replication_changes, partition_changes, generator_cpu_s, traffic, warmup_traffic, errors);
  }
};

/// These throw Error.
void write_history(const History& history, const std::filesystem::path& path);
History read_history(const std::filesystem::path& path);

uint64_t hash_result(ByteView lines, bool is_last);

}  // namespace eagerpipe::bench
