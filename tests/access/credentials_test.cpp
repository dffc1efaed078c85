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
      {kAuthority.sign_node_credential(), {kMap, kRoute, kFeedback, kReplication, kControl}}};
  for (const auto& [credential, services] : cases) {
    for (const Service service : {kMap, kTap, kConsumer, kRoute, kFeedback, kReplication, kControl}) {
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

ExitCode get_verification_code(const CredentialAuthority& authority, const std::string& credential,
                               const ClusterMap& map, int64_t wall_time_s = 0) {
  try {
    authority.verify(credential, map, wall_time_s);
    return ExitCode::kSuccess;
  } catch (const Error& error) {
    return error.get_exit_code();
  }
}

TEST(CredentialsTest, EachGenerationExpiresAtItsTime) {
  const CredentialAuthority second("secret", {"second"});
  const CredentialAuthority third("secret", {"second", "third"});
  const ClusterMap map{.secret_expiry_times_s = {100, 200}};
  for (const auto& [issuer, expiry_time_s] : {std::pair(kAuthority, 100), std::pair(second, 200)}) {
    const std::string credential = issuer.issue(CredentialKind::kTap, "acme");
    EXPECT_EQ(get_verification_code(third, credential, map, expiry_time_s - 1), ExitCode::kSuccess);
    EXPECT_EQ(get_verification_code(third, credential, map, expiry_time_s), ExitCode::kAccessDenied);
    EXPECT_TRUE(third.has_issued(parse_credential(credential)->credential_id));
  }
  EXPECT_EQ(get_verification_code(third, third.issue(CredentialKind::kTap, "acme"), map, INT64_MAX),
            ExitCode::kSuccess);
}

TEST(CredentialsTest, EarlierSecretCannotSignForALaterGeneration) {
  const CredentialAuthority second("secret", {"second"});
  const ClusterMap map{.secret_expiry_times_s = {0}};
  const CredentialAuthority forger("secret", {"secret"});
  EXPECT_EQ(get_verification_code(second, forger.issue(CredentialKind::kAdmin, ""), map), ExitCode::kAccessDenied);
  EXPECT_EQ(get_verification_code(second, forger.sign_node_credential(), map), ExitCode::kAccessDenied);
}

TEST(CredentialsTest, NodeWithoutTheNewSecretRefusesNobodyForGood) {
  const CredentialAuthority second("secret", {"second"});
  EXPECT_EQ(get_verification_code(kAuthority, second.issue(CredentialKind::kTap, "acme"), {}), ExitCode::kUnavailable);
  EXPECT_EQ(get_verification_code(kAuthority, second.sign_node_credential(), {}), ExitCode::kSuccess);
  EXPECT_EQ(get_verification_code(second, kAuthority.sign_node_credential(), {}), ExitCode::kSuccess);
  const ClusterMap map{.secret_expiry_times_s = {100}};
  EXPECT_EQ(get_verification_code(second, second.sign_node_credential(), map), ExitCode::kSuccess);
  EXPECT_EQ(get_verification_code(second, kAuthority.sign_node_credential(), map), ExitCode::kAccessDenied);
}

TEST(CredentialsTest, TapNeedsAValidTenant) {
  EXPECT_THROW(kAuthority.issue(CredentialKind::kTap, ""), Error);
  EXPECT_THROW(kAuthority.issue(CredentialKind::kTap, "a.b"), Error);
}

}  // namespace
}  // namespace eagerpipe
