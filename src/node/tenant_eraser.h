#pragma once

#include <optional>

#include <absl/container/flat_hash_set.h>

#include "archive/shard_archive.h"
#include "routing/role.h"
#include "storage/log_eraser.h"

namespace eagerpipe {

/// Erases deleted tenants from one shard's disk, and reports how far that is. See docs/operations.md.
///
/// The roles release a deleted tenant's entries. Once the map says that all primaries have, and this shard's copies
/// have followed, it rewrites the log and then the archive. The log then records the version, so a shard that has
/// missed a deletion or has crashed in the middle does all of that at its next start.
class TenantEraser {
 public:
  /// `archive` may be null.
  TenantEraser(const ShardContext& context, bool is_ingress, LogStore& store, ShardArchive* archive);

  const ErasureProgress& get_progress() const { return progress_; }

 private:
  /// Waits until partitions have no entry of a deleted tenant, in steps of bounded length (I14).
  struct Scan {
    /// It covers the deletions up to this version.
    uint64_t version = 0;
    bool has_only_primaries = false;
    size_t partition = 0;
    EntryIndex index = 0;
    /// The keys of those tenants' results.
    absl::flat_hash_set<uint64_t> result_keys;
    /// The partition's streams that have an entry with a payload, and those that have a record of another tenant.
    absl::flat_hash_set<uint64_t> payload_stream_ids;
    absl::flat_hash_set<uint64_t> retained_stream_ids;
  };

  enum class ScanState : uint8_t { kRunning, kBlocked, kComplete };

  void apply_map();
  Scan create_scan(uint64_t version, bool has_only_primaries) const;
  ScanState advance_scan(Scan& scan) const;
  /// Returns false if the entry is known to be of a deleted tenant.
  bool examine_entry(const EntryView& entry, Scan& scan) const;
  void advance_release();
  void advance_erasure();
  void complete_erasure();

  const ShardContext& context_;
  const bool is_ingress_;
  LogStore& store_;
  ShardArchive* const archive_;
  /// The log is new, and has never had an entry of the deletions up to this version.
  const uint64_t unaffected_version_;
  ErasureProgress progress_;
  std::optional<Scan> release_scan_;
  /// The running erasure is for this version, or it is 0. Its steps are a scan, the log and the archive.
  uint64_t erasure_version_ = 0;
  std::optional<Scan> erasure_scan_;
  std::optional<LogEraser> log_eraser_;
  Timer release_timer_;
  Timer erasure_timer_;
  MapView::Subscription map_subscription_;
};

}  // namespace eagerpipe
