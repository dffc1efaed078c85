#include "ingress/ingress_stream.h"

#include <algorithm>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/prefetch.h"
#include "ingress/ingress.h"
#include "runtime/random_delay.h"

namespace eagerpipe {
namespace {

/// Hops report failures, so this only covers a lost report. It doubles with each failure, up to eight times.
constexpr Duration kStallTimeout = 4s;
/// It doubles with each failure, because a quarantine needs the report, however slow the links are.
constexpr Duration kResetReportTimeout = 50ms;
constexpr Duration kRouteRetryInterval = 100ms;
/// A recovering stream has caught up when it forwards a chunk this young, and none in flight is older than the second.
constexpr Duration kCaughtUpAge = 50ms;
constexpr Duration kCaughtUpLatency = 300ms;
/// A tap's backlog arrives as young chunks, so ingress cannot see its end.
constexpr Duration kTapCatchUpTime = 5s;
constexpr size_t kMaxSuspectCount = 6;

}  // namespace

IngressStream::IngressStream(Ingress& ingress, PartitionId partition, uint64_t id)
    : admission{.start_time = ingress.get_context().loop.get_time(),
                .priority_time = ingress.get_context().loop.get_time()},
      ingress_(ingress),
      log_(ingress.get_context(), ingress.get_log(), partition, id),
      tap_change_time_(admission.priority_time),
      result_time_(admission.priority_time),
      route_timer_(ingress.get_context().loop,
                   [this] {
                     if (route_ == nullptr) {
                       open_route();
                     } else {
                       handle_reset({.message = "the sink closed the route"});
                     }
                   }),
      recovery_slot_(ingress.get_recovery_slots(), [this] { route_timer_.start_after({}); }) {}

IngressStream::~IngressStream() {
  if (tap_ != nullptr) {
    tap_->close();
  }
}

const ShardContext& IngressStream::get_context() const {
  return ingress_.get_context();
}

size_t IngressStream::get_stage_count() const {
  return get_context().map.get().pipelines.back().stages.size();
}

void IngressStream::recover() {
  result_count_ = log_.get_checkpoint().position.next_sequence;
  admission.priority_time -=
      std::max<int64_t>(get_context().loop.get_wall_time_s() - log_.get_record().creation_time_s, 0) * 1s;
  is_closing_ = log_.get_record().tap_id == 0;
  RouteHint hint = log_.take_route_hint();
  hops_ = std::move(hint.hops);
  admission.byte_rate.set_rate(hint.byte_rate, get_context().loop.get_time());
  // Otherwise the stream would look far above its established rate until its next chunk.
  admission.established_byte_rate.set_rate(hint.byte_rate, get_context().loop.get_time());
  // After a planned swap the former primary is the backup, and the few moved streams need not yield.
  is_recovering_ = !get_context().map.get().ingress_partitions[log_.get_partition()].has_complete_backup();
  is_route_lazy_ = true;
  tap_wait_time_ = {};
  request_route();
}

void IngressStream::handle_commit(const EntryView& entry) {
  prefetch_bytes(route_.get(), sizeof(IngressRoute));
  prefetch_bytes(tap_, sizeof(TapSession));
  const bool was_held = route_ != nullptr && is_held(route_->get_begun_count());
  log_.handle_commit(entry);
  if (route_ != nullptr) {
    route_->send_accept_mark();
    if (was_held) {
      route_->send_sections();
    }
  } else if (!route_timer_.is_active()) {
    open_route();
  }
  if (tap_ != nullptr) {
    tap_->handle_commit();
  }
}

void IngressStream::run_maintenance() {
  if (log_.is_finished()) {
    return;
  }
  const TimePoint now = get_context().loop.get_time();
  if (tap_ == nullptr && now - tap_change_time_ > ingress_.get_settings().abandon_timeout) {
    is_closing_ = true;
  }
  if (is_closing_) {
    append_last_chunk();
  }
  if (route_ == nullptr) {
    cache_.clear();
    return;
  }
  const Duration stall_time = route_->get_stall_time();
  if (stall_time > 200ms || (route_->is_attached() && result_count_ == log_.get_accepted_position().next_sequence)) {
    // A slow route or tap must not keep other streams from recovering.
    recovery_slot_.release();
  }
  if (stall_time > 200ms) {
    cache_.clear();
  }
  if (stall_time > kStallTimeout * (1 << std::min(failure_count_, 3U))) {
    if (!hops_.empty()) {
      std::for_each(hops_.begin(), hops_.end() - 1, [this](ShardId hop) { add_suspect(hop); });
    }
    handle_reset({.message = fmt::format("the route made no progress for {:.1f} s", to_seconds(stall_time))});
    return;
  }
  route_->send_sections();
  finish_if_complete();
}

void IngressStream::close() {
  is_closing_ = true;
  append_last_chunk();
}

void IngressStream::append_last_chunk() {
  const StreamPosition position = log_.get_appended_position();
  if (position.is_closed) {
    return;
  }
  if (tap_ != nullptr) {
    tap_->refuse(StreamRefused::Cause::kSuperseded, "the stream was closed");
  }
  // The tap must not take the acknowledgment of this chunk for one of its own.
  StreamRecord record = log_.get_record();
  if ((std::exchange(record.tap_id, 0) == 0 || log_.append_record(record)) &&
      ingress_.get_log().is_writable(log_.get_partition())) {
    begin_chunk({{.sequence = position.next_sequence, .offset = position.byte_count, .is_last = true},
                 position.stream_checksum});
  }
}

void IngressStream::set_tap(TapSession* tap) {
  if (tap != nullptr && tap_ != nullptr) {
    tap_->refuse(StreamRefused::Cause::kSuperseded, "a newer connection has opened the stream");
  }
  abandon_chunk();
  tap_ = tap;
  tap_change_time_ = get_context().loop.get_time();
  is_closing_ = is_closing_ && tap == nullptr;
}

bool IngressStream::begin_chunk(const ChunkHeader& header) {
  prefetch_bytes(route_.get(), sizeof(IngressRoute));
  if (!log_.begin_chunk(header)) {
    return false;
  }
  const TimePoint now = get_context().loop.get_time();
  admission.chunk_time = now;
  admission.byte_rate.add(header.chunk.byte_count, now);
  admission.established_byte_rate.add(header.chunk.byte_count, now);
  if (route_ == nullptr) {
    request_route();
  } else if (header.chunk.byte_count == 0) {
    route_->send_sections();
  }
  return true;
}

void IngressStream::append_fragment(const Slice& fragment) {
  const ChunkInfo& chunk = log_.find_chunk(log_.get_appended_position().next_sequence)->header.chunk;
  const uint64_t offset = chunk.offset + chunk.byte_count - log_.get_missing_bytes();
  log_.append_fragment(fragment);
  BufferPool& pool = get_context().pool;
  cache_.push(offset, pool.retain(Reserve::kForward, fragment));
  if (route_ != nullptr) {
    route_->send_sections();
  }
  if (cache_.get_byte_count() > 0 && (pool.get_available_bytes(Reserve::kForward) == 0 ||
                                      cache_.get_byte_count() > pool.get_share_bytes(Reserve::kForward) / 3)) {
    cache_.drop_newest();
  }
}

void IngressStream::abandon_chunk() {
  if (!log_.is_receiving()) {
    return;
  }
  log_.abandon_chunk();
  cache_.clear();
  // A second attempt at a partly forwarded chunk needs a new stream epoch (I10).
  if (route_ != nullptr && route_->get_begun_count() > log_.get_appended_position().next_sequence) {
    route_.reset();
    route_timer_.start_after({});
  }
}

void IngressStream::request_route() {
  if (!route_timer_.is_active()) {
    route_timer_.start_after({});
  }
}

void IngressStream::open_route() {
  const ShardContext& context = get_context();
  const ClusterMap& map = context.map.get();
  const Checkpoint& checkpoint = log_.get_checkpoint();
  // After a failure, an idle stream waits for its next chunk, which spreads the reroutes.
  const bool is_idle = is_route_lazy_ && log_.find_chunk(checkpoint.position.next_sequence) == nullptr;
  if (is_idle || log_.is_finished() || !log_.is_committed() || quarantine_writer_ != nullptr) {
    recovery_slot_.release();
    return;
  }
  const PartitionId partition = log_.get_partition();
  if (const PartitionState state = map.sink_partitions[partition].state; state != PartitionState::kActive) {
    wait_for_route(fmt::format("sink partition {} {}", partition,
                               state == PartitionState::kLost ? "has lost both copies" : "has no primary"));
    return;
  }
  if (is_recovering_ && ingress_.get_routing_settings().is_recovery_paced &&
      !recovery_slot_.acquire(get_stall_start_time())) {
    return;
  }
  RouteOpen open{.partition = partition,
                 .stream_id = log_.get_id(),
                 .stream = log_.get_record().info,
                 .epoch = ingress_.create_stream_epoch(partition),
                 .ingress = context.id,
                 .pipeline_version = checkpoint.pipeline_version,
                 .map_version = map.version,
                 .byte_rate = admission.byte_rate.get_rate(context.loop.get_time()),
                 .hops = hops_,
                 .suspects = suspects_,
                 .isolated_stages = poison_detector_.get_isolated_stages(),
                 .result_count = result_count_};
  open.hops.resize(get_stage_count());
  const std::optional<NodeSelector::Choice> choice = ingress_.get_selector().choose_shard(open);
  if (!choice) {
    wait_for_route(fmt::format("no {} node is reachable", map.pipelines.back().stages.front().role));
    return;
  }
  open.hops.front() = choice->shard;
  route_ = std::make_unique<IngressRoute>(*this, *choice->link, open);
}

void IngressStream::wait_for_route(std::string problem) {
  recovery_slot_.release();
  problem_ = std::move(problem);
  route_timer_.start_after(draw_delay(get_context().loop, kRouteRetryInterval / 2, kRouteRetryInterval * 3 / 2));
}

void IngressStream::attach_route(const RouteAttached& attached, std::unique_ptr<ChannelReceiver> feedback) {
  if (route_ == nullptr || route_->get_epoch() != attached.epoch || route_->is_attached()) {
    return;
  }
  hops_ = attached.hops;
  hops_.push_back(attached.sink);
  if (attached.committed_count < log_.get_checkpoint().position.next_sequence ||
      attached.committed_count > log_.get_accepted_position().next_sequence) {
    failure_count_ = UINT16_MAX;
    handle_reset({.message = fmt::format("data was lost: the sink has {} results, and ingress has chunks {} to {}",
                                         attached.committed_count, log_.get_checkpoint().position.next_sequence,
                                         log_.get_accepted_position().next_sequence)});
    return;
  }
  log_.append_initial_route_hint({.hops = hops_});
  handle_progress({attached.committed_count});
  route_->attach(std::move(feedback));
  route_->read_feedback();
}

void IngressStream::handle_progress(const RouteProgress& progress) {
  if (progress.committed_count > log_.get_accepted_position().next_sequence) {
    throw FormatError("the sink reports a result of a chunk that is not accepted");
  }
  // The count at which a route attaches is not a new result.
  const uint64_t previous_count = route_->is_attached() ? result_count_ : UINT64_MAX;
  if (progress.committed_count > result_count_) {
    const uint64_t backlog_bytes = get_backlog_bytes();
    result_count_ = progress.committed_count;
    result_time_ = get_context().loop.get_time();
    tap_wait_time_ = TimePoint::max();
    ingress_.get_admission().count_delivered_bytes(backlog_bytes - get_backlog_bytes());
    failure_count_ = 0;
    slow_nodes_.clear();
    suspects_.clear();
    problem_.clear();
    poison_detector_.handle_results(result_count_);
  }
  if (result_count_ > previous_count || get_backlog_bytes() == 0 || progress.is_sink_full) {
    recovery_slot_.release();
  }
  if (progress.is_sink_full) {
    problem_ = "the sink's log is full";
  }
}

void IngressStream::handle_reset(const RouteReset& reset) {
  if (reset.cause == RouteReset::Cause::kHopSlow && !record_slow_hop(reset.suspect)) {
    return;
  }
  if (reset.cause == RouteReset::Cause::kIngressUnreachable) {
    ingress_.report_unreachable_from_sink();
  }
  const bool is_poison = isolate_suspect_chunks(reset);
  route_.reset();
  recovery_slot_.release();
  problem_ = reset.message;
  add_suspect(reset.suspect);
  is_recovering_ = true;
  is_route_lazy_ = true;
  ++ingress_.get_counters().reroute_count;
  ingress_.get_admission().record_reroute();
  spdlog::debug("stream {:x} is rerouted: {}", log_.get_id(), reset.message);
  if (is_poison && ingress_.get_admission().admit_quarantine()) {
    route_timer_.cancel();
    quarantine_chunk(reset);
    return;
  }
  const Duration backoff = failure_count_ > 20 ? 2s : 20ms * (1 << std::min(failure_count_, 4U));
  ++failure_count_;
  route_timer_.start_after(draw_delay(get_context().loop, 0s, backoff));
}

bool IngressStream::record_slow_hop(ShardId hop) {
  const std::vector<NodeInfo>& nodes = get_context().map.get().nodes;
  const auto has_same_role = [&](NodeId node) { return nodes[node].role == nodes[hop.node].role; };
  // The reporter's map may be newer, and have more nodes.
  if (hop.node >= nodes.size() || std::ranges::any_of(slow_nodes_, has_same_role)) {
    return false;
  }
  slow_nodes_.push_back(hop.node);
  return true;
}

bool IngressStream::isolate_suspect_chunks(const RouteReset& reset) {
  const auto stage = static_cast<size_t>(std::ranges::find(hops_, reset.suspect) - hops_.begin());
  return reset.cause == RouteReset::Cause::kStageFailed && stage + 1 < hops_.size() &&
         poison_detector_.handle_failure(reset, stage, result_count_) &&
         !log_.get_quarantines().contains(reset.sequence);
}

void IngressStream::quarantine_chunk(const RouteReset& reset) {
  const Quarantine quarantine{log_.find_chunk(reset.sequence)->header.chunk, reset.message};
  spdlog::warn("quarantining chunk {} of stream {:?}: {:?}", reset.sequence, log_.get_record().info.name,
               reset.message);
  quarantine_writer_ =
      std::make_unique<QuarantineWriter>(get_context().loop, ingress_.get_log(), log_, quarantine, [this] {
        suspects_.clear();
        request_route();
        quarantine_writer_.reset();
      });
}

void IngressStream::await_reset() {
  route_timer_.start_after(kResetReportTimeout * (1 << std::min(failure_count_, 5U)));
}

void IngressStream::add_suspect(ShardId shard) {
  if (shard.is_valid() && std::ranges::count(suspects_, shard) == 0) {
    suspects_.insert(suspects_.begin(), shard);
    suspects_.resize(std::min(suspects_.size(), kMaxSuspectCount));
  }
}

void IngressStream::handle_move_request(ShardId shard) {
  const double byte_rate = admission.byte_rate.get_rate(get_context().loop.get_time());
  if (route_->is_attached() && ingress_.get_selector().has_move_target(shard, byte_rate)) {
    overloaded_hop_ = shard;
    route_->prepare_move();
  }
}

void IngressStream::move_route() {
  route_.reset();
  route_timer_.cancel();
  is_route_lazy_ = false;
  add_suspect(std::exchange(overloaded_hop_, {}));
  ++ingress_.get_counters().move_count;
  open_route();
}

void IngressStream::finish_if_complete() {
  const StreamPosition& position = log_.get_accepted_position();
  if (position.is_closed && result_count_ == position.next_sequence && log_.append_tombstone()) {
    route_timer_.cancel();
    recovery_slot_.release();
    cache_.clear();
    hops_ = {};
    problem_.clear();
    route_.reset();
  }
}

void IngressStream::expect_tap_backlog() {
  tap_catch_up_time_ = get_context().loop.get_time() + kTapCatchUpTime;
}

bool IngressStream::has_caught_up(const StoredChunk& chunk) const {
  const TimePoint now = get_context().loop.get_time();
  const StoredChunk* oldest = log_.find_chunk(result_count_);
  // Until the first result after a reroute, a young chunk waits behind the replay.
  return failure_count_ == 0 && now - chunk.arrival_time <= kCaughtUpAge &&
         (oldest == nullptr || now - oldest->arrival_time <= kCaughtUpLatency);
}

ChunkBegin IngressStream::make_chunk_begin(const StoredChunk& chunk) {
  const uint64_t sequence = chunk.header.chunk.sequence;
  is_recovering_ = is_recovering_ && !has_caught_up(chunk);
  // Links report only the delay of live traffic, so a backlog that keeps growing must become live.
  const ReplicatedLog& log = ingress_.get_log();
  if (is_catch_up_overdue(get_context().loop.get_time()) &&
      (has_caught_up(chunk) || log.get_used_bytes() > log.get_capacity_bytes() / 2)) {
    tap_catch_up_time_.reset();
  }
  ChunkBegin begin{.chunk = chunk.header.chunk, .is_recovery = get_traffic_class() == TrafficClass::kRecovery};
  begin.chunk.is_quarantined = log_.get_quarantines().contains(sequence);
  return begin;
}

TrafficClass IngressStream::get_traffic_class() const {
  // The backlog of a refused stream must not delay the admitted ones.
  const bool is_yielding = admission.refused_byte_rate || tap_catch_up_time_ ||
                           (is_recovering_ && ingress_.get_routing_settings().is_recovery_paced);
  return is_yielding ? TrafficClass::kRecovery : TrafficClass::kLive;
}

bool IngressStream::is_held(uint64_t sequence) const {
  const uint64_t accepted_count = log_.get_accepted_position().next_sequence;
  return poison_detector_.is_held(sequence, result_count_, accepted_count);
}

bool IngressStream::has_old_pipeline() const {
  return log_.get_checkpoint().pipeline_version < get_context().map.get().pipelines.back().version;
}

uint64_t IngressStream::get_backlog_bytes() const {
  const StoredChunk* oldest = log_.find_chunk(result_count_);
  return oldest == nullptr ? 0 : log_.get_appended_position().byte_count - oldest->header.chunk.offset;
}

TimePoint IngressStream::get_stall_start_time() const {
  const StoredChunk* oldest = log_.find_chunk(result_count_);
  return std::min(tap_wait_time_, oldest == nullptr ? result_time_ : std::max(result_time_, oldest->arrival_time));
}

Duration IngressStream::get_stall_time() const {
  if (result_count_ >= log_.get_accepted_position().next_sequence) {
    return {};
  }
  return get_context().loop.get_time() - std::max(result_time_, log_.find_chunk(result_count_)->arrival_time);
}

}  // namespace eagerpipe
