#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "archive/chunk_index.h"
#include "archive/retention_policy.h"
#include "archive/segment_ring.h"

namespace eagerpipe {

/// Erases the packets of deleted tenants, and those beyond a tenant's retention, from one shard's archive.
///
/// A segment also has checkpoints, abandoned fragments and stale bytes, which no index attributes to a tenant. So all
/// of a file is zeroed except the extents of the chunks that stay. The index loses its records afterwards. Each step
/// can be repeated after a crash, and none writes a byte of a chunk that stays.
///
/// Methods block, and throw Error. The thread that changes the ring and the index calls them.
class ArchiveEraser {
 public:
  using PolicyPointer = std::shared_ptr<const RetentionPolicy>;

  ArchiveEraser(SegmentRing& ring, ChunkIndex& index) : ring_(ring), index_(index) {}

  /// No file may return to the log until plan_deletion, and then only after its own step.
  void suspend_recycling() { is_recycling_suspended_ = true; }
  bool may_recycle(const std::string& file_name) const {
    return !is_recycling_suspended_ && (file_names_.empty() || !is_deletion_ || file_name < file_names_.front());
  }

  /// Replaces the plan by one for all files. The log has no byte of a deleted tenant any more.
  void plan_deletion(PolicyPointer policy, int64_t time_s);
  /// Plans the index files that have expired chunks, and their segments. Needs !has_steps.
  void plan_expiry(PolicyPointer policy, int64_t time_s);
  bool has_steps() const { return !file_names_.empty() || !index_numbers_.empty() || has_final_step_; }
  /// Changes one file. After an exception, the next call repeats the step.
  void run_step();

 private:
  /// By segment identifier.
  using RetainedRanges = std::map<uint64_t, std::vector<FileRange>>;

  void start_plan(PolicyPointer policy, int64_t time_s, bool is_deletion);
  bool has_expired(const std::string& tenant, const ChunkIndex::IndexFile& file) const {
    return file.last_time_s < policy_->find_expiry_time_s(tenant, time_s_);
  }
  RetainedRanges read_retained_ranges(uint64_t index_number) const;
  void erase_file(const std::string& name);

  SegmentRing& ring_;
  ChunkIndex& index_;
  bool is_recycling_suspended_ = false;

  // The plan: files of the ring, the oldest first, and then index files.
  PolicyPointer policy_;
  int64_t time_s_ = 0;
  bool is_deletion_ = false;
  std::deque<std::string> file_names_;
  std::deque<uint64_t> index_numbers_;
  /// A deletion ends with the list of expired streams.
  bool has_final_step_ = false;

  /// Of the index files that the previous step has needed, because consecutive segments share them.
  std::map<uint64_t, RetainedRanges> cached_ranges_;
  /// The index files whose expired chunks are erased except in the log, with the number of their segments there.
  std::map<uint64_t, size_t> log_segment_counts_;
};

}  // namespace eagerpipe
