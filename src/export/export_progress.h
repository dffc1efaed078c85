// What a destination stores, atomically with the results, about how far its export has come. The encodings are stored
// data.
#pragma once

#include <optional>
#include <string>

#include "client/partition_progress.h"

namespace eagerpipe {

/// The consumer with which a destination began.
struct ExportSource {
  uint64_t consumer_id = 0;
  /// Empty for all. A cursor passes over the results of other tenants, so it is valid only for this scope.
  std::string tenant;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(consumer_id, tenant);
  }
};

struct ExportState {
  /// Nothing in a new destination, and in one of release 0.1.0.
  std::optional<ExportSource> source;
  ProgressMap partitions;
};

}  // namespace eagerpipe
