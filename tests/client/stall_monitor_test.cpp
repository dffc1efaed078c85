#include "client/stall_monitor.h"

#include <thread>

#include <gtest/gtest.h>

namespace eagerpipe {
namespace {

TEST(StallMonitor, TimeoutStartsAgainAtTheFirstCallAfterAFork) {
  constexpr Duration kTimeout = 10ms;
  ClientConfig config;
  config.seeds.emplace_back();
  config.credentials[CredentialKind::kTap] = "credential";
  ClusterConnection connection(config, CredentialKind::kTap, 0s);
  StallMonitor monitor(connection, kTimeout);
  monitor.update("waiting", true);

  std::this_thread::sleep_for(kTimeout);
  connection.get_loop().refresh_time();
  connection.reopen_after_fork();
  monitor.update("waiting", true);
  EXPECT_NO_THROW(connection.check_no_failure());

  std::this_thread::sleep_for(kTimeout);
  connection.get_loop().refresh_time();
  monitor.update("waiting", true);
  EXPECT_THROW(connection.check_no_failure(), Error);
}

}  // namespace
}  // namespace eagerpipe
