// Simulated nodes whose channels carry a pattern that the receiver checks.
#pragma once

#include <list>
#include <map>
#include <optional>
#include <random>

#include "sim/runtime/simulation.h"
#include "transport/transport.h"

namespace eagerpipe {

inline constexpr uint16_t kTestTcpPort = 7000;
inline constexpr uint64_t kEndless = uint64_t{1} << 60;
/// A control message of this type makes the receiving handler throw FormatError.
inline constexpr MessageType kInvalidType = 99;

struct NodeOptions {
  size_t port_count = 4;
  SimulatedPort port{.rate_mbit_s = 1000};
  size_t pool_bytes = 64U << 20;
  bool has_log = false;
  TransportSettings settings;
  std::string credential = "secret";
  std::vector<Service> services{Service::kRoute};
};

class TestNode;

/// Sends a message with its key, then data in slices of random size, and between them messages with its offset.
class TestSender final : public SenderHandler {
 public:
  TestSender(TestNode& node, Link& link, uint64_t key);

  /// Sends `size` more bytes, as credit allows.
  void send(uint64_t size);

  std::unique_ptr<ChannelSender> channel;
  size_t max_slice_bytes = 200'000;
  uint64_t requested_bytes = 0;
  uint64_t sent_bytes = 0;
  std::vector<std::string> replies;
  /// The argument of on_sender_closed.
  std::optional<bool> is_link_lost;

 private:
  void on_writable() override;
  void on_reply(MessageType type, ByteView body) override;
  void on_sender_closed(bool is_lost) override;

  TestNode& node_;
  uint64_t key_;
  std::minstd_rand random_;
};

class TestReceiver final : public ReceiverHandler {
 public:
  TestReceiver(TestNode& node, std::unique_ptr<ChannelReceiver> receiver);

  void on_readable() override;

  std::unique_ptr<ChannelReceiver> channel;
  uint64_t received_bytes = 0;
  std::optional<bool> is_link_lost;

 private:
  void on_receiver_closed(bool is_lost) override;
  void check_item(const ChannelItem& item);

  TestNode& node_;
  std::optional<uint64_t> key_;
};

class TestLink final : public LinkHandler {
 public:
  explicit TestLink(TestNode& node) : node_(node) {}

  TestSender& open(uint64_t key, uint64_t size = 0);

  std::unique_ptr<Link> link;
  std::list<TestSender> senders;
  std::list<TestReceiver> receivers;
  std::vector<std::string> messages;
  bool is_connected = false;
  std::optional<LinkError> error;

 private:
  void on_connected() override { is_connected = true; }
  void on_message(MessageType type, ByteView body) override;
  void on_channel(std::unique_ptr<ChannelReceiver> channel) override;
  void on_link_closed(const LinkError& link_error) override;

  TestNode& node_;
};

/// Offers its services to `accepted_credential`, a node's. With "/TENANT" appended, it is a client's.
class TestNode {
 public:
  TestNode(Simulation& simulation, const std::string& name, const NodeOptions& options = {});

  TestLink& connect(const TestNode& peer, Service service = Service::kRoute);
  uint64_t get_received_bytes(uint64_t key) const;
  /// Consumes what the receivers have queued, and all later items.
  void resume_receivers();

  std::string name;
  SimulatedProcess& process;
  BufferPool pool;
  Transport transport;
  std::string accepted_credential = "secret";
  /// Receivers of these keys consume nothing but the key.
  std::function<bool(uint64_t key)> is_blocked = [](uint64_t) { return false; };
  std::map<uint64_t, TestReceiver*> receivers;
  uint64_t received_bytes = 0;
  std::list<TestLink> links;
};

/// The rate in Mb/s at which `counter` grows during `duration`.
double measure_mbit_s(Simulation& simulation, Duration duration, const std::function<uint64_t()>& counter);

}  // namespace eagerpipe
