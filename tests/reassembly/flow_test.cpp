#include <numeric>
#include <random>

#include <gmock/gmock.h>

#include "tests/reassembly/reassembly_report.h"

namespace eagerpipe::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::Pair;

TEST(Flow, AccumulatesSizesIntervalsAndEntropy) {
  PcapBuilder pcap;
  pcap.add(make_udp_frame("aabb"))
      .advance(1)
      .add(make_frame(make_ipv4(kUdp, make_udp(9000, 40000, "zzzzzzzz"), {2, 1})));
  const ReportedFlow flow = reassemble(pcap.advance(3).add(make_udp_frame("c")).bytes).flows.at(0);
  const DirectionCounters& sent = flow.counters.directions[kToServer];
  EXPECT_EQ(sent.byte_count, 46 + 43);
  EXPECT_EQ(sent.packet_size_square_sum, 46 * 46 + 43 * 43);
  EXPECT_EQ(sent.min_packet_size, 43);
  EXPECT_EQ(sent.max_packet_size, 46);
  EXPECT_EQ(sent.entropy_millibits, 1522);
  EXPECT_EQ(flow.counters.directions[kToClient].entropy_millibits, 0);
  EXPECT_EQ(flow.counters.min_interval_us, 1'000'000);
  EXPECT_EQ(flow.counters.max_interval_us, 3'000'000);
  EXPECT_EQ(flow.counters.interval_square_sum_us2, 10'000'000'000'000);
  EXPECT_THAT(flow.counters.first_payload_sizes, ElementsAre(4, -8, 1, 0, 0, 0, 0, 0));
  EXPECT_THAT(flow.payload_sha256, ElementsAre(compute_sha256("aabbc"), compute_sha256("zzzzzzzz")));
  EXPECT_EQ(flow.state, FlowState::kEstablished);
}

TEST(Flow, PairsIcmpRequestWithReplyButNotWithError) {
  PcapBuilder pcap({.link_type = 101});
  pcap.add(make_ipv4(kIcmp, encode32(0x08000000))).add(make_ipv4(kIcmp, encode32(0), {2, 1}));
  pcap.add(make_ipv4(kIcmp, encode32(0x03010000), {2, 1}));
  pcap.add(make_ipv6(kIcmpv6, encode32(0x80000000))).add(make_ipv6(kIcmpv6, encode32(0x81000000), {2, 1}));
  const auto report = reassemble(pcap.bytes);
  ASSERT_EQ(report.flows.size(), 3);
  EXPECT_EQ(report.flows[0].state, FlowState::kEstablished);
  EXPECT_EQ(report.flows[1].identity.client_port, 3);
  EXPECT_EQ(report.flows[1].identity.server_port, 1);
  EXPECT_EQ(report.flows[2].state, FlowState::kEstablished);
}

TEST(Flow, SeparatesDirectionsWithEqualPorts) {
  PcapBuilder pcap({.link_type = 101});
  pcap.add(make_ipv4(kUdp, make_udp(123, 123, "ask"), {2, 1})).add(make_ipv4(kUdp, make_udp(123, 123, "answer")));
  EXPECT_THAT(reassemble(pcap.bytes).flows.at(0).payloads, ElementsAre("ask", "answer"));
}

TEST(Flow, EndsExactlyAtIdleTimeout) {
  const std::string udp = make_udp_frame("x");
  const std::string tcp = make_tcp_frame(kToServer, kAck, 1);
  const auto count_flows = [](const std::string& frame, int idle_s, const char* settings = "{}") {
    return reassemble(PcapBuilder().add(frame).advance(5).add(frame).advance(idle_s).add(frame).bytes, settings)
        .flows.size();
  };
  EXPECT_EQ(count_flows(udp, 59), 1);
  EXPECT_EQ(count_flows(udp, 60), 2);
  EXPECT_EQ(count_flows(tcp, 299), 1);
  EXPECT_EQ(count_flows(tcp, 300), 2);
  EXPECT_EQ(count_flows(udp, 10, R"({"other_timeout_s": 10})"), 2);
  EXPECT_EQ(count_flows(tcp, 10, R"({"tcp_timeout_s": 10})"), 2);
}

TEST(Flow, TimesOutWhenQuietTapAdvancesTime) {
  const auto report = reassemble({{{}, PcapBuilder().add(make_udp_frame("x")).bytes},
                                  {{.sequence = 1, .time_ns = (kStartSeconds + 61) * 1'000'000'000}, ""},
                                  {{.sequence = 2, .is_last = true}, ""}});
  EXPECT_EQ(report.flows.at(0).reason, FlowEndReason::kTimeout);
  EXPECT_EQ(report.flows.at(0).end_sequence, 1);
}

TEST(Flow, ReportsLongFlowEveryMinute) {
  PcapBuilder pcap;
  for (int index = 0; index < 20; ++index) {
    pcap.add(make_udp_frame("x")).advance(10);
  }
  EXPECT_EQ(reassemble(pcap.bytes).flows.at(0).update_count, 3);
}

TEST(Flow, ToleratesTimestampThatGoesBackwards) {
  const auto report = reassemble(PcapBuilder().add(make_udp_frame("a")).advance(-1000).add(make_udp_frame("b")).bytes);
  ASSERT_EQ(report.flows.size(), 1);
  EXPECT_EQ(report.flows[0].counters.end_ns - report.flows[0].counters.start_ns, 1'000'000'000'000);
  EXPECT_EQ(report.flows[0].counters.max_interval_us, 0);
}

TEST(Flow, OneTimestampInFutureEndsNoFlow) {
  for (int future_index = 0; future_index < 4; ++future_index) {
    PcapBuilder pcap;
    for (int index = 0; index < 6; ++index) {
      pcap.seconds = kStartSeconds + index + (index == future_index ? 3600 : 0);
      pcap.add(make_udp_frame("x", 2000 + index % 2));
    }
    const auto report = reassemble(pcap.bytes);
    ASSERT_EQ(report.flows.size(), 2) << future_index;
    EXPECT_EQ(report.flows[0].time_ns, (kStartSeconds + 5) * 1'000'000'000);
    EXPECT_THAT(report.anomaly_counts,
                ElementsAre(Pair(future_index == 0 ? "capture.time_reset" : "capture.time_outlier", 1)));
  }
}

// Four flows have packets all the time, except during one real pause, after which each must be a new flow.
TEST(Flow, RandomRunsOfFutureTimestampsEndNoFlow) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    std::mt19937_64 random(seed);
    PcapBuilder pcap;
    int64_t time_s = kStartSeconds;
    uint64_t outlier_count = 0;
    const auto add_packets = [&](uint64_t count) {
      for (uint64_t index = 0; index < count; ++index) {
        pcap.seconds = time_s += index % 10 == 9 ? 1 : 0;
        pcap.add(make_udp_frame("x", 2000 + index % 4));
      }
    };
    for (int run_index = 0; run_index < 6; ++run_index) {
      time_s += run_index == 3 ? 1000 : 0;
      add_packets(run_index == 3 ? 150 : 4 + random() % 40);
      // A long run has one offset, as from a clock that is wrong. The timestamps of a short one may be arbitrary.
      const bool is_long = random() % 3 == 0;
      for (uint64_t count = 1 + random() % (is_long ? 1000 : 31); count > 0; --count, ++outlier_count) {
        pcap.seconds = time_s + 3600 + (is_long ? 0 : static_cast<int64_t>(random() % 100'000'000));
        pcap.add(make_udp_frame("x", 2000 + random() % 4));
      }
    }
    add_packets(4);
    const auto report = reassemble(pcap.bytes);
    EXPECT_EQ(report.flows.size(), 8) << seed;
    EXPECT_THAT(report.anomaly_counts, ElementsAre(Pair("capture.time_outlier", outlier_count))) << seed;
  }
}

TEST(Flow, PacketsOfALaterFileDoNotWaitForMoreInput) {
  const std::string frame = make_udp_frame("x");
  const std::string files = PcapBuilder().add(frame).bytes + PcapBuilder().advance(5000).add(frame).add(frame).bytes;
  const auto report = reassemble({{{}, files}, {{.sequence = 1, .is_last = true}, ""}});
  EXPECT_EQ(report.flows.at(0).end_sequence, 0);
}

TEST(Flow, TimesOutAfterAPauseThatAPastTimestampFollows) {
  PcapBuilder pcap;
  pcap.add(make_udp_frame("x")).advance(100).add(make_udp_frame("x")).advance(-5000).add(make_udp_frame("x", 2001));
  EXPECT_EQ(reassemble(pcap.bytes).flows.size(), 3);
}

TEST(Flow, HasTheTimeOfItsTimeoutAfterALongPause) {
  const auto report =
      reassemble(PcapBuilder().add(make_udp_frame("x")).advance(1'000'000).add(make_udp_frame("x")).bytes);
  EXPECT_EQ(report.flows.at(0).time_ns, (kStartSeconds + 60) * 1'000'000'000);
}

TEST(Flow, PortsTellTheServerWithoutAHandshake) {
  struct Case {
    uint8_t protocol;
    uint16_t source_port;
    uint16_t destination_port;
    uint16_t server_port;
  };
  for (const auto& [protocol, source, destination, server_port] :
       std::initializer_list<Case>{{kUdp, 514, 5514, 5514},
                                   {kUdp, 800, 2049, 2049},
                                   {kUdp, 2049, 800, 2049},
                                   {kUdp, 443, 2000, 443},
                                   {kUdp, 1812, 50000, 1812},
                                   {kUdp, 67, 68, 67},
                                   {kUdp, 500, 4500, 4500},
                                   {kTcp, 800, 2049, 2049},
                                   {kTcp, 2049, 800, 2049},
                                   {kTcp, 3306, 2000, 3306},
                                   {kTcp, 80, 3306, 80},
                                   {kTcp, 9000, 50000, 9000}}) {
    const std::string transport =
        protocol == kUdp ? make_udp(source, destination, "x") : make_tcp(source, destination, kAck, 1, 1, "");
    EXPECT_EQ(reassemble(PcapBuilder().add(make_frame(make_ipv4(protocol, transport))).bytes)
                  .flows.at(0)
                  .identity.server_port,
              server_port)
        << source << " to " << destination;
  }
}

TEST(Flow, TimesOutAgainAfterTimestampInFuture) {
  PcapBuilder pcap;
  pcap.advance(1'000'000).add(make_udp_frame("future", 2000)).advance(-1'000'000).add(make_udp_frame("idle", 2001));
  for (int index = 0; index < 400; ++index) {
    pcap.advance(1).add(make_udp_frame("busy"));
  }
  const auto report = reassemble(pcap.bytes);
  EXPECT_EQ(report.flows.at(1).reason, FlowEndReason::kTimeout);
  EXPECT_THAT(report.anomaly_counts, ElementsAre(Pair("capture.time_reset", 1)));
}

TEST(Flow, TimesOutAfterManyPeriodsDated1970) {
  PcapBuilder pcap;
  for (int64_t period_index = 0; period_index < 24; ++period_index) {
    pcap.seconds = period_index % 2 == 0 ? 1 : kStartSeconds + 1000 * period_index;
    for (int index = 0; index < 300; ++index) {
      pcap.advance(1).add(make_udp_frame("busy"));
    }
  }
  pcap.add(make_udp_frame("idle", 2001));
  for (int index = 0; index < 100; ++index) {
    pcap.advance(1).add(make_udp_frame("busy"));
  }
  const ReportedFlow flow = reassemble(pcap.bytes).flows.back();
  EXPECT_EQ(flow.reason, FlowEndReason::kTimeout);
  EXPECT_EQ(flow.time_ns, flow.counters.end_ns + 60'000'000'000);
}

TEST(Flow, EntropyDoesNotDependOnSegmentation) {
  std::string payload(512, '\0');
  std::iota(payload.begin(), payload.end(), 0);
  for (size_t size = 1; size < 300; ++size) {
    PcapBuilder pcap;
    for (size_t offset = 0; offset < payload.size(); offset += size) {
      pcap.add(make_tcp_frame(kToServer, kPsh, offset, payload.substr(offset, size)));
    }
    ASSERT_EQ(reassemble(pcap.bytes).flows.at(0).counters.directions[kToServer].entropy_millibits, 8000) << size;
  }
}

TEST(Flow, FutureTimestampsAtTheStartOfAFileEndNoConnectionThatTheyContinue) {
  PcapBuilder pcap;
  for (uint32_t index = 0; index < 8; ++index) {
    pcap.bytes += index == 2 ? PcapBuilder().bytes : "";
    pcap.seconds = kStartSeconds + (index >= 2 && index < 6 ? 3600 : 0);
    pcap.add(make_tcp_frame(kToServer, kPsh, index, "x"));
  }
  EXPECT_EQ(reassemble(pcap.bytes).flows.size(), 1);
}

TEST(Flow, LongRunOfFutureTimestampsEndsNoFlow) {
  PcapBuilder pcap;
  pcap.add(make_udp_frame("x")).advance(3600);
  for (int index = 0; index < 2000; ++index) {
    pcap.add(make_udp_frame("x"));
  }
  EXPECT_EQ(reassemble(pcap.advance(-3600).add(make_udp_frame("x")).bytes).flows.size(), 1);
}

TEST(Flow, StepOfTheClockWithinAnExchangeEndsNoFlowHoweverLongItLasts) {
  for (const bool is_data_in_flight : {true, false}) {
    PcapBuilder pcap;
    pcap.add(make_udp_frame("x")).add(make_tcp_frame(kToServer, kAck | kPsh, 1, "a", 1));
    const std::string acknowledgment = make_tcp_frame(kToClient, kAck, 1, "", 2);
    if (!is_data_in_flight) {
      pcap.add(acknowledgment);
    }
    pcap.advance(3600).add(acknowledgment);
    for (int index = 0; index < 500; ++index) {
      pcap.advance(index == 100 ? -3600 : 1).add(make_udp_frame("x")).add(acknowledgment);
    }
    auto report = reassemble(pcap.bytes);
    EXPECT_EQ(report.flows.size(), is_data_in_flight ? 2 : 4);
    EXPECT_EQ(report.anomaly_counts["capture.time_step"], is_data_in_flight ? 1 : 0);
  }
}

TEST(Flow, PacketsBeforeAReportedTimeoutAreCounted) {
  // More packets than can wait, and no TCP flow, so the capture equals one with a real pause until the timestamps
  // return.
  PcapBuilder pcap;
  pcap.add(make_udp_frame("x")).advance(3600);
  for (int index = 0; index < 2000; ++index) {
    pcap.add(make_udp_frame(std::string(1400, 'x')));
  }
  EXPECT_FALSE(
      reassemble(pcap.advance(-5).add(make_udp_frame("x")).bytes).anomaly_counts.contains("capture.late_packet"));
  EXPECT_EQ(reassemble(pcap.advance(-3595).add(make_udp_frame("x")).bytes).anomaly_counts["capture.late_packet"], 1);

  // The writer of a pipe stalls for 100 s.
  const std::string capture = PcapBuilder().add(make_udp_frame("x")).bytes;
  auto report = reassemble({{{.time_ns = (kStartSeconds + 100) * 1'000'000'000}, capture},
                            {{.sequence = 1, .is_last = true}, capture.substr(24)}});
  EXPECT_EQ(report.anomaly_counts["capture.late_packet"], 1);
}

}  // namespace
}  // namespace eagerpipe::testing
