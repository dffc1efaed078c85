#include <gtest/gtest.h>

#include "tests/transport/test_node.h"

namespace eagerpipe {
namespace {

/// A reader's link whose last result was a minute ago.
class IdleReaderTest : public testing::Test {
 protected:
  IdleReaderTest() {
    link.link->send_message(1, {});
    EXPECT_TRUE(simulation.run_until([&] { return link.is_connected; }));
    results = &sink.links.front().open(7, 1000);
    simulation.run_for(60s);
  }

  /// Of both nodes.
  uint64_t count_sent_bytes_during(Duration duration) {
    const auto count_sent_bytes = [&] {
      uint64_t sent_bytes = 0;
      for (const TestNode* node : {&reader, &sink}) {
        for (const PortStatus& port : node->transport.get_port_statuses()) {
          sent_bytes += port.sent_bytes;
        }
      }
      return sent_bytes;
    };
    const uint64_t start_bytes = count_sent_bytes();
    simulation.run_for(duration);
    return count_sent_bytes() - start_bytes;
  }

  Simulation simulation{1};
  TestNode reader{simulation, "reader", {.credential = "secret/tenant"}};
  TestNode sink{simulation, "sink", {.services = {Service::kConsumer}}};
  TestLink& link = reader.connect(sink, Service::kConsumer);
  TestSender* results = nullptr;
};

TEST_F(IdleReaderTest, PingsRarelyUntilTheNextResult) {
  const uint64_t idle_bytes = count_sent_bytes_during(60s);
  results->send(1000);
  simulation.run_for(5ms);
  EXPECT_EQ(reader.get_received_bytes(7), 2000);
  simulation.run_for(1s);
  EXPECT_GT(count_sent_bytes_during(9s), idle_bytes);
  EXPECT_GT(idle_bytes, 0);
  EXPECT_FALSE(link.error || sink.links.front().error);
}

TEST_F(IdleReaderTest, BothSidesNoticeAPartition) {
  simulation.get_fabric().set_partitioned("reader", "sink", true);
  simulation.run_for(7500ms);
  EXPECT_TRUE(link.error);
  simulation.run_for(32s);
  EXPECT_TRUE(sink.links.front().error);
}

}  // namespace
}  // namespace eagerpipe
