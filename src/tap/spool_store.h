#pragma once

#include <deque>
#include <filesystem>
#include <set>

#include "tap/file_ledger.h"
#include "tap/generation_hint.h"
#include "tap/reporter.h"
#include "tap/spool_location.h"
#include "tap/uncompared_inputs.h"

namespace eagerpipe {

/// The spools of one tenant and stream name. Each is a directory with empty label files that say which cluster it
/// belongs to, and is locked while a process uses it. Methods throw Error.
class SpoolStore {
 public:
  struct LedgerSpool {
    std::shared_ptr<Spool> spool;
    std::shared_ptr<FileLedger> ledger;
  };

  /// The highest number of a sibling of `stream_name` for which a tap has left a spool, of any cluster; 1 if none.
  static size_t find_last_spooled_sibling(const SpoolLocation& location, const std::string& stream_name);

  /// Locks the spools that are known to be this cluster's. It creates nothing.
  SpoolStore(const SpoolLocation& location, const std::string& stream_name, Spool::Settings settings,
             Reporter& reporter);

  /// Takes over the spools of this cluster, whichever credential wrote them, and reports those of no known cluster.
  /// Returns false if the open ledger proves to be another cluster's; the input must then start again.
  bool identify_cluster(uint64_t cluster_id);
  bool is_cluster_identified() const { return !cluster_label_.empty(); }

  /// These return the spool for this process's input. They may throw NoSpaceError.
  std::shared_ptr<Spool> create_spool();
  /// Until the cluster is identified, it assumes that a ledger with its seeds is its own, and returns nothing if all
  /// ledgers have other seeds.
  std::optional<LedgerSpool> open_ledger_spool();
  /// Whether the ledger starts from a cursor of version 0.1.0, which says what the earlier generations have.
  bool is_cursor_migrated() const { return first_release_.has_cursor(); }

  /// After identify_cluster: the oldest source that an earlier process left and that is not drained; null if none.
  /// A killed tap's spool that was drained from the start is returned too, until remove_pending_source is called,
  /// because only its position shows whether the cluster has lost that tap's input.
  ChunkSource* find_pending_source();
  /// Deletes the drained source that find_pending_source has returned.
  void remove_pending_source();

  /// The name under which this host's live input is sent, if another tap had the stream's own; otherwise empty.
  std::string load_alternate_name() const;
  void save_alternate_name(const std::string& name) const;
  /// After identify_cluster.
  GenerationHintStore get_hint_store(const std::string& name) const { return {directory_, cluster_label_ + name}; }
  UncomparedInputs& get_uncompared_inputs() { return uncompared_inputs_; }

 private:
  /// Returns false if another process has the lock.
  bool lock(const std::filesystem::path& path);
  void lock_or_throw(const std::filesystem::path& path);
  void add_labels(const std::filesystem::path& path) const;
  std::filesystem::path create_directory();

  const SpoolLocation& location_;
  std::string stream_name_;
  std::filesystem::path directory_;
  Spool::Settings settings_;
  Reporter& reporter_;
  FirstReleaseState first_release_;
  UncomparedInputs uncompared_inputs_{directory_};
  std::string cluster_label_;
  std::vector<FileDescriptor> locks_;
  /// This cluster's spools that are not opened yet, oldest first.
  std::set<std::filesystem::path> pending_paths_;
  std::set<std::filesystem::path> adopted_paths_;
  std::deque<std::unique_ptr<ChunkSource>> pending_sources_;
  /// The first pending source stays although it is drained.
  bool needs_loss_check_ = false;
  std::filesystem::path own_path_;
  bool is_own_path_assumed_ = false;
};

}  // namespace eagerpipe
