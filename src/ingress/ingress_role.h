#pragma once

#include <memory>

#include "base/settings.h"
#include "replication/replicated_log.h"
#include "routing/role.h"
#include "routing/routing_settings.h"

namespace eagerpipe {

struct IngressSettings {
  /// False is a baseline that refuses only when the log is full. It gains nothing; see journal/admission.md.
  bool is_admission_enabled = true;
  /// A stream without a tap is closed after this time.
  Duration abandon_timeout = 24h;
  /// A closed stream is remembered for this time, so that a rerun of its tap sends nothing twice.
  Duration tombstone_lifetime = 7 * 24h;

  void visit_settings(SettingVisitor& visitor) {
    visitor.visit("admission.enabled", is_admission_enabled);
    visitor.visit("ingress.abandon_timeout_s", abandon_timeout);
    visitor.visit("ingress.tombstone_lifetime_s", tombstone_lifetime);
  }
};

/// A reply to "streams" ends with the partition in which it reaches this size, which bounds its time (I14).
inline constexpr size_t kStreamPageSize = 10'000;

/// Accepts chunks into `log`, forwards them, and recovers routes. Requests:
/// - "status": counters, and `stalled_streams`, each with `tenant`, `name`, `stall_s` and `reason`.
/// - "streams": each stream's `tenant`, `name`, `generation`, `partition`, positions, and `route`, the NodeIds of its
///   stages and sink. It starts at `first_partition`, or has only the streams with `tenant` and `name`.
/// - "close_stream" and "abort_stream" with `tenant`, `name` and an optional `generation`: repeated until
///   `is_committed`.
/// - "quarantines": each quarantined chunk's `tenant`, `name`, `generation`, `sequence`, `byte_count` and `reason`.
/// - "delete_quarantines" with `tenant` and `name`: likewise.
/// - "read_quarantine" with `tenant`, `name`, `generation`, `sequence` and `offset`: repeated until `is_ready`;
///   `base64` then has some bytes from `offset` on.
/// With `with_partitions`, the reply is `answer`, beside the `partitions` that it covers, `partition_count` and
/// `map_version`. "streams" leaves out `skipped_partitions`.
std::unique_ptr<Role> create_ingress_role(const ShardContext& context, ReplicatedLog& log,
                                          const IngressSettings& settings, const RoutingSettings& routing);

}  // namespace eagerpipe
