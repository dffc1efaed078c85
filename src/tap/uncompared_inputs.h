#pragma once

#include <filesystem>
#include <map>
#include <vector>

#include "tap/chunk_source.h"

namespace eagerpipe {

/// Spooled input that a generation may have, but that no checksum of the cluster covers. Sending it could repeat
/// packets, and releasing it could lose them, so it is kept as a capture file `uncompared-OFFSET-CHECKSUM.pcap`.
class UncomparedInputs {
 public:
  explicit UncomparedInputs(std::filesystem::path directory);

  /// Copies `source` from its released position to `end`. Returns the file, or an empty path if there is no byte.
  /// Throws Error. Without `may_be_new`, the file counts as an earlier process's.
  std::filesystem::path save_input(ChunkSource& source, const InputPosition& end, bool may_be_new);
  /// Deletes the files that end in `chunk` with its checksum, because its input has all of their packets.
  void remove_prefixes(const InputChunk& chunk);
  /// The remaining files that this process has saved; with `includes_earlier`, also those of earlier ones.
  std::vector<std::filesystem::path> list_paths(bool includes_earlier) const;

 private:
  struct Entry {
    uint64_t offset = 0;
    uint64_t checksum = 0;
    bool is_earlier = false;
  };

  std::filesystem::path directory_;
  std::map<std::filesystem::path, Entry> entries_;
};

}  // namespace eagerpipe
