#include "sim/cluster/history.h"

#include <gmock/gmock.h>

#include "ingress/stream_log.h"
#include "sim/cluster/checksum_stage.h"
#include "sink/sink_entries.h"

namespace eagerpipe::sim {
namespace {

using testing::StartsWith;

constexpr uint64_t kStreamId = 8;

/// Both chunks of a stream have been sent; `result` is that of the first.
class HistoryTest : public testing::Test {
 protected:
  HistoryTest() {
    history.record_opened(0, {});
    history.record_attempt(0, 0);
    history.record_attempt(0, 1);
    history.fill_chunk(0, 0, 0, result);
    uint32_t crc = 0;
    apply_checksum_stage(schedule.stages[0], "stream0", 0, 1, crc, result);
  }

  void sync_entry(std::string_view role, uint64_t kind, const Bytes& metadata, size_t copy_count) {
    Entry entry;
    entry.set_header(0, 1, 1, {.key = kStreamId | kind, .metadata = metadata});
    for (size_t node_index = 0; node_index < copy_count; ++node_index) {
      history.record_durable_entry(role, node_index, entry);
    }
  }
  void sync_chunk(size_t copy_count) {
    sync_entry(kIngressRole, 1, encode(history.get_chunk_header(0, 0)), copy_count);
  }
  void sync_result(size_t copy_count) { sync_entry(kSinkRole, 1, encode(ResultEntry{kStreamId}), copy_count); }
  void sync_checkpoint() { sync_entry(kIngressRole, 2, encode(Checkpoint{{.next_sequence = 1}}), 1); }
  void deliver(uint64_t sequence = 0) { history.record_result({{0, 1}, {"default", "stream0"}, sequence}, result); }

  Simulation simulation{1};
  Schedule schedule{.stages = {{.forwards_input = true}}, .streams = {{"stream0", {{0s, 100}, {0s, 100}}}}};
  History history{simulation, schedule};
  Bytes result = Bytes(100);
};

TEST_F(HistoryTest, AcceptsACorrectHistoryAndRejectsADuplicate) {
  sync_chunk(2);
  history.record_accepted(0, 1);
  sync_result(2);
  deliver();
  sync_checkpoint();
  EXPECT_EQ(history.get_violation(), "");
  EXPECT_FALSE(history.is_complete(true));
  deliver();
  EXPECT_THAT(history.get_violation(), StartsWith("P2"));
}

TEST_F(HistoryTest, RejectsAGap) {
  deliver(1);
  EXPECT_THAT(history.get_violation(), StartsWith("P2"));
}

TEST_F(HistoryTest, RejectsAWrongByte) {
  sync_chunk(2);
  sync_result(2);
  result[50] ^= 1;
  deliver();
  EXPECT_THAT(history.get_violation(), StartsWith("P2"));
}

TEST_F(HistoryTest, RejectsALostChunk) {
  sync_chunk(2);
  history.record_accepted(0, 1);
  history.record_opened(0, {});
  EXPECT_THAT(history.get_violation(), StartsWith("P1"));
}

TEST_F(HistoryTest, RejectsAResultOnOneDisk) {
  sync_chunk(2);
  sync_result(1);
  deliver();
  EXPECT_THAT(history.get_violation(), StartsWith("I5"));
}

TEST_F(HistoryTest, RejectsTheAcceptanceOfARefusedAttempt) {
  sync_chunk(2);
  history.record_busy(0, 0);
  history.record_accepted(0, 1);
  EXPECT_THAT(history.get_violation(), StartsWith("I8"));
}

TEST_F(HistoryTest, RejectsTheResultOfAChunkOnOneDisk) {
  sync_chunk(1);
  sync_result(2);
  deliver();
  EXPECT_THAT(history.get_violation(), StartsWith("I10"));
}

// The tap's first attempt reached no disk, and it sends other bytes after the loss. Both give the same result.
TEST_F(HistoryTest, AcceptsTheQuarantineOfAChunkThatWasReplacedAfterALoss) {
  schedule.stages[0].poison_interval = 1;
  history.permit_loss(kIngressRole);
  ClusterMap map{.version = 1,
                 .nodes = {{.role = "ingress"}, {.role = "ingress"}},
                 .ingress_partitions = {{1, PartitionState::kActive, {{{0, 0}}, {{1, 0}}}}},
                 .sink_partitions = {{}}};
  history.record_stored_map(map);
  ++map.version;
  map.ingress_partitions[0].state = PartitionState::kLost;
  history.record_stored_map(map);
  history.record_opened(0, {});
  history.record_attempt(0, 0);
  sync_chunk(2);
  sync_result(2);
  result.clear();
  uint32_t crc = 0;
  apply_checksum_stage(schedule.stages[0], "stream0", 0, 1, crc, result);
  deliver();
  EXPECT_EQ(history.get_violation(), "");
}

TEST_F(HistoryTest, RejectsACheckpointBeforeItsResultIsCommitted) {
  sync_result(1);
  sync_checkpoint();
  EXPECT_THAT(history.get_violation(), StartsWith("I11"));
}

TEST_F(HistoryTest, RejectsARestartedHolderInTheSameEpoch) {
  ClusterMap map{.version = 1,
                 .nodes = {{.role = "ingress"}, {.role = "ingress"}},
                 .ingress_partitions = {{1, PartitionState::kActive, {{{0, 0}}, {{1, 0}}}}},
                 .sink_partitions = {{}}};
  history.record_stored_map(map);
  ++map.version;
  ++map.ingress_partitions[0].holders[1].incarnation;
  history.record_stored_map(map);
  EXPECT_THAT(history.get_violation(), StartsWith("I6"));
}

TEST_F(HistoryTest, MeasuresAStallThatHasNotEnded) {
  history.start_load();
  simulation.run_for(11s);
  EXPECT_EQ(history.get_max_stall(), 11s);
}

}  // namespace
}  // namespace eagerpipe::sim
