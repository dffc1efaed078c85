#include "export/predecessors.h"

#include <algorithm>
#include <tuple>

#include <fmt/core.h>

#include "base/error.h"

namespace eagerpipe {
namespace {

bool includes_scope(std::string_view scope, std::string_view tenant) {
  return scope.empty() || scope == tenant;
}

}  // namespace

ExportSources select_predecessors(ExportSources sources, const ConsumerInfo& consumer,
                                  const std::vector<ConsumerInfo>& consumers) {
  const bool is_new = sources.erase(consumer.name) == 0;
  ExportSources predecessors;
  for (auto& [name, source] : sources) {
    const auto other = std::ranges::find(consumers, name, &ConsumerInfo::name);
    if (!source && other != consumers.end()) {
      source = {other->id, other->tenant};
    }
    if (!source && is_new) {
      throw Error(ExitCode::kUsage,
                  fmt::format("the destination does not record whose results it has from consumer {}; run export once "
                              "with that name and the --tenant or --all-tenants that it had",
                              name));
    }
    if (other != consumers.end() && includes_scope(source->tenant, consumer.tenant)) {
      throw Error(ExitCode::kUsage,
                  fmt::format("consumer {0} exports the same results to this destination; use another destination, or "
                              "run `eagerpipe consumer delete {0}` so that consumer {1} continues for it",
                              name, consumer.name));
    }
    if (source && (includes_scope(source->tenant, consumer.tenant) || consumer.tenant.empty())) {
      predecessors[name] = source;
    }
  }
  return predecessors;
}

Predecessors::Predecessors(const ExportSources& sources,
                           const std::function<std::unique_ptr<ExportTarget>(const std::string&)>& open_target) {
  for (const auto& [name, source] : sources) {
    ExportTarget& target = *targets_.emplace_back(source->tenant, open_target(name)).second;
    if (!target.get_initial_state().source) {
      target.store_source(*source);
    }
  }
}

std::vector<const PartitionProgress*> Predecessors::list_progress(std::optional<std::string_view> tenant,
                                                                  PartitionId partition) const {
  std::vector<const PartitionProgress*> list;
  for (const auto& [scope, target] : targets_) {
    const ProgressMap& partitions = target->get_initial_state().partitions;
    if (const auto progress = partitions.find(partition);
        progress != partitions.end() && (!tenant || includes_scope(scope, *tenant))) {
      list.push_back(&progress->second);
    }
  }
  return list;
}

std::map<PartitionId, SkippedRanges> Predecessors::list_skipped_ranges() const {
  std::map<PartitionId, SkippedRanges> ranges;
  std::map<PartitionId, uint64_t> indexes;
  for (const auto& [scope, target] : targets_) {
    for (const auto& [partition, progress] : target->get_initial_state().partitions) {
      if (progress.index > indexes[partition]) {
        indexes[partition] = progress.index;
        ranges[partition] = progress.skipped_ranges;
      }
    }
  }
  return ranges;
}

ProgressMap Predecessors::add_unfinished_lines(const ProgressMap& progress) const {
  ProgressMap combined = progress;
  for (const auto& [scope, target] : targets_) {
    for (const auto& [partition, earlier] : target->get_initial_state().partitions) {
      for (const auto& [stream_id, line] : earlier.unfinished_lines) {
        if (!progress.contains(partition)) {
          UnfinishedLine& latest = combined[partition].unfinished_lines[stream_id];
          latest =
              std::tie(line.sequence, line.piece_index) < std::tie(latest.sequence, latest.piece_index) ? latest : line;
        }
      }
    }
  }
  return combined;
}

bool Predecessors::includes_tenant(const std::string& tenant) const {
  return std::ranges::any_of(targets_, [&](const auto& target) { return includes_scope(target.first, tenant); });
}

bool Predecessors::has_exported(const std::string& tenant, const PartitionCursor& cursor) const {
  return std::ranges::any_of(list_progress(tenant, cursor.partition),
                             [&](const PartitionProgress* progress) { return progress->has_index(cursor.index); });
}

size_t Predecessors::count_exported_bytes(const ResultHeader& header, size_t byte_count) const {
  size_t exported_bytes = 0;
  for (const PartitionProgress* progress : list_progress(header.stream.tenant, header.cursor.partition)) {
    exported_bytes = std::max(exported_bytes, progress->has_index(header.cursor.index)
                                                  ? byte_count
                                                  : progress->count_known_bytes(header, byte_count));
  }
  return exported_bytes;
}

}  // namespace eagerpipe
