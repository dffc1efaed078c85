#include "packets/filtering_fetcher.h"

#include <algorithm>

#include "packets/chunk_fetcher.h"

namespace eagerpipe {
namespace {

bool can_filter(const LocatedChunk& chunk) {
  const uint32_t byte_count = chunk.descriptor.get_payload_bytes();
  return !chunk.shards.empty() && byte_count > 0 && byte_count <= FilterChunks::kMaxBytes;
}

}  // namespace

void FilteringFetcher::send_requests() {
  while (requests_.size() < kMaxRequestCount && requested_index_ < chunks_.size()) {
    FilterChunks message{{stream_, {}, purpose_}, selection_};
    std::vector<ChunkPart>& parts = message.read.parts;
    ShardId shard;
    for (size_t byte_count = 0; requested_index_ < chunks_.size(); ++requested_index_) {
      const LocatedChunk& chunk = *chunks_[requested_index_];
      if (!can_filter(chunk)) {
        continue;
      }
      byte_count += chunk.descriptor.byte_count;
      if (parts.empty()) {
        shard = choose_holder(caller_, chunk, turn_);
      } else if (byte_count > FilterChunks::kMaxBytes || !can_add_part(message.read, shard, chunk)) {
        break;
      }
      parts.push_back({chunk.descriptor.identity, 0, chunk.descriptor.byte_count});
    }
    if (!parts.empty()) {
      requests_.push_back({parts.size(), caller_.send_request(shard, message)});
    }
  }
}

std::optional<FilteredChunk> FilteringFetcher::take_next_chunk() {
  send_requests();
  if (!can_filter(*chunks_.at(taken_index_++))) {
    return std::nullopt;
  }
  Request& request = requests_.front();
  if (request.taken_count == 0) {
    const std::optional<Bytes> reply = caller_.wait_for_reply(std::move(request.pending_reply));
    request.reply = reply ? decode<FilterChunks::Reply>(*reply) : FilterChunks::Reply();
    request.reply.resize(request.part_count);
  }
  FilteredChunk chunk = std::move(request.reply[request.taken_count++]);
  if (request.taken_count == request.part_count) {
    requests_.pop_front();
  }
  return chunk.state == PayloadState::kPresent ? std::optional(std::move(chunk)) : std::nullopt;
}

}  // namespace eagerpipe
