#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "eagerpipe/bytes.h"
#include "stages/packet_parsing/capture_reader.h"

namespace eagerpipe {

inline constexpr uint32_t kDefaultChunkBytes = 4'000'000;

/// Cuts a capture into chunks at record boundaries, as its bytes arrive.
///
/// A chunk is the longest run of whole records of at most `chunk_bytes`; a larger record is a chunk of its own. The
/// cuts do not depend on how the bytes arrive. Damage, and input that is not a capture, is cut anywhere
/// and passed on, so that the reassembly stage reports it.
///
/// The bytes of a returned chunk are valid until the next call of get_space() or append().
class ChunkCutter {
 public:
  struct Chunk {
    ByteView bytes;
    /// Position of the first byte in the input.
    uint64_t offset = 0;
    bool is_last = false;
    /// If `take_chunk` has returned only intact pcap packets, their number; otherwise 0.
    uint32_t plain_packet_count = 0;
    uint32_t last_record_bytes = 0;
  };

  /// `chunk_bytes` is from 1 to kMaxChunkBytes.
  explicit ChunkCutter(uint32_t chunk_bytes) : chunk_bytes_(chunk_bytes) {}

  /// Returns `size` bytes to read input into; commit() then says how many were filled.
  MutableByteView get_space(size_t size);
  void commit(size_t size) { end_ += size; }
  void append(ByteView bytes);

  /// Declares the end of the input. take_chunk() then returns the rest. The last chunk is empty only if no byte is
  /// left.
  void finish() { is_finished_ = true; }

  /// Does the work of `take_chunk` for the input so far, while that is in the cache. It keeps the space of `get_space`.
  void scan_input() { scan_records(CaptureReader::InputState::kOpen); }
  /// Returns the next full chunk, if there is one. Call it until it returns nothing.
  std::optional<Chunk> take_chunk();

  /// Like take_chunk, but it also returns the whole records of a chunk that is not full yet. Later calls return the
  /// rest of that chunk, which may be empty, so no part spans a cut.
  std::optional<Chunk> take_part();

  /// Returns the bytes of the chunk that was returned last, without a copy if they fill most of the buffer.
  Bytes extract_bytes(const Chunk& chunk);

  /// Frees the memory of the chunks that were returned.
  void release_memory();

  /// Bytes that were added and not yet returned in a chunk.
  size_t get_buffered_bytes() const { return end_ - start_; }
  /// How many more bytes the current chunk can take.
  size_t get_missing_bytes() const { return chunk_bytes_ - std::min<size_t>(chunk_bytes_, get_buffered_bytes()); }
  ByteView peek_buffered_bytes() const { return ByteView(buffer_).subspan(start_, end_ - start_); }

 private:
  /// Advances boundary_, and returns whether the chunk that ends there cannot grow.
  bool scan_records(CaptureReader::InputState open_state);
  Chunk cut(bool is_last);

  uint32_t chunk_bytes_;
  /// A record or damage that reader_ has returned.
  struct Extent {
    uint64_t end_offset = 0;
    /// The space that it needs in a chunk that is not empty.
    uint32_t required_bytes = 0;
    bool is_record = false;
    bool is_plain_packet = false;
  };

  CaptureReader reader_;
  /// It starts at boundary_.
  std::optional<Extent> next_extent_;
  Bytes buffer_;
  /// Indexes into buffer_: the current chunk's start, the end of its whole records, and the end of the input.
  size_t start_ = 0;
  size_t boundary_ = 0;
  size_t end_ = 0;
  /// What take_part has returned of the current chunk.
  size_t taken_bytes_ = 0;
  /// The current chunk's intact pcap packets, and whether it has anything else.
  uint32_t plain_packet_count_ = 0;
  bool has_other_items_ = false;
  uint32_t last_record_bytes_ = 0;
  uint64_t offset_ = 0;
  bool is_finished_ = false;
  bool has_returned_last_ = false;
};

}  // namespace eagerpipe
