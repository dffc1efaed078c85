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
};

/// Copies a consumer's results to `target`, exactly once, until `is_stopping` is set. The sink learns a cursor only
/// after the target has committed it. Sets `is_stopping` and throws Error if a job fails.
void export_results(const ClientConfig& config, const ExportOptions& options, ExportTarget& target,
                    std::atomic<bool>& is_stopping);

}  // namespace eagerpipe
