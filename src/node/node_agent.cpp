#include "node/node_agent.h"

#include <spdlog/spdlog.h>

#include "node/log_owner.h"
#include "routing/message_fragments.h"

namespace eagerpipe {
namespace {

constexpr Duration kMinReconnectDelay = 20ms;
constexpr Duration kMaxReconnectDelay = 400ms;
/// At start the controllers may not listen yet, which is not worth a warning.
constexpr size_t kQuietFailureCount = 8;
/// The leader answers every heartbeat.
constexpr Duration kPeerFollowingDelay = 3 * kHeartbeatInterval;
constexpr size_t kMaxStageErrorBytes = 2000;

}  // namespace

class NodeAgent::ControllerLink : public LinkHandler {
 public:
  ControllerLink(NodeAgent& agent, const Endpoint& endpoint)
      : agent_(agent), endpoint_(endpoint), reconnect_timer_(agent.loop_, [this] { connect(); }) {
    connect();
  }

  bool is_connected() const { return is_connected_; }
  bool has_announced_stop() const { return has_announced_stop_; }

  void close() {
    is_connected_ = false;
    reconnect_timer_.cancel();
    link_.reset();
  }

  void send_heartbeat(ByteView heartbeat) {
    if (is_connected_) {
      send_fragments(*link_, Heartbeat::kType, heartbeat);
    }
  }

  void report_saved_map() {
    if (is_connected_ && agent_.config_.has_log()) {
      link_->send(MapSaved{agent_.saved_map_.get_written_identity()});
    }
  }

 private:
  void connect() {
    link_ = agent_.transport_.connect(endpoint_, Service::kControl, *this);
    assembler_ = {};
  }

  void on_connected() override {
    is_connected_ = true;
    has_announced_stop_ = false;
    connect_time_ = agent_.loop_.get_time();
    link_->send(NodeHello{agent_.config_.cluster.id, agent_.get_map()->version, agent_.node_, kNodeProtocolVersion,
                          agent_.get_map_identity(), agent_.node_id_ != kNoNode});
    if (agent_.node_id_ == kNoNode && std::ranges::any_of(agent_.shards_, &Shard::had_unidentified_entries)) {
      OpenStreams streams;
      for (const Shard* shard : agent_.shards_) {
        streams.merge_counts(shard->get_open_streams());
      }
      send_fragments(*link_, OpenStreams::kType, encode(streams));
    }
    report_saved_map();
  }

  void on_message(MessageType type, ByteView body) override {
    if (type == kLeaderIsAliveType) {
      agent_.map_confirmation_time_ = TimePoint(Duration(decode<int64_t>(body)));
      agent_.last_leader_time_ = agent_.loop_.get_time();
    } else if (type == kQueryMapVersionType) {
      link_->send(MapVersionAnswer{agent_.get_map_identity()});
    } else if (type == kRequestMapType) {
      ClusterMap map = *agent_.get_map();
      map.has_data = agent_.get_map_identity().has_data;
      send_fragments(*link_, kMapUpdateType, encode_map_update({}, map));
    } else if (type == kDiscardMapType) {
      if (!agent_.get_map_identity().has_data) {
        agent_.request_restart(true, "its map has no data, and the leader has another");
      }
    } else if (type == kProcessIsReplacedType) {
      agent_.loop_.post([&agent = agent_] { agent.leave_controllers(); });
    } else if (type == kControllerIsStoppingType) {
      has_announced_stop_ = true;
    } else if (type != kMapUpdateType && type != ValidateStage::kType && type != TenantShares::kType) {
      LinkHandler::on_message(type, body);
    } else if (const auto whole_body = assembler_.add_fragment(body); whole_body && type == ValidateStage::kType) {
      validate_stage(decode<ValidateStage>(*whole_body));
    } else if (whole_body && type == TenantShares::kType) {
      agent_.send_shares_to_shards(decode<TenantShares>(*whole_body));
    } else if (whole_body) {
      agent_.last_leader_time_ = agent_.loop_.get_time();
      // If this link was slow, a peer has sent that version already, and a delta's base is gone.
      if (auto map = apply_newer_map_update(*agent_.get_map(), *whole_body)) {
        agent_.accept_map(std::move(map));
      }
    }
  }

  void validate_stage(const ValidateStage& request) {
    const auto map = apply_map_update({}, request.pipeline_map);
    agent_.validate_stage(map->pipelines.at(0), request.stage_index, [this, id = request.id](std::string error) {
      if (is_connected_) {
        link_->send(StageValidationResult{id, std::move(error)});
      }
    });
  }

  void on_link_closed(const LinkError& error) override {
    if (std::exchange(is_connected_, false) && agent_.loop_.get_time() - connect_time_ > kMaxReconnectDelay) {
      failure_count_ = 0;
    }
    if (++failure_count_ == kQuietFailureCount) {
      spdlog::warn("no link to the controller at {}: {}", format_address(endpoint_.front()), error.message);
    }
    reconnect_timer_.start_after(std::min<Duration>(kMinReconnectDelay * failure_count_, kMaxReconnectDelay));
  }

  NodeAgent& agent_;
  const Endpoint& endpoint_;
  std::unique_ptr<Link> link_;
  FragmentAssembler assembler_;
  bool is_connected_ = false;
  bool has_announced_stop_ = false;
  TimePoint connect_time_;
  size_t failure_count_ = 0;
  Timer reconnect_timer_;
};

NodeAgent::NodeAgent(EventLoop& loop, Network& network, Disk& disk, const NodeConfig& config, uint64_t incarnation,
                     std::vector<Shard*> shards, RestartHandler restart_node, StageValidator validate_stage)
    : loop_(loop),
      config_(config),
      node_(config.describe(incarnation)),
      shards_(std::move(shards)),
      restart_node_(std::move(restart_node)),
      validate_stage_(std::move(validate_stage)),
      stage_monitor_(loop, config.role, std::bind_front(&NodeAgent::validate_stage, this)),
      saved_map_(disk, config.cluster.id, [this] { std::ranges::for_each(links_, &ControllerLink::report_saved_map); }),
      pool_(BufferPool::kMinLimitBytes, false),
      transport_(loop, network, pool_, config.transport, config.cluster.create_authority().sign_node_credential()),
      start_time_(loop.get_time()),
      heartbeat_timer_(loop, [this] {
        collect_reports();
        follow_peers_without_leader();
        saved_map_.retry_failed_write();
      }) {
  if (std::ranges::any_of(shards_, &Shard::had_unidentified_entries)) {
    verify_node_is_listed(config, *saved_map_.get());
  }
  // The controller ignores this time for a node that is new to the cluster.
  if (config.role == kIngressRole &&
      (saved_map_.get()->version == 0 || std::ranges::any_of(shards_, &Shard::had_empty_disk))) {
    node_.disk_loss_time_s = loop.get_wall_time_s();
  }
  heartbeat_.reports.resize(config.has_log() ? shards_.size() : 0);
  heartbeat_.tenant_reports.resize(heartbeat_.reports.size());
  heartbeat_.pipeline_usages.resize(config.role == kIngressRole ? shards_.size() : 0);
  send_map_to_shards();
  collect_reports();
  heartbeat_timer_.start_periodic(kHeartbeatInterval);
}

NodeAgent::~NodeAgent() = default;

bool NodeAgent::has_leader() const {
  return last_leader_time_ && loop_.get_time() - *last_leader_time_ < FailureDetector::kFailureTimeout;
}

bool NodeAgent::are_controllers_stopped() const {
  return std::ranges::none_of(links_, &ControllerLink::is_connected) &&
         std::ranges::any_of(links_, &ControllerLink::has_announced_stop);
}

void NodeAgent::request_drain() {
  if (Controller* controller = shards_.front()->get_controller()) {
    return shards_.front()->get_loop().post([controller] { controller->announce_stop(); });
  }
  heartbeat_.is_drain_requested = true;
  collect_reports();
}

MapIdentity NodeAgent::get_map_identity() const {
  MapIdentity identity = get_identity(*get_map());
  identity.has_data |= has_log_entries_;
  return identity;
}

bool NodeAgent::changes_node_id(const ClusterMap& map) const {
  const NodeId id = map.find_incarnation(node_.incarnation);
  // If the entry has another process of this name, that has replaced this one, or will be replaced by it.
  return node_id_ != kNoNode &&
         (node_id_ >= map.nodes.size() || map.nodes[node_id_].name != node_.name || (id != kNoNode && id != node_id_));
}

void NodeAgent::leave_controllers() {
  spdlog::error("another process has replaced this one as node {}; stop this one", node_.name);
  std::ranges::for_each(links_, &ControllerLink::close);
}

void NodeAgent::request_restart(bool is_map_discarded, std::string_view cause) {
  if (!std::exchange(is_restarting_, true)) {
    spdlog::warn("this node restarts: {}", cause);
    restart_node_(is_map_discarded);
  }
}

void NodeAgent::accept_map(std::shared_ptr<const ClusterMap> map) {
  if (is_restarting_ || map->cluster_id != config_.cluster.id ||
      !get_map_identity().can_advance_to(get_identity(*map))) {
    return;
  }
  if (changes_node_id(*map)) {
    return request_restart(false, "the leader's map does not have its node_id");
  }
  node_id_ = node_id_ == kNoNode ? map->find_incarnation(node_.incarnation) : node_id_;
  saved_map_.save(std::move(map));
  send_map_to_shards();
  report_on_new_map();
}

void NodeAgent::follow_peers_without_leader() {
  if (loop_.get_time() - last_leader_time_.value_or(start_time_) < kPeerFollowingDelay) {
    peer_follower_.reset();
  } else if (!peer_follower_ && !get_map()->nodes.empty()) {
    peer_follower_.emplace(loop_, transport_, saved_map_, node_.name,
                           [this](std::shared_ptr<const ClusterMap> map) { accept_map(std::move(map)); });
  }
}

void NodeAgent::report_on_new_map() {
  // The leader waits for this report before it sends another node its first map.
  const bool is_first_map = heartbeat_.map_version == 0;
  if ((config_.has_log() || is_first_map) && heartbeat_.map_version < get_map()->version) {
    collect_reports();
  }
}

void NodeAgent::send_map_to_shards() {
  for (Shard* shard : shards_) {
    shard->get_loop().post([shard, map = get_map()] { shard->set_map(map); });
  }
  stage_monitor_.set_map(get_map());
}

void NodeAgent::send_shares_to_shards(TenantShares shares) {
  for (size_t index = 0; index < std::min(shares.shards.size(), shards_.size()); ++index) {
    shards_[index]->get_loop().post(
        [shard = shards_[index], shares = std::move(shares.shards[index])] { shard->apply_tenant_shares(shares); });
  }
}

void NodeAgent::validate_stage(const PipelineSpec& pipeline, size_t stage_index,
                               const std::function<void(std::string)>& handle_result) {
  const auto handle_error = [handle_result](const std::string& error) {
    handle_result(error.substr(0, kMaxStageErrorBytes));
  };
  if (validate_stage_) {
    return validate_stage_(pipeline, stage_index, handle_error);
  }
  shards_.front()->get_loop().post([this, spec = pipeline.stages.at(stage_index), handle_error] {
    loop_.post(std::bind_front(handle_error, shards_.front()->validate_stage(spec)));
  });
}

void NodeAgent::collect_reports() {
  if (missing_report_count_ > 0) {
    return;
  }
  const bool needs_confirmation = has_leader();
  heartbeat_.map_version = get_map()->version;
  heartbeat_.stage_error = stage_monitor_.get_error();
  missing_report_count_ = shards_.size();
  for (size_t index = 0; index < shards_.size(); ++index) {
    shards_[index]->get_loop().post([this, index, needs_confirmation, time = map_confirmation_time_] {
      if (needs_confirmation) {
        shards_[index]->confirm_map(time);
      }
      Shard& shard = *shards_[index];
      ShardReport report{shard.get_report(), shard.get_pipeline_usage(), shard.has_log_entries(),
                         shard.list_unreachable_nodes(), shard.list_slow_nodes()};
      report.tenants = shard.take_tenant_report();
      if (const Controller* controller = shard.get_controller()) {
        report.received_heartbeats = controller->list_recent_heartbeats();
      }
      loop_.post([this, index, report = std::move(report)]() mutable { add_report(index, std::move(report)); });
    });
  }
}

void NodeAgent::add_report(size_t shard_index, ShardReport report) {
  has_log_entries_ |= report.has_log_entries;
  slow_nodes_.merge(report.slow_nodes);
  unreachable_nodes_.merge(report.unreachable_nodes);
  if (config_.has_log()) {
    report.log.disk_error = report.log.disk_error.empty() ? get_disk_error() : report.log.disk_error;
    heartbeat_.reports[shard_index] = std::move(report.log);
    heartbeat_.tenant_reports[shard_index] = std::move(report.tenants);
  } else if (heartbeat_.stage_error.empty() && !report.log.role_error.empty()) {
    heartbeat_.stage_error = std::move(report.log.role_error);
  }
  if (config_.role == kIngressRole) {
    heartbeat_.pipeline_usages[shard_index] = std::move(report.usage);
  }
  if (shard_index == 0) {
    heartbeat_.received_heartbeats = std::move(report.received_heartbeats);
  }
  if (--missing_report_count_ == 0) {
    heartbeat_.time_ns = loop_.get_time().time_since_epoch() / 1ns;
    // NodeHello says whether the log has entries, so the links wait for the first reports.
    for (size_t index = links_.size(); index < config_.cluster.controllers.size(); ++index) {
      links_.emplace_back(*this, config_.cluster.controllers[index]);
    }
    const MapIdentity identity = get_map_identity();
    heartbeat_.map_identity =
        std::exchange(reported_identity_, identity) != identity ? std::optional(identity) : std::nullopt;
    if (peer_follower_ && !unreachable_nodes_.empty()) {
      peer_follower_->request_update();
    }
    heartbeat_.unreachable_nodes.assign(unreachable_nodes_.begin(), unreachable_nodes_.end());
    unreachable_nodes_.clear();
    heartbeat_.slow_nodes.assign(slow_nodes_.begin(), slow_nodes_.end());
    slow_nodes_.clear();
    const Bytes heartbeat = encode(heartbeat_);
    for (ControllerLink& link : links_) {
      link.send_heartbeat(heartbeat);
    }
    report_on_new_map();
  }
}

}  // namespace eagerpipe
