#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "archive/chunk_labeler.h"
#include "base/containers.h"
#include "base/ring_queue.h"
#include "ingress/durable_clock.h"
#include "ingress/merge_positions.h"
#include "ingress/tap_record.h"
#include "protocol/route_messages.h"
#include "protocol/tap_messages.h"
#include "replication/replicated_log.h"
#include "routing/role.h"

namespace eagerpipe {

/// The kinds of a stream's entries, in the low bits of their keys. Their metadata is stored data: a change needs a new
/// kind.
enum class IngressEntryKind : uint8_t {
  kRecord = 0,
  kChunk = 1,
  kCheckpoint = 2,
  kQuarantine = 3,
  kTombstones = 4,
  kMergePosition = 5,
  kCaptures = 6
};

inline uint64_t make_ingress_key(uint64_t id, IngressEntryKind kind) {
  return id | static_cast<uint64_t>(kind);
}

inline IngressEntryKind get_ingress_entry_kind(uint64_t key) {
  return static_cast<IngressEntryKind>(key & kEntryKindMask);
}

/// A stream's identity, its tap session, and the decisions about it that must survive a failover.
struct StreamRecord {
  StreamInfo info;
  /// 0 after ingress has closed the stream itself.
  uint64_t tap_id = 0;
  uint32_t session = 0;
  /// The chunks after the latest checkpoint use this version or the checkpoint's, whichever is higher. If it rises
  /// while the sink has a result beyond that checkpoint, `analysis_revision` becomes 0 (I9).
  uint32_t min_pipeline_version = 0;
  int64_t creation_time_s = 0;
  /// When the sink had committed the last result, by TombstoneTable::get_time_s; 0 before that.
  int64_t finish_time_s = 0;
  StreamPosition final_position;
  /// These stages run in a child process, at least until a checkpoint at sequence `isolation_end`.
  StageSet isolated_stages = 0;
  uint64_t isolation_end = 0;
  bool is_aborted = false;
  /// The sequence of the checkpoint at which `min_pipeline_version` rose. Earlier chunks cannot be replayed with it.
  uint64_t min_pipeline_sequence = 0;
  /// Of the latest route. A new primary keeps them, so that a stream cannot hang a second node before the first
  /// reports.
  std::vector<ShardId> hops;
  /// Of the code that has written the results after the checkpoint. It becomes kAnalysisRevision when there are none.
  uint32_t analysis_revision = 0;
  /// How long the stream has had no tap; empty if one has opened it since.
  DurableClock::Reading disconnected_time;
  StreamEpoch creation_epoch;
  InputMapping input_mapping;
  TapRecord tap;
  LaneInfo lanes;
  /// Of a lane: its chunk entries below this index are void from sequence `lanes.round_count` on.
  EntryIndex rewind_index = 0;

  StreamKey get_archive_key() const {
    return lanes.is_lane() ? StreamKey{info.tenant, lanes.stream_name, lanes.generation, lanes.count, lanes.index}
                           : StreamKey{info.tenant, info.name, info.generation, lanes.count,
                                       lanes.is_merged() ? StreamKey::kRoundsLane : uint16_t{0}};
  }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(info, tap_id, session, min_pipeline_version, creation_time_s, finish_time_s, final_position);
    // A record of version 0.1.0 ends here.
    serialize_appended(archive, isolated_stages, isolation_end, is_aborted);
    serialize_appended(archive, min_pipeline_sequence, hops);
    // A record of version 0.2.0 ends here.
    serialize_appended(archive, analysis_revision, disconnected_time);
    serialize_appended(archive, input_mapping);
    serialize_appended(archive, creation_epoch);
    serialize_appended(archive, tap);
    serialize_appended(archive, lanes, rewind_index);
  }
};

struct Checkpoint {
  StreamPosition position;
  /// For the chunks from `position` on (I9).
  uint32_t pipeline_version = 0;

  // Not serialized. `index` is 0 at the start of the stream.
  EntryIndex index = 0;
  uint64_t byte_count = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(position, pipeline_version);
  }
};

/// Follows a Checkpoint in its metadata. The ReaderState after the last chunk before that entry follows, if it is
/// known.
struct RouteHint {
  /// Set only by version 0.1.0, whose StreamRecord has none.
  std::vector<ShardId> hops;
  double byte_rate = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(hops, byte_rate);
  }
};

/// The payload of a chunk's first entry is the raw chunk. A later one has none, and sets `bypass`.
struct Quarantine {
  ChunkInfo chunk;
  std::string reason;
  StageBypass bypass;
  /// If the log had no space for a copy, the chunk's own entry, which then stays with all later chunks; otherwise 0.
  EntryIndex chunk_index = 0;

  // Not serialized.
  EntryIndex index = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(chunk, reason);
    serialize_appended(archive, bypass, chunk_index);
  }
};

/// A ChunkLabel may follow it in the metadata.
struct StoredChunk {
  ChunkHeader header;
  /// 0 while the chunk is arriving.
  EntryIndex index = 0;
  /// ReplicatedLog::get_written_bytes when it began.
  uint64_t log_position = 0;
  TimePoint arrival_time;
  /// See ResultHeader. It follows `header` in the entry's metadata since version 0.3.0.
  uint64_t origin_id = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(header);
    serialize_appended(archive, origin_id);
  }

  StreamPosition get_end_position() const {
    return {header.chunk.sequence + 1, header.chunk.offset + header.chunk.byte_count, header.stream_checksum,
            header.chunk.is_last};
  }
};

/// One stream's entries in the ingress log: its record, its latest checkpoint, and every later chunk (I11). The state
/// here changes when an entry is appended; only get_accepted_position and is_committed follow commits.
class StreamLog : public WaitListHook<> {
 public:
  /// The owner of `unwritten_records` calls write_record on its elements when the log becomes writable.
  StreamLog(const ShardContext& context, ReplicatedLog& log, WaitList<StreamLog>& unwritten_records,
            PartitionId partition, uint64_t stream_id);

  /// Takes the record of a finished stream that has no entries of its own. finish_loading follows.
  void load_record(const StreamRecord& record) { record_ = record; }
  /// Adds a live entry of a partition that was just acquired. finish_loading follows the last.
  void load_entry(const EntryView& entry);
  /// Returns false, after releasing them, if the entries are only remains of a deleted stream.
  bool finish_loading();
  void handle_commit(const EntryView& entry);

  /// The ResultHeader::origin_id of new chunks. It may be replaced until the stream has a chunk or a route.
  uint64_t get_origin_id() const { return origin_id_; }
  void set_origin_id(uint64_t origin_id) { origin_id_ = origin_id; }

  PartitionId get_partition() const { return partition_; }
  uint64_t get_id() const { return id_; }
  const StreamRecord& get_record() const { return record_; }
  bool is_finished() const { return record_.finish_time_s != 0; }
  const Checkpoint& get_checkpoint() const { return checkpoint_; }
  const StreamPosition& get_appended_position() const { return appended_; }
  const StreamPosition& get_accepted_position() const { return accepted_; }
  /// Returns `position`, which is not before the checkpoint, as the tap counts: for a merged stream, in rounds.
  StreamPosition get_tap_position(const StreamPosition& position) const {
    return record_.lanes.is_merged() ? convert_to_rounds(position) : position;
  }
  const MergePositions& get_merge_positions() const { return merge_positions_; }
  const std::map<uint64_t, Quarantine>& get_quarantines() const { return quarantines_; }
  /// Whether the newest record, pipeline version and quarantine are committed. Nothing may act on them before.
  bool is_committed() const { return pending_commit_index_ == 0 && !is_linked(); }
  /// The version for the chunks after the checkpoint, and the one that a failover now could still find.
  uint32_t get_pipeline_version() const { return std::max(checkpoint_.pipeline_version, record_.min_pipeline_version); }
  uint32_t get_committed_pipeline_version() const { return committed_pipeline_version_; }
  bool is_quarantined(uint64_t sequence) const;
  StageBypass get_bypass(uint64_t sequence) const;
  uint64_t count_quarantined_bytes() const;
  /// The checkpoint and the chunks after it.
  uint64_t get_retained_bytes() const {
    return checkpoint_.byte_count + appended_.byte_count - checkpoint_.position.byte_count;
  }
  /// A recovery has lost a chunk before the last. The stream's positions end before it.
  bool has_missing_chunks() const { return has_missing_chunks_; }
  /// The stream, its chunks and its checkpoint all precede the partition's last start from disks.
  bool precedes_branch() const;
  /// The stream is aborted, and still has the entries that `truncate` releases.
  bool awaits_truncation() const;
  /// Null if the chunk is before the checkpoint or has not begun.
  const StoredChunk* find_chunk(uint64_t sequence) const;
  /// The origins of the chunks after the checkpoint, and of those that this object will append.
  std::vector<OriginRange> list_origins() const;
  /// Starts loading the oldest chunk, the newest two, and the slot after them.
  void prefetch_chunks() const;
  bool is_receiving() const { return chunk_writer_ != nullptr; }

  /// Changes the record at once, and writes it as soon as the log takes it.
  void update_record(const std::function<void(StreamRecord&)>& edit);
  /// Returns false, and waits in `unwritten_records`, if the log cannot take the entry now.
  bool write_record();

  // These return false if the log cannot take the entry now.
  /// Ends an aborted stream after `result_count` results. An empty checkpoint releases all chunks, and unless the sink
  /// has the stream's end, an empty, quarantined last chunk follows.
  bool truncate(uint64_t result_count, bool is_ended);
  bool append_record(const StreamRecord& record);
  /// Appends `record`, and discards the chunks from its `lanes.round_count` on. No chunk may be arriving.
  bool rewind_lane(StreamRecord record);
  bool append_merge_position(MergePosition position);
  /// Releases all but the record and the quarantined chunks.
  bool append_tombstone(int64_t finish_time_s);
  bool release_all();
  /// Releases the quarantined chunks before the checkpoint; a replay still needs the decisions on later ones.
  bool release_quarantines();
  /// Chunk `sequence` has a quarantine entry.
  bool append_bypass(uint64_t sequence, StageBypass bypass);

  /// Needs a writable log. Returns false if it has no space.
  bool begin_chunk(const ChunkHeader& header, SpaceClass space);
  /// Like begin_chunk, for a chunk that has arrived whole.
  bool append_chunk(const ChunkHeader& header, const Slice& payload, SpaceClass space);
  /// Needs a writable log. The last fragment finishes the chunk's entry.
  void append_fragment(const Slice& fragment);
  /// The bytes that the arriving chunk still lacks.
  size_t get_missing_bytes() const { return missing_bytes_; }
  void abandon_chunk();

  /// `writer` has the payload.
  void append_checkpoint(EntryWriter& writer, Checkpoint checkpoint, const RouteHint& hint);
  /// Returns the hint that was stored with the loaded checkpoint.
  RouteHint take_route_hint() { return std::move(route_hint_); }
  void append_quarantine(EntryWriter& writer, Quarantine quarantine);

 private:
  uint64_t get_key(IngressEntryKind kind) const { return make_ingress_key(id_, kind); }
  /// Appends a record entry that releases all earlier entries of `kinds`. Without metadata it releases itself too.
  bool append_record_entry(ByteView metadata, std::initializer_list<IngressEntryKind> kinds);
  /// Releases the chunks below `end_index`, up to the first that a quarantine needs.
  Release make_chunk_release(EntryIndex end_index) const;
  void start_chunk(std::unique_ptr<EntryWriter> writer, const ChunkHeader& header);
  void finish_chunk();
  StreamPosition convert_to_rounds(const StreamPosition& position) const;
  /// The result is valid until the next call.
  ByteView encode_chunk_metadata(const StoredChunk& chunk);

  const ShardContext& context_;
  ReplicatedLog& log_;
  WaitList<StreamLog>& unwritten_records_;
  PartitionId partition_;
  uint64_t id_;
  /// Of new chunks. A log loses accepted chunks only while no process leads it, so the next one has another origin. A
  /// process that has led it before has one too, because such a loss raises the partition's history.
  uint64_t origin_id_;
  StreamRecord record_;
  Checkpoint checkpoint_;
  RouteHint route_hint_;
  RingQueue<StoredChunk> chunks_;
  std::map<uint64_t, Quarantine> quarantines_;
  StreamPosition appended_;
  StreamPosition accepted_;
  EntryIndex pending_commit_index_ = 0;
  uint32_t committed_pipeline_version_ = 0;
  bool has_missing_chunks_ = false;
  std::unique_ptr<EntryWriter> chunk_writer_;
  size_t missing_bytes_ = 0;
  MergePositions merge_positions_;
  ChunkLabeler labeler_;
};

}  // namespace eagerpipe
