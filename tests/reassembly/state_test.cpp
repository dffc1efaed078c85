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
  // No flow is summarized below this rate.
  const auto report = reassemble(pcap.bytes, R"({"max_state_bytes": 1048576, "max_unanswered_flows_per_s": 30000})");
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
  EXPECT_LE(driver.take_snapshot().size(), 128);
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

/// Packets of few hosts with arbitrary flags, numbers, sizes, tags, fragmentation and times.
std::string make_random_capture(std::mt19937_64& random) {
  const auto is_chosen = [&](uint64_t divisor) { return random() % divisor == 0; };
  const uint64_t port_count = 1 + random() % 100;
  const uint64_t vlan_count = is_chosen(3) ? 40 : 1;
  std::map<uint64_t, std::array<uint32_t, 2>> numbers_by_flow;
  PcapBuilder pcap;
  for (int index = 0; index < 1500; ++index) {
    const uint16_t port = 40000 + random() % (vlan_count > 1 ? 2 : port_count);
    const uint16_t vlan_id = 1 + random() % vlan_count;
    const size_t sender = random() % 2;
    auto& numbers = numbers_by_flow[uint64_t{port} << 16 | vlan_id];
    const std::string payload(random() % (is_chosen(500) ? 80'000
                                          : is_chosen(4) ? 600
                                                         : 8),
                              static_cast<char>(random() % 3));
    const auto distort_number = [&](uint32_t number) {
      return static_cast<uint32_t>(is_chosen(8) ? random() : is_chosen(4) ? number + random() % 2000 - 1000 : number);
    };
    const std::array<uint16_t, 2> ports{port, 80};
    const uint8_t protocol = is_chosen(5) ? kUdp : kTcp;
    const uint8_t flags = is_chosen(6) ? random() % 32 : uint64_t{kAck};
    const uint32_t sequence_number = distort_number(numbers[sender]);
    const std::string transport = protocol == kUdp ? make_udp(ports[sender], ports[sender ^ 1], payload)
                                                   : make_tcp(ports[sender], ports[sender ^ 1], flags, sequence_number,
                                                              distort_number(numbers[sender ^ 1]), payload);
    numbers[sender] = is_chosen(50) ? random() : numbers[sender] + (protocol == kTcp ? payload.size() : 0);
    const auto add_packet = [&](const std::string& data, uint16_t fragment_field, uint16_t id) {
      const Hosts hosts = sender == 0 ? Hosts{1, 2} : Hosts{2, 1};
      pcap.add(make_ethernet(0x8100) + encode16(vlan_id) + encode16(0x0800) +
                   make_ipv4(protocol, data, hosts, fragment_field, id),
               is_chosen(20) ? 30 + random() % 50 : SIZE_MAX);
    };
    if (is_chosen(5)) {
      const uint16_t id = random() % 8;
      for (uint64_t count = 1 + random() % 3; count > 0; --count) {
        is_chosen(2) ? add_packet(transport.substr(0, 8), 0x2000, id) : add_packet(transport.substr(8), 1, id);
      }
    } else {
      add_packet(transport, 0, 0);
    }
    pcap.advance(is_chosen(300) ? static_cast<int64_t>(random() % 1000) - 400 : is_chosen(20) ? 1 : 0);
    if (is_chosen(200)) {
      pcap.bytes.resize(pcap.bytes.size() - random() % 40);
      pcap.bytes += is_chosen(2) ? PcapBuilder().bytes : make_zeros(random() % 100);
    }
  }
  return pcap.bytes;
}

// reassemble compares the output with that of a run which is restored after each chunk.
TEST(State, EveryStateIsRestoredWithEqualLaterOutput) {
  constexpr size_t kMinLimitBytes = 65'536;
  constexpr size_t kMaxPacketBytes = 81'000;
  std::map<std::string, uint64_t> anomaly_counts;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const bool is_limited = seed % 2 == 0;
    const std::string capture = make_random_capture(random);
    auto report =
        reassemble(make_chunks(capture, 200 + random() % 1000), is_limited ? R"({"max_state_bytes": 65536})" : "{}");
    // One partial record and the packets after a time jump come on top.
    EXPECT_TRUE(!is_limited || report.max_state_bytes <= kMinLimitBytes + 2 * kMaxPacketBytes);
    anomaly_counts.merge(report.anomaly_counts);
  }
  for (const char* name : {"flow.evicted", "defrag.evicted", "stream.buffer_evicted"}) {
    EXPECT_TRUE(anomaly_counts.contains(name)) << name;
  }
}

TEST(StateLimit, ShortFlowsEvictNoIdleConnection) {
  using FrameBuilder = std::string (*)(Hosts hosts, bool is_reply);
  for (const FrameBuilder make_short_frame : std::initializer_list<FrameBuilder>{
           [](Hosts hosts, bool is_reply) {
             return make_ipv4(
                 kTcp, is_reply ? make_tcp(23, 50000, kSyn | kAck, 7, 1, "") : make_tcp(50000, 23, kSyn, 0, 0, ""),
                 hosts);
           },
           [](Hosts hosts, bool is_reply) {
             return make_ipv4(
                 kTcp, is_reply ? make_tcp(80, 50000, kRst | kAck, 7, 2, "") : make_tcp(50000, 80, kAck, 1, 7, "x"),
                 hosts);
           },
           [](Hosts hosts, bool is_reply) {
             return make_ipv4(kUdp, is_reply ? make_udp(53, 50000, "answer") : make_udp(50000, 53, "query"), hosts);
           },
           [](Hosts hosts, bool is_reply) {
             return make_ipv4(kUdp, is_reply ? make_udp(123, 50000, "time") : make_udp(50000, 123, "time"), hosts);
           }}) {
    // Established connections take most of the table, and the reply of a short flow follows 20 other ones.
    constexpr uint32_t kConnectionCount = 900;
    PcapBuilder pcap;
    for (uint32_t index = 0; index < kConnectionCount; ++index) {
      pcap.add(make_frame(make_ipv4(kTcp, make_tcp(40000 + index, 443, kAck | kPsh, 1, 1, "x"))));
      pcap.add(make_frame(make_ipv4(kTcp, make_tcp(443, 40000 + index, kAck, 1, 2, ""), {2, 1})));
    }
    constexpr uint32_t kShortFlowCount = 5000;
    for (uint32_t index = 0; index < kShortFlowCount + 20; ++index) {
      pcap.advance(index % 50 == 0 ? 1 : 0);
      if (index < kShortFlowCount) {
        pcap.add(make_frame(make_short_frame({100 + index, 2}, false)));
      }
      if (index >= 20) {
        pcap.add(make_frame(make_short_frame({2, 80 + index}, true)));
      }
    }
    auto report = reassemble(pcap.bytes, kLimitedSettings);
    EXPECT_GT(report.anomaly_counts["flow.evicted"], 4000);
    EXPECT_EQ(report.flows.size(), kConnectionCount + kShortFlowCount);
    report.flows.resize(kConnectionCount);
    EXPECT_EQ(std::ranges::count(report.flows, FlowEndReason::kShutdown, &ReportedFlow::reason), kConnectionCount);
  }
}

}  // namespace
}  // namespace eagerpipe::testing
