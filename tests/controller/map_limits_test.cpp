#include <fmt/format.h>
#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "access/credentials.h"
#include "base/error.h"
#include "controller/map_edits.h"
#include "routing/map_transfer.h"

namespace eagerpipe {
namespace {

TEST(MapLimitsTest, RevocationsUpToTheLimitAllHoldAfterTheMapIsLoadedAgain) {
  const CredentialAuthority authority("secret");
  const auto format_id = [](uint64_t id) { return fmt::format("{:016x}", id); };
  ClusterMap map{.version = 1};
  const auto revoke = [&](uint64_t id) {
    edit_map(map, "revoke_credential", {{"id", format_id(id)}}, {.kind = CredentialKind::kAdmin}, 0);
  };
  revoke(1);
  for (uint64_t id = 2; id < 200'000; ++id) {
    map.revoked_credential_ids.push_back(format_id(id));
  }
  revoke(200'000);
  EXPECT_THAT([&] { revoke(200'001); }, testing::ThrowsMessage<Error>(testing::HasSubstr("the limit is 200000")));
  const auto loaded_map = apply_map_update({}, encode_map_update({}, map));
  const auto verify = [&](uint64_t id) {
    authority.verify(authority.sign({CredentialKind::kTap, format_id(id), "tenant"}), *loaded_map);
  };
  EXPECT_THROW(verify(1), Error);
  EXPECT_THROW(verify(200'000), Error);
  EXPECT_NO_THROW(verify(200'001));
}

TEST(MapLimitsTest, DeltaHasOnlyTheChangedRevocations) {
  ClusterMap base{.version = 1};
  for (uint64_t id = 1; id <= 10'000; ++id) {
    base.revoked_credential_ids.push_back(fmt::format("{:016x}", 2 * id));
  }
  ClusterMap map = base;
  for (const uint64_t id : {30'000, 501, 1, 7001}) {
    edit_map(map, "revoke_credential", {{"id", fmt::format("{:016x}", id)}}, {.kind = CredentialKind::kAdmin}, 0);
  }
  const Bytes delta = encode_map_update(base, map);
  EXPECT_LT(get_map_content_size(delta), 300);
  EXPECT_EQ(apply_map_update(base, delta)->revoked_credential_ids, map.revoked_credential_ids);
  // A restored map can lack revocations.
  map.revoked_credential_ids.erase(map.revoked_credential_ids.begin() + 5);
  EXPECT_EQ(apply_map_update(base, encode_map_update(base, map))->revoked_credential_ids, map.revoked_credential_ids);
}

TEST(ConsumerLimitTest, TenantsAtTheirLimitsLeaveConsumersForOthers) {
  ClusterMap map;
  const auto create_consumer = [&](CredentialKind kind, const std::string& tenant) {
    edit_map(map, "create_consumer", {{"name", std::to_string(map.consumers.size())}, {"tenant", tenant}},
             {.kind = kind, .tenant = tenant}, 0);
  };
  for (size_t tenant = 0; tenant < 20; ++tenant) {
    EXPECT_THROW(
        while (true) { create_consumer(CredentialKind::kConsumer, std::to_string(tenant)); }, Error);
  }
  EXPECT_NO_THROW(create_consumer(CredentialKind::kConsumer, "other"));
  EXPECT_NO_THROW(create_consumer(CredentialKind::kAdmin, ""));
}

}  // namespace
}  // namespace eagerpipe
