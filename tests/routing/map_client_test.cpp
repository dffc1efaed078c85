#include "routing/map_client.h"

#include "routing/map_server.h"
#include "tests/client/client_fixture.h"

namespace eagerpipe {
namespace {

struct Seed : TestProcess {
  Seed(Simulation& simulation, const std::string& name, MapView& map)
      : TestProcess(simulation, name), server(transport, map) {
    transport.listen(process.get_endpoint(1), [](Service, const std::string&) { return PeerIdentity{}; });
  }

  MapServer server;
};

class MapClientTest : public testing::Test {
 protected:
  MapClientTest() {
    cluster_map.update(std::make_shared<ClusterMap>(ClusterMap{.version = 1}));
    for (int index = 0; index < 5; ++index) {
      seeds.emplace_back(simulation, "seed-" + std::to_string(index), cluster_map);
    }
  }

  Simulation simulation{1, {.max_segment_bytes = 1500}};
  MapView cluster_map;
  std::deque<Seed> seeds;
  TestProcess client{simulation, "client"};
  MapView map;
};

TEST_F(MapClientTest, PassesFourPausedSeedsWithinOneLinkTimeout) {
  for (size_t index = 0; index < 4; ++index) {
    seeds[index].process.pause();
  }
  const MapClient map_client(client.process, client.transport, map,
                             [this, index = size_t{0}](bool /*has_answered*/) mutable {
                               return seeds[index++ % seeds.size()].process.get_endpoint(1);
                             });
  EXPECT_TRUE(
      simulation.run_until([&] { return map.get().version == 1; }, client.transport.get_settings().link_timeout));
}

TEST_F(MapClientTest, OpensOneLinkToSoleSeedThatAnswersLate) {
  seeds.front().process.pause();
  const MapClient map_client(client.process, client.transport, map, {seeds.front().process.get_endpoint(1)});
  simulation.run_for(1s);
  EXPECT_EQ(client.transport.get_status().link_count, 1);
  seeds.front().process.resume();
  EXPECT_TRUE(simulation.run_until([&] { return map.get().version == 1; }, 100ms));
}

TEST_F(MapClientTest, SlowLinkGetsHalfOfTheConfirmations) {
  const MapClient map_client(client.process, client.transport, map, {seeds.front().process.get_endpoint(1)});
  const auto count_confirmations = [&] {
    int count = 0;
    for (int heartbeat = 0; heartbeat < 10; ++heartbeat) {
      const TimePoint input_time = map_client.get_input_time();
      seeds.front().server.confirm_map();
      simulation.run_for(200ms);
      count += map_client.get_input_time() > input_time ? 1 : 0;
    }
    return count;
  };
  simulation.run_for(100ms);
  EXPECT_EQ(count_confirmations(), 10);
  client.process.pause();
  seeds.front().server.confirm_map();
  simulation.run_for(500ms);
  client.process.resume();
  simulation.run_for(100ms);
  EXPECT_EQ(count_confirmations(), 5);
}

class StaleSourceTest : public MapClientTest {
 protected:
  /// Returns the seconds until the client has a new map. Its first source answers after 3 s and then sends nothing, and
  /// the next `stale_source_count` connect but lack that map.
  double measure_update_delay(size_t stale_source_count) {
    MapView new_map;
    new_map.update(std::make_shared<ClusterMap>(ClusterMap{.version = 2}));
    Seed current_seed(simulation, "current-seed", new_map);
    seeds.front().process.pause();
    const MapClient map_client(
        client.process, client.transport, map, [&, index = size_t{0}](bool /*has_answered*/) mutable {
          index += map.get().version == 1 ? 1 : 0;
          return (index <= stale_source_count ? seeds[index] : current_seed).process.get_endpoint(1);
        });
    simulation.run_for(3s);
    seeds.front().process.resume();
    const TimePoint start_time = simulation.get_time();
    EXPECT_TRUE(simulation.run_until([&] { return map.get().version == 2; }, 30s));
    return to_seconds(simulation.get_time() - start_time);
  }
};

TEST_F(StaleSourceTest, EarlierOutageDoesNotExtendTheWaitForEachSource) {
  EXPECT_LT(measure_update_delay(2), 8);
}

TEST_F(StaleSourceTest, PassesFourStaleSourcesWithin10SecondsAfterAnOutage) {
  EXPECT_LT(measure_update_delay(4), 10);
}

TEST_F(MapClientTest, ChangesItsSourceRarelyWhileNoNodeHasALeader) {
  size_t attempt_count = 0;
  const MapClient map_client(client.process, client.transport, map, [&](bool /*has_answered*/) {
    return seeds[attempt_count++ % seeds.size()].process.get_endpoint(1);
  });
  simulation.run_for(10s);
  const size_t early_attempt_count = attempt_count;
  simulation.run_for(20s);
  EXPECT_LE(attempt_count - early_attempt_count, 10);
}

TEST_F(MapClientTest, SearchForALeaderSlowsDownUntilAnUpdateIsRequested) {
  size_t attempt_count = 0;
  const MapClient map_client(client.process, client.transport, map, [&](bool /*has_answered*/) {
    return seeds[attempt_count++ % seeds.size()].process.get_endpoint(1);
  });
  simulation.run_for(100s);
  attempt_count = 0;
  simulation.run_for(200s);
  EXPECT_LE(attempt_count, 4);
  attempt_count = 0;
  map.request_update();
  simulation.run_for(2100ms);
  EXPECT_GE(attempt_count, 1);
}

TEST_F(MapClientTest, ReceivesAMapWhoseTransferOutlastsEveryTimeout) {
  ClusterMap large_map{.version = 2};
  for (int index = 0; index < 5000; ++index) {
    large_map.nodes.push_back({.name = std::to_string(simulation.generate_random(UINT64_MAX)),
                               .shards = {seeds.front().process.get_endpoint(1)}});
  }
  cluster_map.update(std::make_shared<ClusterMap>(large_map));
  simulation.get_fabric().set_port("client", 0, {.rate_mbit_s = 0.128});
  const MapClient map_client(client.process, client.transport, map, {seeds.front().process.get_endpoint(1)});
  EXPECT_TRUE(simulation.run_until([&] { return map.get().version == 2; }, 10s));
}

}  // namespace
}  // namespace eagerpipe
