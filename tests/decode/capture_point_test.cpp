// Captures that mirrors, firewalls and multipath links have duplicated or retagged, and connections that idle.
#include <random>

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "stages/packet_parsing/byte_order.h"
#include "tests/decode/capture_script.h"
#include "tests/decode/http_messages.h"

namespace eagerpipe::testing {
namespace {

using namespace std::string_literals;
using namespace nlohmann::literals;

constexpr size_t kIdentificationOffset = 18;
constexpr size_t kSourceHostOffset = 29;
constexpr size_t kSequenceOffset = 38;

bool is_from_client(const TimedFrame& frame) {
  return frame.bytes[kSourceHostOffset] == 1;
}

Frames sort_by_time(Frames frames) {
  std::ranges::stable_sort(frames, {}, &TimedFrame::time_us);
  return frames;
}

Frames join_frames(Frames first, const Frames& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

Frames delay_frames(Frames frames, int64_t delay_us) {
  std::ranges::for_each(frames, [&](TimedFrame& frame) { frame.time_us += delay_us; });
  return frames;
}

/// The requests /0 to /2 get the statuses 200 to 202.
Frames make_http_frames(uint32_t first_sequence = 1000) {
  FlowScript flow(kTcp, 80, 40000, first_sequence);
  for (int index = 0; index < 3; ++index) {
    flow.send(kToServer, make_request("GET /" + std::to_string(index)));
    flow.send(kToClient, "", kAck);
    flow.send(kToClient, make_response(200 + index));
    flow.send(kToServer, "", kAck);
  }
  return flow.close();
}

uint64_t sum_gap_bytes(const Events& events) {
  uint64_t sum = 0;
  for (const nlohmann::json& payload : collect_values(events, "flow", "/flow_payload")) {
    sum += payload["toserver"]["gap_bytes"].get<uint64_t>() + payload["toclient"]["gap_bytes"].get<uint64_t>();
  }
  return sum;
}

void expect_exchanges(const Events& events, size_t flow_count, const nlohmann::json& statuses = {200, 201, 202}) {
  EXPECT_EQ(select_events(events, "flow").size(), flow_count);
  EXPECT_EQ(sum_gap_bytes(events), 0U);
  EXPECT_EQ(collect_values(events, "http", "/http/status"), statuses);
  EXPECT_EQ(select_events(events, "alert"), Events());
  EXPECT_EQ(select_events(events, "anomaly"), Events());
}

/// The offsets that a firewall adds to the numbers of the client and of the server.
using Offsets = std::array<uint32_t, 2>;
constexpr auto kFirewallOffsets =
    std::to_array<Offsets>({{0x51234567, 0}, {0, 0x9abcdef0}, {0x51234567, 0x9abcdef0}, {0xf0000000, 0x01000000}});

/// Returns the frames on the firewall's outside, which those of the client reach `latency_us` later.
Frames translate_numbers(Frames frames, Offsets offsets, int64_t latency_us) {
  for (TimedFrame& frame : frames) {
    for (const size_t index : {0, 1}) {
      const size_t offset = kSequenceOffset + 4 * index;
      const auto number = load_big_endian<uint32_t>(to_bytes(frame.bytes).data() + offset);
      frame.bytes.replace(offset, 4, encode32(number + offsets[index ^ (is_from_client(frame) ? 0 : 1)]));
    }
    frame.time_us += is_from_client(frame) ? latency_us : -latency_us;
  }
  return frames;
}

Frames add_firewall(const Frames& frames, Offsets offsets) {
  return sort_by_time(join_frames(frames, translate_numbers(frames, offsets, 50)));
}

TEST(Firewall, EachSideIsAFlowAndEachRequestOneEvent) {
  for (const Offsets offsets : kFirewallOffsets) {
    SCOPED_TRACE(::testing::PrintToString(offsets));
    expect_exchanges(analyze_capture(encode_pcap(add_firewall(make_http_frames(), offsets))), 2);
  }
  expect_exchanges(analyze_capture(encode_pcap(add_firewall(make_http_frames(), {5000, 70'000}))), 2);
}

// dumpcap writes each interface's packets in batches.
TEST(Firewall, SidesMayComeInBatches) {
  const Frames inside = make_http_frames();
  for (const Offsets offsets : kFirewallOffsets) {
    const Frames outside = translate_numbers(inside, offsets, 50);
    for (const size_t batch_size : {2, 5, 8, 100}) {
      SCOPED_TRACE(::testing::PrintToString(std::pair(offsets, batch_size)));
      Frames frames;
      for (size_t start = 0; start < inside.size(); start += batch_size) {
        for (const std::span side : {std::span(inside), std::span(outside)}) {
          std::ranges::copy(side.subspan(start, std::min(batch_size, side.size() - start)), std::back_inserter(frames));
        }
      }
      const Events events = analyze_capture(encode_pcap(frames));
      EXPECT_EQ(sum_gap_bytes(events), 0U);
      EXPECT_EQ(select_events(events, "flow").size(), 2U);
      EXPECT_EQ(collect_values(events, "http", "/http/status"), "[200, 201, 202]"_json);
    }
  }
}

TEST(Firewall, CaptureMayStartAtAnyPacketOrLackOne) {
  for (const Offsets offsets : kFirewallOffsets) {
    const Frames frames = add_firewall(make_http_frames(), offsets);
    for (ptrdiff_t index = 0; index + 8 < std::ssize(frames); ++index) {
      SCOPED_TRACE(::testing::PrintToString(std::pair(offsets, index)));
      const Events late_events = analyze_capture_once(encode_pcap({frames.begin() + index, frames.end()}));
      EXPECT_EQ(select_events(late_events, "flow").size(), 2U);
      EXPECT_EQ(sum_gap_bytes(late_events), 0U);
      Frames lossy = frames;
      lossy.erase(lossy.begin() + index);
      const Events lossy_events = analyze_capture_once(encode_pcap(lossy));
      EXPECT_EQ(select_events(lossy_events, "flow").size(), 2U);
      EXPECT_LE(sum_gap_bytes(lossy_events), frames[index].bytes.size());
    }
  }
}

TEST(Firewall, OneDirectionSuffices) {
  for (const bool keeps_client : {true, false}) {
    Frames frames = add_firewall(make_http_frames(), kFirewallOffsets[2]);
    std::erase_if(frames, [&](const TimedFrame& frame) { return is_from_client(frame) != keeps_client; });
    const Events events = analyze_capture(encode_pcap(frames));
    EXPECT_EQ(select_events(events, "flow").size(), 2U);
    EXPECT_EQ(sum_gap_bytes(events), 0U);
  }
}

TEST(Firewall, PortsMayBeReused) {
  for (const Offsets offsets : kFirewallOffsets) {
    SCOPED_TRACE(::testing::PrintToString(offsets));
    Frames frames;
    for (uint32_t index = 0; index < 3; ++index) {
      const Frames connection = delay_frames(make_http_frames(1000 + index * 0x23456789), index * 2'000'000);
      frames = join_frames(frames, add_firewall(connection, {offsets[0] * (index + 1), offsets[1] * (index + 1)}));
    }
    expect_exchanges(analyze_capture(encode_pcap(frames)), 6, {200, 201, 202, 200, 201, 202, 200, 201, 202});
  }
}

TEST(Firewall, TwoOfThemGiveThreeFlows) {
  const Frames inside = make_http_frames();
  const Frames frames =
      join_frames(add_firewall(inside, kFirewallOffsets[2]), translate_numbers(inside, {0x20000000, 0x30000000}, 100));
  expect_exchanges(analyze_capture(encode_pcap(sort_by_time(frames))), 3);
}

TEST(Firewall, MayHoldManySegmentsOfAFastSender) {
  FlowScript flow(kTcp, 9000);
  for (int index = 0; index < 400; ++index) {
    flow.send(kToServer, std::to_string(index) + std::string(1000, 'x'));
  }
  const Frames inside(flow.frames.begin() + 3, flow.frames.end());
  const Frames frames = sort_by_time(join_frames(inside, translate_numbers(inside, kFirewallOffsets[0], 60'500)));
  const Events events = analyze_capture_once(encode_pcap(frames));
  const nlohmann::json payloads = collect_values(events, "flow", "/flow_payload/toserver");
  ASSERT_EQ(payloads.size(), 2U);
  EXPECT_EQ(payloads[0], payloads[1]);
  EXPECT_EQ(sum_gap_bytes(events), 0U);
}

// The connection lasts 17 ms, so its two sides do not overlap in time and look like a reuse of the ports.
TEST(KnownIssue, FirewallSidesWithATimeOffsetRepeatNoEvent) {
  const Frames inside = make_http_frames();
  const Frames outside = delay_frames(translate_numbers(inside, kFirewallOffsets[2], 50), 20'000);
  const Events events = select_events(analyze_capture(encode_pcap(join_frames(inside, outside))), "http");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(events.size(), 3U), "Which is: 6");
}

TimedFrame add_vlan(TimedFrame frame, uint16_t vlan_id) {
  frame.bytes.insert(12, encode16(0x8100) + encode16(vlan_id));
  return frame;
}

TEST(Multipath, AnyPacketMayTakeAnyVlanAndBeRetransmittedOnAnother) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    Frames frames;
    int64_t delay_us = 0;
    for (TimedFrame frame : make_http_frames()) {
      frame.time_us += delay_us;
      frames.push_back(add_vlan(frame, 10 + random() % 3));
      if (random() % 5 == 0) {
        delay_us += 300'000;
        frame.time_us += 300'000;
        frames.push_back(add_vlan(frame, 10 + random() % 3));
      }
    }
    expect_exchanges(analyze_capture_once(encode_pcap(frames)), 1);
  }
}

TEST(Multipath, MirroredCopyWithAHandshakeIsStillAFlowOfItsOwn) {
  Frames frames;
  for (const TimedFrame& frame : make_http_frames()) {
    frames.push_back(add_vlan(frame, is_from_client(frame) ? 10 : 20));
    frames.push_back(add_vlan(frame, is_from_client(frame) ? 20 : 10));
  }
  const Events events = analyze_capture(encode_pcap(frames));
  expect_exchanges(events, 2);
  EXPECT_EQ(collect_values(events, "flow", "/flow/pkts_toclient"), "[8, 8]"_json);
}

TEST(Duplicates, CopyOfAConnectionGivesNoEventEvenAfterTheClose) {
  const Frames frames = make_http_frames();
  const auto list_statuses = [&](int64_t delay_us) {
    const Frames both = sort_by_time(join_frames(frames, delay_frames(frames, delay_us)));
    return collect_values(analyze_capture(encode_pcap(both)), "http", "/http/status");
  };
  for (const int64_t delay_us : {20, 5500, 15'500, 16'500, 17'500, 50'000, 900'000}) {
    EXPECT_EQ(list_statuses(delay_us), "[200, 201, 202]"_json) << delay_us;
  }
  EXPECT_EQ(list_statuses(1'000'000).size(), 6U) << "a device with fixed numbers repeats its connection";
}

/// Counts the events of two equal datagrams with the IP `identifications`.
size_t count_query_events(const std::string& query, std::array<uint16_t, 2> identifications, int64_t delay_us) {
  FlowScript flow(kUdp, 53);
  for (const uint16_t identification : identifications) {
    flow.frames[flow.send(kToServer, query)].bytes.replace(kIdentificationOffset, 2, encode16(identification));
  }
  flow.frames[1].time_us = flow.frames[0].time_us + delay_us;
  return select_events(analyze_capture(encode_pcap(flow.frames)), "dns").size();
}

TEST(Duplicates, IdentificationOrTimeTellsACopyOfADatagramFromARetransmission) {
  for (const std::string& query : {make_dns_query("a.test"), "\0\0"s + make_dns_query("a.test").substr(2)}) {
    EXPECT_EQ(count_query_events(query, {7, 7}, 20), 1U);
    EXPECT_EQ(count_query_events(query, {7, 7}, 500'000), 1U);
    EXPECT_EQ(count_query_events(query, {7, 8}, 20), 2U);
    EXPECT_EQ(count_query_events(query, {7, 7}, 1'000'000), 2U);
    EXPECT_EQ(count_query_events(query, {0, 0}, 50'000), 1U);
    EXPECT_EQ(count_query_events(query, {0, 0}, 94'000), 2U);
  }
}

TEST(Duplicates, EqualQuestionsOfOneMessageAreNoCopies) {
  std::string query = make_dns_query("a.test");
  query += query.substr(12);
  query[5] = 2;
  EXPECT_EQ(count_query_events(query, {7, 7}, 20), 2U);
}

/// After `first_payload`, the client sends opaque bytes every 600 s, which is above both flow timeouts.
Events analyze_heartbeats(uint8_t protocol, const std::string& first_payload) {
  FlowScript flow(protocol, 5228);
  for (int index = 0; index < 15; ++index) {
    flow.send(kToServer, index == 0 ? first_payload : "\x43opaque" + std::to_string(index));
    flow.send(kToClient, "\x44opaque");
    flow.time_us += 600'000'000;
  }
  for (TimedFrame& frame : flow.frames) {
    frame.bytes[kSourceHostOffset + (is_from_client(frame) ? 1 : -3)] = 11;  // The server is on the Internet.
  }
  return analyze_capture(encode_pcap(flow.frames));
}

TEST(IdleConnection, KeepsItsProtocolAndIsNoBeacon) {
  const std::string hello = make_client_hello("a.test");
  for (const auto& [protocol, payload, name] : std::vector<std::tuple<uint8_t, std::string, std::string>>{
           {kTcp, make_tls_record(hello), "tls"},
           {kTcp, "\x10\x0c\0\4MQTT\4\2\0\0\0\0"s, "mqtt"},
           {kUdp, QuicInitial().protect(make_crypto_frame(0, hello)), "quic"}}) {
    const Events events = analyze_heartbeats(protocol, payload);
    EXPECT_EQ(collect_values(events, "flow", "/app_proto"), nlohmann::json(std::vector(15, name)));
    EXPECT_EQ(collect_values(events, "flow", "/dest_ip").back(), "11.0.0.2");
    EXPECT_EQ(select_events(events, "alert"), Events()) << name;
  }
}

TEST(IdleConnection, WithoutItsStartIsDetectedByItsMessagesOnTheUsualPort) {
  const auto detect_protocol = [](uint16_t port, const std::string& payload) {
    FlowScript flow(kTcp, port);
    flow.frames.clear();
    flow.send(kToClient, "the end of a message");
    flow.send(kToServer, payload);
    return collect_values(analyze_capture(encode_pcap(flow.frames)), "flow", "/app_proto").at(0);
  };
  for (const auto& [port, payload, name] :
       std::vector<std::tuple<uint16_t, std::string, std::string>>{{5432, "Q\0\0\0\x0dSELECT 1\0S\0\0\0\4"s, "pgsql"},
                                                                   {3306, "\x09\0\0\0\3SELECT 1"s, "mysql"},
                                                                   {1883, "\xc0\0"s, "mqtt"},
                                                                   {6379, "+PONG\r\n", "redis"}}) {
    EXPECT_EQ(detect_protocol(port, payload), name);
    EXPECT_EQ(detect_protocol(port + 1, payload), "failed") << name;
    EXPECT_EQ(detect_protocol(port, payload + "x"), "failed") << name;
  }
}

}  // namespace
}  // namespace eagerpipe::testing
