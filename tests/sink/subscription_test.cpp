#include <gmock/gmock.h>

#include "sim/cluster/cluster.h"

namespace eagerpipe::sim {
namespace {

constexpr size_t kChunkCount = 400;
constexpr Duration kChunkInterval = 1ms;

/// One stream of small chunks, and a reader that records when their results arrive.
class SubscriptionTest : public testing::Test, ConsumerHandler {
 protected:
  /// The reader subscribes `delay` after the first chunk. Returns the results' arrival times, counted from that chunk.
  std::vector<Duration> read_results(size_t sink_shard_count, Duration delay) {
    Schedule schedule{
        .roles = {{"controller", 1}, {"ingress", 2}, {"stage", 1}, {"sink", 2, sink_shard_count / 2}},
        .stages = {{}},
        .partition_count = 1,
        .port_count = 1,
        .tap_count = 1,
        .streams = {{.name = "stream"}},
    };
    for (size_t index = 0; index < kChunkCount; ++index) {
      schedule.streams[0].chunks.push_back({kChunkInterval * index, 100});
    }
    History history(simulation_, schedule);
    Cluster cluster(simulation_, schedule, history);
    EXPECT_TRUE(cluster.create_consumer());
    start_time_ = simulation_.get_time();
    cluster.start_load();
    // Without its commits, the sink deletes no result.
    cluster.consumer.reset();
    simulation_.run_for(delay);
    const std::unique_ptr<ClientProcess> client = cluster.create_client("reader");
    const ConsumerClient reader(client->process, client->transport, client->map, {}, *this);
    EXPECT_TRUE(simulation_.run_until([&] { return arrival_times_.size() == kChunkCount; }, 5s));
    return arrival_times_;
  }

  /// The number of groups of results with at least half of a chunk interval between them.
  static size_t count_batches(const std::vector<Duration>& times) {
    size_t batch_count = 1;
    for (size_t index = 1; index < times.size(); ++index) {
      batch_count += times[index] - times[index - 1] > kChunkInterval / 2 ? 1 : 0;
    }
    return batch_count;
  }

 private:
  void on_result(const ResultHeader& /*header*/, ByteView /*lines*/) override {
    arrival_times_.push_back(simulation_.get_time() - start_time_);
  }
  void on_refused(const std::string& message) override { ADD_FAILURE() << message; }

  Simulation simulation_{1};
  TimePoint start_time_;
  std::vector<Duration> arrival_times_;
};

TEST_F(SubscriptionTest, SmallSinkSendsEachResultAtOnce) {
  EXPECT_GT(count_batches(read_results(2, 0s)), kChunkCount * 3 / 4);
}

TEST_F(SubscriptionTest, LargeSinkBatchesResultsAndDelaysThemByOneIntervalAtMost) {
  // 50 shards make the interval 10 ms.
  const std::vector<Duration> times = read_results(50, 0s);
  EXPECT_NEAR(count_batches(times), 40, 4);
  for (size_t index = 20; index < times.size(); ++index) {
    ASSERT_LT(times[index] - kChunkInterval * index, 13ms) << index;
  }
}

TEST_F(SubscriptionTest, LargeSinkDoesNotPaceBacklog) {
  const std::vector<Duration> times = read_results(50, 1s);
  ASSERT_FALSE(times.empty());
  EXPECT_LT(times.back() - times.front(), 10ms);
}

}  // namespace
}  // namespace eagerpipe::sim
