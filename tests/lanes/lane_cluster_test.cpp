// A stream in lanes on a simulated cluster with the built-in stages. Its results must equal those of LanePipeline.
#include <random>
#include <regex>
#include <sstream>

#include <gmock/gmock.h>

#include "lanes/lane_sender.h"
#include "pipeline/stage_registry.h"
#include "tests/ingress/ingress_fixture.h"
#include "tests/lanes/lane_captures.h"

namespace eagerpipe::sim {
namespace {

using eagerpipe::testing::TestChunk;

constexpr uint16_t kLaneCount = 4;
constexpr Duration kMaxStallTime = 10s;

/// Sends one chunk per interval, like `send --lanes` with its window.
class LaneTap final : TapStreamHandler {
 public:
  LaneTap(std::unique_ptr<ClientProcess> client, const std::vector<TestChunk>& chunks, Duration interval)
      : client_(std::move(client)), chunks_(chunks), interval_(interval) {
    stream_.set_lanes({.count = kLaneCount});
  }

  SimulatedProcess& get_process() const { return client_->process; }

  /// The tap sends no chunk from this one on, and no header from that one on.
  size_t end_sequence = SIZE_MAX;
  size_t header_end_sequence = SIZE_MAX;
  uint64_t accepted_count = 0;
  std::optional<StreamRefused> refusal;
  std::string busy_reason;

 private:
  static constexpr uint64_t kMaxUnacceptedCount = 32;

  void on_opened(const StreamOpened& opened) override {
    next_sequence_ = accepted_count = opened.position.next_sequence;
    if (opened.position.is_closed) {
      return;
    }
    lanes_.emplace(client_->process, std::vector{&loop_}, kDefaultTenant, opened.lanes, 0,
                   LaneSender::Handlers{[this](const StreamRefused& reply) { on_refused(reply); }, [](const Busy&) {}});
    for (const TestChunk& chunk : std::span(chunks_).first(next_sequence_)) {
      lanes_->skip_input({chunk.bytes.begin(), chunk.bytes.end()});
    }
    timer_.start_periodic(interval_);
  }

  void send_round() {
    if (next_sequence_ < std::min({chunks_.size(), end_sequence, accepted_count + kMaxUnacceptedCount})) {
      const auto& [chunk, bytes] = chunks_[next_sequence_++];
      lanes_->send_round(chunk, {bytes.begin(), bytes.end()});
      stream_.wake();
    }
  }

  std::optional<TapChunk> start_chunk(uint64_t sequence) override {
    if (sequence >= std::min(next_sequence_, header_end_sequence)) {
      return std::nullopt;
    }
    const auto& [chunk, bytes] = chunks_[sequence];
    return TapChunk{make_round_header({chunk})};
  }

  size_t read_chunk(MutableByteView /*destination*/) override { return 0; }
  void on_accepted(uint64_t next_sequence) override { accepted_count = next_sequence; }
  void on_busy(const Busy& busy) override { busy_reason = busy.reason; }
  void on_refused(const StreamRefused& reply) override { refusal = refusal.value_or(reply); }

  std::unique_ptr<ClientProcess> client_;
  const std::vector<TestChunk>& chunks_;
  Duration interval_;
  TapClient tap_client_{client_->process, client_->pool, client_->transport, client_->map};
  LaneLoop loop_{client_->process, tap_client_, client_->map};
  TapStream stream_{tap_client_, kDefaultTenant, "uplink", *this};
  std::optional<LaneSender> lanes_;
  uint64_t next_sequence_ = 0;
  Timer timer_{client_->process, [this] { send_round(); }};
};

/// Appends every result, and commits it.
class LineReader final : ConsumerHandler {
 public:
  LineReader(std::unique_ptr<ClientProcess> client, uint64_t consumer_id)
      : client_(std::move(client)),
        consumer_(client_->process, client_->transport, client_->map, {.subscription = {consumer_id}}, *this) {}

  ConsumerClient& get_client() { return consumer_; }

  std::string lines;
  bool has_ended = false;
  /// In the tap's input.
  uint64_t end_offset = 0;

 private:
  void on_result(const ResultHeader& header, ByteView bytes) override {
    lines += to_text(bytes);
    if (!header.is_partial) {
      const auto chunk = nlohmann::json::parse(lines.substr(lines.rfind('\n', lines.size() - 2) + 1)).at("chunk");
      end_offset = chunk["offset"].get<uint64_t>() + chunk["bytes"].get<uint64_t>();
    }
    has_ended = header.is_last;
    consumer_.commit_cursors(consumer_.take_advanced_cursors());
  }
  void on_results_missing(const ResultsMissing& /*missing*/) override { ADD_FAILURE() << "results are missing"; }
  void on_refused(const std::string& message) override { ADD_FAILURE() << message; }

  std::unique_ptr<ClientProcess> client_;
  ConsumerClient consumer_;
};

class LaneClusterTest : public IngressFixture {
 protected:
  void start_lane_cluster(const std::function<void(NodeConfig&)>& edit_config = nullptr) {
    schedule_.roles = {{"controller", 2},         {"ingress", 3},        {"reassembly", 2}, {"decode", 2},
                       {"feature_extraction", 2}, {"classification", 2}, {"sink", 3}};
    schedule_.stages.resize(4);
    schedule_.partition_count = 16;
    start_cluster(
        [&](NodeConfig& config) {
          config.initial_map = create_initial_map(schedule_.partition_count, make_default_pipeline());
          if (edit_config) {
            edit_config(config);
          }
        },
        [this](NodeEnvironment& environment) {
          // The audit of the disks expects every stream's results in the sink.
          environment.open_disk = [this](EventLoop& loop, DiskImage& image) {
            return std::make_unique<SimulatedDisk>(loop, image, schedule_.disk_latency);
          };
          environment.create_stage = create_stage;
        });
    reader_.emplace(cluster_->create_client("reader"), get_map().consumers.front().id);
  }

  void set_input(uint32_t byte_count, uint32_t chunk_bytes, TrafficShape shape = TrafficShape::kMixed,
                 double bits_per_s = 2e6) {
    chunks_ = eagerpipe::testing::cut_capture(eagerpipe::testing::generate_capture(byte_count, bits_per_s, shape),
                                              chunk_bytes);
  }

  /// Replaces the tap, as after a crash.
  void start_tap(Duration interval = 20ms) {
    if (tap_ != nullptr) {
      tap_->get_process().kill();
    }
    tap_ = std::make_unique<LaneTap>(cluster_->create_client("tap" + std::to_string(tap_count_++)), chunks_, interval);
  }

  SimulatedNode& get_merge_node() {
    return get_holder(kIngressRole, 0, get_map().get_partition(kDefaultTenant, "uplink"));
  }

  nlohmann::json send_to_ingress(std::string_view request, const nlohmann::json& arguments = nlohmann::json::object()) {
    nlohmann::json answers = nlohmann::json::array();
    for (SimulatedNode& node : cluster_->get_nodes()) {
      for (const nlohmann::json& answer : node.get_role() == kIngressRole ? node.send_role_request(request, arguments)
                                                                          : std::vector<nlohmann::json>()) {
        answers.insert(answers.end(), answer.begin(), answer.end());
      }
    }
    return answers;
  }

  void send_stream_command(std::string_view request, const std::string& name = "uplink") {
    get_holder(kIngressRole, 0, get_map().get_partition(kDefaultTenant, name))
        .send_role_request(request, {{"tenant", kDefaultTenant}, {"name", name}});
  }

  /// The stream has ended, every lane has released its log space, and no node has exceeded its buffer limit (P5).
  void expect_end() {
    ASSERT_TRUE(wait_until([&] { return reader_->has_ended; }, 120s)) << send_to_ingress("streams").dump(1);
    EXPECT_TRUE(poll_until([&] {
      return std::ranges::all_of(send_to_ingress("streams"),
                                 [](const auto& entry) { return entry["state"] == "finished"; });
    })) << send_to_ingress("streams").dump(1);
    EXPECT_TRUE(std::ranges::none_of(cluster_->get_nodes(), &SimulatedNode::has_exceeded_buffer_limit));
  }

  void expect_results() {
    expect_end();
    const std::string expected = eagerpipe::testing::analyze_chunks(chunks_, kLaneCount);
    const size_t offset = std::ranges::mismatch(reader_->lines, expected).in1 - reader_->lines.begin();
    EXPECT_EQ(reader_->lines.substr(offset, 300), expected.substr(offset, 300)) << "at offset " << offset;
  }

  /// The expected input of a stream that ingress has closed after `chunk_count` chunks.
  void truncate_input(size_t chunk_count) {
    const uint64_t offset = chunks_[chunk_count].info.offset;
    chunks_.resize(chunk_count);
    chunks_.push_back({{.sequence = chunk_count, .offset = offset, .is_last = true}});
  }

  std::vector<TestChunk> chunks_;
  std::optional<LineReader> reader_;
  std::unique_ptr<LaneTap> tap_;
  int tap_count_ = 0;
};

TEST_F(LaneClusterTest, ResultsEqualThoseOfOneProcess) {
  start_lane_cluster();
  set_input(3'000'000, 30'000);
  start_tap();
  EXPECT_TRUE(wait_until([&] { return reader_->has_ended; }, 20ms * chunks_.size() + 300ms));
  expect_results();
  EXPECT_EQ(tap_->accepted_count, chunks_.size());
  EXPECT_FALSE(tap_->refusal);
}

// Each lane has enough flows for its snapshots to be paced.
TEST_F(LaneClusterTest, LargeStateSurvivesTheLossOfItsStages) {
  schedule_.shard_log_limit_bytes *= 16;
  start_lane_cluster();
  set_input(2'400'000, 20'000, TrafficShape::kOnePacketFlows);
  start_tap(600ms);
  const auto has_large_checkpoint = [](const nlohmann::json& stream) {
    return stream["name"] == "uplink" || stream["checkpoint_count"] > 70;
  };
  ASSERT_TRUE(poll_until([&] { return tap_->accepted_count > 70; }, 60s));
  ASSERT_TRUE(poll_until([&] { return std::ranges::all_of(send_to_ingress("streams"), has_large_checkpoint); }, 35s));
  ASSERT_FALSE(reader_->has_ended);
  for (const char* name : {"reassembly-0", "decode-1"}) {
    cluster_->get_node(name).stop(false);
  }
  expect_results();
}

class LanePipelineChangeTest : public LaneClusterTest, public ::testing::WithParamInterface<TrafficShape> {};

// Slow ports stretch the lanes' results, so that routes change their version within a round.
TEST_P(LanePipelineChangeTest, RepeatsNoRecord) {
  const bool is_flood = GetParam() == TrafficShape::kOnePacketFlows;
  schedule_.shard_log_limit_bytes *= 16;
  start_lane_cluster();
  set_input(is_flood ? 2'000'000 : 12'000'000, is_flood ? 250'000 : 300'000, GetParam(), 1e5);
  start_tap(6000ms / chunks_.size());
  simulation_.get_fabric().set_port("decode-0", 0, {.rate_mbit_s = is_flood ? 2 : 0.5});
  for (int change = 0; change < 20; ++change) {
    nlohmann::json stages;
    for (const StageSpec& stage : get_map().pipelines.back().stages) {
      // No input reaches these limits, so every version has the same results.
      const nlohmann::json settings =
          stages.empty() ? nlohmann::json{{"max_unanswered_flows_per_s", 100'000 + change}} : nlohmann::json::object();
      stages.push_back({{"role", stage.role}, {"type", stage.type}, {"settings_json", settings.dump()}});
    }
    cluster_->send_request("apply_pipeline", {{"stages", stages}});
    simulation_.run_for(300ms);
  }
  ASSERT_TRUE(wait_until([&] { return reader_->has_ended; }, 30s));
  EXPECT_GT(get_map().pipelines.back().version, 10U);
  reader_->lines =
      std::regex_replace(reader_->lines, std::regex(R"("pipeline_version":\d+)"), R"("pipeline_version":1)");
  expect_results();
}

INSTANTIATE_TEST_SUITE_P(Shapes, LanePipelineChangeTest,
                         ::testing::Values(TrafficShape::kMixed, TrafficShape::kOnePacketFlows));

TEST_F(LaneClusterTest, NewTapReplacesTheRoundsThatAreNotAccepted) {
  start_lane_cluster();
  set_input(1'000'000, 30'000);
  start_tap();
  tap_->header_end_sequence = 10;
  tap_->end_sequence = 20;
  simulation_.run_for(8s);
  ASSERT_EQ(tap_->accepted_count, 10);
  // The next tap cuts the rest elsewhere.
  std::string rest;
  for (; chunks_.size() > 11; chunks_.pop_back()) {
    rest.insert(0, chunks_.back().bytes);
  }
  chunks_[10].bytes += rest;
  chunks_[10].info.byte_count = chunks_[10].bytes.size();
  chunks_[10].info.is_last = true;
  start_tap();
  tap_->end_sequence = 10;
  simulation_.run_for(1s);
  // The lanes' logs must have the rewind.
  for (SimulatedNode& node : cluster_->get_nodes()) {
    if (node.get_role() == kIngressRole) {
      node.stop(true);
      node.start();
    }
  }
  simulation_.run_for(5s);
  tap_->end_sequence = SIZE_MAX;
  expect_results();
  EXPECT_FALSE(tap_->refusal);
}

TEST_F(LaneClusterTest, CloseEndsTheFlowsOfTheAcceptedRounds) {
  start_lane_cluster();
  set_input(1'000'000, 30'000);
  start_tap();
  tap_->header_end_sequence = 10;
  tap_->end_sequence = 20;
  simulation_.run_for(2s);
  send_stream_command("close_stream");
  ASSERT_TRUE(wait_until([&] { return tap_->refusal.has_value(); }));
  truncate_input(10);
  expect_results();
}

TEST_F(LaneClusterTest, AbandonedStreamEndsAfterAFailoverOfItsLanes) {
  start_lane_cluster([](NodeConfig& config) { config.ingress.abandon_timeout = 10s; });
  set_input(1'000'000, 30'000);
  start_tap();
  tap_->end_sequence = 10;
  simulation_.run_for(2s);
  tap_->get_process().kill();
  tap_.reset();
  cluster_->get_node("ingress-1").stop(false);
  truncate_input(10);
  expect_results();
}

TEST_F(LaneClusterTest, StreamWithoutARoundCanBeClosed) {
  start_lane_cluster();
  set_input(100'000, 30'000);
  start_tap();
  tap_->header_end_sequence = 0;
  simulation_.run_for(1s);
  send_stream_command("close_stream");
  truncate_input(0);
  expect_results();
}

TEST_F(LaneClusterTest, AbortOfTheStreamOrOfALaneEndsAll) {
  start_lane_cluster();
  set_input(3'000'000, 30'000);
  start_tap();
  simulation_.run_for(1s);
  const nlohmann::json streams = send_to_ingress("streams");
  const auto lane = std::ranges::find_if(streams, [](const auto& entry) { return entry["name"] != "uplink"; });
  send_stream_command("abort_stream", (*lane)["name"]);
  expect_end();
  uint64_t end_offset = 0;
  std::istringstream lines(reader_->lines);
  for (std::string line; std::getline(lines, line);) {
    if (const nlohmann::json event = nlohmann::json::parse(line); event["event_type"] == "chunk") {
      EXPECT_EQ(event["chunk"]["offset"], end_offset);
      end_offset += event["chunk"]["bytes"].get<uint64_t>();
    }
  }
  EXPECT_GT(end_offset, 0U);
  EXPECT_THAT(reader_->lines, ::testing::HasSubstr(fmt::format("aborted at offset {};", end_offset)));
  EXPECT_EQ(tap_->refusal.value().cause, StreamRefused::Cause::kDataLost);
}

TEST_F(LaneClusterTest, FullSinkGivesBusyRepliesAndLosesNothing) {
  start_lane_cluster([](NodeConfig& config) { config.log.limit_bytes = (config.role == kSinkRole ? 8U : 64U) << 20; });
  set_input(3'000'000, 20'000, TrafficShape::kOnePacketFlows, 1e5);
  reader_->get_client().set_paused(true);
  start_tap();
  ASSERT_TRUE(wait_until([&] { return tap_->busy_reason.find("sink") != std::string::npos; }, 60s));
  reader_->get_client().set_paused(false);
  expect_results();
}

TEST_F(LaneClusterTest, LanesThatAreAheadLeaveLogSpaceForTheOthers) {
  start_lane_cluster();
  set_input(40'000'000, 1'000'000, TrafficShape::kMixed, 1e9);
  for (const char* name : {"decode-0", "decode-1"}) {
    cluster_->get_node(name).set_paused(true);
  }
  start_tap(1ms);
  simulation_.run_for(15s);
  for (const char* name : {"decode-0", "decode-1"}) {
    cluster_->get_node(name).set_paused(false);
  }
  expect_results();
}

class LaneFaultTest : public LaneClusterTest, public ::testing::WithParamInterface<uint64_t> {};

/// While each part of the input is sent, nodes of several roles crash, lose power or pause at once, and the tap may
/// crash.
TEST_P(LaneFaultTest, ResultsAreExactAndStallsAreBounded) {
  constexpr size_t kStepCount = 4;
  std::mt19937_64 random(GetParam());
  // The rounds of a flood have several merged chunks, and its state needs a larger log.
  const bool is_flood = GetParam() % 2 == 1;
  schedule_.shard_log_limit_bytes *= is_flood ? 16 : 1;
  start_lane_cluster();
  set_input(is_flood ? 3'000'000 : 6'000'000, is_flood ? 250'000 : 20'000,
            is_flood ? TrafficShape::kOnePacketFlows : TrafficShape::kMixed, is_flood ? 1e5 : 2e6);
  const Duration interval = is_flood ? 50ms : 10ms;
  start_tap(interval);
  for (size_t step = 1; step <= kStepCount; ++step) {
    const size_t end_sequence = chunks_.size() * step / kStepCount;
    const Duration duration = interval * (chunks_.size() / kStepCount + 1);
    tap_->end_sequence = end_sequence;
    simulation_.run_for(Duration(random() % duration.count()));
    std::vector<SimulatedNode*> nodes;
    for (const RolePlan& role : std::span(schedule_.roles).subspan(1)) {
      if (role.name == kIngressRole && random() % 2 == 0) {
        nodes.push_back(&get_merge_node());
      } else if (random() % 2 == 0) {
        nodes.push_back(&cluster_->get_node(role.name + "-" + std::to_string(random() % role.node_count)));
      }
    }
    const uint64_t kind = random() % 3;
    for (SimulatedNode* const node : nodes) {
      kind == 2 ? node->set_paused(true) : node->stop(kind == 1);
    }
    if (random() % 3 == 0) {
      start_tap(interval);
      tap_->end_sequence = end_sequence;
    }
    const ChunkInfo& last = chunks_[end_sequence - 1].info;
    ASSERT_TRUE(wait_until([&] { return reader_->end_offset == last.offset + last.byte_count; }, kMaxStallTime))
        << "step " << step;
    for (SimulatedNode* const node : nodes) {
      kind == 2 ? node->set_paused(false) : node->start();
    }
    ASSERT_TRUE(poll_until(
        [&] { return cluster_->is_fully_replicated(kIngressRole) && cluster_->is_fully_replicated(kSinkRole); }, 60s));
    // A stage node that has returned must pass its probe.
    simulation_.run_for(5s);
    ASSERT_FALSE(tap_->refusal) << tap_->refusal->message;
  }
  expect_results();
}

INSTANTIATE_TEST_SUITE_P(Seeds, LaneFaultTest, ::testing::Range<uint64_t>(0, 8));

}  // namespace
}  // namespace eagerpipe::sim
