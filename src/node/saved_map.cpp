#include "node/saved_map.h"

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "routing/map_transfer.h"

namespace eagerpipe {
namespace {

/// Bounds the time to load a file. A snapshot takes milliseconds to encode, so most maps are written as deltas.
constexpr uint64_t kMaxDeltaCount = 256;
/// A delta with a model is about as large as a snapshot.
constexpr uint64_t kMaxFileBytes = 16U << 20;
constexpr FileId kMaxFileCount = 4;

}  // namespace

SavedMap::SavedMap(Disk& disk, uint64_t cluster_id, std::function<void()> on_written)
    : disk_(disk), on_written_(std::move(on_written)) {
  for (const FileId file : disk.list_files()) {
    load(file);
  }
  written_identity_ = get_identity(*map_);
  if (map_->version > 0 && map_->cluster_id != cluster_id) {
    throw Error(ExitCode::kBadConfiguration,
                fmt::format("node.data_directory has data of cluster {:016x}, but node.cluster_file has id {:016x}",
                            map_->cluster_id, cluster_id));
  }
}

void SavedMap::load(FileId file) {
  const Bytes content = disk_.load_file(file, disk_.get_file_size(file)).bytes;
  ByteReader reader(content);
  std::shared_ptr<const ClusterMap> map = std::make_shared<ClusterMap>();
  try {
    for (Bytes update; !reader.get_remaining().empty(); map = apply_map_update(*map, update)) {
      reader(update);
    }
  } catch (const FormatError& error) {
    // The rest is a torn write, or remains from the file's previous use.
    spdlog::debug("saved map {} ends at version {}: {}", file, map->version, error.what());
  }
  if (map->version > map_->version) {
    map_ = std::move(map);
    file_ = file;
    spare_file_ = file ^ 1;
  }
}

void SavedMap::save(std::shared_ptr<const ClusterMap> map) {
  map_ = std::move(map);
  if (!is_writing_) {
    write();
  }
}

void SavedMap::retry_failed_write() {
  if (!error_.empty() && !is_writing_) {
    write();
  }
}

void SavedMap::write() {
  const bool is_snapshot = written_map_ == nullptr;
  const FileId file = is_snapshot ? spare_file_ : file_;
  const uint64_t offset = is_snapshot ? 0 : file_size_;
  if (snapshot_map_ != map_) {
    record_ = encode(is_snapshot ? encode_map_update({}, *map_) : encode_map_update(*written_map_, *map_));
    snapshot_map_ = is_snapshot ? map_ : nullptr;
  }
  record_view_ = record_;
  is_writing_ = true;
  disk_.write(file, offset, {&record_view_, 1}, [this, file, offset, map = map_](std::error_code error) {
    is_writing_ = false;
    if (error) {
      if (std::exchange(error_, "cannot save the cluster map: " + error.message()).empty()) {
        spdlog::warn("{}", error_);
      }
      // The file may be deleted or permanently damaged, so the retry is a snapshot in another.
      written_map_ = nullptr;
      while (spare_file_ == file || spare_file_ == file_) {
        spare_file_ = (spare_file_ + 1) % kMaxFileCount;
      }
      return;
    }
    error_.clear();
    snapshot_map_ = nullptr;
    if (file != file_) {
      spare_file_ = std::exchange(file_, file);
    }
    file_size_ = offset + record_.size();
    delta_count_ = offset == 0 ? 0 : delta_count_ + 1;
    written_map_ = delta_count_ < kMaxDeltaCount && file_size_ < kMaxFileBytes ? map : nullptr;
    written_identity_ = get_identity(*map);
    if (map_ != map) {
      write();
    }
    on_written_();
  });
}

}  // namespace eagerpipe
