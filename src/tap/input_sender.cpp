#include "tap/input_sender.h"

#include <algorithm>
#include <utility>

#include <fmt/format.h>

#include "client/stream_checksum.h"

namespace eagerpipe {
namespace {

constexpr size_t kMaxBufferedBytes = 1U << 30;
constexpr size_t kMaxBufferedBytesPerStream = 32U << 20;
constexpr size_t kMaxReadBytesPerIteration = 2U << 20;
/// What a turn costs besides its bytes.
constexpr size_t kTurnOverheadBytes = 16U << 10;
/// A stream reads ahead of its sending by this many chunks, or by one if its pending bytes exceed the threshold.
constexpr uint64_t kMaxReadAheadCount = 64;
constexpr size_t kReadAheadThresholdBytes = 256U << 10;

ExitCode get_exit_code(StreamRefused::Cause cause) {
  switch (cause) {
    case StreamRefused::Cause::kInvalidRequest:
      return ExitCode::kBadInput;
    case StreamRefused::Cause::kAccessDenied:
      return ExitCode::kAccessDenied;
    case StreamRefused::Cause::kDataLost:
      return ExitCode::kUnavailable;
    default:
      return ExitCode::kFailure;
  }
}

}  // namespace

void ReadScheduler::run_turns() {
  for (size_t read_bytes = 0; !queue_.empty() && buffered_bytes_ < kMaxBufferedBytes;) {
    if (read_bytes >= kMaxReadBytesPerIteration) {
      task_.schedule();
      return;
    }
    InputSender* const sender = queue_.front();
    queue_.pop_front();
    sender->is_queued_ = false;
    read_bytes += sender->run_turn() + kTurnOverheadBytes;
  }
}

InputSender::InputSender(TapClient& client, ReadScheduler& scheduler, ChunkSource& source, const StreamInfo& stream,
                         double max_bytes_per_s, EndHandler handle_end)
    : scheduler_(scheduler),
      source_(source),
      name_(stream.name),
      max_bytes_per_s_(max_bytes_per_s),
      handle_end_(std::move(handle_end)) {
  stream_.emplace(client, stream.tenant, stream.name, static_cast<TapStreamHandler&>(*this));
}

InputSender::~InputSender() {
  if (is_queued_) {
    std::erase(scheduler_.queue_, this);
  }
}

void InputSender::request_turn() {
  const uint64_t read_ahead_count = position_.next_sequence - unstarted_sequence_;
  const bool is_buffer_low = pending_bytes_ < kMaxBufferedBytesPerStream &&
                             read_ahead_count < (pending_bytes_ < kReadAheadThresholdBytes ? kMaxReadAheadCount : 1);
  const bool needs_chunk =
      state_ == State::kVerifying || (state_ == State::kSending && !position_.is_closed && is_buffer_low);
  if (needs_chunk && !std::exchange(is_queued_, true)) {
    scheduler_.queue_.push_back(this);
    scheduler_.task_.schedule();
  }
}

std::string InputSender::describe_wait() const {
  if (state_ == State::kEnded || (state_ != State::kOpening && pending_.empty())) {
    return {};
  }
  const std::string& reason = stream_->get_wait_reason();
  return fmt::format("stream {:?}: {}", name_, reason.empty() ? "ingress has not replied yet" : reason);
}

size_t InputSender::run_turn() {
  if (state_ != State::kVerifying && state_ != State::kSending) {
    return 0;
  }
  try {
    std::optional<InputChunk> chunk = source_.read_chunk();
    if (!chunk) {
      handle_empty_source();
      return 0;
    }
    const size_t byte_count = chunk->bytes.size();
    state_ == State::kVerifying ? verify_chunk(std::move(*chunk)) : enqueue_chunk(std::move(*chunk));
    request_turn();
    return byte_count;
  } catch (const Error& error) {
    end(error);
    return 0;
  }
}

void InputSender::handle_empty_source() {
  if (source_.is_exhausted()) {
    // A run that is shorter than the generation, and starts like it, was being verified when its process ended.
    if (state_ == State::kVerifying && !verifier_->has_matched() && !verifier_->has_equal_head()) {
      start_next_generation();
    } else if (pending_.empty()) {
      end();
    }
  } else if (state_ == State::kVerifying && source_.is_full()) {
    source_.release(verified_id_);
    has_released_unverified_ = true;
  }
}

void InputSender::verify_chunk(InputChunk chunk) {
  using Verdict = PrefixVerifier::Verdict;
  scheduler_.counters.activity_count += chunk.bytes.size();
  const Verdict verdict = verifier_->add_chunk(chunk);
  // A repetition does not pause within its head, and a quiet interface must not delay its stream.
  const bool is_quiet_start =
      chunk.time_ns != 0 && !source_.is_recovered() && !verifier_->has_equal_head() && !verifier_->has_matched();
  if (verdict == Verdict::kDifferent || is_quiet_start) {
    start_next_generation();
  } else if (verdict == Verdict::kComplete) {
    end();
  } else if (verdict == Verdict::kUndecided) {
    verified_id_ = chunk.id;
  } else {
    state_ = State::kSending;
    if (!chunk.bytes.empty() || chunk.is_last || chunk.dropped_packet_count > 0) {
      enqueue_chunk(std::move(chunk));
    }
  }
}

void InputSender::start_next_generation() {
  if (source_.is_recovered() && verifier_->has_matched()) {
    // Ingress closed the generation while no tap was running. The new one gets only the rest.
    source_.release(verified_id_);
  } else if (has_released_unverified_) {
    throw Error(ExitCode::kBadInput,
                fmt::format("stream {:?}: the input starts like the latest generation and then differs, but its start "
                            "exceeded --spool-bytes and is gone; send it as a file or under another name",
                            name_));
  }
  source_.rewind();
  state_ = State::kOpening;
  stream_->open_next_generation();
}

void InputSender::enqueue_chunk(InputChunk chunk) {
  if (position_.byte_count == 0 && chunk.offset > 0 && !chunk.preamble.empty()) {
    enqueue_chunk({.bytes = std::move(chunk.preamble)});
  }
  const ChunkInfo info{.sequence = position_.next_sequence,
                       .offset = position_.byte_count,
                       .byte_count = static_cast<uint32_t>(chunk.bytes.size()),
                       .dropped_packet_count = chunk.dropped_packet_count,
                       .time_ns = chunk.time_ns,
                       .is_last = chunk.is_last};
  position_ = {.next_sequence = info.sequence + 1,
               .byte_count = info.offset + info.byte_count,
               .stream_checksum = extend_stream_checksum(position_.stream_checksum, info.offset, chunk.bytes),
               .is_closed = info.is_last};
  pending_bytes_ += info.byte_count;
  scheduler_.buffered_bytes_ += info.byte_count;
  pending_.push_back({{info, position_.stream_checksum}, std::move(chunk.bytes), chunk.id});
  stream_->wake();
}

void InputSender::on_opened(const StreamOpened& opened) {
  ++scheduler_.counters.activity_count;
  position_ = opened.position;
  unstarted_sequence_ = position_.next_sequence;
  state_ = position_.next_sequence == 0 ? State::kSending : State::kVerifying;
  verifier_.emplace(position_);
  verified_id_ = 0;
  request_turn();
}

std::optional<TapChunk> InputSender::start_chunk(uint64_t sequence) {
  if (sequence >= position_.next_sequence) {
    return std::nullopt;
  }
  const PendingChunk& chunk = pending_[sequence - pending_.front().header.chunk.sequence];
  unread_ = chunk.bytes;
  unstarted_sequence_ = std::max(unstarted_sequence_, sequence + 1);
  request_turn();
  return TapChunk{chunk.header, max_bytes_per_s_};
}

size_t InputSender::read_chunk(MutableByteView destination) {
  std::copy_n(unread_.data(), destination.size(), destination.data());
  unread_ = unread_.subspan(destination.size());
  // Only a paced chunk can take long; otherwise resends would hide a stall.
  scheduler_.counters.activity_count += max_bytes_per_s_ > 0 && stream_->get_wait_reason().empty() ? 1 : 0;
  return destination.size();
}

void InputSender::on_accepted(uint64_t next_sequence) {
  ++scheduler_.counters.activity_count;
  for (; !pending_.empty() && pending_.front().header.chunk.sequence < next_sequence; pending_.pop_front()) {
    scheduler_.counters.accepted_bytes += pending_.front().bytes.size();
    release_memory(pending_.front().bytes.size());
    source_.release(pending_.front().source_id);
  }
  pending_.empty() && position_.is_closed ? end() : request_turn();
}

void InputSender::on_busy(const Busy& /*busy*/) {
  ++scheduler_.counters.busy_reply_count;
}

void InputSender::on_refused(const StreamRefused& refusal) {
  end(Error(get_exit_code(refusal.cause), fmt::format("stream {:?}: {}", name_, refusal.message)));
}

void InputSender::release_memory(size_t byte_count) {
  pending_bytes_ -= byte_count;
  scheduler_.buffered_bytes_ -= byte_count;
  scheduler_.task_.schedule();
}

void InputSender::end(const std::optional<Error>& failure) {
  state_ = State::kEnded;
  stream_.reset();
  pending_.clear();
  release_memory(pending_bytes_);
  handle_end_(failure);
}

}  // namespace eagerpipe
