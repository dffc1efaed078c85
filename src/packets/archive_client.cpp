#include "packets/archive_client.h"

namespace eagerpipe {

ArchiveClient::ArchiveClient(const ClientConfig& config, CredentialKind kind, Duration timeout)
    : timeout_(timeout), connection_(config, kind, timeout), map_(connection_.wait_for_map()), thread_([this] {
        // A failure of the map's connection stops the loop, and does not matter here.
        while (!is_stopping_) {
          connection_.get_loop().run();
        }
        links_.clear();
      }) {}

ArchiveClient::~ArchiveClient() {
  connection_.get_loop().post([this] {
    is_stopping_ = true;
    connection_.stop();
  });
}

std::future<Blob> ArchiveClient::send_blob(ShardId shard, Blob request) {
  const auto call = std::make_shared<std::pair<Blob, std::promise<Blob>>>(std::move(request), std::promise<Blob>());
  std::future<Blob> future = call->second.get_future();
  connection_.get_loop().post([this, shard, call] {
    links_
        .try_emplace(shard, connection_.get_loop(), connection_.get_pool(), connection_.get_transport(), map_, shard,
                     timeout_)
        .first->second.send_request(std::move(call->first), std::move(call->second));
  });
  return future;
}

}  // namespace eagerpipe
