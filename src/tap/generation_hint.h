#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "protocol/tap_messages.h"
#include "tap/chunk_source.h"

namespace eagerpipe {

/// What a host remembers of a generation that it has sent. The cluster has checksums only at the end of the head and of
/// the generation; a hint lets a comparison decide before those offsets. Its layout is stored data.
struct GenerationHint {
  /// Of the input, when the hint was saved.
  uint64_t checksum = 0;
  /// The cluster has it too, unless the generation's tombstone is compact.
  InputMapping mapping;
  /// The input's first bytes, at most kStreamHeadBytes.
  Bytes head;

  /// Adds what `chunk` has of the head and of the first packet.
  void extend(const InputChunk& chunk);

  bool operator==(const GenerationHint&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(checksum, mapping, head);
  }
};

/// The hints of one stream name in one cluster. PrefixVerifier validates each, so failures are ignored.
class GenerationHintStore {
 public:
  /// `stream_directory` is that of the name's spools, in their root. `label` names the cluster and the stream.
  GenerationHintStore(std::filesystem::path stream_directory, const std::string& label);

  uint64_t get_name_hash() const { return name_hash_; }
  std::vector<GenerationHint> load_hints(uint32_t generation) const;
  void save_hint(uint32_t generation, const GenerationHint& hint, bool is_live) const;
  /// For a spool of version 0.3.0.
  std::optional<Acceptance> load_earlier_acceptance(bool is_directory) const;

 private:
  std::filesystem::path get_path(uint32_t generation, bool is_live) const;

  std::filesystem::path stream_directory_;
  uint64_t name_hash_;
};

/// Empty if the file cannot be read.
Bytes read_hint_file(const std::filesystem::path& path);

}  // namespace eagerpipe
