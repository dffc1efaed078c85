#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "eagerpipe/bytes.h"
#include "stages/packet_parsing/capture_framer.h"

namespace eagerpipe {

/// Timestamps are clamped to [0, kMaxTimeNs], the year 2116, so that sums of them cannot overflow.
inline constexpr int64_t kMaxTimeNs = int64_t{1} << 62;

struct CapturedPacket {
  static constexpr int64_t kNoTime = -1;

  ByteView bytes;
  /// No less than bytes.size().
  uint32_t wire_bytes = 0;
  uint16_t link_type = 0;
  int64_t time_ns = kNoTime;
  /// The size of the frame check sequence that the file declares as the end of `wire_bytes`.
  uint8_t fcs_bytes = 0;
};

/// Interprets whole pcap records and pcapng blocks, and keeps the current file's interfaces.
class CaptureParser {
 public:
  enum class Outcome : uint8_t {
    kPacket,
    kMetadata,
    kUnknownInterface,
    /// The block's contents are corrupt, but the next block's position is known.
    kCorruptContents,
    /// The rest of the file cannot be read.
    kTooManyInterfaces,
  };

  static constexpr size_t kMaxInterfaceCount = 65'536;

  const CaptureFramer& get_framer() const { return framer_; }

  /// `record` is get_framer().measure(bytes), and all its bytes are present. Sets `packet` if it returns kPacket.
  Outcome parse(CaptureFramer::Record record, const uint8_t* bytes, CapturedPacket& packet) {
    if (record.kind == CaptureFramer::Kind::kPcapPacket && !interfaces_.empty()) [[likely]] {
      parse_pcap_packet({bytes, record.size}, packet);
      return Outcome::kPacket;
    }
    return parse_other(record, bytes, packet);
  }

  CapturedPacket parse_pcap_packet(ByteView record) const {
    CapturedPacket packet;
    parse_pcap_packet(record, packet);
    return packet;
  }

  /// The packets that pcapng blocks have declared as dropped since the last call.
  uint64_t take_dropped_packet_count() { return std::exchange(dropped_packet_count_, 0); }

  /// Statistics blocks that, after the section's header and interfaces, give another parser this one's drop counters.
  Bytes encode_drop_counters() const;

  size_t get_state_bytes() const { return interfaces_.size() * sizeof(Interface); }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(framer_, interfaces_);
  }

  /// What take_dropped_packet_count needs beyond serialize, which has the encoding of version 1 snapshots.
  template <class Archive>
  void save_drop_counters(Archive& archive) const {
    for (const Interface& interface : interfaces_) {
      archive(interface.packet_block_drop_count, interface.reported_drop_count);
    }
  }

  template <class Archive>
  void load_drop_counters(Archive& archive) {
    for (Interface& interface : interfaces_) {
      archive(interface.packet_block_drop_count, interface.reported_drop_count);
    }
  }

  /// What version 5 snapshots have added.
  template <class Archive>
  void save_fcs_sizes(Archive& archive) const {
    std::ranges::for_each(interfaces_, [&](const Interface& interface) { archive(interface.fcs_bytes); });
  }

  template <class Archive>
  void load_fcs_sizes(Archive& archive) {
    std::ranges::for_each(interfaces_, [&](Interface& interface) { archive(interface.fcs_bytes); });
  }

 private:
  struct Interface {
    int64_t time_offset_s = 0;
    uint32_t snapshot_length = 0;
    uint16_t link_type = 0;
    /// pcapng's if_tsresol: a tick is 10^-n seconds, or 2^-n if the high bit is set.
    uint8_t time_resolution = 6;
    uint8_t fcs_bytes = 0;
    /// Packet blocks count drops since the previous packet, and statistics blocks count the same drops since the
    /// capture's start. The higher total is reported.
    uint64_t packet_block_drop_count = 0;
    uint64_t reported_drop_count = 0;

    int64_t convert_to_ns(uint64_t ticks) const;

    template <class Archive>
    void serialize(Archive& archive) {
      archive(time_offset_s, snapshot_length, link_type, time_resolution);
    }
  };

  /// Sets each field in place, because copying a whole CapturedPacket would stall on those narrower stores.
  [[gnu::always_inline]] void parse_pcap_packet(ByteView record, CapturedPacket& packet) const {
    const size_t header_bytes = framer_.get_pcap_record_header_bytes();
    packet.bytes = {record.data() + header_bytes, record.size() - header_bytes};
    packet.wire_bytes = std::max<uint32_t>(framer_.load<uint32_t>(&record[12]), record.size() - header_bytes);
    packet.link_type = interfaces_.empty() ? uint16_t{UINT16_MAX} : interfaces_[0].link_type;
    packet.time_ns = framer_.get_pcap_time_ns(record.data());
    packet.fcs_bytes = interfaces_.empty() ? uint8_t{0} : interfaces_[0].fcs_bytes;
  }

  Outcome parse_other(CaptureFramer::Record record, const uint8_t* bytes, CapturedPacket& packet);
  Outcome parse_interface_block(ByteView body);
  Outcome parse_packet_block(ByteView body, bool is_obsolete_type, CapturedPacket& packet);
  void parse_statistics_block(ByteView body);
  Outcome parse_simple_packet_block(ByteView body, CapturedPacket& packet) const;

  /// Calls `handle_option(code, value)` for each option. Returns false if one exceeds `options`.
  template <class Handler>
  bool read_options(ByteView options, Handler handle_option) const;
  /// Returns 0 for an unknown count, or if `value` is no 64-bit counter.
  uint64_t parse_drop_count(ByteView value) const;
  void report_drop_total(Interface& interface, uint64_t total);

  uint64_t dropped_packet_count_ = 0;
  CaptureFramer framer_;
  std::vector<Interface> interfaces_;
};

}  // namespace eagerpipe
