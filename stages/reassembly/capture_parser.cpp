#include "stages/reassembly/capture_parser.h"

#include <algorithm>

namespace eagerpipe {
namespace {

__extension__ using Int128 = __int128;

enum BlockType : uint32_t { kInterfaceBlock = 1, kObsoletePacketBlock = 2, kSimplePacketBlock = 3, kPacketBlock = 6 };
enum OptionCode : uint16_t { kEndOfOptions = 0, kTimeResolutionOption = 9, kTimeOffsetOption = 14 };

}  // namespace

int64_t CaptureParser::Interface::convert_to_ns(uint64_t ticks) const {
  constexpr int64_t kSecondNs = 1'000'000'000;
  Int128 time_ns = ticks;
  if ((time_resolution & 0x80) != 0) {
    time_ns = (time_ns * kSecondNs) >> (time_resolution & 0x7f);
  } else {
    for (int exponent = time_resolution; exponent < 9; ++exponent) {
      time_ns *= 10;
    }
    for (int exponent = time_resolution; exponent > 9; --exponent) {
      time_ns /= 10;
    }
  }
  return static_cast<int64_t>(std::clamp<Int128>(time_ns + Int128{time_offset_s} * kSecondNs, 0, kMaxTimeNs));
}

CaptureParser::Outcome CaptureParser::parse_other(CaptureFramer::Record record, const uint8_t* bytes,
                                                  CapturedPacket& packet) {
  using Kind = CaptureFramer::Kind;
  framer_.advance(record, bytes);
  if (record.kind == Kind::kPcapPacket) {
    return Outcome::kUnknownInterface;
  }
  if (record.kind == Kind::kPcapHeader) {
    // The upper bits of the link type describe the frame check sequence, which IP lengths exclude anyway.
    interfaces_ = {Interface{.link_type = static_cast<uint16_t>(framer_.load<uint32_t>(bytes + 20))}};
    return Outcome::kMetadata;
  }
  if (framer_.load<uint32_t>(bytes + record.size - 4) != record.size) {
    return Outcome::kLengthMismatch;
  }
  if (record.kind == Kind::kPcapngSection) {
    interfaces_.clear();
    return Outcome::kMetadata;
  }
  const ByteView body(bytes + 8, record.size - 12);
  switch (const auto type = framer_.load<uint32_t>(bytes)) {
    case kInterfaceBlock:
      return parse_interface_block(body);
    case kPacketBlock:
    case kObsoletePacketBlock:
      return parse_packet_block(body, type == kObsoletePacketBlock, packet);
    case kSimplePacketBlock:
      return parse_simple_packet_block(body, packet);
    default:
      return Outcome::kMetadata;
  }
}

CaptureParser::Outcome CaptureParser::parse_interface_block(ByteView body) {
  if (interfaces_.size() >= kMaxInterfaceCount) {
    return Outcome::kTooManyInterfaces;
  }
  // Even a corrupt description takes its index, so that later interfaces keep theirs.
  Interface& interface = interfaces_.emplace_back(Interface{.link_type = UINT16_MAX});
  if (body.size() < 8) {
    return Outcome::kCorruptContents;
  }
  interface.link_type = framer_.load<uint16_t>(body.data());
  interface.snapshot_length = framer_.load<uint32_t>(&body[4]);
  for (ByteView options = body.subspan(8); !options.empty();) {
    const auto code = framer_.load<uint16_t>(options.data());
    const size_t size = framer_.load<uint16_t>(&options[2]);
    const size_t option_bytes = 4 + (size + 3) / 4 * 4;
    if (code == kEndOfOptions) {
      break;
    }
    if (option_bytes > options.size()) {
      return Outcome::kCorruptContents;
    }
    if (code == kTimeResolutionOption && size == 1) {
      interface.time_resolution = options[4];
    } else if (code == kTimeOffsetOption && size == 8) {
      interface.time_offset_s = static_cast<int64_t>(framer_.load<uint64_t>(&options[4]));
    }
    options = options.subspan(option_bytes);
  }
  return Outcome::kMetadata;
}

CaptureParser::Outcome CaptureParser::parse_packet_block(ByteView body, bool is_obsolete_type,
                                                         CapturedPacket& packet) const {
  constexpr size_t kFixedBytes = 20;
  if (body.size() < kFixedBytes || framer_.load<uint32_t>(&body[12]) > body.size() - kFixedBytes) {
    return Outcome::kCorruptContents;
  }
  const uint32_t index = is_obsolete_type ? framer_.load<uint16_t>(body.data()) : framer_.load<uint32_t>(body.data());
  if (index >= interfaces_.size()) {
    return Outcome::kUnknownInterface;
  }
  const uint64_t ticks = uint64_t{framer_.load<uint32_t>(&body[4])} << 32 | framer_.load<uint32_t>(&body[8]);
  packet.bytes = body.subspan(kFixedBytes, framer_.load<uint32_t>(&body[12]));
  packet.wire_bytes = std::max<uint32_t>(framer_.load<uint32_t>(&body[16]), packet.bytes.size());
  packet.link_type = interfaces_[index].link_type;
  packet.time_ns = interfaces_[index].convert_to_ns(ticks);
  return Outcome::kPacket;
}

CaptureParser::Outcome CaptureParser::parse_simple_packet_block(ByteView body, CapturedPacket& packet) const {
  if (body.size() < 4) {
    return Outcome::kCorruptContents;
  }
  if (interfaces_.empty()) {
    return Outcome::kUnknownInterface;
  }
  const Interface& interface = interfaces_[0];
  const size_t snapshot_length = interface.snapshot_length == 0 ? SIZE_MAX : interface.snapshot_length;
  packet.wire_bytes = framer_.load<uint32_t>(body.data());
  packet.bytes = body.subspan(4, std::min({size_t{packet.wire_bytes}, snapshot_length, body.size() - 4}));
  packet.link_type = interface.link_type;
  packet.time_ns = CapturedPacket::kNoTime;
  return Outcome::kPacket;
}

}  // namespace eagerpipe
