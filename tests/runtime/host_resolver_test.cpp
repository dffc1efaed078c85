#include "runtime/host_resolver.h"

#include <atomic>
#include <semaphore>

#include <gtest/gtest.h>

#include "tests/runtime/real_loop.h"

namespace eagerpipe {
namespace {

/// Each lookup blocks until the test answers it.
struct NameService {
  std::counting_semaphore<> answers{0};
  std::atomic<int> lookup_count = 0;
  SocketAddress answer;
};

class HostResolverTest : public testing::Test {
 protected:
  ~HostResolverTest() override { service->answers.release(); }

  std::unique_ptr<HostResolver::Request> start_request(uint16_t tcp_port) {
    return std::make_unique<HostResolver::Request>(
        resolver, Address{"node.example", tcp_port}, [this](const SocketAddress& address) {
          results.push_back(address.error != nullptr ? address.error : format_address(address.to_address()));
        });
  }

  void answer_lookup(const SocketAddress& address) {
    service->answer = address;
    service->answers.release();
  }

  std::string wait_for_result() {
    results.clear();
    return run_until(loop, [&] { return !results.empty(); }) ? results.back() : "no result";
  }

  EpollLoop loop;
  std::shared_ptr<NameService> service = std::make_shared<NameService>();
  HostResolver resolver{loop, [service = service](const Address&) {
                          ++service->lookup_count;
                          service->answers.acquire();
                          return service->answer;
                        }};
  std::vector<std::string> results;
};

TEST_F(HostResolverTest, LookupOutlivesItsRequestAndServesTheNext) {
  for (int i = 0; i < 100; ++i) {
    start_request(1);
  }
  const auto request = start_request(2);
  answer_lookup(parse_address({"127.0.0.5", 0}));
  EXPECT_EQ(wait_for_result(), "127.0.0.5:2");
  EXPECT_EQ(results.size(), 1);
  EXPECT_EQ(service->lookup_count, 1);
}

TEST_F(HostResolverTest, PreviousAddressServesWhileALookupIsSlow) {
  auto request = start_request(1);
  answer_lookup(parse_address({"127.0.0.5", 0}));
  EXPECT_EQ(wait_for_result(), "127.0.0.5:1");
  request = start_request(2);
  EXPECT_EQ(wait_for_result(), "127.0.0.5:2");
}

TEST_F(HostResolverTest, FailedLookupIsReportedAndRepeated) {
  auto request = start_request(1);
  answer_lookup({.error = "unknown name"});
  EXPECT_EQ(wait_for_result(), "unknown name");
  request = start_request(1);
  answer_lookup(parse_address({"127.0.0.5", 0}));
  EXPECT_EQ(wait_for_result(), "127.0.0.5:1");
}

}  // namespace
}  // namespace eagerpipe
