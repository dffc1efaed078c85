#include "archive/chunk_index.h"

#include <algorithm>

#include <absl/hash/hash.h>
#include <spdlog/spdlog.h>

#include "base/error.h"
#include "base/object_bytes.h"

namespace eagerpipe {
namespace {

constexpr const char* kExpiredFile = "archive/expired";
constexpr const char* kTemporaryFile = "archive/incomplete";
/// Of the streams that have no chunk left.
constexpr size_t kMaxExpiredStreamCount = 16'384;

std::string format_index_name(uint64_t number) {
  return fmt::format("{}index-{:010}", kArchivePrefix, number);
}

std::string format_journal_name(uint64_t number) {
  return fmt::format("{}journal-{:010}", kArchivePrefix, number);
}

/// 0 if `name` has none.
uint64_t parse_file_number(const std::string& name) {
  return std::strtoull(name.c_str() + name.rfind('-') + 1, nullptr, 10);
}

/// Joins each span to the previous one if they touch and the result stays selective.
void append_span(std::vector<ChunkSpan>& spans, const ChunkSpan& span, bool is_summary) {
  if (!spans.empty() && (is_summary || (span.first_sequence == spans.back().end_sequence &&
                                        span.end_sequence - spans.back().first_sequence <= IndexRun::kMaxChunkCount))) {
    spans.back().extend(span);
  } else {
    spans.push_back(span);
  }
}

}  // namespace

size_t ChunkIndex::KeyFunctions::operator()(const StreamKey* key) const {
  return absl::HashOf(key->tenant, key->name, key->generation, key->lane);
}

ChunkIndex::Stream& ChunkIndex::find_or_add_stream(const StreamKey& key) {
  if (const auto found = stream_pointers_.find(&key); found != stream_pointers_.end()) {
    return *found->second;
  }
  auto& [stored_key, stream] = *streams_.try_emplace(key).first;
  stream_pointers_[&stored_key] = &stream;
  return stream;
}

ChunkIndex::StreamMap::iterator ChunkIndex::erase_stream(StreamMap::iterator stream) {
  stream_pointers_.erase(&stream->first);
  return streams_.erase(stream);
}

std::vector<std::pair<IndexRun, size_t>> ChunkIndex::split_into_runs(const std::vector<JournalRecord>& records) {
  std::vector<std::pair<IndexRun, size_t>> runs;
  for (size_t index = 0, first_index = 0; index < records.size(); ++index) {
    const JournalRecord& record = records[index];
    if (runs.empty() || index - first_index == IndexRun::kMaxChunkCount ||
        record.identity.sequence > runs.back().first.span.end_sequence ||
        record.is_committed != runs.back().first.is_committed) {
      runs.emplace_back(IndexRun{.is_committed = record.is_committed}, 0);
      first_index = index;
    }
    runs.back().first.span.extend(record.span);
    runs.back().second = index + 1;
  }
  return runs;
}

void ChunkIndex::load(const std::vector<ArchiveFileStatus>& files) {
  std::map<uint64_t, ArchiveFileStatus> indexes;
  std::map<uint64_t, ArchiveFileStatus> journals;
  const auto load_file = [](const ArchiveFileStatus& file, absl::FunctionRef<void()> load) {
    try {
      load();
    } catch (const std::runtime_error& error) {
      spdlog::error("the packets that {} lists cannot be found: {}", file.name, error.what());
    }
  };
  for (const ArchiveFileStatus& file : files) {
    const uint64_t number = parse_file_number(file.name);
    if (file.name == format_index_name(number)) {
      indexes[number] = file;
    } else if (file.name == format_journal_name(number)) {
      journals[number] = file;
    } else if (file.name == kExpiredFile) {
      load_file(file, [&] {
        const auto expired = decode_block<std::vector<ExpiredStream>>(files_.read_range(file.name, 0, file.size));
        const std::lock_guard lock(mutex_);
        for (const auto& [stream, span, time_s] : expired) {
          find_or_add_stream(stream) = {.expired = span, .expiry_time_s = time_s};
        }
      });
    }
  }
  for (const auto& index : indexes) {
    journal_number_ = index.first + 1;
    // A damaged file expires like one without chunks.
    index_files_[index.first] = {.size = index.second.size, .last_time_s = index.second.time_s};
    index_bytes_ += index.second.size;
    load_file(index.second, [&] { load_index_file(index.first, index.second); });
  }
  for (const auto& journal : journals) {
    if (journal.first < journal_number_) {
      files_.remove(journal.second.name);
      continue;
    }
    journal_number_ = journal.first;
    load_file(journal.second, [&] { load_journal(journal.second); });
  }
}

std::pair<IndexDirectory, uint64_t> ChunkIndex::read_directory(uint64_t number, uint64_t file_bytes) const {
  const std::string name = format_index_name(number);
  const uint64_t end_offset = file_bytes - std::min<uint64_t>(file_bytes, sizeof(uint64_t));
  const auto offset = std::min(end_offset, read_object<uint64_t>(files_.read_range(name, end_offset, 8)));
  return {decode_block<IndexDirectory>(files_.read_range(name, offset, end_offset - offset)), offset};
}

void ChunkIndex::load_index_file(uint64_t number, const ArchiveFileStatus& file) {
  IndexDirectory directory = read_directory(number, file.size).first;
  indexed_position_ = directory.indexed_position;
  const std::lock_guard lock(mutex_);
  insert_directory(number, file.size, std::move(directory));
}

void ChunkIndex::load_journal(const ArchiveFileStatus& file) {
  const Bytes bytes = files_.read_range(file.name, 0, file.size);
  ByteView rest = bytes;
  while (const std::optional<ByteView> body = take_block(rest)) {
    const auto block = decode<JournalBlock>(*body);
    indexed_position_ = block.indexed_position;
    insert_chunks(block);
  }
  // The next block replaces a torn one.
  journal_.size = bytes.size() - rest.size();
}

void ChunkIndex::add_chunks(const JournalBlock& block) {
  indexed_position_ = block.indexed_position;
  const uint64_t written_bytes = journal_.size - unwritten_blocks_.size();
  if (!block.chunks.empty()) {
    append_block(unwritten_blocks_, insert_chunks(block));
    journal_.size = written_bytes + unwritten_blocks_.size();
  }
  if (!unwritten_blocks_.empty()) {
    files_.write(format_journal_name(journal_number_), written_bytes, unwritten_blocks_);
    unwritten_blocks_ = {};
  }
}

Bytes ChunkIndex::insert_chunks(const JournalBlock& block) {
  Bytes body;
  ByteWriter writer(body);
  writer(block.indexed_position, static_cast<uint32_t>(block.chunks.size()));
  journal_chunk_count_ += block.chunks.size();
  const std::lock_guard lock(mutex_);
  for (const auto& [key, record] : block.chunks) {
    journal_.first_time_s = std::min(journal_.first_time_s, record.descriptor.stored_time_s);
    journal_.last_time_s = std::max(journal_.last_time_s, record.descriptor.stored_time_s);
    for (const ArchivedExtent& extent : record.extents) {
      journal_payload_bytes_ += extent.size;
      if (std::find(journal_.segment_ids.rbegin(), journal_.segment_ids.rend(), extent.segment_id) ==
          journal_.segment_ids.rend()) {
        journal_.segment_ids.push_back(extent.segment_id);
        ++reference_counts_[extent.segment_id];
      }
    }
    writer(key);
    const size_t record_offset = body.size();
    writer(record);
    const ByteView encoding = ByteView(body).subspan(record_offset);
    const ChunkDescriptor& chunk = record.descriptor;
    std::vector<JournalRecord>& records = find_or_add_stream(key).journal_records;
    const bool is_newest = records.empty() || records.back().identity <= chunk.identity;
    records.insert(
        is_newest ? records.end() : std::ranges::upper_bound(records, chunk.identity, {}, &JournalRecord::identity),
        {chunk.identity, ChunkSpan::from_chunk(chunk), chunk.is_committed,
         static_cast<uint32_t>(encoded_records_.size()), static_cast<uint32_t>(encoding.size())});
    append_bytes(encoded_records_, encoding);
  }
  return body;
}

void ChunkIndex::seal_journal() {
  IndexDirectory directory{indexed_position_, journal_.first_time_s, journal_.last_time_s, journal_.segment_ids};
  Bytes file;
  file.reserve(2 * journal_.size);
  Bytes body;
  for (const auto& [key, stream] : streams_) {
    size_t index = 0;
    for (auto [run, end_index] : split_into_runs(stream.journal_records)) {
      if (index == 0) {
        directory.streams.push_back({key});
      }
      body.clear();
      append_bytes(body, view_object(static_cast<uint32_t>(end_index - index)));
      for (; index < end_index; ++index) {
        append_bytes(body, get_encoding(stream.journal_records[index]));
      }
      run.block_offset = file.size();
      append_block(file, body);
      run.block_bytes = file.size() - run.block_offset;
      directory.streams.back().runs.push_back(run);
    }
  }
  const uint64_t directory_offset = file.size();
  append_block(file, encode(directory));
  append_bytes(file, view_object(directory_offset));
  const uint64_t number = journal_number_;
  replace_file(format_index_name(number), file);
  index_bytes_ += file.size();
  {
    const std::lock_guard lock(mutex_);
    insert_directory(number, file.size(), std::move(directory));
    clear_journal();
  }
  files_.remove(format_journal_name(number));
}

void ChunkIndex::discard_journal() {
  const std::lock_guard lock(mutex_);
  clear_journal();
}

void ChunkIndex::clear_journal() {
  for (auto& [key, stream] : streams_) {
    // A stream that is still active keeps its capacity.
    stream.journal_records.empty() ? stream.journal_records.shrink_to_fit() : stream.journal_records.clear();
  }
  encoded_records_.clear();
  journal_chunk_count_ = 0;
  release_segments(std::exchange(journal_, {}).segment_ids);
  journal_payload_bytes_ = 0;
  unwritten_blocks_ = {};
  ++journal_number_;
}

void ChunkIndex::insert_directory(uint64_t number, uint64_t file_bytes, IndexDirectory directory) {
  std::vector<std::string> tenants;
  for (const auto& [key, runs] : directory.streams) {
    if (tenants.empty() || tenants.back() != key.tenant) {
      tenants.push_back(key.tenant);
    }
    Stream& stream = find_or_add_stream(key);
    for (const IndexRun& run : runs) {
      stream.runs.emplace_back(number, run);
    }
  }
  for (const uint64_t segment_id : directory.segment_ids) {
    ++reference_counts_[segment_id];
  }
  index_files_[number] = {file_bytes, directory.first_time_s, directory.last_time_s, std::move(directory.segment_ids),
                          std::move(tenants)};
}

void ChunkIndex::release_segments(const std::vector<uint64_t>& segment_ids) {
  for (const uint64_t segment_id : segment_ids) {
    if (--reference_counts_.at(segment_id) == 0) {
      reference_counts_.erase(segment_id);
    }
  }
}

void ChunkIndex::remove_index_file(uint64_t number, int64_t time_s) {
  {
    const std::lock_guard lock(mutex_);
    for (auto& [key, stream] : streams_) {
      const auto runs = std::ranges::equal_range(stream.runs, number, {}, &NumberedRun::first);
      for (const auto& [file_number, run] : runs) {
        stream.expired.extend(run.is_committed ? run.span : ChunkSpan{});
        stream.expiry_time_s = time_s;
      }
      stream.runs.erase(runs.begin(), runs.end());
    }
  }
  const IndexFile file = std::move(index_files_.extract(number).mapped());
  index_bytes_ -= file.size;
  release_segments(file.segment_ids);
  try {
    write_expired_streams();
  } catch (const Error& error) {
    // The removal may be what a full disk needs.
    spdlog::warn("{}", error.what());
  }
  files_.remove(format_index_name(number));
}

std::vector<uint64_t> ChunkIndex::list_files_with_segment(uint64_t segment_id) const {
  std::vector<uint64_t> numbers;
  for (const auto& [number, file] : index_files_) {
    if (std::ranges::count(file.segment_ids, segment_id) > 0) {
      numbers.push_back(number);
    }
  }
  if (std::ranges::count(journal_.segment_ids, segment_id) > 0) {
    numbers.push_back(journal_number_);
  }
  return numbers;
}

void ChunkIndex::visit_file_chunks(uint64_t number,
                                   absl::FunctionRef<void(const StreamKey&, const ChunkRecord&)> visitor) const {
  const bool is_journal = number == journal_number_;
  const Bytes file =
      is_journal ? Bytes() : files_.read_range(format_index_name(number), 0, index_files_.at(number).size);
  for (const auto& [key, stream] : streams_) {
    for (const JournalRecord& record :
         std::span(stream.journal_records).first(is_journal ? stream.journal_records.size() : 0)) {
      visitor(key, decode<ChunkRecord>(get_encoding(record)));
    }
    for (const auto& [file_number, run] : std::ranges::equal_range(stream.runs, number, {}, &NumberedRun::first)) {
      ByteView block = ByteView(file).subspan(run.block_offset, run.block_bytes);
      if (const std::optional<ByteView> body = take_block(block)) {
        for (const ChunkRecord& record : decode<std::vector<ChunkRecord>>(*body)) {
          visitor(key, record);
        }
      }
    }
  }
}

void ChunkIndex::remove_tenants(uint64_t number, int64_t time_s,
                                absl::FunctionRef<Removal(const std::string&)> choose_removal) {
  IndexFile& index_file = index_files_.at(number);
  auto [directory, directory_offset] = read_directory(number, index_file.size);
  // The other blocks keep their offsets, which a concurrent query may be about to read.
  Bytes file = files_.read_range(format_index_name(number), 0, directory_offset);
  std::vector<IndexDirectory::Stream> removed_streams;
  for (IndexDirectory::Stream& stream : std::exchange(directory.streams, {})) {
    (choose_removal(stream.key.tenant) == Removal::kKeep ? directory.streams : removed_streams)
        .push_back(std::move(stream));
  }
  for (const auto& [key, runs] : removed_streams) {
    const Removal removal = choose_removal(key.tenant);
    const std::lock_guard lock(mutex_);
    Stream& stream = find_or_add_stream(key);
    for (const IndexRun& run : runs) {
      std::fill_n(&file.at(run.block_offset), run.block_bytes, 0);
      stream.expired.extend(run.is_committed && removal == Removal::kExpire ? run.span : ChunkSpan{});
    }
    stream.expiry_time_s = time_s;
    std::erase_if(stream.runs, [number](const NumberedRun& run) { return run.first == number; });
    if (removal == Removal::kForget && stream.runs.empty() && stream.journal_records.empty()) {
      erase_stream(streams_.find(key));
    }
  }
  append_block(file, encode(directory));
  append_bytes(file, view_object(directory_offset));
  write_expired_streams();
  replace_file(format_index_name(number), file);
  index_bytes_ -= std::exchange(index_file.size, file.size()) - file.size();
  std::erase_if(index_file.tenants,
                [&](const std::string& tenant) { return choose_removal(tenant) != Removal::kKeep; });
}

void ChunkIndex::forget_expired_streams(absl::FunctionRef<bool(const std::string&)> is_forgotten) {
  {
    const std::lock_guard lock(mutex_);
    for (auto entry = streams_.begin(); entry != streams_.end();) {
      const auto& [key, stream] = *entry;
      const bool is_erased = stream.runs.empty() && stream.journal_records.empty() && is_forgotten(key.tenant);
      entry = is_erased ? erase_stream(entry) : std::next(entry);
    }
  }
  write_expired_streams();
}

void ChunkIndex::write_expired_streams() {
  std::vector<ExpiredStream> expired;
  std::multimap<int64_t, StreamKey, std::greater<>> ended_streams;
  for (const auto& [key, stream] : streams_) {
    if (stream.runs.empty() && stream.journal_records.empty()) {
      ended_streams.emplace(stream.expiry_time_s, key);
    } else if (!stream.expired.is_empty()) {
      expired.push_back({key, stream.expired, stream.expiry_time_s});
    }
  }
  for (size_t count = 0; const auto& [time_s, key] : ended_streams) {
    if (++count <= kMaxExpiredStreamCount) {
      expired.push_back({key, streams_.at(key).expired, time_s});
    } else {
      const std::lock_guard lock(mutex_);
      erase_stream(streams_.find(key));
    }
  }
  Bytes file;
  append_block(file, encode(expired));
  replace_file(kExpiredFile, file);
}

void ChunkIndex::replace_file(const std::string& name, ByteView bytes) {
  files_.remove(kTemporaryFile);
  files_.write(kTemporaryFile, 0, bytes);
  files_.rename(kTemporaryFile, name);
}

std::vector<StreamListing> ChunkIndex::list_streams(const ListStreams& request) const {
  std::vector<StreamListing> listings;
  const bool is_summary = request.name.empty();
  const std::lock_guard lock(mutex_);
  for (auto position = streams_.lower_bound({request.tenant, request.name}); position != streams_.end(); ++position) {
    const auto& [key, stream] = *position;
    if ((!request.tenant.empty() && key.tenant != request.tenant) || (!is_summary && key.name != request.name)) {
      if (request.tenant.empty()) {
        continue;
      }
      break;
    }
    StreamListing listing{.stream = key, .expired = stream.expired};
    const auto add_run = [&](const IndexRun& run) {
      append_span(run.is_committed ? listing.spans : listing.uncommitted_spans, run.span, is_summary);
    };
    std::ranges::for_each(stream.runs, add_run, &NumberedRun::second);
    std::ranges::for_each(split_into_runs(stream.journal_records), add_run, &std::pair<IndexRun, size_t>::first);
    listings.push_back(std::move(listing));
  }
  return listings;
}

void ChunkIndex::visit_chunks(const StreamKey& stream, uint64_t first_sequence, uint64_t end_sequence,
                              absl::FunctionRef<void(ChunkRecord&)> visitor) const {
  std::vector<ChunkRecord> records;
  std::vector<NumberedRun> runs;
  {
    const std::lock_guard lock(mutex_);
    const auto found = streams_.find(stream);
    if (found == streams_.end()) {
      return;
    }
    const std::vector<JournalRecord>& journal_records = found->second.journal_records;
    for (auto record =
             std::ranges::lower_bound(journal_records, ChunkIdentity{first_sequence}, {}, &JournalRecord::identity);
         record != journal_records.end() && record->identity.sequence < end_sequence; ++record) {
      records.push_back(decode<ChunkRecord>(get_encoding(*record)));
    }
    std::ranges::copy_if(found->second.runs, std::back_inserter(runs), [&](const auto& run) {
      return run.second.span.first_sequence < end_sequence && run.second.span.end_sequence > first_sequence;
    });
  }
  for (const auto& [number, run] : runs) {
    try {
      for (ChunkRecord& record : decode_block<std::vector<ChunkRecord>>(
               files_.read_range(format_index_name(number), run.block_offset, run.block_bytes))) {
        if (const uint64_t sequence = record.descriptor.identity.sequence;
            sequence >= first_sequence && sequence < end_sequence) {
          records.push_back(std::move(record));
        }
      }
    } catch (const std::runtime_error& error) {
      spdlog::warn("a query lacks chunks of {}: {}", format_index_name(number), error.what());
    }
  }
  std::ranges::for_each(records, visitor);
}

}  // namespace eagerpipe
