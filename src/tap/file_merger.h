#pragma once

#include <set>

#include "tap/directory_index.h"

namespace eagerpipe {

/// Interleaves the pending files of a directory whose packet times overlap, as those of two writers do, because their
/// stream has one packet clock. No file gets more than kMaxPacketTimeDifference ahead of one that it overlaps.
class FileMerger {
 public:
  /// What a file may send now.
  struct Turn {
    /// Of the start of its next block.
    size_t byte_count = 0;
    /// The file that must catch up before the rest of the block; 0 if that is empty.
    uint64_t next_file_id = 0;
  };

  /// `read_bytes` is for the reads that find a file's last packet.
  FileMerger(DirectoryIndex& index, size_t read_bytes) : index_(index), read_bytes_(read_bytes) {}

  /// Follows each listing, with its pending files.
  void set_files(const std::vector<uint64_t>& file_ids);
  /// `block` is the next of the file's sender. The caller must pass the turn's bytes.
  Turn plan_turn(DirectoryIndex::File& file, ByteView block);

 private:
  bool have_overlap(DirectoryIndex::File& file, DirectoryIndex::File& other);
  /// Whether the file's last packet is later than `time_ns`. It may read the whole file.
  bool ends_after(DirectoryIndex::File& file, int64_t time_ns);

  DirectoryIndex& index_;
  size_t read_bytes_;
  /// PacketTimes::next_ns and the id of each pending file with a packet.
  std::set<std::pair<int64_t, uint64_t>> next_times_;
  /// The pending files that have given their turn to another.
  std::set<uint64_t> paused_file_ids_;
};

}  // namespace eagerpipe
