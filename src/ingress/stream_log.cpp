#include "ingress/stream_log.h"

#include <utility>

#include "base/error.h"

namespace eagerpipe {
namespace {

using Kind = IngressEntryKind;

Kind get_kind(const EntryView& entry) {
  return static_cast<Kind>(entry.key & kEntryKindMask);
}

}  // namespace

void StreamLog::load_entry(const EntryView& entry) {
  if (entry.metadata.empty()) {
    return;
  }
  switch (get_kind(entry)) {
    case Kind::kRecord:
      record_ = decode<StreamRecord>(entry.metadata);
      break;
    case Kind::kChunk:
      chunks_.push_back({decode<ChunkHeader>(entry.metadata), entry.index, log_.get_written_bytes(), {}});
      break;
    case Kind::kCheckpoint: {
      ByteReader reader(entry.metadata);
      reader(checkpoint_);
      serialize_appended(reader, route_hint_);
      checkpoint_.index = entry.index;
      checkpoint_.byte_count = entry.payload_bytes;
      break;
    }
    case Kind::kQuarantine:
      auto quarantine = decode<Quarantine>(entry.metadata);
      quarantine.index = entry.index;
      quarantines_[quarantine.chunk.sequence] = quarantine;
      break;
  }
}

bool StreamLog::finish_loading() {
  if (record_.info.name.empty()) {
    release_all();
    return false;
  }
  if (is_finished()) {
    checkpoint_ = {.position = record_.final_position};
  } else if (checkpoint_.index == 0) {
    checkpoint_.pipeline_version = record_.first_pipeline_version;
  }
  while (!chunks_.empty() && chunks_.front().header.chunk.sequence < checkpoint_.position.next_sequence) {
    chunks_.pop_front();
  }
  appended_ = chunks_.empty() ? checkpoint_.position : chunks_.back().get_end_position();
  accepted_ = appended_;
  EAGERPIPE_CHECK(appended_.next_sequence == checkpoint_.position.next_sequence + chunks_.size());
  return true;
}

void StreamLog::handle_commit(const EntryView& entry) {
  if (entry.index == undecided_index_) {
    undecided_index_ = 0;
  }
  if (get_kind(entry) == Kind::kChunk) {
    accepted_ = find_chunk(accepted_.next_sequence)->get_end_position();
  }
}

const StoredChunk* StreamLog::find_chunk(uint64_t sequence) const {
  const uint64_t index = sequence - checkpoint_.position.next_sequence;
  return index < chunks_.size() ? &chunks_[index] : nullptr;
}

bool StreamLog::append_record_entry(ByteView metadata, std::initializer_list<Kind> kinds) {
  const auto writer = log_.begin_release_entry(partition_);
  if (writer == nullptr) {
    return false;
  }
  EntryHeader header{.key = get_key(Kind::kRecord), .metadata = metadata};
  for (const Kind kind : kinds) {
    header.releases.push_back({get_key(kind), log_.get_next_index(partition_) + (metadata.empty() ? 1 : 0)});
  }
  undecided_index_ = writer->finish(header);
  return true;
}

bool StreamLog::append_record(const StreamRecord& record) {
  // The record of a finished stream repeats the tombstone's releases, because it replaces the tombstone.
  const Bytes metadata = encode(record);
  if (record.finish_time_s == 0 ? !append_record_entry(metadata, {Kind::kRecord})
                                : !append_record_entry(metadata, {Kind::kRecord, Kind::kChunk, Kind::kCheckpoint})) {
    return false;
  }
  if (record_.info.name.empty()) {
    checkpoint_.pipeline_version = record.first_pipeline_version;
  }
  record_ = record;
  return true;
}

bool StreamLog::append_tombstone() {
  StreamRecord tombstone = record_;
  tombstone.finish_time_s = std::max<int64_t>(context_.loop.get_wall_time_s(), 1);
  tombstone.final_position = accepted_;
  if (!append_record(tombstone)) {
    return false;
  }
  checkpoint_ = {.position = accepted_};
  chunks_ = {};
  return true;
}

bool StreamLog::release_all() {
  return append_record_entry({}, {Kind::kRecord, Kind::kChunk, Kind::kCheckpoint, Kind::kQuarantine});
}

bool StreamLog::release_quarantines() {
  const auto writer = log_.begin_release_entry(partition_);
  if (writer == nullptr) {
    return false;
  }
  const auto kept = quarantines_.lower_bound(checkpoint_.position.next_sequence);
  const EntryIndex end_index = kept == quarantines_.end() ? log_.get_next_index(partition_) : kept->second.index;
  writer->finish({.key = get_key(Kind::kQuarantine), .releases = {{get_key(Kind::kQuarantine), end_index}}});
  quarantines_.erase(quarantines_.begin(), kept);
  return true;
}

bool StreamLog::begin_chunk(const ChunkHeader& header) {
  chunk_writer_ = log_.begin_entry(partition_, header.chunk.byte_count, SpaceClass::kData);
  if (chunk_writer_ == nullptr) {
    return false;
  }
  chunks_.push_back({header, 0, log_.get_written_bytes(), context_.loop.get_time()});
  missing_bytes_ = header.chunk.byte_count;
  if (missing_bytes_ == 0) {
    finish_chunk();
  }
  return true;
}

void StreamLog::append_fragment(const Slice& fragment) {
  chunk_writer_->append(fragment);
  missing_bytes_ -= fragment.size();
  if (missing_bytes_ == 0) {
    finish_chunk();
  }
}

void StreamLog::finish_chunk() {
  StoredChunk& chunk = chunks_.back();
  chunk.index = chunk_writer_->finish({.key = get_key(Kind::kChunk), .metadata = encode_temporary(chunk.header)});
  chunk_writer_.reset();
  appended_ = chunk.get_end_position();
}

void StreamLog::abandon_chunk() {
  chunk_writer_.reset();
  chunks_.pop_back();
  missing_bytes_ = 0;
}

void StreamLog::append_checkpoint(EntryWriter& writer, Checkpoint checkpoint, const RouteHint& hint) {
  const uint64_t covered_count = checkpoint.position.next_sequence - checkpoint_.position.next_sequence;
  EAGERPIPE_CHECK(covered_count > 0 && checkpoint.position.next_sequence <= accepted_.next_sequence);
  checkpoint.index = writer.finish({.key = get_key(Kind::kCheckpoint),
                                    .metadata = encode(checkpoint, hint),
                                    .releases = {{get_key(Kind::kChunk), chunks_[covered_count - 1].index + 1},
                                                 {get_key(Kind::kCheckpoint), log_.get_next_index(partition_)}}});
  if (checkpoint.pipeline_version != checkpoint_.pipeline_version) {
    undecided_index_ = checkpoint.index;
  }
  checkpoint_ = checkpoint;
  for (uint64_t i = 0; i < covered_count; ++i) {
    chunks_.pop_front();
  }
}

void StreamLog::append_initial_route_hint(const RouteHint& hint) {
  if (checkpoint_.position.next_sequence > 0 || !log_.is_writable(partition_)) {
    return;
  }
  if (const auto writer = log_.begin_entry(partition_, 0, SpaceClass::kData)) {
    writer->finish({.key = get_key(Kind::kCheckpoint),
                    .metadata = encode(checkpoint_, hint),
                    .releases = {{get_key(Kind::kCheckpoint), log_.get_next_index(partition_)}}});
  }
}

void StreamLog::append_quarantine(EntryWriter& writer, Quarantine quarantine) {
  quarantine.index = writer.finish({.key = get_key(Kind::kQuarantine), .metadata = encode_temporary(quarantine)});
  undecided_index_ = quarantine.index;
  const uint64_t sequence = quarantine.chunk.sequence;
  quarantines_[sequence] = std::move(quarantine);
}

}  // namespace eagerpipe
