// The sink's log entries. Their metadata is stored data: a new field needs serialize_appended.
#pragma once

#include <compare>
#include <optional>
#include <string>
#include <vector>

#include <xxhash.h>

#include "protocol/route_messages.h"
#include "storage/entry_header.h"

namespace eagerpipe {

/// In the low bits of an entry's key. An entry without metadata only releases others.
enum class SinkEntryKind : uint8_t {
  kStream = 0,
  kResult = 1,
  /// The metadata is the consumer's committed EntryIndex.
  kCursor = 2,
  /// The metadata is the TrimEntry of one or more tenants.
  kTrim = 3,
  kPartitionFence = 4,
  /// The metadata is a PartitionInfo::history of the ingress partition. Readers learn of that recovery at this index,
  /// or, if the history has not changed, of a restore of ingress from earlier disks.
  kIngressRecovery = 5,
  /// The metadata lists the latest start indexes that notices of a restore have given to readers as cursors.
  kNoticeCursors = 6,
};

inline constexpr int kConsumerIdShift = 3;

inline SinkEntryKind get_sink_entry_kind(uint64_t key) {
  return static_cast<SinkEntryKind>(key & kEntryKindMask);
}

inline uint64_t get_tenant_key(const std::string& tenant, SinkEntryKind kind) {
  return (XXH3_64bits(tenant.data(), tenant.size()) & ~kEntryKindMask) | static_cast<uint64_t>(kind);
}

inline uint64_t get_cursor_key(uint64_t consumer_id) {
  return consumer_id << kConsumerIdShift | static_cast<uint64_t>(SinkEntryKind::kCursor);
}

/// Orders the pieces of a stream's results.
struct ResultPosition {
  uint64_t sequence = 0;
  uint32_t piece_index = 0;

  auto operator<=>(const ResultPosition&) const = default;

  ResultPosition get_next(bool is_partial) const {
    return is_partial ? ResultPosition{sequence, piece_index + 1} : ResultPosition{sequence + 1, 0};
  }
};

/// What a chunk's result depends on, besides the stream's chunks. A replay with equal values has equal bytes (I9).
struct ResultVariant {
  uint32_t pipeline_version = 0;
  bool is_quarantined = false;
  bool is_last = false;

  bool operator==(const ResultVariant&) const = default;
};

/// The part of a result that is stored in pieces. It is empty between results.
struct ResultPrefix {
  ResultVariant variant;
  uint64_t byte_count = 0;
  bool ends_within_line = false;
  /// The size of the result's pieces of other variants, which precede these bytes.
  uint64_t other_variant_bytes = 0;

  uint64_t get_end_offset() const { return other_variant_bytes + byte_count; }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(variant.pipeline_version, variant.is_quarantined, variant.is_last, byte_count, ends_within_line,
            other_variant_bytes);
  }
};

/// A stream's identity, its fence, and where its results continue. The key is the stream's identifier.
struct StreamEntry {
  StreamInfo info;
  StreamEpoch epoch;
  ResultPosition position;
  bool is_ended = false;
  ResultPrefix prefix;
  /// RouteOpen::analysis_revision of the route of `epoch`.
  uint32_t analysis_revision = 0;
  /// See SinkStream.
  uint32_t pipeline_version = 0;
  EntryIndex first_index = 0;
  /// Entries before version 0.4.0 lack it.
  uint64_t origin_id = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(info, epoch, position.sequence, is_ended);
    // Entries of version 0.1.0 end with these three fields.
    std::vector<ShardId> unused_hops;
    uint8_t unused_stage = 0;
    uint64_t unused_sequence = 0;
    serialize_appended(archive, unused_hops, unused_stage, unused_sequence);
    serialize_appended(archive, position.piece_index, prefix);
    serialize_appended(archive, analysis_revision, pipeline_version, first_index);
    serialize_appended(archive, origin_id);
  }
};

/// A result, or one piece of it, which is the payload. The key is that of its tenant.
struct ResultEntry {
  uint64_t stream_id = 0;
  ResultPosition position;
  uint32_t wall_time_s = 0;
  /// The stream ends with this entry.
  bool is_last = false;
  bool continues_line = false;
  /// The size of the result's earlier pieces.
  uint64_t result_offset = 0;
  /// The result up to the end of this piece; empty if this entry completes the result.
  ResultPrefix prefix;
  /// Keeps the result readable if the stream's entry is lost. Entries before version 0.3.0 lack it.
  std::optional<StreamInfo> stream;
  /// See ResultHeader.
  uint64_t origin_id = 0;
  EntryIndex start_index = 0;

  bool is_partial() const { return prefix.byte_count > 0; }
  uint64_t get_origin_id() const { return origin_id == 0 ? stream_id : origin_id; }

  template <class Archive>
  void serialize(Archive& archive) {
    constexpr uint8_t kIsLast = 1;
    constexpr uint8_t kHasStream = 2;
    constexpr uint8_t kHasOrigin = 4;
    constexpr uint8_t kHasStartIndex = 8;
    uint8_t flags = (is_last ? kIsLast : 0) | (stream ? kHasStream : 0) | (origin_id != 0 ? kHasOrigin : 0) |
                    (start_index != 0 ? kHasStartIndex : 0);
    archive(stream_id, position.sequence, wall_time_s, flags);
    if constexpr (Archive::is_loading::value) {
      is_last = (flags & kIsLast) != 0;
    }
    if ((flags & kHasStream) != 0) {
      archive(stream ? *stream : stream.emplace());
    }
    if ((flags & kHasOrigin) != 0) {
      archive(origin_id);
    }
    if ((flags & kHasStartIndex) != 0) {
      archive(start_index);
    }
    if (Archive::is_loading::value || position.piece_index > 0 || is_partial()) {
      serialize_appended(archive, position.piece_index, continues_line, result_offset, prefix);
    }
  }
};

/// Releases a tenant's results up to `last_index`. Entries of version 0.1.0 have no metadata.
struct TrimEntry {
  std::string tenant;
  EntryIndex last_index = 0;
  /// When the result at `last_index` was stored.
  uint32_t wall_time_s = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(tenant, last_index, wall_time_s);
  }
};

struct EndedStream {
  uint64_t id = 0;
  uint64_t result_count = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(id, result_count);
  }
};

/// Releases finished streams.
struct FenceEntry {
  /// The partition refuses every route up to this epoch, so that a late route cannot create one of them again.
  StreamEpoch epoch;
  /// The latest released streams, oldest first. A recovery of ingress can bring them back with a newer epoch.
  std::vector<EndedStream> ended_streams;
  /// Each stream that ingress created before this epoch is in the partition, or has finished.
  StreamEpoch known_creation_epoch;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(epoch);
    serialize_appended(archive, ended_streams);
    serialize_appended(archive, known_creation_epoch);
  }
};

}  // namespace eagerpipe
