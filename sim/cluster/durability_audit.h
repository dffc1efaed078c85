#pragma once

#include <map>
#include <set>

#include "protocol/consumer_messages.h"
#include "routing/cluster_map.h"
#include "sim/cluster/log_entries.h"
#include "sim/cluster/violation_log.h"
#include "storage/entry.h"

namespace eagerpipe::sim {

/// Which nodes have ever synced each chunk and result (I5, I10 and I11).
class DurabilityAudit {
 public:
  explicit DurabilityAudit(ViolationLog& violations) : violations_(violations) {}

  void record_stored_map(const ClusterMap& map);
  void record_durable_entry(std::string_view role, size_t node_index, const Entry& entry);
  size_t count_chunk_copies(uint64_t content_id) { return chunk_holders_[content_id].size(); }
  size_t count_entry_copies(const PartitionCursor& cursor) {
    return sink_entry_holders_[{cursor.partition, cursor.index}].size();
  }

 private:
  using NodeSet = std::set<size_t>;

  ViolationLog& violations_;
  /// The index above which each recovered sink partition continued first.
  std::map<PartitionId, EntryIndex> recovery_indexes_;
  std::map<uint64_t, NodeSet> chunk_holders_;
  std::map<std::pair<PartitionId, EntryIndex>, NodeSet> sink_entry_holders_;
  std::map<ResultKey, NodeSet> result_holders_;
};

}  // namespace eagerpipe::sim
