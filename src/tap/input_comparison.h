#pragma once

#include "tap/sender_options.h"

namespace eagerpipe {

/// Compares a source with the generations of a name, releases what they have, and reports what cannot be compared.
/// Methods throw Error.
class InputComparison {
 public:
  enum class Result : uint8_t {
    kUndecided,
    /// The input after the verifier's match must be sent.
    kSendRest,
    kNothingToSend,
    /// The result depends on an abort that waits for the sink.
    kAwaitsAborts,
  };

  /// With `is_renaming`, the comparison only finds where a sender under another name must start.
  /// `recorded_generations` have CaptureRecords of all their files.
  InputComparison(const SenderOptions& options, ChunkSource& source, const StreamOpened& opened, bool is_renaming,
                  std::set<uint32_t> recorded_generations);

  const PrefixVerifier& get_verifier() const { return verifier_; }
  /// `fragment` is the source's next.
  Result add_fragment(const InputChunk& fragment);
  /// The source has no further fragment now. It `is_full` if it was so before that read.
  Result handle_idle_source(bool is_full);
  /// The input has a packet beyond the match.
  bool has_unmatched_packet() const {
    return verified_position_.offset > verifier_.get_match().offset && verified_position_.packet_count > 0;
  }
  /// After kSendRest: the packets that the source had to release, and that no generation has.
  uint64_t get_dropped_count() const { return dropped_count_; }

 private:
  Result apply_verdict(PrefixVerifier::Verdict verdict);
  /// Keeps and reports the input that a generation may have.
  void withhold_input();
  /// Keeps the spool, except for a final gap, which stands for packets that were lost before they were sent.
  void skip_spool_behind_cluster();
  uint64_t count_discarded_packets() const;
  void report_uncertainty();
  /// A generation after the match may have files of this directory, and has no records that say so.
  bool has_unrecorded_files() const;
  void report_incomplete_generation();

  const SenderOptions& options_;
  ChunkSource& source_;
  PrefixVerifier verifier_;
  const StreamOpened& opened_;
  std::set<uint32_t> recorded_generations_;
  bool is_renaming_;
  /// The source had released its start before the comparison.
  bool has_ledger_history_ = false;
  /// The end of the fragments that the verifier has passed, and of those that a full source had to release unverified.
  InputPosition verified_position_;
  InputPosition discarded_position_;
  /// As verified_position_, but before the last fragment if that is a gap without bytes.
  InputPosition data_end_;
  uint64_t dropped_count_ = 0;
};

PrefixVerifier create_verifier(const SenderOptions& options, const StreamOpened& opened);

}  // namespace eagerpipe
