#pragma once

#include <memory>
#include <optional>

#include "base/containers.h"
#include "base/fair_scheduler.h"
#include "base/load_control.h"
#include "routing/snapshot_sender.h"
#include "worker/section_runner.h"

namespace eagerpipe {

class Worker;

/// One route's passage through this shard: its two channels and its stage state. It is in the worker's list of routes
/// that wait for a link, and in a run queue unless it waits for input or credit.
class WorkerRoute final : public WaitListHook<>, public FairFlow, ReceiverHandler, SenderHandler {
 public:
  /// The members that a turn uses are within this many bytes.
  static constexpr size_t kHotBytes = 576;

  WorkerRoute(Worker& worker, uint64_t id, std::unique_ptr<ChannelReceiver> input);
  ~WorkerRoute() override { runner_.reset(); }

  /// Opens the output channel or that of a snapshot, or waits for another attempt, or resets the route after a timeout.
  void open_missing_channel() { output_ == nullptr ? connect_next_hop() : connect_ingress(); }

  /// Loads what run_turn needs, at depths 0 and 1; see base/prefetch.h.
  void prefetch_for_turn(size_t depth) const;
  /// Takes the share of the next section, before the route is queued for a turn.
  void update_share() { set_share(runner_->peek_share(*input_)); }
  /// Loads what get_byte_rate and has_stream need.
  void prefetch_for_demand() const {
    prefetch_object(&byte_rate_);
    prefetch_object(&open_.hops);
  }
  /// Runs the stage. Returns the input byte count, or nothing if the route is blocked or was reset.
  std::optional<size_t> run_turn(TurnOutput& output, size_t max_input_bytes);
  /// Sends the turn's output, and queues the route again if it has more input.
  void finish_turn(TurnOutput& output);

  /// The last turn or sandbox call has taken `duration`.
  void record_stage_time(Duration duration);

  /// Sends StageLoaded if the worker has a newer version than this route.
  void report_loaded_version();
  void report_upstream(const auto& message) { input_->reply(message); }
  /// Reports `reset` upstream and destroys this route.
  void reset_route(const RouteReset& reset);
  /// Asks ingress to move the stream away from this shard. Returns false if it has just done that.
  bool request_move(bool is_state_full, bool is_sandbox_needed = false);
  bool may_move(TimePoint now) const { return output_ != nullptr && now >= next_move_time_; }
  bool is_leaving(TimePoint now) const { return has_requested_move_ && now < next_move_time_; }
  /// False before the RouteOpen, and for a channel of filler.
  bool has_stream() const { return !open_.hops.empty(); }

  uint64_t get_id() const { return id_; }
  const StreamInfo& get_stream() const { return open_.stream; }
  /// Only for a route that has been scheduled.
  const SectionRunner& get_runner() const { return *runner_; }
  /// As of the last turn.
  size_t get_state_bytes() const { return state_bytes_; }
  /// Of the last chunk's bytes, or of the route's start.
  TimePoint get_chunk_time() const { return chunk_time_; }
  const RouteOpen& get_open_message() const { return open_; }
  ShardId get_next_hop() const { return next_hop_; }
  /// Bytes per second, in the size that the chunks had at ingress.
  double get_byte_rate(TimePoint time) const;
  /// The live input that waits for a turn.
  size_t get_ready_live_bytes() const { return is_queued() && !get_share().is_excess ? input_->get_queued_bytes() : 0; }
  /// The input that waits for the next hop's credit.
  size_t get_blocked_bytes() const { return is_blocked_ ? input_->get_queued_bytes() : 0; }

 private:
  void on_readable() override;
  void on_receiver_closed(bool is_link_lost) override;
  void on_writable() override;
  void on_reply(MessageType type, ByteView body) override;
  void on_sender_closed(bool is_link_lost) override;

  void read_route_open();
  void connect_next_hop();
  /// Sends a snapshot that is complete, or arranges the next step of a paced one.
  void advance_snapshot();
  void continue_snapshot();
  void send_snapshot(Bytes snapshot);
  void connect_ingress();
  /// Ingress cannot complete its checkpoint, so the stream needs another node of this stage.
  void fail_snapshot();
  void update_state_bytes();
  void start_runner(const PipelineSpec& pipeline);
  void fail_route(const CallError& error);
  void handle_sandbox_result();
  void begin_pending_call();
  void report_progress();

  Worker& worker_;
  std::unique_ptr<ChannelReceiver> input_;
  std::unique_ptr<ChannelSender> output_;
  bool is_blocked_ = false;
  size_t state_bytes_ = 0;
  /// From a barrier until ingress has the snapshot.
  std::unique_ptr<SnapshotSender> snapshot_sender_;
  /// The ingress size of the chunks that began in the latest turn that had one, and the input since that turn began.
  uint64_t chunk_bytes_ = 0;
  uint64_t chunk_input_bytes_ = 0;
  /// When that turn ran or the route opened, and the stream's rate at that time.
  TimePoint chunk_time_;
  double byte_rate_ = 0;
  /// When the last StageProgress was sent, and the time spent on chunks since.
  TimePoint report_time_;
  Duration unreported_time_{};
  /// Exists once the route has a next hop. It refers to open_, so the destructor ends it first.
  std::optional<SectionRunner> runner_;

  uint64_t id_;
  RouteOpen open_;
  ShardId next_hop_;
  TimePoint open_time_;
  TimePoint snapshot_time_;
  TimePoint next_move_time_;
  bool has_requested_move_ = false;
  /// When the current sandbox call began, and whether one was slow since the last StageProgress.
  TimePoint call_time_;
  bool has_slow_call_ = false;
  /// Only a route that has waited for a call has it.
  std::unique_ptr<Timer> pending_call_timer_;
  /// Runs the steps of a paced snapshot, also while the route waits for input or credit.
  std::unique_ptr<Task> snapshot_task_;
};

}  // namespace eagerpipe
