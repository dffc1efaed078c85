#include "packets/chunk_fetcher.h"

#include <algorithm>

namespace eagerpipe {

ShardId choose_holder(const ArchiveCaller& caller, const LocatedChunk& chunk, size_t& turn) {
  for (size_t count = 1;; ++count) {
    const ShardId shard = chunk.shards[++turn % chunk.shards.size()];
    if (count == chunk.shards.size() || !caller.get_failed_nodes().contains(shard.node)) {
      return shard;
    }
  }
}

bool can_add_part(const ReadChunks& request, ShardId shard, const LocatedChunk& chunk) {
  return std::ranges::count(chunk.shards, shard) > 0 && request.parts.size() < ReadChunks::kMaxPartCount &&
         chunk.get_sequence() - request.parts.front().identity.sequence < ListChunks::kMaxSequenceCount;
}

void ChunkFetcher::send_requests() {
  while (requests_.size() < max_request_count_ && requested_index_ < chunks_.size()) {
    ReadChunks message{stream_, {}, purpose_};
    std::optional<ShardId> shard;
    for (size_t byte_count = 0; requested_index_ < chunks_.size() && byte_count < ReadChunks::kMaxBytes;) {
      const LocatedChunk& chunk = *chunks_[requested_index_];
      if (!chunk.shards.empty() && chunk.descriptor.get_payload_bytes() > 0) {
        if (!shard) {
          shard = choose_holder(caller_, chunk, turn_);
        } else if (!can_add_part(message, *shard, chunk)) {
          break;
        }
        const auto size = static_cast<uint32_t>(std::min<size_t>(
            chunk.descriptor.get_payload_bytes() - requested_offset_, ReadChunks::kMaxBytes - byte_count));
        message.parts.push_back({chunk.descriptor.identity, requested_offset_, size});
        byte_count += size;
        requested_offset_ += size;
      }
      if (chunk.shards.empty() || requested_offset_ == chunk.descriptor.get_payload_bytes()) {
        ++requested_index_;
        requested_offset_ = 0;
      }
    }
    if (shard) {
      ArchiveCaller::PendingReply reply = caller_.send_request(*shard, message);
      requests_.push_back({std::move(message), std::move(reply)});
    }
  }
}

std::shared_ptr<const Bytes> ChunkFetcher::wait_for_reply(const ReadChunks& message,
                                                          ArchiveCaller::PendingReply reply) {
  size_t byte_count = message.parts.size();
  for (const ChunkPart& part : message.parts) {
    byte_count += part.size;
  }
  std::optional<Bytes> bytes = caller_.wait_for_reply(std::move(reply));
  return bytes && bytes->size() == byte_count ? std::make_shared<const Bytes>(std::move(*bytes)) : nullptr;
}

FetchedChunk ChunkFetcher::take_next_chunk() {
  const LocatedChunk& chunk = *chunks_.at(taken_index_++);
  FetchedChunk fetched;
  if (chunk.shards.empty() && chunk.descriptor.get_payload_bytes() > 0) {
    return {chunk.has_expired ? PayloadState::kExpired : PayloadState::kAbsent};
  }
  for (size_t byte_count = 0; byte_count < chunk.descriptor.get_payload_bytes();) {
    send_requests();
    byte_count += take_part(chunk, fetched);
  }
  send_requests();
  return fetched.state == PayloadState::kPresent ? std::move(fetched) : FetchedChunk{fetched.state};
}

size_t ChunkFetcher::take_part(const LocatedChunk& chunk, FetchedChunk& fetched) {
  Request& request = requests_.front();
  const ShardId first_shard = request.pending_reply.first;
  if (request.taken_count == 0) {
    request.reply = wait_for_reply(request.message, std::move(request.pending_reply));
  }
  const ChunkPart part = request.message.parts[request.taken_count];
  std::shared_ptr<const Bytes> reply = request.reply;
  size_t offset = std::exchange(request.taken_bytes, request.taken_bytes + part.size);
  const size_t later_count = request.message.parts.size() - ++request.taken_count;
  auto state =
      reply ? static_cast<PayloadState>(reply->rbegin()[static_cast<ptrdiff_t>(later_count)]) : PayloadState::kAbsent;
  if (later_count == 0) {
    requests_.pop_front();
  }
  for (auto shard = chunk.shards.begin(); state != PayloadState::kPresent && shard != chunk.shards.end(); ++shard) {
    if (*shard != first_shard) {
      const ReadChunks message{stream_, {part}, purpose_};
      reply = wait_for_reply(message, caller_.send_request(*shard, message));
      offset = 0;
      state = std::max(state, reply ? static_cast<PayloadState>(reply->back()) : PayloadState::kAbsent);
    }
  }
  if (state == PayloadState::kPresent) {
    fetched.parts.push_back(ByteView(*reply).subspan(offset, part.size));
    fetched.replies.push_back(std::move(reply));
  } else {
    fetched.state = chunk.has_expired ? PayloadState::kExpired : state;
  }
  return part.size;
}

}  // namespace eagerpipe
