#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "protocol/tenant_messages.h"
#include "routing/map_publisher.h"
#include "routing/map_view.h"
#include "routing/overload.h"
#include "tracing/chunk_tracer.h"
#include "transport/transport.h"

namespace eagerpipe {

/// What a role may use. It all belongs to one shard's thread and outlives the role. A role is created once the map
/// lists this incarnation of its node.
struct ShardContext {
  EventLoop& loop;
  BufferPool& pool;
  Transport& transport;
  MapView& map;
  ShardId id;
  uint64_t incarnation;
  /// Copies of the context share it.
  std::shared_ptr<ChunkTracer> tracer = std::make_shared<ChunkTracer>(loop);
  /// Once for each link of a LinkCache that keeps failing to connect. Copies of the context share it.
  std::shared_ptr<std::multiset<NodeId>> unreachable_nodes = std::make_shared<std::multiset<NodeId>>();
  /// The same for each link that is connected, but whose path has nearly stalled.
  std::shared_ptr<std::multiset<NodeId>> slow_nodes = std::make_shared<std::multiset<NodeId>>();
  std::shared_ptr<MapPublisher> map_publisher = std::make_shared<MapPublisher>(map);
};

/// The pipeline versions that the streams of some ingress partitions can still need, now or after any failover.
struct PipelineUsage {
  /// The partitions that the shard leads and has loaded.
  std::vector<PartitionId> partitions;
  /// Sorted. The last is the current version in the shard's map, and stands for every later one too.
  std::vector<uint32_t> versions;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(partitions, versions);
  }
};

/// The protocol logic of one shard: ingress, a stage worker or a sink.
class Role {
 public:
  virtual ~Role() = default;

  /// Answers an administrative request, such as "status". Returns null if the role has no such request.
  virtual nlohmann::json handle_request(std::string_view name, const nlohmann::json& arguments) = 0;
  /// Why the role cannot work on this node, as a predicate that follows the node's name; usually empty.
  virtual std::string describe_impairment() const { return {}; }
  virtual Overload get_overload() const { return Overload::kNone; }
  /// Empty except for ingress.
  virtual PipelineUsage get_pipeline_usage() const { return {}; }
  /// As LogReport::backlogged_partitions.
  virtual std::vector<PartitionId> list_backlogged_partitions() const { return {}; }
  /// Ingress exchanges these with the leader in each heartbeat.
  virtual std::vector<TenantDemand> take_tenant_demands() { return {}; }
  virtual void apply_tenant_shares(const std::vector<TenantShare>& /*shares*/) {}
};

}  // namespace eagerpipe
