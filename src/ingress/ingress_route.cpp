#include "ingress/ingress_route.h"

#include <algorithm>

#include "base/prefetch.h"
#include "ingress/ingress.h"
#include "pipeline/capture_stage.h"
#include "routing/store_and_forward.h"
#include "storage/log_space.h"

namespace eagerpipe {
namespace {

/// Of the log's capacity. The space above it is for the chunks that let streams finish.
constexpr uint64_t kMaxComparisonUsePercent = 110;
/// Less input is quick to replay.
constexpr uint64_t kLargeInputBytes = 1U << 20;
/// A fast stream has the input of about this time beyond a checkpoint that has just been stored.
constexpr Duration kShortReplayTime = 200ms;
/// A checkpoint that is this many times smaller than its input takes hardly any bandwidth, so it does not wait for the
/// replay budget. It shortens the replay and the backfill of a partition move.
constexpr uint64_t kNegligibleStateRatio = 100;
constexpr Duration kMaxNegligibleInterval = 1500ms;
/// A log that takes this long to age a stream's input can wait for a batch of barriers. At a high rate, most
/// checkpoints are due for that reason, and each would otherwise cost several TCP messages per stage.
constexpr Duration kMinBatchedBarrierAge = 1s;
constexpr double kMaxDeferrableByteRate = 2e6;
/// The replay budget may ask for no more. A stream whose state is that large is bounded by stage time instead.
constexpr uint64_t kInputPerCheckpointByte = 10;
/// A stage works for this many times the duration of a checkpoint before the next is due, within limits that hold
/// whatever the size of the state (P3). The lower one is for the replay after a planned change of a primary.
constexpr int kStageTimePerCheckpointTime = 3;
constexpr Duration kMinReplayStageTime = 300ms;
constexpr Duration kMaxReplayStageTime = 2500ms;

bool needs_bytes(const ChunkBegin& begin, const ClusterMap& map) {
  if (!begin.chunk.is_quarantined) {
    return true;
  }
  const std::optional<size_t> stage = find_capture_stage(map.pipelines.back());
  return stage && !begin.bypass.includes_stage(*stage);
}

}  // namespace

IngressRoute::IngressRoute(IngressStream& stream, ShardId first_hop, Link& link, const RouteOpen& open)
    : stream_(stream),
      controller_(stream.get_routes()),
      epoch_(open.epoch),
      first_hop_(first_hop),
      stage_count_(open.hops.size()),
      output_(open_route_channel(stream.get_context(), link, open.stream_id, *this)),
      section_bytes_(stream.get_log().get_checkpoint().byte_count),
      next_sequence_(stream.get_log().get_checkpoint().position.next_sequence),
      barrier_time_(stream.get_context().loop.get_time()),
      progress_time_(barrier_time_) {
  output_->send(open);
}

PartitionId IngressRoute::get_partition() const {
  return stream_.get_log().get_partition();
}

void IngressRoute::attach(std::unique_ptr<ChannelReceiver> feedback) {
  feedback_ = std::move(feedback);
  feedback_->set_handler(*this);
  record_progress();
  const RestoreBegin begin = stream_.make_restore_begin();
  output_->set_share(begin.share);
  output_->send(begin);
  send_accept_mark();
  send_sections();
}

void IngressRoute::send_accept_mark() {
  const uint64_t accepted_count = stream_.get_log().get_accepted_position().next_sequence;
  if (feedback_ != nullptr && accepted_count > marked_count_) {
    marked_count_ = accepted_count;
    feedback_->reply(AcceptMark{accepted_count});
  }
}

void IngressRoute::send_sections() {
  is_out_of_credit_ = false;
  while (feedback_ != nullptr && read_ == nullptr && (section_ == kDataType ? begin_section() : send_section_data())) {
  }
}

bool IngressRoute::begin_section() {
  const StreamLog& log = stream_.get_log();
  const bool has_barrier = review_checkpoint();
  is_after_chunk_ = false;
  // A full sink needs the space of the compared results for a new one, so their checkpoint must come first.
  const bool is_held = stream_.is_held(next_sequence_) || (barrier_ && is_at_end_of_comparison());
  const StoredChunk* chunk = is_moving() || is_held ? nullptr : log.find_chunk(next_sequence_);
  if (!has_barrier && chunk == nullptr) {
    return false;
  }
  if (output_->get_writable_bytes() == 0) {
    is_out_of_credit_ = true;
    return false;
  }
  if (has_barrier) {
    send_barrier();
    return true;
  }
  const ChunkBegin begin = stream_.make_chunk_begin(*chunk);
  output_->set_share(begin.share);
  section_ = ChunkBegin::kType;
  section_bytes_ = needs_bytes(begin, stream_.get_context().map.get()) ? begin.chunk.byte_count : 0;
  sent_bytes_ = 0;
  const bool is_small = WholeChunk::kHeaderBytes + section_bytes_ <= kMaxChannelMessageBytes;
  const Slice bytes =
      is_small && section_bytes_ > 0 ? stream_.get_cache().take(begin.chunk.offset, section_bytes_) : Slice();
  if (bytes.size() == section_bytes_) {
    output_->send(WholeChunk{begin}, bytes);
    record_sent_bytes(bytes.size());
    end_section();
    return true;
  }
  output_->send(begin);
  if (!bytes.empty()) {
    send_data(bytes);
  }
  return true;
}

bool IngressRoute::shorten_replay() {
  const uint64_t checkpoint_bytes = stream_.get_log().get_checkpoint().byte_count;
  const auto recent_bytes = static_cast<uint64_t>(stream_.get_byte_rate() * to_seconds(kShortReplayTime));
  if (stream_.get_replay_bytes() - checkpoint_bytes <= std::max({kLargeInputBytes, checkpoint_bytes, recent_bytes})) {
    return true;
  }
  if (!barrier_) {
    stream_.get_ingress().add_to_barrier_batch(*this);
  }
  return false;
}

void IngressRoute::send_batched_barrier() {
  is_barrier_due_ = true;
  send_sections();
}

void IngressRoute::send_barrier() {
  const bool is_periodic = std::exchange(is_barrier_due_, false);
  WaitListHook<BarrierBatchTag>::unlink();
  const StreamLog& log = stream_.get_log();
  const StoredChunk* previous = log.find_chunk(next_sequence_ - 1);
  const StreamPosition position = previous != nullptr ? previous->get_end_position() : log.get_checkpoint().position;
  const TimePoint now = stream_.get_context().loop.get_time();
  barrier_ = std::make_unique<PendingBarrier>(
      Checkpoint{position, log.get_pipeline_version()}, is_at_end_of_comparison(),
      CheckpointAssembler(stream_.get_context().pool, stream_.get_ingress().get_log(), log.get_partition(),
                          controller_.get_hops().size(), *this),
      SnapshotWatchdog(barrier_duration_ > 0s ? barrier_duration_ : restore_duration_, now));
  has_ended_comparison_ |= barrier_->ends_comparison;
  barrier_->interval = {now - std::exchange(barrier_time_, now),
                        position.byte_count - log.get_checkpoint().position.byte_count};
  barrier_sequence_ = next_sequence_;
  stage_times_.clear();
  replay_time_ = {};
  barrier_offset_ = position.byte_count;
  // A new pipeline version starts at a checkpoint beyond which the sink has no result (I9).
  if (!is_moving() && controller_.needs_new_route() && next_sequence_ >= stream_.get_result_count()) {
    controller_.begin_move();
  }
  // A move of a fast stream should not find a slow checkpoint in progress.
  const bool is_slow_stream = static_cast<double>(barrier_->interval.input_bytes) <
                              kMaxDeferrableByteRate * to_seconds(barrier_->interval.duration);
  output_->send(Barrier{.is_deferrable = is_periodic && is_slow_stream && !is_moving()});
}

void IngressRoute::end_section() {
  if (const StreamLog& log = stream_.get_log(); section_ == ChunkBegin::kType) {
    stream_.get_context().tracer->sample_chunk(log.get_id(), log.find_chunk(next_sequence_)->header.chunk,
                                               WaitQueue::kRoute, stream_.get_context().loop.get_time());
  } else {
    restore_duration_ = stream_.get_context().loop.get_time() - barrier_time_;
  }
  next_sequence_ = get_begun_count();
  is_after_chunk_ = true;
  section_ = kDataType;
}

bool IngressRoute::send_section_data() {
  if (sent_bytes_ == section_bytes_) {
    output_->send(SectionEnd{});
    end_section();
    return true;
  }
  const size_t max_size = std::min<uint64_t>(output_->get_writable_bytes(), section_bytes_ - sent_bytes_);
  if (max_size == 0) {
    is_out_of_credit_ = true;
    return false;
  }
  const StreamLog& log = stream_.get_log();
  EntryIndex index = log.get_checkpoint().index;
  if (section_ == ChunkBegin::kType) {
    const StoredChunk& chunk = *log.find_chunk(next_sequence_);
    if (const Slice bytes = stream_.get_cache().take(chunk.header.chunk.offset + sent_bytes_, max_size);
        !bytes.empty()) {
      send_data(bytes);
      return true;
    }
    index = chunk.index;
  }
  if (index != 0) {
    const size_t read_size = std::min(max_size, BufferPool::kMaxBufferBytes);
    output_->set_reserved_bytes(read_size);
    read_ = stream_.get_ingress().get_log().read(
        log.get_partition(), index, sent_bytes_, read_size, [this](const Slice& bytes) {
          output_->set_reserved_bytes(0);
          if (bytes.empty()) {
            controller_.handle_reset({.message = "the ingress log cannot be read"});
            return;
          }
          send_data(bytes);
          read_.reset();
          send_sections();
        });
  }
  return false;
}

void IngressRoute::send_data(const Slice& bytes) {
  output_->send_data(bytes);
  record_sent_bytes(bytes.size());
}

void IngressRoute::record_sent_bytes(size_t byte_count) {
  sent_bytes_ += byte_count;
  // Sending later chunks proves nothing about the oldest one that lacks a result.
  if (next_sequence_ <= stream_.get_result_count()) {
    record_progress();
  }
}

bool IngressRoute::is_moving() const {
  return controller_.get_state() == RouteState::kMoving;
}

bool IngressRoute::is_at_end_of_comparison() const {
  return controller_.needs_comparison() && next_sequence_ == stream_.get_result_count();
}

bool IngressRoute::review_checkpoint() {
  const StreamLog& stream_log = stream_.get_log();
  const Checkpoint& checkpoint = stream_log.get_checkpoint();
  if (barrier_) {
    return false;
  }
  if (next_sequence_ == checkpoint.position.next_sequence) {
    // The sink adds the events of the next result's stored pieces.
    return is_at_end_of_comparison() && !has_ended_comparison_ && controller_.has_partial_result() &&
           !stream_log.get_record().is_aborted && controller_.get_poison_detector().permits_barrier(next_sequence_);
  }
  const StreamPosition position = stream_log.find_chunk(next_sequence_ - 1)->get_end_position();
  if (position.is_closed || is_moving()) {
    return !position.is_closed && !(controller_.is_suspended() && has_completed_barrier());
  }
  // A checkpoint would hold log space until the sink takes the results before it.
  if (controller_.is_waiting_for_sink() || !controller_.get_poison_detector().permits_barrier(next_sequence_)) {
    return false;
  }
  // Without new input, a discarded checkpoint would be the same again, and would only take the log's bandwidth.
  if (next_sequence_ == barrier_sequence_ && !is_worth_storing(barrier_bytes_, position)) {
    return false;
  }
  const ReplicatedLog& log = stream_.get_ingress().get_log();
  const uint64_t input_bytes = position.byte_count - checkpoint.position.byte_count;
  const Duration age = stream_.get_context().loop.get_time() - barrier_time_;
  // If the log had no space for the previous checkpoint, the next one waits like any other.
  const bool was_refused = barrier_sequence_ > checkpoint.position.next_sequence;
  const bool ends_comparison = controller_.needs_comparison() && next_sequence_ >= stream_.get_result_count();
  if (((input_bytes >= log.get_capacity_bytes() / 8 || ends_comparison) && !was_refused) || age >= 30s ||
      replay_time_ >= (was_refused ? kMaxReplayStageTime
                                   : std::clamp(kStageTimePerCheckpointTime * barrier_duration_, kMinReplayStageTime,
                                                kMaxReplayStageTime))) {
    return true;
  }
  const uint64_t expected_bytes = was_refused ? barrier_bytes_ : checkpoint.byte_count;
  // A backlog enters the route at once. Without barriers in it, another reroute would replay all of it.
  const bool is_in_backlog = stream_.is_recovering() && next_sequence_ >= stream_.get_result_count();
  const bool has_enough_input = input_bytes >= kInputPerCheckpointByte * expected_bytes;
  if (is_barrier_due_ || (has_enough_input && is_in_backlog) || (age >= 1s && controller_.needs_new_route())) {
    return true;
  }
  if (has_enough_input && is_interval_over({age, input_bytes, expected_bytes})) {
    stream_.get_ingress().add_to_barrier_batch(*this);
  }
  const uint64_t log_age_bytes =
      log.get_written_bytes() - stream_log.find_chunk(checkpoint.position.next_sequence)->log_position;
  const uint64_t max_log_age_bytes = log.get_wrap_bytes() / 10 * (is_after_chunk_ ? 4 : 7);
  // A checkpoint after every chunk would take most of a full log's bandwidth.
  const uint64_t new_input_bytes = position.byte_count - std::max(barrier_offset_, checkpoint.position.byte_count);
  if (age < (new_input_bytes > expected_bytes / 2 ? 100ms : 3s)) {
    return false;
  }
  if (log_age_bytes > max_log_age_bytes) {
    if (age < kMinBatchedBarrierAge) {
      return true;
    }
    stream_.get_ingress().add_to_barrier_batch(*this);
  }
  return !log.has_space(get_partition(), get_state_reserve_bytes(log));
}

bool IngressRoute::is_interval_over(ReplayBudget::Interval interval) const {
  // A checkpoint directly after a chunk leaves nothing to replay until the next, so it is worth waiting for.
  const int divisor = is_after_chunk_ ? 1 : 2;
  if (interval.input_bytes >= kNegligibleStateRatio * interval.checkpoint_bytes &&
      (interval.input_bytes >= kLargeInputBytes || interval.duration >= kMaxNegligibleInterval * divisor)) {
    return true;
  }
  interval.duration /= divisor;
  interval.input_bytes /= divisor;
  return stream_.get_ingress().get_replay_budget().is_checkpoint_due(interval);
}

void IngressRoute::prefetch_for_input(size_t depth) const {
  if (depth == 0) {
    prefetch_object(&stream_);
  } else {
    stream_.prefetch_for_progress(depth - 1);
  }
}

void IngressRoute::read_feedback() {
  try {
    while (const ChannelItem* item = feedback_->peek()) {
      handle_feedback(*item);
      record_progress();
      feedback_->consume(item->bytes.size());
    }
    if (barrier_) {
      advance_checkpoint();
    }
  } catch (const FormatError& error) {
    // The caller may be a timer and not the transport, which would close the link.
    controller_.handle_reset({.message = error.what()});
    return;
  }
  controller_.advance();
}

void IngressRoute::handle_feedback(const ChannelItem& item) {
  if (item.type == RouteProgress::kType) {
    controller_.handle_progress(decode<RouteProgress>(item.bytes.get_bytes()));
  } else if (item.type == SnapshotOffer::kType && barrier_) {
    barrier_->assembler.add_part({.hop_index = decode<SnapshotOffer>(item.bytes.get_bytes()).hop_index}, {}, nullptr);
  } else {
    throw FormatError("feedback item of type " + std::to_string(item.type) + " is out of order");
  }
}

void IngressRoute::add_snapshot(const SnapshotOffer& offer, const Slice& payload,
                                std::unique_ptr<ChannelReceiver>&& channel) {
  if (!barrier_ || offer.epoch != epoch_) {
    return;
  }
  barrier_->arrival_time = barrier_->arrival_time.value_or(stream_.get_context().loop.get_time());
  barrier_->assembler.add_part(offer, payload, std::move(channel));
  on_snapshot_input();
}

void IngressRoute::on_snapshot_input() {
  record_progress();
  read_feedback();
}

void IngressRoute::advance_checkpoint() {
  CheckpointAssembler& assembler = barrier_->assembler;
  const StreamPosition& position = barrier_->checkpoint.position;
  const bool has_results = position.next_sequence <= stream_.get_result_count();
  // The checkpoint would hold log space until the sink takes the results before it.
  if (controller_.is_waiting_for_sink() && !has_results) {
    assembler.discard();
  }
  const bool was_complete = assembler.is_complete();
  if (!assembler.write_parts([&](uint64_t byte_count) { return is_worth_storing(byte_count, position); })) {
    stream_.get_ingress().retry_when_writable(*this);
  }
  if (!was_complete && barrier_->arrival_time) {
    barrier_duration_ = stream_.get_context().loop.get_time() - *barrier_->arrival_time;
  }
  if (assembler.is_complete() && has_results) {
    log_checkpoint();
  }
}

bool IngressRoute::is_worth_storing(uint64_t checkpoint_bytes, const StreamPosition& position) const {
  const Checkpoint& previous = stream_.get_log().get_checkpoint();
  const uint64_t input_bytes = position.byte_count - previous.position.byte_count;
  const ReplicatedLog& log = stream_.get_ingress().get_log();
  // The sink deletes the results that it has compared, so only a checkpoint keeps a later replay exact (I9).
  if (controller_.needs_comparison() && !log.get_usage(get_partition()).exceeds_percent(kMaxComparisonUsePercent)) {
    return true;
  }
  // The entries of very small chunks take far more space than their input.
  const uint64_t entry_bytes =
      (position.next_sequence - previous.position.next_sequence) * (kEntryChargeBytes + sizeof(ChunkHeader));
  // A move needs its checkpoint, however little it frees.
  return checkpoint_bytes <= previous.byte_count + entry_bytes + (is_moving() ? input_bytes : input_bytes / 2) ||
         log.has_space(get_partition(), log.get_capacity_bytes() / 2);
}

void IngressRoute::log_checkpoint() {
  Checkpoint& checkpoint = barrier_->checkpoint;
  controller_.handle_complete_barrier();
  barrier_bytes_ = checkpoint.byte_count = barrier_->assembler.get_byte_count();
  barrier_->interval.checkpoint_bytes = checkpoint.byte_count;
  stream_.get_ingress().get_replay_budget().record_checkpoint(barrier_->interval,
                                                              stream_.get_context().loop.get_time());
  if (EntryWriter* writer = barrier_->assembler.get_writer(); writer == nullptr) {
    controller_.handle_discarded_checkpoint();
  } else {
    const double byte_rate = stream_.get_byte_rate();
    stream_.get_log().append_checkpoint(*writer, checkpoint, {.byte_rate = byte_rate});
    has_stored_comparison_ = barrier_->ends_comparison;
    stream_.update_tenant_usage();
    ++stream_.get_ingress().get_counters().checkpoint_count;
    stream_.get_ingress().get_counters().checkpoint_bytes += checkpoint.byte_count;
  }
  barrier_.reset();
}

void IngressRoute::record_progress() {
  progress_time_ = stream_.get_context().loop.get_time();
}

void IngressRoute::handle_stage_progress(const StageProgress& progress) {
  // Work on later chunks proves nothing about the oldest one that lacks a result.
  if (progress.sequence <= stream_.get_result_count()) {
    record_progress();
  }
  if (progress.has_slow_call) {
    controller_.record_slow_call();
  }
  if (progress.sequence >= barrier_sequence_) {
    stage_times_.resize(std::max<size_t>(stage_times_.size(), progress.stage_index + 1));
    stage_times_[progress.stage_index] += from_seconds(progress.chunk_time_s);
    replay_time_ = std::ranges::max(stage_times_);
    send_sections();
  }
}

Duration IngressRoute::get_stall_time() {
  const uint64_t accepted_count = stream_.get_log().get_accepted_position().next_sequence;
  const bool awaits_result = stream_.get_result_count() < std::min(next_sequence_, accepted_count);
  const bool awaits_checkpoint = barrier_ && !barrier_->assembler.is_complete();
  // A route that waits for this shard's log is not at fault.
  if (WaitListHook<>::is_linked() ||
      !(feedback_ == nullptr || awaits_result || awaits_checkpoint || is_out_of_credit_)) {
    record_progress();
  }
  return stream_.get_context().loop.get_time() - progress_time_;
}

std::optional<ShardId> IngressRoute::find_late_hop() {
  if (!barrier_) {
    return std::nullopt;
  }
  const CheckpointAssembler::MissingPart part = barrier_->assembler.find_missing_part();
  // Until the sink has the earlier results, the barrier may wait behind them. An isolated snapshot call can be slow.
  const bool is_due = part.hop_index + 1 < controller_.get_hops().size() && !WaitListHook<>::is_linked() &&
                      barrier_->checkpoint.position.next_sequence <= stream_.get_result_count() &&
                      stream_.get_log().get_record().isolated_stages == 0;
  return barrier_->watchdog.is_part_late(part, is_due, stream_.get_context().loop.get_time())
             ? std::optional(controller_.get_hops()[part.hop_index])
             : std::nullopt;
}

void IngressRoute::on_reply(MessageType type, ByteView body) {
  if (type == MoveRequest::kType) {
    controller_.handle_move_request(decode<MoveRequest>(body));
  } else if (type == StageLoaded::kType) {
    if (const uint32_t version = decode<StageLoaded>(body).pipeline_version; version >= loaded_version_) {
      loaded_stage_count_ = std::exchange(loaded_version_, version) == version ? loaded_stage_count_ + 1 : 1;
    }
  } else if (type == LaneEnd::kType) {
    stream_.handle_lane_end(decode<LaneEnd>(body));
  } else if (type == StageProgress::kType) {
    handle_stage_progress(decode<StageProgress>(body));
  } else {
    const auto reset = decode<RouteReset>(body);
    if (static_cast<size_t>(reset.cause) >= RouteReset::kCauseNames.size()) {
      throw FormatError("a route reset has an unknown cause");
    }
    controller_.handle_reset(reset);
  }
}

void IngressRoute::on_sender_closed(bool is_link_lost) {
  controller_.handle_reset(is_link_lost ? make_hop_lost_reset(stream_.get_context().map.get(), first_hop_)
                                        : RouteReset{.message = "a hop closed the route"});
}

void IngressRoute::on_receiver_closed(bool /*is_link_lost*/) {
  feedback_.reset();
  barrier_.reset();
  read_.reset();
  output_->set_reserved_bytes(0);
  WaitListHook<>::unlink();
  controller_.await_reset();
}

}  // namespace eagerpipe
