#include "controller/membership.h"

#include <algorithm>
#include <set>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "controller/member_session.h"

namespace eagerpipe {
namespace {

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

Membership::Membership(EventLoop& loop, Transport& transport, const MapView& local_map, uint64_t cluster_id,
                       std::function<void()> on_map_saved)
    : loop_(loop),
      transport_(transport),
      local_map_(local_map),
      cluster_id_(cluster_id),
      on_map_saved_(std::move(on_map_saved)),
      detector_(members_, loop.get_time()) {
  transport.register_service(Service::kControl,
                             [this](std::unique_ptr<Link> link) { sessions_.emplace_back(*this, std::move(link)); });
}

Membership::~Membership() = default;

void Membership::advance_time() {
  detector_.advance_time(loop_.get_time(), sessions_.size());
  maps_.send_first_maps();
}

bool Membership::is_heard(const Member& member) const {
  return member.session != nullptr && member.session->is_connected() &&
         get_time() - member.last_heard_time < FailureDetector::kSuspicionTimeout;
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

Member& Membership::admit(const NodeHello& hello) {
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
      member.duplicate_end_time = get_time() + FailureDetector::kFailureTimeout;
      throw FormatError(fmt::format("another running process has the node name {}", node.name));
    }
    member.session->destroy();
  }
  if (is_new) {
    last_join_time_ = get_time();
  }
  if (is_new || member.node.incarnation != node.incarnation) {
    member = {.node = node, .last_heard_time = get_time()};
    maps_.forget_queried_map(node.name);
  }
  member.has_exited = false;
  return member;
}

const Member* Membership::find_member(const NodeInfo& node) const {
  const auto member = members_.find(node.name);
  return member != members_.end() && member->second.node.incarnation == node.incarnation ? &member->second : nullptr;
}

std::vector<std::string> Membership::list_problems(const ClusterMap& map) const {
  std::vector<std::string> problems;
  for (const NodeInfo& node : map.nodes) {
    const Member* member = node.is_running() ? find_member(node) : nullptr;
    if (member != nullptr && get_time() < member->duplicate_end_time) {
      problems.push_back(fmt::format("a second process has the name of node {}, and is refused", node.name));
    }
    // After a controller's start, the nodes need time to connect.
    if (member == nullptr || !member->heartbeat.received_heartbeats ||
        get_time() - member->first_heartbeat_time.value_or(get_time()) < FailureDetector::kFailureTimeout) {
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
  if (detector_.get_silence(node) > detector_.get_failure_timeout(member)) {
    return !detector_.may_be_alive(node, map, is_mass_failure_confirmed) &&
           mark_node_down(node, "it sends no heartbeat");
  }
  if (member == nullptr || member->node.role != node.role) {
    return false;
  }
  if (!node.is_running() || member->node.incarnation != node.incarnation) {
    spdlog::info("node {} is up", node.name);
    const bool is_draining =
        member->heartbeat.is_drain_requested || (node.was_draining && member->node.incarnation == node.incarnation);
    const bool may_have_had_data = map.has_data && member->node.incarnation != node.incarnation;
    const int64_t disk_loss_time_s =
        std::max(node.disk_loss_time_s, may_have_had_data ? member->node.disk_loss_time_s : 0);
    node = member->node;
    node.disk_loss_time_s = disk_loss_time_s;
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
      joining_nodes.back().disk_loss_time_s = 0;
    }
  }
  map.nodes.insert(map.nodes.end(), joining_nodes.begin(), joining_nodes.end());
  return is_changed || !joining_nodes.empty();
}

void Membership::request_validation(const NodeInfo& node, uint64_t id, ByteView request) {
  if (const Member* member = find_member(node); member != nullptr && member->session != nullptr) {
    member->session->request_validation(id, request);
  }
}

OpenStreams Membership::merge_open_streams() const {
  OpenStreams streams;
  for (const auto& [name, member] : members_) {
    streams.merge_counts(member.open_streams);
  }
  return streams;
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
  std::ranges::for_each(sessions_, &MemberSession::announce_stop);
}

}  // namespace eagerpipe
