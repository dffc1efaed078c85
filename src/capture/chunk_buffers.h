// A process-wide cache of the buffers of large chunks. A new buffer must be cleared before a read can fill it, which
// takes the reading thread as long as the chunk's checksum. Any thread may call these functions.
#pragma once

#include "eagerpipe/bytes.h"

namespace eagerpipe {

/// Returns a buffer of exactly `capacity`. Its size and content are unspecified.
Bytes take_chunk_buffer(size_t capacity);
/// Keeps `buffer` for take_chunk_buffer, in place of the oldest one if the cache is full.
void recycle_chunk_buffer(Bytes buffer);

}  // namespace eagerpipe
