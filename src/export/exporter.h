#pragma once

#include <atomic>

#include "access/client_config.h"
#include "export/predecessors.h"
#include "routing/cluster_map.h"

namespace eagerpipe {

struct ExportOptions {
  CredentialKind credential_kind = CredentialKind::kConsumer;
  Subscribe subscription;
  /// The jobs start with it. On a slow network, their results could delay a first map.
  std::shared_ptr<const ClusterMap> initial_map = std::make_shared<ClusterMap>();
  /// Threads, each with its own share of the partitions.
  size_t job_count = 8;
  /// Ends after the results that exist at the start, and gives up on a cluster that is unavailable for `timeout`.
  bool is_once = false;
  Duration timeout = 60s;
  /// Continues, instead of failing, if the sink has deleted results that the destination should have and lacks.
  bool accepts_missing_results = false;
  /// The consumer has existed since the destination began, so the sink has kept everything since then for it.
  bool is_first_consumer = true;
};

/// Words for the results of `tenant`, which is empty for all.
std::string describe_scope(const std::string& tenant);

/// Throws Error (kUsage) if the cursors of `state` are for another scope than `tenant`.
void check_scope(const ExportState& state, const std::string& tenant);

/// Returns the destination's source, after storing that of `subscription` if it has none for this scope.
ExportSource bind_source(const Subscribe& subscription, ExportTarget& target);

/// Copies a consumer's results to `target`, exactly once, until `is_stopping` is set. The sink learns a cursor only
/// after the target has committed it. Sets `is_stopping` and throws Error if a job fails, or if one with `is_once` is
/// stopped early.
void export_results(const ClientConfig& config, const ExportOptions& options, ExportTarget& target,
                    const Predecessors& predecessors, std::atomic<bool>& is_stopping);

}  // namespace eagerpipe
