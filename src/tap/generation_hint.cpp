#include "tap/generation_hint.h"

#include <algorithm>

#include <fcntl.h>
#include <fmt/core.h>
#include <xxhash.h>

#include "base/file_descriptor.h"
#include "client/stream_checksum.h"
#include "tap/reporter.h"

namespace eagerpipe {
namespace {

namespace fs = std::filesystem;

/// Regular files have no spool, and any number of names, so their hints share this many files.
constexpr uint64_t kFileHintCount = 65'536;
/// Version 0.2.0 kept only the head of a name's last input, and those of regular files in this many files.
constexpr uint64_t kReleasedFileHeadCount = 4096;

Bytes read_small_file(const fs::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  Bytes bytes(2 * kStreamHeadBytes);
  bytes.resize(std::max<ssize_t>(::read(file.get(), bytes.data(), bytes.size()), 0));
  return bytes;
}

/// Returns whether all of `bytes` are written.
bool write_small_file(const fs::path& path, ByteView bytes) {
  std::error_code ignored;
  fs::create_directories(path.parent_path(), ignored);
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  return ::write(file.get(), bytes.data(), bytes.size()) == std::ssize(bytes);
}

uint64_t hash_text(const std::string& text) {
  return XXH64(text.data(), text.size(), 0);
}

}  // namespace

void GenerationHint::extend(const InputChunk& chunk) {
  const uint64_t end_offset = std::min(chunk.start.offset + chunk.bytes.size(), kStreamHeadBytes);
  if (chunk.start.offset <= head.size() && end_offset > head.size()) {
    append_bytes(head, ByteView(chunk.bytes).subspan(head.size() - chunk.start.offset, end_offset - head.size()));
  }
  if (const uint64_t offset = mapping.first_packet_end == 0 ? chunk.find_first_packet_end() : 0;
      offset > 0 && offset <= UINT32_MAX) {
    mapping.first_packet_end = offset;
    mapping.first_packet_checksum = chunk.compute_checksum_at(offset);
  }
  if (!have_equal_heads(checksum, chunk.end.checksum)) {
    checksum = chunk.end.checksum;
  }
}

GenerationHintStore::GenerationHintStore(fs::path stream_directory, const std::string& label, bool is_directory,
                                         UnsavedGenerations& unsaved_generations)
    : stream_directory_(std::move(stream_directory)),
      stream_hash_(hash_text(stream_directory_.filename().string() + label)),
      is_directory_(is_directory),
      unsaved_generations_(unsaved_generations) {}

fs::path GenerationHintStore::get_path(uint32_t generation, bool is_live) const {
  const uint64_t id = stream_hash_ + generation;
  return is_live ? stream_directory_ / "hints-v1" / std::to_string(id % StreamOpened::kMaxGenerationCount)
                 : stream_directory_.parent_path() / "file-hints-v1" / std::to_string(id % kFileHintCount);
}

std::vector<GenerationHint> GenerationHintStore::load_hints(uint32_t generation) const {
  std::vector<GenerationHint> hints;
  for (const bool is_live : {true, false}) {
    const Bytes bytes = read_small_file(get_path(generation, is_live));
    const Bytes id = encode(stream_hash_ + generation);
    try {
      if (to_text(bytes).starts_with(to_text(id))) {
        hints.push_back(decode<GenerationHint>(ByteView(bytes).subspan(id.size())));
      }
    } catch (const FormatError&) {  // A crash has cut its write short.
    }
  }
  const std::string head_index = std::to_string(hash_text(stream_directory_.filename()) % kReleasedFileHeadCount);
  for (const fs::path& path :
       {stream_directory_ / "head", stream_directory_.parent_path() / "file-heads" / head_index}) {
    hints.push_back({.head = read_small_file(path)});
  }
  return hints;
}

void GenerationHintStore::save_hint(uint32_t generation, const GenerationHint& hint, bool is_live) const {
  if (std::error_code ignored; !is_live) {
    fs::remove(get_path(generation, true), ignored);
  }
  write_small_file(get_path(generation, is_live), encode(stream_hash_ + generation, hint));
}

fs::path GenerationHintStore::get_last_generation_path() const {
  return stream_directory_ / "hints-v1" / ((is_directory_ ? "last-" : "last-pipe-") + std::to_string(stream_hash_));
}

std::optional<LastGeneration> GenerationHintStore::load_last_generation() const {
  if (const auto entry = unsaved_generations_.find(get_last_generation_path()); entry != unsaved_generations_.end()) {
    return entry->second;
  }
  try {
    return decode<LastGeneration>(read_small_file(get_last_generation_path()));
  } catch (const FormatError&) {  // There is none, or a crash has cut its write short.
    return std::nullopt;
  }
}

void GenerationHintStore::save_last_generation(const LastGeneration& last) const {
  const fs::path path = get_last_generation_path();
  if (write_small_file(path, encode(last))) {
    unsaved_generations_.erase(path);
  } else if (unsaved_generations_.insert_or_assign(path, last).second) {
    Reporter::print_notice(fmt::format(
        "cannot write {}; until that succeeds, a later run may not report a loss of accepted data", path.string()));
  }
}

}  // namespace eagerpipe
