// Random load and faults, checked against LogModel: nothing committed is lost or changed (I5 to I7), and all partitions
// recover. EAGERPIPE_SEED_COUNT runs more schedules.
#include <cmath>
#include <cstdlib>

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "tests/replication/log_cluster.h"

namespace eagerpipe {
namespace {

constexpr size_t kPartitionCount = 6;

/// Four holders need the odd seeds' four nodes.
size_t get_holder_count(uint64_t seed) {
  return seed % 8 == 6 ? 2 : seed % 8 == 7 ? 4 : 3;
}

class FaultSchedule {
 public:
  explicit FaultSchedule(uint64_t seed)
      : cluster_(seed, 3 + seed % 2, kPartitionCount, LogSettings::kMinShardLimitBytes, get_holder_count(seed)),
        release_percent_(1 + seed % 3 * 8),
        has_lags_(seed / 16 % 2 == 1) {}

  /// Returns the committed bytes.
  uint64_t run() {
    for (int step = 0; step < 1500 && !testing::Test::HasFailure(); ++step) {
      write_entry();
      if (draw(30) == 0) {
        inject_fault(draw(cluster_.get_node_count()));
      }
      if (has_lags_ && draw(100) == 0) {
        lags_[draw(kPartitionCount)] = draw(2) == 0 ? PartitionLag::kInput : PartitionLag::kReplication;
      }
      if (step % 10 == 0) {
        if (simulation_.get_time() >= controller_return_time_) {
          cluster_.run_controller();
        }
        restart_nodes(30);
        report_lags();
        for (size_t partition = 0; partition < kPartitionCount; ++partition) {
          EXPECT_NE(cluster_.get_assignment(partition).state, PartitionState::kLost) << "partition " << partition;
        }
        renew_failure_budget();
      }
      // Elections start after half a second, so time passes faster while a node is silent.
      simulation_.run_for(Duration(draw(silence_count_ > 0 ? 20'000'000 : 4'000'000)));
    }
    check_recovery();
    return cluster_.get_model().committed_bytes;
  }

 private:
  uint64_t draw(uint64_t limit) { return simulation_.generate_random(limit); }

  void write_entry() {
    const NodeId node = draw(cluster_.get_node_count());
    if (!cluster_.is_running(node) || cluster_.get_client(node).get_partitions().empty()) {
      return;
    }
    LogClient& client = cluster_.get_client(node);
    if (client.get_writer_count() > 10) {
      client.resume_writers();
      client.abandon_oldest_writer();
    }
    const auto& partitions = client.get_partitions();
    const PartitionId partition = *std::next(partitions.begin(), static_cast<ptrdiff_t>(draw(partitions.size())));
    constexpr size_t kMaxSizes[] = {2, 3000, 60'000, 60'000, 400'000};
    EntryPlan plan{.key = draw(3), .payload_bytes = draw(kMaxSizes[draw(std::size(kMaxSizes))])};
    plan.pause_offset = draw(10) == 0 ? plan.payload_bytes / 2 : SIZE_MAX;
    if (draw(100) < release_percent_ || !client.write_entry(partition, plan)) {
      using enum EntryPlan::Releases;
      client.write_entry(partition, {plan.key, draw(5000), draw(3) == 0 ? kEarlierEntriesAndItself : kEarlierEntries});
    }
  }

  void inject_fault(NodeId node) {
    if (!cluster_.is_running(node)) {
      return;
    }
    switch (draw(19)) {
      case 0:
        cluster_.stop_node(node, draw(2) == 0);
        break;
      case 1:
        cut_power();
        break;
      case 2:
      case 3:
        damage_disk(node);
        break;
      case 4:
        old_images_[node] = cluster_.get_image(node);
        break;
      case 5:
        simulation_.get_fabric().reset_connections(LogCluster::get_host_name(node));
        break;
      case 6:
        cluster_.get_process(node).disk.set_faults({Duration(draw(2) * draw(50'000'000)), draw(8) == 0});
        break;
      case 7:
      case 8:
        impair_node(node);
        break;
      case 9:
      case 10:
        damage_payloads(node);
        break;
      case 11:
      case 12:
        pause_node(node);
        break;
      case 13:
      case 14:
        separate_nodes(node, draw(cluster_.get_node_count()));
        break;
      case 15:
        controller_return_time_ = simulation_.get_time() + Duration(draw(4'000'000'000));
        break;
      default:
        change_holders(draw(kPartitionCount), node);
    }
  }

  /// Makes the primaries hand their partitions over, or exchange their backups and standbys.
  void report_lags() {
    for (const auto& [partition, lag] : lags_) {
      for (size_t node = 0; node < cluster_.get_node_count(); ++node) {
        if (cluster_.is_running(node) && cluster_.get_client(node).get_partitions().contains(partition)) {
          cluster_.get_process(node).map.set_confirmation_time(simulation_.get_time());
          // With equal rates, each holder would be tried only once.
          cluster_.get_process(node).log->report_lag(partition, lag, std::ldexp(1e9, static_cast<int>(draw(8))));
        }
      }
    }
  }

  void cut_power() {
    for (size_t node = 0; node < cluster_.get_node_count(); ++node) {
      if (cluster_.is_running(node)) {
        cluster_.stop_node(node, true);
      }
    }
  }

  /// The controller does not notice these two faults, so only the holders react.
  void pause_node(NodeId node) {
    SimulatedProcess& process = cluster_.get_process(node).process;
    process.pause();
    end_silence_later([&process] { process.resume(); });
  }

  void separate_nodes(NodeId first, NodeId second) {
    const auto set_partitioned = [=, this](bool is_partitioned) {
      simulation_.get_fabric().set_partitioned(LogCluster::get_host_name(first), LogCluster::get_host_name(second),
                                               is_partitioned);
    };
    set_partitioned(true);
    end_silence_later([=] { set_partitioned(false); });
  }

  void end_silence_later(std::function<void()> end_silence) {
    ++silence_count_;
    simulation_.schedule_at(simulation_.get_time() + Duration(draw(1'500'000'000)),
                            [this, end_silence = std::move(end_silence)] {
                              --silence_count_;
                              end_silence();
                            });
  }

  /// A false suspicion, which must not count against the failure budget.
  void impair_node(NodeId impaired_node) {
    for (size_t node = 0; node < cluster_.get_node_count(); ++node) {
      cluster_.set_impaired(node, node == impaired_node);
    }
    cluster_.run_controller();
  }

  /// One disk may fail until every copy has been verified and repaired, whatever the map does meanwhile.
  bool take_disk_failure() { return !std::exchange(has_failed_disk_, true); }

  void damage_payloads(NodeId node) {
    if (take_disk_failure()) {
      for (int i = 0; i < 10; ++i) {
        cluster_.damage_payload(node, cluster_.get_model().next_seed - draw(50));
      }
      node_with_latent_damage_ = node;
    }
  }

  /// A read may be the first to find latent damage. Any other failed read is an error.
  void excuse_failed_reads() {
    excused_read_count_ = node_with_latent_damage_ ? cluster_.get_model().failed_read_count : excused_read_count_;
  }

  /// A start verifies the whole disk, and partitions that were complete before it are repaired after it.
  void renew_failure_budget() {
    excuse_failed_reads();
    if (node_with_latent_damage_ && draw(20) == 0) {
      const NodeId node = *std::exchange(node_with_latent_damage_, std::nullopt);
      if (cluster_.is_running(node)) {
        cluster_.stop_node(node, false);
      }
    }
    has_failed_disk_ =
        has_failed_disk_ && (node_with_latent_damage_ || !cluster_.is_fully_replicated() || has_incomplete_copy());
  }

  /// A standby's or an unlisted copy can still be damaged when every partition is fully replicated. After a restart as
  /// a holder, nothing shows that its damage is older than its listing.
  bool has_incomplete_copy() {
    for (size_t node = 0; node < cluster_.get_node_count(); ++node) {
      if (!cluster_.is_running(node) ||
          cluster_.get_process(node).log->get_status()["incomplete_partition_count"] != 0) {
        return true;
      }
    }
    return false;
  }

  void damage_disk(NodeId node) {
    if (!take_disk_failure()) {
      return;
    }
    cluster_.stop_node(node, true);
    if (draw(2) == 0) {
      cut_power();
    }
    DiskImage& image = cluster_.get_image(node);
    if (draw(2) == 0) {
      image.corrupt(simulation_.generate_random(), 1 + draw(2) * draw(3000));
    } else {
      image = draw(4) == 0 ? DiskImage{} : old_images_[node];
    }
  }

  /// Starts a move to `node`, or swaps the primary and the backup.
  void change_holders(PartitionId partition, NodeId node) {
    Holders holders = cluster_.get_assignment(partition).holders;
    if (cluster_.get_assignment(partition).state != PartitionState::kActive || holders.size() != 2 ||
        holders[1].state != HolderState::kComplete) {
      return;
    }
    if (holders[0].shard.node == node || holders[1].shard.node == node) {
      std::swap(holders[0], holders[1]);
    } else {
      holders.push_back(cluster_.make_holder(node, HolderState::kBackfilling));
    }
    cluster_.change_holders(partition, holders);
    cluster_.publish_map(50ms);
  }

  void restart_nodes(uint64_t percent) {
    for (size_t node = 0; node < cluster_.get_node_count(); ++node) {
      if (!cluster_.is_running(node) && draw(100) < percent) {
        cluster_.start_node(node);
      } else if (cluster_.is_running(node) && draw(400) < percent) {
        cluster_.get_process(node).disk.set_faults({});
      }
    }
  }

  /// Requires that every partition takes a release, and then that each holder alone has every live entry.
  void check_recovery() {
    ASSERT_TRUE(simulation_.run_until([this] { return silence_count_ == 0; }, 10s));
    impair_node(kNoNode);
    excuse_failed_reads();
    if (node_with_latent_damage_ && cluster_.is_running(*node_with_latent_damage_)) {
      cluster_.stop_node(*node_with_latent_damage_, false);
    }
    restart_nodes(400);
    for (size_t node = 0; node < cluster_.get_node_count(); ++node) {
      cluster_.get_client(node).resume_writers();
    }
    // Backfill waits while the follower is too full, so the live data must shrink first.
    for (int round = 0; round < 50; ++round) {
      cluster_.run_controller();
      simulation_.run_for(40ms);
      for (size_t node = 0; node < cluster_.get_node_count() && round > 5 && !cluster_.is_fully_replicated(); ++node) {
        for (const PartitionId partition : cluster_.get_client(node).get_partitions()) {
          cluster_.get_client(node).write_entry(partition, {draw(3), 0, EntryPlan::Releases::kEarlierEntries});
        }
      }
    }
    for (int round = 0; round < 3; ++round) {
      ASSERT_TRUE(cluster_.wait_until_fully_replicated());
      ASSERT_TRUE(cluster_.wait_until_committed());
      for (size_t partition = 0; partition < kPartitionCount; ++partition) {
        change_holders(partition, cluster_.get_assignment(partition).holders[0].shard.node);
      }
    }
    EXPECT_EQ(cluster_.get_model().failed_read_count, excused_read_count_);
    for (size_t node = 0; node < cluster_.get_node_count(); ++node) {
      EXPECT_LE(cluster_.get_image(node).get_total_bytes(), LogSettings::kMinShardLimitBytes);
    }
    cut_power();
  }

  LogCluster cluster_;
  Simulation& simulation_ = cluster_.get_simulation();
  const uint64_t release_percent_;
  const bool has_lags_;
  std::map<NodeId, DiskImage> old_images_;
  std::map<PartitionId, PartitionLag> lags_;
  bool has_failed_disk_ = false;
  TimePoint controller_return_time_;
  /// The pauses and network partitions that have not ended.
  size_t silence_count_ = 0;
  std::optional<NodeId> node_with_latent_damage_;
  uint64_t excused_read_count_ = 0;
};

uint64_t get_seed_count() {
  const char* text = std::getenv("EAGERPIPE_SEED_COUNT");
  return text != nullptr ? std::stoull(text) : 32;
}

class RandomFaultsTest : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomFaultsTest, KeepsEveryCommittedEntry) {
  EXPECT_GT(FaultSchedule(GetParam()).run(), 1U << 20);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultsTest, testing::Range<uint64_t>(0, get_seed_count()));

TEST(RandomFaultsTest, SeedReproducesTheRun) {
  EXPECT_EQ(FaultSchedule(1).run(), FaultSchedule(1).run());
}

}  // namespace
}  // namespace eagerpipe
