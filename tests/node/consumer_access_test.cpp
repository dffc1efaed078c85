#include "routing/consumer_access.h"

#include <gmock/gmock.h>

#include "controller/map_edits.h"
#include "routing/map_client.h"
#include "tests/node/control_plane_fixture.h"

namespace eagerpipe {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const PeerIdentity kAdministrator{CredentialKind::kAdmin, "1"};
const PeerIdentity kAcmeReader{CredentialKind::kConsumer, "2", "acme"};
const PeerIdentity kGlobexReader{CredentialKind::kConsumer, "3", "globex"};
const PeerIdentity kAcmeTap{CredentialKind::kTap, "4", "acme"};
const PeerIdentity kAdministratorReader{CredentialKind::kConsumer, std::string(kAdministratorReaderId), "default"};

/// Returns the refusal, or an empty string.
std::string try_edit(ClusterMap& map, std::string_view name, const nlohmann::json& arguments,
                     const PeerIdentity& caller) {
  try {
    edit_map(map, name, arguments, caller, 0);
    return "";
  } catch (const Error& error) {
    return error.what();
  }
}

TEST(ConsumerOwnerTest, NameOfAnotherTenantOrOwnerIsInUse) {
  ClusterMap map;
  const nlohmann::json acme_archive = {{"name", "archive"}, {"tenant", "acme"}};
  ASSERT_EQ(try_edit(map, "create_consumer", acme_archive, kAcmeReader), "");
  EXPECT_EQ(try_edit(map, "create_consumer", acme_archive, kAcmeReader), "");
  EXPECT_THAT(try_edit(map, "create_consumer", acme_archive, kAdministrator), HasSubstr("in use"));
  EXPECT_THAT(try_edit(map, "create_consumer", {{"name", "archive"}, {"tenant", "globex"}}, kGlobexReader),
              testing::AllOf(HasSubstr("in use"), testing::Not(HasSubstr("acme"))));
  EXPECT_THAT(try_edit(map, "delete_consumer", acme_archive, kGlobexReader), HasSubstr("there is no consumer"));
  EXPECT_TRUE(edit_map(map, "list_consumers", {}, kGlobexReader, 0).empty());
  EXPECT_THAT(map.consumers, ElementsAre(ConsumerInfo{1, "archive", "acme", true}));
}

TEST(ConsumerOwnerTest, ConsumerWithoutAKnownOwnerIsTheAdministratorsUntilItIsHandedOver) {
  ClusterMap map{.consumers = {{1, "archive", "acme"}, {2, "all"}}};
  EXPECT_FALSE(may_use_consumer(kAcmeReader, map.consumers[0]));
  EXPECT_THAT(try_edit(map, "delete_consumer", {{"name", "archive"}}, kAcmeReader), HasSubstr("admin credential"));
  EXPECT_THAT(try_edit(map, "set_consumer_owner", {{"name", "all"}, {"owner", "tenant"}}, kAdministrator),
              HasSubstr("reads all tenants"));
  ASSERT_EQ(try_edit(map, "set_consumer_owner", {{"name", "archive"}, {"owner", "tenant"}}, kAdministrator), "");
  EXPECT_TRUE(may_use_consumer(kAcmeReader, map.consumers[0]));
  for (const PeerIdentity& peer : {kGlobexReader, kAcmeTap, kAdministratorReader}) {
    EXPECT_FALSE(may_use_consumer(peer, map.consumers[0])) << peer.credential_id;
  }
}

struct MapFollower {
  MapFollower(SimulatedProcess& process, const PeerIdentity& identity, const Endpoint& seed)
      : transport(process, process, pool, {}, CredentialAuthority(kSecret).sign(identity)),
        client(process, transport, view, {seed}) {}

  std::vector<std::string> list_consumers() const {
    std::vector<std::string> names;
    for (const ConsumerInfo& consumer : view.get().consumers) {
      names.push_back(consumer.name);
    }
    return names;
  }

  BufferPool pool{BufferPool::kMinLimitBytes, false};
  Transport transport;
  MapView view;
  MapClient client;
};

TEST_F(ControlPlaneTest, ClientGetsOnlyTheConsumersThatReadItsTenant) {
  const auto create = [this](const char* name, const char* tenant) {
    ASSERT_EQ(execute_request("create_consumer", {{"name", name}, {"tenant", tenant}}).status, ExitCode::kSuccess);
  };
  create("globex-1", "globex");
  create("acme-1", "acme");
  std::deque<MapFollower> followers;
  for (const PeerIdentity& identity : {kAcmeReader, kGlobexReader, kAcmeTap, kAdministrator, kAdministratorReader}) {
    followers.emplace_back(simulation.add_process("client" + identity.credential_id), identity,
                           nodes.at("ingress-0").config.bind_addresses);
  }
  simulation.run_for(500ms);
  create("all", "");
  create("globex-2", "globex");
  execute_request("delete_consumer", {{"name", "globex-1"}});
  simulation.run_for(100ms);
  EXPECT_THAT(followers[0].list_consumers(), ElementsAre("acme-1", "all"));
  EXPECT_THAT(followers[1].list_consumers(), ElementsAre("all", "globex-2"));
  EXPECT_EQ(followers[2].view.get().version, get_map().version);
  EXPECT_THAT(followers[2].list_consumers(), ElementsAre());
  EXPECT_THAT(followers[3].list_consumers(), ElementsAre("acme-1", "all", "globex-2"));
  EXPECT_EQ(followers[4].list_consumers(), followers[3].list_consumers());
}

}  // namespace
}  // namespace eagerpipe
