// Unanswered flows above the settings' rate.
#include <gtest/gtest.h>

#include "tests/reassembly/capture_builder.h"
#include "tests/reassembly/reassembly_report.h"

namespace eagerpipe::testing {
namespace {

constexpr std::string_view kSettings = R"({"max_unanswered_flows_per_s": 100})";
constexpr uint32_t kVictimHost = 99;

class FloodTest : public ::testing::Test {
 protected:
  /// Adds SYNs of spoofed clients, one per millisecond. With `is_acknowledged`, the victim answers each.
  void add_flood(size_t packet_count, bool is_acknowledged = false) {
    for (; packet_count > 0; --packet_count, ++spoofed_host_) {
      capture_.add(make_frame(make_ipv4(kTcp, make_tcp(40000, 443, kSyn, 7, 0, ""), {spoofed_host_, kVictimHost})));
      if (is_acknowledged) {
        capture_.add(
            make_frame(make_ipv4(kTcp, make_tcp(443, 40000, kSyn | kAck, 9, 8, ""), {kVictimHost, spoofed_host_})));
      }
      advance_millisecond();
    }
  }

  void advance_millisecond() {
    capture_.fraction = (capture_.fraction + 1000) % 1'000'000;
    capture_.advance(capture_.fraction == 0 ? 1 : 0);
  }

  static size_t count_flows_of(const auto& flows, uint8_t client_host) {
    return std::ranges::count(flows, IpAddress{10, 0, 0, client_host},
                              [](const FlowSummary& flow) { return flow.identity.client_address; });
  }

  PcapBuilder capture_;
  uint32_t spoofed_host_ = 1000;
};

TEST_F(FloodTest, SummariesCountTheFlowsThatAreNotReported) {
  add_flood(6000, true);
  const ReassemblyReport report = reassemble(capture_.bytes, kSettings);
  EXPECT_LT(report.flows.size(), 1000);
  uint64_t flow_count = report.flows.size();
  for (const FloodSummaryRecord& summary : report.summaries) {
    flow_count += summary.flow_count;
    EXPECT_EQ(summary.packet_counts, (std::array{summary.flow_count, summary.flow_count}));
    EXPECT_EQ(summary.server_address, (IpAddress{10, 0, 0, kVictimHost}));
    EXPECT_EQ(summary.server_port, 443);
    EXPECT_EQ(summary.has_several_clients, 1);
    EXPECT_EQ(summary.has_several_servers + summary.has_several_ports + summary.has_several_protocols, 0);
  }
  EXPECT_EQ(flow_count, 6000);
  EXPECT_EQ(report.anomaly_counts.at("flow.summarized"), 6000 - report.flows.size());
}

TEST_F(FloodTest, ConnectionAndLookupThatStartDuringItAreWhole) {
  add_flood(3000);
  capture_.add(make_tcp_frame(kToServer, kSyn, 100)).add(make_udp_frame("query"));
  add_flood(300);
  capture_.add(make_tcp_frame(kToClient, kSyn | kAck, 500, "", 101));
  capture_.add(make_frame(make_ipv4(kUdp, make_udp(9000, 40000, "answer"), {2, 1})));
  add_flood(300);
  capture_.add(make_tcp_frame(kToServer, kAck, 101, "request", 501));
  add_flood(3000);
  capture_.add(make_tcp_frame(kToClient, kAck, 501, "response", 108));
  ReassemblyReport report = reassemble(capture_.bytes, kSettings);
  EXPECT_FALSE(report.summaries.empty());
  std::erase_if(report.flows, [](const ReportedFlow& flow) { return flow.identity.server_port == 443; });
  ASSERT_EQ(report.flows.size(), 2);
  EXPECT_EQ(report.flows[0].payloads, (std::array<std::string, 2>{"query", "answer"}));
  EXPECT_EQ(report.flows[1].payloads, (std::array<std::string, 2>{"request", "response"}));
  EXPECT_EQ(report.flows[1].identity.is_midstream, 0);
  EXPECT_EQ(report.flows[1].counters.directions[kToServer].packet_count, 2);
}

TEST_F(FloodTest, LaterStagesGetTheFlowsOfScansAndNotOfTheFlood) {
  add_flood(3000);
  for (uint16_t index = 0; index < 30; ++index) {
    capture_.add(make_frame(make_ipv4(kTcp, make_tcp(40000, 22, kSyn, 7, 0, ""), {5, 100U + index})));
    capture_.add(make_frame(make_ipv4(kTcp, make_tcp(40000, 1 + index, kSyn, 7, 0, ""), {6, kVictimHost})));
    add_flood(20);
  }
  add_flood(3000);
  const ReassemblyReport report = reassemble(capture_.bytes, R"({"max_unanswered_flows_per_s": 700})");
  for (const uint8_t host : {5, 6}) {
    EXPECT_EQ(count_flows_of(report.flows, host) + count_flows_of(report.summarized_flows, host), 30);
  }
  EXPECT_LT(report.summarized_flows.size(), 100);
}

TEST_F(FloodTest, AnsweredFlowsAndASlowerRateHaveNoSummary) {
  for (uint32_t host = 1000; host < 7000; ++host) {
    capture_.add(make_frame(make_ipv4(kUdp, make_udp(40000, 53, "query"), {host, 2})));
    capture_.add(make_frame(make_ipv4(kUdp, make_udp(53, 40000, "answer"), {2, host})));
    host % 11 == 0 ? add_flood(1) : advance_millisecond();
  }
  EXPECT_TRUE(reassemble(capture_.bytes, kSettings).summaries.empty());
}

TEST_F(FloodTest, EveryFlowIsReportedAgainAfterItsEnd) {
  add_flood(3000);
  for (int second = 0; second < 5; ++second) {
    capture_.advance(1).add(make_udp_frame("data"));
  }
  for (uint16_t port = 1; port <= 300; ++port) {
    capture_.add(make_frame(make_ipv4(kTcp, make_tcp(40000, port, kSyn, 7, 0, ""), {6, kVictimHost})));
  }
  EXPECT_EQ(count_flows_of(reassemble(capture_.bytes, kSettings).flows, 6), 300);
}

TEST_F(FloodTest, WaitingPacketsStayWithinTheirLimit) {
  for (uint32_t host = 1000; host < 6000; ++host) {
    capture_.add(make_frame(make_ipv4(kUdp, make_udp(40000, 9000, make_zeros(500)), {host, kVictimHost})));
  }
  const ReassemblyReport report =
      reassemble(capture_.bytes, R"({"max_unanswered_flows_per_s": 100, "max_state_bytes": 1000000})");
  EXPECT_FALSE(report.summaries.empty());
  EXPECT_LT(report.max_state_bytes, 1'250'000);
}

}  // namespace
}  // namespace eagerpipe::testing
