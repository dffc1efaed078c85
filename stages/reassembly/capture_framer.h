#pragma once

#include <cstdint>
#include <string>

#include "eagerpipe/bytes.h"
#include "stages/reassembly/byte_order.h"

namespace eagerpipe {

/// Limits one pcap packet or pcapng block. Wireshark's largest packet for a network link type is 256 KiB.
inline constexpr uint32_t kMaxCaptureRecordBytes = 16U << 20;

/// kPcapModified has 8 more bytes in each record header; some routers write it.
enum class CaptureFormat : uint8_t { kUnknown, kPcapng, kPcapMicroseconds, kPcapNanoseconds, kPcapModified };

/// Finds the record boundaries of pcap and pcapng files, which may be concatenated in any order.
class CaptureFramer {
 public:
  /// No record is shorter, and this many bytes determine a record's size.
  static constexpr size_t kPrefixBytes = 12;

  enum class Kind : uint8_t { kInvalid, kPcapHeader, kPcapPacket, kPcapngSection, kPcapngBlock };

  struct Record {
    Kind kind = Kind::kInvalid;
    uint32_t size = 0;
  };

  /// Describes the record that starts with the kPrefixBytes at `prefix`.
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
  bool is_pcap() const { return format_ >= CaptureFormat::kPcapMicroseconds; }

  /// Every magic number starts with one of these byte pairs.
  static bool may_be_file_header(const uint8_t* prefix) {
    const auto first = load_native<uint16_t>(prefix);
    return first == 0xb2a1 || first == 0xc3d4 || first == 0x3c4d || first == 0xcd34 || first == 0x0d0a;
  }

  Record measure_pcap_packet(const uint8_t* prefix) const {
    const auto captured_bytes = load<uint32_t>(prefix + 8);
    if (captured_bytes > kMaxCaptureRecordBytes) {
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
