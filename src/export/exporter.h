#pragma once

#include <atomic>

#include "access/client_config.h"
#include "export/export_target.h"

namespace eagerpipe {

struct ExportOptions {
  CredentialKind credential_kind = CredentialKind::kConsumer;
  Subscribe subscription;
  /// Threads, each with its own share of the partitions.
  size_t job_count = 8;
  /// Ends after the results that exist at the start, and gives up on a cluster that is unavailable for `timeout`.
  bool is_once = false;
  Duration timeout = 60s;
  /// Continues, instead of failing, if the sink has deleted results that the destination should have and lacks.
  bool accepts_missing_results = false;
};

/// Words for the results of `tenant`, which is empty for all.
std::string describe_scope(const std::string& tenant);

/// Throws Error (kUsage) if the cursors of `state` are for another scope than `tenant`.
void check_scope(const ExportState& state, const std::string& tenant);

/// Copies a consumer's results to `target`, exactly once, until `is_stopping` is set. The sink learns a cursor only
/// after the target has committed it. Sets `is_stopping` and throws Error if a job fails.
void export_results(const ClientConfig& config, const ExportOptions& options, ExportTarget& target,
                    std::atomic<bool>& is_stopping);

}  // namespace eagerpipe
