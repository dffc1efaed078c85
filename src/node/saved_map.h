#pragma once

#include <functional>
#include <memory>

#include "routing/cluster_map.h"
#include "runtime/disk.h"

namespace eagerpipe {

/// A node's copy of the map on its disk. It keeps the node from accepting an older map or another cluster's after a
/// restart, and restores a store that has lost the map.
///
/// A file holds a snapshot and the deltas after it. Two files alternate, so a torn write loses only itself.
class SavedMap {
 public:
  /// Throws Error (kBadConfiguration) if the disk has the map of another cluster. Damaged files count as absent.
  /// `on_written` is called after each write.
  SavedMap(
      Disk& disk, uint64_t cluster_id, std::function<void()> on_written = [] {});
  ~SavedMap() { disk_.cancel_operations(); }

  /// The newest map that was loaded or given to `save`; of version 0 if there is none.
  const std::shared_ptr<const ClusterMap>& get() const { return map_; }
  /// Writes in the background. Of the maps that arrive during a write, only the last is written.
  void save(std::shared_ptr<const ClusterMap> map);
  /// The version that was loaded, or whose write ended last. A failed write counts: otherwise no command could be
  /// acknowledged in a cluster with full disks.
  uint64_t get_written_version() const { return written_version_; }

 private:
  void load(FileId file);
  void write();

  Disk& disk_;
  std::function<void()> on_written_;
  uint64_t written_version_ = 0;
  std::shared_ptr<const ClusterMap> map_ = std::make_shared<ClusterMap>();
  /// The file with the newest durable map.
  FileId file_ = 0;
  /// The map at the end of that file; null if the next write is a snapshot.
  std::shared_ptr<const ClusterMap> written_map_;
  uint64_t file_size_ = 0;
  uint64_t delta_count_ = 0;
  bool is_writing_ = false;
  Bytes record_;
  ByteView record_view_;
};

}  // namespace eagerpipe
