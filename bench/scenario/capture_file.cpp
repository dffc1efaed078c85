#include "bench/scenario/capture_file.h"

#include <algorithm>
#include <fstream>
#include <optional>

#include <fmt/core.h>

#include "base/error.h"
#include "stages/packet_parsing/capture_framer.h"

namespace eagerpipe::bench {
namespace {

CaptureFile read_capture_file(const std::filesystem::path& path) {
  std::ifstream stream(path, std::ios::binary);
  CaptureFile file{.name = path.filename(), .bytes = Bytes(std::istreambuf_iterator(stream), {})};
  CaptureFramer framer;
  std::optional<double> first_timestamp_s;
  double time_s = 0;
  size_t offset = 0;
  while (offset + framer.get_prefix_bytes() <= file.bytes.size()) {
    const uint8_t* prefix = &file.bytes[offset];
    const CaptureFramer::Record record = framer.measure(prefix);
    if (record.kind == CaptureFramer::Kind::kInvalid) {
      throw Error(ExitCode::kUsage,
                  fmt::format("{}: offset {}: {}", path.string(), offset, framer.describe_invalid_record(prefix)));
    }
    if (record.kind == CaptureFramer::Kind::kPcapPacket) {
      const double unit_s = framer.get_format() == CaptureFormat::kPcapNanoseconds ? 1e-9 : 1e-6;
      const double timestamp_s = framer.load<uint32_t>(prefix) + unit_s * framer.load<uint32_t>(prefix + 4);
      first_timestamp_s = first_timestamp_s.value_or(timestamp_s);
      time_s = std::max(time_s, timestamp_s - *first_timestamp_s);
    }
    framer.advance(record, prefix);
    offset += record.size;
    file.records.push_back({time_s, offset});
  }
  if (file.records.empty()) {
    throw Error(ExitCode::kUsage, fmt::format("{} is empty or cannot be read", path.string()));
  }
  // A truncated last record is sent as it is.
  file.records.back().end_offset = file.bytes.size();
  return file;
}

}  // namespace

std::vector<CaptureFile> read_capture_files(const std::filesystem::path& directory) {
  std::vector<CaptureFile> files;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    if (entry.path().extension() == ".pcap") {
      files.push_back(read_capture_file(entry.path()));
    }
  }
  if (files.empty()) {
    throw Error(ExitCode::kUsage, fmt::format("rate_distribution.directory {}: {}", directory.string(),
                                              error ? error.message() : "no *.pcap file"));
  }
  std::ranges::sort(files, {}, &CaptureFile::name);
  return files;
}

}  // namespace eagerpipe::bench
