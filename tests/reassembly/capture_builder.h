// Builds packets and capture files for tests. A std::string holds the bytes, so that `+` concatenates headers.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>

#include "eagerpipe/records.h"

namespace eagerpipe::testing {

inline constexpr int64_t kStartSeconds = 1'700'000'000;

inline std::string encode_integer(uint64_t value, size_t size, bool is_big_endian = true) {
  std::string bytes(reinterpret_cast<const char*>(&value), size);
  if (is_big_endian) {
    std::reverse(bytes.begin(), bytes.end());
  }
  return bytes;
}

inline std::string encode8(uint64_t value) {
  return encode_integer(value, 1);
}
inline std::string encode16(uint64_t value) {
  return encode_integer(value, 2);
}
inline std::string encode32(uint64_t value) {
  return encode_integer(value, 4);
}
inline std::string make_zeros(size_t size) {
  return std::string(size, '\0');
}

/// Host n has the addresses 10.0.0.0 + n and 2001:db8::n.
struct Hosts {
  uint32_t source = 1;
  uint32_t destination = 2;
};

inline std::string make_ethernet(uint16_t type) {
  return std::string(12, '\x02') + encode16(type);
}

inline std::string make_ipv4(uint8_t protocol, const std::string& payload, Hosts hosts = {},
                             uint16_t fragment_field = 0, uint16_t id = 1) {
  const size_t length = 20 + payload.size();
  return encode16(0x4500) + encode16(length > UINT16_MAX ? 0 : length) + encode16(id) + encode16(fragment_field) +
         encode8(64) + encode8(protocol) + encode16(0) + encode32(0x0a000000 + hosts.source) +
         encode32(0x0a000000 + hosts.destination) + payload;
}

inline std::string make_ipv6(uint8_t next_header, const std::string& payload, Hosts hosts = {}) {
  const std::string prefix = encode32(0x20010db8) + make_zeros(8);
  return encode32(0x60000000) + encode16(payload.size() > UINT16_MAX ? 0 : payload.size()) + encode8(next_header) +
         encode8(64) + prefix + encode32(hosts.source) + prefix + encode32(hosts.destination) + payload;
}

inline std::string make_udp(uint16_t source_port, uint16_t destination_port, const std::string& payload) {
  return encode16(source_port) + encode16(destination_port) + encode16(8 + payload.size()) + encode16(0) + payload;
}

inline std::string make_tcp(uint16_t source_port, uint16_t destination_port, uint8_t flags, uint32_t sequence_number,
                            uint32_t acknowledgment_number, const std::string& payload) {
  return encode16(source_port) + encode16(destination_port) + encode32(sequence_number) +
         encode32(acknowledgment_number) + encode8(0x50) + encode8(flags) + encode16(65535) + encode32(0) + payload;
}

inline std::string make_frame(const std::string& ipv4_packet) {
  return make_ethernet(0x0800) + ipv4_packet;
}

/// A segment between client 10.0.0.1:40000 and server 10.0.0.2:80.
inline std::string make_tcp_frame(Direction direction, uint8_t flags, uint32_t sequence_number,
                                  const std::string& payload = "", uint32_t acknowledgment_number = 0) {
  const bool is_client = direction == kToServer;
  return make_frame(make_ipv4(
      kTcp,
      make_tcp(is_client ? 40000 : 80, is_client ? 80 : 40000, flags, sequence_number, acknowledgment_number, payload),
      is_client ? Hosts{1, 2} : Hosts{2, 1}));
}

inline std::string make_udp_frame(const std::string& payload, uint16_t source_port = 40000) {
  return make_frame(make_ipv4(kUdp, make_udp(source_port, 9000, payload)));
}

/// Fills in the TCP or UDP checksum of an Ethernet frame with an IPv4 header.
inline std::string add_checksum(std::string frame) {
  const uint8_t protocol = frame[23];
  const std::string covered = encode16(protocol) + encode16(frame.size() - 34) + frame.substr(26) + '\0';
  uint32_t sum = 0;
  for (size_t index = 0; index + 1 < covered.size(); index += 2) {
    sum += static_cast<uint8_t>(covered[index]) << 8 | static_cast<uint8_t>(covered[index + 1]);
  }
  return frame.replace(protocol == kTcp ? 50 : 40, 2, encode16(0xffff - sum % 0xffff));
}

struct PcapFormat {
  uint32_t link_type = 1;
  bool is_big_endian = false;
  uint32_t magic = 0xa1b2c3d4;
};

class PcapBuilder {
 public:
  explicit PcapBuilder(PcapFormat format = {}) : format_(format) {
    bytes = encode(format.magic) + encode_integer(2, 2, format.is_big_endian) +
            encode_integer(4, 2, format.is_big_endian) + make_zeros(8) + encode(262144) + encode(format.link_type);
  }

  PcapBuilder& add(const std::string& frame, size_t snapshot_length = SIZE_MAX) {
    const std::string captured = frame.substr(0, snapshot_length);
    bytes += encode(seconds) + encode(fraction) + encode(captured.size()) + encode(frame.size()) +
             make_zeros(format_.magic == 0xa1b2cd34 ? 8 : 0) + captured;
    return *this;
  }

  PcapBuilder& advance(int64_t interval_s) {
    seconds += interval_s;
    return *this;
  }

  std::string bytes;
  int64_t seconds = kStartSeconds;
  uint32_t fraction = 0;

 private:
  std::string encode(uint64_t value) const { return encode_integer(value, 4, format_.is_big_endian); }

  PcapFormat format_;
};

class PcapngBuilder {
 public:
  PcapngBuilder& add_section(bool is_big_endian = false) {
    is_big_endian_ = is_big_endian;
    return add_block(0x0a0d0d0a, encode(0x1a2b3c4d, 4) + encode(1, 2) + encode(0, 2) + encode(UINT64_MAX, 8));
  }

  PcapngBuilder& add_interface(uint16_t link_type, uint8_t time_resolution = 6, int64_t time_offset_s = 0,
                               uint32_t snapshot_length = 0) {
    return add_block(1, encode(link_type, 2) + make_zeros(2) + encode(snapshot_length, 4) + encode(9, 2) +
                            encode(1, 2) + encode8(time_resolution) + make_zeros(3) + encode(14, 2) + encode(8, 2) +
                            encode(time_offset_s, 8) + make_zeros(4));
  }

  PcapngBuilder& add_packet(uint32_t interface_index, uint64_t ticks, const std::string& frame) {
    return add_block(6, encode(interface_index, 4) + encode(ticks >> 32, 4) + encode(ticks, 4) +
                            encode(frame.size(), 4) + encode(frame.size(), 4) + frame);
  }

  PcapngBuilder& add_block(uint32_t type, std::string body) {
    body.resize((body.size() + 3) / 4 * 4);
    bytes += encode(type, 4) + encode(12 + body.size(), 4) + body + encode(12 + body.size(), 4);
    return *this;
  }

  std::string encode(uint64_t value, size_t size) const { return encode_integer(value, size, is_big_endian_); }

  std::string bytes;

 private:
  bool is_big_endian_ = false;
};

}  // namespace eagerpipe::testing
