// The states of a route, and how it opens, moves and ends. route_failures.cpp has what follows a failure.
#include "ingress/route_controller.h"

#include <algorithm>

#include <fmt/format.h>

#include "base/error.h"
#include "ingress/ingress.h"
#include "pipeline/capture_stage.h"
#include "runtime/random_delay.h"

namespace eagerpipe {
namespace {

using enum RouteState;

/// A route that makes no progress for this long gives up its recovery slot and its cached input.
constexpr Duration kSlowRouteTime = 2 * kLoadControl.interval;
constexpr Duration kRouteRetryInterval = kLoadControl.interval;
constexpr Duration kMinReplayDelay = kLoadControl.max_replay_time;

}  // namespace

RouteController::RouteController(IngressStream& stream)
    : stream_(stream),
      ingress_(stream.get_ingress()),
      log_(stream.get_log()),
      deadline_timer_(ingress_.get_context().loop, [this] { handle_deadline(); }),
      recovery_slot_(ingress_.get_recovery_slots(), [this] { deadline_timer_.start_after({}); }) {}

void RouteController::transition(RouteState next) {
  EAGERPIPE_CHECK(is_legal_transition(state_, next));
  state_ = next;
  deadline_timer_.cancel();
  if (!has_route(next)) {
    route_.reset();
    is_waiting_for_sink_ = false;
    stream_.set_sink_full(false);
  }
  if (!may_hold_recovery_slot(next)) {
    recovery_slot_.release();
  }
  if (next != kQuarantining) {
    quarantine_writer_.reset();
  }
  EAGERPIPE_CHECK(has_route(state_) == (route_ != nullptr));
}

void RouteController::transition_with_deadline(RouteState next, Duration delay) {
  transition(next);
  deadline_timer_.start_after(delay);
}

void RouteController::handle_deadline() {
  if (state_ == kAwaitingReset) {
    // The hop that should have reported the loss may hang in a call of this stream.
    keeps_healthy_hops_ = stream_.has_pending_chunk();
    handle_reset({.message = "the sink closed the route"});
  } else {
    is_lazy_ = is_lazy_ && state_ != kIdle;
    transition(kQueued);
    open_route();
  }
}

void RouteController::recover(std::vector<ShardId> hops) {
  hops_ = std::move(hops);
  if (log_.get_record().isolated_stages != 0) {
    record_slow_call();
  }
  is_lazy_ = true;
  keeps_healthy_hops_ = stream_.has_pending_chunk();
  if (log_.is_finished()) {
    transition(kFinished);
  } else {
    restart_route();
  }
}

void RouteController::request_route() {
  is_suspended_ = false;
  if (state_ == kIdle) {
    is_lazy_ = false;
    restart_route();
  }
}

void RouteController::restart_route() {
  transition_with_deadline(kQueued, {});
}

void RouteController::handle_abort() {
  poison_detector_ = {};
  stage_failure_count_ = 0;
  restart_route();
}

void RouteController::handle_commit() {
  if (state_ == kQueued && !deadline_timer_.is_active()) {
    open_route();
  } else if (state_ == kIdle && log_.get_accepted_position().next_sequence > stream_.get_result_count()) {
    restart_route();
  }
}

void RouteController::open_route() {
  const ShardContext& context = ingress_.get_context();
  const ClusterMap& map = context.map.get();
  const uint64_t first_sequence = log_.get_checkpoint().position.next_sequence;
  // An isolated route sends only accepted chunks.
  const bool has_no_chunk = log_.get_record().isolated_stages != 0
                                ? log_.get_accepted_position().next_sequence == first_sequence
                                : log_.find_chunk(first_sequence) == nullptr;
  const bool may_wait = is_suspended_ ? !stream_.has_pending_chunk()
                                      : is_lazy_ && (has_no_chunk || !stream_.has_pending_chunk()) && !has_old_code();
  // A loss is reported at once. After a mere restart, routes for all idle streams could exceed the stages' memory.
  const bool may_have_lost_chunks =
      log_.awaits_truncation() ||
      (stream_.needs_sink_position() && map.ingress_partitions[log_.get_partition()].history != 0);
  if (may_wait && !may_have_lost_chunks && !log_.get_appended_position().is_closed) {
    transition(kIdle);
    if (!is_suspended_ && !has_no_chunk) {
      // The replays of the streams that wait for a result go first. This one still needs a checkpoint, to free the log.
      deadline_timer_.start_after(draw_delay(context.loop, kMinReplayDelay, 2 * kMinReplayDelay));
    }
    return;
  }
  if (!log_.is_committed()) {
    recovery_slot_.release();
    return;
  }
  const PartitionId partition = log_.get_partition();
  if (const PartitionState state = get_sink_partition().state; state != PartitionState::kActive) {
    wait_for_route(fmt::format("{} {}",
                               log_.get_record().lanes.is_lane() ? "the merged stream's partition"
                                                                 : fmt::format("sink partition {}", partition),
                               state == PartitionState::kLost ? "has lost both copies" : "has no primary"));
    return;
  }
  if (stream_.is_recovering() && ingress_.get_routing_settings().is_recovery_paced &&
      !recovery_slot_.acquire(stream_.get_stall_start_time())) {
    return;
  }
  const StreamPosition& appended = log_.get_appended_position();
  const bool precedes_recovery =
      map.ingress_partitions[partition].history != 0 &&
      log_.get_record().creation_epoch.partition_epoch < map.ingress_partitions[partition].history_epoch;
  RouteOpen open{.partition = partition,
                 .stream_id = log_.get_id(),
                 .stream = log_.get_record().info,
                 .epoch = ingress_.create_stream_epoch(partition),
                 .ingress = context.id,
                 .pipeline_version = log_.get_pipeline_version(),
                 .map_version = map.version,
                 .byte_rate = stream_.get_demand(),
                 .hops = hops_,
                 .suspects = excluded_shards_,
                 .isolated_stages = log_.get_record().isolated_stages,
                 .result_count = stream_.get_result_count(),
                 .keeps_healthy_hops = std::exchange(keeps_healthy_hops_, false),
                 .analysis_revision = log_.get_record().analysis_revision,
                 .origins = log_.list_origins(),
                 .creation_epoch = log_.get_record().creation_epoch,
                 .min_final_count = precedes_recovery ? appended.next_sequence + (appended.is_closed ? 0 : 1) : 0,
                 .lanes = log_.get_record().lanes};
  if (open.lanes.is_lane()) {
    open.stream = {open.stream.tenant, open.lanes.stream_name, open.lanes.generation};
  }
  if (const std::optional<NodeSelector::Choice> choice = choose_first_hop(open)) {
    move_request_ = {};
    initial_sink_ = get_sink_partition().get_primary();
    route_ = std::make_unique<IngressRoute>(stream_, choice->shard, *choice->link, open);
    transition(kOpening);
  }
}

std::optional<NodeSelector::Choice> RouteController::choose_first_hop(RouteOpen& open) {
  const ClusterMap& map = ingress_.get_context().map.get();
  // An abort must end a stream whatever its stages do.
  if (log_.get_record().is_aborted || has_pruned_pipeline()) {
    open.hops.clear();
    const ShardId sink = get_sink_partition().get_primary();
    if (Link* link = ingress_.request_sink_link(sink)) {
      return NodeSelector::Choice{sink, link};
    }
    wait_for_route("the sink is not reachable");
    return std::nullopt;
  }
  open.hops.resize(count_route_stages(map.pipelines.back(), open.lanes));
  const std::optional<NodeSelector::Choice> choice = ingress_.get_selector().choose_shard(open);
  if (choice) {
    open.hops.front() = choice->shard;
  } else {
    wait_for_route(fmt::format("no {} node is reachable", map.pipelines.back().stages.front().role));
  }
  return choice;
}

void RouteController::wait_for_route(std::string problem) {
  problem_ = std::move(problem);
  transition_with_deadline(
      kBackoff, draw_delay(ingress_.get_context().loop, kRouteRetryInterval / 2, kRouteRetryInterval * 3 / 2));
}

void RouteController::attach_route(const RouteAttached& attached, std::unique_ptr<ChannelReceiver> feedback) {
  if (state_ != kOpening || route_->get_epoch() != attached.epoch) {
    return;
  }
  hops_ = attached.hops;
  hops_.push_back(attached.sink);
  if (!reconcile_with_sink(attached)) {
    return;
  }
  if (hops_ != log_.get_record().hops) {
    log_.update_record([this](StreamRecord& record) { record.hops = hops_; });
  }
  transition(kReplaying);
  if (stream_.get_backlog_bytes() == 0) {
    transition(kStreaming);
  }
  route_->attach(std::move(feedback));
  route_->read_feedback();
}

bool RouteController::reconcile_with_sink(const RouteAttached& attached) {
  const bool needs_replay =
      attached.committed_count > log_.get_checkpoint().position.next_sequence && !attached.is_ended;
  if (needs_replay && !log_.get_record().is_aborted &&
      (has_pruned_pipeline() || attached.pipeline_version > log_.get_pipeline_version())) {
    // A recovery has lost the checkpoint at which the version changed, so no replay gives the state of the stages (I9).
    stream_.abort();
    return false;
  }
  if (!stream_.apply_sink_position(attached)) {
    // Its entries are in the log, or could not be written yet.
    transition_with_deadline(kBackoff, kRouteRetryInterval);
    return false;
  }
  if (attached.committed_count < log_.get_checkpoint().position.next_sequence) {
    stage_failure_count_ = kMaxStageFailureCount;
    handle_reset({.message = fmt::format("data was lost: the sink has {} results, and the checkpoint follows {}",
                                         attached.committed_count, log_.get_checkpoint().position.next_sequence)});
    return false;
  }
  record_results(attached.committed_count);
  has_partial_result_ = attached.has_partial_result;
  if (may_adopt_current_pipeline() || (has_pruned_pipeline() && !attached.is_ended && !log_.get_record().is_aborted)) {
    adopt_current_pipeline(is_at_checkpoint());
    restart_route();
    return false;
  }
  return true;
}

void RouteController::handle_progress(const RouteProgress& progress) {
  if (progress.committed_count > log_.get_accepted_position().next_sequence) {
    throw FormatError("the sink reports a result of a chunk that is not accepted");
  }
  const bool has_new_result = progress.committed_count > stream_.get_result_count();
  record_results(progress.committed_count);
  if (state_ == kReplaying && (has_new_result || stream_.get_backlog_bytes() == 0 || progress.is_waiting_for_space)) {
    transition(kStreaming);
  }
  is_waiting_for_sink_ = progress.is_waiting_for_space;
  if (is_waiting_for_sink_) {
    problem_ = kSinkFullReason;
  }
  stream_.set_sink_full(progress.is_sink_full);
}

void RouteController::record_results(uint64_t result_count) {
  if (result_count > stream_.get_result_count()) {
    stream_.set_result_count(result_count);
    failure_count_ = 0;
    stage_failure_count_ = 0;
    has_partial_result_ = false;
    slow_nodes_.clear();
    excluded_shards_.clear();
    if (!poison_detector_.has_failing_snapshot()) {
      problem_.clear();
    }
    poison_detector_.handle_results(result_count);
  }
}

void RouteController::run_maintenance() {
  if (route_ == nullptr) {
    stream_.get_cache().clear();
    if (state_ == kIdle && !is_suspended_ && has_old_code()) {
      restart_route();
    }
    return;
  }
  if (is_attached(state_) && has_sink_moved()) {
    // The former primary may be too slow to close the route.
    handle_reset({.message = "the sink partition has moved"});
    return;
  }
  const Duration stall_time = route_->get_stall_time();
  // A slow route or tap must not keep other streams from recovering.
  if (state_ == kReplaying &&
      (stall_time > kSlowRouteTime || stream_.get_result_count() == log_.get_accepted_position().next_sequence)) {
    transition(kStreaming);
  }
  if (stall_time > kSlowRouteTime) {
    recovery_slot_.release();
    stream_.get_cache().clear();
  }
  if (stall_time > kLoadControl.route_stall_timeout * (failure_count_ == 0 ? 1 : 2)) {
    if (!hops_.empty()) {
      std::for_each(hops_.begin(), hops_.end() - 1, [this](ShardId hop) { add_suspect(hop); });
    }
    handle_reset({.message = fmt::format("the route made no progress for {:.1f} s", to_seconds(stall_time))});
    return;
  }
  if (const std::optional<ShardId> hop = route_->find_late_hop(); hop && !std::exchange(has_left_late_hop_, true)) {
    handle_reset({.suspect = *hop, .message = "the snapshot of a hop arrives very slowly"});
    return;
  }
  if (state_ == kStreaming && has_old_pipeline() && poison_detector_.has_failing_snapshot()) {
    restart_route();
    return;
  }
  if (state_ == kStreaming &&
      ((is_suspended_ && !stream_.has_pending_chunk()) || (is_at_checkpoint() && needs_new_route()))) {
    begin_move();
  }
  review_lag();
  advance();
}

const PartitionInfo& RouteController::get_sink_partition() const {
  const ClusterMap& map = ingress_.get_context().map.get();
  const StreamRecord& record = log_.get_record();
  return record.lanes.is_lane()
             ? map.ingress_partitions[map.get_partition(record.info.tenant, record.lanes.stream_name)]
             : map.sink_partitions[log_.get_partition()];
}

bool RouteController::has_sink_moved() const {
  const ShardId primary = get_sink_partition().get_primary();
  return primary != hops_.back() && primary != initial_sink_;
}

void RouteController::review_lag() {
  const double byte_rate = stream_.get_demand();
  if (state_ != kStreaming || is_waiting_for_sink_) {
    lag_detector_.restart();
  } else if (lag_detector_.update(stream_.get_backlog_bytes(), byte_rate, ingress_.get_context().loop.get_time()) &&
             ingress_.get_selector().try_limit_link(hops_.front(), byte_rate)) {
    move_request_ = {.shard = hops_.front()};
    begin_move();
  }
}

void RouteController::handle_move_request(const MoveRequest& request) {
  // A checkpoint would have to wait for the sink too, so a stream that must leave its hop replays instead.
  if (is_waiting_for_sink_ && request.is_sandbox_needed) {
    return transition_with_deadline(kBackoff, kLoadControl.move_cooldown);
  }
  if (is_waiting_for_sink_ && can_drain(request.shard)) {
    add_suspect(request.shard);
    return restart_route();
  }
  if (state_ != kReplaying && state_ != kStreaming) {
    return;
  }
  NodeSelector& selector = ingress_.get_selector();
  if (request.is_state_full && selector.is_pipeline_full()) {
    is_suspended_ = true;
    state_fraction_ = request.state_fraction;
  } else if (request.is_state_full || request.is_sandbox_needed ||
             selector.has_move_target(request.shard, stream_.get_demand())) {
    move_request_ = request;
    begin_move();
    advance();
  }
}

bool RouteController::can_drain(ShardId hop) const {
  // The hop's map may be newer, and have more nodes.
  const ClusterMap& map = ingress_.get_context().map.get();
  return hop.node < map.nodes.size() && map.nodes[hop.node].state == NodeState::kDraining &&
         map.has_replacements(hop.node);
}

void RouteController::advance() {
  route_->send_sections();
  const StreamPosition& position = log_.get_accepted_position();
  // A suspended stream also ends its route if the log did not store the checkpoint. It then replays its chunks later.
  const bool is_move_complete =
      (route_->get_begun_count() == log_.get_checkpoint().position.next_sequence && !route_->has_pending_barrier()) ||
      (is_suspended_ && route_->has_completed_barrier());
  if (is_attached(state_) && position.is_closed && stream_.get_result_count() == position.next_sequence) {
    finish_stream();
  } else if (state_ == kMoving && is_move_complete) {
    finish_move();
  }
}

bool RouteController::finish_stream() {
  if (!log_.append_tombstone(ingress_.get_tombstones().get_time_s(log_.get_partition()))) {
    return false;
  }
  stream_.get_cache().clear();
  stream_.update_tenant_usage();
  ingress_.get_log_admission().release_reserve(log_.get_id());
  hops_ = {};
  problem_.clear();
  transition(kFinished);
  return true;
}

void RouteController::handle_complete_barrier() {
  poison_detector_.handle_checkpoint();
  has_left_late_hop_ = false;
}

void RouteController::handle_discarded_checkpoint() {
  if (state_ == kMoving && !is_suspended_) {
    transition(kStreaming);
  }
}

void RouteController::finish_move() {
  if (may_adopt_current_pipeline()) {
    adopt_current_pipeline(is_at_checkpoint());
  }
  if (may_end_isolation() && log_.get_checkpoint().position.next_sequence >= log_.get_record().isolation_end) {
    log_.update_record([](StreamRecord& record) { record.isolated_stages = 0; });
  }
  if (is_suspended_) {
    hops_ = {};
  }
  // An idle stream would fill the next shard, which would then shed others to this one.
  is_lazy_ = move_request_.is_sandbox_needed || move_request_.is_state_full;
  add_suspect(move_request_.shard);
  ++ingress_.get_counters().move_count;
  transition(kQueued);
  open_route();
}

bool RouteController::needs_new_route() const {
  const PipelineSpec& pipeline = ingress_.get_context().map.get().pipelines.back();
  return (has_old_pipeline() && route_->has_loaded_stages(pipeline)) || needs_comparison() || may_end_isolation();
}

bool RouteController::has_old_pipeline() const {
  return log_.get_pipeline_version() < ingress_.get_context().map.get().pipelines.back().version;
}

bool RouteController::has_pruned_pipeline() const {
  return has_old_pipeline() && ingress_.get_context().map.get().find_pipeline(log_.get_pipeline_version()) == nullptr;
}

bool RouteController::is_at_checkpoint() const {
  const uint64_t sequence = log_.get_checkpoint().position.next_sequence;
  return route_->get_begun_count() == sequence && stream_.get_result_count() == sequence &&
         (!has_partial_result_ || route_->has_stored_comparison());
}

bool RouteController::may_adopt_current_pipeline() const {
  return is_at_checkpoint() ? has_old_code()
                            : has_old_pipeline() && (is_failing() || poison_detector_.has_failing_snapshot());
}

void RouteController::adopt_current_pipeline(bool is_replay_exact) {
  const uint32_t version = ingress_.get_context().map.get().pipelines.back().version;
  log_.update_record([&](StreamRecord& record) {
    record.min_pipeline_version = version;
    record.min_pipeline_sequence = log_.get_checkpoint().position.next_sequence;
    record.analysis_revision = is_replay_exact ? kAnalysisRevision : 0;
  });
  stage_failure_count_ = 0;
  poison_detector_.handle_checkpoint();
}

}  // namespace eagerpipe
