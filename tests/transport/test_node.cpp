#include "tests/transport/test_node.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "base/hash.h"

namespace eagerpipe {
namespace {

constexpr MessageType kKeyType = 1;
constexpr MessageType kOffsetType = 2;

/// The `size` <= kMaxBufferBytes bytes at `offset` of stream `key`.
ByteView get_pattern(uint64_t key, uint64_t offset, size_t size) {
  constexpr size_t kPeriodBytes = 1'000'003;
  static const Bytes pattern = [] {
    Bytes bytes(kPeriodBytes + BufferPool::kMaxBufferBytes);
    for (size_t i = 0; i < bytes.size(); ++i) {
      bytes[i] = mix_bits(i % kPeriodBytes);
    }
    return bytes;
  }();
  return ByteView(pattern).subspan((mix_bits(key) % kPeriodBytes + offset) % kPeriodBytes, size);
}

}  // namespace

TestSender::TestSender(TestNode& node, Link& link, uint64_t key)
    : channel(link.open_channel(key, *this)), node_(node), key_(key), random_(key + 1) {
  channel->send_message(kKeyType, encode(key));
}

void TestSender::send(uint64_t size) {
  requested_bytes += size;
  on_writable();
}

void TestSender::on_writable() {
  while (channel && sent_bytes < requested_bytes) {
    const size_t size =
        std::min({channel->get_writable_bytes(), requested_bytes - sent_bytes, 1 + random_() % max_slice_bytes});
    if (size == 0) {
      return;
    }
    channel->send_data(node_.pool.copy(Reserve::kOutput, get_pattern(key_, sent_bytes, size)));
    sent_bytes += size;
    if (random_() % 4 == 0) {
      channel->send_message(kOffsetType, encode(sent_bytes, Bytes(random_() % 16 == 0 ? 4084 : 0)));
    }
  }
}

void TestSender::on_reply(MessageType /*type*/, ByteView body) {
  EXPECT_FALSE(is_link_lost.has_value());
  replies.emplace_back(to_text(body));
}

void TestSender::on_sender_closed(bool is_lost) {
  EXPECT_FALSE(is_link_lost.has_value());
  is_link_lost = is_lost;
}

TestReceiver::TestReceiver(TestNode& node, std::unique_ptr<ChannelReceiver> receiver)
    : channel(std::move(receiver)), node_(node) {
  channel->set_handler(*this);
}

void TestReceiver::on_readable() {
  while (const ChannelItem* item = channel && !(key_ && node_.is_blocked(*key_)) ? channel->peek() : nullptr) {
    check_item(*item);
    channel->consume(item->bytes.size());
  }
}

void TestReceiver::check_item(const ChannelItem& item) {
  ASSERT_EQ(item.type == kKeyType, !key_.has_value());
  if (item.type == kKeyType) {
    key_ = decode<uint64_t>(item.bytes.get_bytes());
    node_.receivers[*key_] = this;
  } else if (item.type == kOffsetType) {
    ASSERT_EQ(decode<uint64_t>(item.bytes.get_bytes()), received_bytes);
  } else {
    ASSERT_TRUE(to_text(item.bytes.get_bytes()) == to_text(get_pattern(*key_, received_bytes, item.bytes.size())));
    received_bytes += item.bytes.size();
    node_.received_bytes += item.bytes.size();
  }
}

void TestReceiver::on_receiver_closed(bool is_lost) {
  EXPECT_FALSE(is_link_lost.has_value());
  EXPECT_EQ(channel->peek(), nullptr);
  is_link_lost = is_lost;
}

TestSender& TestLink::open(uint64_t key, uint64_t size) {
  TestSender& sender = senders.emplace_back(node_, *link, key);
  sender.send(size);
  return sender;
}

void TestLink::on_message(MessageType type, ByteView body) {
  if (type == kInvalidType) {
    throw FormatError("the message type is invalid");
  }
  messages.emplace_back(to_text(body));
}

void TestLink::on_channel(std::unique_ptr<ChannelReceiver> channel) {
  receivers.emplace_back(node_, std::move(channel));
}

void TestLink::on_link_closed(const LinkError& link_error) {
  EXPECT_FALSE(error.has_value());
  error = link_error;
}

TestNode::TestNode(Simulation& simulation, const std::string& name, const NodeOptions& options)
    : name(name),
      process(simulation.add_process(name, options.port_count, options.port)),
      pool(options.pool_bytes, options.has_log),
      transport(process, process, pool, options.settings, options.credential) {
  transport.listen(process.get_endpoint(kTestTcpPort), [this](Service, const std::string& credential) {
    if (credential.starts_with(accepted_credential + "/")) {
      return PeerIdentity{.kind = CredentialKind::kTap, .tenant = credential.substr(accepted_credential.size() + 1)};
    }
    if (credential != accepted_credential) {
      throw Error(ExitCode::kAccessDenied, "the credential is unknown");
    }
    return PeerIdentity{.tenant = "tenant"};
  });
  for (const Service service : options.services) {
    transport.register_service(service, [this](std::unique_ptr<Link> link) {
      TestLink& accepted = links.emplace_back(*this);
      link->set_handler(accepted);
      accepted.link = std::move(link);
    });
  }
}

TestLink& TestNode::connect(const TestNode& peer, Service service) {
  TestLink& link = links.emplace_back(*this);
  link.link = transport.connect(peer.process.get_endpoint(kTestTcpPort), service, link);
  return link;
}

uint64_t TestNode::get_received_bytes(uint64_t key) const {
  return receivers.contains(key) ? receivers.at(key)->received_bytes : 0;
}

void TestNode::resume_receivers() {
  is_blocked = [](uint64_t) { return false; };
  for (const auto& [key, receiver] : receivers) {
    receiver->on_readable();
  }
}

double measure_mbit_s(Simulation& simulation, Duration duration, const std::function<uint64_t()>& counter) {
  const uint64_t start_bytes = counter();
  simulation.run_for(duration);
  return static_cast<double>(counter() - start_bytes) * 8e-6 / to_seconds(duration);
}

}  // namespace eagerpipe
