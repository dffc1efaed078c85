#include "routing/map_transfer.h"

#include <gtest/gtest.h>

namespace eagerpipe {
namespace {

ClusterMap make_map() {
  ClusterMap map{.cluster_id = 9, .version = 4, .pipelines = {make_default_pipeline()}};
  map.nodes = {{.name = "first", .shards = {{{"host", 1}}}}, {.name = "second", .shards = {{{"host", 2}}}}};
  for (uint32_t id = 0; id < 4096; ++id) {
    map.ingress_partitions.push_back({id + 1, PartitionState::kActive, {{{0, 0}, 5}, {{1, 0}, 6}}});
  }
  map.sink_partitions = map.ingress_partitions;
  map.consumers = {{1, "reader", "tenant"}};
  return map;
}

TEST(MapTransferTest, DeltaIsSmallAndAppliesOnlyToItsBase) {
  const ClusterMap base = make_map();
  ClusterMap map = base;
  ++map.version;
  ++map.sink_partitions[7].epoch;
  map.consumers.clear();
  map.revoked_credential_ids = {"a"};
  const Bytes delta = encode_map_update(base, map);
  EXPECT_LT(delta.size(), 200);
  EXPECT_EQ(*apply_map_update(base, delta), map);
  EXPECT_THROW(apply_map_update(map, delta), FormatError);
  EXPECT_EQ(*apply_map_update(map, encode_map_update({}, base)), base);
}

TEST(MapTransferTest, HostLabelsAreTransferredAndEmptyOnesAreNotShared) {
  ClusterMap map = make_map();
  EXPECT_FALSE(map.nodes[0].shares_host_with(map.nodes[1]));
  map.nodes[0].host = map.nodes[1].host = "machine-1";
  map.nodes.push_back({.name = "third", .host = "machine-2"});
  const std::vector<NodeInfo> nodes = apply_map_update({}, encode_map_update({}, map))->nodes;
  EXPECT_TRUE(nodes[0].shares_host_with(nodes[1]));
  EXPECT_FALSE(nodes[0].shares_host_with(nodes[2]));
}

TEST(MapTransferTest, OnlyNodesGetTheTenants) {
  ClusterMap map = make_map();
  map.tenants = {{"acme", {1, 2, 3}}, {.name = "bolt", .deletion_version = 4}};
  map.erasure = {4, 2};
  EXPECT_EQ(*apply_map_update({}, encode_map_update({}, map)), map);
  const PeerIdentity tap{.kind = CredentialKind::kTap, .tenant = "acme"};
  EXPECT_TRUE(apply_map_update({}, encode_map_update({}, map, tap))->tenants.empty());
}

TEST(MapTransferTest, DamageIsDetected) {
  const ClusterMap map = make_map();
  const Bytes snapshot = encode_map_update({}, map);
  size_t detected_count = 0;
  for (size_t index = 0; index < snapshot.size(); index += 97) {
    Bytes damaged = snapshot;
    damaged[index] ^= 0x55;
    try {
      // A changed distance within a run of equal bytes decompresses to the same content.
      EXPECT_EQ(*apply_map_update({}, damaged), map) << index;
    } catch (const FormatError&) {
      ++detected_count;
    }
    EXPECT_THROW(apply_map_update({}, ByteView(snapshot).first(index)), FormatError) << index;
  }
  EXPECT_GT(detected_count, snapshot.size() / 100);
}

TEST(MapTransferTest, ListOfAnyLengthThatWasEncodedIsDecoded) {
  ClusterMap map = make_map();
  for (int id = 0; id < 70'000; ++id) {
    map.revoked_credential_ids.push_back(std::to_string(id));
  }
  std::ranges::sort(map.revoked_credential_ids);
  EXPECT_TRUE(*apply_map_update({}, encode_map_update({}, map)) == map);
}

}  // namespace
}  // namespace eagerpipe
