#include "archive/archive_store.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "archive/chunk_filter.h"
#include "archive/flow_filter.h"
#include "base/error.h"
#include "base/hash.h"

namespace eagerpipe {
namespace {

/// The journal is in memory too, where it takes about twice as much.
constexpr uint64_t kMaxJournalBytes = 8U << 20;
/// A journal covers at most this fraction of each limit, which bounds the index of chunks that have expired.
constexpr int64_t kMinIndexFileCount = 8;
/// The creation and the removal of an index file visit every stream, so payloads end a journal only after so many
/// chunks.
constexpr size_t kMinChunksPerStream = 4;
/// Each shard leaves this much of the file system free, beyond what its log may need.
constexpr uint64_t kMinFreeBytes = 2 * kMaxSegmentBytes;

/// Reads parts of chunks, with one call of the ring per segment. An extent is verified as a whole.
class PartReader {
 public:
  explicit PartReader(size_t part_count) : is_intact_(part_count, true) {}

  void add_part(size_t part_index, const ChunkRecord& record, uint32_t offset, MutableByteView destination) {
    uint64_t extent_offset = 0;
    for (const ArchivedExtent& extent : record.extents) {
      const uint64_t start = std::max<uint64_t>(offset, extent_offset);
      const uint64_t end = std::min<uint64_t>(offset + destination.size(), extent_offset + extent.size);
      if (start < end) {
        reads_[extent.segment_id].push_back({extent, part_index, start - extent_offset,
                                             destination.subspan(start - offset, end - start),
                                             Bytes(end - start == extent.size ? 0 : extent.size)});
      }
      extent_offset += extent.size;
    }
  }

  /// Returns whether each part is intact.
  std::vector<bool> read_parts(const SegmentRing& ring) && {
    for (auto& [segment_id, reads] : reads_) {
      std::ranges::sort(reads, {}, [](const ExtentRead& read) { return read.extent.file_offset; });
      std::vector<FileRead> file_reads;
      for (ExtentRead& read : reads) {
        file_reads.push_back({read.extent.file_offset, read.get_buffer()});
      }
      try {
        ring.read(segment_id, file_reads);
      } catch (const Error& error) {
        spdlog::warn("a query lacks packets: {}", error.what());
      }
      for (ExtentRead& read : reads) {
        if (compute_crc32c(read.get_buffer()) != read.extent.crc) {
          is_intact_[read.part_index] = false;
        } else if (!read.whole_extent.empty()) {
          std::copy_n(&read.whole_extent[read.skipped_bytes], read.destination.size(), read.destination.begin());
        }
      }
    }
    return std::move(is_intact_);
  }

 private:
  struct ExtentRead {
    ArchivedExtent extent;
    size_t part_index = 0;
    size_t skipped_bytes = 0;
    MutableByteView destination;
    /// Empty if `destination` takes all of it.
    Bytes whole_extent;

    MutableByteView get_buffer() { return whole_extent.empty() ? destination : whole_extent; }
  };

  std::map<uint64_t, std::vector<ExtentRead>> reads_;
  std::vector<bool> is_intact_;
};

}  // namespace

void ArchiveStore::try_change(absl::FunctionRef<void()> change) {
  try {
    change();
  } catch (const std::runtime_error& error) {
    if (std::exchange(status_.error, error.what()).empty()) {
      spdlog::error("the archive may lose packets: {}", error.what());
    }
  }
}

void ArchiveStore::load_files() {
  const std::vector<ArchiveFileStatus> files = files_.list_files();
  is_loaded_ = true;
  ring_.load(files);
  index_.load(files);
  // Once an index file has expired, the next one may have outlived some of its segments.
  const auto& index_files = index_.get_index_files();
  if (!index_files.empty() && ring_.find_oldest_file() != nullptr && index_files.begin()->first > 1) {
    expired_time_s_ = ring_.find_oldest_file()->time_s;
  }
}

void ArchiveStore::add_batch(Batch batch, int64_t time_s) {
  const bool is_first_batch = !is_loaded_;
  if (is_first_batch) {
    try_change([this] { load_files(); });
  }
  salts_.insert(batch.salts.begin(), batch.salts.end());
  for (const auto& [sequence, file] : batch.files) {
    ring_.add_log_segment({sequence, salts_.at(sequence), file});
  }
  const auto find_salt = [this](LogPosition position) {
    const auto salt = salts_.find(get_sequence(position));
    return salt == salts_.end() ? 0 : salt->second;
  };
  const IndexedPosition indexed = index_.get_indexed_position();
  const LogPosition first_position =
      is_first_batch && find_salt(indexed.position) == indexed.salt ? indexed.position : 0;
  JournalBlock block{{batch.reported_position, find_salt(batch.reported_position)}};
  block.chunks.reserve(batch.entries.size());
  for (const auto& [entry, is_committed] : batch.entries) {
    if (auto chunk =
            entry.record_position < first_position ? std::nullopt : convert_entry(entry, is_committed, time_s)) {
      block.chunks.push_back(std::move(*chunk));
    }
  }
  if (block.indexed_position.salt == 0) {
    block.indexed_position = {};
  }
  // Without the listing, a write could replace a file.
  if (is_loaded_) {
    try_change([&] { add_chunks(block, time_s); });
    try_change([&] { enforce_limits(time_s); });
  }
  publish_status();
}

std::optional<StreamChunk> ArchiveStore::convert_entry(const Entry& entry, bool is_committed, int64_t time_s) const {
  std::optional<StreamChunk> chunk = parse_entry_(entry);
  if (!chunk) {
    return std::nullopt;
  }
  ChunkRecord& record = chunk->record;
  record.descriptor.identity.entry_index = entry.fields.index;
  record.descriptor.identity.entry_epoch = entry.fields.epoch;
  record.descriptor.is_committed = is_committed;
  record.descriptor.stored_time_s = time_s;
  for (const Extent& extent : std::span(entry.extents).first(record.descriptor.is_round ? 0 : entry.extents.size())) {
    const auto salt = salts_.find(get_sequence(extent.position));
    if (salt == salts_.end()) {
      record.extents.clear();
      break;
    }
    record.extents.push_back(
        {salt->second, static_cast<uint32_t>(get_offset(extent.position)), extent.size, extent.crc});
  }
  return chunk;
}

void ArchiveStore::add_chunks(const JournalBlock& block, int64_t time_s) {
  if (index_.get_journal().size > 2 * kMaxJournalBytes && !status_.error.empty()) {
    index_.discard_journal();
  }
  index_.add_chunks(block);
  if (is_journal_full(time_s)) {
    index_.seal_journal();
  }
  if (!block.chunks.empty()) {
    status_.error.clear();
  }
}

bool ArchiveStore::is_journal_full(int64_t time_s) const {
  const ChunkIndex::IndexFile& journal = index_.get_journal();
  const bool is_amortized = index_.get_journal_chunk_count() >= kMinChunksPerStream * index_.get_stream_count();
  const uint64_t covered_bytes = journal.size + (is_amortized ? index_.get_journal_payload_bytes() : 0);
  return journal.size > 0 &&
         (journal.size >= kMaxJournalBytes || covered_bytes >= limits_.max_bytes / kMinIndexFileCount ||
          (limits_.retention_s > 0 && journal.first_time_s < time_s - limits_.retention_s / kMinIndexFileCount));
}

bool ArchiveStore::take_segment(const SegmentIdentity& segment, uint64_t unallocated_bytes, int64_t time_s) {
  salts_.erase(segment.sequence);
  reserved_bytes_ = (unallocated_bytes + kMinFreeBytes) * limits_.shard_count;
  bool has_free_file = true;
  if (index_.has_extent_in(segment.salt)) {
    try_change([&] {
      ring_.archive_segment(segment);
      has_free_file = false;
      // The log overwrites a recycled file without allocating blocks, which keeps its synced writes fast. The margin
      // leaves the index room to grow by a file, which would otherwise delete a segment that the log must then replace.
      const uint64_t margin_bytes = std::min(2 * kMaxJournalBytes, limits_.max_bytes / 32);
      has_free_file = eraser_.may_recycle(ring_.find_oldest_file()->name) && expire_oldest_file(time_s, margin_bytes) &&
                      ring_.recycle_oldest_file(segment);
    });
  }
  ring_.remove_log_segment(segment);
  try_change([&] { enforce_limits(time_s); });
  publish_status();
  return has_free_file;
}

void ArchiveStore::store_chunks(const StoreChunks& request, uint64_t segment_id, int64_t time_s) {
  if (!is_loaded_) {
    throw Error(ExitCode::kFailure, status_.error);
  }
  if (get_policy()->is_deleted(request.stream.tenant)) {
    return;
  }
  Bytes file;
  JournalBlock block{index_.get_indexed_position()};
  for (const StoreChunks::Chunk& chunk : request.chunks) {
    if (chunk.payload.size() != chunk.descriptor.get_payload_bytes()) {
      throw Error(ExitCode::kBadInput, "a chunk's payload does not have the size that its descriptor gives");
    }
    ChunkRecord record{chunk.descriptor, chunk.flow_filter};
    for (ByteView rest = chunk.payload; !rest.empty();) {
      const ByteView bytes = rest.first(std::min(rest.size(), kMaxFragmentBytes));
      record.extents.push_back(
          {segment_id, static_cast<uint32_t>(file.size()), static_cast<uint32_t>(bytes.size()), compute_crc32c(bytes)});
      append_bytes(file, bytes);
      rest = rest.subspan(bytes.size());
    }
    block.chunks.push_back({request.stream, std::move(record)});
  }
  if (!file.empty()) {
    ring_.import_segment(segment_id, file);
  }
  add_chunks(block, time_s);
  enforce_limits(time_s);
  publish_status();
}

bool ArchiveStore::is_over_limit(uint64_t margin_bytes) const {
  return ring_.get_file_bytes() + index_.get_file_bytes() + margin_bytes > limits_.max_bytes ||
         files_.get_free_bytes() < reserved_bytes_;
}

bool ArchiveStore::expire_oldest_file(int64_t time_s, uint64_t margin_bytes) {
  const ArchiveFileStatus* oldest = ring_.find_oldest_file();
  if (oldest == nullptr || !(is_expired(oldest->time_s, time_s) || is_over_limit(margin_bytes))) {
    return false;
  }
  status_.expired_bytes += oldest->size;
  expired_time_s_ = std::max(expired_time_s_, oldest->time_s);
  return true;
}

void ArchiveStore::enforce_limits(int64_t time_s) {
  while (expire_oldest_file(time_s)) {
    ring_.remove_oldest_file();
  }
  std::vector<uint64_t> expired_numbers;
  for (const auto& [number, file] : index_.get_index_files()) {
    // Descriptors without payloads name what other nodes have lost, so they stay as long as this node's own payloads.
    const bool is_needed = file.segment_ids.empty()
                               ? file.last_time_s >= expired_time_s_
                               : std::any_of(file.segment_ids.rbegin(), file.segment_ids.rend(),
                                             [this](uint64_t segment_id) { return ring_.contains(segment_id); });
    if (!is_needed || is_expired(file.last_time_s, time_s)) {
      expired_numbers.push_back(number);
    }
  }
  for (const uint64_t number : expired_numbers) {
    index_.remove_index_file(number, time_s);
  }
  // The index also covers the log's own segments, which are not charged, so it may take as much as a small log's does.
  while (index_.get_file_bytes() > std::max(limits_.max_bytes, kMaxJournalBytes) && !index_.get_index_files().empty()) {
    index_.remove_index_file(index_.get_index_files().begin()->first, time_s);
  }
}

void ArchiveStore::publish_status() {
  status_.used_bytes = ring_.get_file_bytes() + index_.get_file_bytes();
  status_.has_unwritten_records = index_.has_unwritten_blocks();
  status_.segment_count = ring_.get_file_count();
  int64_t start_time_s = index_.get_journal().first_time_s;
  for (const auto& [number, file] : index_.get_index_files()) {
    start_time_s = std::min(start_time_s, file.first_time_s);
  }
  status_.start_time_s = start_time_s == INT64_MAX ? 0 : std::max(start_time_s, expired_time_s_);
  const std::lock_guard lock(mutex_);
  published_status_ = status_;
}

ArchiveStore::Status ArchiveStore::get_status() const {
  const std::lock_guard lock(mutex_);
  return published_status_;
}

void ArchiveStore::set_policy(ArchiveEraser::PolicyPointer policy) {
  const std::lock_guard lock(mutex_);
  policy_ = std::move(policy);
}

ArchiveEraser::PolicyPointer ArchiveStore::get_policy() const {
  const std::lock_guard lock(mutex_);
  return policy_;
}

ArchiveStore::ErasureState ArchiveStore::run_erasure_step(int64_t time_s) {
  ErasureState state = ErasureState::kFailed;
  if (!is_loaded_) {
    return state;
  }
  try_change([&] {
    if (is_deletion_requested_) {
      eraser_.plan_deletion(get_policy(), time_s);
      is_deletion_requested_ = false;
    } else if (eraser_.has_steps()) {
      eraser_.run_step();
    } else if (const auto policy = get_policy(); policy->has_retention()) {
      eraser_.plan_expiry(policy, time_s);
    }
    state = eraser_.has_steps() ? ErasureState::kIncomplete : ErasureState::kComplete;
  });
  publish_status();
  return state;
}

int64_t ArchiveStore::find_expiry_time_s(const std::string& tenant, int64_t time_s) const {
  return std::max(get_policy()->find_expiry_time_s(tenant, time_s),
                  limits_.retention_s > 0 ? time_s - limits_.retention_s : INT64_MIN);
}

std::vector<StreamListing> ArchiveStore::list_streams(const ListStreams& request) const {
  std::vector<StreamListing> listings = index_.list_streams(request);
  std::erase_if(listings,
                [policy = get_policy()](const auto& listing) { return policy->is_deleted(listing.stream.tenant); });
  return listings;
}

PayloadState ArchiveStore::get_payload_state(const ChunkRecord& record, int64_t expiry_time_s) const {
  if (record.descriptor.stored_time_s < expiry_time_s) {
    return PayloadState::kExpired;
  }
  if (record.extents.empty() && record.descriptor.get_payload_bytes() > 0) {
    return PayloadState::kAbsent;
  }
  for (size_t index = 0; index < record.extents.size(); ++index) {
    const uint64_t segment_id = record.extents[index].segment_id;
    if ((index == 0 || segment_id != record.extents[index - 1].segment_id) && !ring_.contains(segment_id)) {
      return PayloadState::kExpired;
    }
  }
  return PayloadState::kPresent;
}

std::vector<ListedChunk> ArchiveStore::list_chunks(const ListChunks& request, int64_t time_s) const {
  const int64_t expiry_time_s = find_expiry_time_s(request.stream.tenant, time_s);
  std::vector<ListedChunk> chunks;
  index_.visit_chunks(request.stream, request.first_sequence, request.end_sequence, [&](ChunkRecord& record) {
    const PayloadState state = get_payload_state(record, expiry_time_s);
    const bool may_have_flow =
        request.flow_hashes.empty() || std::ranges::any_of(request.flow_hashes, [&](uint64_t hash) {
          return may_contain_flow(record.flow_filter, hash);
        });
    chunks.push_back({std::move(record.descriptor), state, may_have_flow,
                      request.has_filters ? std::move(record.flow_filter) : Bytes()});
  });
  return chunks;
}

Bytes ArchiveStore::read_chunks(const ReadChunks& request, int64_t time_s) const {
  std::map<ChunkIdentity, ChunkRecord> records;
  return read_parts(request, time_s, records);
}

FilterChunks::Reply ArchiveStore::filter_chunks(const FilterChunks& request, int64_t time_s) const {
  const ChunkFilter filter(request.selection);
  const std::vector<ChunkPart>& parts = request.read.parts;
  std::map<ChunkIdentity, ChunkRecord> records;
  const Bytes bytes = read_parts(request.read, time_s, records);
  const ByteView states = ByteView(bytes).last(parts.size());
  FilterChunks::Reply chunks(parts.size());
  for (size_t index = 0, offset = 0; index < parts.size(); offset += parts[index++].size) {
    chunks[index].state = static_cast<PayloadState>(states[index]);
    if (chunks[index].state != PayloadState::kPresent) {
      continue;
    }
    const ChunkDescriptor& descriptor = records.at(parts[index].identity).descriptor;
    if (parts[index].size != descriptor.byte_count) {
      throw Error(ExitCode::kBadInput, "a part to filter is not a whole chunk");
    }
    chunks[index] = filter.filter_chunk(descriptor, ByteView(bytes).subspan(offset, parts[index].size));
  }
  return chunks;
}

Bytes ArchiveStore::read_parts(const ReadChunks& request, int64_t time_s,
                               std::map<ChunkIdentity, ChunkRecord>& records) const {
  const std::vector<ChunkPart>& parts = request.parts;
  const int64_t expiry_time_s = find_expiry_time_s(request.stream.tenant, time_s);
  std::map<ChunkIdentity, PayloadState> states;
  index_.visit_chunks(
      request.stream, parts.front().identity.sequence, parts.back().identity.sequence + 1, [&](ChunkRecord& record) {
        const ChunkIdentity identity = record.descriptor.identity;
        if (const PayloadState state = get_payload_state(record, expiry_time_s); state > states[identity]) {
          states[identity] = state;
          records[identity] = std::move(record);
        }
      });
  size_t byte_count = 0;
  for (const ChunkPart& part : parts) {
    byte_count += part.size;
  }
  Bytes reply(byte_count + parts.size());
  const auto visit_parts = [&](absl::FunctionRef<void(size_t, MutableByteView, uint8_t&)> visitor) {
    for (size_t index = 0, offset = 0; index < parts.size(); offset += parts[index++].size) {
      visitor(index, MutableByteView(reply).subspan(offset, parts[index].size), reply[byte_count + index]);
    }
  };
  PartReader reader(parts.size());
  visit_parts([&](size_t index, MutableByteView destination, uint8_t& state) {
    const ChunkPart& part = parts[index];
    state = static_cast<uint8_t>(states[part.identity]);
    if (states[part.identity] == PayloadState::kPresent) {
      const ChunkRecord& record = records.at(part.identity);
      if (uint64_t{part.offset} + part.size > record.descriptor.get_payload_bytes()) {
        throw Error(ExitCode::kBadInput, "a part exceeds its chunk");
      }
      reader.add_part(index, record, part.offset, destination);
    }
  });
  const std::vector<bool> is_intact = std::move(reader).read_parts(ring_);
  visit_parts([&](size_t index, MutableByteView destination, uint8_t& state) {
    if (!is_intact[index]) {
      // A recycled file has the bytes of other tenants there.
      std::ranges::fill(destination, 0);
      const bool has_expired =
          get_payload_state(records.at(parts[index].identity), expiry_time_s) == PayloadState::kExpired;
      state = static_cast<uint8_t>(has_expired ? PayloadState::kExpired : PayloadState::kAbsent);
    }
  });
  return reply;
}

}  // namespace eagerpipe
