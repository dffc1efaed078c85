// Service::kTap. A tap opens one channel per stream to the primary of the stream's ingress partition and sends
// OpenStream. After StreamOpened it sends, per chunk, ChunkHeader and then `byte_count` data bytes, or one SmallChunk.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "eagerpipe/serialization.h"
#include "eagerpipe/stream.h"
#include "protocol/capture_records.h"
#include "protocol/lane_messages.h"

namespace eagerpipe {

inline constexpr uint32_t kLatestGeneration = 0xffffffff;
/// A recovery may have lost any generation of a name, so each PartitionInfo::history has its own range of this size.
inline constexpr uint64_t kGenerationCountPerHistory = 1'000'000;

/// As the end of a grant, which is the offset below which a tap may start chunks.
inline constexpr uint64_t kUnlimitedGrant = UINT64_MAX;

/// The Busy::reason for a tenant at its rate or stream quota.
inline constexpr const char* kTenantQuotaReason = "tenant_quota";

/// How a tap computes ChunkHeader::stream_checksum.
enum class StreamChecksumKind : uint8_t {
  /// The default on the wire. Ingress treats it as kOpaque.
  kUnspecified,
  /// As extend_stream_checksum does. Ingress verifies every chunk.
  kCrc32Pair,
  /// Ingress only stores it. This is for a tap whose frame checksums protect its payloads.
  kOpaque,
};

struct OpenStream {
  static constexpr uint8_t kType = 1;

  /// Must equal the credential's tenant, unless that is an administrator's.
  std::string tenant;
  std::string name;
  /// kLatestGeneration opens the latest, or creates generation 0. The latest + 1 creates it, and closes the latest.
  uint32_t generation = kLatestGeneration;
  /// Random, and constant while the tap runs.
  uint64_t tap_id = 0;
  /// Increases with each OpenStream of this tap for this stream. Ingress refuses lower numbers.
  uint32_t session = 0;
  /// The tap has had StreamOpened for `generation`. It is refused if another tap has opened the stream since.
  bool is_reconnect = false;
  /// Optional. The tap does not displace another that is connected, and gets the optional fields of StreamOpened.
  bool is_exclusive = false;
  /// Optional.
  StreamChecksumKind checksum_kind = StreamChecksumKind::kUnspecified;
  /// Optional. Nothing is opened, and the reply is that for a stream in use.
  bool is_query = false;
  /// The input can be sent later, so a shortage that may last for days ends the tap instead of making it wait.
  bool is_stored_input = false;
  /// Optional. A shard that does not lead the partition, or stops leading it, replies with a PrimaryHint.
  bool accepts_redirects = false;
  /// Optional. For a merged stream it has only the count, which a new generation takes. For a lane it is that stream's
  /// StreamOpened::lanes, with the lane's index.
  LaneInfo lanes;
  /// Optional, with `is_query`. Unless it is 0, the reply has this page of the name's CaptureRecords, and no list of
  /// generations.
  uint64_t capture_cursor = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(tenant, name, generation, tap_id, session, is_reconnect);
    serialize_appended(archive, is_exclusive);
    serialize_appended(archive, checksum_kind);
    serialize_appended(archive, is_query);
    serialize_appended(archive, is_stored_input);
    serialize_appended(archive, accepts_redirects);
    serialize_appended(archive, lanes);
    serialize_appended(archive, capture_cursor);
  }
};

/// A header abandons the previous chunk if that is incomplete.
struct ChunkHeader {
  static constexpr uint8_t kType = 2;

  ChunkInfo chunk;
  /// The tap's checksum of the stream up to the end of this chunk.
  uint64_t stream_checksum = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(chunk, stream_checksum);
  }
};

/// A ChunkHeader whose data bytes follow in the same message.
struct SmallChunk : ChunkHeader {
  static constexpr uint8_t kType = 7;
  /// The size of the encoded header.
  static constexpr size_t kHeaderBytes = 42;
};

/// May precede the header of a chunk. It shows whether a stream that sends without a pause is catching up, or needs
/// other holders.
struct TapBacklog {
  static constexpr uint8_t kType = 13;

  /// The bytes that the tap has ready to send after the chunk.
  uint64_t byte_count = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(byte_count);
  }
};

/// Takes the place of the header of a chunk that has no grant. The reply is Grant or Busy, and after Busy a Grant may
/// follow without another request.
struct GrantRequest {
  static constexpr uint8_t kType = 9;

  ChunkInfo chunk;
  /// The bytes that the tap has ready to send, including the chunk's.
  uint64_t backlog_bytes = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(chunk, backlog_bytes);
  }
};

/// A tap's description of itself, at any time after StreamOpened::accepts_status. It has no reply.
struct TapStatus {
  static constexpr uint8_t kType = 12;
  /// Ingress keeps this much of each text.
  static constexpr size_t kMaxTextBytes = 64;

  std::string version;
  std::string host_name;
  /// Both are 0 without a spool.
  uint64_t spool_bytes = 0;
  uint64_t spool_limit_bytes = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(version, host_name, spool_bytes, spool_limit_bytes);
  }
};

/// Which part of its input a tap has sent to a generation. Ingress only stores it, from the next chunk on, so that a
/// tap on any host can compare its input with the generation. This is stored data.
struct InputMapping {
  static constexpr uint8_t kType = 8;

  /// The input's offset after its first packet, or 0, and the low half of its checksum there.
  uint32_t first_packet_end = 0;
  uint32_t first_packet_checksum = 0;
  /// The input's offset of the generation's first record.
  uint64_t start_offset = 0;
  /// The input's offset minus the generation's, after the chunk.
  uint64_t offset_difference = 0;
  /// The checksum covers bytes after `start_offset` that the tap has lost.
  bool has_gap = false;
  /// When the generation began, ingress listed one that ended at `start_offset`.
  bool had_predecessor = false;
  /// The tap does not know its input's offsets, so the first two fields are of the generation, and no other is valid.
  bool has_only_first_packet = false;

  bool operator==(const InputMapping&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    auto flags = static_cast<uint8_t>((has_gap ? 1 : 0) | (had_predecessor ? 2 : 0) | (has_only_first_packet ? 4 : 0));
    archive(first_packet_end, first_packet_checksum, start_offset, offset_difference, flags);
    has_gap = (flags & 1) != 0;
    had_predecessor = (flags & 2) != 0;
    has_only_first_packet = (flags & 4) != 0;
  }
};

/// The end of a stream's accepted chunks.
struct StreamPosition {
  uint64_t next_sequence = 0;
  uint64_t byte_count = 0;
  uint64_t stream_checksum = 0;
  /// The last chunk is accepted.
  bool is_closed = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(next_sequence, byte_count, stream_checksum, is_closed);
  }
};

struct GenerationState {
  uint32_t generation = 0;
  StreamPosition position;
  /// `stream abort` or a recovery has ended it, and chunks that were accepted may have no result.
  bool has_lost_data = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(generation, position, has_lost_data);
  }
};

// Replies.

/// Acknowledges every chunk below `position.next_sequence`.
struct StreamOpened {
  static constexpr uint8_t kType = 3;
  /// With both maxima, the message fits into a reply.
  static constexpr size_t kMaxGenerationCount = 1000;
  static constexpr size_t kMaxPendingAbortCount = 200;

  uint32_t generation = 0;
  StreamPosition position;
  /// These two are set only in reply to `is_exclusive` without `is_reconnect`. If the stream is in use by another tap,
  /// it is not opened, and the tap may repeat OpenStream on the channel.
  bool is_in_use = false;
  /// The newest generations that ingress remembers, oldest first and ending with `generation`.
  std::vector<GenerationState> generations;
  /// The limit of ChunkInfo::byte_count, which a small log lowers.
  uint32_t max_chunk_bytes = kMaxChunkBytes;
  /// With `is_in_use`: no tap is connected, and ingress only waits for the previous one to reconnect.
  bool is_reserved = false;
  /// One for each of `generations`, with the default value if ingress has none.
  std::vector<InputMapping> input_mappings;
  /// The accepted positions of the listed generations whose abort waits for the sink. `generations` has only the end of
  /// their known results, and the final position is between the two.
  std::vector<GenerationState> pending_aborts;
  uint64_t grant_end_offset = kUnlimitedGrant;
  /// Of `generation`.
  LaneInfo lanes;
  /// See OpenStream::capture_cursor.
  CapturePage captures;
  bool accepts_status = false;

  template <class Archive>
  void serialize(Archive& archive) {
    bool accepts_small_chunks = true;
    archive(generation, position, is_in_use, generations, accepts_small_chunks, max_chunk_bytes, is_reserved,
            input_mappings);
    serialize_appended(archive, pending_aborts);
    serialize_appended(archive, grant_end_offset);
    serialize_appended(archive, lanes);
    serialize_appended(archive, captures);
    serialize_appended(archive, accepts_status);
  }
};

/// Every chunk below `next_sequence` is on two disks.
struct ChunksAccepted {
  static constexpr uint8_t kType = 4;

  uint64_t next_sequence = 0;
  uint64_t grant_end_offset = kUnlimitedGrant;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(next_sequence);
    serialize_appended(archive, grant_end_offset);
  }
};

/// Answers GrantRequest. Load does not refuse the chunks that start below `end_offset`.
struct Grant {
  static constexpr uint8_t kType = 10;

  uint64_t end_offset = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(end_offset);
  }
};

/// Ends the grant, and refuses chunk `sequence` and all that the tap sends before it sends that header again (I8); the
/// tap may stop in the middle of a chunk. In reply to OpenStream, it refuses a new stream; the tap may repeat
/// OpenStream on the channel.
struct Busy {
  static constexpr uint8_t kType = 5;

  uint64_t sequence = 0;
  uint32_t retry_delay_ms = 0;
  std::string reason;
  /// The shard reaches its followers and the leading controller, so it would learn of a successor and redirect the tap.
  bool is_primary_confirmed = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(sequence, retry_delay_ms, reason);
    serialize_appended(archive, is_primary_confirmed);
  }
};

/// Ends the stream for this tap. A channel that closes without it, as when the shard is not the partition's primary,
/// is opened again according to the newest map.
struct StreamRefused {
  static constexpr uint8_t kType = 6;

  enum class Cause : uint8_t { kInvalidRequest, kAccessDenied, kSuperseded, kDataLost };

  Cause cause = Cause::kInvalidRequest;
  std::string message;
  /// Another tap opened the generation while this one was disconnected. That request may have been a delayed one.
  bool may_reopen = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(cause, message, may_reopen);
  }
};

}  // namespace eagerpipe
