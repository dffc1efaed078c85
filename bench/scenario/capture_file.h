#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "eagerpipe/bytes.h"

namespace eagerpipe::bench {

struct CaptureFile {
  struct Record {
    /// Since the first packet; never decreases.
    double time_s = 0;
    uint64_t end_offset = 0;
  };

  std::string name;
  Bytes bytes;
  /// Not empty; they cover all bytes.
  std::vector<Record> records;
};

/// Reads each `*.pcap` in `directory`, in order of name. Throws Error (kUsage) if there is none or one is not a
/// capture.
std::vector<CaptureFile> read_capture_files(const std::filesystem::path& directory);

}  // namespace eagerpipe::bench
