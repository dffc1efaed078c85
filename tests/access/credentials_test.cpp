#include "access/credentials.h"

#include <set>

#include <gtest/gtest.h>

#include "base/error.h"

namespace eagerpipe {
namespace {

const CredentialAuthority kAuthority("secret");

TEST(CredentialsTest, EachKindUsesOnlyItsServices) {
  using enum Service;
  const std::vector<std::pair<std::string, std::set<Service>>> cases = {
      {kAuthority.issue(CredentialKind::kTap, "acme"), {kMap, kTap}},
      {kAuthority.issue(CredentialKind::kConsumer, "acme"), {kMap, kConsumer}},
      {kAuthority.issue(CredentialKind::kAdmin, ""), {kMap, kTap, kConsumer}},
      {kAuthority.sign_node_credential(), {kMap, kRoute, kFeedback, kReplication, kControl, kProbe}}};
  for (const auto& [credential, services] : cases) {
    for (const Service service : {kMap, kTap, kConsumer, kRoute, kFeedback, kReplication, kControl, kProbe}) {
      if (services.contains(service)) {
        EXPECT_NO_THROW(kAuthority.authorize(service, credential, {}));
      } else {
        EXPECT_THROW(kAuthority.authorize(service, credential, {}), Error);
      }
    }
  }
}

TEST(CredentialsTest, AnyChangeInvalidatesACredential) {
  const std::string credential = kAuthority.issue(CredentialKind::kTap, "acme");
  EXPECT_EQ(kAuthority.verify(credential, {}).tenant, "acme");
  EXPECT_THROW(CredentialAuthority("other").verify(credential, {}), Error);
  for (size_t index = 0; index < credential.size(); ++index) {
    std::string changed = credential;
    changed[index] ^= 1;
    EXPECT_THROW(kAuthority.verify(changed, {}), Error);
    EXPECT_THROW(kAuthority.verify(credential.substr(0, index), {}), Error);
  }
}

TEST(CredentialsTest, AnyChangeInvalidatesAnIdentifier) {
  const std::string id = parse_credential(kAuthority.issue(CredentialKind::kTap, "acme"))->credential_id;
  EXPECT_TRUE(kAuthority.has_issued(id));
  EXPECT_FALSE(CredentialAuthority("other").has_issued(id));
  for (size_t index = 0; index < id.size(); ++index) {
    std::string changed = id;
    changed[index] = changed[index] == '0' ? '1' : '0';
    EXPECT_FALSE(kAuthority.has_issued(changed));
    EXPECT_FALSE(kAuthority.has_issued(id.substr(0, index)));
  }
}

TEST(CredentialsTest, IdentifierHasItsTimeOfIssue) {
  const auto get_time_ms = [] { return std::chrono::system_clock::now().time_since_epoch() / 1ms; };
  const uint64_t start_time_ms = get_time_ms();
  const std::string id = parse_credential(kAuthority.issue(CredentialKind::kTap, "acme"))->credential_id;
  EXPECT_GE(get_issue_time_ms(id), start_time_ms);
  EXPECT_LE(get_issue_time_ms(id), get_time_ms());
  EXPECT_EQ(get_issue_time_ms("ffffffffffffffff"), 0);
}

TEST(CredentialsTest, RevokedCredentialIsRefused) {
  const std::string credential = kAuthority.issue(CredentialKind::kAdmin, "");
  EXPECT_THROW(kAuthority.verify(credential, {.revoked_credential_ids = {parse_credential(credential)->credential_id}}),
               Error);
}

TEST(CredentialsTest, CredentialsOfADeletedTenantAreRefused) {
  const ClusterMap map{.tenants = {{.name = "acme", .deletion_version = 3}, {.name = "bolt", .quota = {1}}}};
  EXPECT_THROW(kAuthority.verify(kAuthority.issue(CredentialKind::kTap, "acme"), map), Error);
  EXPECT_NO_THROW(kAuthority.verify(kAuthority.issue(CredentialKind::kTap, "bolt"), map));
  EXPECT_NO_THROW(kAuthority.verify(kAuthority.issue(CredentialKind::kAdmin, ""), map));
}

TEST(CredentialsTest, TapNeedsAValidTenant) {
  EXPECT_THROW(kAuthority.issue(CredentialKind::kTap, ""), Error);
  EXPECT_THROW(kAuthority.issue(CredentialKind::kTap, "a.b"), Error);
}

}  // namespace
}  // namespace eagerpipe
