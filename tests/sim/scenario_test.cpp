#include <random>

#include <gmock/gmock.h>

#include "bench/check/report.h"
#include "sim/scenario/scenario_cluster.h"
#include "sim/scenario/simulated_scenario.h"
#include "sim/scenario/sparse_disk.h"

namespace eagerpipe::sim {
namespace {

const std::filesystem::path kScenarioDirectory = EAGERPIPE_SOURCE_DIRECTORY "/bench/scenarios";

std::string read_scenario(const std::filesystem::path& path) {
  return bench::read_scenario_text(kScenarioDirectory / path, {});
}

TEST(SimulatedScenarioTest, StormStallsStreamsForLongerThanTheElectionTimeoutAndPasses) {
  const bench::Report report = bench::create_report(simulate_scenario(read_scenario("faults/crash_node.json")));
  EXPECT_TRUE(report["passed"]) << bench::format_report(report);
  EXPECT_THAT(report["metrics"]["max_stall_s"].get<double>(), testing::AllOf(testing::Gt(0.5), testing::Lt(2)));
}

TEST(SimulatedScenarioTest, RepairUnderLoadFollowsTheElections) {
  auto scenario = nlohmann::json::parse(read_scenario("faults/crash_node.json"));
  scenario["partition_count"] = 256;
  scenario["stream_classes"] = {{{"name", "steady"},
                                 {"count", 100},
                                 {"total_mbit_s", 100},
                                 {"max_chunk_bytes", 100'000},
                                 {"flush_interval_ms", 200}}};
  scenario["pass_criteria"] = {{{"metric", "lost_chunk_count"}, {"max", 0}},
                               {{"metric", "max_stall_s"}, {"max", 2}},
                               {{"metric", "max_time_to_full_replication_s"}, {"min", 2.5}, {"max", 6}}};
  scenario["stages"]["costs"]["classification"]["result_bytes"] = 16'000;
  const bench::Report report = bench::create_report(simulate_scenario(scenario.dump()));
  EXPECT_TRUE(report["passed"]) << bench::format_report(report);
}

TEST(SimulatedScenarioTest, BacklogOfAFailoverYieldsWhenIngressPortsAreNearlyFull) {
  auto scenario = nlohmann::json::parse(read_scenario("faults/slow_holder_ports.json"));
  scenario["duration_s"] = 12;
  scenario["faults"][0]["target"]["select"] = "first";
  for (auto& stream_class : scenario["stream_classes"]) {
    stream_class["total_mbit_s"] = 120;
  }
  const auto get_unaffected_ratio = [&](const std::vector<std::string>& settings) -> double {
    return bench::create_report(
        simulate_scenario(scenario.dump(), settings))["metrics"]["min_unaffected_throughput_ratio"];
  };
  // One elephant chunk changes a run's ratio by this much.
  constexpr double kChunkRatio = 0.026;
  constexpr int kSeedCount = 6;
  double paced_sum = 0;
  double unpaced_sum = 0;
  for (int index = 0; index < kSeedCount; ++index) {
    const double ratio = get_unaffected_ratio({});
    EXPECT_GE(ratio, 0.8) << "seed " << scenario["seed"];
    paced_sum += ratio;
    unpaced_sum += get_unaffected_ratio({"recovery.pacing=false", "admission.enabled=false"});
    scenario["seed"] = scenario["seed"].get<int>() + 1;
  }
  constexpr double kMinMeanRatio = 0.97;
  EXPECT_GE(paced_sum / kSeedCount, kMinMeanRatio);
  EXPECT_LT(unpaced_sum / kSeedCount, kMinMeanRatio);
  EXPECT_GT((paced_sum - unpaced_sum) / kSeedCount, kChunkRatio);
}

TEST(SimulatedScenarioTest, UnfinishedResultsThatFillTheSinkLogAreAllDelivered) {
  auto scenario = nlohmann::json::parse(read_scenario("faults/crash_node.json"));
  scenario.merge_patch(nlohmann::json::parse(R"({
    "duration_s": 1.5, "drain_timeout_s": 60, "faults": [],
    "nodes": {"classification": {"port_rates_mbit_s": [4000]},
              "sink": {"count": 3, "port_rates_mbit_s": [4000], "log_limit_bytes": 67108864}},
    "stages": {"costs": {"classification": {"result_bytes": 8000000}}},
    "stream_classes": [{"name": "large", "count": 30, "total_mbit_s": 1, "max_chunk_bytes": 400000,
                        "flush_interval_ms": 1000, "flush_phase": "aligned"}],
    "pass_criteria": [{"metric": "lost_chunk_count", "max": 0}, {"metric": "incorrect_result_count", "max": 0}]})"));
  const bench::Report report = bench::create_report(simulate_scenario(scenario.dump()));
  EXPECT_TRUE(report["passed"]) << bench::format_report(report);
}

TEST(SimulatedScenarioTest, RefusesAnUnknownSettingAndAFaultThatItCannotApply) {
  EXPECT_THROW(simulate_scenario(read_scenario("faults/crash_node.json"), {"transport.credit=false"}), Error);
  EXPECT_THAT([] { simulate_scenario(read_scenario("faults/disconnect_taps.json")); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("disconnect_taps")));
}

TEST(SimulatedScenarioTest, AcceptsItsScenarioFiles) {
  for (const auto& entry : std::filesystem::directory_iterator(kScenarioDirectory / "simulated")) {
    EXPECT_NO_THROW(check_simulated_scenario(bench::parse_scenario(read_scenario(entry)))) << entry;
  }
}

TEST(SparseDiskTest, ReadsWhatOverlappingWritesLeft) {
  Simulation simulation(1);
  DiskImage image;
  SparseDisk disk(simulation.add_process("node"), image);
  std::mt19937 random(1);
  Bytes expected(2000);
  for (int count = 0; count < 500; ++count) {
    Bytes data(random() % 400);
    std::ranges::generate(data, [&] { return random() % 100 == 0 ? random() : 0; });
    const ByteView view = data;
    const size_t write_offset = random() % 1600;
    std::ranges::copy(data, expected.begin() + write_offset);
    disk.write(1, write_offset, {&view, 1}, [](std::error_code /*error*/) {});

    Bytes actual(random() % 400, 0xff);
    DiskRead read{1, random() % 1600, actual};
    disk.read({&read, 1}, [] {});
    simulation.run_for(10ms);
    ASSERT_THAT(actual, testing::ElementsAreArray(&expected[read.offset], actual.size()));
  }
}

}  // namespace
}  // namespace eagerpipe::sim
