#include <gmock/gmock.h>

#include "tests/transport/test_node.h"

namespace eagerpipe {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class LinkTest : public testing::Test {
 protected:
  /// Returns the server's end of `link`.
  TestLink& wait_for_accept() {
    EXPECT_TRUE(simulation.run_until([&] { return link.is_connected; }));
    return server.links.front();
  }

  Duration measure_until(const std::function<bool()>& condition) {
    const TimePoint start = simulation.get_time();
    EXPECT_TRUE(simulation.run_until(condition));
    return simulation.get_time() - start;
  }

  Simulation simulation{1};
  TestNode client{simulation, "client"};
  TestNode server{simulation, "server"};
  TestLink& link = client.connect(server);
};

TEST_F(LinkTest, DeliversWhatWasSentBeforeItConnected) {
  link.link->send_message(1, to_bytes("first"));
  link.link->send_message(1, {});
  link.open(7, 3'000'000);
  ASSERT_TRUE(simulation.run_until([&] { return server.get_received_bytes(7) == 3'000'000; }));
  EXPECT_THAT(server.links.front().messages, ElementsAre("first", ""));
  EXPECT_EQ(server.links.front().link->get_peer().tenant, "tenant");
}

TEST_F(LinkTest, AcceptingSideOpensChannelsAndUsesEveryPort) {
  wait_for_accept().open(7, 20'000'000);
  ASSERT_TRUE(simulation.run_until([&] { return client.get_received_bytes(7) == 20'000'000; }));
  for (const PortStatus& port : server.transport.get_port_statuses()) {
    EXPECT_GT(port.sent_bytes, 3'000'000);
  }
}

TEST_F(LinkTest, DeliversLargeControlBacklogInOrder) {
  std::vector<std::string> expected;
  for (int i = 0; i < 100; ++i) {
    expected.push_back(std::to_string(i) + std::string(kMaxControlMessageBytes - 2, 'x'));
    link.link->send_message(1, to_bytes(expected.back()));
  }
  TestLink& accepted = wait_for_accept();
  EXPECT_LT(measure_until([&] { return accepted.messages.size() == expected.size(); }), 200ms);
  EXPECT_EQ(accepted.messages, expected);
}

TEST_F(LinkTest, ControlMessageOvertakesData) {
  for (uint64_t key = 0; key < 50; ++key) {
    link.open(key, kEndless);
  }
  simulation.run_for(300ms);
  link.link->send_message(1, to_bytes("urgent"));
  EXPECT_LT(measure_until([&] { return !server.links.front().messages.empty(); }), 8ms);
}

TEST_F(LinkTest, RepliesPrecedeTheReceiversClose) {
  TestSender& sender = link.open(7, kEndless);
  ASSERT_TRUE(simulation.run_until([&] { return server.get_received_bytes(7) > 1'000'000; }));
  server.receivers[7]->channel->send_reply(1, to_bytes("refused"));
  server.receivers[7]->channel.reset();
  ASSERT_TRUE(simulation.run_until([&] { return sender.is_link_lost.has_value(); }));
  EXPECT_THAT(sender.replies, ElementsAre("refused"));
  EXPECT_EQ(sender.is_link_lost, false);
  EXPECT_EQ(sender.channel->get_writable_bytes(), 0);
}

TEST_F(LinkTest, DestroyedSenderDiscardsQueuedItems) {
  server.is_blocked = [](uint64_t) { return true; };
  TestSender& sender = link.open(7, kEndless);
  simulation.run_for(100ms);
  EXPECT_GT(server.pool.get_used_bytes(), 0);
  sender.channel.reset();
  simulation.run_for(100ms);
  EXPECT_EQ(server.receivers[7]->is_link_lost, false);
  EXPECT_EQ(server.pool.get_used_bytes() + client.pool.get_used_bytes(), 0);
}

TEST_F(LinkTest, DestroyedLinkDeliversItsMessagesAndClosesItsChannels) {
  TestSender& sender = link.open(7, kEndless);
  simulation.run_for(50ms);
  link.link->send_message(1, to_bytes("last"));
  link.link.reset();
  simulation.run_for(50ms);
  EXPECT_THAT(server.links.front().messages, ElementsAre("last"));
  EXPECT_TRUE(server.links.front().error.has_value());
  EXPECT_FALSE(link.error.has_value());
  EXPECT_EQ(sender.is_link_lost, true);
  EXPECT_EQ(server.receivers[7]->is_link_lost, true);
  EXPECT_EQ(client.transport.get_status().connection_count + server.transport.get_status().connection_count, 0);
  EXPECT_EQ(server.pool.get_used_bytes() + client.pool.get_used_bytes(), 0);
}

TEST_F(LinkTest, ChannelOfClosedLinkIsClosed) {
  server.process.kill();
  ASSERT_TRUE(simulation.run_until([&] { return link.error.has_value(); }));
  TestSender& sender = link.open(7, 1000);
  simulation.run_for(1ms);
  EXPECT_EQ(sender.is_link_lost, true);
}

TEST_F(LinkTest, FormatErrorClosesTheLinkAndTellsThePeer) {
  link.link->send_message(kInvalidType, {});
  ASSERT_TRUE(simulation.run_until([&] { return link.error.has_value(); }));
  EXPECT_THAT(link.error->message, HasSubstr("the message type is invalid"));
  EXPECT_THAT(server.links.front().error->message, HasSubstr("the message type is invalid"));
}

TEST_F(LinkTest, WrongCredentialIsRefused) {
  server.accepted_credential = "other";
  ASSERT_TRUE(simulation.run_until([&] { return link.error.has_value(); }));
  EXPECT_TRUE(link.error->is_refused);
  EXPECT_THAT(link.error->message, HasSubstr("the credential is unknown"));
  EXPECT_TRUE(server.links.empty());
}

TEST_F(LinkTest, RevokedCredentialClosesTheLink) {
  wait_for_accept();
  server.accepted_credential = "other";
  server.transport.revalidate_credentials();
  ASSERT_TRUE(simulation.run_until([&] { return link.error.has_value(); }));
  EXPECT_TRUE(link.error->is_refused);
}

TEST_F(LinkTest, RenewedCredentialKeepsTheLink) {
  wait_for_accept();
  client.transport.renew_credential("other");
  simulation.run_for(100ms);
  server.accepted_credential = "other";
  server.transport.revalidate_credentials();
  simulation.run_for(5s);
  EXPECT_FALSE(link.error.has_value());
}

TEST_F(LinkTest, RenewedCredentialCannotChangeTheIdentity) {
  wait_for_accept();
  client.transport.renew_credential("other/acme");
  simulation.run_for(100ms);
  server.accepted_credential = "other";
  server.transport.revalidate_credentials();
  ASSERT_TRUE(simulation.run_until([&] { return link.error.has_value(); }));
  EXPECT_TRUE(link.error->is_refused);
}

TEST_F(LinkTest, MissingServiceMayBeRetried) {
  TestLink& tap_link = client.connect(server, Service::kTap);
  ASSERT_TRUE(simulation.run_until([&] { return tap_link.error.has_value(); }));
  EXPECT_FALSE(tap_link.error->is_refused);
  EXPECT_THAT(tap_link.error->message, HasSubstr("has no service 2"));
}

TEST_F(LinkTest, KilledPeerIsNoticedAtOnce) {
  link.open(7, kEndless);
  simulation.run_for(50ms);
  server.process.kill();
  EXPECT_LT(measure_until([&] { return link.error.has_value(); }), 10ms);
  TestLink& second_link = client.connect(server);
  EXPECT_LT(measure_until([&] { return second_link.error.has_value(); }), 10ms);
}

TEST_F(LinkTest, SilentPeerIsNoticedWithinTheTimeoutWhenAnAnswerIsDue) {
  wait_for_accept();
  simulation.run_for(1s);
  server.process.crash();
  link.link->send_message(1, {});
  const Duration duration = measure_until([&] { return link.error.has_value(); });
  EXPECT_GT(duration, 1400ms);
  EXPECT_LE(duration, 1500ms);
}

TEST_F(LinkTest, IdleLinkKeepsOneConnectionAndNoticesPartitionOnBothSides) {
  TestLink& accepted = wait_for_accept();
  simulation.run_for(60s);
  EXPECT_EQ(client.transport.get_status().connection_count, 1);
  uint64_t sent_bytes = 0;
  for (const PortStatus& port : client.transport.get_port_statuses()) {
    sent_bytes += port.sent_bytes;
  }
  EXPECT_LT(sent_bytes, 10'000);
  EXPECT_FALSE(link.error || accepted.error);
  simulation.get_fabric().set_partitioned("client", "server", true);
  EXPECT_LT(measure_until([&] { return link.error && accepted.error; }), 3500ms);
}

TEST_F(LinkTest, PauseOfBothSidesClosesNothing) {
  link.open(7, kEndless);
  simulation.run_for(50ms);
  client.process.pause();
  server.process.pause();
  simulation.run_for(10s);
  client.process.resume();
  simulation.run_for(500ms);
  server.process.resume();
  EXPECT_GT(measure_mbit_s(simulation, 300ms, [&] { return server.received_bytes; }), 2000);
  EXPECT_FALSE(link.error.has_value());
  EXPECT_EQ(client.transport.get_status().resent_frame_count, 0);
}

TEST_F(LinkTest, QueueDelayFollowsAPausedPeer) {
  link.open(7, 1000);
  simulation.run_for(200ms);
  EXPECT_LT(link.link->get_queue_delay(), 1ms);
  server.process.pause();
  link.senders.front().send(1000);
  simulation.run_for(500ms);
  EXPECT_GT(link.link->get_queue_delay(), 450ms);
  server.process.resume();
  simulation.run_for(2s);
  EXPECT_LT(link.link->get_queue_delay(), 1ms);
}

TEST_F(LinkTest, ChannelLimitDoesNotApplyToNodes) {
  TestNode strict_server(simulation, "strict", {.settings = {.max_channels_per_link = 3}});
  TestLink& strict_link = client.connect(strict_server);
  for (uint64_t key = 0; key < 4; ++key) {
    strict_link.open(key).send(1000);
  }
  ASSERT_TRUE(simulation.run_until([&] { return strict_server.get_received_bytes(3) == 1000; }));
  EXPECT_FALSE(strict_link.error);
}

TEST_F(LinkTest, TooManyChannelsCloseTheLinkOfAClient) {
  TestNode strict_server(simulation, "strict", {.settings = {.max_channels_per_link = 3}});
  TestNode tap(simulation, "tap", {.credential = "secret/acme"});
  TestLink& strict_link = tap.connect(strict_server);
  for (uint64_t key = 0; key < 4; ++key) {
    strict_link.open(key);
  }
  ASSERT_TRUE(simulation.run_until([&] { return strict_link.error.has_value(); }));
  EXPECT_THAT(strict_link.error->message, HasSubstr("transport.max_channels_per_link = 3"));
}

}  // namespace
}  // namespace eagerpipe
