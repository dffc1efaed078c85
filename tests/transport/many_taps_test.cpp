#include <gtest/gtest.h>

#include "tests/transport/test_node.h"

namespace eagerpipe {
namespace {

/// An ingress shard with 300 links of taps, each of which has sent one small chunk.
class ManyTapsTest : public testing::Test {
 protected:
  static constexpr uint64_t kLinkCount = 300;

  ManyTapsTest() {
    for (uint64_t key = 0; key < kLinkCount; ++key) {
      taps.connect(ingress, Service::kTap).open(key, 1000);
    }
    simulation.run_for(3s);
    EXPECT_EQ(ingress.received_bytes, kLinkCount * 1000);
  }

  Simulation simulation{1};
  TestNode taps{simulation, "taps", {.port_count = 1, .credential = "secret/tenant"}};
  TestNode ingress{simulation, "ingress", {.services = {Service::kTap}}};
};

TEST_F(ManyTapsTest, DormantLinkTakesALargeChunkAtFullSpeed) {
  taps.links.front().senders.front().send(5'000'000);
  simulation.run_for(100ms);
  EXPECT_EQ(ingress.get_received_bytes(0), 5'001'000);
}

TEST_F(ManyTapsTest, RemainingLinksNoticeAPartitionAfterOthersHaveClosed) {
  taps.links.erase(taps.links.begin(), std::next(taps.links.begin(), 20));
  simulation.run_for(1s);
  EXPECT_EQ(ingress.transport.get_status().link_count, kLinkCount - 20);
  simulation.get_fabric().set_partitioned("taps", "ingress", true);
  simulation.run_for(8s);
  EXPECT_EQ(ingress.transport.get_status().link_count, 0);
  EXPECT_EQ(taps.transport.get_status().link_count, 0);
}

}  // namespace
}  // namespace eagerpipe
