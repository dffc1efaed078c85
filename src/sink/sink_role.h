#pragma once

#include <memory>

#include "base/settings.h"
#include "replication/replicated_log.h"
#include "routing/role.h"

namespace eagerpipe {

struct SinkSettings {
  /// A result that every consumer has committed is deleted at this age, or earlier if its space is needed.
  Duration retention = 10min;
  /// A stream without a route or a result is forgotten after this time, or earlier if its space is needed, but never
  /// before ingress confirms that it will not replay it.
  Duration tombstone_lifetime = 10s;

  void visit_settings(SettingVisitor& visitor) {
    visitor.visit("sink.retention_s", retention);
    visitor.visit("sink.tombstone_lifetime_s", tombstone_lifetime);
  }
};

/// Commits results to `log` exactly once and serves consumers. Requests:
/// - "status": counters; `consumers`, each with `name` and `unread_bytes`; and the `tenants` that have unread results,
///   each with `name`, `unread_log_bytes`, `is_being_read` and `unread_bytes_by_consumer`.
std::unique_ptr<Role> create_sink_role(const ShardContext& context, ReplicatedLog& log, const SinkSettings& settings);

}  // namespace eagerpipe
