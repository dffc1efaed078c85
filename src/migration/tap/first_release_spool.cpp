// A segment is a file RUN-NUMBER.spool of records: a RecordPrefix, the encoded metadata, and the chunk's bytes.
#include "migration/tap/first_release_spool.h"

#include <algorithm>
#include <cinttypes>
#include <cstdio>
#include <cstring>
#include <map>

#include <fmt/core.h>

#include "base/files.h"
#include "base/hash.h"
#include "base/stream_checksum.h"
#include "capture/capture_scanner.h"
#include "eagerpipe/serialization.h"

namespace eagerpipe {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kCursorFileName = "cursor-v1";

struct RecordPrefix {
  uint32_t format_version = 0;
  uint32_t metadata_bytes = 0;
  uint32_t chunk_bytes = 0;
  uint32_t crc = 0;
};

/// Returns nothing unless `bytes` start with a prefix whose metadata they have.
std::optional<RecordPrefix> parse_prefix(ByteView bytes) {
  RecordPrefix prefix;
  if (bytes.size() < sizeof prefix) {
    return std::nullopt;
  }
  std::memcpy(&prefix, bytes.data(), sizeof prefix);
  const bool is_valid =
      prefix.format_version == 1 && prefix.metadata_bytes > 0 && prefix.metadata_bytes <= bytes.size() - sizeof prefix;
  return is_valid ? std::optional(prefix) : std::nullopt;
}

/// Returns false if the metadata is malformed.
bool decode_metadata(ByteView metadata, InputChunk& chunk, FileCursor& cursor) {
  try {
    uint32_t dropped_packet_count = 0;
    ByteReader reader(metadata);
    reader(chunk.start.offset, chunk.start.checksum, chunk.preamble, dropped_packet_count, chunk.time_ns, chunk.is_last,
           cursor);
    chunk.dropped_packet_count = dropped_packet_count;
    return reader.get_remaining().empty();
  } catch (const FormatError&) {
    return false;
  }
}

/// The format has no packet counts, so this counts the packets that can still be framed in a damaged record.
uint64_t count_damaged_packets(ByteView record) {
  InputChunk chunk;
  FileCursor cursor;
  CaptureScanner scanner;
  if (const auto prefix = parse_prefix(record);
      prefix && decode_metadata(record.subspan(sizeof *prefix, prefix->metadata_bytes), chunk, cursor)) {
    const ByteView bytes = record.subspan(sizeof *prefix + prefix->metadata_bytes);
    scanner.scan(chunk.preamble);
    scanner.scan(bytes.first(std::min<size_t>(bytes.size(), prefix->chunk_bytes)));
  }
  return std::max<uint64_t>(scanner.get_packet_count() + (scanner.has_damage() ? 1 : 0), 1);
}

}  // namespace

std::vector<std::unique_ptr<FirstReleaseRun>> FirstReleaseRun::list_runs(const fs::path& directory) {
  std::map<uint64_t, std::map<uint64_t, fs::path>> paths_by_run;
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, ignored)) {
    uint64_t run = 0;
    uint64_t number = 0;
    const std::string name = entry.path().filename();
    if (std::sscanf(name.c_str(), "%" SCNu64 "-%" SCNu64, &run, &number) == 2 &&
        name == fmt::format("{}-{}.spool", run, number)) {
      paths_by_run[run][number] = entry.path();
    }
  }
  std::vector<std::unique_ptr<FirstReleaseRun>> runs;
  for (const auto& [run_number, paths] : paths_by_run) {
    FirstReleaseRun& run = *runs.emplace_back(std::make_unique<FirstReleaseRun>());
    for (const auto& [number, path] : paths) {
      run.segments_.push_back({path, run.end_index_, run.end_index_ + fs::file_size(path)});
      run.end_index_ = run.segments_.back().end_index;
    }
  }
  return runs;
}

ByteView FirstReleaseRun::load_bytes(uint64_t index) {
  const Segment& segment = *std::ranges::upper_bound(segments_, index, {}, &Segment::end_index);
  if (loaded_start_index_ != segment.start_index) {
    loaded_content_ = read_file(segment.path);
    loaded_content_.resize(segment.end_index - segment.start_index);
    loaded_start_index_ = segment.start_index;
  }
  return to_bytes(loaded_content_).subspan(index - segment.start_index);
}

std::optional<FirstReleaseRun::Record> FirstReleaseRun::read_record(uint64_t index) {
  const ByteView bytes = load_bytes(index);
  const std::optional<RecordPrefix> prefix = parse_prefix(bytes);
  if (!prefix || prefix->chunk_bytes > bytes.size() - sizeof *prefix - prefix->metadata_bytes) {
    return std::nullopt;
  }
  const ByteView metadata = bytes.subspan(sizeof *prefix, prefix->metadata_bytes);
  const ByteView data = bytes.subspan(sizeof *prefix + metadata.size(), prefix->chunk_bytes);
  Record record{{.may_be_accepted = true}};
  InputChunk& chunk = record.chunk;
  if (!decode_metadata(metadata, chunk, record.cursor) ||
      compute_crc32c(data, compute_crc32c(metadata)) != prefix->crc) {
    return std::nullopt;
  }
  chunk.bytes.assign(data.begin(), data.end());
  chunk.start.index = index;
  chunk.end = {.index = index + sizeof *prefix + metadata.size() + data.size(),
               .offset = chunk.start.offset + data.size(),
               .checksum = extend_stream_checksum(chunk.start.checksum, chunk.start.offset, data)};
  return record;
}

InputChunk FirstReleaseRun::read_gap() {
  InputChunk gap{
      .dropped_packet_count = count_damaged_packets(load_bytes(read_index_)), .may_be_accepted = true, .is_gap = true};
  uint64_t index = read_index_;
  std::optional<Record> next;
  while (++index < end_index_ && !(next = read_record(index))) {
  }
  gap.end = next ? next->chunk.start : read_position_.value_or(InputPosition{});
  gap.start = read_position_.value_or(gap.end);
  gap.start.index = read_index_;
  gap.end.index = index;
  gap.preamble = next ? next->chunk.preamble : Bytes();
  return gap;
}

std::optional<InputChunk> FirstReleaseRun::read_chunk() {
  if (get_state().is_exhausted) {
    return std::nullopt;
  }
  std::optional<Record> record = read_record(read_index_);
  InputChunk chunk = record ? std::move(record->chunk) : read_gap();
  read_index_ = chunk.end.index;
  read_position_ = chunk.end;
  return chunk;
}

std::optional<FileCursor> FirstReleaseRun::find_last_cursor() {
  std::optional<FileCursor> cursor;
  for (auto segment = segments_.rbegin(); segment != segments_.rend() && !cursor; ++segment) {
    for (uint64_t index = segment->start_index; index < segment->end_index;) {
      const std::optional<Record> record = read_record(index);
      cursor = record ? record->cursor : cursor;
      index = record ? record->chunk.end.index : index + 1;
    }
  }
  return cursor && !cursor->name.empty() ? cursor : std::nullopt;
}

void FirstReleaseRun::rewind() {
  read_index_ = released_index_;
  read_position_.reset();
}

void FirstReleaseRun::release(const InputPosition& position) {
  released_index_ = std::max(released_index_, position.index);
  for (; !segments_.empty() && segments_.front().end_index <= released_index_; segments_.pop_front()) {
    fs::remove(segments_.front().path);
  }
}

void FirstReleaseRun::remove_files() {
  release({.index = end_index_});
}

std::optional<FileCursor> recover_released_cursor(const fs::path& directory) {
  const fs::path path = directory / kCursorFileName;
  std::optional<FileCursor> cursor;
  fs::file_time_type write_time;
  for (const std::unique_ptr<FirstReleaseRun>& run : FirstReleaseRun::list_runs(directory)) {
    if (const std::optional<FileCursor> run_cursor = run->find_last_cursor()) {
      cursor = run_cursor;
      write_time = run->get_write_time();
    }
  }
  std::optional<FileCursor> stored;
  try {
    stored = fs::exists(path) ? std::optional(decode<FileCursor>(to_bytes(read_file(path)))) : std::nullopt;
  } catch (const FormatError& error) {
    if (!cursor) {
      throw Error(ExitCode::kFailure,
                  fmt::format("{} is corrupt: {}; delete it to send the directory from its first file", path.string(),
                              error.what()));
    }
  }
  // After damage to the last run, the stored cursor may be the later one.
  if (cursor && (!stored || *stored < *cursor || (!(*cursor < *stored) && cursor->offset > stored->offset))) {
    write_private_file(path, to_text(encode(*cursor)));
    fs::last_write_time(path, write_time);
    return cursor;
  }
  return stored;
}

fs::file_time_type get_released_cursor_time(const fs::path& directory) {
  return fs::last_write_time(directory / kCursorFileName);
}

bool has_released_cursor(const fs::path& directory) {
  return fs::exists(directory / kCursorFileName);
}

void remove_released_cursor(const fs::path& directory) {
  fs::remove(directory / kCursorFileName);
}

}  // namespace eagerpipe
