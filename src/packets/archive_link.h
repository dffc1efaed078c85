#pragma once

#include <future>

#include "archive/blob_channel.h"
#include "protocol/archive_messages.h"
#include "routing/cluster_map.h"
#include "transport/transport.h"

namespace eagerpipe {

/// A client's link to one shard's archive. After a failure it fails every request, so that a query waits for a dead
/// node only once.
class ArchiveLink final : private LinkHandler {
 public:
  /// It fails if the shard owes a reply and sends nothing for `timeout`.
  ArchiveLink(EventLoop& loop, BufferPool& pool, Transport& transport, const ClusterMap& map, ShardId shard,
              Duration timeout);

  /// `promise` gets the reply, or an ArchiveFailure.
  void send_request(Blob request, std::promise<Blob> promise);

 private:
  void on_channel(std::unique_ptr<ChannelReceiver> channel) override;
  void on_link_closed(const LinkError& error) override { fail({error.is_refused, error.message}); }
  void take_replies();
  void fail(const ArchiveFailure& failure);

  const Duration timeout_;
  std::unique_ptr<Link> link_;
  std::optional<BlobSender> sender_;
  std::optional<BlobReceiver> receiver_;
  std::deque<std::promise<Blob>> promises_;
  std::optional<ArchiveFailure> failure_;
  Timer timer_;
  /// It lets the link's own error, which names the cause, come first.
  Task close_task_;
};

}  // namespace eagerpipe
