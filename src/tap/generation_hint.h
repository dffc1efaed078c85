#pragma once

#include <filesystem>
#include <map>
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

/// The generation to which a host has last sent a name's live input. Its layout is stored data.
struct LastGeneration {
  uint32_t generation = 0;
  /// The latest history of the partition in which ingress has listed it.
  uint64_t history = 0;
  /// The last acknowledgment, which may be of an earlier generation. Its position is empty if there was none.
  uint32_t accepted_generation = 0;
  StreamPosition accepted_position;
  /// That position's checksum covers a whole head, so it shares its high half with each later one.
  bool has_whole_head = false;
  /// Ingress has forgotten `generation`, so it has nothing of this host's input to lose.
  bool is_expired = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(generation, history, accepted_generation, accepted_position, has_whole_head, is_expired);
  }
};

/// The hints of one stream name in one cluster. PrefixVerifier validates each, so failures are ignored.
/// A LastGeneration that cannot be written stays in memory, because it is the evidence of a loss.
class GenerationHintStore {
 public:
  /// By the path of the file that lacks each.
  using UnsavedGenerations = std::map<std::filesystem::path, LastGeneration>;

  /// `stream_directory` is that of the name's spools, in their root. `label` names the cluster and the stream. A
  /// directory's spool and the others have positions in different inputs, so each kind has its own LastGeneration.
  /// `unsaved_generations` must outlive the store.
  GenerationHintStore(std::filesystem::path stream_directory, const std::string& label, bool is_directory,
                      UnsavedGenerations& unsaved_generations);

  std::vector<GenerationHint> load_hints(uint32_t generation) const;
  void save_hint(uint32_t generation, const GenerationHint& hint, bool is_live) const;
  std::optional<LastGeneration> load_last_generation() const;
  void save_last_generation(const LastGeneration& last) const;

 private:
  std::filesystem::path get_last_generation_path() const;
  std::filesystem::path get_path(uint32_t generation, bool is_live) const;

  std::filesystem::path stream_directory_;
  uint64_t stream_hash_;
  bool is_directory_;
  UnsavedGenerations& unsaved_generations_;
};

}  // namespace eagerpipe
