#pragma once

#include <deque>

#include "packets/chunk_locator.h"

namespace eagerpipe {

/// Like ChunkFetcher, but each chunk's holder leaves out the packets that a selection cannot match.
class FilteringFetcher {
 public:
  /// `chunks` are of `stream`, in order. `selection` outlives this object.
  FilteringFetcher(ArchiveCaller& caller, StreamKey stream, std::vector<ChunkPointer> chunks, std::string purpose,
                   const PacketSelection& selection)
      : caller_(caller),
        stream_(std::move(stream)),
        chunks_(std::move(chunks)),
        purpose_(std::move(purpose)),
        selection_(selection) {}

  /// Call it once for each chunk. Returns nothing if the chunk must be read whole: it is empty or too large for a
  /// request, or the chosen holder has not delivered it.
  std::optional<FilteredChunk> take_next_chunk();

 private:
  static constexpr size_t kMaxRequestCount = 8;

  struct Request {
    size_t part_count = 0;
    ArchiveCaller::PendingReply pending_reply;
    /// Set when the first chunk is taken.
    FilterChunks::Reply reply;
    size_t taken_count = 0;
  };

  void send_requests();

  ArchiveCaller& caller_;
  const StreamKey stream_;
  const std::vector<ChunkPointer> chunks_;
  const std::string purpose_;
  const PacketSelection& selection_;
  size_t taken_index_ = 0;
  size_t requested_index_ = 0;
  size_t turn_ = 0;
  std::deque<Request> requests_;
};

}  // namespace eagerpipe
