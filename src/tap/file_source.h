#pragma once

#include <memory>
#include <string>

#include "capture/chunk_cutter.h"
#include "capture/input_reader.h"
#include "tap/chunk_source.h"
#include "tap/content_reader.h"

namespace eagerpipe {

/// A regular file, cut exactly as `analyze` cuts it. It stays the same file if its path is rotated, and reading throws
/// Error if it is overwritten.
class FileSource final : public ChunkSource {
 public:
  /// `is_memory_scarce` is for many inputs: it frees the read buffer after each chunk, and keeps the file open only
  /// between its first and its last chunk. Throws Error if it cannot be opened.
  FileSource(std::string path, uint32_t chunk_bytes, bool is_memory_scarce, bool reads_in_parallel);

  std::optional<InputChunk> read_chunk() override;
  void rewind() override;

  /// After the last chunk: the path, and why the file is not an intact capture; empty if it is.
  const std::string& get_damage() const { return damage_; }

 private:
  struct OpenFile {
    ChunkCutter cutter;
    ContentReader content;
    InputReader reader;
    CaptureScanner scanner{};
    InputPosition position{};
  };

  void open_descriptor();

  std::string path_;
  uint32_t chunk_bytes_;
  bool is_memory_scarce_;
  bool reads_in_parallel_;
  FileDescriptor descriptor_;
  /// The device and the inode.
  std::optional<std::pair<uint64_t, uint64_t>> file_id_;
  std::unique_ptr<OpenFile> file_;
  std::string damage_;
};

}  // namespace eagerpipe
