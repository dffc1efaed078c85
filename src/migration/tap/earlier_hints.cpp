#include "migration/tap/earlier_hints.h"

#include <xxhash.h>

#include "tap/generation_hint.h"

namespace eagerpipe {
namespace {

/// The heads of all regular files shared this many files.
constexpr uint64_t kFileHeadCount = 4096;

}  // namespace

std::vector<Bytes> load_earlier_heads(const std::filesystem::path& stream_directory) {
  const std::string name = stream_directory.filename();
  const std::string head_index = std::to_string(XXH64(name.data(), name.size(), 0) % kFileHeadCount);
  return {read_hint_file(stream_directory / "head"),
          read_hint_file(stream_directory.parent_path() / "file-heads" / head_index)};
}

std::optional<Acceptance> load_earlier_acceptance(const std::filesystem::path& stream_directory, uint64_t name_hash,
                                                  bool is_directory) {
  const std::string file_name = (is_directory ? "last-" : "last-pipe-") + std::to_string(name_hash);
  const Bytes bytes = read_hint_file(stream_directory / "hints-v1" / file_name);
  uint32_t sent_generation = 0;
  uint32_t accepted_generation = 0;
  uint64_t history = 0;
  StreamPosition position;
  bool has_whole_head = false;
  bool is_expired = false;
  try {
    ByteReader{bytes}(sent_generation, history, accepted_generation, position, has_whole_head, is_expired);
  } catch (const FormatError&) {  // There is none, or a crash has cut its write short.
    return std::nullopt;
  }
  return Acceptance{.name_hash = name_hash,
                    .history = history,
                    .next_sequence = position.next_sequence,
                    .byte_count = position.byte_count,
                    .checksum = position.stream_checksum,
                    .generation = position.next_sequence > 0 ? accepted_generation : sent_generation,
                    .is_expired = is_expired ? 1U : 0U};
}

}  // namespace eagerpipe
