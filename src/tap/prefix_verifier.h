#pragma once

#include <algorithm>
#include <functional>
#include <set>
#include <vector>

#include "base/stream_checksum.h"
#include "capture/capture_scanner.h"
#include "protocol/tap_messages.h"
#include "tap/generation_hint.h"

namespace eagerpipe {

/// Finds how much of an input the generations of its stream have accepted, however either was cut.
///
/// A generation holds the start of an input, or else a preamble and what follows the last whole record of an earlier
/// generation. So each match gives the offsets at which later generations could end.
class PrefixVerifier {
 public:
  enum class Verdict : uint8_t {
    kUndecided,
    /// The input after get_match() is not accepted.
    kSendRest,
    /// All of the input is accepted, and needs no end of stream.
    kComplete,
    /// The input starts like a generation and ends before it. No checksum can tell whether they differ in between.
    kShorter,
    /// As kShorter, but the generation got its bytes from this spool, whose end a power loss or a restore has removed.
    kSpoolBehindCluster,
  };

  /// The longest accepted prefix.
  struct Match {
    /// Nothing if no packet is accepted.
    std::optional<uint32_t> generation;
    /// Where `generation` ends, and where its last whole record does.
    uint64_t offset = 0;
    uint64_t record_offset = 0;
    /// The start or end of a fragment, before which all is accepted.
    InputPosition position;
    /// The input's checksums at the two offsets.
    uint64_t checksum = 0;
    uint64_t record_checksum = 0;
  };

  /// Returns what this host may know of a generation.
  using HintLoader = std::function<std::vector<GenerationHint>(uint32_t generation)>;

  /// `mappings` is StreamOpened::input_mappings, and `pending_aborts` is that message's too.
  PrefixVerifier(const std::vector<GenerationState>& generations, const HintLoader& load_hints,
                 const std::vector<InputMapping>& mappings = {},
                 const std::vector<GenerationState>& pending_aborts = {});

  Verdict add_fragment(const InputChunk& fragment);
  /// Decides although no fragment was the last.
  Verdict finish() const;

  /// The abort of a generation that may have a part of this input waits for the sink.
  bool has_pending_abort() const {
    return std::ranges::any_of(generations_, [](const Generation& generation) {
      return generation.is_abort_pending && !generation.has_other_start;
    });
  }
  /// The match or `verdict` keeps input from being sent because of chunks that a pending abort can discard.
  bool depends_on_pending_abort(Verdict verdict) const;

  const Match& get_match() const { return match_; }
  bool has_fragment() const { return start_.has_value(); }
  /// Input that no earlier sender had could still extend the match.
  bool needs_input() const;
  /// The head is incomplete or has only metadata, so its checksum cannot tell new input from a repetition.
  bool needs_head() const { return end_.offset < kStreamHeadBytes || !has_packet_in_head_; }
  /// Some packet is known to equal a generation's, so the input probably repeats that.
  bool has_equal_packet() const;
  /// An earlier sender had the input, and no generation ends in what is left of it.
  bool is_position_unknown() const { return is_position_unknown_; }
  /// This host has sent the latest generation.
  bool has_latest_hint() const { return !generations_.empty() && generations_.back().is_from_this_host; }
  InputMapping get_latest_mapping() const { return generations_.back().get_mapping(); }
  /// For an input that is compared from its start: a generation before, in or after which a part of it is lost,
  /// although the match is later. Another name may have the bytes before `known_offset`.
  std::optional<uint32_t> find_incomplete_generation(uint64_t known_offset) const;
  /// `generation` is listed, and has lost accepted chunks of an input whose source has released all before `position`.
  /// During an abort, the chunks without a known result count as lost.
  bool has_lost_released_input(uint32_t generation, const InputPosition& position) const;
  /// What is known of the input before `position`, which a spool has released.
  GenerationHint find_hint(const InputPosition& position) const;

 private:
  struct Generation : GenerationState {
    /// The end of the chunks that no pending abort can discard. `position` is that of all accepted ones.
    StreamPosition retained_position;
    bool is_abort_pending = false;
    std::optional<GenerationHint> hint;
    bool is_from_this_host = false;
    /// Of a library's generation. It is no hint, because that generation may continue an earlier one.
    std::optional<InputMapping> first_packet;
    bool has_equal_first_packet = false;
    /// Its first packet is the one that follows a match.
    bool has_continued_packet = false;
    /// Its input had another first packet.
    bool has_other_start = false;
    /// Where it ends in the input.
    std::optional<uint64_t> match_offset;
    /// Where it starts in the input, if it has matched as a library's continuation.
    std::optional<uint64_t> continuation_offset;
    /// The highest of its candidates so far.
    uint64_t max_end_offset = 0;
    /// It cannot end after the last fragment.
    bool is_excluded = false;

    InputMapping get_mapping() const { return hint ? hint->mapping : InputMapping{}; }
    uint64_t get_start_offset() const { return continuation_offset.value_or(get_mapping().start_offset); }
  };

  /// The Python client computes the checksum of a generation from that one's own bytes, including its preamble.
  struct Continuation {
    /// In the input.
    uint64_t offset = 0;
    uint64_t byte_count = 0;
    uint64_t checksum = 0;
    /// The first generation that ends where this starts. A later one may have only a drop count.
    uint32_t predecessor = 0;

    Continuation advance_to(const InputChunk& fragment, uint64_t end_offset) const;
  };

  bool is_spool_behind_cluster() const;
  /// The input's offset from which a matched generation may have lost chunks of it.
  std::optional<uint64_t> find_loss_offset(const Generation& generation) const;
  /// It continues an input whose previous generation a recovery has lost.
  bool has_lost_predecessor(const Generation& generation) const;
  /// Input between the match and the start of `generation` is lost.
  bool follows_lost_input(const Generation& generation) const;
  bool may_be_continuation(const Generation& generation) const;
  void add_candidate(uint64_t offset, size_t generation_index);
  /// For the generations after that one, which ends at the match. `prefix` is that of the match.
  void add_successor_candidates(size_t generation_index, const CaptureRecordPrefix& prefix);
  void compare_candidates(const InputChunk& fragment);
  void compare_continued_packet(const InputChunk& fragment);
  void remove_contradicted_candidates(const InputChunk& fragment);
  void record_match(const InputChunk& fragment, size_t generation_index, uint64_t offset);
  bool has_equal_head(const Generation& generation) const {
    return have_equal_heads(generation.position.stream_checksum, end_.checksum);
  }

  std::vector<Generation> generations_;
  /// A gap has packets but no bytes, so it does not show that the input repeats a hint's head.
  bool has_compared_packet_ = false;
  bool has_compared_first_packet_ = false;
  bool has_packet_in_head_ = false;
  /// Of the first packet.
  size_t preamble_bytes_ = 0;
  bool continues_generation_ = false;
  /// The offsets at which generations could end, with their indexes.
  std::set<std::pair<uint64_t, size_t>> candidates_;
  std::optional<InputPosition> start_;
  InputPosition end_;
  /// The end of the fragments that an earlier sender had, and of the last one with a drop count.
  InputPosition sent_end_;
  uint64_t drop_end_index_ = 0;
  Match match_;
  /// The match is in a gap or before a drop count, so a later fragment may end with the generation's checksum.
  bool is_match_inexact_ = false;
  /// Starts after the match.
  std::optional<Continuation> continuation_;
  /// The highest offset at which a closed generation ends.
  std::optional<uint64_t> closed_offset_;
  bool is_open_generation_matched_ = false;
  bool is_position_unknown_ = false;
  bool has_matched_pending_abort_ = false;
};

}  // namespace eagerpipe
