#pragma once

#include <memory>
#include <set>

#include "packets/archive_caller.h"

namespace eagerpipe {

/// An accepted chunk, and where its payload is.
struct LocatedChunk {
  ChunkDescriptor descriptor;
  bool may_have_flow = false;
  Bytes flow_filter;
  /// It may be empty.
  std::vector<ShardId> shards;
  bool has_expired = false;

  uint64_t get_sequence() const { return descriptor.identity.sequence; }
};

using ChunkPointer = std::shared_ptr<const LocatedChunk>;

/// A chunk, or consecutive chunks that no shard knows.
struct ChunkLocation {
  /// That of a gap has the times between its neighbors.
  ChunkSpan span;
  /// Null for a gap.
  ChunkPointer chunk;
  bool has_expired = false;

  /// The gap after the last known chunk.
  bool is_tail() const { return span.end_sequence == UINT64_MAX; }
};

/// Merges what all shards know about one stream's chunks. It loads their descriptors in pages, on demand.
///
/// A chunk counts only if some holder knew it to be committed, or if a chunk that counts continues its checksum. Its
/// payload may come from any holder of the same entry.
class ChunkLocator {
 public:
  ChunkLocator(ArchiveCaller& caller, StreamKey stream, const ShardListings& listings);

  const StreamKey& get_stream() const { return request_.stream; }
  /// In order of their first sequences. They may overlap.
  const std::vector<ChunkSpan>& get_spans() const { return spans_; }
  /// After the last chunk that is known, has expired, or may have been accepted.
  uint64_t get_end_sequence() const { return end_sequence_; }

  /// These two precede the first page; see ListChunks.
  void set_flow_hashes(std::vector<uint64_t> hashes) { request_.flow_hashes = std::move(hashes); }
  void request_filters() { request_.has_filters = true; }

  ChunkLocation locate_chunk(uint64_t sequence);
  /// Requests the first pages of that range, without waiting for them.
  void prefetch_chunks(uint64_t first_sequence, uint64_t end_sequence);
  /// The gaps before the last known chunk, as far as the spans show them.
  std::vector<ChunkLocation> list_gaps() const;

 private:
  struct Page {
    std::vector<ArchiveCaller::PendingReply> replies;
    std::map<uint64_t, ChunkPointer> chunks;
    /// Those that do not count.
    std::map<ChunkIdentity, ChunkDescriptor> uncommitted_chunks;
  };

  Page& request_page(uint64_t page_index);
  /// Waits for the page of `sequence`.
  const Page& load_page(uint64_t sequence);
  void join_spans();
  /// Adds the spans of the chunks that count although no shard knew them to be committed.
  void confirm_chunks(const std::vector<ChunkSpan>& uncommitted_spans);
  bool is_known(uint64_t sequence) const;
  ChunkLocation describe_gap(uint64_t sequence) const;

  ArchiveCaller& caller_;
  ListChunks request_;
  std::vector<ShardId> shards_;
  std::vector<ChunkSpan> spans_;
  /// The union of `spans_`.
  std::vector<ChunkSpan> known_ranges_;
  ChunkSpan expired_;
  /// The chunks that only a later one confirms.
  std::set<ChunkIdentity> confirmed_chunks_;
  /// It follows the known chunks, and no node that has answered knows whether it was accepted.
  ChunkSpan unconfirmed_tail_;
  uint64_t end_sequence_ = 0;
  std::map<uint64_t, Page> pages_;
};

}  // namespace eagerpipe
