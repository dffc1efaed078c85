#include "tap/uncompared_inputs.h"

#include <cerrno>
#include <cinttypes>
#include <cstdio>

#include <fcntl.h>
#include <fmt/core.h>

#include "base/files.h"

namespace eagerpipe {

namespace fs = std::filesystem;

UncomparedInputs::UncomparedInputs(fs::path directory) : directory_(std::move(directory)) {
  std::error_code ignored;
  for (const fs::directory_entry& file : fs::directory_iterator(directory_, ignored)) {
    Entry entry{.is_earlier = true};
    if (std::sscanf(file.path().filename().c_str(), "uncompared-%" SCNu64 "-%" SCNx64, &entry.offset,
                    &entry.checksum) == 2 &&
        file.path().extension() == ".pcap") {
      entries_[file.path()] = entry;
    }
  }
}

fs::path UncomparedInputs::save_input(ChunkSource& source, const InputPosition& end, bool may_be_new) {
  create_durable_directory(directory_);
  const fs::path temporary_path = directory_ / "uncompared.new";
  const FileDescriptor file(::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  check_file_operation(file.is_valid(), "create", temporary_path);
  const auto write_bytes = [&](ByteView bytes) {
    errno = ENOSPC;  // A short write sets none.
    check_file_operation(::write(file.get(), bytes.data(), bytes.size()) == std::ssize(bytes), "write", temporary_path);
  };
  Entry entry;
  bool needs_preamble = true;
  source.rewind();
  for (auto fragment = source.read_fragment(); fragment && fragment->end.index <= end.index;
       fragment = source.read_fragment()) {
    needs_preamble |= fragment->is_gap;
    if (fragment->bytes.empty()) {
      continue;
    }
    if (std::exchange(needs_preamble, false)) {
      write_bytes(fragment->preamble);
    }
    write_bytes(fragment->bytes);
    entry = {fragment->end.offset, fragment->end.checksum, !may_be_new};
  }
  if (entry.offset == 0) {
    ::unlink(temporary_path.c_str());
    return {};
  }
  fs::path path = directory_ / fmt::format("uncompared-{}-{:016x}.pcap", entry.offset, entry.checksum);
  check_file_operation(::fdatasync(file.get()) == 0 && ::rename(temporary_path.c_str(), path.c_str()) == 0, "write",
                       path);
  synchronize_directory(directory_);
  entries_[path] = entry;
  return path;
}

void UncomparedInputs::remove_prefixes(const InputChunk& chunk) {
  std::erase_if(entries_, [&](const auto& item) {
    const auto& [path, entry] = item;
    return chunk.has_offset(entry.offset) && entry.offset > chunk.start.offset &&
           chunk.compute_checksum_at(entry.offset) == entry.checksum && ::unlink(path.c_str()) == 0;
  });
}

std::vector<fs::path> UncomparedInputs::list_paths(bool includes_earlier) const {
  std::vector<fs::path> paths;
  for (const auto& [path, entry] : entries_) {
    if (std::error_code ignored; (includes_earlier || !entry.is_earlier) && fs::exists(path, ignored)) {
      paths.push_back(path);
    }
  }
  return paths;
}

}  // namespace eagerpipe
