#include <gmock/gmock.h>

#include "stages/reassembly/reassembly_stage.h"
#include "tests/reassembly/reassembly_report.h"

namespace eagerpipe::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Pair;

constexpr size_t kLimitBytes = 1U << 20;
constexpr std::string_view kLimitedSettings = R"({"max_state_bytes": 1048576})";
constexpr uint32_t kFloodPacketCount = 30'000;

TEST(StateLimit, SynFloodEvictsItsOwnFlowsAndNotActiveOne) {
  PcapBuilder pcap;
  for (uint32_t index = 0; index < kFloodPacketCount; ++index) {
    if (index % 100 == 0) {
      pcap.add(make_udp_frame("active"));
    }
    pcap.add(make_frame(make_ipv4(kTcp, make_tcp(50000, 80, kSyn, 0, 0, ""), {100 + index, 2})));
  }
  const auto report = reassemble(pcap.bytes, kLimitedSettings);
  EXPECT_LE(report.max_state_bytes, kLimitBytes);
  EXPECT_EQ(report.flows.size(), kFloodPacketCount + 1);
  EXPECT_EQ(report.flows.at(0).reason, FlowEndReason::kShutdown);
  const auto evicted_count = std::ranges::count(report.flows, FlowEndReason::kForced, &ReportedFlow::reason);
  EXPECT_THAT(report.anomaly_counts, ElementsAre(Pair("flow.evicted", evicted_count)));
}

TEST(StateLimit, FragmentFloodIsEvicted) {
  for (const bool is_one_datagram : {false, true}) {
    PcapBuilder pcap;
    for (uint32_t index = 0; index < kFloodPacketCount; ++index) {
      const uint16_t field = 0x2000 + (is_one_datagram ? index * 2 % 8192 : 0);
      pcap.add(make_frame(make_ipv4(kUdp, "fragment", {}, field, is_one_datagram ? 0 : index)));
    }
    const auto report = reassemble(pcap.bytes, kLimitedSettings);
    EXPECT_LE(report.max_state_bytes, kLimitBytes);
    EXPECT_GT(report.anomaly_counts.at("defrag.evicted"), kFloodPacketCount * 9 / 10);
    EXPECT_EQ(report.undecoded_packet_count, kFloodPacketCount);
  }
}

TEST(StateLimit, EndlessOutOfOrderDataIsReleasedWithGaps) {
  for (const uint32_t flow_count : {1, 100}) {
    PcapBuilder pcap;
    for (uint32_t index = 0; index < kFloodPacketCount; ++index) {
      pcap.add(make_frame(
          make_ipv4(kTcp, make_tcp(40000 + index % flow_count, 80, 0, index / flow_count * 9, 0, "8 bytes."))));
    }
    const auto report = reassemble(pcap.bytes, kLimitedSettings);
    EXPECT_LE(report.max_state_bytes, kLimitBytes);
    EXPECT_GT(report.anomaly_counts.at("stream.buffer_evicted"), kFloodPacketCount * 9 / 10);
    EXPECT_EQ(report.flows.at(0).counters.directions[kToServer].payload_bytes, kFloodPacketCount / flow_count * 8);
  }
}

TEST(State, SuspendsWhileOnePacketReleasesMuchOutput) {
  PcapBuilder pcap;
  pcap.add(make_tcp_frame(kToServer, kSyn, 0));
  for (uint32_t index = 1000; index-- > 0;) {
    pcap.add(make_tcp_frame(kToServer, 0, 1 + index * 1000, std::string(1000, 'x')))
        .add(make_udp_frame("x", 2000 + index));
  }
  const auto stage = create_reassembly_stage("{}");
  StageDriver driver(*stage, {.full_output_bytes = 4096});
  EXPECT_GT(driver.run_chunk(make_chunks(pcap.advance(100).add(make_udp_frame("x")).bytes)[0]).bytes.size(), 1'000'000);
  EXPECT_LT(driver.max_call_output_bytes, 32U << 10);
}

TEST(State, ExceptionInOneStreamLeavesNoQueuedHashForAnother) {
  class FailingOutput final : public StageOutput {
   public:
    FailingOutput() { space_ = buffer_; }

   private:
    void replace_space(size_t /*min_size*/) override { throw std::runtime_error("the output failed"); }

    Bytes buffer_ = Bytes(1000);
  };
  const std::string frame = make_udp_frame(std::string(600, 'x'));
  const std::string capture = PcapBuilder().add(frame).add(frame).bytes;
  const auto stage = create_reassembly_stage("{}");
  const auto expected = StageDriver(*stage).run_chunks(make_chunks(capture));
  FailingOutput output;
  EXPECT_THROW(stage->create_processor({}, 1, {})->process(to_bytes(capture), output), std::runtime_error);
  EXPECT_TRUE(StageDriver(*stage).run_chunks(make_chunks(capture)) == expected);
}

TEST(State, IdleStreamIsSmall) {
  const auto stage = create_reassembly_stage("{}");
  StageDriver driver(*stage);
  driver.run_chunk({{.time_ns = (kStartSeconds + 100) * 1'000'000'000}, PcapBuilder().add(make_udp_frame("x")).bytes});
  EXPECT_LT(driver.max_state_bytes, 600);
  EXPECT_LT(driver.take_snapshot().size(), 128);
}

TEST(State, RejectsTruncatedSnapshotAndUnknownVersion) {
  const auto stage = create_reassembly_stage("{}");
  StageDriver driver(*stage);
  driver.run_chunk(
      {{}, PcapBuilder().add(make_tcp_frame(kToServer, 0, 1, "a")).add(make_tcp_frame(kToServer, 0, 9, "b")).bytes});
  Bytes snapshot = driver.take_snapshot();
  for (size_t size = 1; size < snapshot.size(); ++size) {
    EXPECT_THROW(stage->create_processor({}, 1, ByteView(snapshot).first(size)), std::runtime_error) << size;
  }
  snapshot[0] = 99;
  EXPECT_THROW(stage->create_processor({}, 1, snapshot), std::runtime_error);
}

TEST(Settings, NamesWrongSetting) {
  for (const std::string name : {"forward_payload", "tcp_timeout_s", "max_state_bytes", "unheard_of"}) {
    EXPECT_THAT([&] { create_reassembly_stage("{\"" + name + "\": -1}"); },
                ::testing::ThrowsMessage<std::invalid_argument>(HasSubstr(name)));
  }
}

}  // namespace
}  // namespace eagerpipe::testing
