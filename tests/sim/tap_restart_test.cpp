#include "tests/sim/scripted_cluster.h"

namespace eagerpipe::sim {
namespace {

class OpeningTap final : private TapStreamHandler {
 public:
  explicit OpeningTap(std::unique_ptr<ClientProcess> process)
      : process_(std::move(process)), client_(process_->process, process_->pool, process_->transport, process_->map) {}

  void open_stream(const std::string& name, bool is_exclusive = false) {
    TapStream& stream = streams_.emplace_back(client_, "default", name, static_cast<TapStreamHandler&>(*this));
    if (is_exclusive) {
      stream.set_exclusive();
    }
  }
  /// Sends an empty chunk of the last stream.
  void send_chunk() {
    has_chunk_ = true;
    streams_.back().wake();
  }
  bool is_chunk_accepted() const { return is_chunk_accepted_; }
  void kill_process() { process_->process.kill(); }
  const std::string& get_wait_reason() const { return streams_.back().get_wait_reason(); }
  size_t get_opened_count() const { return opened_count_; }

 private:
  void on_opened(const StreamOpened& /*opened*/) override { ++opened_count_; }
  std::optional<TapChunk> start_chunk(uint64_t sequence) override {
    return has_chunk_ && sequence == 0 ? std::optional(TapChunk{}) : std::nullopt;
  }
  size_t read_chunk(MutableByteView /*destination*/) override { return 0; }
  void on_accepted(uint64_t /*next_sequence*/) override { is_chunk_accepted_ = true; }
  void on_refused(const StreamRefused& refusal) override { ADD_FAILURE() << refusal.message; }

  std::unique_ptr<ClientProcess> process_;
  TapClient client_;
  std::list<TapStream> streams_;
  size_t opened_count_ = 0;
  bool has_chunk_ = false;
  bool is_chunk_accepted_ = false;
};

using TapRestartTest = ScriptedClusterTest;

TEST_F(TapRestartTest, DelayedOpenOfAnExitedTapDoesNotSupersedeItsSuccessor) {
  add_stream(10, 1000, 100ms);
  start_cluster();
  const std::string primary_name = get_holder(kIngressRole, 0).get_name();

  // The first stream establishes the link, so that the delayed request needs no handshake.
  OpeningTap exited_tap(cluster_->create_client("exited"));
  exited_tap.open_stream("other");
  ASSERT_TRUE(wait_until([&] { return exited_tap.get_opened_count() == 1; }));
  simulation_.get_fabric().set_blocked("exited", primary_name, true);
  exited_tap.open_stream("stream0");
  simulation_.run_for(10ms);
  exited_tap.kill_process();

  cluster_->start_load();
  ASSERT_TRUE(wait_until([&] { return history_->get_result_count() == 2; }));
  simulation_.get_fabric().set_blocked("exited", primary_name, false);
  EXPECT_TRUE(wait_for_all_results());
}

TEST_F(TapRestartTest, WaitingTapDoesNotTakeTheStreamAtAFailover) {
  start_cluster();
  OpeningTap running_tap(cluster_->create_client("running"));
  running_tap.open_stream("name", true);
  ASSERT_TRUE(wait_until([&] { return running_tap.get_opened_count() == 1; }));
  OpeningTap waiting_tap(cluster_->create_client("waiting"));
  waiting_tap.open_stream("name", true);

  // The waiting tap reaches the new primary first.
  const std::string primary_name = get_holder(kIngressRole, 0).get_name();
  const std::string backup_name = get_holder(kIngressRole, 1).get_name();
  simulation_.get_fabric().set_blocked("running", backup_name, true);
  execute_request("drain_node", {{"name", primary_name}});
  ASSERT_TRUE(wait_until([&] { return get_holder(kIngressRole, 0).get_name() == backup_name; }));
  simulation_.run_for(1500ms);
  EXPECT_EQ(waiting_tap.get_wait_reason(), "ingress waits a few seconds in case another tap of this name reconnects");
  simulation_.get_fabric().set_blocked("running", backup_name, false);
  running_tap.send_chunk();
  EXPECT_TRUE(wait_until([&] { return running_tap.is_chunk_accepted(); }));
  EXPECT_EQ(waiting_tap.get_opened_count(), 0);
}

TEST_F(TapRestartTest, NewPrimaryReservesNoStreamForATapThatHasLeftLongAgo) {
  start_cluster();
  OpeningTap killed_tap(cluster_->create_client("killed"));
  killed_tap.open_stream("name", true);
  ASSERT_TRUE(wait_until([&] { return killed_tap.get_opened_count() == 1; }));
  killed_tap.kill_process();
  simulation_.run_for(8s);

  const std::string backup_name = get_holder(kIngressRole, 1).get_name();
  execute_request("drain_node", {{"name", get_holder(kIngressRole, 0).get_name()}});
  ASSERT_TRUE(wait_until([&] { return get_holder(kIngressRole, 0).get_name() == backup_name; }));
  // The former primary would open the stream until it has the new map.
  simulation_.run_for(500ms);
  OpeningTap restarted_tap(cluster_->create_client("restarted"));
  restarted_tap.open_stream("name", true);
  simulation_.run_for(1s);
  EXPECT_EQ(restarted_tap.get_opened_count(), 1);
}

TEST_F(TapRestartTest, OpenOfAnExitedTapDoesNotSupersedeADisconnectedOne) {
  start_cluster();
  const std::string primary_name = get_holder(kIngressRole, 0).get_name();
  OpeningTap running_tap(cluster_->create_client("running"));
  running_tap.open_stream("name", true);
  ASSERT_TRUE(wait_until([&] { return running_tap.get_opened_count() == 1; }));
  simulation_.get_fabric().set_partitioned("running", primary_name, true);

  OpeningTap exited_tap(cluster_->create_client("exited"));
  exited_tap.open_stream("name", true);
  ASSERT_TRUE(wait_until([&] { return exited_tap.get_opened_count() == 1; }));
  exited_tap.kill_process();
  simulation_.get_fabric().set_partitioned("running", primary_name, false);
  running_tap.send_chunk();
  EXPECT_TRUE(wait_until([&] { return running_tap.is_chunk_accepted(); }));
}

}  // namespace
}  // namespace eagerpipe::sim
