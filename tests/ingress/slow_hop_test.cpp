// How one stream leaves a slow stage node, in virtual time.
#include <gmock/gmock.h>

#include "sim/cluster/cluster.h"
#include "sim/cluster/virtual_time_logger.h"

namespace eagerpipe::sim {
namespace {

constexpr size_t kPortCount = 2;
constexpr double kFastRateMbitS = 200;
constexpr double kSlowRateMbitS = 5;

/// Records the sequence of each chunk that the processors of a stage begin.
class RecordingStage final : public Stage {
 public:
  RecordingStage(std::unique_ptr<Stage> stage, std::vector<uint64_t>& sequences)
      : stage_(std::move(stage)), sequences_(sequences) {}

  std::unique_ptr<StreamProcessor> create_processor(const StreamInfo& stream, uint32_t pipeline_version,
                                                    ByteView snapshot) override {
    return std::make_unique<Processor>(stage_->create_processor(stream, pipeline_version, snapshot), sequences_);
  }

 private:
  class Processor final : public StreamProcessor {
   public:
    Processor(std::unique_ptr<StreamProcessor> inner, std::vector<uint64_t>& sequences)
        : inner_(std::move(inner)), sequences_(sequences) {}

    void begin_chunk(const ChunkInfo& chunk, StageOutput& output) override {
      sequences_.push_back(chunk.sequence);
      inner_->begin_chunk(chunk, output);
    }
    size_t process(ByteView input, StageOutput& output) override { return inner_->process(input, output); }
    bool finish_chunk(const ChunkInfo& chunk, StageOutput& output) override {
      return inner_->finish_chunk(chunk, output);
    }
    void write_snapshot(Bytes& snapshot) const override { inner_->write_snapshot(snapshot); }

   private:
    std::unique_ptr<StreamProcessor> inner_;
    std::vector<uint64_t>& sequences_;
  };

  std::unique_ptr<Stage> stage_;
  std::vector<uint64_t>& sequences_;
};

using SequencesByRole = std::map<std::string, std::vector<uint64_t>>;

StageCreator add_recording(const StageCreator& create_stage, SequencesByRole& sequences) {
  return [create_stage, &sequences](const StageSpec& spec) {
    return std::make_unique<RecordingStage>(create_stage(spec), sequences[spec.role]);
  };
}

class SlowHopTest : public testing::Test {
 protected:
  /// Starts a stream that sends a chunk per `chunk_interval`.
  void start_stream(double stage_rate_mbit_s, int chunk_count, Duration chunk_interval) {
    for (int index = 0; index < chunk_count; ++index) {
      schedule_.streams.front().chunks.push_back({index * chunk_interval, chunk_bytes_});
    }
    history_.emplace(simulation_, schedule_);
    cluster_.emplace(simulation_, schedule_, *history_, [this](NodeEnvironment& environment) {
      environment.create_isolated_stage = add_recording(environment.create_stage, isolated_sequences_);
      environment.create_stage = add_recording(environment.create_stage, ordinary_sequences_);
    });
    set_stage_port_rate(stage_rate_mbit_s);
    ASSERT_TRUE(cluster_->create_consumer());
    cluster_->start_load();
  }

  void set_port_rate(const std::string& node_name, double rate_mbit_s) {
    for (size_t port_index = 0; port_index < kPortCount; ++port_index) {
      simulation_.get_fabric().set_port(node_name, port_index, {.rate_mbit_s = rate_mbit_s});
    }
  }

  void set_stage_port_rate(double rate_mbit_s) {
    for (const char* name : {"stage0-0", "stage0-1", "stage0-2"}) {
      set_port_rate(name, rate_mbit_s);
    }
  }

  /// Those that have `stream_count` streams.
  std::vector<SimulatedNode*> list_nodes(int stream_count, std::string_view role = "stage0") {
    std::vector<SimulatedNode*> nodes;
    for (SimulatedNode& node : cluster_->get_nodes()) {
      if (node.get_role() == role && node.get_shard_statuses().front()["role"]["stream_count"] == stream_count) {
        nodes.push_back(&node);
      }
    }
    return nodes;
  }

  SimulatedNode& get_hop() { return *list_nodes(1).at(0); }

  int count_reroutes() {
    int count = 0;
    for (SimulatedNode& node : cluster_->get_nodes()) {
      count += node.get_role() == kIngressRole
                   ? node.get_shard_statuses().front()["role"].at("reroute_count").get<int>()
                   : 0;
    }
    return count;
  }

  void wait_for_results() {
    EXPECT_TRUE(simulation_.run_until([this] { return history_->is_complete(true); }, 60s));
    EXPECT_EQ(history_->get_violation(), "");
  }

  Schedule schedule_{.roles = {{"controller", 1}, {"ingress", 2}, {"stage0", 3}, {"sink", 2}},
                     .stages = {{}},
                     .partition_count = 1,
                     .port_count = kPortCount,
                     .port = {.rate_mbit_s = kFastRateMbitS},
                     .shard_log_limit_bytes = 1U << 30,
                     .tap_count = 1,
                     .streams = {{"stream"}}};
  uint32_t chunk_bytes_ = 1'000'000;
  Simulation simulation_{1};
  VirtualTimeLogger logger_{simulation_, spdlog::level::off};
  SequencesByRole isolated_sequences_;
  SequencesByRole ordinary_sequences_;
  std::optional<History> history_;
  std::optional<Cluster> cluster_;
};

TEST_F(SlowHopTest, BulkStreamOnEquallySlowNodesIsReroutedAtMostOnce) {
  start_stream(kSlowRateMbitS, 25, 0s);
  wait_for_results();
  EXPECT_LE(count_reroutes(), 1);
}

TEST_F(SlowHopTest, StreamWithLittleLoadLeavesASecondSlowNode) {
  // 16 Mb/s is under three times what a slow node carries, so only the frames' round trips show a higher capacity.
  start_stream(kFastRateMbitS, 40, 500ms);
  simulation_.run_for(2s);
  const std::string first_node_name = get_hop().get_name();
  set_port_rate(first_node_name, kSlowRateMbitS);
  simulation_.run_for(8s);
  EXPECT_EQ(count_reroutes(), 1);
  set_port_rate(first_node_name, kFastRateMbitS);
  set_port_rate(get_hop().get_name(), kSlowRateMbitS);
  wait_for_results();
  EXPECT_EQ(count_reroutes(), 2);
}

TEST_F(SlowHopTest, ChunkThatIsSlowOnEveryHopIsNotRestartedForever) {
  start_stream(kFastRateMbitS, 2, 3s);
  simulation_.run_for(2s);
  set_stage_port_rate(1);
  wait_for_results();
  EXPECT_EQ(count_reroutes(), 1);
}

/// The hop hangs while it receives one chunk, which must not hang the next node too. Later chunks cannot be the cause.
class HungHopTest : public SlowHopTest {
 protected:
  static constexpr int kHangingSequence = 8;
  static constexpr Duration kChunkInterval = 250ms;

  void SetUp() override {
    schedule_.roles.insert(schedule_.roles.end() - 1, {"stage1", 2});
    schedule_.stages.emplace_back();
    schedule_.roles[1].node_count = 3;
    schedule_.roles.back().node_count = 3;
    start_stream(kFastRateMbitS, 20, kChunkInterval);
    simulation_.run_for(kHangingSequence * kChunkInterval + 10ms);
  }

  SimulatedNode& get_primary(std::string_view role) { return *list_nodes(1, role).at(0); }

  /// Returns once the stream has all its results.
  void hang_hop_and_stop(const std::vector<SimulatedNode*>& nodes) {
    get_hop().set_paused(true);
    simulation_.run_for(200ms);
    for (SimulatedNode* node : nodes) {
      node->stop(false);
    }
    wait_for_results();
  }
};

TEST_F(HungHopTest, OnlyTheChunkInFlightRunsIsolatedAfterASlowHopReport) {
  get_hop().set_paused(true);
  simulation_.run_for(TransportSettings{}.link_timeout - 100ms);
  EXPECT_EQ(count_reroutes(), 1);
  wait_for_results();
  EXPECT_THAT(isolated_sequences_["stage0"], testing::ElementsAre(kHangingSequence));
}

TEST_F(HungHopTest, OnlyTheChunkInFlightRunsIsolatedAfterALinkTimeout) {
  get_hop().set_paused(true);
  // A hop without peers is never reported as slow.
  const std::vector<SimulatedNode*> peers = list_nodes(0);
  for (SimulatedNode* peer : peers) {
    peer->stop(false);
  }
  simulation_.run_for(2 * TransportSettings{}.link_timeout);
  peers.front()->start();
  wait_for_results();
  EXPECT_THAT(isolated_sequences_["stage0"], testing::ElementsAre(kHangingSequence));
}

TEST_F(HungHopTest, NewIngressPrimaryIsolatesNothingAtHopsThatRun) {
  get_primary(kIngressRole).stop(false);
  wait_for_results();
  EXPECT_THAT(isolated_sequences_, testing::IsEmpty());
}

TEST_F(HungHopTest, ChunkInFlightRunsIsolatedAfterTheIngressPrimaryChanges) {
  hang_hop_and_stop({&get_primary(kIngressRole)});
  EXPECT_THAT(isolated_sequences_["stage0"], testing::Contains(kHangingSequence));
  EXPECT_THAT(isolated_sequences_["stage1"], testing::IsEmpty());
}

TEST_F(HungHopTest, ChunkInFlightRunsIsolatedIfAnotherFailureEndsItsRouteFirst) {
  hang_hop_and_stop({&get_primary(kSinkRole)});
  EXPECT_THAT(isolated_sequences_["stage0"], testing::Contains(kHangingSequence));
  EXPECT_THAT(isolated_sequences_["stage1"], testing::IsEmpty());
}

TEST_F(HungHopTest, ChunkInFlightRunsIsolatedIfItsTapReconnectsFirst) {
  get_hop().set_paused(true);
  SimulatedTap& tap = *cluster_->taps.front();
  tap.get_process().refresh_time();
  tap.get_client().reset_links(20ms);
  wait_for_results();
  EXPECT_THAT(isolated_sequences_["stage0"], testing::Contains(kHangingSequence));
}

TEST_F(HungHopTest, NewPrimariesIsolateTheChunkAlthoughTheCheckpointNamesAnEarlierHop) {
  SimulatedNode& first_hop = get_hop();
  cluster_->send_request("drain_node", {{"name", first_hop.get_name()}, {"cancel", false}});
  simulation_.run_for(2 * kChunkInterval);
  cluster_->send_request("drain_node", {{"name", first_hop.get_name()}, {"cancel", true}});
  ASSERT_NE(&get_hop(), &first_hop);
  hang_hop_and_stop({&get_primary(kIngressRole), &get_primary(kSinkRole)});
  EXPECT_THAT(isolated_sequences_["stage0"], testing::Contains(kHangingSequence + 2));
}

class HungHopSmallChunkTest : public HungHopTest {
 protected:
  HungHopSmallChunkTest() { chunk_bytes_ = 1000; }
};

TEST_F(HungHopSmallChunkTest, NewIngressPrimaryIsolatesEveryChunkThatWasForwardedButNotAccepted) {
  SimulatedNode& primary = get_primary(kIngressRole);
  for (const SimulatedNode* peer : list_nodes(0, kIngressRole)) {
    simulation_.get_fabric().set_blocked(peer->get_name(), primary.get_name(), true);
  }
  simulation_.run_for(4 * kChunkInterval);
  const uint64_t forwarded_sequence = ordinary_sequences_["stage0"].back();
  ASSERT_GT(forwarded_sequence, kHangingSequence);
  hang_hop_and_stop({&primary});
  EXPECT_THAT(isolated_sequences_["stage0"], testing::Contains(forwarded_sequence));
}

TEST_F(HungHopTest, ChunkStaysIsolatedWhenTheIngressPrimaryChangesDuringItsReplay) {
  get_hop().set_paused(true);
  ASSERT_TRUE(simulation_.run_until([this] { return !isolated_sequences_["stage0"].empty(); }, 5s));
  get_primary(kIngressRole).stop(false);
  wait_for_results();
  EXPECT_THAT(isolated_sequences_["stage0"], testing::Contains(kHangingSequence).Times(2));
}

TEST_F(HungHopTest, ChunkStaysIsolatedWhenANodeOfAnotherStageFailsDuringItsReplay) {
  get_hop().set_paused(true);
  ASSERT_TRUE(simulation_.run_until([this] { return !isolated_sequences_["stage0"].empty(); }, 5s));
  // The paused node's route is still open at one of them.
  for (SimulatedNode& node : cluster_->get_nodes()) {
    if (node.get_role() == "stage1") {
      node.stop(false);
      node.start();
    }
  }
  wait_for_results();
  EXPECT_THAT(isolated_sequences_["stage0"], testing::Contains(kHangingSequence).Times(2));
}

}  // namespace
}  // namespace eagerpipe::sim
