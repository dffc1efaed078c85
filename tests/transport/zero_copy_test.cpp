// The kernel refers to sent pages until the peer reads them, so these tests use real sockets.

#include <gmock/gmock.h>

#include "runtime/tcp_network.h"
#include "tests/runtime/real_loop.h"
#include "transport/transport.h"

namespace eagerpipe {
namespace {

constexpr size_t kItemBytes = 30'000;
constexpr size_t kPoolBytes = 64U << 20;

/// It reads only while its own loop runs.
class RealNode final : public LinkHandler, public SenderHandler, private ReceiverHandler {
 public:
  EpollLoop loop;
  TcpNetwork network{loop};
  BufferPool pool{kPoolBytes, false};
  std::optional<Transport> transport{std::in_place, loop, network, pool, TransportSettings{}, ""};
  std::unique_ptr<Link> link;
  std::optional<LinkError> error;
  Bytes received;

 private:
  void on_channel(std::unique_ptr<ChannelReceiver> channel) override {
    channel_ = std::move(channel);
    channel_->set_handler(*this);
  }
  void on_readable() override {
    while (const ChannelItem* item = channel_->peek()) {
      append_bytes(received, channel_->take(item->bytes.size()).get_bytes());
    }
  }
  void on_link_closed(const LinkError& link_error) override { error = link_error; }
  void on_receiver_closed(bool /*is_link_lost*/) override {}
  void on_writable() override {}
  void on_reply(MessageType /*type*/, ByteView /*body*/) override {}
  void on_sender_closed(bool /*is_link_lost*/) override {}

  std::unique_ptr<ChannelReceiver> channel_;
};

class ZeroCopyTest : public testing::Test {
 protected:
  void SetUp() override {
    sender.loop.enable_splicing();
    receiver.transport->listen({reserved.address}, [](Service, const std::string&) { return PeerIdentity{}; });
    receiver.transport->register_service(Service::kRoute, [this](std::unique_ptr<Link> link) {
      link->set_handler(receiver);
      receiver.link = std::move(link);
    });
    sender.link = sender.transport->connect({reserved.address}, Service::kRoute, sender);
    channel = sender.link->open_channel(0, sender);
    channel->send_data(sender.pool.copy(Reserve::kOutput, to_bytes("first")));
    ASSERT_TRUE(run_until(receiver.loop, [&] {
      run_sender();
      return !receiver.received.empty();
    }));
    receiver.received.clear();
  }

  void run_sender() {
    sender.loop.stop();
    sender.loop.run();
  }

  Slice allocate_filled(uint8_t value) {
    Slice slice = sender.pool.allocate(Reserve::kOutput, kItemBytes);
    std::ranges::fill(slice.get_mutable_bytes(), value);
    slice.set_checksum(compute_crc32c(slice.get_bytes()));
    return slice;
  }

  void reuse_buffer_and_expect_original_bytes() {
    ASSERT_EQ(sender.pool.get_used_bytes(), 0);
    const Slice reused = allocate_filled('B');
    ASSERT_TRUE(run_until(receiver.loop, [&] { return receiver.error.has_value(); }));
    EXPECT_EQ(std::ranges::count(receiver.received, 'A'), kItemBytes) << receiver.error->message;
  }

  ReservedAddress reserved;
  RealNode receiver;
  RealNode sender;
  std::unique_ptr<ChannelSender> channel;
};

TEST_F(ZeroCopyTest, BufferOfATimedOutLinkIsReusedWithoutChangingUnreadBytes) {
  channel->send_data(allocate_filled('A'));
  ASSERT_TRUE(run_until(sender.loop, [&] { return sender.error.has_value(); }));
  reuse_buffer_and_expect_original_bytes();
}

TEST_F(ZeroCopyTest, BufferOfADestroyedTransportIsReusedWithoutChangingUnreadBytes) {
  channel->send_data(allocate_filled('A'));
  run_sender();
  EXPECT_GE(sender.pool.get_used_bytes(), kItemBytes);
  sender.link.reset();
  sender.transport.reset();
  ASSERT_EQ(sender.pool.get_used_bytes(), 0);
  const Slice reused = allocate_filled('B');
  // The close follows the data frame, so it arrives only if that frame's checksum is right.
  ASSERT_TRUE(run_until(receiver.loop, [&] { return receiver.error.has_value(); }));
  EXPECT_THAT(receiver.error->message, testing::HasSubstr("the link was ended"));
}

TEST_F(ZeroCopyTest, KernelRefersToALargeItem) {
  const Slice item = allocate_filled('A');
  channel->send_data(item);
  run_sender();
  item.get_mutable_bytes()[100] = 'B';
  ASSERT_TRUE(run_until(receiver.loop, [&] { return receiver.error.has_value(); }));
  EXPECT_THAT(receiver.error->message, testing::HasSubstr("wrong checksum"));
  EXPECT_TRUE(receiver.received.empty());
}

TEST_F(ZeroCopyTest, TransfersItemsOfMixedSizes) {
  Bytes expected;
  ASSERT_TRUE(run_until(receiver.loop, [&] {
    while (expected.size() < 20'000'000 && channel->get_writable_bytes() > 0) {
      for (const size_t size : {size_t{3000}, 2 * kItemBytes}) {
        const Bytes bytes(size, static_cast<uint8_t>(expected.size() % 251));
        channel->send_data(sender.pool.copy(Reserve::kOutput, bytes));
        append_bytes(expected, bytes);
      }
    }
    run_sender();
    return receiver.error || receiver.received.size() >= 20'000'000;
  }));
  expected.resize(receiver.received.size());
  EXPECT_FALSE(receiver.error.has_value());
  EXPECT_TRUE(receiver.received == expected);
}

}  // namespace
}  // namespace eagerpipe
