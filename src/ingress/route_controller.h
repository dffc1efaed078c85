#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/prefetch.h"
#include "ingress/ingress_route.h"
#include "ingress/poison_detector.h"
#include "ingress/quarantine_writer.h"
#include "ingress/recovery_slots.h"
#include "ingress/route_lag_detector.h"
#include "ingress/route_state.h"
#include "routing/node_selector.h"

namespace eagerpipe {

class Ingress;

/// Keeps a route open for one stream. After any failure, or for a move, it starts a new stream epoch from the latest
/// checkpoint. Its RouteState says what it owns, and only `transition` changes it.
class RouteController {
 public:
  explicit RouteController(IngressStream& stream);

  RouteState get_state() const { return state_; }
  void prefetch_state() const { prefetch_object(&state_); }
  /// Null unless has_route(get_state()).
  IngressRoute* get_route() const { return route_.get(); }
  /// The stages' shards and then the sink's, of the last route that attached.
  const std::vector<ShardId>& get_hops() const { return hops_; }
  /// Why the route last failed or waits; empty once it delivers.
  const std::string& get_problem() const { return problem_; }
  PoisonDetector& get_poison_detector() { return poison_detector_; }
  const PoisonDetector& get_poison_detector() const { return poison_detector_; }
  bool has_failed_since_result() const { return failure_count_ > 0; }
  /// The last attempts ended in kFailed.
  bool is_failing() const { return stage_failure_count_ >= kMaxStageFailureCount; }
  bool is_waiting_for_sink() const { return is_waiting_for_sink_; }
  /// The stages have no memory for the stream's state, so its route ends once the accepted chunks have results.
  bool is_suspended() const { return is_suspended_; }
  /// Of the MoveRequest that has suspended the stream.
  float get_state_fraction() const { return state_fraction_; }
  bool has_partial_result() const { return has_partial_result_; }
  /// Other code may have written the results after the checkpoint, so the sink compares the replay with them (I9).
  bool needs_comparison() const { return log_.get_record().analysis_revision != kAnalysisRevision; }
  /// The stream should take a checkpoint and move, to change its code or to end its isolation.
  bool needs_new_route() const;

  // For the stream.

  /// Continues a stream that was loaded from the log.
  void recover(std::vector<ShardId> hops);
  /// A chunk has begun, or waits for the route.
  void request_route();
  /// Replaces the route, if there is one, without a delay.
  void restart_route();
  /// The stream no longer passes the stages, so their failures no longer count.
  void handle_abort();
  void handle_commit();
  void run_maintenance();

  // For the route and the shard. Each may destroy the route.

  /// Drops `feedback` unless it belongs to the current route.
  void attach_route(const RouteAttached& attached, std::unique_ptr<ChannelReceiver> feedback);
  void handle_reset(const RouteReset& reset);
  void handle_suspect_call(const SuspectCallReport& report);
  void handle_move_request(const MoveRequest& request);
  /// Ends a move that has reached its checkpoint, or a stream that has all its results.
  void advance();

  /// Leaves only the stream's tombstone. Returns false if the log cannot take it now.
  bool finish_stream();

  // For the route. None destroys it.

  void handle_progress(const RouteProgress& progress);
  void record_slow_call();
  void begin_move() { transition(RouteState::kMoving); }
  /// All hops have delivered their snapshots.
  void handle_complete_barrier();
  /// The log had no space for a checkpoint, which cancels a move.
  void handle_discarded_checkpoint();
  void await_reset();

 private:
  /// Enough attempts to try other nodes, of which only some may lack a plugin.
  static constexpr uint32_t kMaxStageFailureCount = 4;

  /// Asserts that the change is legal, and releases what `next` does not own.
  void transition(RouteState next);
  void transition_with_deadline(RouteState next, Duration delay);
  void handle_deadline();
  void open_route();
  /// Sets the hops of `open`. Returns nothing, and waits, if no first hop is reachable.
  std::optional<NodeSelector::Choice> choose_first_hop(RouteOpen& open);
  void wait_for_route(std::string problem);
  /// Returns false if it has replaced the route, because the stream cannot simply continue from its checkpoint.
  bool reconcile_with_sink(const RouteAttached& attached);
  void record_results(uint64_t result_count);
  /// The partition at whose primary the route ends. For a lane, it is the merged stream's partition in ingress.
  const PartitionInfo& get_sink_partition() const;
  bool has_sink_moved() const;
  /// Asks for another first hop if the stream's backlog does not shrink.
  void review_lag();
  void finish_move();
  /// The node of `hop` is draining, and another can take over.
  bool can_drain(ShardId hop) const;

  bool has_old_pipeline() const;
  /// Only after a recovery. No stage can run the stream, so its route only asks the sink for its position.
  bool has_pruned_pipeline() const;
  bool has_old_code() const { return has_old_pipeline() || needs_comparison(); }
  /// The route has begun no chunk, and the sink has no result, beyond the checkpoint.
  bool is_at_checkpoint() const;
  /// The stream has old code, and is at a checkpoint or cannot reach one with its pipeline version.
  bool may_adopt_current_pipeline() const;
  /// `is_replay_exact` says that the sink has no result beyond the checkpoint.
  void adopt_current_pipeline(bool is_replay_exact);

  /// The route has ended for lack of space in the sink, which is no failure.
  void wait_for_sink(bool has_space);
  void add_suspect(ShardId shard);
  /// Returns false if the stream has left a slow node of that stage, which still runs, since its last result. Its chunk
  /// may then be what makes each hop slow, and must not be restarted forever.
  bool record_slow_hop(ShardId hop);
  PoisonDetector::Action diagnose_reset(const RouteReset& reset);
  /// Runs the stage in a child process until a checkpoint at or after `end_sequence`. Returns false if it already does.
  bool isolate_stage(size_t stage_index, uint64_t end_sequence);
  bool may_end_isolation() const;
  void quarantine_chunk(const RouteReset& reset);
  /// The stage fails on the quarantined chunk `sequence`, so the cause is in its state or in that of an earlier stage.
  void bypass_stage(size_t stage_index, uint64_t sequence);

  IngressStream& stream_;
  Ingress& ingress_;
  StreamLog& log_;

  RouteState state_ = RouteState::kQueued;
  std::unique_ptr<IngressRoute> route_;
  std::unique_ptr<QuarantineWriter> quarantine_writer_;
  Timer deadline_timer_;
  RecoverySlots::Claim recovery_slot_;

  std::vector<ShardId> hops_;
  /// The sink primary in this shard's map when the route opened. The last stage may have had a newer map.
  ShardId initial_sink_;
  std::vector<ShardId> excluded_shards_;
  /// The nodes that the stream has left as slow since its last result.
  std::vector<NodeId> slow_nodes_;
  /// The cause of the planned move that is in progress.
  MoveRequest move_request_;
  std::string problem_;
  /// Both count since the last result.
  uint32_t failure_count_ = 0;
  uint32_t stage_failure_count_ = 0;
  float state_fraction_ = 0;
  /// After a failure, a stream that has all its results waits for its next chunk, which spreads the reroutes.
  bool is_lazy_ = false;
  /// For the next RouteOpen.
  bool keeps_healthy_hops_ = false;
  bool is_suspended_ = false;
  /// The route waits for space in the sink.
  bool is_waiting_for_sink_ = false;
  /// The sink has pieces of the next result.
  bool has_partial_result_ = false;
  /// Since the last complete barrier. It happens only once, because a state that is slow on every path must still get
  /// its checkpoint.
  bool has_left_late_hop_ = false;

  RouteLagDetector lag_detector_;
  PoisonDetector poison_detector_;
  /// An isolation lasts at least until then. The time doubles with each slow call that returns to a node.
  TimePoint isolation_end_time_;
  uint32_t reported_call_count_ = 0;
};

}  // namespace eagerpipe
