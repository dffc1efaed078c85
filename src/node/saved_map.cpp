#include "node/saved_map.h"

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "routing/map_transfer.h"

namespace eagerpipe {
namespace {

/// Encoding a large map takes milliseconds, and a rebalancing cluster has several versions per second.
constexpr Duration kWriteInterval = 1s;

}  // namespace

SavedMap::SavedMap(EventLoop& loop, Disk& disk, uint64_t cluster_id)
    : disk_(disk), write_timer_(loop, [this] { write(); }) {
  for (const FileId file : disk.list_files()) {
    try {
      auto map = apply_map_update({}, decode<Bytes>(disk.load_file(file, disk.get_file_size(file))));
      if (map->version > map_->version) {
        map_ = std::move(map);
        next_file_ = file == 0 ? 1 : 0;
      }
    } catch (const FormatError& error) {
      spdlog::warn("saved map {} is ignored: {}", file, error.what());
    }
  }
  if (map_->version > 0 && map_->cluster_id != cluster_id) {
    throw Error(ExitCode::kBadConfiguration,
                fmt::format("node.data_directory has data of cluster {:016x}, but node.cluster_file has id {:016x}",
                            map_->cluster_id, cluster_id));
  }
  written_version_ = map_->version;
}

void SavedMap::save(std::shared_ptr<const ClusterMap> map) {
  map_ = std::move(map);
  if (!is_writing_ && !write_timer_.is_active()) {
    write();
  }
}

void SavedMap::write() {
  if (map_->version == written_version_) {
    return;
  }
  is_writing_ = true;
  content_ = encode(encode_map_update({}, *map_));
  content_view_ = content_;
  disk_.write(next_file_, 0, {&content_view_, 1}, [this, version = map_->version](std::error_code error) {
    if (error) {
      spdlog::warn("cannot save the cluster map: {}", error.message());
    } else {
      written_version_ = version;
      next_file_ ^= 1;
    }
    is_writing_ = false;
    write_timer_.start_after(kWriteInterval);
  });
}

}  // namespace eagerpipe
