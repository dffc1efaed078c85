// What a RouteController does when its route fails: the choice between a retry, isolation and quarantine.
#include <algorithm>

#include <spdlog/spdlog.h>

#include "ingress/ingress.h"
#include "ingress/route_controller.h"
#include "pipeline/capture_stage.h"
#include "runtime/random_delay.h"

namespace eagerpipe {
namespace {

using enum RouteState;
using Action = PoisonDetector::Action;
using Cause = RouteReset::Cause;

/// It doubles with each failure, because a quarantine needs the report, however slow the links are.
constexpr Duration kResetReportTimeout = 50ms;
constexpr Duration kMinBackoff = 20ms;
constexpr Duration kMaxBackoff = 2s;
/// A slow call blocks its whole shard, so a stream that makes such calls must not return to the node often.
constexpr Duration kMinIsolationTime = 1min;
constexpr size_t kMaxExcludedShardCount = 6;

}  // namespace

void RouteController::await_reset() {
  transition_with_deadline(kAwaitingReset, kResetReportTimeout * (1 << std::min(failure_count_, 5U)));
}

void RouteController::handle_reset(const RouteReset& reset) {
  // A route that has not attached has sent no chunk that could make the hop slow, and it cannot move.
  if (reset.cause == Cause::kHopSlow && !record_slow_hop(reset.suspect) && state_ != kOpening) {
    handle_move_request({.shard = reset.suspect});
    return;
  }
  if (reset.cause == Cause::kSinkFull && stream_.needs_sink_position() && stream_.get_result_count() == 0) {
    // The sink does not know the stream, so it is not ahead, and only results must wait for space.
    stream_.apply_sink_position({});
  }
  if (reset.cause == Cause::kSinkHasSpace || reset.cause == Cause::kSinkFull) {
    wait_for_sink(reset.cause == Cause::kSinkHasSpace);
    return;
  }
  const Action action = diagnose_reset(reset);
  problem_ = reset.message;
  add_suspect(reset.suspect);
  is_lazy_ = true;
  // After a planned swap the former sink primary is the backup, and the few moved streams need not yield.
  const PartitionInfo& sink = get_sink_partition();
  if (reset.suspect.is_valid() || hops_.empty() || !sink.has_complete_backup() ||
      sink.holders[1].shard != hops_.back()) {
    stream_.begin_recovery();
  }
  ++ingress_.get_counters().reroute_counts.at(static_cast<size_t>(reset.cause));
  spdlog::debug("stream {:x} is rerouted: {}", log_.get_id(), reset.message);
  if (action == Action::kQuarantine && ingress_.admit_quarantine(stream_.get_tenant_usage())) {
    quarantine_chunk(reset);
    return;
  }
  if (action == Action::kFail && ++stage_failure_count_ == kMaxStageFailureCount) {
    spdlog::warn("stream {:?} cannot continue without a new pipeline version or `stream abort`: {:?}",
                 log_.get_record().info.name, reset.message);
  }
  const Duration backoff = failure_count_ > 20 ? kMaxBackoff : kMinBackoff * (1 << std::min(failure_count_, 4U));
  ++failure_count_;
  if (is_failing()) {
    transition_with_deadline(kFailed, kMaxBackoff);
  } else {
    transition_with_deadline(kBackoff, draw_delay(ingress_.get_context().loop, 0s, backoff));
  }
}

void RouteController::wait_for_sink(bool has_space) {
  problem_ = kSinkFullReason;
  transition_with_deadline(
      kBackoff, has_space ? 0s : draw_delay(ingress_.get_context().loop, kMaxBackoff / 4, kMaxBackoff * 3 / 4));
  stream_.set_sink_full(!has_space);
}

Action RouteController::diagnose_reset(const RouteReset& reset) {
  if (reset.cause == Cause::kVersionUnusable) {
    return Action::kFail;
  }
  // No stage is called before the route attaches, and the last hop is the sink.
  const auto stage_index = static_cast<size_t>(std::ranges::find(hops_, reset.suspect) - hops_.begin());
  if (state_ == kOpening || stage_index + 1 >= hops_.size()) {
    return Action::kRetry;
  }
  // A stream that waits for the sink gets no result between two lost hops, however healthy it is.
  if (reset.cause == Cause::kHopLost && !is_waiting_for_sink_) {
    const bool is_repeated = poison_detector_.handle_lost_hop(stage_index, route_->get_begun_count());
    // A plugin can end its process without a report, and must not end a second node then.
    const StageSpec& stage = ingress_.get_context().map.get().pipelines.back().stages[stage_index];
    const bool may_be_cause = route_->get_begun_count() > stream_.get_result_count() && stage.is_plugin();
    if (stream_.has_pending_chunk() &&
        (is_repeated || (may_be_cause && ingress_.admit_preventive_isolation(stage.role)))) {
      isolate_stage(stage_index, route_->get_begun_count());
    }
  }
  if (reset.cause != Cause::kStageFailed) {
    return Action::kRetry;
  }
  record_slow_call();
  isolate_stage(stage_index, reset.sequence + 1);
  const Action action =
      poison_detector_.handle_failure(reset, stream_.get_result_count(), log_.get_checkpoint().position.next_sequence);
  if (action == Action::kQuarantine && log_.is_quarantined(reset.sequence)) {
    bypass_stage(stage_index, reset.sequence);
    return Action::kRetry;
  }
  return action;
}

void RouteController::bypass_stage(size_t stage_index, uint64_t sequence) {
  const StageBypass previous = log_.get_bypass(sequence - 1);
  const bool discards_state = previous.kind != StageBypass::Kind::kNone && previous.stage_index == stage_index &&
                              stage_index != find_capture_stage(ingress_.get_context().map.get().pipelines.back());
  const StageBypass bypass{discards_state ? StageBypass::Kind::kRestart : StageBypass::Kind::kFailure,
                           static_cast<uint8_t>(stage_index)};
  // If the log cannot take the entry now, the next attempt fails in the same way.
  if (log_.append_bypass(sequence, bypass)) {
    spdlog::warn("quarantined chunk {} of stream {:?} bypasses stage {}{}", sequence, log_.get_record().info.name,
                 stage_index, discards_state ? ", whose state is discarded" : "");
  }
}

void RouteController::handle_suspect_call(const SuspectCallReport& report) {
  const bool is_new = state_ != kFinished && isolate_stage(report.stage_index, report.sequence + 1);
  reported_call_count_ += is_new ? 1 : 0;
  record_slow_call();
  if (!is_new) {
    return;
  }
  poison_detector_.handle_suspect_call(report, stream_.get_result_count());
  spdlog::warn("isolating stream {:?} at stage {}: {:?}", log_.get_record().info.name, report.stage_index,
               report.message);
  const ShardId hop = report.stage_index + 1U < hops_.size() ? hops_[report.stage_index] : ShardId{};
  if (has_route(state_)) {
    handle_reset({.suspect = hop, .message = report.message});
  } else {
    add_suspect(hop);
  }
}

void RouteController::record_slow_call() {
  isolation_end_time_ = ingress_.get_context().loop.get_time() +
                        kMinIsolationTime * (1 << (std::clamp(reported_call_count_, 1U, 8U) - 1));
}

bool RouteController::isolate_stage(size_t stage_index, uint64_t end_sequence) {
  const StageSet stage = make_stage_set(stage_index);
  const bool is_new = (log_.get_record().isolated_stages & stage) != stage;
  if (is_new || end_sequence > log_.get_record().isolation_end) {
    log_.update_record([&](StreamRecord& record) {
      record.isolated_stages |= stage;
      record.isolation_end = std::max(record.isolation_end, end_sequence);
    });
  }
  return is_new;
}

bool RouteController::may_end_isolation() const {
  return log_.get_record().isolated_stages != 0 && !poison_detector_.has_failing_snapshot() &&
         ingress_.get_context().loop.get_time() > isolation_end_time_ &&
         stream_.get_result_count() >= log_.get_record().isolation_end;
}

void RouteController::quarantine_chunk(const RouteReset& reset) {
  const Quarantine quarantine{log_.find_chunk(reset.sequence)->header.chunk, reset.message};
  spdlog::warn("quarantining chunk {} of stream {:?}: {:?}", reset.sequence, log_.get_record().info.name,
               reset.message);
  transition(kQuarantining);
  quarantine_writer_ =
      std::make_unique<QuarantineWriter>(ingress_.get_context().loop, ingress_.get_log(), log_, quarantine, [this] {
        excluded_shards_.clear();
        restart_route();
      });
}

bool RouteController::record_slow_hop(ShardId hop) {
  const std::vector<NodeInfo>& nodes = ingress_.get_context().map.get().nodes;
  // A node that has failed since was not slowed by a chunk.
  const auto is_slow_peer = [&](NodeId node) {
    return nodes[node].role == nodes[hop.node].role && nodes[node].is_running();
  };
  // The reporter's map may be newer, and have more nodes.
  if (hop.node >= nodes.size() || std::ranges::any_of(slow_nodes_, is_slow_peer)) {
    return false;
  }
  slow_nodes_.push_back(hop.node);
  return true;
}

void RouteController::add_suspect(ShardId shard) {
  if (shard.is_valid()) {
    std::erase(excluded_shards_, shard);
    excluded_shards_.insert(excluded_shards_.begin(), shard);
    excluded_shards_.resize(std::min(excluded_shards_.size(), kMaxExcludedShardCount));
  }
}

}  // namespace eagerpipe
