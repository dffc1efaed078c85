#include "worker/section_runner.h"

#include <gmock/gmock.h>

#include "tests/client/client_fixture.h"

namespace eagerpipe {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr size_t kTurnBytes = 64U << 10;

class QueuedInput final : public ChannelReceiver {
 public:
  void set_handler(ReceiverHandler& /*handler*/) override {}
  const ChannelItem* peek() override { return items.empty() ? nullptr : &items.front(); }
  void consume(size_t size) override {
    items.front().bytes.remove_prefix(size);
    if (items.front().bytes.empty()) {
      items.pop_front();
    }
  }
  size_t get_queued_bytes() const override { return 0; }
  void send_reply(MessageType /*type*/, ByteView /*body*/) override {}

  std::deque<ChannelItem> items;
};

/// Records a message as its type in angle brackets, and a whole section as its parts.
class RecordingSender final : public ChannelSender {
 public:
  size_t get_writable_bytes() override { return kTurnBytes; }
  void send_data(const Slice& data) override { text.append(data.data(), data.data() + data.size()); }
  void send_message(MessageType type, ByteView body) override {
    types.push_back(type);
    if (type == WholeChunk::kType) {
      text += "<3>" + std::string(to_text(body.subspan(WholeChunk::kHeaderBytes))) + "<5>";
    } else {
      text += "<" + std::to_string(type) + ">";
    }
  }
  void set_share(TrafficShare /*share*/) override {}

  std::string text;
  std::vector<MessageType> types;
};

/// What the stage's calls do. By default it forwards its input, and its snapshot is the one that it was restored from.
struct Script {
  std::function<void()> create_processor = [] {};
  std::function<void(const ChunkInfo&, StageOutput&)> begin_chunk = [](const ChunkInfo&, StageOutput&) {};
  std::function<size_t(ByteView, StageOutput&)> process = [](ByteView input, StageOutput& output) {
    output.forward(input);
    return input.size();
  };
  std::function<bool(StageOutput&)> finish_chunk = [](StageOutput&) { return true; };
};

class ScriptedProcessor final : public StreamProcessor {
 public:
  ScriptedProcessor(const Script& script, ByteView snapshot)
      : script_(script), snapshot_(snapshot.begin(), snapshot.end()) {}

  void begin_chunk(const ChunkInfo& chunk, StageOutput& output) override { script_.begin_chunk(chunk, output); }
  size_t process(ByteView input, StageOutput& output) override { return script_.process(input, output); }
  bool finish_chunk(const ChunkInfo& /*chunk*/, StageOutput& output) override { return script_.finish_chunk(output); }
  void write_snapshot(Bytes& snapshot) const override { append_bytes(snapshot, snapshot_); }
  size_t get_state_bytes() const override { return snapshot_.size(); }

 private:
  const Script& script_;
  Bytes snapshot_;
};

class ScriptedStage final : public Stage {
 public:
  explicit ScriptedStage(const Script& script) : script_(script) {}

  std::unique_ptr<StreamProcessor> create_processor(const StreamInfo& /*stream*/, uint32_t /*pipeline_version*/,
                                                    ByteView snapshot) override {
    script_.create_processor();
    return std::make_unique<ScriptedProcessor>(script_, snapshot);
  }

 private:
  const Script& script_;
};

/// The parameter says whether the route is isolated.
class SectionRunnerTest : public testing::TestWithParam<bool> {
 protected:
  template <class Begin>
  void add_section(const Begin& begin, std::string_view data = "") {
    add_item(Begin::kType, encode(begin));
    if (!data.empty()) {
      add_item(kDataType, to_bytes(data));
    }
    add_item(SectionEnd::kType, {});
  }

  void add_item(MessageType type, ByteView bytes) {
    input.items.push_back({type, bytes.empty() ? Slice() : node.pool.copy(Reserve::kInput, bytes)});
  }

  template <class Whole>
  void add_whole_section(const Whole& header, std::string_view data) {
    Bytes body = encode(header);
    append_bytes(body, to_bytes(data));
    add_item(Whole::kType, body);
  }

  static std::string prefix_size(const std::string& snapshot) {
    const Bytes size = encode(uint64_t{snapshot.size()});
    return std::string(size.begin(), size.end()) + snapshot;
  }

  std::string run_turn() {
    RecordingSender sender;
    output.begin_turn(kTurnBytes);
    runner->run(input, output, kTurnBytes);
    output.send_to(sender);
    last_turn_types = sender.types;
    max_turn_bytes = std::max(max_turn_bytes, sender.text.size());
    return sender.text;
  }

  std::string run_all_turns() {
    std::string text;
    while (runner->is_ready(input)) {
      text += run_turn();
      simulation.run_for(1ms);
    }
    return text;
  }

  Simulation simulation{1};
  TestProcess node{simulation, "worker"};
  MapView map;
  ShardContext context{node.process, node.pool, node.transport, map};
  TurnOutput output{context};
  QueuedInput input;
  Script script;
  CallSlot slot;
  size_t max_turn_bytes = 0;
  std::vector<MessageType> last_turn_types;
  StageHost host{
      node.process, 0, 1, [this](const StageSpec&) { return std::make_unique<ScriptedStage>(script); }, {&slot}};
  PipelineSpec pipeline{.version = 1, .stages = {{.role = "scripted"}}};
  RouteOpen route{.partition = 5, .stream_id = 8, .pipeline_version = 1, .isolated_stages = GetParam() ? 1U : 0U};
  std::optional<SectionRunner> runner{std::in_place, host, route, pipeline, [] {}};
};

TEST_P(SectionRunnerTest, RestoresItsPartOfTheCheckpointAndKeepsTheNextSnapshotOffTheRoute) {
  const std::string snapshot(200'000, 's');
  add_section(RestoreBegin{}, prefix_size(snapshot) + "later stages");
  add_section(ChunkBegin{}, "data");
  add_item(Barrier::kType, encode(Barrier{}));
  add_section(ChunkBegin{}, "more");
  EXPECT_EQ(run_all_turns(), "<2>later stages<5><3>data<5><4><3>more<5>");
  EXPECT_TRUE(to_text(runner->take_snapshot().value_or(Bytes())) == snapshot);
  EXPECT_FALSE(runner->take_snapshot());
  EXPECT_EQ(runner->get_state_bytes(), snapshot.size());
  EXPECT_EQ(host.get_sandbox_count(), GetParam() ? 1 : 0);
}

TEST_P(SectionRunnerTest, KeepsOutputOfCallsThatIgnoreTheBudgetOutOfThePool) {
  const std::string first(5'000'000, 'b');
  const std::string last(5'000'001, 'f');
  const std::string data(10'000, 'd');
  script.begin_chunk = [&](const ChunkInfo&, StageOutput& output) { output.write(to_bytes(first)); };
  script.process = [](ByteView input, StageOutput& output) {
    for (int count = 0; count < 100; ++count) {
      output.forward(input);
    }
    return input.size();
  };
  script.finish_chunk = [&](StageOutput& output) {
    output.write(to_bytes(last));
    return true;
  };
  add_section(RestoreBegin{});
  add_section(ChunkBegin{}, data);
  EXPECT_TRUE(run_all_turns() == "<2><5><3>" + first + std::string(100 * data.size(), 'd') + last + "<5>");
  EXPECT_LE(max_turn_bytes, 2 * kTurnBytes);
  EXPECT_LT(node.pool.get_peak_bytes(), 1U << 20);
}

TEST_P(SectionRunnerTest, FailsCallThatWouldBeRepeatedForever) {
  script.finish_chunk = [](StageOutput&) { return false; };
  add_section(RestoreBegin{});
  add_section(ChunkBegin{});
  EXPECT_THAT([this] { run_all_turns(); },
              ThrowsMessage<CallError>(HasSubstr("finish_chunk failed: it returned false")));
}

TEST_P(SectionRunnerTest, FailsCallThatThrowsAnyType) {
  script.process = [](ByteView, StageOutput&) -> size_t { throw 1; };
  add_section(RestoreBegin{});
  add_section(ChunkBegin{}, "data");
  EXPECT_THAT([this] { run_all_turns(); }, ThrowsMessage<CallError>(HasSubstr("process failed")));
}

TEST_P(SectionRunnerTest, ResumesWholeSectionsAfterTheOutputWasFull) {
  script.process = [](ByteView input, StageOutput& output) {
    output.write(Bytes(kTurnBytes + 1, input.front()));
    return size_t{1};
  };
  add_section(RestoreBegin{});
  add_whole_section(WholeChunk{}, "ab");
  add_whole_section(WholeChunk{}, "");
  add_item(Barrier::kType, encode(Barrier{}));
  EXPECT_TRUE(run_all_turns() ==
              "<2><5><3>" + std::string(kTurnBytes + 1, 'a') + std::string(kTurnBytes + 1, 'b') + "<5><3><5><4>");
}

TEST_P(SectionRunnerTest, FirstStageRefusesPayloadThatChangedAfterItsReceipt) {
  add_section(RestoreBegin{});
  add_whole_section(WholeChunk{}, "data");
  Slice& body = input.items.back().bytes;
  body.set_checksum(body.get_checksum());
  body.get_mutable_bytes().back() ^= 1;
  EXPECT_THAT([this] { run_all_turns(); }, ThrowsMessage<FormatError>(HasSubstr("checksum")));
}

TEST_P(SectionRunnerTest, RefusesBarrierInsideAChunk) {
  add_section(RestoreBegin{});
  add_item(ChunkBegin::kType, encode(ChunkBegin{}));
  add_item(Barrier::kType, encode(Barrier{}));
  EXPECT_THROW(run_all_turns(), FormatError);
}

TEST_P(SectionRunnerTest, RefusesTruncatedSnapshot) {
  add_section(RestoreBegin{}, prefix_size("state").substr(0, 10));
  EXPECT_THROW(run_all_turns(), FormatError);
}

TEST_P(SectionRunnerTest, DropsVersionOnceItHasNoRouteAndIsNotCurrent) {
  host.drop_unused_versions(2);
  EXPECT_EQ(host.get_version_count(), 1);
  runner.reset();
  host.drop_unused_versions(1);
  EXPECT_EQ(host.get_version_count(), 1);
  host.drop_unused_versions(2);
  EXPECT_EQ(host.get_version_count(), 0);
}

INSTANTIATE_TEST_SUITE_P(InNodeAndIsolated, SectionRunnerTest, testing::Bool());

class LocalSectionRunnerTest : public SectionRunnerTest {};

TEST_P(LocalSectionRunnerTest, PublishesCallAndEndsTurnThatTheWatchdogHasSampled) {
  std::optional<CallSlot::Sample> sample;
  script.begin_chunk = [&](const ChunkInfo&, StageOutput&) { sample = slot.take_sample(); };
  add_section(RestoreBegin{});
  add_section(ChunkBegin{.chunk = {.sequence = 7}});
  EXPECT_EQ(run_turn(), "<2><5><3>");
  ASSERT_TRUE(sample);
  EXPECT_EQ(std::tie(sample->call.partition, sample->call.stream_id, sample->call.sequence, sample->call.method),
            std::tuple(5, 8, 7, StageMethod::kBeginChunk));
  EXPECT_FALSE(slot.take_sample());
}

TEST_P(LocalSectionRunnerTest, RestoreOfALargeSnapshotNamesNoStreamToTheWatchdog) {
  std::vector<uint64_t> stream_ids;
  script.create_processor = [&] { stream_ids.push_back(slot.take_sample().value().call.stream_id); };
  for (const size_t size : {64U << 20, (64U << 20) + 1}) {
    RouteProcessor processor(host, route, pipeline, [] {});
    Bytes deferred_output;
    ASSERT_TRUE(processor.load_stage());
    processor.start_call(StageMethod::kCreateProcessor, {}, Bytes(size), output, deferred_output);
  }
  EXPECT_EQ(stream_ids, (std::vector<uint64_t>{8, 0}));
}

TEST_P(LocalSectionRunnerTest, TakesItsShareFromTheRestoreAndThenFromEachChunk) {
  add_section(RestoreBegin{{.weight = 5, .is_excess = true}});
  run_turn();
  EXPECT_TRUE(runner->get_chunk().share.is_excess);
  add_section(ChunkBegin{.share = {.weight = 7}});
  run_turn();
  EXPECT_FALSE(runner->get_chunk().share.is_excess);
  EXPECT_EQ(runner->get_chunk().share.weight, 7);
}

TEST_P(LocalSectionRunnerTest, ExcessSectionHasTurnsOfItsOwn) {
  add_section(RestoreBegin{});
  add_section(ChunkBegin{}, "live");
  add_whole_section(WholeChunk{{.share = {.is_excess = true}}}, "first");
  add_section(ChunkBegin{.share = {.is_excess = true}}, "second");
  add_section(ChunkBegin{}, "last");
  for (const auto& [text, is_excess] :
       {std::pair{"<2><5><3>live<5>", false}, {"<3>first<5>", true}, {"<3>second<5>", true}, {"<3>last<5>", false}}) {
    EXPECT_EQ(runner->peek_share(input).is_excess, is_excess) << text;
    EXPECT_EQ(run_turn(), text);
  }
}

TEST_P(LocalSectionRunnerTest, SendsChunkAsOneMessageIfItFits) {
  const std::string data(kMaxChannelMessageBytes - encode(ChunkBegin{}).size(), 'd');
  add_section(RestoreBegin{});
  run_turn();
  add_section(ChunkBegin{}, data);
  add_section(ChunkBegin{}, data + "e");
  EXPECT_EQ(run_turn(), "<3>" + data + "<5><3>" + data + "e<5>");
  EXPECT_THAT(last_turn_types, testing::ElementsAre(WholeChunk::kType, ChunkBegin::kType, SectionEnd::kType));
}

INSTANTIATE_TEST_SUITE_P(InNode, LocalSectionRunnerTest, testing::Values(false));

}  // namespace
}  // namespace eagerpipe
