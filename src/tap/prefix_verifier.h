#pragma once

#include "protocol/tap_messages.h"
#include "tap/chunk_source.h"

namespace eagerpipe {

/// Compares an input with what a generation has accepted, however either was cut.
class PrefixVerifier {
 public:
  enum class Verdict : uint8_t {
    kUndecided,
    /// The input belongs in a new generation.
    kDifferent,
    /// The generation is closed and has exactly this input.
    kComplete,
    /// The generation is open and has a prefix of the input.
    kResume,
  };

  explicit PrefixVerifier(const StreamPosition& accepted) : accepted_(accepted) {}

  /// Takes the input's next chunk. With kResume, it removes the accepted bytes from `chunk`.
  Verdict add_chunk(InputChunk& chunk);

  /// The chunks so far have reached the accepted position with the same checksum.
  bool has_matched() const { return has_matched_; }
  /// The chunks so far start like the generation.
  bool has_equal_head() const { return has_equal_head_; }

 private:
  StreamPosition accepted_;
  std::optional<uint64_t> checksum_;
  bool has_equal_head_ = false;
  bool has_matched_ = false;
};

}  // namespace eagerpipe
