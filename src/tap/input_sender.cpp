#include "tap/input_sender.h"

#include <algorithm>
#include <utility>

#include <fmt/format.h>

#include "client/stream_checksum.h"
#include "tap/content_reader.h"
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
constexpr Duration kNameInUseTimeout = 5s;
/// The other tap may be this host's predecessor, whose failure ingress notices only after up to 30 s on a slow link.
constexpr Duration kOwnNameInUseTimeout = 40s;
constexpr Duration kStallTime = 3s;
constexpr std::string_view kShorterCause = "the input starts like an earlier generation, but is shorter";
constexpr std::string_view kShorterAdvice = "it is not sent; if it differs, use another --stream";
constexpr std::string_view kLostDataAdvice = "to deliver it, send the input with another --stream";

/// A restore from a backup keeps the history, but only it takes a name back to an earlier generation or position.
bool is_rolled_back(const StreamOpened& opened, const LastGeneration& last) {
  const StreamPosition& accepted = last.accepted_position;
  const auto state = std::ranges::find(opened.generations, last.accepted_generation, &GenerationState::generation);
  if (state == opened.generations.end()) {
    return accepted.next_sequence > 0 && opened.generation <= last.accepted_generation;
  }
  const StreamPosition& position = state->position;
  return position.byte_count < accepted.byte_count ||
         (position.next_sequence <= accepted.next_sequence && position.stream_checksum != accepted.stream_checksum) ||
         (last.has_whole_head && !have_equal_heads(position.stream_checksum, accepted.stream_checksum));
}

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
    : client_(client),
      scheduler_(scheduler),
      source_(source),
      options_(std::move(options)),
      activity_time_(scheduler.loop_.get_time()),
      open_task_(scheduler.loop_, [this] { open_stream(); }) {
  open_stream();
}

InputSender::~InputSender() {
  if (is_queued_) {
    std::erase(scheduler_.queue_, this);
  }
}

void InputSender::open_stream() {
  stream_.emplace(client_, options_.stream.tenant, options_.stream.name, static_cast<TapStreamHandler&>(*this));
  options_.only_compares || state_ == State::kAwaitingAborts ? stream_->set_query() : stream_->set_exclusive();
  stream_->set_stored_input(!options_.is_live);
}

void InputSender::wait_for_aborts() {
  state_ = State::kAwaitingAborts;
  is_leaving_ = false;
  rename_time_.reset();
  open_stream();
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
  if (state_ == State::kVerifying && verified_position_.offset > verifier_->get_match().offset &&
      verified_position_.packet_count > 0) {
    return describe("the input may repeat an earlier generation; it is spooled until there is enough to compare");
  }
  if (state_ == State::kAwaitingAborts) {
    return describe("the abort of a generation that may have this input waits for the sink");
  }
  if (state_ == State::kEnded || (state_ != State::kOpening && pending_.empty())) {
    return {};
  }
  const std::string& reason = stream_->get_wait_reason();
  return describe(reason.empty() ? "ingress has not replied yet" : reason);
}

bool InputSender::is_stalled() const {
  return stream_ && !stream_->is_sending() && !stream_->get_wait_reason().empty() &&
         scheduler_.loop_.get_time() - activity_time_ >= kStallTime;
}

void InputSender::record_activity() {
  ++scheduler_.counters.activity_count;
  activity_time_ = scheduler_.loop_.get_time();
}

std::string InputSender::describe(std::string_view message) const {
  return fmt::format("stream {:?}: {}", options_.stream.name, message);
}

size_t InputSender::run_turn() {
  try {
    return state_ == State::kVerifying ? verify_fragment() : state_ == State::kSending ? send_chunk() : 0;
  } catch (const FileReadError& error) {
    end(Outcome::kUnreadable, error);
    return 0;
  } catch (const Error& error) {
    end(Outcome::kFailed, error);
    return 0;
  }
}

void InputSender::on_opened(const StreamOpened& opened) {
  record_activity();
  rename_time_.reset();
  const bool is_created = std::exchange(is_opening_next_generation_, false) && opened.position.next_sequence == 0;
  generation_ = opened.generation;
  position_ = opened.position;
  accepted_checksum_ = position_.stream_checksum;
  unstarted_sequence_ = position_.next_sequence;
  if (is_created) {
    state_ = State::kSending;
    request_turn();
  } else {
    start_verification(opened);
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
  const TimePoint now = scheduler_.loop_.get_time();
  is_opening_next_generation_ = false;
  if (options_.only_compares) {
    rename_time_ = now;
  } else if (opened.is_reserved) {
    // Each change of the primary renews the reservation, which is no evidence of another tap.
    return;
  } else if (options_.may_change_name && !rename_time_) {
    rename_time_ = now + (create_verifier(opened).has_latest_hint() ? kOwnNameInUseTimeout : kNameInUseTimeout);
  }
  if (rename_time_ && now >= *rename_time_ && !std::exchange(is_leaving_, true)) {
    start_verification(opened);
  }
}

PrefixVerifier InputSender::create_verifier(const StreamOpened& opened) const {
  return {opened.generations, [this](uint32_t generation) { return options_.hint_store.load_hints(generation); },
          options_.is_directory, opened.input_mappings, opened.pending_aborts};
}

std::string InputSender::find_loss_of_released_input(const StreamOpened& opened) const {
  const InputPosition released = source_.get_released_position();
  if (released.packet_count == 0 || !options_.is_source_of_name) {
    return {};
  }
  std::optional<LastGeneration> last = options_.hint_store.load_last_generation();
  const uint32_t generation = last ? last->generation : opened.generation;
  // Without a record, the latest generation may be another input's.
  const auto has_released_end = [&](const GenerationState& state) {
    return (!last || state.generation > generation) && !state.has_lost_data &&
           state.position.stream_checksum == released.checksum;
  };
  if ((last && last->is_expired) || std::ranges::any_of(opened.generations, has_released_end)) {
    return {};
  }
  const auto describe_loss = [&](uint32_t lost) {
    const bool is_pending = std::ranges::count(opened.pending_aborts, lost, &GenerationState::generation) > 0;
    return fmt::format("generation {} {} accepted data", lost,
                       is_pending ? "is being aborted and may lose" : "has lost");
  };
  if (verifier_->has_lost_released_input(generation, released)) {
    return describe_loss(generation);
  }
  if (!last) {
    const bool is_name_empty = std::ranges::all_of(
        opened.generations, [](const GenerationState& state) { return state.position.byte_count == 0; });
    return options_.has_acceptance && is_name_empty
               ? "an earlier generation has lost accepted data (unless it has expired with all its results)"
               : "";
  }
  if (is_rolled_back(opened, *last)) {
    return describe_loss(last->accepted_generation);
  }
  last->is_expired = std::ranges::count(opened.generations, generation, &GenerationState::generation) == 0;
  if (last->is_expired && last->history < stream_->get_history()) {
    return describe_loss(generation) + " in a recovery (unless the sink had all its results before that)";
  }
  last->history = std::max(last->history, stream_->get_history());
  options_.hint_store.save_last_generation(*last);
  return {};
}

void InputSender::start_verification(const StreamOpened& opened) {
  source_.rewind();
  verifier_ = create_verifier(opened);
  if (const std::string loss = find_loss_of_released_input(opened); !loss.empty()) {
    const Error failure(
        ExitCode::kUnavailable,
        describe(fmt::format("{}, which this tap has released and does not send again; {}", loss, kLostDataAdvice)));
    if (!std::exchange(has_reported_loss_, true)) {
      options_.defer_loss ? options_.defer_loss(describe(loss), failure) : options_.report_failure(failure);
    }
  } else if (!opened.generations.empty() && opened.generations.back().has_lost_data) {
    Reporter::print_notice(describe(
        fmt::format("generation {} lost data; input after its first {} bytes is sent again where this tap still has it",
                    opened.generation, opened.position.byte_count)));
  }
  // A file is first read for sending if there is nothing to compare it with.
  const bool is_new_name =
      opened.generations.size() == 1 && opened.position.next_sequence == 0 && !options_.earlier_match.generation;
  state_ = is_new_name && !is_leaving_ && !options_.is_live ? State::kSending : State::kVerifying;
  request_turn();
}

size_t InputSender::verify_fragment() {
  if (is_leaving_) {
    stream_.reset();
  }
  const bool is_full = verifier_->has_fragment() && source_.is_full();
  const std::optional<InputChunk> fragment = source_.read_fragment();
  if (!fragment) {
    handle_idle_source(is_full);
    return 0;
  }
  scheduler_.counters.activity_count += fragment->bytes.size();
  if (!verifier_->has_fragment()) {
    hint_ = verifier_->find_hint(fragment->start);
  }
  inspect_chunk(*fragment);
  verified_position_ = fragment->end;
  data_end_ = fragment->is_gap && fragment->start.offset == fragment->end.offset ? fragment->start : fragment->end;
  const Verdict verdict = verifier_->add_fragment(*fragment);
  const bool is_listing_compared = options_.is_directory && source_.is_rest_new();
  apply_verdict(verdict == Verdict::kUndecided && is_listing_compared ? verifier_->finish() : verdict);
  request_turn();
  return fragment->bytes.size();
}

void InputSender::handle_idle_source(bool is_full) {
  const bool is_rest_new = verifier_->has_fragment() && source_.is_rest_new();
  const bool may_leave =
      is_leaving_ && !options_.is_directory && verified_position_.packet_count > 0 && !verifier_->has_equal_packet();
  if (source_.is_exhausted() || !verifier_->needs_input() || (is_rest_new && options_.is_directory)) {
    apply_verdict(verifier_->finish());
  } else if (may_leave || (is_rest_new && verifier_->needs_head())) {
    apply_verdict(Verdict::kSendRest);
  } else if (is_full && verified_position_.offset >= kStreamHeadBytes) {  // Less fills only a full file system.
    handle_full_source();
  }
}

void InputSender::handle_full_source() {
  const std::optional<DryRunResult>& result = options_.dry_run_result;
  if (verifier_->has_pending_abort() && verifier_->has_equal_packet()) {
    wait_for_aborts();
    return;
  }
  // A pipe cannot be read again. A directory can, so none of its files is discarded before it is compared.
  if (options_.is_dry_run || (options_.is_directory ? result && verified_position_.offset <= result->accepted_offset
                                                    : verifier_->has_equal_packet())) {
    source_.release(verified_position_);
    discarded_position_ = verified_position_;
  } else if (options_.is_directory && !result) {
    end(Outcome::kNeedsDryRun);
  } else if (verifier_->has_ledger_history()) {
    apply_verdict(verifier_->finish());
  } else if (result && result->is_shorter) {
    throw Error(ExitCode::kBadInput, describe(fmt::format("{}; {}", kShorterCause, kShorterAdvice)));
  } else {
    apply_verdict(Verdict::kSendRest);
  }
}

void InputSender::apply_verdict(Verdict verdict) {
  if (verifier_->depends_on_pending_abort(verdict)) {
    wait_for_aborts();
    return;
  }
  // A verification that starts again needs the input's start, to find a part that the abort has discarded.
  if (verdict == Verdict::kUndecided && verifier_->has_pending_abort()) {
    return;
  }
  const PrefixVerifier::Match& match = verifier_->get_match();
  // A short input stays until its verdict, because after a crash its start gives the offsets of later generations.
  if (verdict == Verdict::kSendRest || verified_position_.offset >= kStreamHeadBytes) {
    source_.release(match.position);
  }
  if (verdict == Verdict::kUndecided) {
    return;
  }
  if (options_.is_dry_run) {
    end();
    return;
  }
  report_incomplete_generation();
  if (verdict == Verdict::kOvertaken) {
    skip_overtaken_spool();
  } else if (verdict != Verdict::kSendRest) {
    verdict == Verdict::kShorter ? withhold_input() : source_.release(verified_position_);
    end();
    return;
  }
  if (is_leaving_) {
    end(Outcome::kNameInUse);
    return;
  }
  if (verdict == Verdict::kSendRest) {
    report_uncertainty();
  }
  const bool is_continued = match.generation == generation_ && !position_.is_closed;
  const InputMapping continued = is_continued ? verifier_->get_latest_mapping() : InputMapping{};
  hint_.mapping = continued.first_packet_end > 0 ? continued : hint_.mapping;
  hint_.mapping.start_offset = continued.start_offset;
  hint_.mapping.has_gap = continued.has_gap;
  hint_.mapping.had_predecessor = is_continued && position_.byte_count > 0
                                      ? continued.had_predecessor
                                      : match.generation && match.record_offset > 0;
  resume_offset_ = is_continued ? match.offset : match.record_offset;
  resume_checksum_ = is_continued ? match.checksum : match.record_checksum;
  if (options_.earlier_match.record_offset > resume_offset_) {
    resume_offset_ = options_.earlier_match.record_offset;
    resume_checksum_ = options_.earlier_match.record_checksum;
  }
  needs_next_generation_ = !is_continued && position_.next_sequence > 0;
  source_.rewind();
  state_ = State::kSending;
  request_turn();
}

void InputSender::report_incomplete_generation() {
  if (const std::optional<uint32_t> generation =
          verifier_->find_incomplete_generation(options_.earlier_match.record_offset)) {
    options_.report_failure({ExitCode::kUnavailable,
                             describe(fmt::format("generation {} lacks a part of this input, which was lost and is not "
                                                  "sent again, because the cluster has what follows it; {}",
                                                  *generation, kLostDataAdvice))});
  }
}

void InputSender::withhold_input() {
  const std::string cause =
      describe(verifier_->is_ledger_stale()
                   ? "the spool is older than the cluster's stream, which may have its unacknowledged packets"
                   : kShorterCause);
  if (!options_.is_live) {
    options_.report_failure({ExitCode::kBadInput, fmt::format("{}; {}", cause, kShorterAdvice)});
    return;
  }
  if (const uint64_t count = count_discarded_packets()) {
    options_.report_failure({ExitCode::kBadInput, fmt::format("{}; its first {} packets exceeded --spool-bytes and are "
                                                              "not kept; if it differs, use another --stream",
                                                              cause, count)});
  }
  const InputPosition& end = verifier_->get_uncompared_end();
  if (const std::string path = options_.uncompared_inputs.save_input(source_, end, true); !path.empty()) {
    Reporter::print_notice(fmt::format("{}; what cannot be compared is kept in {}", cause, path));
  }
  source_.release(end);
}

void InputSender::skip_overtaken_spool() {
  if (const std::string path = options_.uncompared_inputs.save_input(source_, data_end_, false); !path.empty()) {
    Reporter::print_notice(
        describe(fmt::format("the cluster has more of the previous tap's input than its spool, as "
                             "after a power loss; the spool is not sent again, and is kept in {}",
                             path)));
  }
  source_.release(data_end_);
}

uint64_t InputSender::count_discarded_packets() const {
  const InputPosition& matched = verifier_->get_match().position;
  return discarded_position_.index > matched.index ? discarded_position_.packet_count - matched.packet_count : 0;
}

void InputSender::report_uncertainty() {
  if (const uint64_t count = count_discarded_packets()) {
    unsent_dropped_count_ = count;
    options_.report_failure(
        {ExitCode::kBadInput,
         describe(fmt::format("the input starts like an earlier generation and then differs, but its "
                              "start exceeded --spool-bytes; {} packets are dropped; send it as a "
                              "file or with another --stream",
                              unsent_dropped_count_))});
  }
  if (options_.may_lack_ledger && !verifier_->has_ledger_history() &&
      verifier_->get_match().generation != generation_ && position_.next_sequence > 0) {
    Reporter::print_notice(
        describe("the name has earlier generations, but --spool-directory has no ledger of them; "
                 "any file that they already have is repeated"));
  }
  if (verifier_->is_ledger_stale()) {
    Reporter::print_notice(
        describe("the ledger in --spool-directory is older than the cluster's stream, whose later bytes do not match "
                 "the files that the ledger lacks; those are sent, and any that the cluster already has is repeated"));
  } else if (verifier_->is_position_unknown() && source_.is_released_position_guessed()) {
    options_.report_failure(
        {ExitCode::kFailure,
         describe(fmt::format("the spool has lost its file `progress`, and no generation ends in it; "
                              "up to {} earlier packets may be neither sent nor counted",
                              source_.get_released_position().packet_count))});
  } else if (verifier_->is_position_unknown()) {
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
  inspect_chunk(*chunk);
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
    if (position_.byte_count == 0) {
      hint_.mapping.start_offset = chunk->start.offset;
    }
    hint_.mapping.has_gap |= chunk->is_gap && chunk->end.offset > chunk->start.offset;
    enqueue_chunk(std::move(*chunk));
    save_hint();
  }
  request_turn();
  return byte_count;
}

bool InputSender::skip_accepted_bytes(InputChunk& chunk) const {
  if (chunk.start.offset >= resume_offset_) {
    return true;
  }
  // A file is read again after its comparison, and may have been overwritten since.
  if (!options_.is_live && (chunk.end.offset >= resume_offset_ || chunk.is_last) &&
      (!chunk.has_offset(resume_offset_) || chunk.compute_checksum_at(resume_offset_) != resume_checksum_)) {
    throw Error(ExitCode::kFailure, describe("the file was overwritten while it was compared; send it again"));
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
  hint_.extend(chunk);
  options_.uncompared_inputs.remove_prefixes(chunk);
  options_.handle_read(chunk);
}

void InputSender::save_hint() {
  hint_.mapping.offset_difference = pending_.back().end.offset - position_.byte_count;
  if (hint_.mapping != saved_hint_.mapping) {
    pending_.back().mapping = hint_.mapping;
  }
  if (hint_ != saved_hint_) {
    saved_hint_ = hint_;
    options_.hint_store.save_hint(generation_, hint_, options_.is_live);
    if (options_.is_live) {
      LastGeneration last = options_.hint_store.load_last_generation().value_or(LastGeneration{});
      last = last.is_expired ? LastGeneration{} : last;
      last.generation = generation_;
      last.history = stream_->get_history();
      options_.hint_store.save_last_generation(last);
    }
  }
}

void InputSender::save_acceptance(const PendingChunk& chunk) const {
  const ChunkInfo& info = chunk.header.chunk;
  options_.hint_store.save_last_generation(
      {.generation = generation_,
       .history = stream_->get_history(),
       .accepted_generation = generation_,
       .accepted_position = {info.sequence + 1, info.offset + info.byte_count, chunk.header.stream_checksum},
       .has_whole_head = chunk.end.offset >= kStreamHeadBytes});
}

void InputSender::enqueue_chunk(InputChunk chunk) {
  if (chunk.is_gap) {
    Reporter::print_notice(describe(
        fmt::format("the spool is damaged or incomplete; {} packets are dropped", chunk.dropped_packet_count)));
    // The gap may have had a file header.
    chunk.bytes = std::move(chunk.preamble);
    needs_preamble_ = chunk.bytes.empty();
    // A generation with only this count needs a file header, which no later input may continue.
    if (needs_preamble_ && position_.byte_count == 0 && source_.is_exhausted()) {
      chunk.bytes.assign(kEmptyCapture.begin(), kEmptyCapture.end());
      chunk.is_last = true;
    }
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
      .is_last = chunk.is_last,
      .is_input_damaged = chunk.is_input_damaged};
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

bool InputSender::is_own_position(const StreamPosition& position) const {
  const auto last = std::ranges::find(pending_, position.next_sequence - 1,
                                      [](const PendingChunk& chunk) { return chunk.header.chunk.sequence; });
  return position.stream_checksum == (last == pending_.end() ? accepted_checksum_ : last->header.stream_checksum);
}

std::optional<TapChunk> InputSender::start_chunk(uint64_t sequence) {
  if (sequence >= position_.next_sequence) {
    return std::nullopt;
  }
  const PendingChunk& chunk = pending_[sequence - pending_.front().header.chunk.sequence];
  unread_ = chunk.bytes;
  unstarted_sequence_ = std::max(unstarted_sequence_, sequence + 1);
  request_turn();
  return TapChunk{chunk.header, options_.max_bytes_per_s, chunk.mapping ? &*chunk.mapping : nullptr};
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
  for (; !pending_.empty() && pending_.front().header.chunk.sequence < next_sequence; pending_.pop_front()) {
    scheduler_.counters.accepted_bytes += pending_.front().bytes.size();
    release_memory(pending_.front().bytes.size());
    accepted_checksum_ = pending_.front().header.stream_checksum;
    if (options_.is_live && pending_.front().header.chunk.sequence + 1 == next_sequence) {
      save_acceptance(pending_.front());
    }
    if (pending_.front().end.packet_count > 0) {
      source_.record_acceptance();
    }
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
  open_task_.cancel();
  pending_.clear();
  release_memory(pending_bytes_);
  options_.handle_end(outcome, failure);
}

}  // namespace eagerpipe
