#include "tap/generation_hint.h"

#include <algorithm>

#include <fcntl.h>
#include <xxhash.h>

#include "base/file_descriptor.h"
#include "base/stream_checksum.h"
#include "migration/tap/earlier_hints.h"

namespace eagerpipe {
namespace {

namespace fs = std::filesystem;

/// Regular files have no spool, and any number of names, so their hints share this many files.
constexpr uint64_t kFileHintCount = 65'536;

}  // namespace

Bytes read_hint_file(const fs::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  Bytes bytes(2 * kStreamHeadBytes);
  bytes.resize(std::max<ssize_t>(::read(file.get(), bytes.data(), bytes.size()), 0));
  return bytes;
}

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

GenerationHintStore::GenerationHintStore(fs::path stream_directory, const std::string& label)
    : stream_directory_(std::move(stream_directory)) {
  const std::string text = stream_directory_.filename().string() + label;
  name_hash_ = XXH64(text.data(), text.size(), 0);
}

fs::path GenerationHintStore::get_path(uint32_t generation, bool is_live) const {
  const uint64_t id = name_hash_ + generation;
  return is_live ? stream_directory_ / "hints-v1" / std::to_string(id % StreamOpened::kMaxGenerationCount)
                 : stream_directory_.parent_path() / "file-hints-v1" / std::to_string(id % kFileHintCount);
}

std::vector<GenerationHint> GenerationHintStore::load_hints(uint32_t generation) const {
  std::vector<GenerationHint> hints;
  for (const bool is_live : {true, false}) {
    const Bytes bytes = read_hint_file(get_path(generation, is_live));
    const Bytes id = encode(name_hash_ + generation);
    try {
      if (to_text(bytes).starts_with(to_text(id))) {
        hints.push_back(decode<GenerationHint>(ByteView(bytes).subspan(id.size())));
      }
    } catch (const FormatError&) {  // A crash has cut its write short.
    }
  }
  for (Bytes& head : load_earlier_heads(stream_directory_)) {
    hints.push_back({.head = std::move(head)});
  }
  return hints;
}

void GenerationHintStore::save_hint(uint32_t generation, const GenerationHint& hint, bool is_live) const {
  std::error_code ignored;
  if (!is_live) {
    fs::remove(get_path(generation, true), ignored);
  }
  const fs::path path = get_path(generation, is_live);
  fs::create_directories(path.parent_path(), ignored);
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  const Bytes bytes = encode(name_hash_ + generation, hint);
  std::ignore = ::write(file.get(), bytes.data(), bytes.size());
}

std::optional<Acceptance> GenerationHintStore::load_earlier_acceptance(bool is_directory) const {
  return eagerpipe::load_earlier_acceptance(stream_directory_, name_hash_, is_directory);
}

}  // namespace eagerpipe
