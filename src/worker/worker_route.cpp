#include "worker/worker_route.h"

#include <fmt/format.h>

#include "base/prefetch.h"
#include "routing/store_and_forward.h"
#include "sandbox/isolated_stage.h"
#include "worker/worker.h"

namespace eagerpipe {
namespace {

constexpr Duration kNextHopTimeout = 1s;
constexpr Duration kMoveInterval = 2s;
constexpr Duration kMaxNewRouteAge = 4s;
constexpr double kUnderestimateRatio = 4;
constexpr size_t kMaxTurnOutputBytes = 256U << 10;
constexpr size_t kPrefetchBytes = 192;

}  // namespace

WorkerRoute::WorkerRoute(Worker& worker, uint64_t id, std::unique_ptr<ChannelReceiver> input)
    : worker_(worker),
      id_(id),
      input_(std::move(input)),
      runner_(worker.get_stage_index(),
              [this](ByteView snapshot, bool is_isolated) {
                return worker_
                    .get_stage(open_.pipeline_version,
                               is_isolated || (open_.isolated_stages & make_stage_set(worker_.get_stage_index())) != 0)
                    .create_processor(open_.stream, open_.pipeline_version, snapshot);
              }),
      open_time_(worker.get_context().loop.get_time()),
      next_move_time_(open_time_ + kMoveInterval / 2) {
  input_->set_handler(*this);
}

void WorkerRoute::on_readable() {
  if (open_.hops.empty()) {
    read_route_open();
  } else if (output_ != nullptr && !is_blocked_) {
    prefetch_bytes(output_.get(), kPrefetchBytes);
    prefetch_bytes(runner_.get_processor(), kPrefetchBytes);
    worker_.schedule(*this);
  }
}

void WorkerRoute::read_route_open() {
  const ChannelItem* item = input_->peek();
  if (item == nullptr) {
    return;
  }
  const ClusterMap& map = worker_.get_context().map.get();
  auto open = decode<RouteOpen>(item->bytes.get_bytes());
  if (item->type != RouteOpen::kType || open.hops.size() != map.pipelines.back().stages.size() ||
      open.partition >= map.sink_partitions.size()) {
    throw FormatError("a route must start with a valid RouteOpen");
  }
  input_->consume(item->bytes.size());
  open_ = std::move(open);
  open_.hops[worker_.get_stage_index()] = worker_.get_context().id;
  byte_rate_.set_rate(open_.byte_rate, open_time_);
  connect_next_hop();
}

void WorkerRoute::connect_next_hop() {
  const ShardContext& context = worker_.get_context();
  const bool has_pipeline = context.map.get().find_pipeline(open_.pipeline_version) != nullptr;
  if (const auto choice = has_pipeline ? worker_.choose_next_hop(open_) : std::nullopt) {
    next_hop_ = choice->shard;
    open_.map_version = context.map.get().version;
    output_ = open_route_channel(context, *choice->link, open_.stream_id, *this);
    output_->send(open_);
    worker_.schedule(*this);
  } else if (context.loop.get_time() - open_time_ < kNextHopTimeout) {
    worker_.wait_for_next_hop(*this);
  } else {
    reset_route(
        {.suspect = context.id,
         .message = fmt::format("node {} cannot reach a next hop", context.map.get().nodes[context.id.node].name)});
  }
}

std::optional<size_t> WorkerRoute::run_turn(TurnOutput& output, size_t max_input_bytes) {
  const size_t writable_bytes = output_->get_writable_bytes();
  if (writable_bytes == 0) {
    is_blocked_ = true;
    return std::nullopt;
  }
  output.begin_turn(std::min(writable_bytes, kMaxTurnOutputBytes));
  try {
    const uint64_t previous_byte_count = runner_.get_chunk_byte_count();
    const size_t input_bytes = runner_.run(*input_, output, max_input_bytes);
    if (const auto chunk_bytes = static_cast<double>(runner_.get_chunk_byte_count() - previous_byte_count)) {
      byte_rate_.add(chunk_bytes, worker_.get_context().loop.get_time());
      recent_byte_rate_.add(chunk_bytes, worker_.get_context().loop.get_time());
      worker_.count_chunk_bytes(chunk_bytes);
    }
    return input_bytes;
  } catch (const std::exception& error) {
    output.set_input(nullptr);
    output.discard();
    const bool is_chunk_at_fault = runner_.is_in_chunk() && dynamic_cast<const StateLostError*>(&error) == nullptr;
    reset_route({.cause = is_chunk_at_fault ? RouteReset::Cause::kStageFailed : RouteReset::Cause::kUnavailable,
                 .suspect = worker_.get_context().id,
                 .is_isolated = (open_.isolated_stages & make_stage_set(worker_.get_stage_index())) != 0,
                 .sequence = runner_.get_chunk().chunk.sequence,
                 .message = std::string(error.what()).substr(0, 1000)});
    return std::nullopt;
  }
}

void WorkerRoute::finish_turn(TurnOutput& output) {
  output_->set_traffic_class(runner_.get_chunk().is_recovery ? TrafficClass::kRecovery : TrafficClass::kLive);
  output.send_to(*output_);
  if (input_->peek() != nullptr) {
    worker_.schedule(*this);
  }
}

bool WorkerRoute::was_underestimated(TimePoint now) const {
  return now - open_time_ < kMaxNewRouteAge && get_recent_byte_rate(now) > kUnderestimateRatio * open_.byte_rate;
}

bool WorkerRoute::request_move() {
  const TimePoint now = worker_.get_context().loop.get_time();
  if (output_ == nullptr || now < next_move_time_) {
    return false;
  }
  next_move_time_ = now + kMoveInterval;
  input_->reply(MoveRequest{worker_.get_context().id});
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
  if (type != MoveRequest::kType ||
      worker_.has_move_target(decode<MoveRequest>(body).shard, get_byte_rate(worker_.get_context().loop.get_time()))) {
    input_->send_reply(type, body);
  }
}

void WorkerRoute::on_sender_closed(bool is_link_lost) {
  if (is_link_lost) {
    reset_route(make_hop_lost_reset(worker_.get_context().map.get(), next_hop_));
  } else {
    worker_.remove(*this);
  }
}

}  // namespace eagerpipe
