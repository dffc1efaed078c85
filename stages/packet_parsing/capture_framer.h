#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <string>

#include "eagerpipe/bytes.h"
#include "stages/packet_parsing/byte_order.h"

namespace eagerpipe {

/// Limits one pcap packet or pcapng block. Wireshark's largest packet for a network link type is 256 KiB.
inline constexpr uint32_t kMaxCaptureRecordBytes = 16U << 20;

/// kPcapModified has 8 more bytes in each record header; some routers write it.
enum class CaptureFormat : uint8_t { kUnknown, kPcapng, kPcapMicroseconds, kPcapNanoseconds, kPcapModified };

enum PcapngBlockType : uint32_t {
  kInterfaceBlock = 1,
  kObsoletePacketBlock = 2,
  kSimplePacketBlock = 3,
  kStatisticsBlock = 5,
  kPacketBlock = 6,
  kSectionBlock = 0x0a0d0d0a
};

/// Finds the record boundaries of pcap and pcapng files, which may be concatenated in any order.
class CaptureFramer {
 public:
  /// No record is shorter, and outside a pcap file this many bytes determine a record's size.
  static constexpr size_t kPrefixBytes = 12;
  /// The same within a pcap file. Each `header` parameter points to so many bytes.
  static constexpr size_t kHeaderBytes = 16;
  static constexpr uint32_t kPcapFileHeaderBytes = 24;
  /// Twice the largest snapshot length of the common writers.
  static constexpr uint32_t kMaxPlausibleBytes = 512U << 10;

  enum class Kind : uint8_t { kInvalid, kPcapHeader, kPcapPacket, kPcapngSection, kPcapngBlock };

  struct Record {
    Kind kind = Kind::kInvalid;
    uint32_t size = 0;
  };

  size_t get_prefix_bytes() const { return is_pcap() ? kHeaderBytes : kPrefixBytes; }

  /// Describes the record that starts with the get_prefix_bytes() at `prefix`.
  Record measure(const uint8_t* prefix) const {
    if (is_pcap() && !may_be_file_header(prefix)) [[likely]] {
      return measure_pcap_packet(prefix);
    }
    return measure_other(prefix);
  }

  /// Moves past the record that measure() described.
  void advance(Record record, const uint8_t* prefix) {
    if (record.kind == Kind::kPcapHeader || record.kind == Kind::kPcapngSection) [[unlikely]] {
      *this = parse_file_header(prefix);
    }
  }

  /// Explains why measure() returned kInvalid.
  std::string describe_invalid_record(const uint8_t* prefix) const;

  /// Reads 4 bytes.
  static bool has_magic_number(const uint8_t* prefix);

  static bool is_file_header(const uint8_t* header) {
    return may_be_file_header(header) && CaptureFramer().measure_other(header).kind != Kind::kInvalid;
  }

  /// False for a pcapng block whose leading and trailing lengths differ. `bytes` has all of `record`.
  static bool has_matching_lengths(Record record, const uint8_t* bytes) {
    return record.kind < Kind::kPcapngSection || std::memcmp(bytes + 4, bytes + record.size - 4, 4) == 0;
  }

  /// Whether `header` starts an ordinary packet or block of the current file. Valid records need not be plausible.
  [[gnu::always_inline]] bool is_plausible(const uint8_t* header) const {
    if (!is_pcap()) {
      return format_ == CaptureFormat::kPcapng && is_plausible_block(header);
    }
    const auto wire_bytes = load<uint32_t>(header + 12);
    return load<uint32_t>(header + 4) < get_ticks_per_second() && load<uint32_t>(header + 8) - 1 < wire_bytes &&
           wire_bytes <= kMaxPlausibleBytes;
  }

  /// Whether `header` looks like a pcap packet's from its fifth byte on: a second's fraction and two equal lengths.
  /// As a record, it then ends with the next packet's seconds.
  bool is_shifted(const uint8_t* header) const {
    return load<uint32_t>(header) < get_ticks_per_second() && std::memcmp(header + 4, header + 8, 4) == 0 &&
           !is_plausible(header);
  }

  /// Whether the pcap packet at `header` is within an hour of `seconds`.
  bool has_time_near(const uint8_t* header, uint32_t seconds) const {
    return load<uint32_t>(header) - seconds + 3600 <= 2 * 3600;
  }

  /// Like has_time_near, but a timestamp as small as a record's other fields proves nothing.
  bool has_recognizable_time(const uint8_t* header, uint32_t seconds) const {
    return has_time_near(header, seconds) && seconds > get_ticks_per_second();
  }

  /// Whether `header` is what usually follows a packet with the timestamp `seconds`, which pcapng ignores.
  bool is_likely_successor(const uint8_t* header, uint32_t seconds) const {
    return (is_pcap() ? has_time_near(header, seconds) : load<uint32_t>(header) == kPacketBlock) &&
           is_plausible(header);
  }

  /// Whether `header` is unlikely to occur outside a capture: a file header, or a pcap packet near `seconds`.
  bool is_recognizable(const uint8_t* header, uint32_t seconds) const {
    return (is_pcap() && has_recognizable_time(header, seconds) && is_plausible(header)) || is_file_header(header);
  }

  /// Returns false only if is_recognizable is false at each of the 16 positions from `bytes`. It tests two bytes of
  /// each timestamp and magic number, and reads 19 bytes.
  bool may_have_recognizable_header(const uint8_t* bytes, uint32_t seconds) const {
    using Vector [[gnu::vector_size(16)]] = uint8_t;
    const auto load_vector = [&](size_t index) { return load_native<Vector>(bytes + index); };
    const auto match_high_half = [&](uint32_t value) {
      return (load_vector(is_big_endian_ ? 0 : 3) == static_cast<uint8_t>(value >> 24)) &
             (load_vector(is_big_endian_ ? 1 : 2) == static_cast<uint8_t>(value >> 16));
    };
    const auto words = std::bit_cast<std::array<uint64_t, 2>>(
        match_high_half(seconds - 3600) | match_high_half(seconds + 3600) |
        ((load_vector(0) == 0xa1) & (load_vector(1) == 0xb2)) | ((load_vector(3) == 0xa1) & (load_vector(2) == 0xb2)) |
        ((load_vector(0) == 0x0a) & (load_vector(1) == 0x0d)));
    return (words[0] | words[1]) != 0;
  }

  int64_t get_pcap_time_ns(const uint8_t* header) const {
    const int64_t tick_ns = format_ == CaptureFormat::kPcapNanoseconds ? 1 : 1000;
    return load<uint32_t>(header) * int64_t{1'000'000'000} + load<uint32_t>(header + 4) * tick_ns;
  }

  bool is_pcap() const { return format_ >= CaptureFormat::kPcapMicroseconds; }
  CaptureFormat get_format() const { return format_; }
  uint32_t get_pcap_record_header_bytes() const { return format_ == CaptureFormat::kPcapModified ? 24 : 16; }

  /// Loads an integer in the current file's byte order.
  template <class Integer>
  Integer load(const uint8_t* bytes) const {
    return is_big_endian_ ? load_big_endian<Integer>(bytes) : load_native<Integer>(bytes);
  }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(format_, is_big_endian_);
  }

 private:
  /// Some writers count a link-layer header only in the captured length.
  static constexpr uint64_t kMaxExcessBytes = 256;

  uint32_t get_ticks_per_second() const {
    return format_ == CaptureFormat::kPcapNanoseconds ? 1'000'000'000 : 1'000'000;
  }
  bool is_plausible_block(const uint8_t* header) const;

  /// Every magic number starts with one of these byte pairs.
  static bool may_be_file_header(const uint8_t* prefix) {
    const auto first = load_native<uint16_t>(prefix);
    return first == 0xb2a1 || first == 0xc3d4 || first == 0x3c4d || first == 0xcd34 || first == 0x0d0a;
  }

  Record measure_pcap_packet(const uint8_t* prefix) const {
    const auto captured_bytes = load<uint32_t>(prefix + 8);
    const auto wire_bytes = load<uint32_t>(prefix + 12);
    if (captured_bytes > kMaxCaptureRecordBytes || (wire_bytes > 0 && captured_bytes > wire_bytes + kMaxExcessBytes) ||
        (captured_bytes == 0 && load_native<uint32_t>(prefix) == 0)) {
      return {};
    }
    return {Kind::kPcapPacket, get_pcap_record_header_bytes() + captured_bytes};
  }

  Record measure_other(const uint8_t* prefix) const;

  /// The format is kUnknown if `prefix` starts no file.
  static CaptureFramer parse_file_header(const uint8_t* prefix);

  CaptureFormat format_ = CaptureFormat::kUnknown;
  bool is_big_endian_ = false;
};

}  // namespace eagerpipe
