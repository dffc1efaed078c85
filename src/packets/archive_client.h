#pragma once

#include <thread>

#include "client/cluster_connection.h"
#include "packets/archive_caller.h"
#include "packets/archive_link.h"

namespace eagerpipe {

/// Reaches a real cluster's archives. Its links run on their own thread, so they survive a caller that blocks, as on a
/// full pipe.
class ArchiveClient final : public ArchiveCaller {
 public:
  /// Waits for the map. A shard fails if it owes a reply and sends nothing for `timeout`. Throws Error.
  ArchiveClient(const ClientConfig& config, CredentialKind kind, Duration timeout);
  ~ArchiveClient() override;

  const ClusterMap& get_map() const override { return map_; }

 private:
  std::future<Blob> send_blob(ShardId shard, Blob request) override;

  const Duration timeout_;
  ClusterConnection connection_;
  const ClusterMap map_;
  /// These two belong to the thread.
  std::map<ShardId, ArchiveLink> links_;
  bool is_stopping_ = false;
  std::jthread thread_;
};

}  // namespace eagerpipe
