#include "tap/spool_segment.h"

#include <array>
#include <cerrno>
#include <cinttypes>
#include <cstdio>
#include <cstring>

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/uio.h>

#include "base/files.h"
#include "base/hash.h"
#include "tap/content_reader.h"

namespace eagerpipe {
namespace {

constexpr size_t kSearchBytes = 64U << 10;

static_assert(sizeof(FragmentHeader) == 112 && std::has_unique_object_representations_v<FragmentHeader>);

uint32_t compute_header_crc(const FragmentHeader& header) {
  return compute_crc32c({reinterpret_cast<const uint8_t*>(&header), offsetof(FragmentHeader, crc)});
}

}  // namespace

std::string SpoolSegment::get_file_name() const {
  return fmt::format("{}-{:016x}.spool", first_index, magic);
}

std::optional<SpoolSegment> SpoolSegment::parse_file_name(const std::string& name) {
  SpoolSegment segment;
  const bool is_parsed = std::sscanf(name.c_str(), "%" SCNu64 "-%" SCNx64, &segment.first_index, &segment.magic) == 2;
  return is_parsed && segment.get_file_name() == name ? std::optional(segment) : std::nullopt;
}

bool write_fragment(const FileDescriptor& file, uint64_t offset, FragmentHeader& header, ByteView preamble,
                    ByteView bytes) {
  header.data_crc = compute_crc32c(bytes, compute_crc32c(preamble));
  header.crc = compute_header_crc(header);
  const std::array<iovec, 3> parts{{{&header, sizeof header},
                                    {const_cast<uint8_t*>(preamble.data()), preamble.size()},
                                    {const_cast<uint8_t*>(bytes.data()), bytes.size()}}};
  errno = ENOSPC;  // A short write sets none.
  return ::pwritev(file.get(), parts.data(), parts.size(), offset) == static_cast<ssize_t>(header.get_fragment_bytes());
}

SegmentReader::SegmentReader(const std::filesystem::path& directory, const SpoolSegment& segment)
    : path_(directory / segment.get_file_name()),
      file_(::open(path_.c_str(), O_RDONLY | O_CLOEXEC)),
      segment_(segment) {
  check_file_operation(file_.is_valid() || errno == ENOENT, "open", path_);
}

size_t SegmentReader::check_read(ssize_t result) const {
  if (result < 0 && file_.is_valid()) {
    throw FileReadError(
        fmt::format("cannot read {}: {}; run send again, or delete that file to count its "
                    "packets as dropped",
                    path_.string(), std::strerror(errno)));
  }
  return std::max<ssize_t>(result, 0);
}

std::optional<FragmentHeader> SegmentReader::find_header(uint64_t min_index, uint64_t size) {
  for (FragmentHeader header; offset_ + sizeof header <= size;) {
    if (check_read(::pread(file_.get(), &header, sizeof header, offset_)) != sizeof header ||
        header.magic != segment_.magic || header.crc != compute_header_crc(header)) {
      find_magic(size);
    } else if (header.start.index < min_index) {
      skip_fragment(header);
    } else {
      return header;
    }
  }
  return std::nullopt;
}

void SegmentReader::find_magic(uint64_t size) {
  const std::string_view magic(reinterpret_cast<const char*>(&segment_.magic), sizeof segment_.magic);
  std::string window(kSearchBytes + magic.size(), 0);
  for (++offset_; offset_ < size; offset_ += kSearchBytes) {
    const size_t read_bytes = check_read(::pread(file_.get(), window.data(), window.size(), offset_));
    if (const size_t index = std::string_view(window.data(), read_bytes).find(magic); index != std::string_view::npos) {
      offset_ += index;
      return;
    }
  }
  offset_ = size;
}

bool SegmentReader::read_data(const FragmentHeader& header, Bytes& preamble, Bytes& bytes) {
  const size_t prior_size = bytes.size();
  preamble.resize(header.preamble_bytes);
  bytes.resize(prior_size + header.data_bytes);
  const MutableByteView data = MutableByteView(bytes).subspan(prior_size);
  const std::array<iovec, 2> parts{{{preamble.data(), preamble.size()}, {data.data(), data.size()}}};
  if (check_read(::preadv(file_.get(), parts.data(), parts.size(), offset_ + sizeof header)) ==
          preamble.size() + data.size() &&
      compute_crc32c(data, compute_crc32c(preamble)) == header.data_crc) {
    return true;
  }
  bytes.resize(prior_size);
  skip_fragment(header);
  return false;
}

}  // namespace eagerpipe
