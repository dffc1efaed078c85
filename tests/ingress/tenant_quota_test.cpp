#include <gmock/gmock.h>

#include "tests/ingress/ingress_fixture.h"

namespace eagerpipe::sim {
namespace {

using testing::AllOf;
using testing::Gt;
using testing::Lt;

constexpr double kQuotaBytesPerS = 500'000;

/// Six ingress shards. All streams but the last belong to the limited tenant.
class TenantQuotaTest : public IngressFixture {
 protected:
  TenantQuotaTest() {
    schedule_.partition_count = 24;
    schedule_.roles[1].shard_count = 2;
    schedule_.shard_log_limit_bytes = 64U << 20;
  }

  void add_limited_streams(size_t stream_count, double bytes_per_s, uint32_t chunk_bytes, Duration duration,
                           Duration start_time = {}) {
    const auto chunk_count = static_cast<size_t>(bytes_per_s * to_seconds(duration) / chunk_bytes);
    for (size_t index = 0; index < stream_count; ++index) {
      add_stream(chunk_count, chunk_bytes, duration / chunk_count, start_time).tenant = "acme";
    }
  }

  void start_load(nlohmann::json quota) {
    add_stream(300, 10'000, 100ms);
    start_cluster();
    ASSERT_TRUE(cluster_->start_other_consumers());
    quota["name"] = "acme";
    ASSERT_EQ(execute_request("set_tenant", quota).status, ExitCode::kSuccess);
    cluster_->start_load();
  }

  double count_accepted_bytes() const {
    double byte_count = 0;
    for (size_t index = 0; index + 1 < schedule_.streams.size(); ++index) {
      byte_count +=
          static_cast<double>(history_->get_accepted_count(index) * schedule_.streams[index].chunks[0].byte_count);
    }
    return byte_count;
  }

  /// As a multiple of the quota.
  double measure_rate(Duration duration) {
    const double initial_bytes = count_accepted_bytes();
    simulation_.run_for(duration);
    return (count_accepted_bytes() - initial_bytes) / to_seconds(duration) / kQuotaBytesPerS;
  }

  uint64_t sum_tenant_field(const std::string& tenant, const std::string& field) {
    uint64_t sum = 0;
    for (SimulatedNode& node : cluster_->get_nodes()) {
      for (const nlohmann::json& status : node.send_role_request("status", {})) {
        for (const auto& entry : node.get_role() == kIngressRole ? status.at("tenants") : nlohmann::json::array()) {
          sum += entry["name"] == tenant ? entry[field].get<uint64_t>() : 0;
        }
      }
    }
    return sum;
  }

  void stop_controllers() {
    cluster_->get_node("controller-0").stop(true);
    cluster_->get_node("controller-1").stop(true);
  }

  const nlohmann::json rate_quota_ = {{"rate_mbit_s", kQuotaBytesPerS * 8 / 1e6}};
};

struct Spread {
  const char* name;
  /// These offer ten times the quota together.
  size_t heavy_stream_count;
  uint32_t chunk_bytes;
  /// These offer a hundredth of it each.
  size_t light_stream_count;
};

class TenantRateTest : public TenantQuotaTest, public testing::WithParamInterface<Spread> {};

TEST_P(TenantRateTest, TenTimesTheQuotaGetsTheQuotaAndDelaysNoOtherTenant) {
  const Spread& spread = GetParam();
  add_limited_streams(spread.heavy_stream_count, 10 * kQuotaBytesPerS / static_cast<double>(spread.heavy_stream_count),
                      spread.chunk_bytes, 30s);
  add_limited_streams(spread.light_stream_count, kQuotaBytesPerS / 100, 5000, 30s);
  start_load(rate_quota_);
  simulation_.run_for(8s);
  EXPECT_THAT(measure_rate(20s), AllOf(Gt(0.93), Lt(1.07)));
  EXPECT_LT(count_accepted_bytes(), kQuotaBytesPerS * (28 + 4) + spread.chunk_bytes);
  for (size_t index = 0; index < spread.heavy_stream_count; ++index) {
    EXPECT_GT(history_->get_accepted_count(index), 2) << "stream" << index << " starves";
  }
  EXPECT_GT(sum_tenant_field("acme", "quota_reply_count"), 0);
  EXPECT_EQ(sum_tenant_field(kDefaultTenant, "busy_reply_count"), 0);
  EXPECT_LT(history_->get_max_stall(), 100ms);
  EXPECT_EQ(sum_status_field(kIngressRole, "discarded_bytes"), 0);
}

INSTANTIATE_TEST_SUITE_P(Spreads, TenantRateTest,
                         testing::Values(Spread{"OneStream", 1, 50'000, 0}, Spread{"LargeChunks", 1, 600'000, 0},
                                         Spread{"SmallChunks", 2, 2000, 0}, Spread{"AllShards", 40, 20'000, 0},
                                         Spread{"OneHeavyAmongLight", 1, 50'000, 30}),
                         [](const auto& info) { return info.param.name; });

TEST_F(TenantQuotaTest, UnevenTenantBelowItsQuotaIsNotDelayed) {
  add_limited_streams(1, 0.6 * kQuotaBytesPerS, 50'000, 20s);
  add_limited_streams(20, kQuotaBytesPerS / 100, 5000, 20s);
  start_load(rate_quota_);
  simulation_.run_for(3s);
  const uint64_t initial_reply_count = sum_tenant_field("acme", "quota_reply_count");
  EXPECT_THAT(measure_rate(15s), AllOf(Gt(0.78), Lt(0.82)));
  EXPECT_EQ(sum_tenant_field("acme", "quota_reply_count"), initial_reply_count);
}

TEST_F(TenantQuotaTest, RateHoldsThroughFailuresAndEndsWithTheQuota) {
  add_limited_streams(3, kQuotaBytesPerS, 50'000, 40s);
  start_load(rate_quota_);
  simulation_.run_for(8s);
  cluster_->get_node("ingress-0").stop(true);
  EXPECT_THAT(measure_rate(10s), AllOf(Gt(0.75), Lt(1.25)));
  stop_controllers();
  EXPECT_THAT(measure_rate(10s), AllOf(Gt(0.75), Lt(1.5)));
  cluster_->get_node("controller-0").start();
  cluster_->get_node("controller-1").start();
  ASSERT_TRUE(poll_until([this] {
    return execute_request("set_tenant", {{"name", "acme"}, {"rate_mbit_s", 0}}).status == ExitCode::kSuccess;
  }));
  EXPECT_TRUE(wait_for_all_results(20s));
}

TEST_F(TenantQuotaTest, StreamsThatOpenAtOnceOnAllShardsTakeTurns) {
  add_limited_streams(20, 10'000, 1000, 1s);
  start_load({{"max_streams", 3U}});
  size_t max_open_count = 0;
  EXPECT_TRUE(wait_until(
      [&] {
        size_t open_count = 0;
        for (size_t index = 0; index < 20; ++index) {
          open_count += history_->get_accepted_count(index) > 0 && !history_->is_accepted(index) ? 1 : 0;
        }
        max_open_count = std::max(max_open_count, open_count);
        return history_->is_complete(true);
      },
      60s));
  EXPECT_EQ(max_open_count, 3);
  EXPECT_GT(sum_tenant_field("acme", "quota_reply_count"), 0);
}

TEST_F(TenantQuotaTest, LastSlotIsGrantedOnAnyShardAndWithoutALeader) {
  add_limited_streams(4, 1000, 1000, 30s);
  add_limited_streams(1, 1000, 1000, 2s, 3s);
  add_limited_streams(1, 1000, 1000, 2s, 12s);
  start_load({{"max_streams", 5U}});
  ASSERT_TRUE(wait_until([this] { return history_->is_accepted(4); }, 5s));
  simulation_.run_for(2s);
  stop_controllers();
  EXPECT_TRUE(wait_until([this] { return history_->is_accepted(5); }, 10s));
  EXPECT_EQ(sum_tenant_field("acme", "quota_reply_count"), 0);
}

}  // namespace
}  // namespace eagerpipe::sim
