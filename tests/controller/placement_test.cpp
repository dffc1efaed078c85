#include <numeric>
#include <random>

#include <gmock/gmock.h>

#include "base/rate_meter.h"
#include "controller/layout.h"
#include "controller/load_estimator.h"
#include "tests/controller/role_fixture.h"

namespace eagerpipe {
namespace {

using testing::DoubleNear;
using testing::Each;

constexpr size_t kPartitionCount = 4096;

double compute_imbalance(const std::vector<double>& values) {
  return std::ranges::max(values) * values.size() / std::accumulate(values.begin(), values.end(), 0.0);
}

using PlacementTest = RoleFixture;

TEST_F(PlacementTest, NeedsTwoNodes) {
  add_node(8);
  partitions.resize(4);
  EXPECT_FALSE(assign_partitions(make_view(), partitions));
}

class PlacementSizeTest : public RoleFixture, public testing::WithParamInterface<std::pair<size_t, size_t>> {};

TEST_P(PlacementSizeTest, StartsBalancedAndAtRestWithFewFollowersPerShard) {
  start(GetParam().first, kPartitionCount, GetParam().second);
  EXPECT_LT(compute_imbalance(count_primaries()), 1.1);
  EXPECT_LT(compute_imbalance(count_copies()), 1.1);
  std::map<ShardId, std::set<ShardId>> followers;
  for (const PartitionInfo& partition : partitions) {
    ASSERT_NE(partition.holders[0].shard.node, partition.holders[1].shard.node);
    followers[partition.holders[0].shard].insert(partition.holders[1].shard);
  }
  for (const auto& [primary, shards] : followers) {
    EXPECT_LE(shards.size(), 2 * Layout::kFollowerDistance);
  }
  EXPECT_EQ(run_until_stable(), 0);
}

INSTANTIATE_TEST_SUITE_P(Sizes, PlacementSizeTest,
                         testing::Values(std::pair(2, 1), std::pair(3, 1), std::pair(3, 4), std::pair(5, 2),
                                         std::pair(24, 1), std::pair(60, 1), std::pair(60, 8), std::pair(300, 1),
                                         std::pair(300, 8)));

TEST_F(PlacementTest, GivesEachShardAFewRangesOfPartitions) {
  constexpr size_t kShardCount = 61;
  start(kShardCount, kPartitionCount);
  // Counts the peers that a shard would have in another role of 13 shards with one range each.
  std::map<ShardId, std::set<size_t>> peers;
  for (size_t id = 0; id < kPartitionCount; ++id) {
    peers[partitions[id].get_primary()].insert(id * 13 / kPartitionCount);
  }
  ASSERT_EQ(peers.size(), kShardCount);
  for (const auto& [shard, indexes] : peers) {
    EXPECT_LE(indexes.size(), 2U);
  }
}

TEST_F(PlacementTest, SpreadsAFailedNodeOverAllSurvivors) {
  start(2 * Layout::kFollowerDistance + 1, kPartitionCount);
  stop_node(nodes.size() - 1);
  repair();
  std::vector<double> primaries = count_primaries();
  std::vector<double> copies = count_copies();
  EXPECT_EQ(copies.back(), 0);
  primaries.pop_back();
  copies.pop_back();
  EXPECT_LT(compute_imbalance(primaries), 1.03);
  EXPECT_LT(compute_imbalance(copies), 1.03);
}

TEST_F(PlacementTest, NoSurvivorInheritsMuchOfAnyNodeWithMoreSurvivorsThanFollowers) {
  constexpr size_t kNodeCount = 20;
  start(kNodeCount, kPartitionCount);
  std::map<std::pair<ShardId, ShardId>, size_t> pair_counts;
  for (const PartitionInfo& partition : partitions) {
    ++pair_counts[{partition.holders[0].shard, partition.holders[1].shard}];
  }
  for (const auto& [pair, count] : pair_counts) {
    EXPECT_LT(count, 1.2 * kPartitionCount / kNodeCount / (2 * Layout::kFollowerDistance));
  }
}

TEST_F(PlacementTest, KeepsMostHoldersNearTheirFirstPrimaryThroughFailuresAndRestarts) {
  for (const size_t node_count : {60, 300}) {
    nodes.clear();
    reports.clear();
    partitions.clear();
    start(node_count, kPartitionCount);
    const std::vector<PartitionInfo> initial_partitions = partitions;
    for (const NodeId node : {7, 31, 44}) {
      stop_node(node);
      repair();
      run_until_stable();
      restart_node(node);
      run_until_stable();
    }
    const RoleView view = make_view();
    const Layout layout(view, partitions);
    size_t distant_count = 0;
    for (size_t id = 0; id < kPartitionCount; ++id) {
      distant_count += layout.get_distance(initial_partitions[id].get_primary(), partitions[id].get_primary()) >
                       4 * Layout::kFollowerDistance;
    }
    for (const ShardId shard : layout.get_eligible_shards()) {
      EXPECT_LE(layout.get_usage(shard).follower_counts.size(), 3 * Layout::kFollowerDistance);
    }
    EXPECT_LT(distant_count, kPartitionCount / 100);
  }
}

TEST_F(PlacementTest, SeparatesHoldersByZoneAlsoWhenAZoneAppearsLater) {
  for (int index = 0; index < 3; ++index) {
    add_node(1, "a");
  }
  start(3, 256);
  add_node(1, "b");
  add_node(1, "b");
  run_until_stable();
  for (const PartitionInfo& partition : partitions) {
    ASSERT_NE(nodes[partition.holders[0].shard.node].zone, nodes[partition.holders[1].shard.node].zone);
  }
}

TEST_F(PlacementTest, GivesAJoinedNodeItsShareGradually) {
  for (const size_t node_count : {2, 3, 24, 60}) {
    nodes.clear();
    reports.clear();
    partitions.clear();
    start(node_count, kPartitionCount);
    add_node();
    const double share = 2.0 * kPartitionCount / nodes.size();
    balance();
    EXPECT_LE(count_copies().back(), share / 8);
    EXPECT_LT(run_until_stable(), 80);
    EXPECT_THAT(count_copies(), Each(DoubleNear(share, 0.1 * share)));
    EXPECT_THAT(count_primaries(), Each(DoubleNear(share / 2, 0.1 * share)));
  }
}

TEST_F(PlacementTest, DrainsANodeWithoutEverHavingFewerThanTwoCompleteCopies) {
  start(4, 512);
  nodes[1].state = NodeState::kDraining;
  for (int round = 0; round < 30; ++round) {
    balance();
    for (const PartitionInfo& partition : partitions) {
      ASSERT_GE(std::ranges::count(partition.holders, HolderState::kComplete, &Holder::state), 2);
    }
    report_followers_synchronized();
    repair();
  }
  EXPECT_EQ(count_copies()[1], 0);
}

TEST_F(PlacementTest, DrainBesideAnEmptyNodeDoesNotConcentrateThePrimaries) {
  for (const int backfill_round_count : {1, 8}) {
    nodes.clear();
    reports.clear();
    partitions.clear();
    start(2, 512);
    add_node();
    nodes[0].state = NodeState::kDraining;
    for (int round = 0; round < 20 * backfill_round_count; ++round) {
      balance();
      ASSERT_LT(count_primaries()[1], 0.65 * 512) << "round " << round;
      if (round % backfill_round_count == 0) {
        report_followers_synchronized();
        repair();
      }
    }
    EXPECT_EQ(count_copies()[0], 0);
  }
}

TEST_F(PlacementTest, CopyThatNearlyFillsAVerySlowShardMovesToAnEmptyOne) {
  start(3, 1);
  max_levels[1] = 0;
  reports[0][0].used_fraction = reports[1][0].used_fraction = 0.9;
  for (int round = 0; round < 4; ++round) {
    balance();
  }
  EXPECT_EQ(partitions[0].holders.back().shard.node, 2);
}

TEST_F(PlacementTest, FollowerOfAStalledPairIsRetiredAndKeepsItsCopy) {
  start(3, 1);
  stalled_pairs = {{0, 1}};
  repair();
  ASSERT_EQ(partitions[0].holders.size(), 2);
  EXPECT_EQ(partitions[0].holders[1].shard.node, 2);
  EXPECT_TRUE(partitions[0].lists_copy({1, 0}));
}

/// Runs the leader's rounds on the reports of streams that flush a chunk at fixed intervals.
class ByteBalanceTest : public RoleFixture {
 protected:
  static constexpr Duration kRoundTime = 250ms;

  struct Stream {
    size_t partition;
    double bytes_per_s;
    size_t flush_round_count;
    double late_bytes = 0;
  };

  void add_streams(size_t count, double total_mbit_s, double sigma, size_t flush_round_count) {
    std::lognormal_distribution<double> factor(-sigma * sigma / 2, sigma);
    for (size_t index = 0; index < count; ++index) {
      streams_.push_back(
          {random_() % kPartitionCount, total_mbit_s * 125e3 / count * factor(random_), flush_round_count});
    }
  }

  /// The streams of skew.json.
  void start_skew(uint64_t seed, size_t node_count = 24) {
    random_.seed(seed);
    start(node_count, kPartitionCount);
    add_streams(29960, 4200, 1, 8);
    add_streams(40, 1800, 1e-3, 1);
  }

  /// Returns the number of partition changes.
  size_t run_for(Duration duration) {
    size_t change_count = 0;
    for (const Duration end = now_ + duration; now_ < end; now_ += kRoundTime) {
      report_rates();
      report_followers_synchronized();
      const std::vector<PartitionInfo> before = partitions;
      repair();
      estimator_.update(make_view(), partitions);
      load = estimator_.get_load();
      balance();
      for (size_t id = 0; id < kPartitionCount; ++id) {
        change_count += before[id].holders == partitions[id].holders ? 0 : 1;
        meters_[id] = before[id].get_primary() == partitions[id].get_primary() ? meters_[id] : Meter();
      }
    }
    return change_count;
  }

  /// The true rates per node of the first `holder_count` holders.
  std::vector<double> sum_rates(size_t holder_count) const {
    std::vector<double> rates(kPartitionCount);
    for (const Stream& stream : streams_) {
      rates[stream.partition] += stream.bytes_per_s;
    }
    return sum_by_node(holder_count, [&](size_t id) { return rates[id]; });
  }

  std::vector<Stream> streams_;
  /// The mean of the random fraction of a flush that arrives one round late, as on a busy machine.
  double mean_late_fraction_ = 0;

 private:
  using Meter = RateMeter<PartitionLoad::kTimeConstant / 1ms>;

  void report_rates() {
    const TimePoint time(now_);
    for (size_t index = 0; index < streams_.size(); ++index) {
      Stream& stream = streams_[index];
      double bytes = std::exchange(stream.late_bytes, 0);
      if ((now_ / kRoundTime + index) % stream.flush_round_count == 0) {
        const double flush_bytes = stream.bytes_per_s * to_seconds(kRoundTime) * stream.flush_round_count;
        stream.late_bytes = flush_bytes * std::uniform_real_distribution(0.0, 2 * mean_late_fraction_)(delay_random_);
        bytes += flush_bytes - stream.late_bytes;
      }
      if (bytes > 0) {
        meters_[stream.partition].add(bytes, time);
      }
    }
    for (auto& node_reports : reports) {
      node_reports.assign(node_reports.size(), {});
    }
    for (size_t id = 0; id < kPartitionCount; ++id) {
      const ShardId primary = partitions[id].get_primary();
      reports[primary.node][primary.index].partition_loads.push_back(
          {static_cast<PartitionId>(id), static_cast<uint64_t>(meters_[id].get_rate(time + kRoundTime / 2))});
    }
  }

  std::mt19937_64 random_{1};
  std::mt19937_64 delay_random_{1};
  std::vector<Meter> meters_{kPartitionCount};
  LoadEstimator estimator_;
  Duration now_{};
};

TEST_F(ByteBalanceTest, RestsInALargeLightlyLoadedRoleWithSlowFlushes) {
  start(300, kPartitionCount);
  add_streams(299600, 5250, 1, 16);
  add_streams(400, 2250, 1e-3, 2);
  run_for(20s);
  EXPECT_LT(run_for(10s), kPartitionCount / 50);
  EXPECT_LT(compute_imbalance(sum_rates(1)), 1.35);
}

TEST_F(ByteBalanceTest, RestsWhenElephantsAreHalfOfAShardsLoad) {
  start_skew(1, 60);
  run_for(20s);
  EXPECT_EQ(run_for(40s), 0U);
  EXPECT_LT(compute_imbalance(sum_rates(1)), 1.1);
}

TEST_F(ByteBalanceTest, RarelyMovesForRandomDelays) {
  mean_late_fraction_ = 0.5;
  start_skew(1, 60);
  run_for(30s);
  EXPECT_LT(run_for(60s), 3U * 60);
  EXPECT_LT(compute_imbalance(sum_rates(1)), 1.1);
}

class SkewBalanceTest : public ByteBalanceTest, public testing::WithParamInterface<uint64_t> {};

TEST_P(SkewBalanceTest, BalancesBothDirectionsAndThenStops) {
  start_skew(GetParam());
  run_for(10s);
  EXPECT_LT(compute_imbalance(sum_rates(1)), 1.1);
  EXPECT_LT(compute_imbalance(sum_rates(2)), 1.1);
  run_for(30s);
  EXPECT_EQ(run_for(20s), 0U);
}

TEST_P(SkewBalanceTest, BalancesANewElephantWithinThreeSeconds) {
  start_skew(GetParam());
  run_for(15s);
  add_streams(1, 75, 1e-3, 1);
  ASSERT_GT(compute_imbalance(sum_rates(1)), 1.12);
  run_for(3s);
  EXPECT_LT(compute_imbalance(sum_rates(1)), 1.1);
}

TEST_P(SkewBalanceTest, GivesAJoinedNodeItsShareOfBytes) {
  start_skew(GetParam());
  run_for(15s);
  add_node();
  run_for(15s);
  EXPECT_GT(sum_rates(1).back(), 0.8 * 6000 * 125e3 / 25);
  EXPECT_LT(compute_imbalance(sum_rates(1)), 1.1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SkewBalanceTest, testing::Range<uint64_t>(0, 20));

TEST_F(ByteBalanceTest, CorrectsOnlyLargeDeviationsWhileTheRoleIsOverloaded) {
  start_skew(1);
  is_overloaded = true;
  EXPECT_LT(run_for(10s), kPartitionCount / 10);
  EXPECT_THAT(compute_imbalance(sum_rates(1)), DoubleNear(1.22, 0.1));
  EXPECT_EQ(run_for(10s), 0U);
  is_overloaded = false;
  EXPECT_GT(run_for(10s), 0U);
}

TEST_F(ByteBalanceTest, MovesNoBytesToANodeWithABacklog) {
  start_skew(1);
  for (Stream& stream : streams_) {
    stream.bytes_per_s /= partitions[stream.partition].get_primary().node == 0 ? 3 : 1;
  }
  const double slow_bytes_per_s = sum_rates(1)[0];
  congested_shards = {{0, 0}};
  run_for(10s);
  EXPECT_LE(sum_rates(1)[0], slow_bytes_per_s);
}

TEST_F(ByteBalanceTest, SlowNodesShedToTheirLimitsInBothDirections) {
  start_skew(1);
  run_for(10s);
  max_levels = {{3, 0.3}, {4, 0.5}, {5, 0.7}, {17, 0.5}};
  run_for(10s);
  for (const size_t holder_count : {1, 2}) {
    const std::vector<double> rates = sum_rates(holder_count);
    const double equal_rate = std::reduce(rates.begin(), rates.end()) / 24;
    for (size_t node = 0; node < rates.size(); ++node) {
      EXPECT_LT(rates[node] / equal_rate, max_levels.contains(node) ? 1.1 * max_levels[node] : 1.12 * 22 / 20) << node;
    }
  }
}

TEST_F(ByteBalanceTest, SeparatesElephantsThatEachFillAShardAndThenRests) {
  // The layout of 200 machines, on which an elephant is 1.4 times a shard's share.
  start(95, kPartitionCount, 2);
  add_streams(40, 18000, 1e-3, 1);
  const auto neighbor = std::ranges::find_if(partitions, [&](const PartitionInfo& partition) {
    return partition.get_primary() == partitions[streams_[0].partition].get_primary() &&
           &partition != &partitions[streams_[0].partition];
  });
  streams_[1].partition = neighbor - partitions.begin();
  add_streams(29960, 42000, 1, 4);
  run_for(3s);
  EXPECT_NE(partitions[streams_[0].partition].get_primary(), partitions[streams_[1].partition].get_primary());
  run_for(17s);
  EXPECT_LT(run_for(20s), 20U * 5);
}

TEST_F(ByteBalanceTest, MakesRoomForAHandedOverElephantOnlyIfItsPrimaryIsCongested) {
  start(140, kPartitionCount);
  add_streams(40, 18000, 1e-3, 1);
  add_streams(29960, 42000, 1, 4);
  run_for(60s);
  PartitionInfo& partition = partitions[streams_[0].partition];
  std::swap(partition.holders[0], partition.holders[1]);
  const ShardId primary = partition.get_primary();
  const double primary_count = count_primaries()[primary.node];
  run_for(20s);
  EXPECT_GT(count_primaries()[primary.node], primary_count / 2);
  congested_shards = {primary};
  run_for(3s);
  EXPECT_LT(count_primaries()[primary.node], primary_count / 2);
}

/// Each elephant is 1.7 times a shard's share of the light streams.
class SuddenElephantTest : public ByteBalanceTest {
 protected:
  void SetUp() override {
    start(12, kPartitionCount);
    add_streams(4000, 1600, 1, 2);
    run_for(20s);
  }

  void add_elephant(size_t partition) { streams_.push_back({partition, 230 * 125e3, 1}); }
};

TEST_F(SuddenElephantTest, HalfOfThePrimariesLoadLeavesAtOnceAndTheRestOnlyAfterACongestion) {
  const ShardId primary = partitions[0].get_primary();
  const double elephant_rate = 230 * 125e3;
  const double light_rate = sum_rates(1)[primary.node];
  const std::vector<double> copy_counts = count_copies();
  add_elephant(0);
  run_for(1500ms);
  EXPECT_NEAR((sum_rates(1)[primary.node] - elephant_rate) / light_rate, 0.5, 0.15);
  run_for(10s);
  EXPECT_GT((sum_rates(1)[primary.node] - elephant_rate) / light_rate, 0.35);
  congested_shards = {primary};
  run_for(1s);
  EXPECT_LT((sum_rates(1)[primary.node] - elephant_rate) / light_rate, 0.2);
  EXPECT_GT(count_copies()[primary.node], 0.9 * copy_counts[primary.node]);
}

TEST_F(SuddenElephantTest, LightCopiesLeaveAShardThatReceivesTwoElephants) {
  const ShardId shard = partitions[0].holders[1].shard;
  const auto second = std::ranges::find(partitions, shard, &PartitionInfo::get_primary);
  const std::array holders{partitions[0].holders, second->holders};
  const double copy_count = count_copies()[shard.node];
  add_elephant(0);
  run_for(5s);
  add_elephant(second - partitions.begin());
  run_for(10s);
  EXPECT_EQ(partitions[0].holders, holders[0]);
  EXPECT_EQ(second->holders, holders[1]);
  EXPECT_LT(count_copies()[shard.node], 0.8 * copy_count);
}

TEST_F(PlacementTest, PartitionKeepsItsLoadUntilTheMapShowsItsHandover) {
  start(3, 30);
  LoadEstimator estimator;
  for (const NodeId reporter : {partitions[0].holders[0].shard.node, partitions[0].holders[1].shard.node}) {
    std::ranges::fill(reports, std::vector<LogReport>(1));
    reports[reporter][0].partition_loads = {{.partition = 0, .bytes_per_s = 100'000'000}};
    for (int round = 0; round < 8; ++round) {
      estimator.update(make_view(), partitions);
    }
    EXPECT_GT(estimator.get_load().get_expected(0), 25);
  }
}

TEST_F(ByteBalanceTest, MovesNothingWhenTheLoadEnds) {
  start_skew(1, 60);
  run_for(30s);
  streams_.erase(streams_.begin(), streams_.end() - 3);
  EXPECT_EQ(run_for(8s), 0U);
}

TEST_F(ByteBalanceTest, DoesNotMoveAStreamThatOverloadsAnyNode) {
  start(3, kPartitionCount);
  add_streams(1, 8000, 1e-3, 1);
  EXPECT_EQ(run_for(10s), 0U);
}

TEST_F(ByteBalanceTest, MovesNothingForAShortBurstOrANegligibleLoad) {
  start(6, kPartitionCount);
  add_streams(60, 6, 1, 1);
  EXPECT_EQ(run_for(10s), 0U);
  add_streams(6000, 1200, 1, 1);
  run_for(30s);
  add_streams(1, 60, 1e-3, 1);
  size_t change_count = run_for(250ms);
  streams_.pop_back();
  change_count += run_for(5s);
  EXPECT_EQ(change_count, 0U);
}

}  // namespace
}  // namespace eagerpipe
