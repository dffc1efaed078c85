#include "access/http_client.h"

#include <gtest/gtest.h>

namespace eagerpipe {
namespace {

TEST(ServerUrl, AcceptsAnyHostAndAFinalSlash) {
  EXPECT_EQ(parse_server_url("http://[2001:db8::1]:7300"), (Address{"2001:db8::1", 7300}));
  EXPECT_EQ(parse_server_url("https://[2001:db8::1]"), (Address{"2001:db8::1", 443}));
  EXPECT_EQ(parse_server_url("http://etcd.example:2379/"), (Address{"etcd.example", 2379}));
}

TEST(ServerUrl, RefusesWhatARequestWouldIgnore) {
  for (const char* url : {"etcd.example:2379", "http://", "http://etcd.example/v3", "http://a:b@etcd.example:1"}) {
    EXPECT_FALSE(parse_server_url(url)) << url;
  }
}

}  // namespace
}  // namespace eagerpipe
