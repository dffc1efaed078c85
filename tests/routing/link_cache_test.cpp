#include "routing/link_cache.h"

#include "tests/client/client_fixture.h"

namespace eagerpipe {
namespace {

constexpr ShardId kPeer{0, 0};

class LinkCacheTest : public ClientFixture {
 protected:
  LinkCacheTest() : ClientFixture(Service::kRoute) {}

  void SetUp() override {
    ASSERT_TRUE(simulation.run_until([&] { return cache.request_link(kPeer) != nullptr; }, 1s));
  }

  size_t get_link_count() const { return client.transport.get_status().link_count; }

  ShardContext context{client.process, client.pool, client.transport, map};
  int connect_count = 0;
  LinkCache cache{context, Service::kRoute, [this] { ++connect_count; }};
};

TEST_F(LinkCacheTest, ClosesUnusedLinkAndReopensItOnRequest) {
  simulation.run_for(10s);
  EXPECT_EQ(get_link_count(), 1);
  simulation.run_for(11s);
  EXPECT_EQ(get_link_count(), 0);
  EXPECT_TRUE(simulation.run_until([&] { return cache.request_link(kPeer) != nullptr; }, 1s));
  EXPECT_EQ(connect_count, 2);
}

TEST_F(LinkCacheTest, KeepsLinkThatIsRequested) {
  for (int count = 0; count < 6; ++count) {
    simulation.run_for(9s);
    ASSERT_NE(cache.request_link(kPeer), nullptr);
  }
}

TEST_F(LinkCacheTest, KeepsLinkWhileItHasChannel) {
  std::unique_ptr<ChannelSender> channel = cache.request_link(kPeer)->open_channel(1, servers[0]);
  simulation.run_for(59s);
  channel.reset();
  simulation.run_for(10s);
  EXPECT_EQ(get_link_count(), 1);
  simulation.run_for(12s);
  EXPECT_EQ(get_link_count(), 0);
}

}  // namespace
}  // namespace eagerpipe
