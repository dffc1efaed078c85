#pragma once

#include <map>
#include <memory>
#include <optional>

#include "routing/link_cache.h"

namespace eagerpipe {

class Ingress;

/// Accepts the routes of lanes on an ingress shard, and passes each to the LaneMerge of its merged stream.
class LaneAcceptor {
 public:
  explicit LaneAcceptor(Ingress& ingress);
  ~LaneAcceptor();

 private:
  class PendingRoute;

  Ingress& ingress_;
  /// To the lanes' ingress shards. Most shards never need it.
  std::optional<LinkCache> feedback_links_;
  AcceptedLinks route_links_;
  uint64_t next_id_ = 0;
  std::map<uint64_t, std::unique_ptr<PendingRoute>> routes_;
};

}  // namespace eagerpipe
