// Service::kArchive. A client has a link to each ingress shard. Each side opens one channel, on which it sends, per
// request or reply, a BlobHeader and then `byte_count` data bytes. Replies come in the order of the requests.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include <cereal/types/map.hpp>

#include "archive/chunk_label.h"

namespace eagerpipe {

/// The data bytes are an encoded request of that `type`, its reply, or an ArchiveFailure.
struct BlobHeader {
  static constexpr uint8_t kType = 1;

  uint8_t type = 0;
  uint32_t byte_count = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(type, byte_count);
  }
};

struct ArchiveFailure {
  static constexpr uint8_t kType = 1;

  bool is_access_denied = false;
  std::string message;
  /// The node has no archive, so no node keeps the chunks that it accepts as a primary.
  bool is_disabled = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(is_access_denied, message, is_disabled);
  }
};

/// Tells a chunk from another one that a tap has sent with the same sequence. It is stored data.
struct ChunkIdentity {
  uint64_t sequence = 0;
  /// Those of its log entry.
  uint64_t entry_index = 0;
  uint32_t entry_epoch = 0;
  uint64_t stream_checksum = 0;

  auto operator<=>(const ChunkIdentity&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(sequence, entry_index, entry_epoch, stream_checksum);
  }
};

/// What every holder knows about a chunk, with or without its payload. It is stored data.
struct ChunkDescriptor {
  ChunkIdentity identity;
  uint64_t offset = 0;
  uint32_t byte_count = 0;
  /// Includes those of `summary`.
  uint64_t dropped_packet_count = 0;
  bool is_last = false;
  /// Otherwise the holder has removed the entry before it learned whether the chunk was accepted.
  bool is_committed = false;
  /// The stream's checksum before it. So an accepted chunk shows which version of the previous one was accepted.
  uint64_t previous_checksum = 0;
  /// When the holder stored it, in seconds since 1970.
  int64_t stored_time_s = 0;
  CaptureSummary summary;
  ReaderState end_state;
  /// It is the tap's chunk of a stream in lanes, whose bytes are in the lanes' chunks.
  bool is_round = false;

  uint32_t get_payload_bytes() const { return is_round ? 0 : byte_count; }
  uint64_t get_end_offset() const { return offset + byte_count; }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(identity, offset, byte_count, dropped_packet_count, is_last, is_committed, previous_checksum, stored_time_s,
            summary, end_state, is_round);
  }
};

/// Consecutive chunks of a stream. It is stored data.
struct ChunkSpan {
  uint64_t first_sequence = 0;
  uint64_t end_sequence = 0;
  uint64_t first_offset = 0;
  uint64_t end_offset = 0;
  TimeRange times;

  static ChunkSpan from_chunk(const ChunkDescriptor& chunk) {
    return {chunk.identity.sequence, chunk.identity.sequence + 1, chunk.offset, chunk.get_end_offset(),
            chunk.summary.times};
  }
  bool is_empty() const { return first_sequence == end_sequence; }
  /// Also covers what is between the two.
  void extend(const ChunkSpan& other) {
    if (is_empty()) {
      *this = other;
    } else if (!other.is_empty()) {
      first_sequence = std::min(first_sequence, other.first_sequence);
      end_sequence = std::max(end_sequence, other.end_sequence);
      first_offset = std::min(first_offset, other.first_offset);
      end_offset = std::max(end_offset, other.end_offset);
      times.extend(other.times);
    }
  }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(first_sequence, end_sequence, first_offset, end_offset, times);
  }
};

struct StreamListing {
  StreamKey stream;
  /// Of the committed chunks that have a descriptor. They may overlap.
  std::vector<ChunkSpan> spans;
  /// Of those that the shard does not know to be committed.
  std::vector<ChunkSpan> uncommitted_spans;
  /// Covers the chunks that have expired on this shard.
  ChunkSpan expired;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(stream, spans, uncommitted_spans, expired);
  }
};

/// Starts a query. It is answered once the shard has indexed every chunk that it knew to be committed.
struct ListStreams {
  static constexpr uint8_t kType = 2;
  using Reply = std::vector<StreamListing>;

  /// Empty for all tenants, which needs an administrator.
  std::string tenant;
  /// If it is empty, each listing has one span of each kind, which covers all those chunks.
  std::string name;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(tenant, name);
  }
};

enum class PayloadState : uint8_t { kAbsent, kExpired, kPresent };

struct ListedChunk {
  ChunkDescriptor descriptor;
  PayloadState payload_state = PayloadState::kAbsent;
  /// False if it has no packet of the requested flows, except later fragments.
  bool may_have_flow = false;
  /// Only with ListChunks::has_filters.
  Bytes flow_filter;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(descriptor, payload_state, may_have_flow, flow_filter);
  }
};

struct ListChunks {
  static constexpr uint8_t kType = 3;
  static constexpr uint64_t kMaxSequenceCount = 1024;
  static constexpr size_t kMaxFlowCount = 4096;
  using Reply = std::vector<ListedChunk>;

  StreamKey stream;
  uint64_t first_sequence = 0;
  uint64_t end_sequence = 0;
  /// Results of hash_endpoints. Without any, every chunk may have a flow.
  std::vector<uint64_t> flow_hashes;
  bool has_filters = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(stream, first_sequence, end_sequence, flow_hashes, has_filters);
  }
};

struct ChunkPart {
  ChunkIdentity identity;
  /// Within the chunk.
  uint32_t offset = 0;
  uint32_t size = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(identity, offset, size);
  }
};

/// The reply is not encoded. It has the bytes of all parts, and then one PayloadState for each.
struct ReadChunks {
  static constexpr uint8_t kType = 4;
  static constexpr size_t kMaxPartCount = 1024;
  static constexpr size_t kMaxBytes = 2U << 20;
  static constexpr size_t kMaxPurposeBytes = 1024;

  StreamKey stream;
  /// In order of their sequences, which span at most ListChunks::kMaxSequenceCount.
  std::vector<ChunkPart> parts;
  /// The user's query, for the read log.
  std::string purpose;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(stream, parts, purpose);
  }
};

/// A part of a query's conditions. The client applies all of them again.
struct PacketSelection {
  static constexpr size_t kMaxHostCount = 256;
  static constexpr size_t kMaxProgramCount = 6;
  static constexpr size_t kMaxInstructionCount = 256;

  /// Addresses or CIDR ranges; empty for all.
  std::vector<std::string> hosts;
  /// Classic BPF by link type, which the client has compiled. The packets of other link types pass.
  std::map<uint16_t, Bytes> programs;
  /// Up to ListChunks::kMaxFlowCount results of hash_endpoints; empty for all. Of other flows' packets, those that show
  /// how the capture's clock advances are returned without their bytes.
  std::vector<uint64_t> flow_hashes;

  bool is_empty() const { return hosts.empty() && programs.empty() && flow_hashes.empty(); }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(hosts, programs, flow_hashes);
  }
};

struct FilteredChunk {
  struct Packet {
    /// Of its record in the stream.
    uint64_t offset = 0;
    int64_t time_ns = 0;
    uint32_t byte_count = 0;
    uint32_t wire_bytes = 0;
    uint16_t link_type = 0;
    uint8_t fcs_bytes = 0;

    template <class Archive>
    void serialize(Archive& archive) {
      archive(offset, time_ns, byte_count, wire_bytes, link_type, fcs_bytes);
    }
  };

  PayloadState state = PayloadState::kAbsent;
  /// With `is_filtered`, the end of a record from an earlier chunk; otherwise the whole chunk.
  Bytes head;
  bool is_filtered = false;
  /// Of the whole records, those that may match, and their concatenated bytes.
  std::vector<Packet> packets;
  Bytes packet_bytes;
  /// The start of the last record, unless the descriptor's `end_state` has it.
  Bytes tail;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(state, head, is_filtered, packets, packet_bytes, tail);
  }
};

/// Reads whole chunks, and returns only what may match.
struct FilterChunks {
  static constexpr uint8_t kType = 8;
  /// It takes a chunk of the default size.
  static constexpr size_t kMaxBytes = 4U << 20;
  /// One for each part.
  using Reply = std::vector<FilteredChunk>;

  ReadChunks read;
  PacketSelection selection;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(read, selection);
  }
};

/// The settings of the current pipeline's reassembly stage, which define the flows.
struct GetReassemblySettings {
  static constexpr uint8_t kType = 6;
  /// A JSON object.
  using Reply = std::string;

  template <class Archive>
  void serialize(Archive& /*archive*/) {}
};

/// Gives the shard a copy of chunks that another one has. It needs an administrator.
struct StoreChunks {
  static constexpr uint8_t kType = 5;
  /// The number of chunks that are stored.
  using Reply = uint32_t;

  struct Chunk {
    ChunkDescriptor descriptor;
    Bytes flow_filter;
    Bytes payload;

    template <class Archive>
    void serialize(Archive& archive) {
      archive(descriptor, flow_filter, payload);
    }
  };

  StreamKey stream;
  std::vector<Chunk> chunks;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(stream, chunks);
  }
};

}  // namespace eagerpipe
