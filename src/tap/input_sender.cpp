#include "tap/input_sender.h"

#include <algorithm>
#include <utility>

#include "client/stream_checksum.h"
#include "tap/content_reader.h"
#include "tap/reporter.h"

namespace eagerpipe {
namespace {

constexpr Duration kNameInUseTimeout = 5s;
/// The other tap may be this host's predecessor, whose failure ingress notices only after up to 30 s on a slow link.
constexpr Duration kOwnNameInUseTimeout = 40s;
constexpr Duration kStallTime = 3s;
/// A splitter remembers only the fragments and timestamps of recent packets.
constexpr uint64_t kSplitterHistoryBytes = 64U << 20;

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

InputSender::InputSender(TapClient& client, ReadScheduler& scheduler, ChunkSource& source, SenderOptions options)
    : client_(client),
      scheduler_(scheduler),
      source_(source),
      options_(std::move(options)),
      activity_time_(scheduler.get_loop().get_time()),
      open_task_(scheduler.get_loop(), [this] { open_stream(); }) {
  open_stream();
}

void InputSender::open_stream() {
  stream_.emplace(client_, options_.stream.tenant, options_.stream.name, static_cast<TapStreamHandler&>(*this));
  options_.only_compares || state_ == State::kAwaitingAborts ? stream_->set_query() : stream_->set_exclusive();
  stream_->set_stored_input(!options_.is_live);
  stream_->set_lanes({.count = options_.lane_count});
}

void InputSender::request_turn() {
  const bool may_send = state_ == State::kSending && (needs_next_generation_ || !queue_.get_position().is_closed);
  if (state_ == State::kComparing || (may_send && queue_.needs_chunk())) {
    scheduler_.request_turn(*this);
  }
}

std::string InputSender::describe_wait() const {
  if (state_ == State::kComparing && comparison_->has_unmatched_packet()) {
    return options_.describe(
        "the input may repeat an earlier generation; it is spooled until there is enough to compare");
  }
  if (state_ == State::kAwaitingAborts) {
    return options_.describe("the abort of a generation that may have this input waits for the sink");
  }
  if (state_ == State::kEnded || (state_ != State::kOpening && queue_.is_empty())) {
    return {};
  }
  const std::string& reason = stream_->get_wait_reason();
  return options_.describe(reason.empty() ? "ingress has not replied yet" : reason);
}

bool InputSender::is_stalled() const {
  return stream_ && !stream_->is_sending() && !stream_->get_wait_reason().empty() &&
         scheduler_.get_loop().get_time() - activity_time_ >= kStallTime;
}

void InputSender::record_activity() {
  ++scheduler_.counters.activity_count;
  activity_time_ = scheduler_.get_loop().get_time();
}

size_t InputSender::run_turn() {
  try {
    return state_ == State::kComparing ? compare_fragment() : state_ == State::kSending ? send_chunk() : 0;
  } catch (const FileReadError& error) {
    end(SendOutcome::kUnreadable, error);
    return 0;
  } catch (const Error& error) {
    end(SendOutcome::kFailed, error);
    return 0;
  }
}

void InputSender::on_opened(const StreamOpened& opened) {
  record_activity();
  rename_time_.reset();
  const bool is_created = std::exchange(is_opening_next_generation_, false) && opened.position.next_sequence == 0;
  generation_ = opened.generation;
  lane_info_ = opened.lanes;
  lanes_.reset();
  queue_.reset(opened.position);
  if (is_created) {
    state_ = State::kSending;
    request_turn();
  } else {
    start_comparison(opened);
  }
}

void InputSender::on_name_in_use(const StreamOpened& opened) {
  if (state_ == State::kAwaitingAborts) {
    if (opened.pending_aborts.empty()) {
      state_ = State::kOpening;
      open_task_.schedule();
    }
    return;
  }
  const TimePoint now = scheduler_.get_loop().get_time();
  is_opening_next_generation_ = false;
  if (options_.only_compares) {
    rename_time_ = now;
  } else if (opened.is_reserved) {
    // A reservation is no evidence of another tap.
    return;
  } else if (options_.may_change_name && !rename_time_) {
    rename_time_ =
        now + (create_verifier(options_, opened).has_latest_hint() ? kOwnNameInUseTimeout : kNameInUseTimeout);
  }
  if (rename_time_ && now >= *rename_time_ && !std::exchange(is_renaming_, true)) {
    start_comparison(opened);
  }
}

void InputSender::start_comparison(const StreamOpened& opened) {
  source_.rewind();
  comparison_.emplace(options_, source_, opened, is_renaming_);
  tracker_.report_losses(opened, comparison_->get_verifier(), source_.get_released_position(), stream_->get_history());
  // A file is first read for sending if there is nothing to compare it with.
  const bool is_new_name = opened.generations.size() == 1 && opened.position.next_sequence == 0 &&
                           !options_.earlier_match.generation && opened.lanes.count == options_.lane_count &&
                           !opened.position.is_closed;
  state_ = is_new_name && !is_renaming_ && !options_.is_live ? State::kSending : State::kComparing;
  request_turn();
}

size_t InputSender::compare_fragment() {
  if (is_renaming_) {
    stream_.reset();
  }
  const PrefixVerifier& verifier = comparison_->get_verifier();
  const bool is_full = verifier.has_fragment() && source_.is_full();
  const std::optional<InputChunk> fragment = source_.read_fragment();
  if (!fragment) {
    apply_result(comparison_->handle_idle_source(is_full));
    return 0;
  }
  scheduler_.counters.activity_count += fragment->bytes.size();
  if (!verifier.has_fragment()) {
    tracker_.hint = verifier.find_hint(fragment->start);
  }
  inspect_chunk(*fragment);
  apply_result(comparison_->add_fragment(*fragment));
  request_turn();
  return fragment->bytes.size();
}

void InputSender::apply_result(InputComparison::Result result) {
  switch (result) {
    case InputComparison::Result::kUndecided:
      break;
    case InputComparison::Result::kSendRest:
      is_renaming_ ? end(SendOutcome::kNameInUse) : start_sending();
      break;
    case InputComparison::Result::kNothingToSend:
      end();
      break;
    case InputComparison::Result::kAwaitsAborts:
      // The name is left to other taps, and queried until no abort is pending. The comparison then starts again.
      state_ = State::kAwaitingAborts;
      is_renaming_ = false;
      rename_time_.reset();
      open_stream();
      break;
    case InputComparison::Result::kNeedsDryRun:
      end(SendOutcome::kNeedsDryRun);
      break;
  }
}

void InputSender::start_sending() {
  const PrefixVerifier::Match& match = comparison_->get_verifier().get_match();
  const StreamPosition& position = queue_.get_position();
  InputMapping& mapping = tracker_.hint.mapping;
  queue_.add_dropped_packets(comparison_->get_dropped_count());
  // A generation keeps its lane count.
  const bool has_other_lanes = lane_info_.count != options_.lane_count;
  const bool is_continued = match.generation == generation_ && !position.is_closed && !has_other_lanes;
  const InputMapping continued = is_continued ? comparison_->get_verifier().get_latest_mapping() : InputMapping{};
  mapping = continued.first_packet_end > 0 ? continued : mapping;
  mapping.start_offset = continued.start_offset;
  mapping.has_gap = continued.has_gap;
  mapping.had_predecessor =
      is_continued && position.byte_count > 0 ? continued.had_predecessor : match.generation && match.record_offset > 0;
  resume_offset_ = is_continued ? match.offset : match.record_offset;
  resume_checksum_ = is_continued ? match.checksum : match.record_checksum;
  if (options_.earlier_match.record_offset > resume_offset_) {
    resume_offset_ = options_.earlier_match.record_offset;
    resume_checksum_ = options_.earlier_match.record_checksum;
  }
  needs_next_generation_ = !is_continued && (position.next_sequence > 0 || position.is_closed || has_other_lanes);
  source_.rewind();
  state_ = State::kSending;
  request_turn();
}

size_t InputSender::send_chunk() {
  std::optional<InputChunk> chunk = source_.read_chunk();
  if (!chunk) {
    if (source_.is_exhausted() && queue_.is_empty()) {
      end();
    }
    return 0;
  }
  const size_t byte_count = chunk->bytes.size();
  inspect_chunk(*chunk);
  const bool has_rest = skip_accepted_bytes(*chunk);
  const bool has_content = !chunk->bytes.empty() || chunk->dropped_packet_count > 0 || queue_.has_unsent_drops() ||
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
    if (queue_.get_position().byte_count == 0) {
      tracker_.hint.mapping.start_offset = chunk->start.offset;
    }
    tracker_.hint.mapping.has_gap |= chunk->is_gap && chunk->end.offset > chunk->start.offset;
    if (chunk->is_gap) {
      Reporter::print_notice(options_.describe(
          fmt::format("the spool is damaged or incomplete; {} packets are dropped", chunk->dropped_packet_count)));
    }
    uint64_t sequence = queue_.get_position().next_sequence;
    ChunkQueue::Chunk& queued = queue_.push_chunk(std::move(*chunk), source_.is_exhausted());
    tracker_.record_chunk(generation_, queue_.get_position().byte_count, stream_->get_history(), queued);
    for (; options_.lane_count > 1 && sequence < queue_.get_position().next_sequence; ++sequence) {
      ChunkQueue::Chunk& round = queue_.get_chunk(sequence);
      require_lanes().send_round(round.header.chunk, std::move(round.bytes));
    }
    stream_->wake();
  }
  request_turn();
  return byte_count;
}

LaneSender& InputSender::require_lanes() {
  if (!lanes_) {
    lanes_.emplace(scheduler_.get_loop(), options_.lane_loops, options_.stream.tenant, lane_info_,
                   options_.max_bytes_per_s,
                   LaneSender::Handlers{[this](const StreamRefused& refusal) { on_refused(refusal); },
                                        [this](const Busy& busy) { on_busy(busy); }});
  }
  return *lanes_;
}

bool InputSender::skip_accepted_bytes(InputChunk& chunk) {
  if (options_.lane_count > 1 && !needs_next_generation_ && queue_.get_position().byte_count > 0 &&
      chunk.end.offset + kSplitterHistoryBytes >= resume_offset_) {
    // The splitter of a continued generation needs its file headers, and learns the rest from the skipped bytes.
    if (!lanes_) {
      require_lanes().skip_input(chunk.preamble);
    }
    if (chunk.start.offset < resume_offset_) {
      const ByteView skipped =
          ByteView(chunk.bytes).first(std::min(chunk.bytes.size(), resume_offset_ - chunk.start.offset));
      lanes_->skip_input({skipped.begin(), skipped.end()});
    }
  }
  if (chunk.start.offset >= resume_offset_) {
    return true;
  }
  // A file is read again after its comparison, and may have been overwritten since.
  if (!options_.is_live && (chunk.end.offset >= resume_offset_ || chunk.is_last) &&
      (!chunk.has_offset(resume_offset_) || chunk.compute_checksum_at(resume_offset_) != resume_checksum_)) {
    throw Error(ExitCode::kFailure, options_.describe("the file was overwritten while it was compared; send it again"));
  }
  if (chunk.end.offset <= resume_offset_ && !chunk.is_last && chunk.dropped_packet_count == 0) {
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

void InputSender::inspect_chunk(const InputChunk& chunk) {
  tracker_.hint.extend(chunk);
  options_.uncompared_inputs.remove_prefixes(chunk);
  options_.handle_read(chunk);
}

std::optional<TapChunk> InputSender::start_chunk(uint64_t sequence) {
  const ChunkQueue::Chunk* const chunk = queue_.start_chunk(sequence);
  if (chunk == nullptr) {
    return std::nullopt;
  }
  unread_ = chunk->bytes;
  request_turn();
  return TapChunk{lanes_ ? make_round_header(chunk->header) : chunk->header, options_.max_bytes_per_s,
                  chunk->mapping ? &*chunk->mapping : nullptr};
}

size_t InputSender::read_chunk(MutableByteView destination) {
  std::copy_n(unread_.data(), destination.size(), destination.data());
  unread_ = unread_.subspan(destination.size());
  // Only a paced chunk can take long; otherwise resends would hide a stall.
  scheduler_.counters.activity_count += options_.max_bytes_per_s > 0 && stream_->get_wait_reason().empty() ? 1 : 0;
  return destination.size();
}

void InputSender::on_accepted(uint64_t next_sequence) {
  record_activity();
  while (const std::optional<ChunkQueue::Chunk> chunk = queue_.pop_accepted_chunk(next_sequence)) {
    scheduler_.counters.accepted_bytes += chunk->header.chunk.byte_count;
    if (options_.is_live && chunk->header.chunk.sequence + 1 == next_sequence) {
      tracker_.record_acceptance(generation_, stream_->get_history(), *chunk);
    }
    if (chunk->end.packet_count > 0) {
      source_.record_acceptance();
    }
    source_.release(chunk->end);
  }
  queue_.is_empty() && queue_.get_position().is_closed ? end() : request_turn();
}

void InputSender::on_busy(const Busy& /*busy*/) {
  ++scheduler_.counters.busy_reply_count;
}

void InputSender::on_refused(const StreamRefused& refusal) {
  const bool can_continue =
      refusal.cause == StreamRefused::Cause::kSuperseded || refusal.cause == StreamRefused::Cause::kDataLost;
  end(can_continue ? SendOutcome::kInterrupted : SendOutcome::kFailed,
      Error(get_exit_code(refusal.cause), options_.describe(refusal.message)));
}

void InputSender::end(SendOutcome outcome, const std::optional<Error>& failure) {
  state_ = State::kEnded;
  stream_.reset();
  lanes_.reset();
  open_task_.cancel();
  queue_.reset({});
  options_.handle_end(outcome, failure);
}

}  // namespace eagerpipe
