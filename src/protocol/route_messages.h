// Service::kRoute and Service::kFeedback.
//
// A route is a chain of channels from ingress through every stage to the sink, for one stream epoch. Each carries
// RouteOpen and then sections. A section is a begin message, data bytes and SectionEnd; the first is the restore
// section. The sink completes the route with a feedback channel to ingress. Closing any channel closes them all.
//
// A checkpoint is, for each stage in order, a 64-bit size and that stage's snapshot.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <string>
#include <vector>

#include "base/identifiers.h"
#include "eagerpipe/serialization.h"
#include "eagerpipe/stream.h"

namespace eagerpipe {

/// Orders the routes of a stream (I10).
struct StreamEpoch {
  uint32_t partition_epoch = 0;
  uint64_t counter = 0;

  auto operator<=>(const StreamEpoch&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(partition_epoch, counter);
  }
};

/// Ingress draws stream identifiers at random. Their low bits are zero, so that log keys can add an entry kind.
inline constexpr uint64_t kEntryKindMask = 7;

/// A selection of stages is one stage's index, or one of these.
inline constexpr uint8_t kNoStage = 0xff;
inline constexpr uint8_t kAllStages = 0xfe;

inline bool includes_stage(uint8_t selection, size_t stage_index) {
  return selection == stage_index || selection == kAllStages;
}

/// The chunks without a result below sequence `end` may have made a node of the selected stages fail.
struct SuspectChunks {
  uint8_t stage = kNoStage;
  uint64_t end = 0;

  void add(const SuspectChunks& other, uint64_t result_count) {
    if (other.end > result_count) {
      stage = end > result_count && stage != other.stage ? kAllStages : other.stage;
      end = std::max(end, other.end);
    }
  }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(stage, end);
  }
};

struct RouteOpen {
  static constexpr uint8_t kType = 1;

  PartitionId partition = 0;
  uint64_t stream_id = 0;
  StreamInfo stream;
  StreamEpoch epoch;
  ShardId ingress;
  uint32_t pipeline_version = 0;
  /// The sender's map version.
  uint64_t map_version = 0;
  /// Bytes per second at ingress; 0 for a new stream.
  double byte_rate = 0;
  /// One shard per stage: the chosen one up to the receiver, and after it the previous route's, which is kept if
  /// usable.
  std::vector<ShardId> hops;
  /// Shards to avoid while there is an alternative.
  std::vector<ShardId> suspects;
  SuspectChunks suspect_chunks;
  /// Per stage, the previous route's hop may have got the chunks below this sequence. They become suspects if the hop
  /// changes, because only one that passes this message on is known not to hang. Empty after a planned move.
  std::vector<uint64_t> forwarded_ends;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(partition, stream_id, stream, epoch, ingress, pipeline_version, map_version, byte_rate, hops, suspects);
    serialize_appended(archive, suspect_chunks, forwarded_ends);
  }
};

/// The data is the rest of a checkpoint: each stage removes its own snapshot. It is empty for a new stream.
struct RestoreBegin {
  static constexpr uint8_t kType = 2;

  template <class Archive>
  void serialize(Archive& /*archive*/) {}
};

/// The data is the chunk, or the previous stage's output for it.
struct ChunkBegin {
  static constexpr uint8_t kType = 3;

  ChunkInfo chunk;
  /// The stream is catching up after a failure, and yields to others.
  bool is_recovery = false;
  /// The chunk is a suspect at the selected stages, which run it in a child process.
  uint8_t isolated_stage = kNoStage;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(chunk, is_recovery, isolated_stage);
  }
};

/// The data is a growing checkpoint: each stage appends its snapshot. The sink passes the section to ingress.
struct BarrierBegin {
  static constexpr uint8_t kType = 4;

  template <class Archive>
  void serialize(Archive& /*archive*/) {}
};

struct SectionEnd {
  static constexpr uint8_t kType = 5;

  template <class Archive>
  void serialize(Archive& /*archive*/) {}
};

// Replies, which each hop passes upstream.

/// Says why the route is about to close.
struct RouteReset {
  static constexpr uint8_t kType = 6;

  enum class Cause : uint8_t {
    /// `suspect` was lost, with the chunks in flight.
    kHopLost,
    /// `suspect`, if valid, cannot serve the route.
    kUnavailable,
    /// Chunk `sequence` made the stage on `suspect` fail.
    kStageFailed,
    /// The route has reached the sink, which cannot open the feedback channel.
    kIngressUnreachable,
    /// `suspect` is far slower than its alternatives. The route stays open unless ingress closes it.
    kHopSlow,
  };

  Cause cause = Cause::kUnavailable;
  ShardId suspect;
  uint64_t sequence = 0;
  /// How long a lost or slow `suspect` has not answered. A younger chunk cannot have made it hang.
  uint64_t silence_ms = 0;
  std::string message;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(cause, suspect);
    archive(cause == Cause::kStageFailed ? sequence : silence_ms, message);
  }
};

/// Asks ingress for a planned move away from `shard`.
struct MoveRequest {
  static constexpr uint8_t kType = 7;

  ShardId shard;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(shard);
  }
};

// The feedback channel.

/// The first message. The sink has durably fenced older stream epochs.
struct RouteAttached {
  static constexpr uint8_t kType = 8;

  PartitionId partition = 0;
  uint64_t stream_id = 0;
  StreamEpoch epoch;
  std::vector<ShardId> hops;
  ShardId sink;
  uint64_t committed_count = 0;
  /// Of this and all earlier routes.
  SuspectChunks suspect_chunks;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(partition, stream_id, epoch, hops, sink, committed_count);
    serialize_appended(archive, suspect_chunks);
  }
};

struct RouteProgress {
  static constexpr uint8_t kType = 9;

  /// The stream's results below this sequence are committed.
  uint64_t committed_count = 0;
  /// The sink's log is full. It repeats this message while the route waits for space.
  bool is_sink_full = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(committed_count, is_sink_full);
  }
};

/// A reply on the feedback channel: the chunks below this sequence, as this route carries them, are accepted (I10).
struct AcceptMark {
  static constexpr uint8_t kType = 10;

  uint64_t accepted_count = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(accepted_count);
  }
};

// Control messages of a route link.

/// From a stage shard to its producers.
struct LoadReport {
  static constexpr uint8_t kType = 11;
  /// The share of a change that `load` does not show yet shrinks by this factor every 100 ms.
  static constexpr double kDecayPerInterval = 0.85;

  /// The share of time that the stage computes, plus a penalty for queueing. Above 1, the shard is overloaded. While
  /// recovering streams take all spare time, it is the share that will remain after they have caught up.
  float load = 0;
  /// The load that one byte per second at ingress adds.
  float load_per_byte_rate = 0;
  uint32_t stream_count = 0;
  /// The highest mean load of any later stage.
  float downstream_load = 0;
  /// The shard's stage state is at its limit.
  bool is_full = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(load, load_per_byte_rate, stream_count, downstream_load, is_full);
  }
};

/// From a producer to a stage shard whose load, as the producer sees it, is above the mean of its alternatives.
struct OverloadNotice {
  static constexpr uint8_t kType = 12;

  float load = 0;
  float mean_load = 0;
  /// The fraction of `mean_load` by which `load` may exceed it.
  float tolerance = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(load, mean_load, tolerance);
  }
};

}  // namespace eagerpipe
