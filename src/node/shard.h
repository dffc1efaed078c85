#pragma once

#include <optional>

#include "access/credentials.h"
#include "archive/archive_server.h"
#include "node/node_config.h"
#include "routing/map_server.h"

namespace eagerpipe {

class TenantEraser;

/// What a shard runs on, real or simulated. It all outlives the shard.
struct ShardEnvironment {
  EventLoop& loop;
  Network& network;
  /// For ingress and sink.
  Disk* disk = nullptr;
  /// For a controller.
  MapStore* store = nullptr;
  /// For a stage.
  StageCreator create_stage;
  StageSupervision supervision;
  /// For NodeConfig::has_archive.
  ArchiveEnvironment archive;
};

/// One shard's pool, transport, map, log and role. Use it on its loop's thread only.
class Shard {
 public:
  /// Scans the log and listens. `config` outlives the shard. Throws Error.
  Shard(ShardEnvironment environment, const NodeConfig& config, uint16_t index, uint64_t incarnation);
  ~Shard();

  EventLoop& get_loop() const { return environment_.loop; }
  const MapView& get_map() const { return map_; }
  const BufferPool& get_pool() const { return pool_; }
  BufferPool& get_pool() { return pool_; }
  /// Null unless the node keeps packets.
  ShardArchive* get_archive() { return archive_.get(); }
  /// Null unless the node is a controller.
  Controller* get_controller() { return controller_ ? &*controller_ : nullptr; }

  /// Starts the role once `map` lists this incarnation.
  void set_map(std::shared_ptr<const ClusterMap> map);
  void set_authority(CredentialAuthority authority);
  void confirm_map(TimePoint time) {
    map_.set_confirmation_time(time);
    map_server_.confirm_map();
  }
  /// Without a running log, it has only `role_error`.
  LogReport get_report() const;
  /// With repetitions.
  std::multiset<NodeId> list_unreachable_nodes() const {
    return context_ ? *context_->unreachable_nodes : std::multiset<NodeId>();
  }
  std::multiset<NodeId> list_slow_nodes() const { return context_ ? *context_->slow_nodes : std::multiset<NodeId>(); }
  /// Also before the role has started.
  bool has_log_entries() const { return log_ != nullptr && log_->get_used_bytes() > 0; }
  /// Its log had no file at the start. Any thread may call it.
  bool had_empty_disk() const { return had_empty_disk_; }
  /// See LogShard::had_unidentified_entries. Any thread may call it.
  bool had_unidentified_entries() const { return log_ != nullptr && log_->had_unidentified_entries(); }
  /// Of such a log, when it was opened. Any thread may call it.
  const OpenStreams& get_open_streams() const { return open_streams_; }
  /// Empty unless there is a version to prune.
  PipelineUsage get_pipeline_usage() const;
  /// Call it once per heartbeat.
  TenantReport take_tenant_report();
  void apply_tenant_shares(const std::vector<TenantShare>& shares);
  /// Creates and destroys a stage on this shard. Returns the cause of a failure, or an empty string.
  std::string validate_stage(const StageSpec& spec) const;
  nlohmann::json get_status();
  /// Null if the role has not started or has no such request.
  nlohmann::json handle_request(std::string_view name, const nlohmann::json& arguments);

 private:
  /// Closes the links whose credentials have expired since the last call.
  void check_secret_expiry();
  void start_role(NodeId node);

  ShardEnvironment environment_;
  const NodeConfig& config_;
  uint16_t index_;
  uint64_t incarnation_;
  CredentialAuthority authority_;
  MapView map_;
  BufferPool pool_;
  Transport transport_;
  Timer expiry_timer_;
  std::optional<size_t> expired_secret_count_;
  MapServer map_server_;
  std::optional<Controller> controller_;
  std::optional<ShardContext> context_;
  std::unique_ptr<ShardArchive> archive_;
  std::unique_ptr<LogShard> log_;
  std::optional<ArchiveServer> archive_server_;
  OpenStreams open_streams_;
  bool had_empty_disk_ = false;
  std::unique_ptr<Role> role_;
  std::unique_ptr<TenantEraser> eraser_;
};

}  // namespace eagerpipe
