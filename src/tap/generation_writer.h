#pragma once

#include "tap/capture_filter.h"
#include "tap/chunk_queue.h"

namespace eagerpipe {

/// Turns what follows a source's accepted prefix into the chunks of one generation, and releases them once they are
/// accepted. Each chunk tells ingress which part of the input it is.
class GenerationWriter {
 public:
  GenerationWriter(ReadScheduler& scheduler, ChunkSource& source, const SenderOptions& options,
                   LaneSender::Handlers lane_handlers)
      : scheduler_(scheduler), source_(source), options_(options), lane_handlers_(std::move(lane_handlers)) {}
  ~GenerationWriter() { queue_.reset({}); }

  /// Continues at the generation's accepted position.
  void open_generation(const StreamOpened& opened);
  /// Follows each read of the source.
  void inspect_chunk(const InputChunk& chunk);
  /// Starts again after the match of a comparison, which has had to drop `dropped_packet_count` packets.
  void resume_after(const PrefixVerifier& verifier, uint64_t dropped_packet_count);

  bool needs_chunk() const {
    return (needs_next_generation_ || !queue_.get_position().is_closed) && queue_.needs_chunk();
  }
  /// Reads and queues the source's next chunk, whose size it adds to `read_bytes`. Throws Error.
  SendStep queue_chunk(size_t& read_bytes);
  /// These three are as in TapStreamHandler. `history` is that of the stream's ingress partition.
  std::optional<TapChunk> start_chunk(uint64_t sequence);
  void read_chunk(MutableByteView destination);
  void accept_chunks(uint64_t next_sequence, uint64_t history);

  const ChunkQueue& get_queue() const { return queue_; }
  CaptureFilter& get_filter() { return filter_; }

  /// What is known of the input so far.
  GenerationHint hint;

 private:
  /// Removes what is before resume_offset_. Returns false if nothing is left. Throws Error if those bytes are not the
  /// ones that were compared.
  bool skip_accepted_bytes(InputChunk& chunk);
  void push_chunk(InputChunk chunk, std::vector<CapturePrefix> prefixes);
  /// Opens the generation's lanes at the first call.
  LaneSender& require_lanes();

  ReadScheduler& scheduler_;
  ChunkSource& source_;
  const SenderOptions& options_;
  LaneSender::Handlers lane_handlers_;
  CaptureFilter filter_{source_, options_};
  uint32_t generation_ = 0;
  GenerationHint saved_hint_;
  /// The end of the accepted prefix, and the input's checksum there during the comparison.
  uint64_t resume_offset_ = 0;
  uint64_t resume_checksum_ = 0;
  /// The opened generation cannot take the rest. The next one is opened only if there is a rest.
  bool needs_next_generation_ = false;
  ChunkQueue queue_{scheduler_, options_.lane_count};
  /// The rest of the started chunk.
  ByteView unread_;
  /// With several lanes, the generation itself gets only the chunks' headers.
  LaneInfo lane_info_;
  std::optional<LaneSender> lanes_;
};

}  // namespace eagerpipe
