#include "controller/controller.h"

#include <algorithm>
#include <bit>

#include <spdlog/spdlog.h>

#include "controller/map_clock.h"
#include "controller/map_history.h"
#include "controller/partition_repair.h"
#include "controller/tenant_edits.h"
#include "controller/upgrade_check.h"
#include "routing/epoch.h"

namespace eagerpipe {
namespace {

/// Nodes use a map while they save it, so a restored one skips the epochs that may have been used since.
constexpr uint32_t kEpochMargin = 1000 * kTermsPerEpoch;
/// A new leader copies the map for each delta that it applies, which takes milliseconds with a large model.
constexpr size_t kMaxStoredDeltaCount = 500;
/// Long enough for two standbys to campaign in turn.
constexpr Duration kHandoverDuration = 3s;
/// Bounds the time without a leader if the standby that hears more nodes cannot reach the store.
constexpr Duration kMinHandoverInterval = 30s;
/// The holders' planned changes of a primary or backup enter the map in one of this many move rounds. Clients that only
/// read the map wait for that.
constexpr size_t kRoundsPerAdoption = 8;
/// Every node applies each map version, so moves for load wait one round for each this many nodes, up to an adoption.
constexpr size_t kNodesPerRound = 25;

/// The streams of a failed primary have a new result by then. The deferred repairs follow in equal steps.
constexpr Duration kRepairDelay = 1s;
constexpr Duration kRepairStepInterval = 500ms;
constexpr int kRepairStepCount = 4;

double compute_due_repair_fraction(std::optional<Duration> start_time, Duration now) {
  if (!start_time) {
    return 1;
  }
  const auto step_count = (now - *start_time - kRepairDelay + kRepairStepInterval) / kRepairStepInterval;
  return std::clamp(static_cast<double>(step_count) / kRepairStepCount, 0.0, 1.0);
}

/// Without load, a repair has no replays to compete with.
bool has_load(const RoleView& view) {
  double bytes_per_s = 0;
  view.visit_reports([&](ShardId /*shard*/, const LogReport& report) {
    for (const PartitionLoad& load : report.partition_loads) {
      bytes_per_s += static_cast<double>(load.bytes_per_s);
    }
  });
  return bytes_per_s > kLoadControl.negligible_bytes_per_s * view.count_eligible_shards();
}

bool has_failed(const NodeInfo& before, const NodeInfo& after) {
  return before.is_running() && (!after.is_running() || after.incarnation != before.incarnation);
}

/// Whether a node of `role` that `before` lists has failed or returned.
bool has_membership_changed(std::string_view role, const ClusterMap& before, const ClusterMap& after) {
  return !std::equal(before.nodes.begin(), before.nodes.end(), after.nodes.begin(),
                     [role](const NodeInfo& old_node, const NodeInfo& node) {
                       return node.role != role ||
                              (old_node.is_running() == node.is_running() && old_node.incarnation == node.incarnation);
                     });
}

}  // namespace

Controller::Controller(EventLoop& loop, Transport& transport, const MapView& local_map, MapStore& store,
                       ClusterMap initial_map, const ControllerSettings& settings, const RoutingSettings& routing)
    : loop_(loop),
      store_(store),
      initial_map_(std::move(initial_map)),
      settings_(settings),
      routing_(routing),
      membership_(loop, transport, local_map, initial_map_.cluster_id, [this] { send_replies(); }),
      tick_timer_(loop, [this] { tick(); }) {
  tick_timer_.start_periodic(FailureDetector::kTickInterval);
  store_.start(*this);
}

void Controller::on_elected(const std::vector<Bytes>& updates) {
  stored_map_ = std::make_shared<ClusterMap>(initial_map_);
  for (const Bytes& update : updates) {
    stored_map_ = apply_map_update(*stored_map_, update);
  }
  delta_budget_bytes_ = 0;
  EAGERPIPE_CHECK(stored_map_->cluster_id == initial_map_.cluster_id);
  spdlog::info("this controller leads, from map version {}", stored_map_->version);
  start_query(Phase::kQuerying);
  reset_roles();
  membership_.get_maps().publish(stored_map_);
}

void Controller::reset_roles() {
  link_faults_ = {};
  roles_ = {LogRole{.name = kIngressRole, .partitions = &ClusterMap::ingress_partitions},
            LogRole{.name = kSinkRole, .partitions = &ClusterMap::sink_partitions}};
  for (LogRole& role : roles_) {
    role.failure_version = draft_.version;
    if (draft_.has_holders()) {
      role.balancer.distrust_loads();
    }
  }
}

void Controller::on_deposed() {
  spdlog::warn("this controller does not lead any more");
  phase_ = Phase::kStandby;
  written_map_.reset();
  membership_.get_maps().publish(nullptr);
  fail_replies();
}

void Controller::on_stored() {
  stored_map_ = std::exchange(written_map_, nullptr);
  membership_.get_maps().publish(stored_map_);
  send_replies();
}

void Controller::tick() {
  membership_.advance_time();
  send_replies();
  const bool is_handing_over = update_candidacy();
  store_.set_failed_controllers(membership_.list_failed_controllers());
  if (!is_leader() || is_handing_over || written_map_ != nullptr || !confirm_history() ||
      (draft_.version == 0 && !is_membership_settled())) {
    return;
  }
  const bool is_move_round = membership_.get_time() >= next_move_time_;
  if (is_move_round) {
    next_move_time_ = membership_.get_time() + kLoadControl.move_interval;
    ++move_round_count_;
  }
  bool is_changed = update_identity();
  is_changed |= adjust_map_clock(draft_, loop_);
  is_changed |= membership_.update_nodes(draft_);
  link_faults_.update(draft_, membership_);
  for (LogRole& role : roles_) {
    is_changed |= plan_role(role, is_move_round);
  }
  is_changed |= is_move_round && prune_pipelines(draft_, membership_);
  is_changed |= advance_erasure(draft_, membership_);
  draft_.version += is_changed ? 1 : 0;
  advance_pipeline_request();
  if (draft_.has_holders() && !stored_map_->has_holders()) {
    draft_.version = choose_first_assignment_version(draft_.version, loop_);
  }
  store_draft();
}

bool Controller::update_candidacy() {
  const Duration now = membership_.get_time();
  if (is_leader() &&
      (membership_.get_detector().has_better_peer() || membership_.get_detector().is_cut_off(*stored_map_)) &&
      (!handover_time_ || now >= *handover_time_ + kMinHandoverInterval)) {
    spdlog::warn("this controller resigns, so that one that hears more nodes can lead");
    handover_time_ = now;
  }
  const bool is_handing_over = handover_time_ && now < *handover_time_ + kHandoverDuration;
  store_.set_candidacy(!is_handing_over && !membership_.get_detector().is_isolated());
  return is_handing_over;
}

bool Controller::update_identity() {
  if (stored_map_->version == 0 || stored_map_->version < term_version_) {
    return false;
  }
  membership_.get_maps().discard_foreign_maps(draft_);
  const MapIdentity highest = membership_.get_maps().merge_map_identities(draft_.lineage);
  bool is_changed = highest.has_data && !std::exchange(draft_.has_data, true);
  if (highest.version > stored_map_->version || highest.ballot > stored_map_->ballot) {
    // No node's map supersedes the stored one, so that one is abandoned. Its node takes only a map that supersedes it.
    draft_.version = std::max(draft_.version, highest.version);
    draft_.ballot = std::max(draft_.ballot, highest.ballot);
    is_changed = true;
  } else if (draft_.ballot < term_ballot_ &&
             has_write_quorum(*stored_map_, membership_, term_version_, draft_.ballot)) {
    ++draft_.ballot;
    is_changed = true;
  }
  return is_changed;
}

void Controller::store_draft() {
  if (draft_.version > stored_map_->version && written_map_ == nullptr) {
    EAGERPIPE_CHECK(phase_ == Phase::kLeading);
    written_map_ = std::make_shared<ClusterMap>(draft_);
    store_.write(encode_draft());
  }
}

/// etcd holds its last 5,000 writes in memory, so most writes are deltas. They add at most one snapshot's size to what
/// a new leader reads (journal/controller-failover.md).
StoredUpdate Controller::encode_draft() {
  Bytes delta = encode_map_update(*stored_map_, draft_, kNodeAudience);
  if (delta.size() <= delta_budget_bytes_ && stored_delta_count_++ < kMaxStoredDeltaCount) {
    delta_budget_bytes_ -= delta.size();
    return {.bytes = std::move(delta)};
  }
  Bytes snapshot = encode_map_update({}, draft_, kNodeAudience);
  delta_budget_bytes_ = snapshot.size();
  stored_delta_count_ = 0;
  return {.bytes = std::move(snapshot), .is_snapshot = true};
}

bool Controller::is_membership_settled() const {
  return settings_.expected_node_count > 0 ? membership_.get_member_count() >= settings_.expected_node_count
                                           : membership_.get_time_since_join() >= Membership::kSettlingTime;
}

bool Controller::have_holders_applied_map() const {
  return std::ranges::all_of(draft_.nodes, [this](const NodeInfo& node) {
    if (!node.is_running() || std::ranges::count(roles_, node.role, &LogRole::name) == 0) {
      return true;
    }
    const auto* member = membership_.find_member(node);
    return member != nullptr && member->heartbeat.map_version >= stored_map_->version &&
           stored_map_->find_incarnation(node.incarnation) != kNoNode;
  });
}

void Controller::start_query(Phase phase) {
  phase_ = phase;
  query_time_ = membership_.get_time();
  upgrade_refusal_.clear();
  draft_ = *stored_map_;
  fail_replies();
  membership_.get_maps().query_map_versions();
}

bool Controller::confirm_history() {
  if (const MapIdentity base = get_identity(phase_ == Phase::kRestoring ? draft_ : *stored_map_);
      membership_.get_maps().has_superseding_map(base)) {
    // Another leader has written that map, and this one's next write fails, or the store is empty or old.
    if (phase_ != Phase::kRestoring) {
      start_query(Phase::kRestoring);
    }
    if (const auto map = membership_.get_maps().fetch_superseding_map(base)) {
      spdlog::warn("a node has map version {}, but the store had version {}", map->version, stored_map_->version);
      draft_ = *map;
      reset_roles();
    }
    return false;
  }
  if (phase_ == Phase::kRestoring && has_restore_quorum(draft_, membership_) && confirm_upgrade()) {
    end_restore();
    store_draft();
    return false;
  }
  if (phase_ == Phase::kQuerying && has_read_quorum(draft_, membership_) && confirm_upgrade()) {
    start_term();
  }
  return phase_ == Phase::kLeading;
}

bool Controller::confirm_upgrade() {
  if (!is_map_of_earlier_release(draft_)) {
    return true;
  }
  if (!has_upgrade_quorum(draft_, membership_)) {
    return false;
  }
  const std::string previous_refusal = std::exchange(upgrade_refusal_, describe_upgrade_refusal(membership_));
  if (!upgrade_refusal_.empty() && upgrade_refusal_ != previous_refusal) {
    spdlog::error("{}", upgrade_refusal_);
  }
  return upgrade_refusal_.empty();
}

void Controller::start_term() {
  phase_ = Phase::kLeading;
  upgrade_refusal_.clear();
  if (draft_.version > 0) {
    // The stored map is ahead if it is of another lineage.
    draft_.version = std::max(draft_.version, stored_map_->version);
    adjust_map_clock(draft_, loop_);
    draft_.version = choose_first_term_version(draft_, loop_);
  } else {
    draft_.lineage = loop_.generate_random() | 1U;
  }
  term_version_ = edit_version_ = draft_.version;
  term_ballot_ = draft_.ballot + kBallotsPerTerm;
}

void Controller::end_restore() {
  start_term();
  reset_roles();
  for (const LogRole& role : roles_) {
    for (PartitionInfo& partition : draft_.*role.partitions) {
      partition.epoch = partition.epoch > 0 ? get_next_epoch(partition.epoch + kEpochMargin) : 0;
      partition.is_appointed = false;
    }
    withdraw_partition_losses({role.name, draft_.nodes, std::vector<NodeObservation>(draft_.nodes.size())},
                              draft_.*role.partitions);
  }
}

RoleView Controller::update_role_view(LogRole& role) {
  RoleView view{role.name, draft_.nodes, std::vector<NodeObservation>(draft_.nodes.size()), &role.estimator.get_load()};
  view.holder_count = settings_.holder_count;
  if (role.name == kSinkRole) {
    view.index_offset = get_map_time_us(draft_, loop_);
  }
  bool has_new_failure = false;
  for (size_t id = 0; id < stored_map_->nodes.size(); ++id) {
    if (draft_.nodes[id].role == role.name && has_failed(stored_map_->nodes[id], draft_.nodes[id])) {
      role.balancer.distrust_loads();
      role.failure_version = draft_.version + 1;
      has_new_failure = true;
    }
  }
  for (size_t id = 0; id < draft_.nodes.size(); ++id) {
    const NodeInfo& node = draft_.nodes[id];
    const auto* member = node.role == role.name && node.is_running() ? membership_.find_member(node) : nullptr;
    if (member != nullptr) {
      view.observations[id] = {.reports = member->heartbeat.reports,
                               .is_confirmed = member->heartbeat.map_version >= role.failure_version,
                               .heartbeat_delay = membership_.get_detector().get_heartbeat_delay(*member),
                               .was_down = id < stored_map_->nodes.size() && !stored_map_->nodes[id].is_running()};
    }
  }
  // Further failures must not postpone the repairs without a limit.
  if (has_new_failure && has_load(view) &&
      compute_due_repair_fraction(role.deferral_time, membership_.get_time()) >= 1) {
    role.deferral_time = membership_.get_time();
  }
  view.due_repair_fraction = compute_due_repair_fraction(role.deferral_time, membership_.get_time());
  update_committed_indexes(view, draft_.*role.partitions, role.committed_indexes);
  view.committed_indexes = role.committed_indexes;
  // A stage's shortage reaches over a third of the ingress shards. A single one also has a backlog in its log if its
  // own ports are full.
  if (view.compute_limiting_fraction(Overload::kDownstream) > 1.0 / 3) {
    // A shard's limit comes and goes during one overload.
    downstream_overload_end_time_ = membership_.get_time() + kLoadControl.move_cooldown;
  }
  view.is_downstream_overloaded = membership_.get_time() < downstream_overload_end_time_;
  if (role.name == kIngressRole) {
    backlogged_partitions_.clear();
    view.visit_reports([this](ShardId /*primary*/, const LogReport& report) {
      backlogged_partitions_.insert(report.backlogged_partitions.begin(), report.backlogged_partitions.end());
    });
  }
  view.backlogged_partitions = backlogged_partitions_;
  view.is_overloaded = role.health.is_overloaded();
  link_faults_.add_to_view(view);
  if (role.health.update(view, draft_.*role.partitions, membership_.get_time())) {
    // Its copies may be the only ones, if a failure of their other holder is not yet detected.
    role.failure_version = draft_.version + 1;
    for (NodeObservation& observation : view.observations) {
      observation.is_confirmed = false;
    }
  }
  return view;
}

bool Controller::plan_role(LogRole& role, bool is_move_round) {
  RoleView view = update_role_view(role);
  const size_t planning_period =
      std::bit_floor(std::clamp<size_t>(draft_.nodes.size() / kNodesPerRound, 1, kRoundsPerAdoption));
  view.adopts_planned_changes = is_move_round && move_round_count_ % kRoundsPerAdoption == 0;
  view.is_planning_round = planning_period == 1 || (is_move_round && move_round_count_ % planning_period == 0);
  std::vector<PartitionInfo>& partitions = draft_.*role.partitions;
  if (partitions.front().epoch == 0) {
    role.failure_version = draft_.version + 1;
    return is_membership_settled() && have_holders_applied_map() && assign_partitions(view, partitions);
  }
  const bool has_withdrawn =
      has_membership_changed(role.name, *stored_map_, draft_) && withdraw_partition_losses(view, partitions);
  // The nodes confirm that they are alive by reporting `failure_version`, so that version must be published.
  bool is_changed = repair_partitions(view, partitions) || role.failure_version > draft_.version || has_withdrawn;
  if (is_move_round) {
    role.estimator.update(view, partitions);
    if (routing_.node_policy == RoutingSettings::NodePolicy::kStaticHash) {
      view.load = &kUniformLoad;
    }
    is_changed |= role.balancer.run_round(view, partitions);
  }
  for (size_t id = 0; is_changed && id < partitions.size(); ++id) {
    check_copies_retained(draft_.nodes, ((*stored_map_).*role.partitions)[id], partitions[id]);
  }
  return is_changed;
}

}  // namespace eagerpipe
