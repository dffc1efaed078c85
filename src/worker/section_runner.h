#pragma once

#include "pipeline/capture_stage.h"
#include "routing/section_reader.h"
#include "worker/route_processor.h"

namespace eagerpipe {

/// Applies one stage to the sections of one route: restores its state, processes chunks, and takes snapshots.
class SectionRunner {
 public:
  /// The arguments are those of RouteProcessor.
  SectionRunner(StageHost& host, const RouteOpen& route, const PipelineSpec& pipeline, std::function<void()> on_result)
      : precedes_capture_stage_(host.get_stage_index() < find_capture_stage(pipeline)),
        precedes_merge_(route.lanes.is_merged() && host.get_stage_index() < count_lane_stages(pipeline)),
        processor_(host, route, pipeline, std::move(on_result)) {}

  /// Consumes items until `input` is empty, `output` is full, `max_input_bytes` of data are read, a call continues in
  /// the sandbox, or an excess section ends or is next. Returns that byte count. Throws CallError, or FormatError if
  /// `input` is no valid route.
  size_t run(ChannelReceiver& input, TurnOutput& output, size_t max_input_bytes);
  /// Whether `run` would make progress with an output that has room.
  bool is_ready(ChannelReceiver& input) const {
    return !processor_.is_waiting() &&
           (processor_.has_result() || !deferred_output_.empty() || input.peek() != nullptr);
  }
  /// The share of the section that `run` would continue or begin.
  TrafficShare peek_share(ChannelReceiver& input) const;

  const Barrier& get_latest_barrier() const { return barrier_; }
  /// The latest barrier's snapshot needs further calls of continue_snapshot, which throws CallError.
  bool is_writing_snapshot() const { return is_writing_snapshot_; }
  void continue_snapshot();
  /// Returns the snapshot for the latest barrier, once.
  std::optional<Bytes> take_snapshot() { return std::exchange(snapshot_, std::nullopt); }

  /// The current or last chunk.
  const ChunkBegin& get_chunk() const { return chunk_; }
  bool is_restored() const { return has_begun_restore_ && section_ != RestoreBegin::kType; }
  uint64_t get_chunk_byte_count() const { return chunk_byte_count_; }
  const RouteProcessor& get_processor() const { return processor_; }
  /// Includes the runner's buffers, which are not transfer memory.
  size_t get_state_bytes() const {
    return processor_.get_state_bytes() + incoming_snapshot_.capacity() + deferred_output_.capacity();
  }

 private:
  // These return the count of data bytes that they have consumed.
  size_t handle_item(ChannelReceiver& input, TurnOutput& output, size_t max_size);
  size_t handle_data(const Slice& data, ChannelReceiver& input, TurnOutput& output);
  size_t call_stage(StageMethod method, ByteView bytes, ChannelReceiver& input, TurnOutput& output);
  size_t complete_call(uint64_t return_value, ChannelReceiver& input);

  /// Whether the current chunk passes without a call of this stage.
  bool is_bypassed() const {
    return precedes_merge_ || chunk_.bypass.includes_stage(processor_.get_call().stage_index);
  }
  void pass_barrier(ChannelReceiver& input, TurnOutput& output);
  void begin_section(ChannelReceiver& input, TurnOutput& output);
  void end_section(ChannelReceiver& input, TurnOutput& output);
  void make_last_call(ChannelReceiver& input, TurnOutput& output);
  size_t read_snapshot(const Slice& data, TurnOutput& output);
  /// The size that `incoming_snapshot_` is known to reach.
  size_t get_expected_snapshot_size() const;
  void write_deferred_output(TurnOutput& output);

  SectionReader reader_;
  /// The type of the open section's begin message, or kDataType between sections.
  MessageType section_ = kDataType;
  Barrier barrier_;
  bool has_begun_restore_ = false;
  bool is_writing_snapshot_ = false;
  bool precedes_capture_stage_;
  /// The chunks are the merged records of lanes, which have passed this stage.
  bool precedes_merge_;
  /// The section's last call has returned, so its end follows the deferred output.
  bool is_section_complete_ = false;
  ChunkBegin chunk_;
  /// The sum of the chunks' sizes at ingress.
  uint64_t chunk_byte_count_ = 0;
  /// What the last call wrote beyond its turn's budget. It is sent before the next item is handled (I2).
  Bytes deferred_output_;
  size_t written_deferred_bytes_ = 0;
  RouteProcessor processor_;
  /// This stage's part of the restore section, with its size prefix.
  Bytes incoming_snapshot_;
  std::optional<Bytes> snapshot_;
};

}  // namespace eagerpipe
