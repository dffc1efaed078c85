#include "stages/packet_parsing/capture_parser.h"

#include <algorithm>

#include "eagerpipe/serialization.h"

namespace eagerpipe {
namespace {

__extension__ using Int128 = __int128;

enum OptionCode : uint16_t {
  kEndOfOptions = 0,
  kPacketFlagsOption = 2,
  kPacketDropsOption = 4,
  kInterfaceDropsOption = 5,
  kSystemDropsOption = 7,
  kTimeResolutionOption = 9,
  kFcsLengthOption = 13,
  kTimeOffsetOption = 14,
  /// A code for local use: an interface's packet_block_drop_count and reported_drop_count.
  kDropCountersOption = 0xe9d0
};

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
    // If bit 26 of the link type is set, its highest four bits count the frame check sequence's 16-bit words.
    const auto link_field = framer_.load<uint32_t>(bytes + 20);
    interfaces_ = {Interface{.link_type = static_cast<uint16_t>(link_field),
                             .fcs_bytes = static_cast<uint8_t>((link_field >> 26 & 1) * (link_field >> 28) * 2)}};
    return Outcome::kMetadata;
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
    case kStatisticsBlock:
      parse_statistics_block(body);
      return Outcome::kMetadata;
    default:
      return Outcome::kMetadata;
  }
}

template <class Handler>
bool CaptureParser::read_options(ByteView options, Handler handle_option) const {
  while (!options.empty() && framer_.load<uint16_t>(options.data()) != kEndOfOptions) {
    const size_t size = framer_.load<uint16_t>(&options[2]);
    if (4 + round_up_to_word(size) > options.size()) {
      return false;
    }
    handle_option(framer_.load<uint16_t>(options.data()), options.subspan(4, size));
    options = options.subspan(4 + round_up_to_word(size));
  }
  return true;
}

CaptureParser::Outcome CaptureParser::parse_interface_block(ByteView body) {
  if (interfaces_.size() >= kMaxInterfaceCount) {
    framer_ = {};
    interfaces_.clear();
    return Outcome::kTooManyInterfaces;
  }
  // Even a corrupt description takes its index, so that later interfaces keep theirs.
  Interface& interface = interfaces_.emplace_back(Interface{.link_type = UINT16_MAX});
  if (body.size() < 8) {
    return Outcome::kCorruptContents;
  }
  interface.link_type = framer_.load<uint16_t>(body.data());
  interface.snapshot_length = framer_.load<uint32_t>(&body[4]);
  const bool is_valid = read_options(body.subspan(8), [&](uint16_t code, ByteView value) {
    if (code == kTimeResolutionOption && value.size() == 1) {
      interface.time_resolution = value[0];
    } else if (code == kFcsLengthOption && value.size() == 1) {
      // The specification counts bits, but its example, and some writers, count bytes.
      interface.fcs_bytes = value[0] < 8 ? value[0] : value[0] / 8;
    } else if (code == kTimeOffsetOption && value.size() == 8) {
      interface.time_offset_s = static_cast<int64_t>(framer_.load<uint64_t>(value.data()));
    }
  });
  return is_valid ? Outcome::kMetadata : Outcome::kCorruptContents;
}

uint64_t CaptureParser::parse_drop_count(ByteView value) const {
  // Writers store -1 for an unknown count.
  return value.size() == 8 ? std::max<int64_t>(static_cast<int64_t>(framer_.load<uint64_t>(value.data())), 0) : 0;
}

void CaptureParser::report_drop_total(Interface& interface, uint64_t total) {
  if (total > interface.reported_drop_count) {
    dropped_packet_count_ += total - std::exchange(interface.reported_drop_count, total);
  }
}

void CaptureParser::parse_statistics_block(ByteView body) {
  constexpr size_t kFixedBytes = 12;
  if (body.size() >= kFixedBytes && framer_.load<uint32_t>(body.data()) < interfaces_.size()) {
    Interface& interface = interfaces_[framer_.load<uint32_t>(body.data())];
    uint64_t drop_count = 0;
    read_options(body.subspan(kFixedBytes), [&](uint16_t code, ByteView value) {
      if (code == kInterfaceDropsOption || code == kSystemDropsOption) {
        drop_count += parse_drop_count(value);
      } else if (code == kDropCountersOption && value.size() == 16) {
        interface.packet_block_drop_count = framer_.load<uint64_t>(value.data());
        interface.reported_drop_count = framer_.load<uint64_t>(&value[8]);
      }
    });
    report_drop_total(interface, drop_count);
  }
}

Bytes CaptureParser::encode_drop_counters() const {
  constexpr uint32_t kBlockBytes = 48;
  Bytes blocks;
  // Loading a native value converts it to the section's byte order.
  const auto append_fields = [&](auto... values) {
    ByteWriter{blocks}(framer_.load<decltype(values)>(encode(values).data())...);
  };
  for (uint32_t index = 0; index < interfaces_.size(); ++index) {
    if (const Interface& interface = interfaces_[index]; interface.reported_drop_count > 0) {
      append_fields(uint32_t{kStatisticsBlock}, kBlockBytes, index, uint64_t{0}, uint16_t{kDropCountersOption},
                    uint16_t{16}, interface.packet_block_drop_count, interface.reported_drop_count,
                    uint32_t{kEndOfOptions}, kBlockBytes);
    }
  }
  return blocks;
}

CaptureParser::Outcome CaptureParser::parse_packet_block(ByteView body, bool is_obsolete_type, CapturedPacket& packet) {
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
  Interface& interface = interfaces_[index];
  packet.link_type = interface.link_type;
  packet.time_ns = interface.convert_to_ns(ticks);
  packet.fcs_bytes = interface.fcs_bytes;
  if (is_obsolete_type) {
    const auto drop_count = framer_.load<uint16_t>(&body[2]);
    interface.packet_block_drop_count += drop_count == UINT16_MAX ? 0 : drop_count;
  }
  read_options(body.subspan(kFixedBytes + round_up_to_word(packet.bytes.size())), [&](uint16_t code, ByteView value) {
    if (code == kPacketDropsOption && !is_obsolete_type) {
      interface.packet_block_drop_count += parse_drop_count(value);
    } else if (code == kPacketFlagsOption && value.size() == 4) {
      const uint8_t fcs_bytes = framer_.load<uint32_t>(value.data()) >> 5 & 0x0f;
      packet.fcs_bytes = fcs_bytes > 0 ? fcs_bytes : interface.fcs_bytes;
    }
  });
  report_drop_total(interface, interface.packet_block_drop_count);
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
  packet.fcs_bytes = interface.fcs_bytes;
  return Outcome::kPacket;
}

}  // namespace eagerpipe
