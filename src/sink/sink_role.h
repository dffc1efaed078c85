#pragma once

#include <memory>

#include "base/settings.h"
#include "replication/replicated_log.h"
#include "routing/role.h"

namespace eagerpipe {

struct SinkSettings {
  /// A result that every consumer has committed is deleted at this age.
  Duration retention = 10min;
  /// An ended stream is remembered for this much running time, so that a late replay of it is discarded.
  Duration tombstone_lifetime = 24h;

  void visit_settings(SettingVisitor& visitor) {
    visitor.visit("sink.retention_s", retention);
    visitor.visit("sink.tombstone_lifetime_s", tombstone_lifetime);
  }
};

/// Commits results to `log` exactly once and serves consumers. Requests:
/// - "status": counters, and `consumers`, each with `name` and `unread_bytes`.
std::unique_ptr<Role> create_sink_role(const ShardContext& context, ReplicatedLog& log, const SinkSettings& settings);

}  // namespace eagerpipe
