#pragma once

#include <memory>
#include <string>

#include "tap/chunk_source.h"

namespace eagerpipe {

/// A regular file, cut exactly as `analyze` cuts it. It is open only between its first and its last chunk.
class FileSource final : public ChunkSource {
 public:
  /// `is_memory_scarce` frees the read buffer after each chunk, for when there are many inputs.
  FileSource(std::string path, uint32_t chunk_bytes, bool is_memory_scarce);
  ~FileSource() override;

  std::optional<InputChunk> read_chunk() override;
  void rewind() override;

  /// After the last chunk: the path, and why the file is not an intact capture; empty if it is.
  const std::string& get_damage() const { return damage_; }

 private:
  struct OpenFile;

  std::string path_;
  uint32_t chunk_bytes_;
  bool is_memory_scarce_;
  std::unique_ptr<OpenFile> file_;
  std::string damage_;
};

}  // namespace eagerpipe
