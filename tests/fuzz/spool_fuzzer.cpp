// Writes fragments to a spool, damages its files, and reopens it. It must return no fragment that was not written, and
// count the packets of each that it lacks, unless the file with its end is damaged too.

#include <fstream>

#include <fuzzer/FuzzedDataProvider.h>

#include "base/files.h"
#include "tap/spool.h"
#include "tests/base/temporary_directory.h"

namespace eagerpipe {
namespace {

namespace fs = std::filesystem;

/// Gives segments of 8 KiB.
constexpr Spool::Settings kSettings{.limit_bytes = 64U << 10, .chunk_bytes = 4000};
constexpr size_t kMaxFragmentCount = 16;

/// Returns the fragments' bytes. Each has one packet.
std::vector<Bytes> write_fragments(FuzzedDataProvider& input, const fs::path& directory) {
  std::vector<Bytes> fragments(input.ConsumeIntegralInRange<size_t>(0, kMaxFragmentCount));
  Spool spool(directory, kSettings, std::nullopt);
  for (uint64_t index = 0; index < fragments.size(); ++index) {
    fragments[index].assign(input.ConsumeIntegralInRange(0, 3000), index);
    spool.append(
        {.start = {.index = index, .packet_count = index}, .end = {.index = index + 1, .packet_count = index + 1}}, {},
        fragments[index]);
  }
  return fragments;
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
  const TemporaryDirectory temporary_directory;
  const fs::path& directory = temporary_directory.get_path();
  const std::vector<Bytes> fragments = write_fragments(input, directory);
  const std::string progress = read_file(directory / "progress");
  damage_files(input, directory);
  const bool is_end_known = read_file(directory / "progress") == progress;
  Spool spool(directory, kSettings, std::nullopt);
  uint64_t min_index = 0;
  uint64_t packet_count = 0;
  while (const std::optional<InputChunk> fragment = spool.read_fragment()) {
    EAGERPIPE_CHECK(fragment->start.index >= min_index && fragment->end.index > fragment->start.index);
    EAGERPIPE_CHECK(fragment->is_gap || fragment->bytes == fragments.at(fragment->start.index));
    min_index = fragment->end.index;
    packet_count += fragment->is_gap ? fragment->dropped_packet_count : 1;
    spool.release(fragment->end);
  }
  EAGERPIPE_CHECK(!is_end_known || packet_count == fragments.size());
}

}  // namespace
}  // namespace eagerpipe

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  eagerpipe::run_input(input);
  return 0;
}
