#include "controller/membership.h"

#include <algorithm>
#include <set>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "routing/message_fragments.h"

namespace eagerpipe {
namespace {

/// A node that was heard within this time was reachable when its link closed.
constexpr Duration kSuspicionTimeout = Membership::kFailureTimeout / 2;
/// Nodes that fail together time out up to a heartbeat interval apart, but all have passed this by then.
constexpr Duration kLateHeartbeatSilence = 2 * kHeartbeatInterval;
/// After this long, the silence of most nodes is believed.
constexpr Duration kMassFailureTimeout = 30s;
/// In flight at once. Snapshots for all nodes of a new cluster would congest the leader's port until links time out.
constexpr size_t kMaxFirstMapCount = 16;

bool is_known_role(const std::string& role, const ClusterMap& map) {
  return role == kControllerRole || role == kIngressRole || role == kSinkRole ||
         std::ranges::count(map.pipelines.back().stages, role, &StageSpec::role) > 0;
}

}  // namespace

/// One node's link. After the link closes, it tries one connection to the node, to tell an exit from a lost link.
class Membership::Session : public LinkHandler {
 public:
  Session(Membership& owner, std::unique_ptr<Link> link) : owner_(owner), link_(std::move(link)) {
    link_->set_handler(*this);
  }

  bool is_connected() const { return member_ != nullptr && !is_checking_exit_; }
  uint64_t get_map_version() const { return is_connected() ? map_version_ : 0; }

  void send_update() {
    if (is_connected() && owner_.is_leader_ && map_version_ > 0) {
      owner_.sender_.send_update(*link_, map_version_);
    }
  }

  bool is_first_map_in_flight() const { return get_map_version() > 0 && member_->heartbeat.map_version == 0; }

  /// Returns whether it sent one.
  bool send_first_map() {
    if (!is_connected() || map_version_ > 0) {
      return false;
    }
    owner_.sender_.send_update(*link_, map_version_);
    return map_version_ > 0;
  }

  void request_map() {
    if (!std::exchange(is_map_requested_, true)) {
      link_->send_message(kRequestMapType, {});
    }
  }

  void query_map_version() {
    if (is_connected()) {
      ++unanswered_query_count_;
      link_->send_message(kQueryMapVersionType, {});
    }
  }

  void request_validation(uint64_t id, ByteView request) {
    if (is_connected() && validation_id_ != id) {
      validation_id_ = id;
      send_fragments(*link_, ValidateStage::kType, request);
    }
  }

  void send(const StartProbe& message) { link_->send(message); }

  void destroy() {
    if (member_ != nullptr) {
      member_->session = nullptr;
    }
    owner_.sessions_.remove_if([this](const Session& session) { return &session == this; });
  }

 private:
  void on_message(MessageType type, ByteView body) override {
    if (is_checking_exit_) {
      return;
    }
    if (member_ == nullptr) {
      type == NodeHello::kType ? handle_hello(decode<NodeHello>(body)) : LinkHandler::on_message(type, body);
    } else if (type == MapVersionAnswer::kType) {
      handle_map_version(decode<MapVersionAnswer>(body).version);
    } else if (type == MapSaved::kType) {
      member_->saved_map_version = decode<MapSaved>(body).version;
      owner_.on_map_saved_();
    } else if (type == StageValidationResult::kType) {
      if (auto result = decode<StageValidationResult>(body); result.id == validation_id_) {
        member_->validation = std::move(result);
      }
    } else if (type == ProbeAnswer::kType) {
      auto answer = decode<ProbeAnswer>(body);
      if (const PendingProbe probe = owner_.probes_[answer.id].lock()) {
        *probe = std::move(answer.result);
      }
    } else if (type != Heartbeat::kType && type != kMapUpdateType) {
      LinkHandler::on_message(type, body);
    } else if (const auto whole_body = assembler_.add_fragment(body); whole_body && type == Heartbeat::kType) {
      handle_heartbeat(decode<Heartbeat>(*whole_body));
    } else if (whole_body) {
      owner_.fetched_map_ = apply_map_update({}, *whole_body);
      is_map_requested_ = false;
    }
  }

  void handle_hello(const NodeHello& hello) {
    member_ = &owner_.admit(hello);
    member_->session = this;
    map_version_ = hello.map_version;
    if (owner_.is_leader_) {
      query_map_version();
    }
    send_update();
  }

  void handle_map_version(uint64_t version) {
    map_version_ = std::max(map_version_, version);
    if (--unanswered_query_count_ == 0) {
      member_->queried_map_version = version;
    }
  }

  void handle_heartbeat(Heartbeat heartbeat) {
    map_version_ = std::max(map_version_, heartbeat.map_version);
    const bool confirms_first_map = is_first_map_in_flight() && heartbeat.map_version > 0;
    member_->heartbeat = std::move(heartbeat);
    Duration& peak_delay = member_->peak_heartbeat_delay;
    peak_delay -= peak_delay / (kLoadControl.min_holder_exclusion / kHeartbeatInterval);
    peak_delay = std::clamp(owner_.get_heartbeat_delay(*member_), peak_delay, kFailureTimeout);
    member_->last_heard_time = owner_.observed_time_;
    if (owner_.is_leader_) {
      link_->send_message(kLeaderIsAliveType, encode(member_->heartbeat.time_ns));
    }
    if (confirms_first_map) {
      owner_.send_first_maps();
    }
  }

  void on_connected() override {
    if (is_checking_exit_) {
      destroy();
    }
  }

  void on_link_closed(const LinkError& /*error*/) override {
    if (is_connected()) {
      is_checking_exit_ = true;
      link_ = owner_.transport_.connect(member_->node.shards.front(), Service::kMap, *this);
      return;
    }
    // After silence a failed connection proves nothing: this controller may be the one that is cut off.
    if (is_checking_exit_ && owner_.get_silence(member_->node) < kSuspicionTimeout) {
      member_->has_exited = true;
    }
    destroy();
  }

  Membership& owner_;
  std::unique_ptr<Link> link_;
  Member* member_ = nullptr;
  FragmentAssembler assembler_;
  uint64_t map_version_ = 0;
  uint64_t validation_id_ = 0;
  size_t unanswered_query_count_ = 0;
  bool is_map_requested_ = false;
  bool is_checking_exit_ = false;
};

Membership::Membership(EventLoop& loop, Transport& transport, const MapView& local_map, uint64_t cluster_id,
                       std::function<void()> on_map_saved)
    : loop_(loop),
      transport_(transport),
      local_map_(local_map),
      cluster_id_(cluster_id),
      on_map_saved_(std::move(on_map_saved)),
      last_tick_time_(loop.get_time()) {
  transport.register_service(Service::kControl,
                             [this](std::unique_ptr<Link> link) { sessions_.emplace_back(*this, std::move(link)); });
}

Membership::~Membership() = default;

void Membership::advance_time() {
  observed_time_ += std::min(loop_.get_time() - last_tick_time_, 2 * kTickInterval);
  last_tick_time_ = loop_.get_time();
  const size_t late_count = std::ranges::count_if(members_, [this](const auto& entry) {
    return entry.second.session != nullptr && observed_time_ - entry.second.last_heard_time >= kLateHeartbeatSilence;
  });
  are_most_nodes_late_ = 2 * late_count > sessions_.size();
  send_first_maps();
}

void Membership::send_first_maps() {
  size_t count = std::ranges::count_if(sessions_, &Session::is_first_map_in_flight);
  for (Session& session : sessions_) {
    count += is_leader_ && count < kMaxFirstMapCount && session.send_first_map() ? 1 : 0;
  }
}

Membership::Member& Membership::admit(const NodeHello& hello) {
  const NodeInfo& node = hello.node;
  const ClusterMap& map = local_map_.get();
  if (hello.protocol_version != kNodeProtocolVersion) {
    throw FormatError(
        fmt::format("node {} has node protocol version {}, and this controller has {}; install one "
                    "release on all nodes",
                    node.name, hello.protocol_version, kNodeProtocolVersion));
  }
  if (hello.cluster_id != cluster_id_ || node.shards.empty()) {
    throw FormatError(fmt::format("node {} has cluster_id {:016x} and {} shards; this cluster has cluster_id {:016x}",
                                  node.name, hello.cluster_id, node.shards.size(), cluster_id_));
  }
  if (map.version > 0 && !is_known_role(node.role, map)) {
    throw FormatError(fmt::format("node {} has role {}, which the pipeline does not have", node.name, node.role));
  }
  for (const NodeInfo& listed : map.nodes) {
    if (listed.name == node.name && listed.role != node.role && listed.state != NodeState::kRemoved) {
      throw FormatError(fmt::format("node {} has role {}, but joined as {}", node.name, node.role, listed.role));
    }
  }
  const auto [entry, is_new] = members_.try_emplace(node.name);
  Member& member = entry->second;
  if (member.session != nullptr) {
    if (member.node.incarnation != node.incarnation && member.session->is_connected() &&
        observed_time_ - member.last_heard_time < kSuspicionTimeout) {
      throw FormatError(fmt::format("another running process has the node name {}", node.name));
    }
    member.session->destroy();
  }
  if (is_new) {
    last_join_time_ = observed_time_;
  }
  if (is_new || member.node.incarnation != node.incarnation) {
    member = {.node = node, .last_heard_time = observed_time_};
  }
  member.has_exited = false;
  return member;
}

const Membership::Member* Membership::find_member(const NodeInfo& node) const {
  const auto member = members_.find(node.name);
  return member != members_.end() && member->second.node.incarnation == node.incarnation ? &member->second : nullptr;
}

Duration Membership::get_silence(const NodeInfo& node) const {
  const auto member = members_.find(node.name);
  return observed_time_ - (member == members_.end() ? Duration{} : member->second.last_heard_time);
}

bool Membership::is_mass_failure(const std::string& role, const ClusterMap& map) const {
  size_t running_count = 0;
  size_t suspect_count = 0;
  for (const NodeInfo& node : map.nodes) {
    if (node.role == role && node.is_running()) {
      ++running_count;
      suspect_count += get_silence(node) >= kLateHeartbeatSilence ? 1 : 0;
    }
  }
  return suspect_count > 1 && 2 * suspect_count > running_count;
}

/// Observed time advances in ticks, so one tick is no delay.
Duration Membership::get_heartbeat_delay(const Member& member) const {
  return std::max<Duration>(observed_time_ - member.last_heard_time - kHeartbeatInterval - kTickInterval, 0s);
}

/// Streams wait for the controllers only if a holder or the leader fails, so a stage node gains nothing from a short
/// timeout.
Duration Membership::get_failure_timeout(const Member* member) const {
  if (member == nullptr || are_most_nodes_late_ ||
      (member->heartbeat.reports.empty() && member->node.role != kControllerRole)) {
    return kFailureTimeout;
  }
  const double peak_silence_s = to_seconds(kHeartbeatInterval + member->peak_heartbeat_delay);
  return std::min(from_seconds(kLoadControl.outlier_ratio * peak_silence_s) + kTickInterval, kFailureTimeout);
}

bool Membership::is_isolated() const {
  const size_t silent_count = std::ranges::count_if(members_, [this](const auto& entry) {
    const Duration silence = observed_time_ - entry.second.last_heard_time;
    return !entry.second.has_exited && silence > kFailureTimeout && silence < kMassFailureTimeout;
  });
  return 2 * silent_count > members_.size();
}

std::vector<uint64_t> Membership::list_failed_controllers() const {
  std::vector<uint64_t> incarnations;
  for (const auto& [name, member] : members_) {
    if (member.node.role == kControllerRole &&
        (member.has_exited || get_silence(member.node) > get_failure_timeout(&member))) {
      incarnations.push_back(member.node.incarnation);
    }
  }
  return incarnations;
}

bool Membership::update_node_state(NodeInfo& node, const ClusterMap& map) const {
  const auto entry = members_.find(node.name);
  const Member* member = entry == members_.end() ? nullptr : &entry->second;
  const bool has_exited = member != nullptr && member->has_exited;
  const Duration silence = get_silence(node);
  if (has_exited || silence > get_failure_timeout(member)) {
    if (!node.is_running() || (!has_exited && silence < kMassFailureTimeout && is_mass_failure(node.role, map))) {
      return false;
    }
    spdlog::warn("node {} is down: {}", node.name, has_exited ? "its process has exited" : "it sends no heartbeat");
    node.state = NodeState::kDown;
    return true;
  }
  if (member == nullptr || member->node.role != node.role) {
    return false;
  }
  if (!node.is_running() || member->node.incarnation != node.incarnation) {
    spdlog::info("node {} is up", node.name);
    node = member->node;
    node.state = NodeState::kUp;
    return true;
  }
  if (node.state == NodeState::kUp && member->heartbeat.is_drain_requested) {
    node.state = NodeState::kDraining;
    return true;
  }
  return false;
}

bool Membership::update_nodes(ClusterMap& map) const {
  bool is_changed = false;
  // The name of a removed node is free for a new process, which gets a new NodeId.
  std::set<std::string_view> listed_names;
  for (NodeInfo& node : map.nodes) {
    if (node.state != NodeState::kRemoved) {
      is_changed |= update_node_state(node, map);
    }
    if (node.state != NodeState::kRemoved || find_member(node) != nullptr) {
      listed_names.insert(node.name);
    }
  }
  std::vector<NodeInfo> joining_nodes;
  for (const auto& [name, member] : members_) {
    if (!listed_names.contains(name) && member.session != nullptr && is_known_role(member.node.role, map)) {
      spdlog::info("node {} joins as {}", name, member.node.role);
      joining_nodes.push_back(member.node);
      joining_nodes.back().state = NodeState::kUp;
    }
  }
  map.nodes.insert(map.nodes.end(), joining_nodes.begin(), joining_nodes.end());
  return is_changed || !joining_nodes.empty();
}

PendingProbe Membership::start_probe(const NodeInfo& node, uint16_t shard_index, ProbeRequest request) {
  std::erase_if(probes_, [](const auto& entry) { return entry.second.expired(); });
  auto probe = std::make_shared<std::optional<ProbeResult>>();
  if (const Member* member = find_member(node);
      member != nullptr && member->session != nullptr && member->session->is_connected()) {
    probes_[++next_probe_id_] = probe;
    member->session->send({next_probe_id_, shard_index, std::move(request)});
  }
  return probe;
}

void Membership::request_validation(const NodeInfo& node, uint64_t id, ByteView request) {
  if (const Member* member = find_member(node); member != nullptr && member->session != nullptr) {
    member->session->request_validation(id, request);
  }
}

void Membership::publish(std::shared_ptr<const ClusterMap> map) {
  is_leader_ = map != nullptr;
  if (is_leader_) {
    sender_.set_map(std::move(map));
    for (Session& session : sessions_) {
      session.send_update();
    }
    send_first_maps();
  }
}

void Membership::query_map_versions() {
  for (auto& [name, member] : members_) {
    member.queried_map_version.reset();
  }
  for (Session& session : sessions_) {
    session.query_map_version();
  }
}

std::optional<uint64_t> Membership::find_queried_map_version(const std::string& name) const {
  const auto member = members_.find(name);
  return member == members_.end() ? std::nullopt : member->second.queried_map_version;
}

uint64_t Membership::get_highest_map_version() const {
  uint64_t version = 0;
  for (const Session& session : sessions_) {
    version = std::max(version, session.get_map_version());
  }
  return version;
}

std::shared_ptr<const ClusterMap> Membership::fetch_highest_map() {
  if (fetched_map_ != nullptr && fetched_map_->version >= get_highest_map_version()) {
    return std::exchange(fetched_map_, nullptr);
  }
  std::ranges::max_element(sessions_, {}, &Session::get_map_version)->request_map();
  return nullptr;
}

}  // namespace eagerpipe
