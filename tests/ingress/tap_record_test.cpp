// What ingress remembers of a stream's taps across changes of the primary.
#include "tests/ingress/ingress_fixture.h"

namespace eagerpipe::sim {
namespace {

/// An exclusive tap of the name "office" that sends one empty chunk for each of `drop_counts`.
class ExclusiveTap final : TapStreamHandler {
 public:
  explicit ExclusiveTap(std::unique_ptr<ClientProcess> process)
      : process_(std::move(process)), client_(process_->process, process_->pool, process_->transport, process_->map) {
    stream_.set_exclusive();
  }

  void send_drop_count(uint32_t count) {
    drop_counts_.push_back(count);
    stream_.wake();
  }

  bool is_opened = false;
  uint64_t accepted_count = 0;

 private:
  void on_opened(const StreamOpened& /*opened*/) override { is_opened = true; }
  std::optional<TapChunk> start_chunk(uint64_t sequence) override {
    if (sequence >= drop_counts_.size()) {
      return std::nullopt;
    }
    return TapChunk{{{.sequence = sequence, .dropped_packet_count = drop_counts_[sequence]}}};
  }
  size_t read_chunk(MutableByteView /*destination*/) override { return 0; }
  void on_accepted(uint64_t next_sequence) override { accepted_count = next_sequence; }
  void on_refused(const StreamRefused& refusal) override { ADD_FAILURE() << refusal.message; }

  std::vector<uint32_t> drop_counts_;
  std::unique_ptr<ClientProcess> process_;
  TapClient client_;
  TapStream stream_{client_, std::string(kDefaultTenant), "office", *this};
};

class TapRecordTest : public IngressFixture {
 protected:
  void SetUp() override {
    start_cluster();
    owner_.emplace(cluster_->create_client("owner"));
    ASSERT_TRUE(wait_until([&] { return owner_->is_opened; }));
  }

  /// Restarts the primary, and returns once another holder has led the partition for `term`.
  void change_primary(Duration term) {
    SimulatedNode& primary = get_holder(kIngressRole, 0);
    primary.stop(false);
    primary.start();
    ASSERT_TRUE(poll_until(
        [&] { return cluster_->is_fully_replicated(kIngressRole) && !describe_stream("office").is_null(); }));
    simulation_.run_for(term);
  }

  std::optional<ExclusiveTap> owner_;
};

TEST_F(TapRecordTest, SuccessorWaitsOnceWhileThePrimaryKeepsChanging) {
  owner_.reset();
  change_primary(0s);
  const ExclusiveTap successor(cluster_->create_client("successor"));
  for (int count = 0; count < 5 && !successor.is_opened; ++count) {
    change_primary(1500ms);
  }
  EXPECT_TRUE(successor.is_opened);
}

TEST_F(TapRecordTest, RunningTapKeepsItsNameWhileThePrimaryKeepsChanging) {
  const ExclusiveTap rival(cluster_->create_client("rival"));
  for (uint64_t count = 1; count <= 20; ++count) {
    change_primary(1500ms);
    owner_->send_drop_count(0);
    ASSERT_TRUE(wait_until([&] { return owner_->accepted_count == count; }));
  }
  EXPECT_FALSE(rival.is_opened);
}

TEST_F(TapRecordTest, EachDropCountsOnceWheneverThePrimaryFails) {
  for (uint64_t count = 1; count <= 12; ++count) {
    owner_->send_drop_count(7);
    simulation_.run_for(count * 500us);
    change_primary(0s);
    ASSERT_TRUE(wait_until([&] { return owner_->accepted_count == count; }));
    EXPECT_EQ(describe_stream("office")["dropped_packet_count"], 7 * count);
  }
}

TEST_F(TapRecordTest, SilenceIsReportedAndOutlastsChangesOfThePrimary) {
  EXPECT_EQ(describe_stream("office")["tap"]["state"], "connected");
  simulation_.run_for(35s);
  EXPECT_EQ(describe_stream("office")["tap"]["state"], "silent");
  change_primary(1s);
  EXPECT_EQ(describe_stream("office")["tap"]["state"], "silent");
  owner_.reset();
  EXPECT_TRUE(poll_until([&] { return describe_stream("office")["tap"]["state"] == "disconnected"; }));
}

}  // namespace
}  // namespace eagerpipe::sim
