// The files that say which chunks the archived segments contain. See docs/packets.md.
//
// A block is a BlockPrefix and an encoded body. A journal is a series of JournalBlocks. An index is one block of
// ChunkRecords per IndexRun, the IndexDirectory, and that block's offset.
#pragma once

#include <optional>
#include <vector>

#include "protocol/archive_messages.h"

namespace eagerpipe {

struct ArchivedExtent {
  /// The salt of its segment.
  uint64_t segment_id = 0;
  uint32_t file_offset = 0;
  uint32_t size = 0;
  uint32_t crc = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(segment_id, file_offset, size, crc);
  }
};

struct ChunkRecord {
  ChunkDescriptor descriptor;
  Bytes flow_filter;
  /// The whole payload in order, or none of it.
  std::vector<ArchivedExtent> extents;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(descriptor, flow_filter, extents);
  }
};

struct StreamChunk {
  StreamKey stream;
  ChunkRecord record;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(stream, record);
  }
};

/// The log's entries below `position` are indexed. This holds only for a log that has that segment with that salt.
struct IndexedPosition {
  uint64_t position = 0;
  uint64_t salt = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(position, salt);
  }
};

struct JournalBlock {
  IndexedPosition indexed_position;
  std::vector<StreamChunk> chunks;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(indexed_position, chunks);
  }
};

/// Consecutive chunks of one stream, which are all committed or all not.
struct IndexRun {
  static constexpr size_t kMaxChunkCount = 128;

  ChunkSpan span;
  bool is_committed = false;
  uint32_t block_offset = 0;
  uint32_t block_bytes = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(span, is_committed, block_offset, block_bytes);
  }
};

struct IndexDirectory {
  struct Stream {
    StreamKey key;
    std::vector<IndexRun> runs;

    template <class Archive>
    void serialize(Archive& archive) {
      archive(key, runs);
    }
  };

  IndexedPosition indexed_position;
  /// The range of ChunkDescriptor::stored_time_s.
  int64_t first_time_s = INT64_MAX;
  int64_t last_time_s = 0;
  /// Those that the extents name.
  std::vector<uint64_t> segment_ids;
  /// In order of their keys.
  std::vector<Stream> streams;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(indexed_position, first_time_s, last_time_s, segment_ids, streams);
  }
};

/// The file `expired` is one block of these. It remains of deleted indexes, so that a query can name what has expired.
struct ExpiredStream {
  StreamKey stream;
  ChunkSpan span;
  /// When the span last grew.
  int64_t time_s = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(stream, span, time_s);
  }
};

void append_block(Bytes& file, ByteView body);
/// Removes the first block from `bytes` and returns its body. Null if it is damaged or incomplete. Throws FormatError
/// if it has a later version.
std::optional<ByteView> take_block(ByteView& bytes);

/// Throws FormatError unless `bytes` start with an intact block.
template <class Body>
Body decode_block(ByteView bytes) {
  const std::optional<ByteView> body = take_block(bytes);
  if (!body) {
    throw FormatError("a block fails its checksum");
  }
  return decode<Body>(*body);
}

}  // namespace eagerpipe
