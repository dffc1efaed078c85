#include "client/consumer_client.h"

#include <gmock/gmock.h>

#include "tests/client/client_fixture.h"

namespace eagerpipe {
namespace {

class ConsumerClientTest : public ClientFixture, public ConsumerHandler {
 protected:
  ConsumerClientTest() : ClientFixture(Service::kConsumer) {}

  void on_result(const ResultHeader& /*header*/, ByteView lines) override { delivered += to_text(lines); }
  void on_caught_up() override { ++caught_up_count; }
  void on_partition_lost(PartitionId /*partition*/) override { ++lost_count; }
  void on_refused(const std::string& message) override { refusal = message; }

  std::unique_ptr<ChannelSender> accept_subscription(size_t server_index, uint64_t expected_index) {
    RecordingServer& server = servers[server_index];
    EXPECT_EQ(take_message<Subscribe>(server.messages).consumer_id, 9);
    EXPECT_EQ(take_message<ReadPartitions>(server.messages).cursors.at(0).index, expected_index);
    return server.link->open_channel(0, server);
  }

  /// Sends the header of a result of `byte_count` bytes, and `text` in two parts.
  void send_result(size_t server_index, ChannelSender& channel, uint64_t index, std::string_view text,
                   uint64_t byte_count = 2) {
    channel.send(
        ResultHeader{.cursor = {0, index}, .byte_count = byte_count, .start_index = index / 1'000'000 * 1'000'000});
    for (const std::string_view part : {text.substr(0, 1), text.substr(1)}) {
      channel.send_data(servers[server_index].pool.copy(Reserve::kOutput, to_bytes(part)));
      simulation.run_for(5ms);
    }
  }

  std::string delivered;
  int caught_up_count = 0;
  int lost_count = 0;
  std::string refusal;
  ConsumerClient consumer{client.process, client.transport, map, {.subscription = {.consumer_id = 9}}, *this};
};

TEST_F(ConsumerClientTest, DeliversOnceWhileTwoShardsSend) {
  const auto old_channel = accept_subscription(0, 0);
  send_result(0, *old_channel, 4, "a\n");
  set_primary(1);
  const auto new_channel = accept_subscription(1, 4);
  send_result(0, *old_channel, 6, "b\n");
  send_result(1, *new_channel, 6, "b\n");
  send_result(1, *new_channel, 7, "c\n");
  send_result(0, *old_channel, 7, "c\n");
  EXPECT_EQ(delivered, "a\nb\nc\n");
}

TEST_F(ConsumerClientTest, DiscardsAbandonedResult) {
  const auto channel = accept_subscription(0, 0);
  send_result(0, *channel, 1, "ab", 4);
  channel->send(PartitionsUnavailable{{0}});
  EXPECT_EQ(take_message<ReadPartitions>(servers[0].messages).cursors.at(0).index, 0);
  EXPECT_EQ(consumer.count_unavailable_partitions(), 1);
  send_result(0, *channel, 1, "abc\n", 4);
  EXPECT_EQ(delivered, "abc\n");
  EXPECT_EQ(consumer.count_unavailable_partitions(), 0);
}

TEST_F(ConsumerClientTest, TransferThatKeepsFailingIsNoProgress) {
  const auto channel = accept_subscription(0, 0);
  for (int attempt = 1; attempt <= 5; ++attempt) {
    send_result(0, *channel, 1, "ab", 4);
    EXPECT_EQ(consumer.take_transfer_progress(), attempt <= 3) << attempt;
  }
  send_result(0, *channel, 1, "abc", 4);
  EXPECT_TRUE(consumer.take_transfer_progress());
}

TEST_F(ConsumerClientTest, NamedReaderRecordsTheIndexesBeforeItsFirstResult) {
  const auto channel = accept_subscription(0, 0);
  send_result(0, *channel, 2'000'000, "a\n");
  send_result(0, *channel, 1'000'000, "b\n");
  send_result(0, *channel, 1'000'000, "b\n");
  EXPECT_EQ(delivered, "a\nb\n");
}

TEST_F(ConsumerClientTest, LeavesANodeThatARestoredMapLacks) {
  const auto first_channel = accept_subscription(0, 0);
  set_primary(1);
  const auto second_channel = accept_subscription(1, 0);
  auto restored = std::make_shared<ClusterMap>(map.get());
  ++restored->version;
  restored->nodes.pop_back();
  restored->sink_partitions[0].holders[0].shard.node = 0;
  map.update(std::move(restored));
  EXPECT_EQ(take_message<ReadPartitions>(servers[0].messages).cursors.size(), 1);
  EXPECT_THAT(consumer.get_last_error(), testing::EndsWith("has stopped"));
}

TEST_F(ConsumerClientTest, RepeatsUnconfirmedCommitAfterLinkLoss) {
  const auto channel = accept_subscription(0, 0);
  send_result(0, *channel, 5, "a\n");
  consumer.commit_cursors(consumer.take_advanced_cursors());
  EXPECT_TRUE(consumer.take_advanced_cursors().empty());
  take_message<CommitCursors>(servers[0].messages);
  servers[0].link.reset();
  const auto new_channel = accept_subscription(0, 5);
  const auto commit = take_message<CommitCursors>(servers[0].messages);
  EXPECT_EQ(commit.cursors.at(0).index, 5);
  EXPECT_TRUE(consumer.has_unconfirmed_commits());
  servers[0].link->send(CursorsCommitted{commit.cursors});
  EXPECT_TRUE(simulation.run_until([&] { return !consumer.has_unconfirmed_commits(); }, 1s));
}

TEST_F(ConsumerClientTest, RepeatsUnconfirmedCommitWhilePaused) {
  const auto channel = accept_subscription(0, 0);
  send_result(0, *channel, 5, "a\n");
  consumer.commit_cursors(consumer.take_advanced_cursors());
  consumer.set_paused(true);
  take_message<CommitCursors>(servers[0].messages);
  channel->send(PartitionsUnavailable{{0}});
  const auto commit = take_message<CommitCursors>(servers[0].messages);
  EXPECT_EQ(commit.cursors.at(0).index, 5);
  servers[0].link->send(CursorsCommitted{commit.cursors});
  simulation.run_for(1s);
  EXPECT_FALSE(consumer.has_unconfirmed_commits());
  EXPECT_TRUE(servers[0].messages.empty());
}

TEST_F(ConsumerClientTest, CommitsBeforeItsLoopHasRun) {
  ConsumerClient other(client.process, client.transport, map, {.subscription = {.consumer_id = 9}}, *this);
  other.commit_cursors({{0, 5}});
  EXPECT_TRUE(other.has_unconfirmed_commits());
}

TEST_F(ConsumerClientTest, DeliversNothingWhilePaused) {
  const auto channel = accept_subscription(0, 0);
  consumer.set_paused(true);
  send_result(0, *channel, 1, "a\n");
  channel->send(PartitionsCaughtUp{{0}});
  simulation.run_for(1s);
  EXPECT_TRUE(delivered.empty() && caught_up_count == 0);
  consumer.set_paused(false);
  simulation.run_for(10ms);
  EXPECT_EQ(delivered, "a\n");
  EXPECT_EQ(caught_up_count, 1);
}

TEST_F(ConsumerClientTest, NeedsNoMapWhileIdle) {
  int request_count = 0;
  const MapView::Subscription requests(
      map, [&] { ++request_count; }, MapView::Event::kRequest);
  const auto needs_map_after = [&](Duration duration) {
    simulation.run_for(duration);
    request_count = 0;
    map.notify_subscribers(MapView::Event::kQuiet);
    return std::exchange(request_count, 0) > 0;
  };
  const auto channel = accept_subscription(0, 0);
  EXPECT_TRUE(needs_map_after(20s));
  channel->send(PartitionsCaughtUp{{0}});
  EXPECT_TRUE(needs_map_after(10s));
  EXPECT_FALSE(needs_map_after(10s));
  channel->send(PartitionsUnavailable{{0}});
  simulation.run_for(5ms);
  EXPECT_GT(request_count, 0);
  EXPECT_TRUE(needs_map_after(20s));
}

TEST_F(ConsumerClientTest, ReportsLostPartitionOnce) {
  set_primary(0, PartitionState::kLost);
  simulation.run_for(10ms);
  set_primary(0, PartitionState::kLost);
  simulation.run_for(10ms);
  EXPECT_EQ(lost_count, 1);
  EXPECT_EQ(caught_up_count, 1);
}

TEST_F(ConsumerClientTest, StopsAfterRefusal) {
  const auto channel = accept_subscription(0, 0);
  servers[0].link->send(SubscriptionRefused{"no such consumer"});
  simulation.run_for(5s);
  EXPECT_EQ(refusal, "no such consumer");
  EXPECT_TRUE(servers[0].messages.empty());
}

}  // namespace
}  // namespace eagerpipe
