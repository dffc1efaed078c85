#pragma once

#include <array>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "ingress/admission.h"
#include "ingress/capture_table.h"
#include "ingress/ingress_role.h"
#include "ingress/ingress_stream.h"
#include "ingress/lane_acceptor.h"
#include "ingress/log_admission.h"
#include "ingress/tap_session.h"
#include "ingress/tenant_table.h"
#include "ingress/tombstone_table.h"
#include "routing/node_selector.h"
#include "storage/log_space.h"

namespace eagerpipe {

struct IngressCounters {
  uint64_t chunk_count = 0;
  uint64_t received_bytes = 0;
  /// Of refused chunks.
  uint64_t discarded_bytes = 0;
  /// As the taps declare them in their chunk headers.
  uint64_t dropped_packet_count = 0;
  uint64_t busy_reply_count = 0;
  uint64_t checkpoint_count = 0;
  uint64_t checkpoint_bytes = 0;
  /// Indexed by RouteReset::Cause.
  std::array<uint64_t, RouteReset::kCauseNames.size()> reroute_counts{};
  uint64_t move_count = 0;
};

/// One shard of an ingress node: owns the streams of the partitions that it leads, and the tap sessions.
class Ingress final : public Role, LogHandler {
 public:
  Ingress(const ShardContext& context, ReplicatedLog& log, const IngressSettings& settings,
          const RoutingSettings& routing);
  ~Ingress() override;

  nlohmann::json handle_request(std::string_view name, const nlohmann::json& arguments) override;
  Overload get_overload() const override { return admission_.get_overload(); }
  std::vector<PartitionId> list_backlogged_partitions() const override {
    return {backlogged_partitions_.begin(), backlogged_partitions_.end()};
  }
  PipelineUsage get_pipeline_usage() const override;
  std::vector<TenantDemand> take_tenant_demands() override;
  void apply_tenant_shares(const std::vector<TenantShare>& shares) override;

  const ShardContext& get_context() const { return context_; }
  ReplicatedLog& get_log() { return log_; }
  const IngressSettings& get_settings() const { return settings_; }
  const RoutingSettings& get_routing_settings() const { return routing_; }
  NodeSelector& get_selector() { return selector_; }
  Link* request_sink_link(ShardId shard) { return sink_links_.request_link(shard); }
  Admission& get_admission() { return admission_; }
  LogAdmission& get_log_admission() { return log_admission_; }
  RecoverySlots& get_recovery_slots() { return recovery_slots_; }
  ReplayBudget& get_replay_budget() { return replay_budget_; }
  WaitList<StreamLog>& get_unwritten_records() { return unwritten_records_; }
  IngressCounters& get_counters() { return counters_; }
  TenantState& get_tenant_state(const std::string& tenant) { return tenants_.get_state(tenant); }
  /// Limits the tenant's rate of quarantines, so that a broken stage does not discard whole streams at once.
  bool admit_quarantine(TenantUsage& tenant) const;
  /// Limits the streams that one lost hop isolates without evidence, so that they need not wait for child processes.
  bool admit_preventive_isolation(const std::string& stage_role);
  /// The ingress shards of the cluster that can lead a partition; at least 1.
  size_t count_primary_shards() const;

  bool is_primary(PartitionId partition) const { return is_primary_[partition]; }
  StreamEpoch create_stream_epoch(PartitionId partition) { return {log_.get_epoch(partition), ++epoch_counter_}; }
  /// Includes the records of the tenant's streams, which can fill the log before any of them has sent a chunk.
  uint64_t get_backlog_bytes(const std::string& tenant) const {
    const auto usage = tenant_usages_.find(tenant);
    return usage == tenant_usages_.end() ? 0
                                         : usage->second->backlog_bytes + usage->second.use_count() * kEntryChargeBytes;
  }
  /// Null unless the stream is loaded.
  IngressStream* find_stream(uint64_t stream_id) const {
    const auto stream = streams_by_id_.find(stream_id);
    return stream == streams_by_id_.end() ? nullptr : stream->second;
  }
  /// Null if the name has no stream here. A finished stream is restored from its tombstone, until it is packed again.
  IngressStream* find_latest_stream(const std::string& tenant, const std::string& name);
  /// Adds the generations of a name that this shard remembers to `reply`, oldest first and ending with `latest`.
  void list_generations(const StreamLog& latest, StreamOpened& reply) const;
  const TombstoneTable& get_tombstones() const { return tombstones_; }
  CaptureTable& get_captures() { return captures_; }
  /// No stream of the name that this shard has forgotten or lost has had this generation, or a higher one.
  uint64_t get_unused_generation(const std::string& tenant, const std::string& name) const;
  bool has_tombstone_space(const std::string& tenant) const;
  /// Null if the log has no space.
  IngressStream* create_stream(PartitionId partition, StreamRecord record);

  void retry_when_acquired(TapSession& session) { opening_sessions_.push(session); }
  void retry_when_proved(TapSession& session, PartitionId partition) { leaderships_[partition].sessions.push(session); }
  /// See LogHandler::on_leadership_proved.
  TimePoint get_leadership_time(PartitionId partition) const { return leaderships_[partition].proved_time; }
  void retry_when_writable(TapSession& session) { unwritable_sessions_.push(session); }
  /// Whether the log takes a session's next write now. An excess one may have to wait although the log is writable.
  bool may_write(const TapSession& session, PartitionId partition) {
    return log_.is_writable(partition) && (!session.get_share().is_excess || unwritable_sessions_.is_excess_due() ||
                                           !admission_.is_replication_congested(partition));
  }
  void begin_direct_write(TapSession& session) { unwritable_sessions_.reset_if_uncontended(session); }
  void charge_log_write(TapSession& session, size_t byte_count) {
    session.begin_turn();
    unwritable_sessions_.charge(session, byte_count);
  }
  void retry_when_writable(IngressRoute& route) { unwritable_routes_.push(route); }
  /// Leads to IngressRoute::send_batched_barrier.
  void add_to_barrier_batch(IngressRoute& route);
  void remove_session(uint64_t id) { sessions_.erase(id); }

 private:
  class FeedbackAcceptor;
  using StreamName = std::tuple<std::string, std::string, uint32_t>;

  struct Leadership {
    TimePoint proved_time = TimePoint::min();
    /// They wait for a later proof.
    WaitList<TapSession> sessions;
  };

  /// What load_partition has read. Nothing else refers to it until the partition is acquired.
  struct LoadingPartition {
    EntryIndex index = 0;
    std::vector<std::unique_ptr<IngressStream>> streams;
    absl::flat_hash_map<uint64_t, IngressStream*> streams_by_id;
    /// Of the entries that belong to no stream.
    std::vector<EntryIndex> block_indexes;
  };

  /// A part of a quarantined chunk that an administrator is reading.
  struct QuarantineRead {
    std::string request;
    std::unique_ptr<PendingRead> read;
    std::optional<std::string> bytes;
  };

  bool load_partition(PartitionId partition, size_t max_count) override;
  void cancel_loading(PartitionId partition) override { loading_partitions_.erase(partition); }
  void on_partition_acquired(PartitionId partition) override;
  void on_partition_lost(PartitionId partition) override;
  bool has_backlog(PartitionId partition) const override { return backlogged_partitions_.contains(partition); }
  bool has_bulk_transfer(PartitionId partition) const override;
  bool prepare_move(PartitionId partition) override;
  void on_primary_changed() override { retry_task_.schedule(); }
  void prefetch_for_commit(PartitionId partition, uint64_t key, size_t depth) const override;
  void on_committed(PartitionId partition, const EntryView& entry) override;
  void on_log_writable() override;
  void on_leadership_proved(PartitionId partition, TimePoint request_time) override;

  IngressStream* find_loaded_stream(const std::string& tenant, const std::string& name) const;
  IngressStream& add_stream(std::unique_ptr<IngressStream> stream);
  /// Leaves its pointer in streams_by_partition_.
  void destroy_stream(IngressStream& stream);
  void accept_feedback(std::unique_ptr<ChannelReceiver> channel, const PeerIdentity& peer);
  void handle_suspect_call(const SuspectCallReport& report, ChannelReceiver& channel);
  void list_finished_streams(FinishedStreamsQuery query, ChannelReceiver& channel);
  void retry_opening_sessions();
  /// Includes those of which this shard is a backup.
  size_t count_held_partitions() const;
  /// Returns the number of writers that still had to wait.
  size_t resume_writers(size_t max_retry_count);
  void run_maintenance();
  /// Releases all entries of the deleted tenants' streams, and destroys those.
  void discard_deleted_streams();
  /// Adds the streams that it packs to `pack_count`.
  void maintain_streams(PartitionId partition, bool includes_quiet_streams, size_t& pack_count);
  void report_slow_hop(const RouteReset& reset);
  std::vector<NodeSelector::RoutedStream> list_streams(ShardId first_hop);
  /// Nothing if the name's streams have all expired.
  std::optional<uint32_t> find_latest_generation(PartitionId partition, const NameKey& name) const;
  /// Replaces a finished stream by its tombstone, if nothing needs it. Returns true if it has destroyed `stream`.
  bool pack_stream(IngressStream& stream);
  std::vector<IngressStream*> list_unfinished_streams() const;

  /// The partitions of a request's `arguments` that this shard leads.
  std::vector<PartitionId> select_partitions(const nlohmann::json& arguments) const;
  /// Removes the partitions that it has not answered for from `partitions`.
  nlohmann::json answer_request(std::string_view name, const nlohmann::json& arguments,
                                std::vector<PartitionId>& partitions);
  /// Null unless this shard has the stream with the `tenant`, `name` and optional `generation` in `arguments`.
  IngressStream* find_requested_stream(const nlohmann::json& arguments);
  /// The answer to a close or an abort of a generation that has at most a tombstone.
  nlohmann::json describe_unloaded_generation(const nlohmann::json& arguments) const;
  nlohmann::json close_stream(const nlohmann::json& arguments);
  nlohmann::json abort_stream(const nlohmann::json& arguments);
  nlohmann::json delete_quarantines(const std::string& tenant, const std::string& name);
  nlohmann::json get_status() const;
  nlohmann::json describe_tenants() const;
  nlohmann::json list_streams(const nlohmann::json& arguments, std::vector<PartitionId>& partitions) const;
  nlohmann::json list_quarantines() const;
  nlohmann::json read_quarantine(const nlohmann::json& arguments);

  ShardContext context_;
  ReplicatedLog& log_;
  IngressSettings settings_;
  RoutingSettings routing_;
  IngressCounters counters_;
  uint64_t epoch_counter_ = 0;
  uint64_t next_id_ = 0;
  uint64_t maintenance_count_ = 0;
  /// The maintenance that next retries all writers.
  uint64_t next_sweep_index_ = 0;
  std::vector<bool> is_primary_;
  /// As of each partition's latest maintenance.
  std::set<PartitionId> backlogged_partitions_;
  TenantTable tenants_{context_};
  Admission::TenantUsages tenant_usages_;
  NodeSelector selector_;
  LinkCache sink_links_{context_, Service::kRoute, [] {}};
  Admission admission_;
  LogAdmission log_admission_;
  RateMeter<10000> preventive_isolation_rate_;
  RecoverySlots recovery_slots_;
  ReplayBudget replay_budget_;
  TombstoneTable tombstones_;
  CaptureTable captures_{log_, tombstones_};
  AcceptedLinks tap_links_;
  AcceptedLinks feedback_links_;
  AcceptedLinks snapshot_links_;
  LaneAcceptor lane_acceptor_{*this};

  WaitList<TapSession> opening_sessions_;
  std::vector<Leadership> leaderships_{is_primary_.size()};
  FairScheduler<TapSession> unwritable_sessions_{kLoadControl.min_excess_write_percent};
  WaitList<IngressRoute> unwritable_routes_;
  WaitList<IngressRoute, BarrierBatchTag> barrier_batch_;
  WaitList<StreamLog> unwritten_records_;
  std::map<uint64_t, std::unique_ptr<TapSession>> sessions_;
  std::map<uint64_t, std::unique_ptr<FeedbackAcceptor>> feedback_acceptors_;

  std::map<StreamName, std::unique_ptr<IngressStream>> streams_;
  absl::flat_hash_map<uint64_t, IngressStream*> streams_by_id_;
  std::vector<std::vector<IngressStream*>> streams_by_partition_;
  std::map<PartitionId, LoadingPartition> loading_partitions_;
  /// By tenant. Its new streams get consecutive origins, so a reader remembers any number of them in one range.
  std::map<PartitionId, std::map<std::string, uint64_t>> next_origin_ids_;
  QuarantineRead quarantine_read_;

  Task retry_task_;
  MapView::Subscription map_subscription_;
  Timer barrier_timer_;
  Timer maintenance_timer_;
  Timer discard_timer_{context_.loop, [this] { discard_deleted_streams(); }};
};

}  // namespace eagerpipe
