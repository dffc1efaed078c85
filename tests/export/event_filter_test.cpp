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
  EXPECT_TRUE(matches({.hosts = {"10.0.0.8/29"}}));
  EXPECT_TRUE(matches({.hosts = {"2001:db8::/32"}}));
  EXPECT_FALSE(matches({.hosts = {"10.0.0.0/29", "a00::/8"}}));
}

TEST(EventFilter, ReadsAnyJsonLayout) {
  for (
      const std::string_view line :
      {R"({"timestamp": "2024-05-01T13:30:00Z", "event_type": "dns", "src_ip": "10.0.0.1"})",
       R"({"timestamp":"2024-05-01T13:30:00Z","event_type" :"dns","src_ip":"10.0.0.1"})",
       R"({"a":{"event_type":"x","src_ip":"10.0.0.2"},"event_type":"dns","src_ip":"10.0.0.1","timestamp":"2024-05-01"})"}) {
    EXPECT_TRUE(EventFilter({.event_types = {"dns"}, .hosts = {"10.0.0.1"}, .since = "2024-05-01"}).matches(line))
        << line;
    EXPECT_FALSE(EventFilter({.hosts = {"10.0.0.2"}}).matches(line)) << line;
  }
}

TEST(EventFilter, TimeRangeIsHalfOpen) {
  EXPECT_TRUE(matches({.since = "2024-05-01T13:30:00.5Z", .until = "2024-05-02"}));
  EXPECT_TRUE(matches({.since = "2024-05-01T15:30:00+02:00", .until = "2024-05-01 13:31"}));
  EXPECT_FALSE(matches({.until = "2024-05-01T13:30:00.500000+0000"}));
  EXPECT_FALSE(matches({.since = "2024-05-01T13:30:01"}));
}

TEST(EventFilter, SelectsFlowsThatOverlapTheTimeRange) {
  const auto matches_flow = [](const std::string& since, const std::string& until) {
    return EventFilter({.since = "2024-05-01T" + since, .until = "2024-05-01T" + until})
        .matches(R"({"timestamp":"2024-05-01T13:25:00.000000+0000","event_type":"flow",)"
                 R"("flow":{"start":"2024-05-01T13:10:00.000000+0000","end":"2024-05-01T13:20:00.000000+0000"}})");
  };
  EXPECT_TRUE(matches_flow("13:00", "13:11"));
  EXPECT_TRUE(matches_flow("13:12", "13:13"));
  EXPECT_TRUE(matches_flow("13:20", "13:21"));
  EXPECT_FALSE(matches_flow("13:00", "13:10"));
  EXPECT_FALSE(matches_flow("13:21", "13:30"));
}

TEST(EventFilter, SelectsAnAlertOfAFlowByTheTimesOfThatFlow) {
  const std::string head = R"({"timestamp":"2024-05-01T13:25:00.000000+0000","event_type":"alert",)";
  const std::string times = R"("flow":{"start":"2024-05-01T13:10:00.0+0000","end":"2024-05-01T13:20:00.0+0000"},)";
  const std::string tail = R"("alert":{}})";
  EXPECT_TRUE(EventFilter({.until = "2024-05-01T13:11"}).matches(head + times + tail));
  EXPECT_FALSE(EventFilter({.since = "2024-05-01T13:21"}).matches(head + times + tail));
  EXPECT_TRUE(EventFilter({.since = "2024-05-01T13:21"}).matches(head + tail));
}

TEST(EventFilter, TakesNoTimeFromAMemberThatAPluginHasAdded) {
  const std::string head = R"({"timestamp":"2024-05-01T13:25:00.000000+0000","event_type":"alert",)";
  const std::string times = R"({"start":"2021-01-01T00:00:00Z","end":"2022-01-01T00:00:00Z"})";
  const std::string flow = R"(,"flow":{"start":"2024-05-01T13:10:00.0+0000","end":"2024-05-01T13:20:00.0+0000"}})";
  for (const std::string& member : {R"("indicator":)" + times, R"("a":[{"b":"\\\"}]","flow":)" + times + "}]"}) {
    const std::string start = head + member;
    EXPECT_TRUE(EventFilter({.since = "2024-05-01T13:21"}).matches(start + "}")) << member;
    EXPECT_TRUE(EventFilter({.since = "2024-05-01", .until = "2024-05-01T13:11"}).matches(start + flow)) << member;
  }
}

TEST(EventFilter, KnowsAPluginsTypeOnceALineHasHadIt) {
  EventFilter filter({.event_types = {"alert", "mine"}, .hosts = {"10.0.0.1"}});
  EXPECT_TRUE(filter.describe_unknown_event_types().starts_with(R"(--event-type "mine" is unknown)"));
  EXPECT_FALSE(filter.matches(R"({"event_type":"mine"})"));
  EXPECT_EQ(filter.describe_unknown_event_types(), "");
}

TEST(EventFilter, RefusesMalformedValues) {
  EXPECT_THROW(matches({.since = "2024-05-01", .until = "2024-05-01"}), Error);
  EXPECT_THROW(matches({.hosts = {"example.org"}}), Error);
  EXPECT_THROW(matches({.since = "yesterday"}), Error);
}

}  // namespace
}  // namespace eagerpipe
