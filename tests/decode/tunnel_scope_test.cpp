#include <gtest/gtest.h>

#include "tests/decode/capture_script.h"

namespace eagerpipe::testing {
namespace {

/// The alerts for SYNs to 200 ports, each in the IP packet `encapsulate_packet(packet, port)`.
template <class Encapsulator>
size_t count_scan_alerts(Encapsulator&& encapsulate_packet) {
  PcapBuilder pcap;
  for (uint16_t port = 1; port <= 200; ++port) {
    pcap.add(make_frame(encapsulate_packet(make_ipv4(kTcp, make_tcp(40000, port, kSyn, 1, 0, "")), port)));
  }
  return select_events(analyze_capture(pcap.bytes), "alert").size();
}

TEST(Tunnels, KeepNoHostsApartByNvgreEntropyOrTeid) {
  EXPECT_EQ(count_scan_alerts([](const std::string& packet, uint32_t port) {
              return make_ipv4(47, encode32(0x20006558) + encode32(0x500000 + port) + make_frame(packet));
            }),
            1U);
  EXPECT_EQ(count_scan_alerts([](const std::string& packet, uint32_t port) {
              return make_ipv4(
                  kUdp, make_udp(2152, 2152, encode16(0x30ff) + encode16(packet.size()) + encode32(port) + packet));
            }),
            1U);
}

TEST(Tunnels, KeepHostsApartByAnOrdinaryGreKey) {
  EXPECT_EQ(count_scan_alerts([](const std::string& packet, uint32_t port) {
              return make_ipv4(47, encode32(0x20000800) + encode32(0x500000 + port % 2) + packet);
            }),
            2U);
}

}  // namespace
}  // namespace eagerpipe::testing
