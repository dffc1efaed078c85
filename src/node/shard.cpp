#include "node/shard.h"

#include "ingress/archived_chunk.h"
#include "node/log_owner.h"
#include "node/open_streams.h"
#include "node/tenant_eraser.h"

namespace eagerpipe {
namespace {

constexpr Duration kExpiryCheckInterval = 500ms;

nlohmann::json describe_transport(const TransportStatus& status) {
  nlohmann::json limits = nlohmann::json::array();
  for (const TenantLimit& limit : status.reached_limits) {
    limits.push_back({{"tenant", limit.tenant}, {"description", limit.description}});
  }
  return {{"link_count", status.link_count},
          {"connection_count", status.connection_count},
          {"granted_credit_bytes", status.granted_credit_bytes},
          {"held_credit_bytes", status.held_credit_bytes},
          {"resent_frame_count", status.resent_frame_count},
          {"evicted_channel_count", status.evicted_channel_count},
          {"reached_limits", limits}};
}

}  // namespace

Shard::Shard(ShardEnvironment environment, const NodeConfig& config, uint16_t index, uint64_t incarnation)
    : environment_(std::move(environment)),
      config_(config),
      index_(index),
      incarnation_(incarnation),
      authority_(config.cluster.create_authority()),
      pool_(config.transfer_buffer_limit_bytes / config.shard_count, config.has_log()),
      transport_(environment_.loop, environment_.network, pool_, config.transport, authority_.sign_node_credential()),
      expiry_timer_(environment_.loop, [this] { check_secret_expiry(); }),
      map_server_(transport_, map_) {
  if (config.has_archive()) {
    archive_ = std::make_unique<ShardArchive>(get_loop(), std::move(environment_.archive), config.archive,
                                              config.shard_count, parse_archived_chunk);
  }
  if (config.has_log()) {
    LogOwner owner = create_log_owner(config, index);
    owner.archive = archive_.get();
    had_empty_disk_ = environment_.disk->list_files().empty();
    log_ = open_log_shard(get_loop(), pool_, *environment_.disk, config.log, config.shard_count, owner);
  }
  if (had_unidentified_entries()) {
    open_streams_ = list_open_streams(*log_, config.role);
  }
  transport_.listen(config.get_bind_endpoint(index),
                    [this](Service service, const std::string& credential) {
                      return authority_.authorize(service, credential, map_.get(), get_loop().get_wall_time_s());
                    },
                    {incarnation, index});
  if (config.role == kControllerRole) {
    controller_.emplace(get_loop(), transport_, map_, *environment_.store, config.initial_map, config.controller,
                        config.routing);
  }
}

Shard::~Shard() = default;

void Shard::set_map(std::shared_ptr<const ClusterMap> map) {
  const bool has_revocations =
      map->revoked_credential_ids != map_.get().revoked_credential_ids || map->tenants != map_.get().tenants;
  const bool has_new_expiry = map->secret_expiry_times_s != map_.get().secret_expiry_times_s;
  map_.update(std::move(map));
  if (has_new_expiry) {
    expired_secret_count_.reset();
    check_secret_expiry();
  } else if (has_revocations) {
    transport_.revalidate_credentials();
  }
  if (!context_) {
    if (const NodeId node = map_.get().find_incarnation(incarnation_); node != kNoNode) {
      start_role(node);
    }
  }
}

void Shard::set_authority(CredentialAuthority authority) {
  authority_ = std::move(authority);
  transport_.renew_credential(authority_.sign_node_credential());
}

void Shard::check_secret_expiry() {
  const size_t count = std::ranges::count_if(map_.get().secret_expiry_times_s,
                                             [&](int64_t time_s) { return time_s <= get_loop().get_wall_time_s(); });
  if (std::exchange(expired_secret_count_, count) != count) {
    transport_.revalidate_credentials();
  }
  // The wall clock can be set, so a deadline would not do.
  expiry_timer_.start_after(kExpiryCheckInterval);
}

void Shard::start_role(NodeId node) {
  const ShardContext& context = context_.emplace(ShardContext{.loop = get_loop(),
                                                              .pool = pool_,
                                                              .transport = transport_,
                                                              .map = map_,
                                                              .id = {node, index_},
                                                              .incarnation = incarnation_,
                                                              .map_publisher = map_server_.get_publisher()});
  if (config_.role == kIngressRole) {
    log_->start(context, &ClusterMap::ingress_partitions, config_.routing);
    archive_server_.emplace(context, archive_.get());
    role_ = create_ingress_role(context, *log_, config_.ingress, config_.routing);
  } else if (config_.role == kSinkRole) {
    log_->start(context, &ClusterMap::sink_partitions, config_.routing);
    role_ = create_sink_role(context, *log_, config_.sink);
  } else if (config_.role != kControllerRole) {
    role_ = create_worker_role(context, config_.worker, config_.routing, environment_.create_stage,
                               environment_.supervision);
  }
  if (log_ != nullptr) {
    eraser_ = std::make_unique<TenantEraser>(context, config_.role == kIngressRole, log_->get_store(), archive_.get());
  }
}

LogReport Shard::get_report() const {
  if (role_ == nullptr) {
    return {};
  }
  LogReport report = log_ == nullptr ? LogReport{} : log_->get_report();
  report.role_error = role_->describe_impairment();
  report.cpu_utilization = static_cast<float>(context_->loop.measure_utilization());
  report.overload = role_->get_overload();
  report.backlogged_partitions = role_->list_backlogged_partitions();
  return report;
}

PipelineUsage Shard::get_pipeline_usage() const {
  return role_ == nullptr || map_.get().pipelines.size() == 1 ? PipelineUsage{} : role_->get_pipeline_usage();
}

TenantReport Shard::take_tenant_report() {
  return eraser_ == nullptr ? TenantReport{} : TenantReport{role_->take_tenant_demands(), eraser_->get_progress()};
}

void Shard::apply_tenant_shares(const std::vector<TenantShare>& shares) {
  if (role_ != nullptr) {
    role_->apply_tenant_shares(shares);
  }
}

std::string Shard::validate_stage(const StageSpec& spec) const {
  try {
    environment_.create_stage(spec);
    return {};
  } catch (const std::exception& error) {
    return error.what();
  }
}

nlohmann::json Shard::get_status() {
  nlohmann::json ports = nlohmann::json::array();
  for (const PortStatus& port : transport_.get_port_statuses()) {
    ports.push_back({{"sent_bytes", port.sent_bytes}, {"received_bytes", port.received_bytes}});
  }
  nlohmann::json archive = archive_ != nullptr ? archive_->get_status() : nullptr;
  if (archive_ != nullptr) {
    archive["read_bytes"] = archive_server_ ? archive_server_->get_read_bytes() : 0;
  }
  return {{"buffers",
           {{"limit_bytes", pool_.get_limit_bytes()},
            {"used_bytes", pool_.get_used_bytes()},
            {"cached_bytes", pool_.get_cached_bytes()},
            {"peak_bytes", pool_.get_peak_bytes()}}},
          {"ports", ports},
          {"is_leader", controller_ && controller_->is_leader()},
          {"idle_s", to_seconds(get_loop().get_idle_time())},
          {"transport", describe_transport(transport_.get_status())},
          {"log", log_ != nullptr && context_ ? log_->get_status() : nullptr},
          {"archive", archive},
          {"waits", context_ ? context_->tracer->describe_histograms() : nlohmann::json::object()},
          {"role", handle_request("status", nlohmann::json::object())}};
}

nlohmann::json Shard::handle_request(std::string_view name, const nlohmann::json& arguments) {
  if (name == kTraceEventsRequest && context_) {
    return context_->tracer->list_events(arguments, incarnation_, index_);
  }
  return role_ == nullptr ? nullptr : role_->handle_request(name, arguments);
}

}  // namespace eagerpipe
