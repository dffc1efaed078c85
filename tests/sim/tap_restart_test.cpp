#include "tests/sim/scripted_cluster.h"

namespace eagerpipe::sim {
namespace {

/// Opens streams and sends no chunk.
class OpeningTap final : private TapStreamHandler {
 public:
  explicit OpeningTap(std::unique_ptr<ClientProcess> process)
      : process_(std::move(process)), client_(process_->process, process_->pool, process_->transport, process_->map) {}

  void open_stream(const std::string& name) {
    streams_.emplace_back(client_, "default", name, static_cast<TapStreamHandler&>(*this));
  }
  void kill_process() { process_->process.kill(); }
  size_t get_opened_count() const { return opened_count_; }

 private:
  void on_opened(const StreamOpened& /*opened*/) override { ++opened_count_; }
  std::optional<TapChunk> start_chunk(uint64_t /*sequence*/) override { return std::nullopt; }
  size_t read_chunk(MutableByteView /*destination*/) override { return 0; }
  void on_accepted(uint64_t /*next_sequence*/) override {}
  void on_refused(const StreamRefused& refusal) override { ADD_FAILURE() << refusal.message; }

  std::unique_ptr<ClientProcess> process_;
  TapClient client_;
  std::list<TapStream> streams_;
  size_t opened_count_ = 0;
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

}  // namespace
}  // namespace eagerpipe::sim
