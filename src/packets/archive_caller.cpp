#include "packets/archive_caller.h"

namespace eagerpipe {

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

}  // namespace eagerpipe
