#pragma once

#include "capture/chunk_cutter.h"

namespace eagerpipe {

struct ParallelRead {
  ByteView bytes;
  /// Their CRC-32, if it was requested.
  uint32_t crc = 0;
};

/// Adds the rest of the cutter's current chunk from `offset` of a plain file, and returns those bytes. One core copies
/// only about 20 Gb/s from the page cache, so several threads read while the caller's scans the records. With
/// `computes_crc`, each also computes the checksum of its bytes while they are in its cache.
///
/// It adds less, or nothing, at the end of the file, at an error and for a small rest, which an ordinary read handles.
ParallelRead read_chunk_in_parallel(int descriptor, uint64_t offset, ChunkCutter& cutter, bool computes_crc);

}  // namespace eagerpipe
