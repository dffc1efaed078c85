#pragma once

#include "tap/chunk_queue.h"
#include "tap/sender_options.h"

namespace eagerpipe {

/// Records on this host what a sender gives to each generation, and finds out later whether the cluster has lost that.
/// Each `history` is the PartitionInfo::history of the stream's ingress partition.
class GenerationTracker {
 public:
  explicit GenerationTracker(const SenderOptions& options) : options_(options) {}

  /// Reports once if an abort, a recovery or a restore has taken chunks before `released`, which the source has
  /// forgotten.
  void report_losses(const StreamOpened& opened, const PrefixVerifier& verifier, const InputPosition& released,
                     uint64_t history);
  /// Follows each queued chunk, which ends at `byte_count` in `generation`. It gives the chunk the new mapping, if any.
  void record_chunk(uint32_t generation, uint64_t byte_count, uint64_t history, ChunkQueue::Chunk& chunk);
  void record_acceptance(uint32_t generation, uint64_t history, const ChunkQueue::Chunk& chunk) const;

  /// What is known of the input so far.
  GenerationHint hint;

 private:
  /// Names the generation that has lost them; empty if there is none.
  std::string find_loss(const StreamOpened& opened, const PrefixVerifier& verifier, const InputPosition& released,
                        uint64_t history) const;

  const SenderOptions& options_;
  GenerationHint saved_hint_;
  bool has_reported_loss_ = false;
};

}  // namespace eagerpipe
