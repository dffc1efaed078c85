#include "client/tap_stream.h"
#include "tests/client/client_fixture.h"

namespace eagerpipe {
namespace {

constexpr uint32_t kChunkBytes = 100'000;

/// Chunk n consists of the byte n.
class TapClientTest : public ClientFixture, public TapStreamHandler {
 protected:
  explicit TapClientTest(const SimulatedNetworkOptions& options = {}) : ClientFixture(Service::kTap, options) {}

  void on_opened(const StreamOpened& /*opened*/) override { ++opened_count; }
  std::optional<TapChunk> start_chunk(uint64_t sequence) override {
    fill_value = sequence;
    const ChunkInfo info{.sequence = sequence, .offset = sequence * kChunkBytes, .byte_count = kChunkBytes};
    return sequence < chunk_count ? std::optional(TapChunk{{info}, max_bytes_per_s}) : std::nullopt;
  }
  size_t read_chunk(MutableByteView destination) override {
    const size_t size = std::min(destination.size(), readable_bytes);
    readable_bytes -= size;
    std::ranges::fill(destination.first(size), fill_value);
    return size;
  }
  void on_accepted(uint64_t next_sequence) override { accepted.push_back(next_sequence); }
  void on_refused(const StreamRefused& refused) override { refusal = refused.cause; }

  /// Waits for the server's next channel, and answers its OpenStream.
  RecordingChannel& accept_stream(size_t server_index, uint64_t next_sequence,
                                  uint64_t grant_end_offset = kUnlimitedGrant) {
    auto& channels = servers[server_index].channels;
    const size_t count = channels.size();
    EXPECT_TRUE(simulation.run_until([&] { return channels.size() > count; }, 10s));
    RecordingChannel& channel = channels.at(count);
    request = take_message<OpenStream>(channel.messages);
    channel.receiver->reply(StreamOpened{
        .generation = 3, .position = {.next_sequence = next_sequence}, .grant_end_offset = grant_end_offset});
    return channel;
  }

  std::vector<uint64_t> take_sequences(RecordingChannel& channel, Duration duration = 100ms) {
    simulation.run_for(duration);
    std::vector<uint64_t> sequences;
    while (!channel.messages.empty()) {
      sequences.push_back(take_message<ChunkHeader>(channel.messages).chunk.sequence);
    }
    return sequences;
  }

  using Sequences = std::vector<uint64_t>;

  uint64_t chunk_count = 3;
  double max_bytes_per_s = 0;
  size_t readable_bytes = SIZE_MAX;
  uint8_t fill_value = 0;
  int opened_count = 0;
  Sequences accepted;
  std::optional<StreamRefused::Cause> refusal;
  OpenStream request;
  TapClient tap{client.process, client.pool, client.transport, map, {.max_unaccepted_chunk_count = 4}};
  TapStream stream{tap, "tenant", "name", *this};
};

TEST_F(TapClientTest, BoundsUnansweredOpeningsAndReopensStreamsWithInputFirst) {
  constexpr size_t kStreamCount = 2000;
  chunk_count = 0;
  std::deque<TapStream> streams;
  while (streams.size() < kStreamCount - 1) {
    streams.emplace_back(tap, "tenant", std::to_string(streams.size()), *this);
  }
  // Opens the streams that have asked, and returns their names.
  const auto answer_requests = [&](RecordingServer& server) {
    simulation.run_for(200ms);
    std::vector<std::string> names;
    for (RecordingChannel& channel : server.channels) {
      if (!channel.messages.empty()) {
        names.push_back(decode<OpenStream>(std::exchange(channel.messages, {}).front().body).name);
        channel.receiver->reply(StreamOpened{});
      }
    }
    return names;
  };
  for (size_t count = 0; count < kStreamCount; count += OpeningQueue::kMaxOpeningCount) {
    EXPECT_EQ(answer_requests(servers[0]).size(), std::min(OpeningQueue::kMaxOpeningCount, kStreamCount - count));
  }
  simulation.run_for(200ms);
  EXPECT_EQ(opened_count, kStreamCount);

  set_primary(1);
  simulation.run_for(200ms);
  EXPECT_EQ(servers[1].channels.size(), OpeningQueue::kMaxQuietOpeningCount);
  std::for_each(streams.begin(), streams.begin() + 100, std::mem_fn(&TapStream::wake));
  const std::vector<std::string> names = answer_requests(servers[1]);
  for (size_t index = 0; index < 100; ++index) {
    EXPECT_EQ(std::ranges::count(names, std::to_string(index)), 1);
  }
  while (!answer_requests(servers[1]).empty()) {
  }
  EXPECT_EQ(servers[1].channels.size(), kStreamCount);
  EXPECT_TRUE(std::ranges::all_of(streams, &TapStream::is_sending));
}

TEST_F(TapClientTest, ClosesTheLinkToAFormerPrimary) {
  chunk_count = 0;
  accept_stream(0, 0);
  set_primary(1);
  accept_stream(1, 0);
  EXPECT_EQ(client.transport.get_status().link_count, 2);
  simulation.run_for(15s);
  EXPECT_EQ(client.transport.get_status().link_count, 1);
  EXPECT_TRUE(stream.is_sending());
}

TEST_F(TapClientTest, BoundsUnacceptedChunks) {
  chunk_count = 7;
  RecordingChannel& channel = accept_stream(0, 0);
  EXPECT_EQ(take_sequences(channel), (Sequences{0, 1, 2, 3}));
  channel.receiver->reply(ChunksAccepted{2});
  EXPECT_EQ(take_sequences(channel), (Sequences{4, 5}));
  ASSERT_EQ(channel.data.size(), 6 * kChunkBytes);
  EXPECT_EQ(channel.data[5 * kChunkBytes - 1], 4);
  EXPECT_EQ(channel.data[5 * kChunkBytes], 5);
}

TEST_F(TapClientTest, ResendsFromRefusedChunkAfterDelay) {
  RecordingChannel& channel = accept_stream(0, 0);
  take_sequences(channel);
  channel.receiver->reply(Busy{1, 500, "full"});
  channel.receiver->reply(ChunksAccepted{1});
  EXPECT_EQ(take_sequences(channel, 450ms), Sequences{});
  EXPECT_EQ(stream.get_wait_reason(), "ingress is busy: full");
  EXPECT_EQ(take_sequences(channel), (Sequences{1, 2}));
  EXPECT_EQ(accepted, Sequences{1});
}

TEST_F(TapClientTest, SendsOnlyGrantedChunksAndAsksOnlyOnceAllAreAccepted) {
  RecordingChannel& channel = accept_stream(0, 0, 1);
  EXPECT_EQ(take_sequences(channel), Sequences{0});
  channel.receiver->reply(ChunksAccepted{1, kChunkBytes + 1});
  EXPECT_EQ(take_sequences(channel), Sequences{1});
  channel.receiver->reply(ChunksAccepted{2, 2 * kChunkBytes});
  EXPECT_EQ(take_message<GrantRequest>(channel.messages).chunk.sequence, 2);
  EXPECT_EQ(take_sequences(channel), Sequences{});
  channel.receiver->reply(Grant{2 * kChunkBytes + 1});
  EXPECT_EQ(take_sequences(channel), Sequences{2});
  EXPECT_EQ(channel.data.size(), 3 * kChunkBytes);
}

TEST_F(TapClientTest, RefusedRetriesSendNoDataAndAGrantEndsTheDelay) {
  RecordingChannel& channel = accept_stream(0, 0, 3 * kChunkBytes);
  take_sequences(channel);
  channel.data.clear();
  for (int attempt = 0; attempt < 10; ++attempt) {
    channel.receiver->reply(Busy{0, 50, "full"});
    EXPECT_EQ(take_message<GrantRequest>(channel.messages).chunk.sequence, 0);
  }
  channel.receiver->reply(Busy{0, 60'000, "full"});
  EXPECT_EQ(take_sequences(channel), Sequences{});
  EXPECT_TRUE(channel.data.empty());
  channel.receiver->reply(Grant{3 * kChunkBytes});
  EXPECT_EQ(take_sequences(channel), (Sequences{0, 1, 2}));
  EXPECT_EQ(channel.data.size(), 3 * kChunkBytes);
}

TEST_F(TapClientTest, ResumesOnNewPrimary) {
  take_sequences(accept_stream(0, 0));
  const OpenStream first_request = request;
  set_primary(1);
  const TimePoint change_time = simulation.get_time();
  RecordingChannel& channel = accept_stream(1, 2);
  EXPECT_LT(simulation.get_time() - change_time, 100ms);
  EXPECT_EQ(take_sequences(channel), Sequences{2});
  EXPECT_EQ(channel.data, Bytes(kChunkBytes, 2));
  EXPECT_TRUE(request.is_reconnect && request.generation == 3 && request.tap_id == first_request.tap_id);
  EXPECT_GT(request.session, first_request.session);
  EXPECT_EQ(accepted, Sequences{2});
  EXPECT_EQ(opened_count, 1);
}

TEST_F(TapClientTest, BacklogOfAFailoverYieldsToAnotherStreamOfItsLink) {
  accept_stream(0, 0);
  simulation.get_fabric().set_port("client", 0, {.rate_mbit_s = 4});
  set_primary(1);
  const RecordingChannel& late_channel = accept_stream(1, 0);
  TapStream other_stream(tap, "tenant", "other", *this);
  const RecordingChannel& other_channel = accept_stream(1, 0);
  const size_t earlier_bytes = late_channel.data.size();
  ASSERT_TRUE(simulation.run_until([&] { return other_channel.data.size() == 3 * kChunkBytes; }, 10s));
  EXPECT_LT(late_channel.data.size() - earlier_bytes, 2 * kChunkBytes);
  EXPECT_LT(late_channel.data.size(), 3 * kChunkBytes);
  EXPECT_TRUE(simulation.run_until([&] { return late_channel.data.size() == 3 * kChunkBytes; }, 10s));
}

TEST_F(TapClientTest, ReopensWhenRepliesAreLost) {
  RecordingChannel& channel = accept_stream(0, 0);
  take_sequences(channel);
  tap.set_replies_dropped(true);
  channel.receiver->reply(ChunksAccepted{3});
  simulation.run_for(1s);
  tap.set_replies_dropped(false);
  EXPECT_TRUE(accepted.empty());
  EXPECT_EQ(take_sequences(accept_stream(0, 3)), Sequences{});
  EXPECT_EQ(accepted, Sequences{3});
}

TEST_F(TapClientTest, WaitsLongerAfterEachUnansweredAttempt) {
  accept_stream(0, 0);
  accept_stream(0, 0);
  const TimePoint start_time = simulation.get_time();
  accept_stream(0, 0);
  EXPECT_NEAR(to_seconds(simulation.get_time() - start_time), 8, 0.2);
}

TEST_F(TapClientTest, SlowLinkIsProgressAndCausesNoTimeout) {
  simulation.get_fabric().set_port("client", 0, {.rate_mbit_s = 0.128});
  const RecordingChannel& channel = accept_stream(0, 0);
  for (int period = 0; period < 5; ++period) {
    simulation.run_for(3s);
    EXPECT_TRUE(tap.take_transfer_progress());
  }
  EXPECT_TRUE(simulation.run_until([&] { return channel.data.size() == 3 * kChunkBytes; }, 10s));
  EXPECT_EQ(servers[0].channels.size(), 1);
  simulation.run_for(1s);
  EXPECT_FALSE(tap.take_transfer_progress());
}

class SmallSegmentTapClientTest : public TapClientTest {
 protected:
  SmallSegmentTapClientTest() : TapClientTest({.max_segment_bytes = 1500}) {}
};

TEST_F(SmallSegmentTapClientTest, PartsOfAFrameAreProgress) {
  // A frame takes 4 s.
  simulation.get_fabric().set_port("client", 0, {.rate_mbit_s = 0.016});
  accept_stream(0, 0);
  for (int period = 0; period < 10; ++period) {
    simulation.run_for(2s);
    EXPECT_TRUE(tap.take_transfer_progress()) << period;
  }
}

TEST_F(TapClientTest, SlowLinkCompletesSomeChunksBeforeItStartsAll) {
  constexpr size_t kStreamCount = 100;
  chunk_count = 1;
  simulation.get_fabric().set_port("client", 0, {.rate_mbit_s = 1});
  // The fixture's small pool would bound the chunks by itself.
  BufferPool pool(128U << 20, false);
  Transport transport(client.process, client.process, pool, {}, "credential");
  TapClient windowed_tap(client.process, pool, transport, map, {.has_transfer_window = true});
  simulation.run_for(100ms);
  // The server keeps only its latest link.
  servers[0].channels.front().receiver->reply(StreamRefused{});
  simulation.run_for(100ms);
  std::list<TapStream> streams;
  for (size_t index = 0; index < kStreamCount; ++index) {
    streams.emplace_back(windowed_tap, "tenant", "name", *this);
  }
  simulation.run_for(1s);
  for (RecordingChannel& channel : servers[0].channels) {
    channel.messages.clear();
    channel.receiver->reply(StreamOpened{});
  }
  simulation.run_for(3s);
  EXPECT_LT(SIZE_MAX - readable_bytes, kStreamCount * kChunkBytes / 4);
  EXPECT_TRUE(simulation.run_until([&] { return servers[0].channels[kStreamCount].data.size() == kChunkBytes; }, 200s));
}

TEST_F(TapClientTest, FailsIfIngressForgetsAcceptedChunks) {
  RecordingChannel& channel = accept_stream(0, 0);
  take_sequences(channel);
  channel.receiver->reply(ChunksAccepted{2});
  simulation.run_for(10ms);
  tap.reset_links(0s);
  take_sequences(accept_stream(0, 1));
  EXPECT_EQ(refusal, StreamRefused::Cause::kDataLost);
}

TEST_F(TapClientTest, WaitsForPrimaryAndFailsOnLostPartition) {
  take_sequences(accept_stream(0, 0));
  set_primary(0, PartitionState::kWaiting);
  simulation.run_for(20s);
  EXPECT_EQ(stream.get_wait_reason(), "ingress partition 0 has no primary");
  EXPECT_FALSE(refusal);
  set_primary(0, PartitionState::kLost);
  simulation.run_for(100ms);
  EXPECT_EQ(refusal, StreamRefused::Cause::kDataLost);
}

TEST_F(TapClientTest, SuspendsInsideChunkUntilWoken) {
  chunk_count = 1;
  readable_bytes = 1234;
  RecordingChannel& channel = accept_stream(0, 0);
  simulation.run_for(20s);
  EXPECT_EQ(channel.data.size(), 1234);
  readable_bytes = SIZE_MAX;
  stream.wake();
  EXPECT_EQ(take_sequences(channel), Sequences{0});
  EXPECT_EQ(channel.data.size(), kChunkBytes);
}

TEST_F(TapClientTest, PacesAcrossChunks) {
  max_bytes_per_s = 1e6;
  RecordingChannel& channel = accept_stream(0, 0);
  ASSERT_TRUE(simulation.run_until([&] { return !channel.data.empty(); }, 10ms));
  simulation.run_for(4ms);
  for (uint32_t sequence = 1; sequence < chunk_count; ++sequence) {
    simulation.run_for(92ms);
    EXPECT_EQ(channel.data.size(), sequence * kChunkBytes) << "Whole chunks leave at 0, 100 and 200 ms.";
    simulation.run_for(8ms);
    EXPECT_EQ(channel.data.size(), (sequence + 1) * kChunkBytes);
  }
}

TEST_F(TapClientTest, PacesOnlyNewBytesAfterMove) {
  max_bytes_per_s = 1e5;
  const RecordingChannel& old_channel = accept_stream(0, 0);
  simulation.run_for(700ms);
  set_primary(1);
  const RecordingChannel& channel = accept_stream(1, 0);
  simulation.run_for(200ms);
  EXPECT_EQ(old_channel.data.size(), 80'000) << "Pieces leave at 0, 200, 400 and 600 ms.";
  EXPECT_NEAR(channel.data.size(), old_channel.data.size() + 20'000, 5000);
}

}  // namespace
}  // namespace eagerpipe
