#pragma once

#include <map>
#include <vector>

#include "client/stream_checksum.h"
#include "protocol/tap_messages.h"
#include "tap/chunk_source.h"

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
  };

  /// The longest accepted prefix.
  struct Match {
    /// Nothing if no packet is accepted.
    std::optional<uint32_t> generation;
    /// Where `generation` ends, and where its last whole record does. Both are 0 for numbered input.
    uint64_t offset = 0;
    uint64_t record_offset = 0;
    /// The start or end of a fragment, before which all is accepted.
    InputPosition position;
  };

  /// `known_head` is the start of the input that this host sent last, with which an input that is shorter than
  /// kStreamHeadBytes can be compared.
  explicit PrefixVerifier(std::vector<GenerationState> generations, Bytes known_head = {});

  Verdict add_fragment(const InputChunk& fragment);
  /// Decides although no fragment was the last.
  Verdict finish() const;

  const Match& get_match() const { return match_; }
  /// The input is too short to compare its head, and is not known to repeat one.
  bool needs_head() const { return end_.offset < kStreamHeadBytes && end_.packet_count > 0 && !is_known_head(); }
  /// An earlier sender had the input, and no generation ends in what is left of it.
  bool is_position_unknown() const { return is_position_unknown_; }

 private:
  Verdict add_numbered_fragment(const InputChunk& fragment);
  void record_match(const InputChunk& fragment, size_t generation_index, uint64_t offset);
  bool has_equal_head(const GenerationState& generation) const;
  bool is_known_head() const;

  std::vector<GenerationState> generations_;
  Bytes known_head_;
  bool is_known_head_prefix_ = true;
  /// A gap has packets but no bytes, so it does not show that the input repeats `known_head_`.
  bool has_compared_packet_ = false;
  /// The offsets at which generations could end, with their indexes.
  std::multimap<uint64_t, size_t> candidates_;
  std::optional<InputPosition> start_;
  InputPosition end_;
  Match match_;
  /// The highest offset at which a closed generation ends.
  std::optional<uint64_t> closed_offset_;
  bool is_open_generation_matched_ = false;
  bool is_position_unknown_ = false;
};

/// The whole records at the start of a chunk.
struct RecordPrefix {
  size_t size = 0;
  /// What a stream needs if it starts after them.
  Bytes preamble;
};

RecordPrefix scan_record_prefix(const InputChunk& chunk, size_t max_size);

}  // namespace eagerpipe
