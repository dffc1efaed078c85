#include "export/event_filter.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace eagerpipe {
namespace {

constexpr std::string_view kLine =
    R"({"timestamp":"2024-05-01T13:30:00.500000+0000","event_type":"dns","stream_name":"\"src_ip\":\"10.0.0.9\"",)"
    R"("src_ip":"2001:0db8:0000:0000:0000:0000:0000:0001","dest_ip":"10.0.0.12"})";

bool matches(const EventFilterOptions& options) {
  return EventFilter(options).matches(kLine);
}

TEST(EventFilter, SelectsEventTypes) {
  EXPECT_TRUE(matches({.event_types = {"http", "dns"}}));
  EXPECT_FALSE(matches({.event_types = {"dn"}}));
}

TEST(EventFilter, ComparesAddressesByValue) {
  EXPECT_TRUE(matches({.hosts = {"2001:DB8::1"}}));
  EXPECT_TRUE(matches({.hosts = {"10.0.0.12"}}));
  EXPECT_FALSE(matches({.hosts = {"10.0.0.1", "10.0.0.9"}}));
}

TEST(EventFilter, TimeRangeIsHalfOpen) {
  EXPECT_TRUE(matches({.since = "2024-05-01T13:30:00.5Z", .until = "2024-05-02"}));
  EXPECT_TRUE(matches({.since = "2024-05-01T15:30:00+02:00", .until = "2024-05-01 13:31"}));
  EXPECT_FALSE(matches({.until = "2024-05-01T13:30:00.500000+0000"}));
  EXPECT_FALSE(matches({.since = "2024-05-01T13:30:01"}));
}

TEST(EventFilter, RefusesMalformedValues) {
  EXPECT_THROW(matches({.hosts = {"example.org"}}), Error);
  EXPECT_THROW(matches({.since = "yesterday"}), Error);
}

}  // namespace
}  // namespace eagerpipe
