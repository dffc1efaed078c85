#pragma once

#include <memory>

#include "routing/cluster_map.h"
#include "runtime/disk.h"
#include "runtime/event_loop.h"

namespace eagerpipe {

/// A node's copy of the map on its disk. It keeps the node from accepting an older map or another cluster's after a
/// restart, and restores a store that has lost the map. Two files alternate, so a torn write loses only itself.
class SavedMap {
 public:
  /// Throws Error (kBadConfiguration) if the disk has the map of another cluster. Damaged files count as absent.
  SavedMap(EventLoop& loop, Disk& disk, uint64_t cluster_id);
  ~SavedMap() { disk_.cancel_operations(); }

  /// The newest map that was loaded or given to `save`; of version 0 if there is none.
  const std::shared_ptr<const ClusterMap>& get() const { return map_; }
  /// Writes in the background. A series of maps is written at intervals, and its last map always.
  void save(std::shared_ptr<const ClusterMap> map);

 private:
  void write();

  Disk& disk_;
  std::shared_ptr<const ClusterMap> map_ = std::make_shared<ClusterMap>();
  uint64_t written_version_ = 0;
  FileId next_file_ = 0;
  bool is_writing_ = false;
  Bytes content_;
  ByteView content_view_;
  Timer write_timer_;
};

}  // namespace eagerpipe
