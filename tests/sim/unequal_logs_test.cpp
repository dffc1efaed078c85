// Ingress nodes whose logs differ in size.
#include "tests/sim/scripted_cluster.h"

namespace eagerpipe::sim {
namespace {

/// A tenant without a consumer fills the sink, and then opens 14,000 streams on the primary ingress-0.
class UnequalLogsTest : public ScriptedClusterTest {
 protected:
  /// Returns whether another tenant's stream finishes within 10 s. `log_size_factor` multiplies the primary's log.
  bool run_streams(size_t log_size_factor) {
    schedule_.max_open_file_count = 14'000;
    add_stream(2, 100'000, {}, 3s);
    add_stream(70, 100'000).tenant = "idle";
    for (size_t index = 0; index < schedule_.max_open_file_count; ++index) {
      StreamPlan& stream = add_stream(1, 300, {}, 1s);
      stream.name.resize(kMaxNameBytes, '-');
      stream.tenant = "idle";
      stream.is_queued_file = true;
    }
    start_cluster(
        [&](NodeConfig& config) { config.log.limit_bytes *= config.name == "ingress-0" ? log_size_factor : 1; });
    EXPECT_EQ(get_holder(kIngressRole, 0).get_name(), "ingress-0");
    cluster_->start_load();
    return simulation_.run_until([&] { return history_->is_stream_complete(0); }, 13s);
  }
};

TEST_F(UnequalLogsTest, NewStreamsLeaveAnotherTenantSpaceInEqualLogs) {
  EXPECT_TRUE(run_streams(1));
}

TEST_F(UnequalLogsTest, NewStreamsLeaveAnotherTenantSpaceInASmallerBackup) {
  EXPECT_TRUE(run_streams(4));
}

TEST_F(UnequalLogsTest, TenantThatIsSmallOnlyForThePrimaryLeavesAnotherSpace) {
  EXPECT_TRUE(run_streams(128));
}

}  // namespace
}  // namespace eagerpipe::sim
