#include <random>

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <zlib.h>

#include "tests/reassembly/reassembly_report.h"

namespace eagerpipe::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

std::string make_inner_packet() {
  return make_ipv4(kUdp, make_udp(40000, 9000, "inner"), {7, 8});
}
std::string make_inner_frame() {
  return make_frame(make_inner_packet());
}
std::string make_vlan_frame(uint16_t vlan_id) {
  return make_ethernet(0x8100) + encode16(vlan_id) + encode16(0x0800) + make_inner_packet();
}

std::string wrap_in_udp(uint16_t port, const std::string& payload) {
  return make_ipv4(kUdp, make_udp(50000, port, payload));
}
std::string wrap_in_vxlan(uint32_t vni, const std::string& frame) {
  return wrap_in_udp(4789, encode32(0x08000000) + encode32(vni << 8) + frame);
}
std::string wrap_in_gtpu(uint32_t teid, const std::string& packet) {
  return wrap_in_udp(2152, encode16(0x34ff) + encode16(8 + packet.size()) + encode32(teid) + encode32(0x85) +
                               encode32(0x01000100) + packet);
}
std::string wrap_in_erspan(uint16_t session_id, const std::string& frame) {
  return make_ipv4(47, encode32(0x100088be) + encode32(1) + encode32(0x10000000 + session_id) + encode32(0) + frame);
}

FlowIdentity expect_inner_flow(const std::string& frame, uint32_t link_type = 1) {
  const auto report = reassemble(PcapBuilder({.link_type = link_type}).add(frame).bytes);
  const ReportedFlow& flow = report.flows.at(0);
  EXPECT_EQ(flow.payloads[kToServer], "inner");
  EXPECT_EQ(flow.identity.client_address[flow.identity.ip_version == 4 ? 3 : 15], 7);
  EXPECT_EQ(flow.identity.server_port, 9000);
  EXPECT_EQ(flow.counters.directions[kToServer].byte_count, frame.size());
  return flow.identity;
}

TEST(Encapsulation, DecodesLinkLayers) {
  const std::string ip = make_inner_packet();
  const std::string pppoe = encode32(0x11000001) + encode16(2 + ip.size()) + encode16(0x21) + ip;
  const std::vector<std::tuple<const char*, uint32_t, std::string>> cases{
      {"Ethernet with padding", 1, make_inner_frame() + make_zeros(20)},
      {"Ethernet with FCS bits in the link type", 0x24000001, make_inner_frame() + "CRC!"},
      {"SNAP", 1, make_ethernet(8 + ip.size()) + encode32(0xaaaa0300) + encode32(0x0800) + ip},
      {"two MPLS labels", 1, make_ethernet(0x8847) + encode32(0x10040) + encode32(0x20140) + ip},
      {"MPLS pseudowire", 1, make_ethernet(0x8847) + encode32(0x20140) + encode32(0) + make_inner_frame()},
      {"PPPoE", 1, make_ethernet(0x8864) + pppoe},
      {"PPPoE with padding in the IPv4 length", 1,
       make_ethernet(0x8864) + pppoe.substr(0, 8) +
           make_ipv4(kUdp, encode16(40000) + encode16(9000) + encode32(0) + "inner" + make_zeros(6), {7, 8})},
      {"PPP", 9, encode32(0xff030021) + ip},
      {"SLL", 113, make_zeros(14) + encode16(0x0800) + ip},
      {"SLL2", 276, encode16(0x0800) + make_zeros(18) + ip},
      {"raw IP", 101, ip},
      {"legacy raw IP", 12, ip},
      {"null", 0, encode32(0x02000000) + ip},
      {"loop", 108, encode32(2) + ip},
  };
  for (const auto& [name, link_type, frame] : cases) {
    SCOPED_TRACE(name);
    expect_inner_flow(frame, link_type);
  }
}

TEST(Encapsulation, DecodesSwitchTags) {
  const std::string ip = encode16(0x0800) + make_inner_packet();
  const std::string frame = make_inner_frame();
  const std::vector<std::tuple<const char*, uint16_t, std::string>> cases{
      {"VN-Tag", 0x8926, encode32(0x21) + ip},
      {"802.1BR", 0x893f, make_zeros(6) + ip},
      {"Cisco timestamp", 0x8988, make_zeros(6) + ip},
      {"Cisco metadata", 0x8909, encode32(0x01010001) + encode16(5) + ip},
      {"Arista timestamp of 64 bits", 0xd28b, encode32(0x00010010) + make_zeros(8) + ip},
      {"Arista timestamp of 48 bits", 0xd28b, encode32(0x00010020) + make_zeros(6) + ip},
      {"HSR", 0x892f, make_zeros(4) + ip},
      {"802.1CB", 0xf1c1, make_zeros(4) + ip},
      {"QinQ", 0x9200, encode16(1) + ip},
      {"MACsec without encryption", 0x88e5, encode16(0x2000) + make_zeros(12) + ip + make_zeros(16)},
      {"FabricPath", 0x8903, encode16(0x60) + frame + "CRC!"},
      {"802.1ah", 0x88e7, encode32(1) + frame},
      {"TRILL with an option", 0x22f3, encode16(0x0041) + make_zeros(8) + frame},
      {"NSH", 0x894f, encode32(0x0fc60103) + make_zeros(20) + frame},
  };
  for (const auto& [name, type, contents] : cases) {
    SCOPED_TRACE(name);
    expect_inner_flow(make_ethernet(type) + contents);
  }
  const std::string isl = encode32(0x01000c00) + make_zeros(8) + encode16(frame.size() + 16) + encode32(0xaaaa0300) +
                          encode16(0x0c) + encode16(30 << 1) + make_zeros(4) + frame + "CRC!";
  EXPECT_THAT(expect_inner_flow(isl).vlan_ids, ElementsAre(30, 0));
}

TEST(Encapsulation, DecodesCaptureHeaders) {
  const auto encode_little = [](uint64_t value, size_t size) { return encode_integer(value, size, false); };
  const std::string ip = make_inner_packet();
  const std::string frame = make_inner_frame();
  const std::string llc = encode32(0xaaaa0300) + encode32(0x0800) + ip;
  const std::string qos_header = encode16(0x8801) + make_zeros(24);
  const std::vector<std::tuple<const char*, uint32_t, std::string>> cases{
      {"NFLOG", 239,
       encode32(0x02000000) + encode_little(0x000a0005, 4) + make_zeros(4) + encode_little(4 + ip.size(), 2) +
           encode_little(9, 2) + ip},
      {"big-endian NFLOG", 239,
       encode32(0x02000000) + encode32(0x00080001) + make_zeros(4) + encode16(4 + ip.size()) + encode16(9) + ip},
      {"pflog", 117, encode16(0x3d02) + make_zeros(62) + ip},
      {"enc", 109, encode_little(2, 4) + make_zeros(8) + ip},
      {"ipnet", 226, encode16(0x0102) + make_zeros(22) + ip},
      {"PPI", 192, encode_little(8 << 16, 4) + encode_little(1, 4) + frame},
      {"PKTAP", 258, encode_little(108, 4) + encode_little(1, 4) + encode_little(1, 4) + make_zeros(96) + frame},
      {"ERF with an extension", 197,
       make_zeros(8) + encode16(0x8204) + encode16(26 + frame.size()) + encode32(frame.size()) + encode8(4) +
           make_zeros(9) + frame},
      {"Juniper", 178, "MGC\x80" + encode16(3) + encode16(0x0301) + encode8(1) + frame},
      {"preamble", 274, std::string(7, '\x55') + "\xd5" + frame + "CRC!"},
      {"netANALYZER", 240, encode32(0x00040000) + frame},
      {"Marvell tag", 284, make_zeros(16) + encode16(0x0800) + ip},
      {"FDDI", 10, encode8(0x50) + make_zeros(12) + llc},
      {"bridged ATM", 100, encode32(0xaaaa0300) + encode32(0x80c20007) + make_zeros(2) + frame},
      {"Cisco framing as PPP", 50, encode32(0x0f000800) + ip},
      {"802.11", 105, qos_header + llc},
      {"radiotap with padding", 127,
       encode_little(17 << 16, 4) + encode_little(3, 4) + make_zeros(8) + encode8(0x20) + qos_header + make_zeros(2) +
           llc},
      {"AVS", 163, encode32(0x80211001) + encode32(64) + make_zeros(56) + qos_header + llc},
  };
  for (const auto& [name, link_type, bytes] : cases) {
    SCOPED_TRACE(name);
    expect_inner_flow(bytes, link_type);
  }
}

TEST(Encapsulation, ReportsQinqTags) {
  const std::string frame = make_ethernet(0x88a8) + encode32(0xe0058100) + encode32(0x00060800) + make_inner_packet();
  EXPECT_THAT(expect_inner_flow(frame).vlan_ids, ElementsAre(5, 6));
}

TEST(Encapsulation, DecodesTunnels) {
  using enum TunnelType;
  const std::string ip = make_inner_packet();
  const std::string frame = make_inner_frame();
  const std::vector<std::tuple<TunnelType, uint32_t, std::string>> cases{
      {kIpInIp, 0, make_ipv4(4, ip)},
      {kIpInIp, 0, make_ipv6(4, ip)},
      {kIpInIp, 0, make_ipv4(41, make_ipv6(kUdp, make_udp(40000, 9000, "inner"), {7, 8}))},
      {kGre, 0, make_ipv4(47, encode32(0x0800) + ip)},
      {kGre, 77, make_ipv4(47, encode32(0xb0006558) + encode32(0) + encode32(77) + encode32(1) + frame)},
      {kErspan, 0, make_ipv4(47, encode32(0x88be) + frame)},
      {kErspan, 9, wrap_in_erspan(9, make_vlan_frame(3))},
      {kErspan, 9,
       make_ipv4(47, encode32(0x22eb) + encode32(0x20000009) + encode32(0) + encode32(1) + make_zeros(8) + frame)},
      {kVxlan, 123, wrap_in_vxlan(123, frame)},
      {kVxlan, 4, wrap_in_udp(4790, encode32(0x0c000001) + encode32(4 << 8) + ip)},
      {kGeneve, 5, wrap_in_udp(6081, encode32(0x01006558) + encode32(5 << 8) + encode32(0) + frame)},
      {kGtpu, 42, wrap_in_gtpu(42, ip)},
      {kGre, 0, make_ipv4(47, encode32(0x883e) + encode32(0) + ip)},
      {kGre, 0, wrap_in_udp(4754, encode32(0x0800) + ip)},
      {kTzsp, 0, wrap_in_udp(37008, encode32(0x01000001) + encode32(0x000a0101) + encode8(1) + frame)},
      {kL2tp, 0x000b000c,
       wrap_in_udp(1701, encode16(0x4a02) + encode16(18 + ip.size()) + encode32(0x000b000c) + encode32(0) +
                             encode16(0) + encode32(0xff030021) + ip)},
      {kL2tp, 7, make_ipv4(115, encode32(7) + "cookie!!" + frame)},
      {kL2tp, 7, wrap_in_udp(1701, encode32(0x00030000) + encode32(7) + frame)},
      {kCapwap, 0, wrap_in_udp(5247, encode32(0x00100200) + encode32(0) + frame)},
      {kEtherIp, 0, make_ipv4(97, encode16(0x3000) + frame)},
      {kMpls, 0, make_ipv4(137, encode32(0x20140) + ip)},
      {kMpls, 0, wrap_in_udp(6635, encode32(0x20140) + ip)},
      {kLisp, 6, wrap_in_udp(4341, encode32(0x08000000) + encode32(6 << 8) + ip)},
      {kTeredo, 0, wrap_in_udp(3544, make_ipv6(kUdp, make_udp(40000, 9000, "inner"), {7, 8}))},
      {kGre, 5, make_ipv4(47, encode32(0x20016400) + encode16(frame.size()) + encode16(0x0500) + frame)},
      {kHpErm, 0, wrap_in_udp(7932, make_zeros(12) + frame)},
      {kJuniperMirror, 2, wrap_in_udp(30030, encode32(1) + encode32(2) + ip)},
      {kVxlan, 1, wrap_in_gtpu(42, wrap_in_erspan(9, make_frame(wrap_in_vxlan(1, frame))))},
      {kErspan, 9, wrap_in_vxlan(1, make_frame(make_ipv4(4, wrap_in_erspan(9, frame))))},
  };
  for (size_t index = 0; index < cases.size(); ++index) {
    SCOPED_TRACE(index);
    const auto& [tunnel_type, tunnel_id, packet] = cases[index];
    const FlowIdentity identity = expect_inner_flow(packet, 101);
    EXPECT_EQ(identity.tunnel_type, tunnel_type);
    EXPECT_EQ(identity.tunnel_id, tunnel_id);
  }
}

TEST(Encapsulation, SeparatesFlowsByVlanAndVniButNotByTeid) {
  PcapBuilder pcap;
  pcap.add(make_vlan_frame(1)).add(make_vlan_frame(2));
  pcap.add(make_frame(wrap_in_vxlan(1, make_inner_frame()))).add(make_frame(wrap_in_vxlan(2, make_inner_frame())));
  pcap.add(make_frame(wrap_in_gtpu(1, make_inner_packet()))).add(make_frame(wrap_in_gtpu(2, make_inner_packet())));
  EXPECT_EQ(reassemble(pcap.bytes).flows.size(), 5);
}

TEST(Encapsulation, KeepsOtherTrafficOnTunnelPortAsUdp) {
  const std::string payload(60, '\x08');
  const auto report = reassemble(PcapBuilder().add(make_frame(wrap_in_udp(4789, payload))).bytes);
  EXPECT_EQ(report.flows.at(0).payloads[kToServer], payload);
}

TEST(Encapsulation, KeepsQuicToAClientOnATunnelPortAsUdp) {
  std::mt19937 random(1);
  std::string payload(1200, 0);
  for (const uint16_t port : {3544, 4341, 4790, 6635, 7932, 30030}) {
    PcapBuilder pcap;
    for (int index = 0; index < 20'000; ++index) {
      std::generate_n(payload.begin(), 100, std::ref(random));
      payload[0] = static_cast<char>(0x40 | (payload[0] & 0x3f));
      pcap.add(make_frame(make_ipv4(kUdp, make_udp(443, port, payload))));
    }
    EXPECT_EQ(reassemble(pcap.bytes).flows.size(), 1) << port;
  }
}

TEST(Encapsulation, RequiresAFittingLengthInAnUnmarkedTunnel) {
  const auto get_tunnel_type = [](uint16_t source_port, uint16_t port, const std::string& payload) {
    const std::string frame = make_frame(make_ipv4(kUdp, make_udp(source_port, port, payload)));
    return reassemble(PcapBuilder().add(frame).bytes).flows.at(0).identity.tunnel_type;
  };
  using enum TunnelType;
  for (const std::string& packet : {make_inner_packet(), make_ipv6(kIcmpv6, encode32(0x80000000) + "echo")}) {
    const std::string payload = make_zeros(8) + packet;
    EXPECT_EQ(get_tunnel_type(443, 4341, payload), kLisp);
    EXPECT_EQ(get_tunnel_type(443, 4341, payload + make_zeros(1)), kNone);
    EXPECT_EQ(get_tunnel_type(50000, 4341, payload + make_zeros(32)), kLisp);
    EXPECT_EQ(get_tunnel_type(50000, 4341, payload + make_zeros(33)), kNone);
    EXPECT_EQ(get_tunnel_type(50000, 4341, payload.substr(0, payload.size() - 1)), kNone);
  }
  EXPECT_EQ(get_tunnel_type(443, 7932, make_zeros(12) + make_inner_frame() + make_zeros(100)), kHpErm);
}

TEST(Encapsulation, DecodesAnOffloadedPacketInAnUnmarkedTunnel) {
  const std::string datagram = make_udp(40000, 9, std::string(100, 'x'));
  for (const std::string& packet : {make_ipv4(kUdp, datagram).replace(2, 2, make_zeros(2)),
                                    make_ipv6(kUdp, datagram).replace(4, 2, make_zeros(2))}) {
    const auto report = reassemble(PcapBuilder().add(make_frame(wrap_in_udp(4341, make_zeros(8) + packet))).bytes);
    EXPECT_EQ(report.flows.at(0).identity.tunnel_type, TunnelType::kLisp);
  }
}

/// 20,000 messages of a tunnel with an MTU of 1,280.
size_t count_wireguard_flows(uint16_t port, uint32_t first_counter) {
  std::mt19937 random(1);
  std::string ciphertext(1296, 0);
  PcapBuilder pcap;
  for (uint32_t counter = first_counter; counter < first_counter + 20'000; ++counter) {
    std::generate_n(ciphertext.begin(), 100, std::ref(random));
    // The type, the receiver's index and the 64-bit counter are little-endian.
    std::string payload = encode32(0x04000000) + encode32(0x78563512) + encode32(__builtin_bswap32(counter));
    payload.append(make_zeros(4)).append(ciphertext);
    pcap.add(make_frame(make_ipv4(kUdp, make_udp(51820, port, payload))));
  }
  return reassemble(pcap.bytes).flows.size();
}

TEST(Encapsulation, KeepsWireGuardOnATunnelPortAsUdp) {
  for (const uint16_t port : {4341, 6635, 30030}) {
    EXPECT_EQ(count_wireguard_flows(port, 0), 1) << port;
  }
}

TEST(KnownIssue, WireGuardCounterThatFitsTheDatagramStaysInItsFlow) {
  const size_t flow_count = count_wireguard_flows(4341, 5 << 16);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(flow_count, 1), "flow_count");
}

TEST(Encapsulation, KeepsL2tpWithAWrongLengthAsUdp) {
  const std::string payload = encode16(0x4002) + encode16(30'000) + encode32(7) + encode8(0x21) + make_inner_packet();
  const auto report = reassemble(PcapBuilder().add(make_frame(wrap_in_udp(1701, payload))).bytes);
  EXPECT_EQ(report.flows.at(0).payloads[kToServer], payload);
}

TEST(Encapsulation, DecodesAnUnmarkedTunnelThatTheSnapshotLengthCuts) {
  const std::string frame = make_frame(wrap_in_udp(4341, make_zeros(8) + make_inner_packet()));
  const auto report = reassemble(PcapBuilder().add(frame, frame.size() - 2).bytes);
  EXPECT_EQ(report.flows.at(0).identity.tunnel_type, TunnelType::kLisp);
}

TEST(Encapsulation, StopsAtNestingLimit) {
  std::string packet = make_inner_packet();
  for (int depth = 0; depth < 2000; ++depth) {
    packet = make_ipv4(4, packet);
  }
  EXPECT_EQ(reassemble(PcapBuilder().add(make_frame(packet)).bytes).flows.at(0).identity.protocol, 4);
}

TEST(Encapsulation, DecodesTunnelsWithFixedBitsOnAnyPortButThatOfDns) {
  const std::string ip = make_inner_packet();
  for (const auto& [type, payload] : std::vector<std::pair<TunnelType, std::string>>{
           {TunnelType::kVxlan, encode32(0x08000000) + encode32(800 << 8) + make_inner_frame()},
           {TunnelType::kVxlan, encode32(0x88001234) + encode32(800 << 8) + make_vlan_frame(5)},
           {TunnelType::kVxlan, encode32(0x0c000001) + encode32(800 << 8) + ip},
           {TunnelType::kGeneve, encode32(0x01006558) + encode32(800 << 8) + encode32(0x01080100) + make_inner_frame()},
           {TunnelType::kGeneve, encode32(0x00000800) + encode32(800 << 8) + ip},
           {TunnelType::kGtpu, encode16(0x30ff) + encode16(ip.size()) + encode32(800) + ip}}) {
    const FlowIdentity flow = expect_inner_flow(make_frame(wrap_in_udp(10800, payload)));
    EXPECT_EQ(flow.tunnel_type, type);
    EXPECT_EQ(flow.tunnel_id, 800);
    const auto get_server_port = [](const std::string& packet) {
      return reassemble(PcapBuilder().add(make_frame(packet)).bytes).flows.at(0).identity.server_port;
    };
    EXPECT_EQ(get_server_port(wrap_in_udp(53, payload)), 53);
    EXPECT_EQ(get_server_port(wrap_in_udp(10800, payload.substr(0, 8) + std::string(60, 'x'))), 10800);
  }
}

// A packet broker has cut each frame, and appended a new frame check sequence.
TEST(Encapsulation, FrameCheckSequenceOfASlicedFrameIsNoPayload) {
  const std::string sliced = make_udp_frame("inner" + make_zeros(100)).substr(0, 47);
  const auto get_payload = [](const std::string& capture) {
    return reassemble(capture).flows.back().payloads[kToServer];
  };
  const std::string checksum = encode_integer(crc32_z(0, to_bytes(sliced).data(), sliced.size()), 4, false);
  EXPECT_EQ(get_payload(PcapBuilder().add(sliced + checksum).bytes), "inner");
  EXPECT_EQ(get_payload(PcapBuilder().add(sliced + "more").bytes), "innermore");

  PcapBuilder pcap({.link_type = 0x24000001});
  EXPECT_EQ(get_payload(pcap.add(sliced + "CRC!").add(sliced + "CRC!", 49).add(sliced + "CRC!", 45).bytes),
            "innerinnerinn");
  EXPECT_EQ(get_payload(pcap.advance(100).add(sliced + "CRC!").add(sliced + "CRC!").bytes), "innerinner")
      << "held packets";

  PcapngBuilder pcapng;
  const auto encode = [&](uint64_t value, size_t size) { return pcapng.encode(value, size); };
  pcapng.add_section().add_interface(1);
  for (const uint8_t fcs_length : {4, 32}) {
    pcapng.add_block(1, encode(1, 8) + encode(13, 2) + encode(1, 2) + encode8(fcs_length));
  }
  pcapng.add_packet(1, 1, sliced + "CRC!").add_packet(2, 1, sliced + "CRC!");
  pcapng.add_block(6, encode(0, 8) + encode(1, 4) + encode(51, 4) + encode(51, 4) + sliced + "CRC!" + make_zeros(1) +
                          encode(2, 2) + encode(4, 2) + encode(4 << 5, 4));
  EXPECT_EQ(get_payload(pcapng.bytes), "innerinnerinner");
}

TEST(Encapsulation, SkipsIpv6ExtensionHeaders) {
  const std::string hop_by_hop = encode8(43) + make_zeros(7);
  const std::string routing = encode16(0x3301) + make_zeros(14);
  const std::string authentication = encode16(0x2c01) + make_zeros(10);
  const std::string atomic_fragment = encode8(kUdp) + make_zeros(7);
  expect_inner_flow(
      make_ipv6(0, hop_by_hop + routing + authentication + atomic_fragment + make_udp(40000, 9000, "inner"), {7, 8}),
      101);
}

TEST(Encapsulation, CountsPacketsThatItCannotDecode) {
  PcapBuilder pcap;
  pcap.add(make_ethernet(0x0806) + make_zeros(28)).add(make_inner_frame(), 36).add(make_frame(std::string(40, '\x41')));
  pcap.bytes += PcapBuilder({.link_type = 147}).add("private").bytes + PcapBuilder().add(make_inner_frame()).bytes;
  const auto report = reassemble(pcap.bytes);
  EXPECT_THAT(report.anomaly_counts,
              ElementsAre(Pair("decoder.invalid_header", 1), Pair("decoder.not_ip", 1),
                          Pair("decoder.truncated_header", 1), Pair("decoder.unsupported_link_type", 1)));
  EXPECT_EQ(report.flows.size(), 1);
}

TEST(Fragments, ReassemblesReorderedAndDuplicatedFragmentsOfTunnel) {
  const std::string datagram = wrap_in_vxlan(1, make_inner_frame()).substr(20);
  const std::string last = make_frame(make_ipv4(kUdp, datagram.substr(24), {}, 3));
  const auto report = reassemble(
      PcapBuilder().add(last).add(last).add(make_frame(make_ipv4(kUdp, datagram.substr(0, 24), {}, 0x2000))).bytes);
  EXPECT_EQ(report.flows.at(0).payloads[kToServer], "inner");
  EXPECT_EQ(report.flows.at(0).counters.directions[kToServer].packet_count, 3);
  EXPECT_EQ(report.flows.at(0).counters.first_offset, 24);
  EXPECT_THAT(report.anomaly_counts, IsEmpty());
}

TEST(Fragments, KeepsFirstBytesOfConflictingIpv6Fragments) {
  const auto make_fragment = [](uint16_t field, const std::string& data) {
    return make_ipv6(44, encode16(kUdp << 8) + encode16(field) + encode32(9) + data);
  };
  PcapBuilder pcap({.link_type = 101});
  pcap.add(make_fragment(1, make_udp(40000, 9000, "original-end").substr(0, 16))).add(make_fragment(8, "REPLACED-end"));
  const auto report = reassemble(pcap.bytes);
  EXPECT_EQ(report.flows.at(0).payloads[kToServer], "original-end");
  EXPECT_THAT(report.anomaly_counts, ElementsAre(Pair("defrag.conflicting_overlap", 1)));
}

TEST(Fragments, DoesNotJoinFragmentsAcrossTimeout) {
  const std::string datagram = make_udp(40000, 9000, "12345678");
  PcapBuilder pcap;
  pcap.add(make_frame(make_ipv4(kUdp, datagram.substr(0, 8), {}, 0x2000)));
  const auto report = reassemble(pcap.advance(31).add(make_frame(make_ipv4(kUdp, datagram.substr(8), {}, 1))).bytes);
  EXPECT_THAT(report.flows, IsEmpty());
  EXPECT_THAT(report.anomaly_counts, ElementsAre(Pair("defrag.incomplete", 2)));
}

TEST(Encapsulation, DecodesAPseudowireWithAnyDestinationAddress) {
  for (uint32_t first_byte = 0; first_byte < 256; ++first_byte) {
    for (const std::string& control_word : {std::string(), encode32(7), encode32(0x00330007)}) {
      for (std::string frame : {make_inner_frame(), make_vlan_frame(5)}) {
        SCOPED_TRACE(first_byte);
        frame.replace(0, 6, encode16(first_byte << 8) + encode32(0x5e000101)).insert(0, control_word);
        expect_inner_flow(make_ethernet(0x8847) + encode32(0x20140) + frame);
      }
    }
  }
}

TEST(Encapsulation, DecodesCapwapWithSwappedFrameControl) {
  for (const uint16_t frame_control : {0x0108, 0x0208, 0x0908}) {
    expect_inner_flow(
        make_frame(wrap_in_udp(5247, encode32(0x00100300) + encode32(0) + encode16(frame_control) + make_zeros(22) +
                                         encode32(0xaaaa0300) + encode32(0x0800) + make_inner_packet())));
  }
}

TEST(Encapsulation, DecodesTeredoWithAuthenticationHeader) {
  const std::string packet = make_ipv6(kUdp, make_udp(40000, 9000, "inner"), {7, 8});
  const std::string authentication = encode32(0x00010203) + "idKEYnonce678" + encode8(0);
  expect_inner_flow(make_frame(wrap_in_udp(3544, authentication + packet)));
  expect_inner_flow(make_frame(wrap_in_udp(3544, authentication + make_zeros(8) + packet)));
}

TEST(Encapsulation, DecodesCiscoFramingInThePppLinkTypes) {
  expect_inner_flow(encode32(0x0f000800) + make_inner_packet(), 9);
  expect_inner_flow(encode8(1) + encode32(0x0f000800) + make_inner_packet(), 204);
}

}  // namespace
}  // namespace eagerpipe::testing
