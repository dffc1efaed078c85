#include "worker/section_runner.h"

#include "tests/client/client_fixture.h"

namespace eagerpipe {
namespace {

class QueuedInput final : public ChannelReceiver {
 public:
  void set_handler(ReceiverHandler& /*handler*/) override {}
  const ChannelItem* peek() override { return items.empty() ? nullptr : &items.front(); }
  void consume(size_t /*size*/) override { items.pop_front(); }
  size_t get_queued_bytes() const override { return 0; }
  void send_reply(MessageType /*type*/, ByteView /*body*/) override {}

  std::deque<ChannelItem> items;
};

class RecordingProcessor final : public StreamProcessor {
 public:
  explicit RecordingProcessor(std::vector<uint64_t>& sequences) : sequences_(sequences) {}

  void begin_chunk(const ChunkInfo& chunk, StageOutput& /*output*/) override { sequences_.push_back(chunk.sequence); }
  size_t process(ByteView input, StageOutput& /*output*/) override { return input.size(); }
  bool finish_chunk(const ChunkInfo& /*chunk*/, StageOutput& /*output*/) override { return true; }
  void write_snapshot(Bytes& /*snapshot*/) const override {}

 private:
  std::vector<uint64_t>& sequences_;
};

class SectionRunnerTest : public testing::Test {
 protected:
  using Sequences = std::vector<uint64_t>;

  SectionRunnerTest() { add_section(RestoreBegin{}); }

  template <class Begin>
  void add_section(const Begin& begin) {
    add_message(begin);
    add_message(SectionEnd{});
  }

  template <class Message>
  void add_message(const Message& message) {
    const Bytes body = encode(message);
    input.items.push_back({Message::kType, body.empty() ? Slice() : node.pool.copy(Reserve::kInput, body)});
  }

  /// Returns the chunks that the stage began in the turn.
  Sequences run_turn() {
    output.begin_turn(64U << 10);
    runner.run(input, output, 64U << 10);
    output.discard();
    return std::exchange(sequences, {});
  }

  Simulation simulation{1};
  TestProcess node{simulation, "worker"};
  MapView map;
  ShardContext context{node.process, node.pool, node.transport, map};
  TurnOutput output{context};
  QueuedInput input;
  Sequences sequences;
  int sandbox_count = 0;
  SectionRunner runner{0, [this](ByteView /*snapshot*/, bool is_isolated) {
                         sandbox_count += is_isolated ? 1 : 0;
                         return std::make_unique<RecordingProcessor>(sequences);
                       }};
};

TEST_F(SectionRunnerTest, EndsLiveTurnBeforeSandboxedReplay) {
  add_section(ChunkBegin{.chunk = {.sequence = 0}, .is_recovery = true});
  add_section(ChunkBegin{.chunk = {.sequence = 1}, .is_recovery = true});
  EXPECT_EQ(run_turn(), Sequences{});
  EXPECT_EQ(sandbox_count, 0);
  // TurnScheduler selects the run queue by this flag.
  EXPECT_TRUE(runner.get_chunk().is_recovery);
  EXPECT_EQ(run_turn(), (Sequences{0, 1}));
  EXPECT_EQ(sandbox_count, 1);
}

TEST_F(SectionRunnerTest, EndsTurnOnlyWhereLiveChunksChangeToRecovery) {
  for (uint64_t sequence = 0; sequence < 4; ++sequence) {
    add_section(ChunkBegin{.chunk = {.sequence = sequence}, .is_recovery = sequence == 2});
  }
  EXPECT_EQ(run_turn(), (Sequences{0, 1}));
  EXPECT_EQ(run_turn(), (Sequences{2, 3}));
  EXPECT_FALSE(runner.get_chunk().is_recovery);
}

}  // namespace
}  // namespace eagerpipe
