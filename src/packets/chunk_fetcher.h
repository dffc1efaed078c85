#pragma once

#include <deque>

#include "packets/chunk_locator.h"

namespace eagerpipe {

struct FetchedChunk {
  /// Without kPresent, there are no parts.
  PayloadState state = PayloadState::kPresent;
  std::vector<ByteView> parts;
  /// They contain `parts`.
  std::vector<std::shared_ptr<const Bytes>> replies;
};

/// Takes the chunk's holders in turn, and prefers those that have not failed.
ShardId choose_holder(const ArchiveCaller& caller, const LocatedChunk& chunk, size_t& turn);
/// Whether a request to `shard`, which has a part, may have one of `chunk` too.
bool can_add_part(const ReadChunks& request, ShardId shard, const LocatedChunk& chunk);

/// Reads the payloads of a series of chunks, with several requests outstanding. It spreads them over each chunk's
/// holders, and asks the others for what one fails to deliver.
class ChunkFetcher {
 public:
  /// `chunks` are of `stream`, in order. `purpose` goes into the read log.
  ChunkFetcher(ArchiveCaller& caller, StreamKey stream, std::vector<ChunkPointer> chunks, std::string purpose)
      : caller_(caller),
        stream_(std::move(stream)),
        chunks_(std::move(chunks)),
        purpose_(std::move(purpose)),
        max_request_count_(std::max(kMaxRequestCount / stream_.lane_count, size_t{2})) {}

  /// Call it once for each chunk.
  FetchedChunk take_next_chunk();

 private:
  /// Of all lanes together.
  static constexpr size_t kMaxRequestCount = 12;

  struct Request {
    ReadChunks message;
    ArchiveCaller::PendingReply pending_reply;
    /// Set when the first part is taken. Null if the shard has failed.
    std::shared_ptr<const Bytes> reply;
    size_t taken_count = 0;
    size_t taken_bytes = 0;
  };

  void send_requests();
  /// Returns null unless the reply has the size that `message` asks for.
  std::shared_ptr<const Bytes> wait_for_reply(const ReadChunks& message, ArchiveCaller::PendingReply reply);
  /// Adds the next part of the oldest request to `fetched`, and returns its size.
  size_t take_part(const LocatedChunk& chunk, FetchedChunk& fetched);

  ArchiveCaller& caller_;
  const StreamKey stream_;
  const std::vector<ChunkPointer> chunks_;
  const std::string purpose_;
  const size_t max_request_count_;
  size_t taken_index_ = 0;
  /// The next bytes to request.
  size_t requested_index_ = 0;
  uint32_t requested_offset_ = 0;
  size_t turn_ = 0;
  std::deque<Request> requests_;
};

}  // namespace eagerpipe
