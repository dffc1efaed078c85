#include <algorithm>

#include <absl/container/flat_hash_set.h>

#include "sim/cluster/archive_check.h"
#include "tests/ingress/ingress_fixture.h"

namespace eagerpipe::sim {
namespace {

constexpr size_t kDeletedStreamCount = 4;
constexpr size_t kChunkCount = 60;
constexpr uint32_t kChunkBytes = 30'000;
/// A chunk consists of runs of equal bytes, so a marker is one byte of each of eight runs.
constexpr size_t kRunBytes = 61;
constexpr size_t kMarkerBytes = 8 * kRunBytes;

uint64_t read_marker(const uint8_t* bytes) {
  uint64_t marker = 0;
  for (size_t offset = 0; offset < kMarkerBytes; offset += kRunBytes) {
    marker = marker << 8 | bytes[offset];
  }
  return marker;
}

/// The parameter is a seed, which decides when each node fails.
class TenantDeletionTest : public IngressFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  TenantDeletionTest() {
    schedule_.partition_count = 6;
    schedule_.has_archive = true;
    schedule_.stages[0].snapshot_bytes = 5000;
    schedule_.stages[0].poison_interval = 60;
    for (size_t index = 0; index < kDeletedStreamCount; ++index) {
      // Half of them are open at the deletion.
      add_stream(kChunkCount, kChunkBytes, index % 2 == 0 ? 30ms : 200ms).tenant = "acme";
    }
    for (size_t index = 0; index < 4; ++index) {
      add_stream(100, kChunkBytes, 100ms);
    }
  }

  /// Whether any file of the node has the middle of one of the tenant's chunks, which its result repeats.
  bool has_tenant_bytes(const SimulatedNode& node) const {
    absl::flat_hash_set<uint64_t> markers;
    for (size_t stream = 0; stream < kDeletedStreamCount; ++stream) {
      for (size_t sequence = 0; sequence < kChunkCount; ++sequence) {
        std::array<uint8_t, kMarkerBytes> bytes{};
        history_->fill_chunk(stream, sequence, kChunkBytes / 2, bytes);
        markers.insert(read_marker(bytes.data()));
      }
    }
    const auto has_marker = [&](const Bytes& file) {
      for (size_t offset = 0; offset + kMarkerBytes <= file.size(); offset += kRunBytes) {
        if (markers.contains(read_marker(&file[offset]))) {
          return true;
        }
      }
      return false;
    };
    return std::ranges::any_of(node.get_disk().logs, [&](const auto& log) {
      return std::ranges::any_of(log.second.files, [&](const auto& file) { return has_marker(file.second); }) ||
             std::ranges::any_of(log.second.archive_files,
                                 [&](const auto& file) { return has_marker(file.second.bytes); });
    });
  }

  bool has_quarantined_chunk() {
    for (SimulatedNode& node : cluster_->get_nodes()) {
      for (const nlohmann::json& chunks : node.send_role_request("quarantines", nlohmann::json::object())) {
        if (std::ranges::any_of(chunks, [](const nlohmann::json& chunk) { return chunk["tenant"] == "acme"; })) {
          return true;
        }
      }
    }
    return false;
  }

  bool is_erased() { return get_map().erasure.erased_version >= get_map().tenants.at(0).deletion_version; }
};

TEST_P(TenantDeletionTest, NoByteRemainsAndOthersLoseNothingThroughPowerLosses) {
  std::mt19937_64 random(GetParam());
  start_cluster();
  cluster_->start_load();
  simulation_.run_for(3s);
  SimulatedNode& late_node = cluster_->get_node(random() % 2 == 0 ? "ingress-1" : "sink-1");
  ASSERT_TRUE(has_tenant_bytes(cluster_->get_node("ingress-1")) && has_tenant_bytes(cluster_->get_node("sink-1")));
  ASSERT_TRUE(poll_until([this] { return has_quarantined_chunk(); }));
  late_node.stop(true);
  simulation_.run_for(3s);
  ASSERT_EQ(execute_request("delete_tenant", {{"name", "acme"}}).status, ExitCode::kSuccess);
  ASSERT_TRUE(wait_until([this] { return get_map().erasure.released_version != 0; }, 10s));

  simulation_.run_for(random() % 600 * 1ms);
  for (SimulatedNode& node : cluster_->get_nodes()) {
    if (node.has_log() && &node != &late_node) {
      node.stop(true);
      node.start();
    }
  }
  simulation_.run_for(10s);
  EXPECT_FALSE(is_erased());
  late_node.start();
  simulation_.run_for(random() % 3000 * 1ms);
  late_node.stop(true);
  late_node.start();

  ASSERT_TRUE(wait_until([this] { return is_erased(); }));
  for (const SimulatedNode& node : cluster_->get_nodes()) {
    EXPECT_FALSE(has_tenant_bytes(node)) << node.get_name();
  }
  ASSERT_TRUE(wait_until([this] { return history_->is_complete(false); }));
  check_archive(simulation_, schedule_, *cluster_, *history_, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TenantDeletionTest, testing::Range<uint64_t>(0, 6));

}  // namespace
}  // namespace eagerpipe::sim
