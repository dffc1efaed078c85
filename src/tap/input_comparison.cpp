#include "tap/input_comparison.h"

namespace eagerpipe {

using Verdict = PrefixVerifier::Verdict;

PrefixVerifier create_verifier(const SenderOptions& options, const StreamOpened& opened) {
  return {opened.generations, [&options](uint32_t generation) { return options.hint_store.load_hints(generation); },
          opened.input_mappings, opened.pending_aborts};
}

InputComparison::InputComparison(const SenderOptions& options, ChunkSource& source, const StreamOpened& opened,
                                 bool is_renaming, std::set<uint32_t> recorded_generations)
    : options_(options),
      source_(source),
      verifier_(create_verifier(options, opened)),
      opened_(opened),
      recorded_generations_(std::move(recorded_generations)),
      is_renaming_(is_renaming) {}

SendStep InputComparison::add_fragment(const InputChunk& fragment) {
  has_ledger_history_ |= !verifier_.has_fragment() && fragment.start.offset > 0;
  verified_position_ = fragment.end;
  data_end_ = fragment.is_gap && fragment.start.offset == fragment.end.offset ? fragment.start : fragment.end;
  const Verdict verdict = verifier_.add_fragment(fragment);
  const bool is_listing_compared = options_.is_directory && source_.get_state().is_rest_new;
  return apply_verdict(verdict == Verdict::kUndecided && is_listing_compared ? verifier_.finish() : verdict);
}

SendStep InputComparison::handle_idle_source(bool is_full) {
  const SourceState state = source_.get_state();
  const bool is_rest_new = verifier_.has_fragment() && state.is_rest_new;
  const bool may_leave =
      is_renaming_ && !options_.is_directory && verified_position_.packet_count > 0 && !verifier_.has_equal_packet();
  if (state.is_exhausted || !verifier_.needs_input() || (is_rest_new && options_.is_directory)) {
    return apply_verdict(verifier_.finish());
  }
  if (may_leave || (is_rest_new && verifier_.needs_head())) {
    return apply_verdict(Verdict::kSendRest);
  }
  if (!is_full || verified_position_.offset < kStreamHeadBytes) {  // Less fills only a full file system.
    return SendStep::kWaits;
  }
  if (options_.is_directory || !verifier_.has_equal_packet()) {
    return apply_verdict(Verdict::kSendRest);
  }
  if (verifier_.has_pending_abort()) {
    return SendStep::kAwaitsAborts;
  }
  // The input probably repeats a generation, and only its later bytes can show that.
  source_.release(discarded_position_ = verified_position_);
  return SendStep::kWaits;
}

SendStep InputComparison::apply_verdict(Verdict verdict) {
  // A directory's files are compared one by one while they are sent.
  if (verdict == Verdict::kShorter && options_.is_directory && (has_ledger_history_ || !has_unrecorded_files())) {
    verdict = Verdict::kSendRest;
  }
  if (verifier_.depends_on_pending_abort(verdict)) {
    return SendStep::kAwaitsAborts;
  }
  // A verification that starts again needs the input's start, to find a part that the abort has discarded.
  if (verdict == Verdict::kUndecided && verifier_.has_pending_abort()) {
    return SendStep::kContinues;
  }
  const PrefixVerifier::Match& match = verifier_.get_match();
  // A short input stays until its verdict, because after a crash its start gives the offsets of later generations.
  if (verdict == Verdict::kSendRest || verified_position_.offset >= kStreamHeadBytes) {
    source_.release(match.position);
  }
  if (verdict == Verdict::kUndecided) {
    return SendStep::kContinues;
  }
  report_incomplete_generation();
  if (verdict == Verdict::kSpoolBehindCluster) {
    skip_spool_behind_cluster();
  } else if (verdict != Verdict::kSendRest) {
    if (verdict == Verdict::kShorter) {
      withhold_input();
    }
    source_.release(verified_position_);
    return SendStep::kEnded;
  }
  if (verdict == Verdict::kSendRest && !is_renaming_) {
    report_uncertainty();
  }
  return SendStep::kSendRest;
}

void InputComparison::report_incomplete_generation() {
  if (const std::optional<uint32_t> generation =
          verifier_.find_incomplete_generation(options_.accepted.match.record_offset)) {
    options_.report_failure(ExitCode::kUnavailable,
                            fmt::format("generation {} lacks a part of this input, which was lost and is not "
                                        "sent again, because the cluster has what follows it; {}",
                                        *generation, kLostDataAdvice));
  }
}

void InputComparison::withhold_input() {
  const std::string cause = "the input starts like an earlier generation, but is shorter";
  if (!options_.is_live) {
    options_.report_failure(ExitCode::kBadInput, cause + "; it is not sent; if it differs, use another --stream");
    return;
  }
  if (const uint64_t count = count_discarded_packets()) {
    options_.report_failure(ExitCode::kBadInput, fmt::format("{}; its first {} packets exceeded --spool-bytes and are "
                                                             "not kept; if it differs, use another --stream",
                                                             cause, count));
  }
  if (const std::string path = options_.uncompared_inputs.save_input(source_, verified_position_, true);
      !path.empty()) {
    Reporter::print_notice(options_.describe(cause + "; what cannot be compared is kept in " + path));
  }
}

void InputComparison::skip_spool_behind_cluster() {
  if (const std::string path = options_.uncompared_inputs.save_input(source_, data_end_, false); !path.empty()) {
    Reporter::print_notice(
        options_.describe(fmt::format("the cluster has more of the previous tap's input than its spool, as "
                                      "after a power loss; the spool is not sent again, and is kept in {}",
                                      path)));
  }
  source_.release(data_end_);
  discarded_position_ = {};
}

uint64_t InputComparison::count_discarded_packets() const {
  const InputPosition& matched = verifier_.get_match().position;
  return discarded_position_.index > matched.index ? discarded_position_.packet_count - matched.packet_count : 0;
}

bool InputComparison::has_unrecorded_files() const {
  return std::ranges::any_of(opened_.generations, [this](const GenerationState& state) {
    return state.generation > verifier_.get_match().generation && state.position.byte_count > 0 &&
           !recorded_generations_.contains(state.generation) &&
           (!has_ledger_history_ || have_equal_heads(state.position.stream_checksum, verified_position_.checksum));
  });
}

void InputComparison::report_uncertainty() {
  if (const uint64_t count = count_discarded_packets()) {
    options_.report_failure(ExitCode::kBadInput,
                            fmt::format("the input starts like an earlier generation and then differs, but its "
                                        "start exceeded --spool-bytes; {} packets are dropped; send it as a "
                                        "file or with another --stream",
                                        count));
  }
  if (options_.is_directory && options_.may_lack_ledger && has_unrecorded_files()) {
    Reporter::print_notice(
        options_.describe("--spool-directory has no ledger of some generations, and ingress has no record of all their "
                          "files; any such file that is still present is repeated"));
  } else if (verifier_.is_position_unknown() && source_.get_state().is_released_position_guessed) {
    options_.report_failure(ExitCode::kFailure,
                            fmt::format("the spool has lost its file `progress`, and no generation ends in it; "
                                        "up to {} earlier packets may be neither sent nor counted",
                                        source_.get_state().released.packet_count));
  } else if (verifier_.is_position_unknown()) {
    Reporter::print_notice(
        options_.describe("no generation of this name ends in the spool, so the spool is sent from its last "
                          "acknowledged chunk; chunks that were in flight then may be repeated"));
  }
}

}  // namespace eagerpipe
