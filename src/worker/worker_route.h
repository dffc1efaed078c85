#pragma once

#include <memory>
#include <optional>

#include "base/containers.h"
#include "base/rate_meter.h"
#include "worker/section_runner.h"

namespace eagerpipe {

class Worker;

/// One route's passage through this shard: its two channels and its stage state. It is in the worker's list of routes
/// that wait for a next hop, or in a run queue, or waits for input or credit.
class WorkerRoute final : public WaitListHook<>, ReceiverHandler, SenderHandler {
 public:
  WorkerRoute(Worker& worker, uint64_t id, std::unique_ptr<ChannelReceiver> input);

  /// Opens the output channel, or waits for another attempt, or resets the route after a timeout.
  void connect_next_hop();

  /// Runs the stage. Returns the input byte count, or nothing if the route is blocked or was reset.
  std::optional<size_t> run_turn(TurnOutput& output, size_t max_input_bytes);
  /// Sends the turn's output, and queues the route again if it has more input.
  void finish_turn(TurnOutput& output);

  void report_upstream(const RouteReset& reset) { input_->reply(reset); }
  /// Reports `reset` upstream and destroys this route.
  void reset_route(const RouteReset& reset);
  /// Asks ingress to move the stream away from this shard. Returns false if it has just done that.
  bool request_move(bool is_state_full);

  uint64_t get_id() const { return id_; }
  const StreamInfo& get_stream() const { return open_.stream; }
  /// Only for a route that has been scheduled.
  const SectionRunner& get_runner() const { return *runner_; }
  /// As of the last turn.
  size_t get_state_bytes() const { return state_bytes_; }
  ShardId get_next_hop() const { return next_hop_; }
  /// Bytes per second, in the size that the chunks had at ingress.
  double get_byte_rate(TimePoint time) const { return byte_rate_.get_rate(time); }
  /// Follows a change sooner, but is only meaningful for a stream with many chunks per second.
  double get_recent_byte_rate(TimePoint now) const { return recent_byte_rate_.get_rate(now); }
  /// The recent rate, or for a recovering stream the rate at which its tap sent when the route opened.
  double get_offered_byte_rate(TimePoint now) const {
    return runner_ && runner_->get_chunk().is_recovery && open_.byte_rate > 0 ? open_.byte_rate
                                                                              : get_recent_byte_rate(now);
  }
  /// Whether the route has just opened, and carries several times the rate for which its hops were chosen.
  bool was_underestimated(TimePoint now) const;
  /// The input that waits for the next hop's credit.
  size_t get_blocked_bytes() const { return is_blocked_ ? input_->get_queued_bytes() : 0; }

  /// When the route last entered a run queue.
  TimePoint ready_time;
  /// A recovering route's input in the scheduler's current round; 0 once it has had its share.
  size_t round_bytes = 0;

 private:
  void on_readable() override;
  void on_receiver_closed(bool is_link_lost) override;
  void on_writable() override;
  void on_reply(MessageType type, ByteView body) override;
  void on_sender_closed(bool is_link_lost) override;

  void read_route_open();
  void start_runner(const PipelineSpec& pipeline);
  void fail_route(const CallError& error);
  void report_pending_call();

  Worker& worker_;
  uint64_t id_;
  std::unique_ptr<ChannelReceiver> input_;
  std::unique_ptr<ChannelSender> output_;
  RouteOpen open_;
  ShardId next_hop_;
  /// Exists once the route has a next hop.
  std::optional<SectionRunner> runner_;
  size_t state_bytes_ = 0;
  RateMeter<2000> byte_rate_;
  RateMeter<600> recent_byte_rate_;
  TimePoint open_time_;
  TimePoint next_move_time_;
  bool is_blocked_ = false;
  /// A sandbox call has returned since the last tick of pending_call_timer_, which only an isolated route has.
  bool has_recent_call_ = false;
  std::unique_ptr<Timer> pending_call_timer_;
};

}  // namespace eagerpipe
