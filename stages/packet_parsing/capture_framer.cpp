#include "stages/packet_parsing/capture_framer.h"

#include <fmt/format.h>

namespace eagerpipe {
namespace {

constexpr uint32_t kByteOrderMagic = 0x1a2b3c4d;
constexpr uint32_t kMinSectionBlockBytes = 28;

CaptureFormat get_pcap_format(uint32_t magic) {
  switch (magic) {
    case 0xa1b2c3d4:
      return CaptureFormat::kPcapMicroseconds;
    case 0xa1b23c4d:
      return CaptureFormat::kPcapNanoseconds;
    case 0xa1b2cd34:
      return CaptureFormat::kPcapModified;
    default:
      return CaptureFormat::kUnknown;
  }
}

CaptureFramer::Record check_block_size(CaptureFramer::Kind kind, uint32_t size, uint32_t min_size) {
  if (size < min_size || size > kMaxCaptureRecordBytes || size % 4 != 0) {
    return {};
  }
  return {kind, size};
}

}  // namespace

CaptureFramer CaptureFramer::parse_file_header(const uint8_t* prefix) {
  CaptureFramer file;
  for (const bool is_big_endian : {false, true}) {
    file.is_big_endian_ = is_big_endian;
    const auto magic = file.load<uint32_t>(prefix);
    if (magic == kSectionBlock && file.load<uint32_t>(prefix + 8) == kByteOrderMagic) {
      file.format_ = CaptureFormat::kPcapng;
    } else if (file.load<uint16_t>(prefix + 4) == 2) {
      file.format_ = get_pcap_format(magic);
    }
    if (file.format_ != CaptureFormat::kUnknown) {
      break;
    }
  }
  return file;
}

CaptureFramer::Record CaptureFramer::measure_other(const uint8_t* prefix) const {
  if (may_be_file_header(prefix)) {
    const CaptureFramer file = parse_file_header(prefix);
    if (file.format_ == CaptureFormat::kPcapng) {
      return check_block_size(Kind::kPcapngSection, file.load<uint32_t>(prefix + 4), kMinSectionBlockBytes);
    }
    // A packet's timestamp can equal a magic number and version. Its lengths are then where a header has the time zone
    // and the number of significant digits, which is far below the size of an IP header.
    if (file.is_pcap() && (!is_pcap() || !is_plausible(prefix) || load<uint32_t>(prefix + 12) < 20)) {
      return {Kind::kPcapHeader, kPcapFileHeaderBytes};
    }
  }
  if (format_ == CaptureFormat::kPcapng) {
    return check_block_size(Kind::kPcapngBlock, load<uint32_t>(prefix + 4), kPrefixBytes);
  }
  return is_pcap() ? measure_pcap_packet(prefix) : Record{};
}

bool CaptureFramer::has_magic_number(const uint8_t* prefix) {
  return load_native<uint32_t>(prefix) == kSectionBlock ||
         get_pcap_format(load_native<uint32_t>(prefix)) != CaptureFormat::kUnknown ||
         get_pcap_format(load_big_endian<uint32_t>(prefix)) != CaptureFormat::kUnknown;
}

bool CaptureFramer::is_plausible_block(const uint8_t* header) const {
  const auto size = load<uint32_t>(header + 4);
  return load<uint32_t>(header) - 1 < kPacketBlock && size >= kPrefixBytes && size <= kMaxPlausibleBytes &&
         size % 4 == 0;
}

std::string CaptureFramer::describe_invalid_record(const uint8_t* prefix) const {
  if (is_pcap()) {
    const auto captured_bytes = load<uint32_t>(prefix + 8);
    if (captured_bytes == 0) {
      return "corrupt pcap record: its timestamp and captured length are 0";
    }
    const bool is_above_limit = captured_bytes > kMaxCaptureRecordBytes;
    return fmt::format("corrupt pcap record: its captured length {} exceeds {} of {} bytes", captured_bytes,
                       is_above_limit ? "the limit" : "its original length",
                       is_above_limit ? kMaxCaptureRecordBytes : load<uint32_t>(prefix + 12));
  }
  if (format_ == CaptureFormat::kPcapng || parse_file_header(prefix).format_ == CaptureFormat::kPcapng) {
    return fmt::format("corrupt pcapng block: its length is too short, not a multiple of 4, or above {} bytes",
                       kMaxCaptureRecordBytes);
  }
  return fmt::format("not a pcap or pcapng capture: it starts with the bytes {:02x}",
                     fmt::join(prefix, prefix + 8, " "));
}

}  // namespace eagerpipe
