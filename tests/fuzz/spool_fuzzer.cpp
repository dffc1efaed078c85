// Writes runs of chunks to a spool, damages its files, and reopens it. Recovery may drop or refuse chunks, but must
// return none that was not written.

#include <fstream>

#include <fuzzer/FuzzedDataProvider.h>

#include "tap/spool.h"
#include "tests/base/temporary_directory.h"

namespace eagerpipe {
namespace {

namespace fs = std::filesystem;

/// Gives segments of 8 KiB, and exceeds all that an input writes, so that append never waits.
constexpr uint64_t kLimitBytes = 64U << 10;
constexpr size_t kMaxChunkCount = 16;

/// Returns the chunks' bytes. A chunk's `offset` is its index there.
std::vector<Bytes> write_runs(FuzzedDataProvider& input, const fs::path& directory) {
  std::vector<Bytes> chunks;
  for (int run_count = input.ConsumeIntegralInRange(1, 2); run_count > 0; --run_count) {
    Spool spool(directory, kLimitBytes, input.ConsumeBool(), [] {});
    const FileCursor cursor{.name = input.ConsumeBool() ? "capture.pcap" : ""};
    for (size_t count = input.ConsumeIntegralInRange<size_t>(0, kMaxChunkCount / 2); count > 0; --count) {
      chunks.emplace_back(input.ConsumeIntegralInRange(0, 3000), chunks.size());
      spool.append({.bytes = chunks.back(), .offset = chunks.size() - 1, .is_last = input.ConsumeBool()}, cursor);
    }
    if (input.ConsumeBool()) {
      spool.remove_run();
    }
  }
  return chunks;
}

void damage_files(FuzzedDataProvider& input, const fs::path& directory) {
  std::vector<fs::path> paths(fs::directory_iterator(directory), {});
  std::ranges::sort(paths);
  while (!paths.empty() && input.remaining_bytes() > 0) {
    const fs::path& path = paths[input.ConsumeIntegralInRange<size_t>(0, paths.size() - 1)];
    const auto offset = input.ConsumeIntegralInRange<uint64_t>(0, fs::file_size(path));
    if (input.ConsumeBool()) {
      fs::resize_file(path, offset);
    } else {
      std::fstream(path, std::ios::in | std::ios::out).seekp(offset) << input.ConsumeRandomLengthString(32);
    }
  }
}

void run_input(FuzzedDataProvider& input) {
  const TemporaryDirectory directory;
  const std::vector<Bytes> chunks = write_runs(input, directory.get_path());
  const bool is_resumable = input.ConsumeBool();
  const bool is_intact = input.remaining_bytes() == 0;
  damage_files(input, directory.get_path());
  try {
    Spool spool(directory.get_path(), kLimitBytes, is_resumable, [] {});
    uint64_t min_index = 0;
    do {
      while (const std::optional<InputChunk> chunk = spool.read_chunk()) {
        EAGERPIPE_CHECK(chunk->offset >= min_index && chunk->bytes == chunks.at(chunk->offset));
        min_index = chunk->offset + 1;
        spool.release(chunk->id);
      }
    } while (spool.remove_run());
  } catch (const Error&) {
    EAGERPIPE_CHECK(!is_intact);
  }
}

}  // namespace
}  // namespace eagerpipe

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  eagerpipe::run_input(input);
  return 0;
}
