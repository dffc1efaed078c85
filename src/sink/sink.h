#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include "routing/link_cache.h"
#include "sink/finished_stream_query.h"
#include "sink/sink_role.h"
#include "sink/sink_route.h"
#include "sink/subscription_index.h"

namespace eagerpipe {

/// One shard of a sink node: owns the partitions that it leads, their routes, and the consumers' subscriptions.
class Sink final : public Role, LogHandler {
 public:
  Sink(const ShardContext& context, ReplicatedLog& log, const SinkSettings& settings);

  nlohmann::json handle_request(std::string_view name, const nlohmann::json& arguments) override;

  const ShardContext& get_context() const { return context_; }
  ReplicatedLog& get_log() { return log_; }
  /// Null unless this shard is the primary.
  ResultPartition* find_partition(PartitionId id) { return id < partitions_.size() ? partitions_[id].get() : nullptr; }
  Link* request_ingress_link(ShardId shard) { return ingress_links_.request_link(shard); }

  bool has_space_for_stream(PartitionId partition, const std::string& tenant);
  /// Paces the replays of suspended routes, which would otherwise all compete for the first free space.
  bool admit_resumption();
  void count_suspension() { ++suspension_count_; }

  /// Whether a backfill may fill the ports of one of the partition's full holders.
  bool has_repairing_holder(PartitionId id);

  // Each of these leads to SinkRoute::advance.
  void retry_when_writable(SinkRoute& route) { unwritable_routes_.push(route); }
  void attach_when_writable(SinkRoute& route) { attaching_routes_.push(route); }
  void retry_later(SinkRoute& route) { waiting_routes_.push(route); }
  void report_later(SinkRoute& route);
  /// How long a subscription collects new results after it has sent some.
  Duration get_result_interval() const { return result_interval_; }

  void add_to_partition(SinkRoute& route) { routes_by_partition_[route.get_partition()].push(route); }
  void remove(SinkRoute& route) { routes_.erase(route.get_id()); }
  SubscriptionIndex& get_subscriptions() { return subscriptions_; }

 private:
  bool load_partition(PartitionId id, size_t max_count) override;
  void cancel_loading(PartitionId id) override;
  void on_partition_acquired(PartitionId id) override;
  void on_partition_lost(PartitionId id) override;
  void prefetch_for_commit(PartitionId id, uint64_t key, size_t depth) const override;
  void on_committed(PartitionId id, const EntryView& entry) override;
  void on_log_writable() override;
  void on_leadership_proved(PartitionId id, TimePoint request_time) override;

  void apply_map();
  void discard_deleted_tenants();
  void run_maintenance();
  void announce_acquired_partitions();
  /// A shard that reaches neither a leader nor a partition's follower may have been replaced. A client that waits for
  /// new results must then look for a newer map.
  void drop_isolated_partitions();
  void release_later(ResultPartition& partition);
  /// Releases a bounded number of results, and continues in the next iteration.
  void release_due_partitions();
  /// Logs the partition's pending cursors and its releases, or waits for on_log_writable. Returns the number of
  /// released results.
  size_t release_when_writable(ResultPartition& partition, size_t max_count);
  void query_finished_streams(ResultPartition& partition);
  /// Gives each stream that ingress will not end any more a last result, so that its readers learn of the loss.
  void end_lost_streams(ResultPartition& partition, const FinishedStreams& finished);
  void discard_partition(std::unique_ptr<ResultPartition> partition);
  void destroy_lost_partitions();
  nlohmann::json describe_status() const;

  ShardContext context_;
  ReplicatedLog& log_;
  SinkSettings settings_;
  TenantAccounts accounts_;
  std::vector<std::unique_ptr<ResultPartition>> partitions_;
  std::map<PartitionId, std::unique_ptr<ResultPartition>> loading_partitions_;
  /// The routes that have claimed a stream.
  std::vector<WaitList<SinkRoute, ResultPartition>> routes_by_partition_;
  /// Their destruction is spread over iterations, because it takes time in proportion to their streams.
  std::vector<std::unique_ptr<ResultPartition>> lost_partitions_;
  /// Since the last maintenance.
  std::vector<PrimaryHint> acquired_partitions_;
  uint64_t map_version_ = 0;
  /// The holders of the partitions that lack their second copy. Only an overload needs them, so they are listed on
  /// demand.
  std::optional<absl::flat_hash_set<NodeId>> repairing_nodes_;
  uint64_t maintenance_count_ = 0;
  /// The suspended routes that have resumed since the last maintenance.
  size_t resumption_count_ = 0;
  uint64_t suspension_count_ = 0;
  uint64_t result_count_ = 0;
  uint64_t result_bytes_ = 0;

  Duration result_interval_{};
  Task retry_task_;
  Task release_task_;
  Task destroy_task_;
  LinkCache ingress_links_;
  std::map<PartitionId, std::unique_ptr<FinishedStreamQuery>> queries_;
  AcceptedLinks route_links_;
  WaitList<ResultPartition> due_partitions_;
  WaitList<ResultPartition> unwritable_partitions_;
  WaitList<SinkRoute> attaching_routes_;
  WaitList<SinkRoute> unwritable_routes_;
  WaitList<SinkRoute> waiting_routes_;
  WaitList<SinkRoute> reporting_routes_;
  uint64_t next_id_ = 0;
  absl::btree_map<uint64_t, std::unique_ptr<SinkRoute>> routes_;
  SubscriptionIndex subscriptions_{accounts_, partitions_.size()};

  MapView::Subscription map_subscription_;
  Timer report_timer_;
  Timer maintenance_timer_;
};

}  // namespace eagerpipe
