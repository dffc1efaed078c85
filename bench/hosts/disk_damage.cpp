#include "bench/hosts/disk_damage.h"

#include <fstream>

namespace eagerpipe::bench {

namespace fs = std::filesystem;

void copy_live_directory(const fs::path& source, const fs::path& destination) {
  fs::create_directories(destination);
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(source)) {
    std::error_code error;
    const fs::path copy = destination / entry.path().lexically_relative(source);
    if (entry.is_directory(error)) {
      fs::create_directory(copy);
    } else if (!fs::copy_file(entry.path(), copy, error) && fs::exists(entry.path())) {
      throw fs::filesystem_error("cannot copy", entry.path(), error);
    }
  }
}

void corrupt_files(const fs::path& directory, Random random) {
  constexpr size_t kBlockBytes = 64U << 10;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(directory)) {
    if (!entry.is_regular_file()) {
      continue;
    }
    const size_t file_bytes = entry.file_size();
    std::fstream file(entry.path(), std::ios::in | std::ios::out | std::ios::binary);
    file.exceptions(std::ios::failbit | std::ios::badbit);
    for (size_t offset = 0; offset < file_bytes; offset += kBlockBytes) {
      const size_t position = offset + random.draw_index(std::min(kBlockBytes, file_bytes - offset));
      const int byte = file.seekg(position).get();
      file.seekp(position).put(static_cast<char>(~byte));
    }
  }
}

}  // namespace eagerpipe::bench
