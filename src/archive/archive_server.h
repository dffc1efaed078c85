#pragma once

#include <list>

#include "archive/shard_archive.h"
#include "routing/role.h"

namespace eagerpipe {

/// Serves Service::kArchive on an ingress shard, and logs each read of packets.
class ArchiveServer {
 public:
  /// `archive` is null if the node keeps no packets.
  ArchiveServer(const ShardContext& context, ShardArchive* archive);
  ~ArchiveServer();

  uint64_t get_read_bytes() const { return read_bytes_; }

 private:
  class Session;

  const ShardContext& context_;
  ShardArchive* const archive_;
  std::list<std::shared_ptr<Session>> sessions_;
  uint64_t read_bytes_ = 0;
};

}  // namespace eagerpipe
