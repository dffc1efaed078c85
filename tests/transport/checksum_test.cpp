#include <gmock/gmock.h>

#include "tests/transport/test_node.h"

namespace eagerpipe {
namespace {

/// The parameter is an item's size: it is copied into a frame, referred to by one, or split over several.
class CarriedChecksumTest : public testing::TestWithParam<size_t> {};

TEST_P(CarriedChecksumTest, ReceiverDetectsCorruptionInTheSendersMemory) {
  for (const bool is_corrupt : {false, true}) {
    Simulation simulation(1);
    TestNode receiver(simulation, "receiver");
    TestNode sender(simulation, "sender");
    receiver.is_blocked = [](uint64_t /*key*/) { return true; };
    TestLink& link = sender.connect(receiver);
    Slice item = sender.pool.copy(Reserve::kOutput, Bytes(GetParam(), 'A'));
    item.set_checksum(compute_crc32c(item.get_bytes()));
    item.get_mutable_bytes().back() ^= is_corrupt ? 1 : 0;
    link.open(0).channel->send_data(item);
    simulation.run_for(200ms);
    ASSERT_EQ(link.error.has_value(), is_corrupt);
    if (link.error) {
      EXPECT_THAT(link.error->message, testing::HasSubstr("wrong checksum"));
    } else {
      EXPECT_EQ(receiver.receivers.at(0)->channel->get_queued_bytes(), GetParam());
    }
  }
}

INSTANTIATE_TEST_SUITE_P(ItemSizes, CarriedChecksumTest, testing::Values(100, 6000, 200'000));

}  // namespace
}  // namespace eagerpipe
