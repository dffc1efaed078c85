// A destination has each result once, also if several consumers have exported to it, as when a new name widens the
// scope. So an export excludes the exporters of the other consumers whose scope overlaps its own, and skips what they
// have stored.
#pragma once

#include <functional>
#include <vector>

#include "export/export_target.h"
#include "routing/cluster_map.h"

namespace eagerpipe {

/// Returns those of `sources` that `consumer` continues, each with a source. Throws Error (kUsage) if one of them is
/// among the cluster's `consumers` and reads all that `consumer` does, because the two would divide those results.
ExportSources select_predecessors(ExportSources sources, const ConsumerInfo& consumer,
                                  const std::vector<ConsumerInfo>& consumers);

class Predecessors {
 public:
  Predecessors(const ExportSources& sources,
               const std::function<std::unique_ptr<ExportTarget>(const std::string& consumer_name)>& open_target);

  /// Whether an earlier consumer has exported the results of `tenant` to the destination.
  bool includes_tenant(const std::string& tenant) const;
  /// Whether the destination has the results of `tenant` up to `cursor`.
  bool has_exported(const std::string& tenant, const PartitionCursor& cursor) const;
  /// How many of the `byte_count` bytes of a result or a piece the destination has, also if a recovery has repeated it.
  size_t count_exported_bytes(const ResultHeader& header, size_t byte_count) const;
  /// How far each earlier consumer of `tenant`, or without it of any tenant, has come in `partition`.
  std::vector<const PartitionProgress*> list_progress(std::optional<std::string_view> tenant,
                                                      PartitionId partition) const;
  /// In each partition, those of the earlier consumer that has come furthest.
  std::map<PartitionId, SkippedRanges> list_skipped_ranges() const;
  /// Returns a successor's `progress` with their unfinished lines in the partitions that it has not begun.
  ProgressMap add_unfinished_lines(const ProgressMap& progress) const;

 private:
  /// With their scopes.
  std::vector<std::pair<std::string, std::unique_ptr<ExportTarget>>> targets_;
};

}  // namespace eagerpipe
