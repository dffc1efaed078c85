#include "worker/worker_route.h"

#include <fmt/format.h>

#include "base/prefetch.h"
#include "routing/store_and_forward.h"
#include "worker/worker.h"

namespace eagerpipe {
namespace {

constexpr Duration kPendingCallInterval = 1s;
/// The route continues meanwhile, and a reset costs a replay, so this allows for a slow handshake.
constexpr Duration kIngressConnectTimeout = 3s;
/// A report costs far less than this.
constexpr Duration kMinReportedTime = 20ms;
/// Somewhat less than the time after which a node reports a call.
constexpr Duration kSlowCallTime = 400ms;
constexpr size_t kMaxErrorBytes = 1000;
constexpr size_t kMaxTurnOutputBytes = 256U << 10;
constexpr size_t kProcessorPrefetchBytes = 256;

RouteReset::Cause get_reset_cause(CallStatus status) {
  if (status == CallStatus::kStageFailed) {
    return RouteReset::Cause::kStageFailed;
  }
  return status == CallStatus::kStageUnusable ? RouteReset::Cause::kVersionUnusable : RouteReset::Cause::kUnavailable;
}

}  // namespace

WorkerRoute::WorkerRoute(Worker& worker, uint64_t id, std::unique_ptr<ChannelReceiver> input)
    : worker_(worker),
      input_(std::move(input)),
      id_(id),
      open_time_(worker.get_context().loop.get_time()),
      next_move_time_(open_time_ + kLoadControl.move_cooldown / 2) {
  input_->set_handler(*this);
}

void WorkerRoute::on_readable() {
  if (output_ == nullptr && !has_stream()) {
    read_route_open();
  } else if (output_ != nullptr && !is_blocked_) {
    worker_.schedule(*this);
  }
}

void WorkerRoute::prefetch_for_turn(size_t depth) const {
  if (depth == 0) {
    prefetch_channel(input_.get());
    prefetch_channel(output_.get());
    prefetch_bytes(runner_->get_processor().get_local_processor(), kProcessorPrefetchBytes);
  } else if (const ChannelItem* item = input_->peek_ahead(0)) {
    item->bytes.prefetch();
  }
}

void WorkerRoute::read_route_open() {
  const ChannelItem* item = input_->peek();
  for (; item != nullptr && item->type == kDataType; item = input_->peek()) {
    // It is the filler of a LinkProbe.
    input_->consume(item->bytes.size());
  }
  if (item == nullptr) {
    return;
  }
  const ClusterMap& map = worker_.get_context().map.get();
  auto open = decode<RouteOpen>(item->bytes.get_bytes());
  if (item->type != RouteOpen::kType || open.hops.size() != count_route_stages(map.pipelines.back(), open.lanes) ||
      worker_.get_stage_index() >= open.hops.size() || open.partition >= map.sink_partitions.size()) {
    throw FormatError("a route must start with a valid RouteOpen");
  }
  input_->consume(item->bytes.size());
  open_ = std::move(open);
  open_.hops[worker_.get_stage_index()] = worker_.get_context().id;
  chunk_time_ = open_time_;
  byte_rate_ = open_.byte_rate;
  report_loaded_version();
  connect_next_hop();
}

void WorkerRoute::report_loaded_version() {
  if (has_stream() && open_.pipeline_version < worker_.get_loaded_version()) {
    report_upstream(StageLoaded{worker_.get_loaded_version()});
  }
}

void WorkerRoute::connect_next_hop() {
  const ShardContext& context = worker_.get_context();
  const PipelineSpec* pipeline = context.map.get().find_pipeline(open_.pipeline_version);
  if (const auto choice = pipeline != nullptr ? worker_.choose_next_hop(open_) : std::nullopt) {
    start_runner(*pipeline);
    next_hop_ = choice->shard;
    open_.map_version = context.map.get().version;
    output_ = open_route_channel(context, *choice->link, open_.stream_id, *this);
    output_->send(open_);
    worker_.schedule(*this);
  } else if (context.loop.get_time() - open_time_ < kLoadControl.ejection_time) {
    worker_.wait_for_link(*this);
  } else {
    reset_route(
        {.suspect = context.id,
         .message = fmt::format("node {} cannot reach a next hop", context.map.get().nodes[context.id.node].name)});
  }
}

void WorkerRoute::start_runner(const PipelineSpec& pipeline) {
  runner_.emplace(worker_.get_stages(), open_, pipeline, [this] { handle_sandbox_result(); });
}

void WorkerRoute::handle_sandbox_result() {
  // The first call includes the wait for a child process, and its start.
  if (runner_->get_processor().get_call().method != StageMethod::kCreateProcessor) {
    const Duration duration = worker_.get_context().loop.get_time() - call_time_;
    has_slow_call_ |= duration >= kSlowCallTime;
    record_stage_time(duration);
  }
  pending_call_timer_->cancel();
  on_readable();
}

void WorkerRoute::begin_pending_call() {
  EventLoop& loop = worker_.get_context().loop;
  if (pending_call_timer_ == nullptr) {
    pending_call_timer_ = std::make_unique<Timer>(loop, [this] { report_progress(); });
  }
  if (!pending_call_timer_->is_active()) {
    call_time_ = loop.get_time();
    pending_call_timer_->start_periodic(kPendingCallInterval);
  }
}

void WorkerRoute::record_stage_time(Duration duration) {
  if (get_stage_call(runner_->get_processor().get_call().method) == StageCall::kChunk) {
    unreported_time_ += duration;
  }
  if (has_slow_call_ || (unreported_time_ >= kMinReportedTime &&
                         worker_.get_context().loop.get_time() - report_time_ >= kLoadControl.interval)) {
    report_progress();
  }
}

void WorkerRoute::report_progress() {
  const RunningCall& call = runner_->get_processor().get_call();
  report_time_ = worker_.get_context().loop.get_time();
  input_->reply(StageProgress{call.stage_index, call.sequence,
                              static_cast<float>(to_seconds(std::exchange(unreported_time_, {}))),
                              std::exchange(has_slow_call_, false)});
}

std::optional<size_t> WorkerRoute::run_turn(TurnOutput& output, size_t max_input_bytes) {
  TrafficShare share = get_share();
  share.is_paced_by_receiver = worker_.is_last_hop(open_);
  output_->set_share(share);
  const size_t writable_bytes = output_->get_writable_bytes();
  if (writable_bytes == 0) {
    is_blocked_ = true;
    return std::nullopt;
  }
  output.begin_turn(std::min(writable_bytes, kMaxTurnOutputBytes));
  try {
    const uint64_t previous_byte_count = runner_->get_chunk_byte_count();
    const size_t input_bytes = runner_->run(*input_, output, max_input_bytes);
    if (const uint64_t chunk_bytes = runner_->get_chunk_byte_count() - previous_byte_count) {
      byte_rate_ = runner_->get_chunk().byte_rate;
      chunk_time_ = worker_.get_context().loop.get_time();
      // The input before the first chunk is a checkpoint, which is no lasting load.
      if (chunk_bytes_ > 0) {
        worker_.record_chunk(chunk_bytes_, chunk_input_bytes_);
      }
      chunk_bytes_ = chunk_bytes;
      chunk_input_bytes_ = 0;
    }
    chunk_input_bytes_ += input_bytes;
    if (runner_->get_processor().is_waiting()) {
      begin_pending_call();
    }
    advance_snapshot();
    update_state_bytes();
    return input_bytes;
  } catch (const CallError& error) {
    output.discard();
    fail_route(error);
  } catch (const std::exception& error) {
    output.discard();
    fail_route(CallError(CallStatus::kUnavailable, error.what()));
  }
  return std::nullopt;
}

void WorkerRoute::update_state_bytes() {
  const size_t state_bytes =
      runner_->get_state_bytes() + (snapshot_sender_ != nullptr ? snapshot_sender_->get_state_bytes() : 0);
  worker_.change_state_bytes(std::exchange(state_bytes_, state_bytes), state_bytes);
}

void WorkerRoute::advance_snapshot() {
  if (std::optional<Bytes> snapshot = runner_->take_snapshot()) {
    send_snapshot(std::move(*snapshot));
  } else if (runner_->is_writing_snapshot()) {
    if (snapshot_task_ == nullptr) {
      snapshot_task_ = std::make_unique<Task>(worker_.get_context().loop, [this] { continue_snapshot(); });
    }
    snapshot_task_->schedule();
  }
}

void WorkerRoute::continue_snapshot() {
  try {
    if (runner_->is_writing_snapshot()) {
      runner_->continue_snapshot();
    }
  } catch (const CallError& error) {
    return fail_route(error);
  }
  advance_snapshot();
}

void WorkerRoute::send_snapshot(Bytes snapshot) {
  const SnapshotOffer offer{.stream_id = open_.stream_id,
                            .epoch = open_.epoch,
                            .hop_index = static_cast<uint8_t>(worker_.get_stage_index()),
                            .is_deferrable = runner_->get_latest_barrier().is_deferrable};
  Bytes size_prefix = encode(uint64_t{snapshot.size()});
  worker_.count_snapshot(snapshot.size());
  snapshot_time_ = worker_.get_context().loop.get_time();
  snapshot_sender_ = std::make_unique<SnapshotSender>(worker_.get_context().pool, offer, std::move(size_prefix),
                                                      std::move(snapshot), [this](bool is_link_lost) {
                                                        snapshot_sender_.reset();
                                                        is_link_lost ? fail_snapshot() : update_state_bytes();
                                                      });
  connect_ingress();
}

void WorkerRoute::connect_ingress() {
  if (snapshot_sender_ == nullptr || snapshot_sender_->has_started()) {
    return;
  }
  if (Link* link = worker_.request_ingress_link(open_.ingress)) {
    snapshot_sender_->start_transfer(*link);
  } else if (worker_.get_context().loop.get_time() - snapshot_time_ < kIngressConnectTimeout) {
    worker_.wait_for_link(*this);
  } else {
    fail_snapshot();
  }
}

void WorkerRoute::fail_snapshot() {
  const ShardContext& context = worker_.get_context();
  reset_route({.suspect = context.id,
               .message = fmt::format("node {} cannot send its snapshot to ingress",
                                      context.map.get().nodes[context.id.node].name)});
}

void WorkerRoute::fail_route(const CallError& error) {
  const RouteProcessor& processor = runner_->get_processor();
  const RouteReset reset{.cause = get_reset_cause(error.get_status()),
                         .suspect = worker_.get_context().id,
                         .call = get_stage_call(processor.get_call().method),
                         .is_isolated = processor.is_isolated(),
                         .sequence = processor.get_call().sequence,
                         .message = std::string(error.what()).substr(0, kMaxErrorBytes)};
  worker_.log_stage_failure(open_, reset);
  reset_route(reset);
}

void WorkerRoute::finish_turn(TurnOutput& output) {
  output.send_to(*output_);
  if (runner_->is_ready(*input_)) {
    worker_.schedule(*this);
  }
}

double WorkerRoute::get_byte_rate(TimePoint time) const {
  // Only chunks update the rate, so it fades when they are overdue.
  const double gap_s = byte_rate_ > 0 ? static_cast<double>(chunk_bytes_) / byte_rate_ : 0;
  const double overdue_s = to_seconds(time - chunk_time_) - std::max(2 * gap_s, to_seconds(kLoadControl.move_cooldown));
  return byte_rate_ / (1 + std::max(overdue_s, 0.0) / to_seconds(kLoadControl.averaging_time));
}

bool WorkerRoute::request_move(bool is_state_full, bool is_sandbox_needed) {
  const TimePoint now = worker_.get_context().loop.get_time();
  if (!may_move(now)) {
    return false;
  }
  next_move_time_ = now + kLoadControl.move_cooldown;
  has_requested_move_ = true;
  input_->reply(MoveRequest{worker_.get_context().id, is_state_full, is_sandbox_needed,
                            worker_.compute_state_fraction(state_bytes_)});
  return true;
}

void WorkerRoute::reset_route(const RouteReset& reset) {
  report_upstream(reset);
  worker_.remove(*this);
}

void WorkerRoute::on_receiver_closed(bool /*is_link_lost*/) {
  worker_.remove(*this);
}

void WorkerRoute::on_writable() {
  is_blocked_ = false;
  worker_.schedule(*this);
}

void WorkerRoute::on_reply(MessageType type, ByteView body) {
  if (type == PrimaryHint::kType) {
    const auto hint = decode<PrimaryHint>(body);
    if (hint.shard == next_hop_) {
      return worker_.search_successors(open_, next_hop_);
    }
    worker_.follow_redirect(open_, hint);
    return reset_route({.message = "the sink partition has moved"});
  }
  if (type == MoveRequest::kType) {
    const auto request = decode<MoveRequest>(body);
    if (!request.is_state_full && !request.is_sandbox_needed &&
        !worker_.has_move_target(request.shard, get_byte_rate(worker_.get_context().loop.get_time()))) {
      return;
    }
  }
  input_->send_reply(type, body);
}

void WorkerRoute::on_sender_closed(bool is_link_lost) {
  if (is_link_lost) {
    reset_route(make_hop_lost_reset(worker_.get_context().map.get(), next_hop_));
  } else {
    worker_.remove(*this);
  }
}

}  // namespace eagerpipe
