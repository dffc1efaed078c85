#pragma once

#include <cstdint>
#include <optional>

#include "protocol/tap_messages.h"

namespace eagerpipe {

/// Verifies a stream's arriving chunks against ChunkHeader::stream_checksum, which is the only checksum of a tap
/// without frame checksums (I17). The transport has computed each item's CRC-32C before, so a match also vouches for
/// that.
class StreamChecksumVerifier {
 public:
  enum class Verdict : uint8_t {
    kAccept,
    /// The tap must send the chunk again.
    kCorrupt,
    /// The same bytes have failed twice, so the tap does not compute the checksum that it has declared.
    kWrongChecksum,
  };

  /// `previous_checksum` is that of the stream before the chunk.
  void begin_chunk(StreamChecksumKind kind, uint64_t previous_checksum, const ChunkHeader& header);
  /// Only the chunk's last bytes can get a verdict other than kAccept.
  Verdict add_bytes(ByteView bytes) { return missing_bytes_ == 0 ? Verdict::kAccept : verify_bytes(bytes); }

 private:
  Verdict verify_bytes(ByteView bytes);

  /// 0 unless a chunk is being verified.
  uint32_t missing_bytes_ = 0;
  uint64_t offset_ = 0;
  uint64_t checksum_ = 0;
  uint64_t expected_checksum_ = 0;
  /// What the last corrupt chunk's bytes gave.
  std::optional<uint64_t> rejected_checksum_;
};

}  // namespace eagerpipe
