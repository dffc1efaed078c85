// The cluster map. An element's `serialize` has the fields of version 0.1.0, whose clients and stored maps remain in
// use. Later fields are in its `serialize_extension`, which a map update appends after all that those clients read.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "base/identifiers.h"
#include "eagerpipe/serialization.h"
#include "protocol/pipeline_spec.h"
#include "routing/tenant_info.h"

namespace eagerpipe {

inline constexpr std::string_view kControllerRole = "controller";
inline constexpr std::string_view kIngressRole = "ingress";
inline constexpr std::string_view kSinkRole = "sink";

enum class NodeState : uint8_t { kUp, kDraining, kDown, kRemoved };

struct NodeInfo {
  std::string name;
  std::string role;
  std::string zone;
  /// Nodes with equal values share a machine. Empty if the node has no label.
  std::string host;
  /// Differs for each start of the process.
  uint64_t incarnation = 0;
  NodeState state = NodeState::kDown;
  std::vector<Endpoint> shards;
  std::string admin_url;
  /// It is down, and was draining before. The drain continues if the same incarnation returns.
  bool was_draining = false;
  /// When an ingress node last started without its earlier data, or was removed without a drain, in seconds since 1970.
  /// Its packet archive lacks what it had stored before. 0 if neither has happened.
  int64_t disk_loss_time_s = 0;

  bool is_running() const { return state == NodeState::kUp || state == NodeState::kDraining; }
  bool shares_host_with(const NodeInfo& other) const { return !host.empty() && host == other.host; }
  bool operator==(const NodeInfo&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(name, role, zone, incarnation, state, shards, admin_url);
  }

  template <class Archive>
  void serialize_extension(Archive& /*archive*/) {}
};

enum class HolderState : uint8_t {
  /// Had every entry with its payload when the primary last reported, and has been sent all since.
  kComplete,
  /// Was complete, but must be compared with the primary again, as after a restart (I7).
  kUnverified,
  /// Takes new entries, and lacks older ones.
  kBackfilling,
};

struct Holder {
  ShardId shard;
  /// Only this incarnation of the node may act as the holder (I6).
  uint64_t incarnation = 0;
  HolderState state = HolderState::kComplete;

  bool operator==(const Holder&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(shard, incarnation, state);
  }
};

/// Inline, because every process copies all partitions for each map version.
using Holders = absl::InlinedVector<Holder, 2>;

/// Encoded like a vector.
template <class Archive>
void serialize(Archive& archive, Holders& holders) {
  cereal::size_type size = holders.size();
  archive(cereal::make_size_tag(size));
  holders.resize(size);
  for (Holder& holder : holders) {
    archive(holder);
  }
}

/// A process that was a holder. For as long as it is listed, its shard keeps its copy and votes (I13).
struct RetiredHolder {
  ShardId shard;
  /// If the node has another one now, it has restarted, so its disk may be older than what it acknowledged (I7).
  uint64_t incarnation = 0;
  /// The last term in which it may have been a holder. 0 if it was found with a copy after it had been unlisted.
  uint32_t last_term = 0;
  /// A later process has reported a wiped log, which looks intact after the next start.
  bool is_erased = false;

  bool operator==(const RetiredHolder&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(shard, incarnation, last_term, is_erased);
  }
};

enum class PartitionState : uint8_t {
  /// The holders elect a primary, which is holders[0] unless that has just failed.
  kActive,
  /// No election can succeed, so the controller compares the copies.
  kWaiting,
  /// All copies together may lack a committed entry.
  kLost,
};

struct PartitionInfo {
  /// Increases whenever the holders, their order or their incarnations change (routing/epoch.h); 0 before the first
  /// assignment.
  uint32_t epoch = 0;
  PartitionState state = PartitionState::kWaiting;
  /// The full holders, which store every payload: the primary, its backup and, during a planned move, the backup's
  /// replacement. These and `standbys` are all on different hosts.
  Holders holders;
  /// Names the sequence of committed entries (I15). Each recovery that may have lost some raises it by 1.
  uint64_t history = 0;
  /// The first epoch of `history`. A copy of an earlier epoch is no source of entries.
  uint32_t history_epoch = 0;
  /// Two holders have had this term on disk, so a copy of an earlier one is old. 0 until the first two have.
  uint32_t min_copy_epoch = 1;
  /// The partition is not active, and holders[0] fetches the entries that it lacks from the other copies.
  bool is_restoring = false;
  /// A restore may give up the entries that no running node has. Set by an operator, until the partition is active.
  bool is_loss_accepted = false;
  /// At most one per shard, which may be a holder again. Empty once two running holders have every payload.
  std::vector<RetiredHolder> retired_holders;
  /// Of a sink partition: new indexes exceed the first of `history` by more than this. Their sum is the wall time in
  /// microseconds of the last start from disks, so disks that were restored from a backup reuse no cursor (I15).
  uint64_t index_offset = 0;
  /// The `index_offset` with which `history` began.
  uint64_t history_offset = 0;
  /// The Branch::id of the last start from disks, and of the branch that it continues (I15).
  uint32_t branch_id = 0;
  uint32_t parent_branch_id = 0;
  /// A committed index of `history`, which the leader knew when the partition last stopped or started. Disks that end
  /// below it are old, even if they have the right epoch (I7).
  uint64_t min_last_index = 0;
  /// The holders that get every descriptor, but payloads only while the backup is stalled. Their state is not used.
  Holders standbys;
  /// holders[0] leads in the epoch's first term without an election, because the controller knows that its copy has
  /// every committed entry and that no earlier primary can commit.
  bool is_appointed = false;

  /// Invalid unless the partition is active.
  ShardId get_primary() const { return state == PartitionState::kActive ? holders[0].shard : ShardId{}; }
  bool has_complete_backup() const { return holders.size() >= 2 && holders[1].state == HolderState::kComplete; }
  bool is_giving_up_entries() const { return is_restoring && is_loss_accepted; }
  /// `holders`, and then `standbys`.
  absl::InlinedVector<Holder, 4> list_holders() const;
  /// Null unless `shard` is in `holders` or `standbys`, under any incarnation.
  const Holder* find_holder(ShardId shard) const;
  /// The shards of `holders`, `standbys` and `retired_holders`, in that order and each once.
  absl::InlinedVector<ShardId, 4> list_copies() const;
  bool lists_copy(ShardId shard) const;
  bool operator==(const PartitionInfo&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(epoch, state, holders);
  }

  template <class Archive>
  void serialize_extension(Archive& archive) {
    archive(history, history_epoch, min_copy_epoch, is_restoring, is_loss_accepted, retired_holders);
  }
};

struct ConsumerInfo {
  /// The map version that created the consumer, so that a name that is used again gets a new cursor.
  uint64_t id = 0;
  std::string name;
  /// Empty if it reads every tenant.
  std::string tenant;
  /// A consumer credential of `tenant` created it, and not an administrator.
  bool is_tenant_owned = false;

  bool operator==(const ConsumerInfo&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(id, name, tenant);
  }

  template <class Archive>
  void serialize_extension(Archive& archive) {
    archive(is_tenant_owned);
  }
};

/// The controller's decisions. Immutable once published.
struct ClusterMap {
  uint64_t cluster_id = 0;
  /// 0 for the empty map of a process that has none yet.
  uint64_t version = 0;
  /// Indexed by NodeId.
  std::vector<NodeInfo> nodes;
  /// Indexed by PartitionId. Both have the same size, 4,096 by default, which never changes.
  std::vector<PartitionInfo> ingress_partitions;
  std::vector<PartitionInfo> sink_partitions;
  /// In increasing version. All have the same roles and stage types; the last is current.
  std::vector<PipelineSpec> pipelines;
  std::vector<ConsumerInfo> consumers;
  /// Sorted.
  std::vector<std::string> revoked_credential_ids;
  /// Chosen at random for a first map, and kept by its successors; 0 if that was made before version 0.3.0. A cluster
  /// gets a second lineage if a leader with an empty store hears of no map. Their versions are not comparable (I15).
  uint64_t lineage = 0;
  /// Rises only once most holders have saved its present value, so it orders the branches of a lineage without a clock.
  uint64_t ballot = 0;
  /// A log has had an entry, or a request has edited the map. No map of another lineage replaces this one then.
  bool has_data = false;
  /// The wall time at which the map's clock, which a leader had set ahead, is right again (controller/map_clock.h).
  uint64_t clock_catch_up_time_us = 0;
  /// Sorted by name. Only nodes get these two.
  std::vector<TenantInfo> tenants;
  ErasureProgress erasure;
  /// By the generation of each retired secret, the wall time at which its credentials expire. Only nodes get it.
  std::vector<int64_t> secret_expiry_times_s;

  /// CRC-32C of tenant, a zero byte and name, modulo the partition count.
  PartitionId get_partition(std::string_view tenant, std::string_view stream_name) const;
  /// Null if the map does not have that shard.
  const Endpoint* find_endpoint(ShardId shard) const;
  /// Null if the map does not have that version.
  const PipelineSpec* find_pipeline(uint32_t pipeline_version) const;
  /// Null unless the tenant has a quota or is deleted.
  const TenantInfo* find_tenant(std::string_view name) const;
  bool is_tenant_deleted(std::string_view name) const;

  /// Whether the partitions of any role are assigned.
  bool has_holders() const;
  /// `node` may be from a later map, as after a restore from a backup.
  bool is_incarnation_running(NodeId node, uint64_t incarnation) const {
    return node < nodes.size() && nodes[node].is_running() && nodes[node].incarnation == incarnation;
  }
  /// kNoNode if no node has that incarnation.
  NodeId find_incarnation(uint64_t incarnation) const;
  /// Whether enough other nodes of its role are up to take over all work of `node`.
  bool has_replacements(NodeId node) const;
  /// Whether `partition` survives a failure: its primary and backup are complete, and every holder's process runs.
  bool is_fully_replicated(const PartitionInfo& partition) const;
  /// The number of partitions that list `node` as a holder or a retired holder.
  size_t count_copies(NodeId node) const;

  bool operator==(const ClusterMap&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(cluster_id, version, nodes, ingress_partitions, sink_partitions, pipelines, consumers,
            revoked_credential_ids);
  }
};

}  // namespace eagerpipe
