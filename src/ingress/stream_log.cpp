#include "ingress/stream_log.h"

#include <utility>

#include "base/error.h"
#include "base/hash.h"
#include "storage/log_space.h"

namespace eagerpipe {
namespace {

using Kind = IngressEntryKind;

}  // namespace

StreamLog::StreamLog(const ShardContext& context, ReplicatedLog& log, WaitList<StreamLog>& unwritten_records,
                     PartitionId partition, uint64_t stream_id)
    : context_(context),
      log_(log),
      unwritten_records_(unwritten_records),
      partition_(partition),
      id_(stream_id),
      origin_id_(mix_bits(mix_bits(context.incarnation) + context.map.get().ingress_partitions[partition].history +
                          stream_id)) {}

void StreamLog::load_entry(const EntryView& entry) {
  if (entry.metadata.empty()) {
    return;
  }
  switch (get_ingress_entry_kind(entry.key)) {
    case Kind::kRecord:
      record_ = decode<StreamRecord>(entry.metadata);
      break;
    case Kind::kChunk: {
      StoredChunk chunk;
      ByteReader reader(entry.metadata);
      reader(chunk);
      labeler_.load_state(reader);
      chunk.index = entry.index;
      chunk.log_position = log_.get_written_bytes();
      // A lane's chunk replaces those of an earlier epoch.
      while (!chunks_.empty() && chunks_.back().header.chunk.sequence >= chunk.header.chunk.sequence) {
        chunks_.pop_back();
      }
      chunks_.push_back(chunk);
      break;
    }
    case Kind::kCheckpoint: {
      ByteReader reader(entry.metadata);
      reader(checkpoint_, route_hint_);
      labeler_.load_state(reader);
      checkpoint_.index = entry.index;
      checkpoint_.byte_count = entry.payload_bytes;
      break;
    }
    case Kind::kQuarantine: {
      auto quarantine = decode<Quarantine>(entry.metadata);
      quarantine.index = entry.index;
      if (quarantine.bypass.kind == StageBypass::Kind::kNone) {
        quarantines_[quarantine.chunk.sequence] = quarantine;
      } else if (const auto first = quarantines_.find(quarantine.chunk.sequence); first != quarantines_.end()) {
        first->second.bypass = quarantine.bypass;
      }
      break;
    }
    case Kind::kMergePosition: {
      auto position = decode<MergePosition>(entry.metadata);
      position.index = entry.index;
      merge_positions_.add_position(std::move(position));
      break;
    }
    case Kind::kTombstones:
    case Kind::kCaptures:
      EAGERPIPE_CHECK(false);
  }
}

bool StreamLog::finish_loading() {
  if (record_.info.name.empty()) {
    release_all();
    return false;
  }
  if (is_finished()) {
    checkpoint_ = {.position = record_.final_position};
    chunks_ = {};
  }
  if (!is_finished() && (!record_.is_aborted || awaits_truncation()) &&
      checkpoint_.position.next_sequence < record_.min_pipeline_sequence) {
    // A recovery has lost the checkpoint at which the version changed.
    has_missing_chunks_ = true;
    chunks_ = {};
  }
  while (!chunks_.empty() && chunks_.back().index < record_.rewind_index &&
         chunks_.back().header.chunk.sequence >= record_.lanes.round_count) {
    chunks_.pop_back();
  }
  appended_ = checkpoint_.position;
  for (RingQueue<StoredChunk> loaded = std::exchange(chunks_, {}); !loaded.empty(); loaded.pop_front()) {
    const uint64_t sequence = loaded.front().header.chunk.sequence;
    has_missing_chunks_ |= sequence > appended_.next_sequence;
    if (sequence == appended_.next_sequence) {
      chunks_.push_back(loaded.front());
      appended_ = chunks_.back().get_end_position();
    }
  }
  accepted_ = appended_;
  committed_pipeline_version_ = get_pipeline_version();
  return true;
}

void StreamLog::handle_commit(const EntryView& entry) {
  if (entry.index == pending_commit_index_) {
    pending_commit_index_ = 0;
    committed_pipeline_version_ = is_committed() ? get_pipeline_version() : committed_pipeline_version_;
  }
  if (get_ingress_entry_kind(entry.key) == Kind::kChunk && entry.index >= record_.rewind_index) {
    const StoredChunk* chunk = find_chunk(accepted_.next_sequence);
    EAGERPIPE_CHECK(chunk != nullptr && chunk->index == entry.index);
    context_.tracer->end_commit_wait(id_, accepted_.next_sequence);
    accepted_ = chunk->get_end_position();
  }
}

bool StreamLog::is_quarantined(uint64_t sequence) const {
  const StoredChunk* chunk = find_chunk(sequence);
  return quarantines_.contains(sequence) || (chunk != nullptr && chunk->header.chunk.is_quarantined);
}

StageBypass StreamLog::get_bypass(uint64_t sequence) const {
  if (record_.is_aborted) {
    return {.kind = StageBypass::Kind::kAbort};
  }
  const auto quarantine = quarantines_.find(sequence);
  return quarantine == quarantines_.end() ? StageBypass{} : quarantine->second.bypass;
}

uint64_t StreamLog::count_quarantined_bytes() const {
  uint64_t byte_count = 0;
  for (const auto& [sequence, quarantine] : quarantines_) {
    byte_count +=
        kEntryChargeBytes + (quarantine.chunk_index == 0
                                 ? quarantine.chunk.byte_count
                                 : appended_.byte_count - std::min(appended_.byte_count, quarantine.chunk.offset));
  }
  return byte_count;
}

const StoredChunk* StreamLog::find_chunk(uint64_t sequence) const {
  const uint64_t index = sequence - checkpoint_.position.next_sequence;
  return index < chunks_.size() ? &chunks_[index] : nullptr;
}

std::vector<OriginRange> StreamLog::list_origins() const {
  std::vector<OriginRange> origins;
  // They must fit into a message. With the current origin instead of their own, results can repeat but not be omitted.
  constexpr size_t kMaxStoredOriginCount = 64;
  for (size_t index = 0; index <= chunks_.size(); ++index) {
    const uint64_t origin_id =
        index < chunks_.size() && origins.size() < kMaxStoredOriginCount ? chunks_[index].origin_id : origin_id_;
    if (origins.empty() || origins.back().origin_id != origin_id) {
      origins.push_back({checkpoint_.position.next_sequence + index, origin_id});
    }
  }
  return origins;
}

void StreamLog::prefetch_chunks() const {
  if (!chunks_.empty()) {
    chunks_.prefetch_slot(0);
    chunks_.prefetch_slot(chunks_.size() - 2);
    chunks_.prefetch_slot(chunks_.size() - 1);
  }
  chunks_.prefetch_slot(chunks_.size());
}

Release StreamLog::make_chunk_release(EntryIndex end_index) const {
  for (const auto& [sequence, quarantine] : quarantines_) {
    end_index = quarantine.chunk_index == 0 ? end_index : std::min(end_index, quarantine.chunk_index);
  }
  return {get_key(Kind::kChunk), end_index};
}

bool StreamLog::append_record_entry(ByteView metadata, std::initializer_list<Kind> kinds) {
  const auto writer = log_.begin_release_entry(partition_);
  if (writer == nullptr) {
    return false;
  }
  EntryHeader header{.key = get_key(Kind::kRecord), .metadata = metadata};
  for (const Kind kind : kinds) {
    const EntryIndex end_index = log_.get_next_index(partition_) + (metadata.empty() ? 1 : 0);
    header.releases.push_back(kind == Kind::kChunk && !metadata.empty() ? make_chunk_release(end_index)
                                                                        : Release{get_key(kind), end_index});
  }
  pending_commit_index_ = writer->finish(header);
  return true;
}

bool StreamLog::append_record(const StreamRecord& record) {
  // The record of a finished stream repeats the tombstone's releases, because it replaces the tombstone.
  const Bytes metadata = encode(record);
  if (record.finish_time_s == 0
          ? !append_record_entry(metadata, {Kind::kRecord})
          : !append_record_entry(metadata, {Kind::kRecord, Kind::kChunk, Kind::kCheckpoint, Kind::kMergePosition})) {
    return false;
  }
  if (record_.info.name.empty()) {
    committed_pipeline_version_ = record.min_pipeline_version;
  }
  record_ = record;
  unlink();
  return true;
}

void StreamLog::update_record(const std::function<void(StreamRecord&)>& edit) {
  edit(record_);
  write_record();
}

bool StreamLog::write_record() {
  if (!append_record(record_)) {
    unwritten_records_.push(*this);
  }
  return !is_linked();
}

bool StreamLog::precedes_branch() const {
  const Branch branch = log_.get_branch(partition_);
  const EntryIndex chunk_index = chunks_.empty() ? 0 : chunks_[chunks_.size() - 1].index;
  return record_.creation_epoch.partition_epoch < branch.epoch &&
         std::max(checkpoint_.index, chunk_index) <= branch.fork_index;
}

bool StreamLog::awaits_truncation() const {
  // A tap cannot set is_quarantined in a header, and no other checkpoint follows a stream's end.
  return record_.is_aborted && !checkpoint_.position.is_closed &&
         (chunks_.empty() || !chunks_[chunks_.size() - 1].header.chunk.is_quarantined);
}

bool StreamLog::truncate(uint64_t result_count, bool is_ended) {
  EAGERPIPE_CHECK(record_.is_aborted && !is_receiving());
  const auto checkpoint_writer = log_.begin_release_entry(partition_);
  auto chunk_writer = log_.begin_entry(partition_, 0, SpaceClass::kRelease);
  if (checkpoint_writer == nullptr || chunk_writer == nullptr || accepted_.next_sequence != appended_.next_sequence) {
    return false;
  }
  StreamPosition position{.next_sequence = result_count, .byte_count = accepted_.byte_count};
  if (const StoredChunk* chunk = find_chunk(result_count - 1)) {
    position = chunk->get_end_position();
  } else if (result_count == checkpoint_.position.next_sequence) {
    position = checkpoint_.position;
  }
  position.is_closed = is_ended;
  checkpoint_ = {position, get_pipeline_version()};
  const EntryIndex index = log_.get_next_index(partition_);
  pending_commit_index_ =
      checkpoint_writer->finish({.key = get_key(Kind::kCheckpoint),
                                 .metadata = encode(checkpoint_, RouteHint{}),
                                 .releases = {make_chunk_release(index), {get_key(Kind::kCheckpoint), index}}});
  chunks_ = {};
  has_missing_chunks_ = false;
  appended_ = accepted_ = position;
  if (!is_ended) {
    // The last chunk replaces an accepted one, whose result a reader can have had before a recovery of the sink.
    origin_id_ = mix_bits(origin_id_);
    const ChunkInfo last{
        .sequence = result_count, .offset = position.byte_count, .is_last = true, .is_quarantined = true};
    start_chunk(std::move(chunk_writer), {last, position.stream_checksum});
  }
  return true;
}

bool StreamLog::append_tombstone(int64_t finish_time_s) {
  StreamRecord tombstone = record_;
  tombstone.finish_time_s = std::max<int64_t>(finish_time_s, 1);
  tombstone.final_position = get_tap_position(accepted_);
  // A lane that is discarded may be open.
  tombstone.final_position.is_closed = true;
  tombstone.hops = {};
  if (!append_record(tombstone)) {
    return false;
  }
  appended_.is_closed = accepted_.is_closed = true;
  checkpoint_ = {.position = accepted_};
  chunks_ = {};
  merge_positions_ = {};
  return true;
}

bool StreamLog::rewind_lane(StreamRecord record) {
  EAGERPIPE_CHECK(!is_receiving());
  record.rewind_index = log_.get_next_index(partition_);
  if (!append_record(record)) {
    return false;
  }
  while (find_chunk(record.lanes.round_count) != nullptr) {
    chunks_.pop_back();
  }
  appended_ = accepted_ = chunks_.empty() ? checkpoint_.position : chunks_.back().get_end_position();
  return true;
}

bool StreamLog::append_merge_position(MergePosition position) {
  const auto writer = log_.begin_release_entry(partition_);
  if (writer == nullptr) {
    return false;
  }
  const uint64_t key = get_key(Kind::kMergePosition);
  position.index =
      writer->finish({.key = key,
                      .metadata = encode(position),
                      .releases = {{key, merge_positions_.drop_positions(checkpoint_.position.next_sequence)}}});
  merge_positions_.add_position(std::move(position));
  return true;
}

StreamPosition StreamLog::convert_to_rounds(const StreamPosition& position) const {
  if (is_finished()) {
    return record_.final_position;
  }
  // An abort discards the rest of a round, and its own last chunk has none.
  const bool is_truncated = record_.is_aborted && !awaits_truncation();
  const MergePosition* const merged = merge_positions_.find_position(
      is_truncated ? checkpoint_.position.next_sequence : position.next_sequence, record_.is_aborted);
  if (merged == nullptr) {
    return {.is_closed = position.is_closed};
  }
  StreamPosition end = StoredChunk{merged->round}.get_end_position();
  end.is_closed |= position.is_closed;
  return end;
}

bool StreamLog::release_all() {
  // An entry has at most four releases.
  if (!merge_positions_.is_empty() && !append_record_entry({}, {Kind::kMergePosition})) {
    return false;
  }
  return append_record_entry({}, {Kind::kRecord, Kind::kChunk, Kind::kCheckpoint, Kind::kQuarantine});
}

bool StreamLog::release_quarantines() {
  const auto kept = quarantines_.lower_bound(checkpoint_.position.next_sequence);
  if (kept == quarantines_.begin()) {
    return true;
  }
  const auto writer = log_.begin_release_entry(partition_);
  if (writer == nullptr) {
    return false;
  }
  const EntryIndex end_index = kept == quarantines_.end() ? log_.get_next_index(partition_) : kept->second.index;
  quarantines_.erase(quarantines_.begin(), kept);
  const bool has_chunk = !chunks_.empty() && chunks_.front().index != 0;
  pending_commit_index_ = writer->finish(
      {.key = get_key(Kind::kQuarantine),
       .releases = {{get_key(Kind::kQuarantine), end_index},
                    make_chunk_release(has_chunk ? chunks_.front().index : log_.get_next_index(partition_))}});
  return true;
}

bool StreamLog::append_bypass(uint64_t sequence, StageBypass bypass) {
  const auto writer = log_.begin_release_entry(partition_);
  if (writer == nullptr) {
    return false;
  }
  Quarantine& quarantine = quarantines_.at(sequence);
  quarantine.bypass = bypass;
  pending_commit_index_ = writer->finish({.key = get_key(Kind::kQuarantine), .metadata = encode(quarantine)});
  return true;
}

bool StreamLog::begin_chunk(const ChunkHeader& header, SpaceClass space) {
  auto writer = log_.begin_entry(partition_, header.chunk.byte_count, space);
  if (writer == nullptr) {
    return false;
  }
  start_chunk(std::move(writer), header);
  return true;
}

bool StreamLog::append_chunk(const ChunkHeader& header, const Slice& payload, SpaceClass space) {
  EAGERPIPE_CHECK(!is_receiving() && !appended_.is_closed && header.chunk.sequence == appended_.next_sequence &&
                  payload.size() == header.chunk.byte_count);
  StoredChunk chunk{header, 0, log_.get_written_bytes(), context_.loop.get_time(), origin_id_};
  labeler_.begin_chunk(header.chunk, record_.lanes, log_.is_archived());
  labeler_.add_bytes(payload.get_bytes());
  chunk.index = log_.append_entry(partition_, payload,
                                  {.key = get_key(Kind::kChunk), .metadata = encode_chunk_metadata(chunk)}, space);
  if (chunk.index == 0) {
    return false;
  }
  labeler_.finish_chunk();
  context_.tracer->end_wait(id_, header.chunk.sequence, WaitQueue::kAdmission);
  context_.tracer->end_wait(id_, header.chunk.sequence, WaitQueue::kLogBuffer);
  chunks_.push_back(chunk);
  appended_ = chunks_.back().get_end_position();
  return true;
}

void StreamLog::start_chunk(std::unique_ptr<EntryWriter> writer, const ChunkHeader& header) {
  EAGERPIPE_CHECK(!is_receiving() && !appended_.is_closed && header.chunk.sequence == appended_.next_sequence);
  context_.tracer->end_wait(id_, header.chunk.sequence, WaitQueue::kAdmission);
  chunk_writer_ = std::move(writer);
  chunks_.push_back({header, 0, log_.get_written_bytes(), context_.loop.get_time(), origin_id_});
  missing_bytes_ = header.chunk.byte_count;
  labeler_.begin_chunk(header.chunk, record_.lanes, log_.is_archived());
  if (missing_bytes_ == 0) {
    finish_chunk();
  }
}

void StreamLog::append_fragment(const Slice& fragment) {
  labeler_.add_bytes(fragment.get_bytes());
  chunk_writer_->append(fragment);
  missing_bytes_ -= fragment.size();
  if (missing_bytes_ == 0) {
    finish_chunk();
  }
}

void StreamLog::finish_chunk() {
  StoredChunk& chunk = chunks_.back();
  chunk.index = chunk_writer_->finish({.key = get_key(Kind::kChunk), .metadata = encode_chunk_metadata(chunk)});
  chunk_writer_.reset();
  labeler_.finish_chunk();
  context_.tracer->end_wait(id_, appended_.next_sequence, WaitQueue::kLogBuffer);
  appended_ = chunk.get_end_position();
}

ByteView StreamLog::encode_chunk_metadata(const StoredChunk& chunk) {
  ChunkLabel label;
  // Of a merged stream, the archive needs only the rounds that it accepts.
  const MergePosition* const merged = merge_positions_.find_position(chunk.header.chunk.sequence + 1);
  const bool begins_round =
      merged != nullptr && merged->round.chunk.sequence == get_tap_position(appended_).next_sequence;
  if (log_.is_archived() && (!record_.lanes.is_merged() || begins_round)) {
    label = {.stream = record_.get_archive_key(),
             .previous_checksum = appended_.stream_checksum,
             .round = begins_round ? merged->round.chunk : ChunkInfo{}};
  }
  return labeler_.append_label(encode_temporary(chunk), std::move(label));
}

void StreamLog::abandon_chunk() {
  chunk_writer_.reset();
  chunks_.pop_back();
  missing_bytes_ = 0;
}

void StreamLog::append_checkpoint(EntryWriter& writer, Checkpoint checkpoint, const RouteHint& hint) {
  const uint64_t covered_count = checkpoint.position.next_sequence - checkpoint_.position.next_sequence;
  EAGERPIPE_CHECK(checkpoint.position.next_sequence >= checkpoint_.position.next_sequence &&
                  checkpoint.position.next_sequence <= accepted_.next_sequence &&
                  checkpoint.pipeline_version == get_pipeline_version());
  checkpoint.index =
      writer.finish({.key = get_key(Kind::kCheckpoint),
                     .metadata = labeler_.append_state(encode(checkpoint, hint)),
                     .releases = {make_chunk_release(covered_count == 0 ? 0 : chunks_[covered_count - 1].index + 1),
                                  {get_key(Kind::kCheckpoint), log_.get_next_index(partition_)}}});
  checkpoint_ = checkpoint;
  for (uint64_t i = 0; i < covered_count; ++i) {
    chunks_.pop_front();
  }
}

void StreamLog::append_quarantine(EntryWriter& writer, Quarantine quarantine) {
  quarantine.index = writer.finish({.key = get_key(Kind::kQuarantine), .metadata = encode_temporary(quarantine)});
  pending_commit_index_ = quarantine.index;
  const uint64_t sequence = quarantine.chunk.sequence;
  quarantines_[sequence] = std::move(quarantine);
}

}  // namespace eagerpipe
