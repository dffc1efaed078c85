// Random traffic, closes and port faults. EAGERPIPE_SEED_COUNT sets the number of schedules.

#include <gmock/gmock.h>

#include "base/hash.h"
#include "tests/transport/test_node.h"

namespace eagerpipe {
namespace {

class RandomSchedule {
 public:
  explicit RandomSchedule(uint64_t seed) : simulation_(seed) {
    for (size_t i = 0, count = 2 + draw(3); i < count; ++i) {
      const NodeOptions options{
          .port_count = std::array{1U, 2U, 4U, 4U}[draw(4)],
          .port = {.rate_mbit_s = std::array{100.0, 1000.0, 0.0}[draw(3)], .delay = draw(4) == 0 ? 5ms : 50us},
          .pool_bytes = BufferPool::kMinLimitBytes << draw(3),
          .has_log = draw(2) == 0,
          .settings = {.port_policy = static_cast<TransportSettings::PortPolicy>(draw(2) * draw(4)),
                       .credit_sizing = static_cast<TransportSettings::CreditSizing>(draw(4) / 3)}};
      nodes_.push_back(std::make_unique<TestNode>(simulation_, "node" + std::to_string(i), options));
      ports_.push_back(options.port);
    }
    for (size_t i = 0, count = 1 + draw(8); i < count; ++i) {
      const size_t index = draw(nodes_.size());
      TestNode& peer = *nodes_[(index + 1 + draw(nodes_.size() - 1)) % nodes_.size()];
      TestLink& link = nodes_[index]->connect(peer);
      EXPECT_TRUE(simulation_.run_until([&] { return link.is_connected; }));
      ends_.push_back({&link, &peer, &peer.links.back()});
      ends_.push_back({&peer.links.back(), nodes_[index].get(), &link});
    }
  }

  /// Returns a digest of the run.
  uint64_t run() {
    for (int i = 0; i < 150; ++i) {
      take_action();
      simulation_.run_for(draw(10) == 0 ? draw(300) * 1ms : draw(2000) * 1us);
    }
    for (size_t i = 0; i < nodes_.size(); ++i) {
      simulation_.get_fabric().set_port(nodes_[i]->name, 0, ports_[i]);
      nodes_[i]->resume_receivers();
    }
    wait_for_streams();
    simulation_.run_for(5s);
    check_state_at_rest();
    uint64_t digest = count_received_bytes();
    for (const PortStatus& port : nodes_[0]->transport.get_port_statuses()) {
      digest = mix_bits(digest + port.sent_bytes);
    }
    return digest;
  }

 private:
  struct LinkEnd {
    TestLink* link;
    TestNode* peer;
    TestLink* peer_link;
    size_t message_count = 0;
  };

  struct Stream {
    TestSender* sender;
    TestNode* peer;
    uint64_t key;
  };

  static bool is_finished(const Stream& stream) {
    return !stream.sender->channel || stream.sender->is_link_lost.has_value() ||
           stream.peer->get_received_bytes(stream.key) == stream.sender->requested_bytes;
  }

  uint64_t count_received_bytes() const {
    uint64_t total_bytes = 0;
    for (const auto& node : nodes_) {
      total_bytes += node->received_bytes;
    }
    return total_bytes;
  }

  /// A schedule can have more than 10 s of data for one slow port, so the limit is on the time without progress.
  void wait_for_streams() {
    simulation_.run_for(1s);
    while (!std::ranges::all_of(streams_, is_finished)) {
      const uint64_t previous_bytes = count_received_bytes();
      simulation_.run_for(200ms);
      ASSERT_GT(count_received_bytes(), previous_bytes);
    }
  }

  uint64_t draw(uint64_t limit) { return simulation_.generate_random(limit); }
  uint64_t draw_size(int max_bit_count) { return 1 + draw(uint64_t{2} << draw(max_bit_count)); }

  void take_action() {
    const uint64_t choice = draw(100);
    LinkEnd& end = ends_[draw(ends_.size())];
    if (choice < 25 || streams_.empty()) {
      streams_.push_back({&end.link->open(streams_.size(), draw_size(22)), end.peer, streams_.size()});
      return;
    }
    const Stream& stream = streams_[draw(streams_.size())];
    if (choice < 55) {
      const uint64_t size = draw_size(22);
      stream.sender->max_slice_bytes = std::min<size_t>(size / 500 + draw_size(19), BufferPool::kMaxBufferBytes);
      stream.sender->send(size);
    } else if (choice < 70) {
      end.link->link->send_message(1, to_bytes(std::to_string(end.message_count++) + std::string(draw_size(15), ' ')));
    } else if (choice < 75) {
      stream.sender->channel.reset();
    } else if (choice < 80 && stream.peer->receivers.contains(stream.key)) {
      stream.peer->receivers[stream.key]->channel.reset();
    } else if (choice < 88) {
      end.peer->resume_receivers();
      end.peer->is_blocked = [divisor = 1 + draw(4)](uint64_t key) { return key % divisor == 1; };
    } else if (choice < 91) {
      end.peer->process.pause();
      simulation_.run_for(draw(300) * 1ms);
      end.peer->process.resume();
    } else {
      inject_port_fault(draw(nodes_.size()));
    }
  }

  /// Only port 0 of nodes with four ports fails, so every link has a working pair.
  void inject_port_fault(size_t index) {
    if (nodes_[index]->process.get_port_count() == 4) {
      SimulatedPort port = ports_[index];
      port.rate_mbit_s = draw(3) == 0 ? 10 : port.rate_mbit_s;
      port.drops_transmit = draw(3) == 0;
      port.drops_receive = draw(3) == 0;
      simulation_.get_fabric().set_port(nodes_[index]->name, 0, port);
    }
  }

  void check_state_at_rest() {
    for (const LinkEnd& end : ends_) {
      ASSERT_FALSE(end.link->error.has_value()) << end.link->error->message;
      ASSERT_EQ(end.peer_link->messages.size(), end.message_count);
      for (size_t i = 0; i < end.message_count; ++i) {
        ASSERT_EQ(std::stoul(end.peer_link->messages[i]), i);
      }
    }
    uint64_t granted_bytes = 0;
    uint64_t held_bytes = 0;
    for (const auto& node : nodes_) {
      EXPECT_EQ(node->pool.get_used_bytes(), 0) << node->name;
      EXPECT_LE(node->pool.get_peak_bytes(),
                node->pool.get_share_bytes(Reserve::kInput) + node->pool.get_share_bytes(Reserve::kOutput));
      granted_bytes += node->transport.get_status().granted_credit_bytes;
      held_bytes += node->transport.get_status().held_credit_bytes;
    }
    EXPECT_EQ(granted_bytes, held_bytes);
  }

  Simulation simulation_;
  std::vector<std::unique_ptr<TestNode>> nodes_;
  std::vector<SimulatedPort> ports_;
  std::vector<LinkEnd> ends_;
  std::vector<Stream> streams_;
};

TEST(RandomScheduleTest, DeliversEverythingInOrderWithinTheMemoryLimit) {
  const char* count_text = std::getenv("EAGERPIPE_SEED_COUNT");
  for (uint64_t seed = 0; seed < (count_text == nullptr ? 60 : std::stoul(count_text)) && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    RandomSchedule(seed).run();
  }
}

TEST(RandomScheduleTest, SeedDeterminesTheRun) {
  EXPECT_EQ(RandomSchedule(5).run(), RandomSchedule(5).run());
}

}  // namespace
}  // namespace eagerpipe
