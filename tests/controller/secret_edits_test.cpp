#include "controller/secret_edits.h"

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

namespace eagerpipe {
namespace {

using testing::ElementsAre;

TEST(SecretEditsTest, RotationThatIsRepeatedAfterALostReplyChangesNoExpiryTime) {
  ClusterMap map;
  retire_secrets(map, {{"generation", 1}, {"overlap_s", 1000}}, 10);
  for (const int64_t wall_time_s : {20, 21, 60}) {
    EXPECT_EQ(retire_secrets(map, {{"generation", 2}, {"overlap_s", 100}}, wall_time_s).at("expiry_time_s"), 121);
    EXPECT_THAT(map.secret_expiry_times_s, ElementsAre(121, 121));
  }
}

TEST(SecretEditsTest, OnlyTheNewestRetiredSecretIsExtended) {
  ClusterMap map;
  retire_secrets(map, {{"generation", 2}, {"overlap_s", 100}}, 20);
  retire_secrets(map, {{"generation", 2}, {"overlap_s", 500}, {"extend", true}}, 30);
  EXPECT_THAT(map.secret_expiry_times_s, ElementsAre(121, 531));
  retire_secrets(map, {{"generation", 2}, {"overlap_s", 0}, {"extend", true}}, 40);
  EXPECT_THAT(map.secret_expiry_times_s, ElementsAre(40, 40));
}

}  // namespace
}  // namespace eagerpipe
