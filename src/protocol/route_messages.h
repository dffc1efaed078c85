// Service::kRoute, Service::kFeedback and Service::kSnapshot.
//
// A route is a chain of channels from ingress through every stage to the sink, for one stream epoch. Each carries
// RouteOpen and then sections and barriers. A section is a begin message, data bytes and SectionEnd, or a WholeChunk;
// the first is the restore section. The sink completes the route with a feedback channel to ingress. Closing any of
// these channels closes them all.
//
// A checkpoint has one part for each hop, in the route's order. A stage's part is a 64-bit size and its snapshot, and
// the rest is the sink's. At a barrier, each hop sends its part straight to ingress.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "base/identifiers.h"
#include "base/traffic_share.h"
#include "eagerpipe/serialization.h"
#include "eagerpipe/stream.h"
#include "protocol/lane_messages.h"

namespace eagerpipe {

/// Ingress draws stream identifiers at random. Their low bits are zero, so that log keys can add an entry kind.
inline constexpr uint64_t kEntryKindMask = 7;

/// Bit n is set for the stage with index n.
using StageSet = uint64_t;
inline constexpr size_t kMaxStageCount = 64;

inline StageSet make_stage_set(size_t stage_index) {
  return stage_index < kMaxStageCount ? StageSet{1} << stage_index : 0;
}

/// The section of a route for which a stage was called.
enum class StageCall : uint8_t { kRestore, kChunk, kSnapshot };

/// Raise it in each release whose built-in stages can give other results for the same input. The sink then compares the
/// replay of each open stream with its stored results (I9). 0 stands for unknown code, such as that of release 0.2.0.
inline constexpr uint32_t kAnalysisRevision = 2;

/// Takes a chunk past the stages from `stage_index` on, which are not called for it. The sink writes its result.
struct StageBypass {
  enum class Kind : uint8_t {
    kNone,
    /// The stage fails on a quarantined chunk.
    kFailure,
    /// It did so on the previous chunk too, and continues without its state.
    kRestart,
    /// The chunk ends an aborted stream.
    kAbort,
  };

  Kind kind = Kind::kNone;
  uint8_t stage_index = 0;

  bool includes_stage(size_t index) const { return kind != Kind::kNone && index >= stage_index; }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(kind, stage_index);
  }
};

/// The ResultHeader::origin_id of a stream's chunks from `first_sequence` to the next range.
struct OriginRange {
  uint64_t first_sequence = 0;
  uint64_t origin_id = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(first_sequence, origin_id);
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
  /// usable. Empty for a route that leads straight to the sink, like that of an aborted stream.
  std::vector<ShardId> hops;
  /// Shards to avoid while there is an alternative, the latest first.
  std::vector<ShardId> suspects;
  /// These stages run the whole route in a child process, including its restore and its snapshots.
  StageSet isolated_stages = 0;
  /// Ingress knows that the results below this sequence were committed. A sink partition that has lost some of them in
  /// a recovery continues from here.
  uint64_t result_count = 0;
  /// The previous route had a chunk without a result, and ended without a hop's report, as when the primary changes.
  bool keeps_healthy_hops = false;
  /// Of the code that has written the results after the checkpoint.
  uint32_t analysis_revision = kAnalysisRevision;
  /// Of the chunks that the route can carry, in sequence order.
  std::vector<OriginRange> origins;
  /// When ingress created the stream; zero before version 0.3.0.
  StreamEpoch creation_epoch;
  /// If a recovery of ingress can have brought the stream back, it has at least this many results when it ends.
  /// Otherwise 0.
  uint64_t min_final_count = 0;
  /// A lane's route has the merged stream as `stream`, and only the hops that run in lanes. These hops pass a merged
  /// stream's chunks on unchanged.
  LaneInfo lanes;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(partition, stream_id, stream, epoch, ingress, pipeline_version, map_version, byte_rate, hops, suspects,
            isolated_stages, result_count, keeps_healthy_hops, analysis_revision, origins, creation_epoch,
            min_final_count, lanes);
    if (lanes.is_lane()) {
      stream.lane_index = lanes.index;
      stream.lane_count = lanes.count;
    }
  }
};

/// The data is the rest of a checkpoint: each stage removes its own snapshot. It is empty for a new stream.
struct RestoreBegin {
  static constexpr uint8_t kType = 2;

  TrafficShare share;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(share);
  }
};

/// The data is the chunk, or the previous stage's output for it.
struct ChunkBegin {
  static constexpr uint8_t kType = 3;

  ChunkInfo chunk;
  /// Each hop schedules the route with it, until the next chunk.
  TrafficShare share;
  /// Replaces RouteOpen::byte_rate.
  float byte_rate = 0;
  StageBypass bypass;
  /// The chunk is excess traffic because of its stream's own rate, and not only because of a failure.
  bool is_surplus = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(chunk, share, byte_rate, bypass, is_surplus);
  }
};

/// Stands between two sections. Each hop passes it on, and sends ingress a SnapshotOffer. Ingress sends the next
/// barrier only after it has had the offers of all hops.
struct Barrier {
  static constexpr uint8_t kType = 4;

  /// Nothing waits for this checkpoint, so its parts may wait for the batches of their links.
  bool is_deferrable = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(is_deferrable);
  }
};

struct SectionEnd {
  static constexpr uint8_t kType = 5;

  template <class Archive>
  void serialize(Archive& /*archive*/) {}
};

/// A small chunk section in one message: ChunkBegin, followed by all of the data.
struct WholeChunk : ChunkBegin {
  static constexpr uint8_t kType = 24;
  static constexpr size_t kHeaderBytes = 46;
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
    /// The code of the stage on `suspect` threw in `call`, or crashed or timed out in a child process.
    kStageFailed,
    /// `suspect` cannot create its stage for the route's pipeline version. A hop finds this out at the restore section
    /// and not earlier, because a route must be able to attach before its stream can leave that version.
    kVersionUnusable,
    /// The route has reached the sink, which cannot open the feedback channel.
    kIngressUnreachable,
    /// `suspect` is far slower than its alternatives. The route stays open unless ingress closes it.
    kHopSlow,
    /// The sink has discarded the route's input while it waited for space, and has some now.
    kSinkHasSpace,
    /// The stream is new to the sink, and its tenant has no space there.
    kSinkFull,
  };
  static constexpr std::array kCauseNames{
      "hop_lost", "unavailable",    "stage_failed", "version_unusable", "ingress_unreachable",
      "hop_slow", "sink_has_space", "sink_full"};

  Cause cause = Cause::kUnavailable;
  ShardId suspect;
  /// For kStageFailed: the call, whether it ran in a child process, and the chunk that it processed or followed.
  StageCall call = StageCall::kChunk;
  bool is_isolated = false;
  uint64_t sequence = 0;
  std::string message;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(cause, suspect, call, is_isolated, sequence, message);
  }
};

/// Asks ingress for a planned move away from `shard`.
struct MoveRequest {
  static constexpr uint8_t kType = 7;

  ShardId shard;
  /// The shard's stage state exceeds its limit. Every hop passes this request on, with or without a move target. If no
  /// shard has room, ingress finishes the accepted chunks, closes the route and refuses the stream until one has.
  bool is_state_full = false;
  /// Another stream waits for this route's child process. Every hop passes this request on too.
  bool is_sandbox_needed = false;
  /// With `is_state_full`: the route's state, as a fraction of what the shard must free to have room again.
  float state_fraction = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(shard, is_state_full, is_sandbox_needed);
    if (is_state_full) {
      archive(state_fraction);
    }
  }
};

/// A stage works for the route, or has a call in a child process that is within its time limit.
struct StageProgress {
  static constexpr uint8_t kType = 13;

  uint8_t stage_index = 0;
  /// The current or last chunk.
  uint64_t sequence = 0;
  /// The time that the stage has spent on chunks since its previous report.
  float chunk_time_s = 0;
  /// A call in a child process since then would have blocked a shard for too long.
  bool has_slow_call = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(stage_index, sequence, chunk_time_s, has_slow_call);
  }
};

/// A hop has run its factory for a newer pipeline version than the route's. It says so once for each version.
struct StageLoaded {
  static constexpr uint8_t kType = 18;

  uint32_t pipeline_version = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(pipeline_version);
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
  /// The stream's last result is among the committed ones.
  bool is_ended = false;
  /// Pieces of result `committed_count` are committed, so that chunk should keep its pipeline version (I9).
  bool has_partial_result = false;
  /// The highest of the stream's routes.
  uint32_t pipeline_version = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(partition, stream_id, epoch, hops, sink, committed_count, is_ended, has_partial_result, pipeline_version);
  }
};

struct RouteProgress {
  static constexpr uint8_t kType = 9;

  /// The stream's results below this sequence are committed.
  uint64_t committed_count = 0;
  /// The sink has no space for any result of the stream's tenant. It implies `is_waiting_for_space`.
  bool is_sink_full = false;
  /// The route waits for space in the sink's log, and may discard further chunks. The sink repeats this message every
  /// 100 ms, and sends one more when the wait ends.
  bool is_waiting_for_space = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(committed_count, is_sink_full, is_waiting_for_space);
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

/// From a hop to the route's ingress shard, on a channel of its own on a Service::kSnapshot link: its part of the
/// checkpoint for the latest barrier. The part follows in the same message if it fits. Ingress closes the channel once
/// it has the part, or has discarded the checkpoint. The sink uses its Service::kFeedback link, and offers an empty
/// part on the feedback channel.
struct SnapshotOffer {
  static constexpr uint8_t kType = 19;
  static constexpr size_t kHeaderBytes = 30;

  uint64_t stream_id = 0;
  StreamEpoch epoch;
  /// The stage's index, or the stage count for the sink.
  uint8_t hop_index = 0;
  uint64_t byte_count = 0;
  /// As in the barrier.
  bool is_deferrable = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(stream_id, epoch, hop_index, byte_count, is_deferrable);
  }
};

/// The reply to a SnapshotOffer whose part is next in the checkpoint: the hop sends all of the part as data. The first
/// hop does so without a request if its offer has no payload.
struct SnapshotRequest {
  static constexpr uint8_t kType = 20;

  template <class Archive>
  void serialize(Archive& /*archive*/) {}
};

/// From a stage node to the primary of the stream's ingress partition, on a channel of its own on a Service::kFeedback
/// link: a stage call in the node has crashed or is very slow. Ingress isolates the stream at that stage, and closes
/// the channel. Before that, it replies SuspectCallLogged if the isolation is committed or the stream has ended;
/// otherwise the node repeats the report on a new channel.
struct SuspectCallReport {
  static constexpr uint8_t kType = 14;

  PartitionId partition = 0;
  uint64_t stream_id = 0;
  uint8_t stage_index = 0;
  StageCall call = StageCall::kChunk;
  /// The chunk that the call processed or followed.
  uint64_t sequence = 0;
  std::string message;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(partition, stream_id, stage_index, call, sequence, message);
  }
};

struct SuspectCallLogged {
  static constexpr uint8_t kType = 15;

  template <class Archive>
  void serialize(Archive& /*archive*/) {}
};

/// From the sink, on a channel of its own on a Service::kFeedback link: asks which ended streams it may forget. The
/// primary of the ingress partition replies FinishedStreams; any shard then closes the channel.
struct FinishedStreamsQuery {
  static constexpr uint8_t kType = 16;
  static constexpr size_t kMaxStreamCount = 200;

  PartitionId partition = 0;
  std::vector<uint64_t> stream_ids;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(partition, stream_ids);
  }
};

struct UnfinishedStream {
  uint64_t id = 0;
  StreamEpoch creation_epoch;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(id, creation_epoch);
  }
};

/// These streams get no route from `epoch` on. The answer of a former primary does not cover a stream of a later epoch.
struct FinishedStreams {
  static constexpr uint8_t kType = 17;
  static constexpr size_t kMaxUnfinishedCount = 32;

  StreamEpoch epoch;
  std::vector<uint64_t> stream_ids;
  /// After a recovery of the partition, those of them that have not even a tombstone.
  std::vector<uint64_t> unknown_stream_ids;
  /// The partition's oldest, oldest first. It has no others unless this has kMaxUnfinishedCount.
  std::vector<UnfinishedStream> unfinished_streams;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(epoch, stream_ids, unknown_stream_ids, unfinished_streams);
  }
};

}  // namespace eagerpipe
