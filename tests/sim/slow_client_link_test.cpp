// Clients behind one slow link leave a failed node. The KnownIssue test asserts that its last check fails.

#include "tests/sim/scripted_cluster.h"
#include "tests/sim/timing_issue.h"

namespace eagerpipe::sim {
namespace {

/// A reader process whose results only load the link.
struct DiscardingReader final : ConsumerHandler {
  explicit DiscardingReader(std::unique_ptr<ClientProcess> process)
      : client(std::move(process)), reader(client->process, client->transport, client->map, {}, *this) {}

  void on_result(const ResultHeader& /*header*/, ByteView /*lines*/) override {}
  void on_refused(const std::string& message) override { ADD_FAILURE() << message; }

  std::unique_ptr<ClientProcess> client;
  ConsumerClient reader;
};

class SlowClientLinkTest : public ScriptedClusterTest {
 protected:
  /// Returns the longest stall, in seconds, of one of `reader_count` readers that share 256 kb/s.
  double measure_sink_failover(size_t reader_count) {
    constexpr Duration kStartupDuration = 60s;
    schedule_.partition_count = 4096;
    const StreamPlan& stream = add_stream(60, 100, 300ms, kStartupDuration);
    start_cluster();
    cluster_->start_load();
    std::deque<DiscardingReader> other_readers;
    while (other_readers.size() + 1 < reader_count) {
      other_readers.emplace_back(cluster_->create_client("consumer"));
    }
    simulation_.get_fabric().set_port("consumer", 0, {.rate_mbit_s = 0.256});
    simulation_.run_for(kStartupDuration + 5s);
    EXPECT_LT(history_->get_max_stall(), 5s);
    get_holder(kSinkRole, 0, get_map().get_partition(stream.tenant, stream.name)).set_paused(true);
    EXPECT_TRUE(wait_for_all_results(120s));
    return std::chrono::duration<double>(history_->get_max_stall()).count();
  }
};

TEST_F(SlowClientLinkTest, SoleReaderKeepsTheStallLimit) {
  EXPECT_LE(measure_sink_failover(1), 10);
}

using SlowClientLinkKnownIssue = SlowClientLinkTest;

// The simulated link loses no packets. A real one needs fewer readers.
TEST_F(SlowClientLinkKnownIssue, ReadersThatShareASlowLinkKeepTheStallLimit) {
  const double stall_s = measure_sink_failover(16);
  expect_timing_dependent_failure([&] { EXPECT_LE(stall_s, 10); });
}

}  // namespace
}  // namespace eagerpipe::sim
