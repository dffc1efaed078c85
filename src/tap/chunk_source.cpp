#include "tap/chunk_source.h"

#include "base/stream_checksum.h"

namespace eagerpipe {

uint64_t InputChunk::compute_checksum_at(uint64_t offset) const {
  return offset == end.offset && !bytes.empty() && dropped_packet_count == 0
             ? end.checksum
             : extend_stream_checksum(start.checksum, start.offset, ByteView(bytes).first(offset - start.offset));
}

uint64_t InputChunk::find_first_packet_end() const {
  if (start.packet_count > 0 || end.packet_count == 0) {
    return 0;
  }
  CaptureScanner scanner;
  scanner.scan(preamble);
  scanner.scan(bytes);
  return scanner.get_packet_count() == 0 ? 0 : start.offset + scanner.get_first_packet_end() - preamble.size();
}

}  // namespace eagerpipe
