#pragma once

#include <memory>

#include "eagerpipe/stage.h"
#include "protocol/route_messages.h"
#include "worker/turn_output.h"

namespace eagerpipe {

/// Applies one stage to the sections of one route: restores its state, processes chunks, and adds to checkpoints.
class SectionRunner {
 public:
  /// Creates the stream's processor from a snapshot; in a child process if `is_isolated`.
  using ProcessorFactory = std::function<std::unique_ptr<StreamProcessor>(ByteView snapshot, bool is_isolated)>;

  SectionRunner(size_t stage_index, ProcessorFactory create_processor)
      : stage_index_(stage_index), create_processor_(std::move(create_processor)) {}

  /// Consumes items until `input` is empty, `output` is full, or `max_input_bytes` of data are read, and returns that
  /// byte count. Passes on what the stage throws.
  size_t run(ChannelReceiver& input, TurnOutput& output, size_t max_input_bytes);

  bool is_in_chunk() const { return section_ == ChunkBegin::kType; }
  /// The current or last chunk.
  const ChunkBegin& get_chunk() const { return chunk_; }
  uint64_t get_chunk_byte_count() const { return chunk_byte_count_; }
  const StreamProcessor* get_processor() const { return processor_.get(); }
  size_t get_state_bytes() const { return processor_ == nullptr ? 0 : processor_->get_state_bytes(); }

 private:
  bool starts_recovery(const ChannelItem& message) const;
  void begin_section(const ChannelItem& message, TurnOutput& output);
  size_t handle_data(const Slice& data, TurnOutput& output);
  /// Returns false if the output became full first.
  bool end_section(TurnOutput& output);
  size_t read_snapshot(const Slice& data, TurnOutput& output);
  bool write_snapshot(TurnOutput& output);
  void set_isolation(bool is_isolated);

  size_t stage_index_;
  ProcessorFactory create_processor_;
  std::unique_ptr<StreamProcessor> processor_;
  bool is_isolated_ = false;
  /// The type of the open section's begin message, or kDataType between sections.
  MessageType section_ = kDataType;
  ChunkBegin chunk_;
  /// The sum of the chunks' sizes at ingress.
  uint64_t chunk_byte_count_ = 0;
  /// A snapshot in transit, with its size prefix. It counts as stage state, not as transfer memory.
  Bytes snapshot_;
  size_t written_snapshot_bytes_ = 0;
};

}  // namespace eagerpipe
