#pragma once

#include "base/settings.h"

namespace eagerpipe {

struct RoutingSettings {
  enum class NodePolicy : uint8_t { kBoundedLoad, kTwoChoices, kStaticHash };

  /// The other policies are baselines; see journal/node-selection.md. kStaticHash also moves no stream or partition.
  NodePolicy node_policy = NodePolicy::kBoundedLoad;
  /// False is a baseline in which replay and backfill compete equally with live traffic; see journal/recovery.md.
  bool is_recovery_paced = true;
  /// False is a baseline in which a slow primary or backup keeps its partitions; see journal/handovers.md.
  bool has_handovers = true;
  /// False is a baseline in which only a stalled backup's payloads go to the standby; see journal/hedging.md.
  bool has_hedging = true;

  void visit_settings(SettingVisitor& visitor) {
    visitor.visit_enum("routing.node_policy", node_policy, {"bounded_load", "two_choices", "static_hash"});
    visitor.visit("recovery.pacing", is_recovery_paced);
    visitor.visit("routing.handovers", has_handovers);
    visitor.visit("routing.hedging", has_hedging);
  }
};

}  // namespace eagerpipe
