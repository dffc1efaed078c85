#include "packets/archive_caller.h"

#include <algorithm>
#include <utility>

namespace eagerpipe {
namespace {

std::map<StreamKey, ShardListings> request_listings(ArchiveCaller& caller, const std::vector<ShardId>& shards,
                                                    const ListStreams& request) {
  std::vector<ArchiveCaller::PendingReply> replies;
  replies.reserve(shards.size());
  for (const ShardId shard : shards) {
    replies.push_back(caller.send_request(shard, request));
  }
  std::map<StreamKey, ShardListings> streams;
  for (ArchiveCaller::PendingReply& reply : replies) {
    const ShardId shard = reply.first;
    if (const std::optional<Bytes> bytes = caller.wait_for_reply(std::move(reply))) {
      for (StreamListing& listing : decode<ListStreams::Reply>(*bytes)) {
        ShardListings& listings = streams[listing.stream];
        listings.emplace_back(shard, std::move(listing));
      }
    }
  }
  return streams;
}

/// All spans of a stream, which include each shard's of expired chunks.
std::vector<ChunkSpan> sort_spans(const ShardListings& listings) {
  std::vector<ChunkSpan> spans;
  for (const auto& [shard, listing] : listings) {
    spans.push_back(listing.expired);
    spans.insert(spans.end(), listing.spans.begin(), listing.spans.end());
    spans.insert(spans.end(), listing.uncommitted_spans.begin(), listing.uncommitted_spans.end());
  }
  std::ranges::sort(spans, {}, &ChunkSpan::first_sequence);
  return spans;
}

bool has_gap(const ShardListings& listings) {
  uint64_t end_sequence = 0;
  return std::ranges::any_of(sort_spans(listings), [&](const ChunkSpan& span) {
    return span.first_sequence > std::exchange(end_sequence, std::max(end_sequence, span.end_sequence));
  });
}

}  // namespace

std::vector<ShardId> ArchiveCaller::list_shards() const {
  std::vector<ShardId> shards;
  const std::vector<NodeInfo>& nodes = get_map().nodes;
  for (size_t node = 0; node < nodes.size(); ++node) {
    const bool is_listed = nodes[node].role == kIngressRole && nodes[node].state != NodeState::kRemoved;
    for (size_t index = 0; is_listed && index < nodes[node].shards.size(); ++index) {
      shards.push_back({static_cast<NodeId>(node), static_cast<uint16_t>(index)});
    }
  }
  return shards;
}

std::optional<Bytes> ArchiveCaller::wait_for_reply(PendingReply reply) {
  Blob blob = reply.second.get();
  if (blob.type != ArchiveFailure::kType) {
    return std::move(blob.bytes);
  }
  const auto failure = decode<ArchiveFailure>(blob.bytes);
  if (failure.is_access_denied) {
    throw Error(ExitCode::kAccessDenied, failure.message);
  }
  failed_nodes_.emplace(reply.first.node, failure);
  return std::nullopt;
}

std::map<StreamKey, ShardListings> list_streams(ArchiveCaller& caller, const std::vector<ShardId>& shards,
                                                const ListStreams& request) {
  std::map<StreamKey, ShardListings> streams = request_listings(caller, shards, request);
  if (request.name.empty() ||
      std::ranges::none_of(streams, [](const auto& stream) { return has_gap(stream.second); })) {
    return streams;
  }
  // The shards answer at different times, so a gap may have chunks that were accepted in between. A second listing has
  // those, but its own later chunks may follow such a gap again.
  std::map<StreamKey, ShardListings> later_streams = request_listings(caller, shards, request);
  for (auto& [stream, listings] : streams) {
    const std::vector<ChunkSpan> spans = sort_spans(listings);
    const uint64_t end_sequence = std::ranges::max(spans, {}, &ChunkSpan::end_sequence).end_sequence;
    const auto is_later = [&](const ChunkSpan& span) { return span.first_sequence >= end_sequence; };
    for (auto& [shard, listing] : later_streams[stream]) {
      std::erase_if(listing.spans, is_later);
      std::erase_if(listing.uncommitted_spans, is_later);
      // A shard that has failed meanwhile keeps its first listing.
      std::erase_if(listings, [id = shard](const auto& earlier) { return earlier.first == id; });
      listings.emplace_back(shard, std::move(listing));
    }
  }
  return streams;
}

}  // namespace eagerpipe
