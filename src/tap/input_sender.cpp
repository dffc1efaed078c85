#include "tap/input_sender.h"

#include <algorithm>
#include <utility>

#include "tap/content_reader.h"

namespace eagerpipe {
namespace {

constexpr Duration kNameInUseTimeout = 5s;
/// The other tap may be this host's predecessor, whose failure ingress notices only after up to 30 s on a slow link.
constexpr Duration kOwnNameInUseTimeout = 40s;
constexpr Duration kStallTime = 3s;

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
  writer_.emplace(scheduler_, source_, options_,
                  LaneSender::Handlers{[this](const StreamRefused& refusal) { on_refused(refusal); },
                                       [this](const Busy& busy) { on_busy(busy); }});
  stream_.emplace(client_, options_.stream.tenant, options_.stream.name, static_cast<TapStreamHandler&>(*this));
  options_.only_compares || state_ == State::kAwaitingAborts ? stream_->set_query() : stream_->set_exclusive();
  stream_->set_stored_input(!options_.is_live);
  stream_->set_lanes({.count = options_.lane_count});
  report_status();
}

void InputSender::request_turn() {
  if (state_ == State::kComparing || (state_ == State::kSending && writer_->needs_chunk())) {
    scheduler_.request_turn(*this);
  }
}

void InputSender::report_status() {
  if (stream_) {
    const SourceState state = source_.get_state();
    stream_->report_status(state.used_bytes, state.limit_bytes);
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
  if (state_ == State::kEnded || (state_ > State::kListing && writer_->get_queue().is_empty())) {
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
  size_t read_bytes = 0;
  try {
    if (state_ == State::kComparing || state_ == State::kSending) {
      apply_step(state_ == State::kComparing ? compare_fragment(read_bytes) : writer_->queue_chunk(read_bytes));
    }
  } catch (const FileReadError& error) {
    end(SendOutcome::kUnreadable, error);
  } catch (const Error& error) {
    end(SendOutcome::kFailed, error);
  }
  return read_bytes;
}

void InputSender::on_opened(const StreamOpened& opened) {
  record_activity();
  rename_time_.reset();
  writer_->open_generation(opened);
  if (std::exchange(is_opening_next_generation_, false) && opened.position.next_sequence == 0) {
    state_ = State::kSending;
    request_turn();
  } else {
    list_captures(opened);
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
    list_captures(opened);
  }
}

void InputSender::list_captures(const StreamOpened& opened) {
  opened_ = opened;
  state_ = State::kListing;
  const auto has_bytes = [](const GenerationState& state) { return state.position.byte_count > 0; };
  if (options_.is_directory && (std::ranges::any_of(opened.generations, has_bytes) || !opened.pending_aborts.empty())) {
    listing_.emplace(client_, scheduler_.get_loop(), options_, opened_, [this] {
      if (state_ == State::kListing) {
        listing_->refusal ? on_refused(*listing_->refusal) : start_comparison();
      }
    });
  } else {
    start_comparison();
  }
}

void InputSender::start_comparison() {
  source_.rewind();
  comparison_.emplace(options_, source_, opened_, is_renaming_,
                      listing_ && !listing_->is_incomplete ? listing_->recorded_generations : std::set<uint32_t>());
  const std::string loss = comparison_->find_released_loss(stream_->get_history());
  if (!loss.empty() && !std::exchange(has_reported_loss_, true)) {
    options_.report_loss(options_.describe(loss));
  } else if (loss.empty() && !opened_.generations.empty() && opened_.generations.back().has_lost_data) {
    Reporter::print_notice(options_.describe(
        fmt::format("generation {} lost data; input after its first {} bytes is sent again where this tap still has it",
                    opened_.generation, opened_.position.byte_count)));
  }
  // A file is first read for sending if there is nothing to compare it with.
  const bool is_new_name = opened_.generations.size() == 1 && opened_.position.next_sequence == 0 &&
                           !options_.accepted.match.generation && opened_.lanes.count == options_.lane_count &&
                           !opened_.position.is_closed;
  state_ = is_new_name && !is_renaming_ && !options_.is_live ? State::kSending : State::kComparing;
  request_turn();
}

SendStep InputSender::compare_fragment(size_t& read_bytes) {
  if (is_renaming_) {
    stream_.reset();
  }
  const PrefixVerifier& verifier = comparison_->get_verifier();
  const bool is_full = verifier.has_fragment() && source_.get_state().is_full;
  const std::optional<InputChunk> fragment = source_.read_fragment();
  if (!fragment) {
    return comparison_->handle_idle_source(is_full);
  }
  read_bytes = fragment->bytes.size();
  scheduler_.counters.activity_count += read_bytes;
  if (!verifier.has_fragment()) {
    writer_->hint = verifier.find_hint(fragment->start);
  }
  writer_->inspect_chunk(*fragment);
  return comparison_->add_fragment(*fragment);
}

void InputSender::wait_for_aborts() {
  state_ = State::kAwaitingAborts;
  is_renaming_ = false;
  rename_time_.reset();
  // The next listing has the records that remain.
  std::erase_if(options_.accepted.captures, [](const auto& entry) { return entry.second.is_abort_pending; });
  open_stream();
}

void InputSender::apply_step(SendStep step) {
  if (step == SendStep::kEnded || (step == SendStep::kSendRest && is_renaming_)) {
    end(step == SendStep::kEnded ? SendOutcome::kSent : SendOutcome::kNameInUse);
  } else if (step == SendStep::kSendRest) {
    writer_->resume_after(comparison_->get_verifier(), comparison_->count_discarded_packets());
    state_ = State::kSending;
  } else if (step == SendStep::kNeedsNextGeneration) {
    state_ = State::kOpening;
    is_opening_next_generation_ = true;
    stream_->open_next_generation();
  } else if (step == SendStep::kAwaitsAborts) {
    wait_for_aborts();
  } else if (step == SendStep::kContinues && state_ == State::kSending) {
    stream_->wake();
  }
  if (step != SendStep::kWaits) {
    request_turn();
  }
}

std::optional<TapChunk> InputSender::start_chunk(uint64_t sequence) {
  const std::optional<TapChunk> chunk = writer_->start_chunk(sequence);
  if (chunk) {
    request_turn();
  }
  return chunk;
}

size_t InputSender::read_chunk(MutableByteView destination) {
  writer_->read_chunk(destination);
  // Only a paced chunk can take long; otherwise resends would hide a stall.
  scheduler_.counters.activity_count += options_.max_bytes_per_s > 0 && stream_->get_wait_reason().empty() ? 1 : 0;
  return destination.size();
}

void InputSender::on_accepted(uint64_t next_sequence) {
  record_activity();
  writer_->accept_chunks(next_sequence, stream_->get_history());
  const ChunkQueue& queue = writer_->get_queue();
  queue.is_empty() && queue.get_position().is_closed ? end() : request_turn();
}

void InputSender::on_busy(const Busy& busy) {
  ++scheduler_.counters.busy_reply_count;
  if (busy.reason == kTenantQuotaReason && !std::exchange(scheduler_.counters.has_reached_quota, true)) {
    Reporter::print_notice("ingress is busy: tenant_quota; the tenant's rate or stream quota delays this input");
  }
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
  open_task_.cancel();
  if (writer_) {
    writer_->get_filter().report_withheld_files();
    writer_.reset();
  }
  end_ = {outcome, failure};
  if (outcome == SendOutcome::kNameInUse) {
    AcceptedInput& accepted = end_->accepted.emplace(std::move(options_.accepted));
    accepted.match = std::ranges::max(comparison_->get_verifier().get_match(), accepted.match, {},
                                      &PrefixVerifier::Match::record_offset);
    // This name's aborts are not awaited under the next.
    std::erase_if(accepted.captures, [](const auto& entry) { return entry.second.is_abort_pending; });
  }
  options_.handle_end();
}

}  // namespace eagerpipe
