#include "tap/input_sender.h"

#include <algorithm>
#include <utility>

#include <fmt/format.h>

#include "client/stream_checksum.h"
#include "tap/reporter.h"

namespace eagerpipe {
namespace {

using Verdict = PrefixVerifier::Verdict;

constexpr size_t kMaxBufferedBytes = 1U << 30;
constexpr size_t kMaxBufferedBytesPerStream = 32U << 20;
constexpr size_t kMaxReadBytesPerIteration = 2U << 20;
/// What a turn costs besides its bytes.
constexpr size_t kTurnOverheadBytes = 16U << 10;
/// A stream reads ahead of its sending by this many chunks, or by one if its pending bytes exceed the threshold.
constexpr uint64_t kMaxReadAheadCount = 64;
constexpr size_t kReadAheadThresholdBytes = 256U << 10;
constexpr Duration kHeadTimeout = 1s;
/// Longer than ingress takes to notice that a tap's host has failed.
constexpr Duration kNameInUseTimeout = 5s;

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

InputSender::InputSender(TapClient& client, ReadScheduler& scheduler, ChunkSource& source, Options options)
    : scheduler_(scheduler), source_(source), options_(std::move(options)), head_timer_(scheduler.loop_, [this] {
        is_head_overdue_ = true;
        request_turn();
      }) {
  stream_.emplace(client, options_.stream.tenant, options_.stream.name, static_cast<TapStreamHandler&>(*this));
  stream_->set_exclusive();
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
      state_ == State::kVerifying ||
      (state_ == State::kSending && (needs_next_generation_ || !position_.is_closed) && is_buffer_low);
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
  return describe(reason.empty() ? "ingress has not replied yet" : reason);
}

std::string InputSender::describe(std::string_view message) const {
  return fmt::format("stream {:?}: {}", options_.stream.name, message);
}

size_t InputSender::run_turn() {
  try {
    return state_ == State::kVerifying ? verify_fragment() : state_ == State::kSending ? send_chunk() : 0;
  } catch (const Error& error) {
    end(Outcome::kFailed, error);
    return 0;
  }
}

void InputSender::on_opened(const StreamOpened& opened) {
  ++scheduler_.counters.activity_count;
  in_use_time_.reset();
  const bool is_created = std::exchange(is_opening_next_generation_, false) && opened.position.next_sequence == 0;
  generation_ = opened.generation;
  position_ = opened.position;
  unstarted_sequence_ = position_.next_sequence;
  if (is_created) {
    state_ = State::kSending;
    request_turn();
  } else {
    start_verification(opened);
  }
}

void InputSender::on_name_in_use(const StreamOpened& opened) {
  const TimePoint now = scheduler_.loop_.get_time();
  is_opening_next_generation_ = false;
  in_use_time_ = in_use_time_.value_or(now);
  if (options_.may_change_name && now - *in_use_time_ >= kNameInUseTimeout && !std::exchange(is_leaving_, true)) {
    start_verification(opened);
  }
}

void InputSender::start_verification(const StreamOpened& opened) {
  source_.rewind();
  if (opened.generations.empty()) {
    end(Outcome::kFailed,
        Error(ExitCode::kFailure, describe("ingress lists no generations; upgrade the cluster first")));
    return;
  }
  if (opened.generations.back().has_lost_data) {
    Reporter::print_notice(describe(
        fmt::format("generation {} lost data; input after its first {} bytes is sent again where this tap still has it",
                    opened.generation, opened.position.byte_count)));
  }
  verifier_.emplace(opened.generations, options_.known_head);
  // A file is first read for sending if there is nothing to compare it with.
  const bool is_new_name = opened.generations.size() == 1 && opened.position.next_sequence == 0;
  state_ = is_new_name && !options_.is_live ? State::kSending : State::kVerifying;
  request_turn();
}

size_t InputSender::verify_fragment() {
  if (is_leaving_) {
    stream_.reset();
  }
  const std::optional<InputChunk> fragment = source_.read_fragment();
  if (is_leaving_ && (!fragment || !fragment->may_be_accepted)) {
    apply_verdict(Verdict::kSendRest, false);
  } else if (fragment) {
    scheduler_.counters.activity_count += fragment->bytes.size();
    extend_head(*fragment);
    verified_position_ = fragment->end;
    apply_verdict(verifier_->add_fragment(*fragment), fragment->is_last);
    request_turn();
  } else if (source_.is_exhausted() || (is_head_overdue_ && verifier_->needs_head())) {
    apply_verdict(verifier_->finish(), false);
    request_turn();
  } else if (source_.is_full()) {
    source_.release(verified_position_);
    discarded_position_ = verified_position_;
  } else if (verifier_->needs_head() && !head_timer_.is_active()) {
    head_timer_.start_after(kHeadTimeout);
  }
  return fragment ? fragment->bytes.size() : 0;
}

void InputSender::apply_verdict(Verdict verdict, bool is_input_complete) {
  const PrefixVerifier::Match& match = verifier_->get_match();
  // A short input stays until its verdict, because after a crash its start gives the offsets of later generations.
  if (verdict == Verdict::kSendRest || verified_position_.offset >= kStreamHeadBytes) {
    source_.release(match.position);
  }
  if (verdict == Verdict::kUndecided) {
    return;
  }
  if (verdict == Verdict::kShorter) {
    const std::string cause = describe("the input starts like an earlier generation, but is shorter");
    if (is_input_complete) {
      options_.report_failure({ExitCode::kBadInput, cause + "; it is not sent; if it differs, use another --stream"});
    } else {
      Reporter::print_notice(cause + "; the spool of this interrupted repetition is not sent");
    }
  }
  if (verdict == Verdict::kComplete || verdict == Verdict::kShorter) {
    source_.release(verified_position_);
    end();
    return;
  }
  if (is_leaving_) {
    end(Outcome::kNameInUse);
    return;
  }
  report_uncertainty();
  const bool is_continued = match.generation == generation_ && !position_.is_closed;
  resume_offset_ = is_continued ? match.offset : match.record_offset;
  needs_next_generation_ = !is_continued && position_.next_sequence > 0;
  source_.rewind();
  state_ = State::kSending;
}

void InputSender::report_uncertainty() {
  const InputPosition& matched = verifier_->get_match().position;
  if (discarded_position_ && discarded_position_->index > matched.index) {
    unsent_dropped_count_ = discarded_position_->packet_count - matched.packet_count;
    options_.report_failure(
        {ExitCode::kBadInput,
         describe(fmt::format("the input starts like an earlier generation and then differs, but its "
                              "start exceeded --spool-bytes; {} packets are dropped; send it as a "
                              "file or with another --stream",
                              unsent_dropped_count_))});
  }
  if (options_.may_lack_ledger && matched.index == 0 && !verifier_->get_match().generation &&
      position_.next_sequence > 0) {
    Reporter::print_notice(
        describe("the name has earlier generations, but --spool-directory has no ledger of them; "
                 "any file that they already have is repeated"));
  }
  if (verifier_->is_position_unknown()) {
    Reporter::print_notice(
        describe("no generation of this name ends in the spool, so the spool is sent from its last "
                 "acknowledged chunk; chunks that were in flight then may be repeated"));
  }
}

size_t InputSender::send_chunk() {
  std::optional<InputChunk> chunk = source_.read_chunk();
  if (!chunk) {
    if (source_.is_exhausted() && pending_.empty()) {
      end();
    }
    return 0;
  }
  const size_t byte_count = chunk->bytes.size();
  extend_head(*chunk);
  const bool has_rest = skip_accepted_bytes(*chunk);
  const bool has_content = !chunk->bytes.empty() || chunk->dropped_packet_count + unsent_dropped_count_ > 0 ||
                           (chunk->is_last && chunk->end.offset == 0);
  if (!has_rest || (needs_next_generation_ && !has_content)) {
    scheduler_.counters.activity_count += byte_count;
    source_.release(chunk->end);
    if (chunk->is_last) {
      end();
    }
  } else if (std::exchange(needs_next_generation_, false)) {
    source_.rewind();
    state_ = State::kOpening;
    is_opening_next_generation_ = true;
    stream_->open_next_generation();
  } else {
    enqueue_chunk(std::move(*chunk));
  }
  request_turn();
  return byte_count;
}

bool InputSender::skip_accepted_bytes(InputChunk& chunk) const {
  if (chunk.start.offset >= resume_offset_) {
    return true;
  }
  if (chunk.end.offset <= resume_offset_ && !chunk.is_last) {
    return false;
  }
  const size_t size = std::min<uint64_t>(chunk.bytes.size(), resume_offset_ - chunk.start.offset);
  chunk.preamble = scan_record_prefix(chunk, size).preamble;
  chunk.start.checksum =
      extend_stream_checksum(chunk.start.checksum, chunk.start.offset, ByteView(chunk.bytes).first(size));
  chunk.start.offset += size;
  chunk.bytes.erase(chunk.bytes.begin(), chunk.bytes.begin() + static_cast<ptrdiff_t>(size));
  return true;
}

void InputSender::extend_head(const InputChunk& chunk) {
  // A spool may have released the start of its head, which an earlier sender has then saved.
  if (const ByteView known = options_.known_head;
      chunk.start.offset > head_.size() && chunk.start.offset <= known.size() &&
      extend_stream_checksum(0, 0, known.first(chunk.start.offset)) == chunk.start.checksum) {
    head_.assign(known.begin(), known.begin() + static_cast<ptrdiff_t>(chunk.start.offset));
  }
  const uint64_t end_offset = std::min(chunk.start.offset + chunk.bytes.size(), kStreamHeadBytes);
  if (options_.save_head && !chunk.is_numbered && chunk.start.offset <= head_.size() && end_offset > head_.size()) {
    append_bytes(head_, ByteView(chunk.bytes).subspan(head_.size() - chunk.start.offset, end_offset - head_.size()));
  }
}

void InputSender::enqueue_chunk(InputChunk chunk) {
  // A shorter repetition must not truncate the head with which the next one is compared.
  if (head_.size() > std::exchange(saved_head_bytes_, head_.size()) &&
      !to_text(options_.known_head).starts_with(to_text(head_))) {
    options_.save_head(head_);
  }
  if (chunk.is_gap) {
    Reporter::print_notice(describe(
        fmt::format("the spool is damaged or incomplete; {} packets are dropped", chunk.dropped_packet_count)));
    // The gap may have had a file header.
    chunk.bytes = std::move(chunk.preamble);
    needs_preamble_ = chunk.bytes.empty();
  } else if ((std::exchange(needs_preamble_, false) || position_.byte_count == 0) && !chunk.preamble.empty()) {
    // It releases nothing, because chunk.start may be inside a fragment.
    enqueue_chunk({.bytes = std::move(chunk.preamble), .end = {.checksum = chunk.start.checksum}});
  }
  unsent_dropped_count_ += chunk.dropped_packet_count;
  const ChunkInfo info{
      .sequence = position_.next_sequence,
      .offset = position_.byte_count,
      .byte_count = static_cast<uint32_t>(chunk.bytes.size()),
      .dropped_packet_count = static_cast<uint32_t>(std::min<uint64_t>(unsent_dropped_count_, UINT32_MAX)),
      .time_ns = chunk.time_ns,
      .is_last = chunk.is_last};
  unsent_dropped_count_ -= info.dropped_packet_count;
  position_ = {.next_sequence = info.sequence + 1,
               .byte_count = info.offset + info.byte_count,
               .stream_checksum = chunk.end.checksum,
               .is_closed = info.is_last};
  pending_bytes_ += info.byte_count;
  scheduler_.buffered_bytes_ += info.byte_count;
  pending_.push_back({{info, position_.stream_checksum}, std::move(chunk.bytes), chunk.end});
  stream_->wake();
}

std::optional<TapChunk> InputSender::start_chunk(uint64_t sequence) {
  if (sequence >= position_.next_sequence) {
    return std::nullopt;
  }
  const PendingChunk& chunk = pending_[sequence - pending_.front().header.chunk.sequence];
  unread_ = chunk.bytes;
  unstarted_sequence_ = std::max(unstarted_sequence_, sequence + 1);
  request_turn();
  return TapChunk{chunk.header, options_.max_bytes_per_s};
}

size_t InputSender::read_chunk(MutableByteView destination) {
  std::copy_n(unread_.data(), destination.size(), destination.data());
  unread_ = unread_.subspan(destination.size());
  // Only a paced chunk can take long; otherwise resends would hide a stall.
  scheduler_.counters.activity_count += options_.max_bytes_per_s > 0 && stream_->get_wait_reason().empty() ? 1 : 0;
  return destination.size();
}

void InputSender::on_accepted(uint64_t next_sequence) {
  ++scheduler_.counters.activity_count;
  for (; !pending_.empty() && pending_.front().header.chunk.sequence < next_sequence; pending_.pop_front()) {
    scheduler_.counters.accepted_bytes += pending_.front().bytes.size();
    release_memory(pending_.front().bytes.size());
    source_.release(pending_.front().end);
  }
  pending_.empty() && position_.is_closed ? end() : request_turn();
}

void InputSender::on_busy(const Busy& /*busy*/) {
  ++scheduler_.counters.busy_reply_count;
}

void InputSender::on_refused(const StreamRefused& refusal) {
  const bool can_continue =
      refusal.cause == StreamRefused::Cause::kSuperseded || refusal.cause == StreamRefused::Cause::kDataLost;
  end(can_continue ? Outcome::kInterrupted : Outcome::kFailed,
      Error(get_exit_code(refusal.cause), describe(refusal.message)));
}

void InputSender::release_memory(size_t byte_count) {
  pending_bytes_ -= byte_count;
  scheduler_.buffered_bytes_ -= byte_count;
  scheduler_.task_.schedule();
}

void InputSender::end(Outcome outcome, const std::optional<Error>& failure) {
  state_ = State::kEnded;
  stream_.reset();
  head_timer_.cancel();
  pending_.clear();
  release_memory(pending_bytes_);
  options_.handle_end(outcome, failure);
}

}  // namespace eagerpipe
