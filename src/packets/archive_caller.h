#pragma once

#include <future>
#include <map>
#include <vector>

#include "archive/blob_channel.h"
#include "base/error.h"
#include "protocol/archive_messages.h"
#include "routing/cluster_map.h"

namespace eagerpipe {

/// Sends requests to the ingress shards' archives, real or simulated. One thread uses it.
///
/// No node knows where a chunk is, so a query asks all. Moves, restarts and old disks then need no repair of an index.
class ArchiveCaller {
 public:
  using PendingReply = std::pair<ShardId, std::future<Blob>>;

  virtual ~ArchiveCaller() = default;

  /// It does not change.
  virtual const ClusterMap& get_map() const = 0;
  /// The shards of the ingress nodes that are not removed.
  std::vector<ShardId> list_shards() const;

  template <class Request>
  PendingReply send_request(ShardId shard, const Request& request) {
    return {shard, send_blob(shard, {Request::kType, encode(request)})};
  }
  /// Waits for the reply. Null, with a record of the node, if the shard has failed. Throws Error (kAccessDenied).
  std::optional<Bytes> wait_for_reply(PendingReply reply);

  /// Each node that has failed a request, with the first reason.
  const std::map<NodeId, ArchiveFailure>& get_failed_nodes() const { return failed_nodes_; }

 protected:
  /// The reply is an ArchiveFailure if the shard is unreachable.
  virtual std::future<Blob> send_blob(ShardId shard, Blob request) = 0;

 private:
  std::map<NodeId, ArchiveFailure> failed_nodes_;
};

/// What each shard knows about a stream.
using ShardListings = std::vector<std::pair<ShardId, StreamListing>>;

std::map<StreamKey, ShardListings> list_streams(ArchiveCaller& caller, const std::vector<ShardId>& shards,
                                                const ListStreams& request);

}  // namespace eagerpipe
