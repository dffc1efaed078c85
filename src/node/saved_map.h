#pragma once

#include <functional>
#include <memory>

#include "controller/map_identity.h"
#include "runtime/disk.h"

namespace eagerpipe {

/// A node's copy of the map on its disk. It keeps the node from accepting an older map or another cluster's after a
/// restart, and restores a store that has lost the map.
///
/// A file holds a snapshot and the deltas after it. Two files alternate, so a torn write loses only itself.
class SavedMap {
 public:
  /// Throws Error (kBadConfiguration) if the disk has the map of another cluster. Damaged files count as absent.
  /// `on_written` is called after each successful write.
  SavedMap(
      Disk& disk, uint64_t cluster_id, std::function<void()> on_written = [] {});
  ~SavedMap() { disk_.cancel_operations(); }

  /// The newest map that was loaded or given to `save`; of version 0 if there is none.
  const std::shared_ptr<const ClusterMap>& get() const { return map_; }
  /// Writes in the background. Of the maps that arrive during a write, only the last is written.
  void save(std::shared_ptr<const ClusterMap> map);
  /// Repeats the last write if it has failed. Call it periodically.
  void retry_failed_write();
  /// Of the newest map that is durable.
  const MapIdentity& get_written_identity() const { return written_identity_; }
  /// Why the last write has failed; empty if it has not.
  const std::string& get_error() const { return error_; }

 private:
  void load(FileId file);
  void write();

  Disk& disk_;
  std::function<void()> on_written_;
  MapIdentity written_identity_;
  std::string error_;
  std::shared_ptr<const ClusterMap> map_ = std::make_shared<ClusterMap>();
  /// The file with the newest durable map.
  FileId file_ = 0;
  /// The file for the next snapshot.
  FileId spare_file_ = 1;
  /// The map at the end of that file; null if the next write is a snapshot.
  std::shared_ptr<const ClusterMap> written_map_;
  uint64_t file_size_ = 0;
  uint64_t delta_count_ = 0;
  bool is_writing_ = false;
  Bytes record_;
  /// Null unless `record_` is a snapshot of that map, which a retry then need not encode again.
  std::shared_ptr<const ClusterMap> snapshot_map_;
  ByteView record_view_;
};

}  // namespace eagerpipe
