#pragma once

#include "tap/sender_options.h"

namespace eagerpipe {

/// Compares a source with the generations of a name, releases what they have, and reports what cannot be compared.
/// Methods throw Error.
class InputComparison {
 public:
  /// With `is_renaming`, the comparison only finds where a sender under another name must start.
  /// `recorded_generations` have CaptureRecords of all their files.
  InputComparison(const SenderOptions& options, ChunkSource& source, const StreamOpened& opened, bool is_renaming,
                  std::set<uint32_t> recorded_generations);

  const PrefixVerifier& get_verifier() const { return verifier_; }
  /// Names the generation from which an abort, a recovery or a restore has taken chunks that the source has released;
  /// empty if there is none. `history` is the PartitionInfo::history of the stream's ingress partition.
  std::string find_released_loss(uint64_t history);
  /// `fragment` is the source's next.
  SendStep add_fragment(const InputChunk& fragment);
  /// The source has no further fragment now. It `is_full` if it was so before that read.
  SendStep handle_idle_source(bool is_full);
  /// The input has a packet beyond the match.
  bool has_unmatched_packet() const {
    return verified_position_.offset > verifier_.get_match().offset && verified_position_.packet_count > 0;
  }
  /// The packets that a full source had to release, and that no generation is known to have.
  uint64_t count_discarded_packets() const;

 private:
  SendStep apply_verdict(PrefixVerifier::Verdict verdict);
  /// Keeps and reports the input that a generation may have.
  void withhold_input();
  /// Keeps the spool, except for a final gap, which stands for packets that were lost before they were sent.
  void skip_spool_behind_cluster();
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
};

PrefixVerifier create_verifier(const SenderOptions& options, const StreamOpened& opened);

}  // namespace eagerpipe
