#include "transport/tenant_accounts.h"

#include <deque>

#include <gtest/gtest.h>

#include "runtime/epoll_loop.h"

namespace eagerpipe::transport {
namespace {

TEST(TenantAccounts, ConnectionsOfAllShardsCountAgainstOneLimit) {
  EpollLoop loop;
  const PeerIdentity first{.kind = CredentialKind::kTap, .tenant = "first"};
  DescriptorUsage descriptors{.limit = 4096};
  std::deque<TenantAccounts> shards;
  std::deque<ResourceCharge> charges;
  for (int index = 0; index < 4; ++index) {
    const std::shared_ptr<TenantAccount> account = shards.emplace_back(loop).get_account(first);
    ResourceCharge& charge = charges.emplace_back(account.get(), Resource::kConnections);
    while (account->can_add_connection(descriptors)) {
      charge.set_amount(charge.get_amount() + 1);
      ++descriptors.used_count;
    }
  }
  EXPECT_NEAR(descriptors.used_count, 3072.0 * 16 / 17, 1);
  EXPECT_TRUE(
      shards[0].get_account({.kind = CredentialKind::kTap, .tenant = "second"})->can_add_connection(descriptors));

  charges.pop_front();
  EXPECT_TRUE(shards[3].get_account(first)->can_add_connection(descriptors));
}

}  // namespace
}  // namespace eagerpipe::transport
