#include <gmock/gmock.h>

#include "tests/reassembly/reassembly_report.h"

namespace eagerpipe::testing {
namespace {

using ::testing::ElementsAre;

std::string add_vlan(std::string frame, uint16_t vlan_id) {
  return vlan_id == 0 ? frame : frame.insert(12, encode16(0x8100) + encode16(vlan_id));
}

std::string wrap_in_gre(const std::string& frame, uint32_t key) {
  return make_frame(make_ipv4(47, encode32(0x20006558) + encode32(key) + frame, {8, 9}));
}

/// A handshake, and then `name` in each direction.
std::vector<std::string> make_connection(const std::string& name, uint32_t sequence_number,
                                         std::array<uint16_t, 2> vlan_ids = {}) {
  const uint32_t server_number = 3 * sequence_number;
  return {add_vlan(make_tcp_frame(kToServer, kSyn, sequence_number), vlan_ids[0]),
          add_vlan(make_tcp_frame(kToClient, kSyn | kAck, server_number, "", sequence_number + 1), vlan_ids[1]),
          add_vlan(make_tcp_frame(kToServer, kAck, sequence_number + 1, name, server_number + 1), vlan_ids[0]),
          add_vlan(make_tcp_frame(kToClient, kAck, server_number + 1, name, sequence_number + 1 + name.size()),
                   vlan_ids[1])};
}

/// Interleaves the connections' frames, and returns the two payloads of each flow.
std::vector<std::string> list_payloads(const std::vector<std::vector<std::string>>& connections) {
  PcapBuilder pcap;
  for (size_t index = 0; index < connections[0].size(); ++index) {
    for (const auto& frames : connections) {
      pcap.add(frames[index]);
    }
  }
  std::vector<std::string> payloads;
  for (const ReportedFlow& flow : reassemble(pcap.bytes).flows) {
    payloads.push_back(flow.payloads[kToServer] + flow.payloads[kToClient]);
  }
  return payloads;
}

TEST(FlowTable, JoinsDirectionsWithDifferentVlans) {
  std::vector<std::string> frames = make_connection("a", 1000, {10, 0});
  EXPECT_THAT(list_payloads({frames}), ElementsAre("aa"));
  std::swap(frames[0], frames[1]);
  EXPECT_THAT(list_payloads({frames}), ElementsAre("aa"));
  EXPECT_THAT(list_payloads({{frames[2], frames[3]}}), ElementsAre("aa"));
  const std::string reply = make_frame(make_ipv4(kUdp, make_udp(9000, 40000, "b"), {2, 1}));
  EXPECT_THAT(list_payloads({{add_vlan(make_udp_frame("a"), 10), add_vlan(reply, 20)}}), ElementsAre("ab"));
}

TEST(FlowTable, KeepsConnectionsWithEqualEndpointsApart) {
  using Vlans = std::array<uint16_t, 2>;
  for (const auto& [first, second] : std::initializer_list<std::pair<Vlans, Vlans>>{
           {{10, 10}, {11, 11}}, {{10, 20}, {11, 21}}, {{10, 0}, {11, 0}}, {{10, 11}, {11, 10}}, {{10, 0}, {0, 0}}}) {
    EXPECT_THAT(list_payloads({make_connection("a", 1000, first), make_connection("b", 2000, second)}),
                ElementsAre("aa", "bb"))
        << first[1] << ' ' << second[1];
  }
  EXPECT_THAT(list_payloads({make_connection("a", 1000, {10, 10}), make_connection("b", 1000, {11, 11})}),
              ElementsAre("aa", "bb"));
}

TEST(FlowTable, JoinsNoReplyWithOtherSequenceNumbers) {
  EXPECT_THAT(list_payloads({{make_connection("a", 1000, {10, 10})[2], make_connection("b", 1U << 28, {11, 11})[3]}}),
              ElementsAre("a", "b"));
}

TEST(FlowTable, IgnoresNvgreEntropyButNotTheLowBitsOfAnOrdinaryKey) {
  std::vector<std::string> frames = make_connection("a", 1000);
  std::vector<std::string> first = frames;
  std::vector<std::string> second = make_connection("b", 1000);
  for (uint32_t index = 0; index < frames.size(); ++index) {
    frames[index] = wrap_in_gre(frames[index], 0x00138800 + index);
    first[index] = wrap_in_gre(first[index], 1);
    second[index] = wrap_in_gre(second[index], 2);
  }
  EXPECT_THAT(list_payloads({frames}), ElementsAre("aa"));
  EXPECT_THAT(list_payloads({first, second}), ElementsAre("aa", "bb"));
}

TEST(FlowTable, SeparatesMoreVlansThanAGroupHolds) {
  std::vector<std::vector<std::string>> connections;
  std::vector<std::string> expected;
  for (uint16_t vlan_id = 1; vlan_id < 40; ++vlan_id) {
    const std::string name = std::to_string(vlan_id);
    connections.push_back(make_connection(name, 1000, {vlan_id, vlan_id}));
    expected.push_back(name + name);
  }
  EXPECT_EQ(list_payloads(connections), expected);
}

TEST(FlowTable, JoinsTheDirectionsOfMoreConnectionsThanAGroupHolds) {
  for (const bool has_tagged_replies : {false, true}) {
    std::vector<std::vector<std::string>> connections;
    std::vector<std::string> expected;
    for (uint16_t vlan_id = 1; vlan_id < 200; ++vlan_id) {
      const std::string name = std::to_string(vlan_id);
      const uint16_t reply_vlan_id = has_tagged_replies ? 1000 + vlan_id : 0;
      connections.push_back(make_connection(name, (vlan_id - 100) * 1'234'567U - 2, {vlan_id, reply_vlan_id}));
      expected.push_back(name + name);
    }
    EXPECT_EQ(list_payloads(connections), expected);
  }
}

TEST(FlowTable, TakesOtherBytesWithTheSameNumbersForAnotherNetworksConnection) {
  std::vector<std::string> frames = make_connection("one", 1000, {10, 10});
  frames.back() = make_connection("two", 1000, {11, 11})[2];
  EXPECT_THAT(list_payloads({frames}), ElementsAre("one", "two"));
}

TEST(FlowTable, JoinsDatagramsAndFragmentsOfAnyVlanOnlyWithoutNetworkIds) {
  const std::string datagram = make_udp(40000, 9000, "fragmented");
  PcapBuilder pcap;
  pcap.add(add_vlan(make_udp_frame("a"), 10)).add(add_vlan(make_udp_frame("b"), 11));
  EXPECT_EQ(reassemble(pcap.bytes).flows.size(), 2);
  pcap.add(add_vlan(make_frame(make_ipv4(kUdp, datagram.substr(0, 8), {}, 0x2000)), 10));
  pcap.add(add_vlan(make_frame(make_ipv4(kUdp, datagram.substr(8), {}, 1)), 11));
  EXPECT_EQ(reassemble(pcap.bytes, R"({"use_network_ids": false})").flows.at(0).payloads[kToServer], "abfragmented");
}

}  // namespace
}  // namespace eagerpipe::testing
