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
/// A node that only other controllers hear stays up for this long, in which one of them can take the lead.
constexpr Duration kHandoverTimeout = 2 * Membership::kFailureTimeout;
/// In flight at once. Snapshots for all nodes of a new cluster would congest the leader's port until links time out.
constexpr size_t kMaxFirstMapCount = 16;
/// A removed node keeps its NodeId.
constexpr size_t kMaxNodeCount = kNoNode;

bool is_known_role(const std::string& role, const ClusterMap& map) {
  return role == kControllerRole || role == kIngressRole || role == kSinkRole ||
         std::ranges::count(map.pipelines.back().stages, role, &StageSpec::role) > 0;
}

bool is_removed(const ClusterMap& map, uint64_t incarnation) {
  const NodeId id = map.find_incarnation(incarnation);
  return id != kNoNode && map.nodes[id].state == NodeState::kRemoved;
}

/// Returns whether it changed `node`.
bool mark_node_down(NodeInfo& node, std::string_view cause) {
  if (!node.is_running()) {
    return false;
  }
  spdlog::warn("node {} is down: {}", node.name, cause);
  node.was_draining = node.state == NodeState::kDraining;
  node.state = NodeState::kDown;
  return true;
}

}  // namespace

/// One node's link. After the link closes, it tries one connection to the node, to tell an exit from a lost link.
class Membership::Session : public LinkHandler {
 public:
  Session(Membership& owner, std::unique_ptr<Link> link) : owner_(owner), link_(std::move(link)) {
    link_->set_handler(*this);
  }

  bool is_connected() const { return member_ != nullptr && !is_checking_exit_; }
  /// Empty without a link.
  MapIdentity get_map_identity() const { return is_connected() ? member_->map_identity : MapIdentity{}; }

  void send_update() {
    if (get_map_identity().version > 0) {
      send_map();
    }
  }

  bool is_first_map_in_flight() const { return get_map_identity().version > 0 && member_->heartbeat.map_version == 0; }

  /// Returns whether it sent one.
  bool send_first_map() { return get_map_identity().version == 0 && send_map(); }

  void request_discard() {
    if (!std::exchange(is_discard_requested_, true)) {
      link_->send_message(kDiscardMapType, {});
    }
  }

  void announce_stop() {
    if (is_connected()) {
      link_->send_message(kControllerIsStoppingType, {});
    }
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
  bool send_map() {
    const MapIdentity& published = owner_.published_identity_;
    if (!is_connected() || !owner_.is_leader_ || !member_->map_identity.can_advance_to(published)) {
      return false;
    }
    owner_.sender_.send_update(*link_, member_->map_identity.version);
    record_map(published);
    return true;
  }

  /// A report may precede the arrival of a map that was sent.
  void record_map(const MapIdentity& identity) {
    MapIdentity& known = member_->map_identity;
    const bool has_data = identity.has_data || (known.has_data && identity.lineage == known.lineage);
    if (identity.version >= known.version || (identity.version > 0 && identity.lineage != known.lineage)) {
      known = identity;
    }
    known.has_data |= has_data;
  }

  void on_message(MessageType type, ByteView body) override {
    if (is_checking_exit_ || is_replaced_) {
      return;
    }
    if (member_ == nullptr) {
      type == NodeHello::kType ? handle_hello(decode<NodeHello>(body)) : LinkHandler::on_message(type, body);
    } else if (type == MapVersionAnswer::kType) {
      handle_map_version(decode<MapVersionAnswer>(body).identity);
    } else if (type == MapSaved::kType) {
      member_->saved_map = decode<MapSaved>(body).identity;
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
    } else if (type != Heartbeat::kType && type != kMapUpdateType && type != OpenStreams::kType) {
      LinkHandler::on_message(type, body);
    } else if (const auto whole_body = assembler_.add_fragment(body); whole_body && type == Heartbeat::kType) {
      handle_heartbeat(decode<Heartbeat>(*whole_body));
    } else if (whole_body && type == OpenStreams::kType) {
      member_->open_streams = decode<OpenStreams>(*whole_body);
    } else if (whole_body) {
      owner_.fetched_map_ = apply_map_update({}, *whole_body);
      is_map_requested_ = false;
    }
  }

  void handle_hello(const NodeHello& hello) {
    if (owner_.is_replaced(hello)) {
      spdlog::warn("an earlier process of node {} still runs", hello.node.name);
      is_replaced_ = true;
      return link_->send_message(kProcessIsReplacedType, {});
    }
    member_ = &owner_.admit(hello);
    member_->session = this;
    member_->map_identity = hello.map_identity;
    if (owner_.is_leader_) {
      query_map_version();
    }
    send_update();
  }

  void handle_map_version(const MapIdentity& identity) {
    record_map(identity);
    if (--unanswered_query_count_ == 0) {
      member_->queried_map = identity;
    }
  }

  void handle_heartbeat(Heartbeat heartbeat) {
    if (heartbeat.map_identity) {
      record_map(*heartbeat.map_identity);
    }
    if (heartbeat.received_heartbeats) {
      owner_.reachability_.record_peer_report(*heartbeat.received_heartbeats, owner_.observed_time_);
    } else if (member_->node.role != kControllerRole) {
      owner_.reachability_.record_heartbeat({member_->node.incarnation, static_cast<uint64_t>(heartbeat.time_ns)},
                                            owner_.observed_time_);
    }
    const bool confirms_first_map = is_first_map_in_flight() && heartbeat.map_version > 0;
    member_->heartbeat = std::move(heartbeat);
    member_->first_heartbeat_time = member_->first_heartbeat_time.value_or(owner_.observed_time_);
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
  uint64_t validation_id_ = 0;
  size_t unanswered_query_count_ = 0;
  bool is_map_requested_ = false;
  bool is_discard_requested_ = false;
  bool is_replaced_ = false;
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

bool Membership::is_heard(const Member& member) const {
  return member.session != nullptr && member.session->is_connected() &&
         observed_time_ - member.last_heard_time < kSuspicionTimeout;
}

/// A restored map may list an earlier process instead, but that one does not run.
bool Membership::is_replaced(const NodeHello& hello) const {
  const ClusterMap& map = local_map_.get();
  const auto is_replacement = [&](const NodeInfo& node) {
    const Member* member = node.name == hello.node.name ? find_member(node) : nullptr;
    return member != nullptr && node.is_running() && node.incarnation != hello.node.incarnation && is_heard(*member);
  };
  return hello.was_listed && hello.cluster_id == cluster_id_ && hello.map_identity.lineage == map.lineage &&
         hello.map_version <= map.version && std::ranges::any_of(map.nodes, is_replacement);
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
      throw FormatError(
          fmt::format("node {0} has role {1}, but joined as {2}; to change its role, run `node remove {0}`", node.name,
                      node.role, listed.role));
    }
  }
  const auto is_listed = [&](const NodeInfo& listed) {
    return listed.name == node.name && listed.state != NodeState::kRemoved;
  };
  if (map.nodes.size() >= kMaxNodeCount && std::ranges::none_of(map.nodes, is_listed)) {
    throw FormatError(fmt::format("node {} cannot join: the map lists {} present and removed nodes, which is the limit",
                                  node.name, map.nodes.size()));
  }
  if (is_removed(map, node.incarnation) && std::ranges::any_of(map.nodes, is_listed)) {
    throw FormatError(fmt::format("this process of node {} was removed, and another has its name", node.name));
  }
  const auto [entry, is_new] = members_.try_emplace(node.name);
  Member& member = entry->second;
  if (member.session != nullptr) {
    // The map decides, because each controller may hear another of the two processes first.
    const bool has_priority =
        !is_removed(map, node.incarnation) &&
        (map.find_incarnation(node.incarnation) != kNoNode || is_removed(map, member.node.incarnation));
    if (member.node.incarnation != node.incarnation && is_heard(member) && !has_priority) {
      member.duplicate_end_time = observed_time_ + kFailureTimeout;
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
  return incarnations.empty() || !is_cut_off(local_map_.get(), kLateHeartbeatSilence) ? incarnations
                                                                                      : std::vector<uint64_t>();
}

bool Membership::is_cut_off(const ClusterMap& map, Duration min_silence) const {
  struct Counts {
    size_t heard = 0;
    size_t silent = 0;
  };
  Counts controllers;
  Counts others;
  for (const NodeInfo& node : map.nodes) {
    Counts& counts = node.role == kControllerRole ? controllers : others;
    const bool is_silent = get_silence(node) > min_silence;
    counts.heard += !is_silent && node.state != NodeState::kRemoved ? 1 : 0;
    counts.silent += is_silent && node.is_running() ? 1 : 0;
  }
  // The one that it hears is itself. After its own start, the nodes need time to connect.
  return observed_time_ > kFailureTimeout && controllers.heard <= 1 && controllers.silent > 0 &&
         others.silent > others.heard;
}

std::vector<std::string> Membership::list_problems(const ClusterMap& map) const {
  std::vector<std::string> problems;
  for (const NodeInfo& node : map.nodes) {
    const Member* member = node.is_running() ? find_member(node) : nullptr;
    if (member != nullptr && observed_time_ < member->duplicate_end_time) {
      problems.push_back(fmt::format("a second process has the name of node {}, and is refused", node.name));
    }
    // After a controller's start, the nodes need time to connect.
    if (member == nullptr || !member->heartbeat.received_heartbeats ||
        observed_time_ - member->first_heartbeat_time.value_or(observed_time_) < kFailureTimeout) {
      continue;
    }
    std::vector<std::string_view> names;
    for (const NodeInfo& other : map.nodes) {
      if (other.is_running() && other.role != kControllerRole &&
          !std::ranges::binary_search(*member->heartbeat.received_heartbeats, other.incarnation, {},
                                      &HeartbeatId::incarnation)) {
        names.push_back(other.name);
      }
    }
    if (!names.empty()) {
      problems.push_back(
          fmt::format("node {} gets no heartbeats of {} nodes, such as {}", node.name, names.size(), names.front()));
    }
  }
  return problems;
}

size_t Membership::count_connected_nodes(std::string_view role, const ClusterMap& map) const {
  return std::ranges::count_if(members_, [&](const auto& entry) {
    const Member& member = entry.second;
    return member.node.role == role && member.session != nullptr && member.session->is_connected() &&
           member.map_identity.can_join(get_identity(map));
  });
}

bool Membership::update_node_state(NodeInfo& node, const ClusterMap& map, bool is_mass_failure_confirmed) const {
  const auto entry = members_.find(node.name);
  const Member* member = entry == members_.end() ? nullptr : &entry->second;
  if (member != nullptr && member->has_exited) {
    return mark_node_down(node, "its process has exited");
  }
  if (member != nullptr && !member->map_identity.can_join(get_identity(map))) {
    return mark_node_down(node, "its disk belongs to another map");
  }
  if (const Duration silence = get_silence(node); silence > get_failure_timeout(member)) {
    const bool is_doubtful =
        (silence < kHandoverTimeout && reachability_.is_heard_by_peer(node.incarnation, observed_time_)) ||
        (silence < kMassFailureTimeout && !is_mass_failure_confirmed && node.is_running() &&
         is_mass_failure(node.role, map));
    return !is_doubtful && mark_node_down(node, "it sends no heartbeat");
  }
  if (member == nullptr || member->node.role != node.role) {
    return false;
  }
  if (!node.is_running() || member->node.incarnation != node.incarnation) {
    spdlog::info("node {} is up", node.name);
    const bool is_draining =
        member->heartbeat.is_drain_requested || (node.was_draining && member->node.incarnation == node.incarnation);
    node = member->node;
    node.state = is_draining ? NodeState::kDraining : NodeState::kUp;
    return true;
  }
  if (node.state == NodeState::kUp && member->heartbeat.is_drain_requested) {
    node.state = NodeState::kDraining;
    return true;
  }
  return false;
}

bool Membership::update_nodes(ClusterMap& map, bool is_mass_failure_confirmed) const {
  bool is_changed = false;
  // The name of a removed node is free for a new process, which gets a new NodeId.
  std::set<std::string_view> listed_names;
  for (NodeInfo& node : map.nodes) {
    if (node.state != NodeState::kRemoved) {
      is_changed |= update_node_state(node, map, is_mass_failure_confirmed);
    }
    if (node.state != NodeState::kRemoved || find_member(node) != nullptr) {
      listed_names.insert(node.name);
    }
  }
  std::vector<NodeInfo> joining_nodes;
  for (const auto& [name, member] : members_) {
    if (!listed_names.contains(name) && member.session != nullptr && is_known_role(member.node.role, map) &&
        member.map_identity.can_join(get_identity(map)) && map.nodes.size() + joining_nodes.size() < kMaxNodeCount) {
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
    published_identity_ = get_identity(*map);
    sender_.set_map(std::move(map));
    for (Session& session : sessions_) {
      session.send_update();
    }
    send_first_maps();
  }
}

void Membership::query_map_versions() {
  for (auto& [name, member] : members_) {
    member.queried_map.reset();
  }
  for (Session& session : sessions_) {
    session.query_map_version();
  }
}

std::optional<MapIdentity> Membership::find_queried_map(const std::string& name) const {
  const auto member = members_.find(name);
  return member == members_.end() ? std::nullopt : member->second.queried_map;
}

bool Membership::has_superseding_map(const MapIdentity& base) const {
  return std::ranges::any_of(sessions_,
                             [&](const Session& session) { return session.get_map_identity().supersedes(base); });
}

std::shared_ptr<const ClusterMap> Membership::fetch_superseding_map(const MapIdentity& base) {
  if (auto map = std::exchange(fetched_map_, nullptr); map && get_identity(*map).supersedes(base)) {
    return map;
  }
  const auto get_rank = [&](const Session& session) {
    const MapIdentity identity = session.get_map_identity();
    return std::tuple(identity.supersedes(base), identity.has_data, identity.version);
  };
  std::ranges::max_element(sessions_, {}, get_rank)->request_map();
  return nullptr;
}

MapIdentity Membership::merge_map_identities(uint64_t lineage) const {
  MapIdentity merged{.lineage = lineage};
  for (const Session& session : sessions_) {
    if (const MapIdentity identity = session.get_map_identity(); identity.version > 0 && identity.lineage == lineage) {
      merged.version = std::max(merged.version, identity.version);
      merged.ballot = std::max(merged.ballot, identity.ballot);
      merged.has_data |= identity.has_data;
    }
  }
  return merged;
}

OpenStreams Membership::merge_open_streams() const {
  OpenStreams streams;
  for (const auto& [name, member] : members_) {
    streams.merge_counts(member.open_streams);
  }
  return streams;
}

void Membership::discard_foreign_maps(const ClusterMap& map) {
  for (Session& session : sessions_) {
    if (const MapIdentity identity = session.get_map_identity();
        !identity.has_data && !identity.can_join(get_identity(map))) {
      session.request_discard();
    }
  }
}

std::vector<const NodeInfo*> Membership::list_conflicting_nodes(const ClusterMap& map) const {
  std::vector<const NodeInfo*> nodes;
  for (const auto& [name, member] : members_) {
    if (member.session != nullptr && member.map_identity.has_data && !member.map_identity.can_join(get_identity(map))) {
      nodes.push_back(&member.node);
    }
  }
  return nodes;
}

void Membership::announce_stop() {
  std::ranges::for_each(sessions_, &Session::announce_stop);
}

}  // namespace eagerpipe
