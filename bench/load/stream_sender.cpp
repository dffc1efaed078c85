#include "bench/load/stream_sender.h"

#include <algorithm>

namespace eagerpipe::bench {
namespace {

constexpr Duration kDeliveryPollInterval = 100us;
/// Covers the largest ChunkSchedule and PayloadSource.
constexpr size_t kSourcePrefetchBytes = 320;

}  // namespace

StreamSender::StreamSender(SenderContext& context, TapClient& client, uint32_t stream_index)
    : context_(context),
      client_(client),
      plan_(context.workload.get_streams()[stream_index]),
      record_{stream_index, plan_.name, plan_.class_index, plan_.site, plan_.suspensions},
      schedule_(create_chunk_schedule(context.workload.get_scenario(), plan_)),
      next_chunk_(schedule_->take_chunk()),
      abandon_time_s_(context.workload.get_class(plan_).active_interval_s.value_or(Range{0, kInfinity}).end),
      timer_(context.loop, [this] { on_timer(); }) {
  ++context_.progress.unsettled_stream_count;
}

double StreamSender::get_event_time_s() const {
  if (!has_started_) {
    return plan_.interval_s.begin;
  }
  return next_chunk_ ? next_chunk_->due_s : abandon_time_s_;
}

void StreamSender::prefetch_for_event(size_t depth) const {
  prefetch_for_acceptance(depth);
  if (depth == 0) {
    prefetch_bytes(schedule_.get(), kSourcePrefetchBytes);
    prefetch_object(stream_.get());
  } else if (stream_ != nullptr) {
    stream_->prefetch_for_chunk();
  }
}

void StreamSender::prefetch_for_acceptance(size_t depth) const {
  if (depth == 0) {
    prefetch_object(&plan_);
    prefetch_bytes(record_.chunks.data() + accepted_count_, 2 * sizeof(ChunkRecord));
    prefetch_object(attempts_.data());
    prefetch_bytes(payload_.get(), kSourcePrefetchBytes);
  } else if (payload_ != nullptr) {
    payload_->prefetch_chunk_state();
  }
}

void StreamSender::handle_event(double now_s) {
  if (!std::exchange(has_started_, true)) {
    payload_ = create_payload_source(context_.workload.get_scenario(), plan_);
    stream_ = std::make_unique<TapStream>(client_, context_.workload.get_class(plan_).tenant, plan_.name,
                                          static_cast<TapStreamHandler&>(*this));
  } else if (next_chunk_) {
    add_due_chunk(now_s);
  } else {
    is_abandoned_ = true;
    abandon_time_s_ = kInfinity;
  }
  settle_if_done();
}

void StreamSender::add_due_chunk(double now_s) {
  const ScheduledChunk chunk = *std::exchange(next_chunk_, schedule_->take_chunk());
  record_.chunks.push_back(
      {.due_s = chunk.due_s,
       .byte_count = chunk.byte_count,
       .scheduling_delay_10us = static_cast<uint16_t>(std::min<double>((now_s - chunk.due_s) * 1e5, UINT16_MAX)),
       .is_last = chunk.is_last,
       .is_promoted = chunk.is_promoted});
  due_bytes_ += chunk.byte_count;
  ++get_counts().due_count;
  context_.progress.last_due_s = chunk.due_s;
  if (is_refused_) {
    mark_refused(record_.chunks.back());
  }
  if (stream_ != nullptr) {
    stream_->wake();
  }
}

void StreamSender::on_opening() {
  opening_s_ = context_.read_time_s();
  unread_bytes_ = 0;
}

void StreamSender::on_opened(const StreamOpened& opened) {
  if (opened.generation != 0 || opened.position.next_sequence != 0) {
    throw FormatError("ingress reports chunks of a stream that is new");
  }
}

bool StreamSender::may_start_chunk(uint64_t sequence) {
  // An abandoned chunk that was sent in full is still owed an answer.
  if (sequence >= record_.chunks.size() || (is_abandoned_ && !record_.chunks[sequence].is_awaiting_reply)) {
    return false;
  }
  const auto& limit = context_.workload.get_scenario().taps.max_undelivered_chunks;
  if (limit && sequence >= context_.deliveries[record_.index] + *limit) {
    timer_.start_after(kDeliveryPollInterval);
    return false;
  }
  return true;
}

std::optional<TapChunk> StreamSender::start_chunk(uint64_t sequence) {
  opening_s_.reset();
  is_refused_ = false;
  if (is_abandoned_) {
    timer_.start_after(1ms);
  }
  if (!may_start_chunk(sequence)) {
    return std::nullopt;
  }
  const ChunkRecord& chunk = record_.chunks[sequence];
  if (sequence - accepted_count_ == attempts_.size()) {
    attempts_.push_back({std::exchange(started_bytes_, started_bytes_ + chunk.byte_count)});
  }
  Attempt& attempt = attempts_.at(sequence - accepted_count_);
  attempt.start_s = context_.read_time_s();
  unread_bytes_ = chunk.byte_count;
  held_bytes_ = 0;
  for (const Suspension& suspension : plan_.suspensions) {
    const Fault& fault = context_.workload.get_scenario().faults[suspension.fault_index];
    if (suspension.sequence == sequence && attempt.start_s < fault.interval_s.end) {
      held_bytes_ = std::max<uint32_t>(1, chunk.byte_count * (1 - fault.sent_fraction));
      hold_end_s_ = fault.interval_s.end;
    }
  }
  const ChunkInfo info{
      .sequence = sequence, .offset = attempt.offset, .byte_count = chunk.byte_count, .is_last = chunk.is_last};
  payload_->start_chunk(info, chunk.due_s);
  return TapChunk{{.chunk = info}, get_pacing_bytes_per_s(sequence, attempt.start_s)};
}

double StreamSender::get_pacing_bytes_per_s(uint64_t sequence, double now_s) const {
  const auto& factor = context_.workload.get_scenario().taps.max_catch_up_factor;
  const double due_s = record_.chunks[sequence].due_s;
  // The rest of a capture has no rate to catch up with.
  const bool is_capture_rest = plan_.capture != nullptr && due_s >= plan_.interval_s.end;
  if (!factor || sequence != following_sequence_ || last_sent_s_ <= due_s || is_capture_rest) {
    return 0;
  }
  double promotion_bytes_per_s = 0;
  for (const PromotionPeriod& promotion : plan_.promotions) {
    if (promotion.interval_s.begin <= now_s && record_.chunks[sequence - 1].due_s < promotion.interval_s.end) {
      promotion_bytes_per_s = std::max(promotion_bytes_per_s, promotion.bytes_per_s);
    }
  }
  return *factor * (plan_.bytes_per_s + promotion_bytes_per_s);
}

size_t StreamSender::read_chunk(MutableByteView destination) {
  if (held_bytes_ > 0 && context_.read_time_s() < hold_end_s_) {
    destination = destination.first(std::min<size_t>(destination.size(), unread_bytes_ - held_bytes_));
    timer_.start_at(context_.clock.to_time_point(hold_end_s_));
  }
  payload_->read(destination);
  unread_bytes_ -= destination.size();
  return destination.size();
}

void StreamSender::on_chunk_sent(uint64_t sequence) {
  record_.chunks[sequence].is_awaiting_reply = sequence >= accepted_count_;
  following_sequence_ = sequence + 1;
  last_sent_s_ = context_.read_time_s();
}

void StreamSender::on_accepted(uint64_t next_sequence) {
  const double now_s = context_.read_time_s();
  attempts_.erase(attempts_.begin(), attempts_.begin() + (next_sequence - accepted_count_));
  payload_->release_chunks(next_sequence);
  get_counts().accepted_count += next_sequence - accepted_count_;
  for (; accepted_count_ < next_sequence; ++accepted_count_) {
    record_.chunks[accepted_count_].accepted_s = now_s;
    record_.chunks[accepted_count_].is_awaiting_reply = false;
  }
  settle_if_done();
}

void StreamSender::on_busy(const Busy& busy) {
  const double now_s = context_.read_time_s();
  const uint64_t first_sequence = opening_s_ ? accepted_count_ : busy.sequence;
  if (opening_s_) {
    record_.busy_replies.push_back({static_cast<uint32_t>(first_sequence), *opening_s_, now_s - *opening_s_});
  } else if (first_sequence - accepted_count_ < attempts_.size()) {
    record_.busy_replies.push_back({static_cast<uint32_t>(first_sequence), record_.chunks[first_sequence].due_s,
                                    now_s - attempts_[first_sequence - accepted_count_].start_s});
  }
  for (uint64_t sequence = first_sequence; sequence < record_.chunks.size(); ++sequence) {
    mark_refused(record_.chunks[sequence]);
    record_.chunks[sequence].is_awaiting_reply &= opening_s_.has_value();
  }
  is_refused_ = true;
  unread_bytes_ = 0;
  timer_.start_after(0s);
}

void StreamSender::mark_refused(ChunkRecord& chunk) {
  get_counts().refused_count += chunk.is_refused ? 0 : 1;
  chunk.is_refused = true;
}

void StreamSender::on_refused(const StreamRefused& refusal) {
  record_.error = refusal.message;
  stream_.reset();
  settle_if_done();
}

void StreamSender::on_timer() {
  settle_if_done();
  if (stream_ != nullptr && (!is_abandoned_ || unread_bytes_ > 0)) {
    stream_->wake();
  }
}

void StreamSender::settle_if_done() {
  if (next_chunk_) {
    return;
  }
  const bool is_all_accepted = accepted_count_ == record_.chunks.size();
  if (is_all_accepted ? plan_.is_closed_at_end || is_abandoned_
                      : is_abandoned_ && unread_bytes_ == 0 && !record_.chunks[accepted_count_].is_awaiting_reply) {
    stream_.reset();
    payload_.reset();
  }
  if ((is_all_accepted || stream_ == nullptr) && !std::exchange(is_settled_, true)) {
    --context_.progress.unsettled_stream_count;
  }
}

StreamRecord StreamSender::take_record() {
  if (stream_ != nullptr && accepted_count_ < record_.chunks.size()) {
    record_.error = stream_->get_wait_reason();
  }
  return std::move(record_);
}

}  // namespace eagerpipe::bench
