#include "worker/suspect_reporter.h"

#include "tests/client/client_fixture.h"

namespace eagerpipe {
namespace {

class SuspectReporterTest : public ClientFixture {
 protected:
  SuspectReporterTest() : ClientFixture(Service::kFeedback) { reporter.send_report({.stream_id = 8, .sequence = 3}); }

  /// Returns the server's channel with index `index` once it has carried the report.
  RecordingChannel& wait_for_report(RecordingServer& server, size_t index) {
    simulation.run_until([&] { return server.channels.size() > index; }, 10s);
    RecordingChannel& channel = server.channels.at(index);
    EXPECT_EQ(take_message<SuspectCallReport>(channel.messages).sequence, 3);
    return channel;
  }

  int idle_count = 0;
  SuspectReporter reporter{client.process, client.transport, [this] { return map.get_shared(); },
                           [this] { ++idle_count; }};
};

TEST_F(SuspectReporterTest, RepeatsReportUntilItIsLogged) {
  wait_for_report(servers[0], 0).receiver.reset();
  RecordingChannel& channel = wait_for_report(servers[0], 1);
  simulation.run_for(1s);
  EXPECT_EQ(servers[0].channels.size(), 2);
  EXPECT_FALSE(reporter.is_idle());

  channel.receiver->reply(SuspectCallLogged{});
  channel.receiver.reset();
  simulation.run_for(1s);
  EXPECT_EQ(idle_count, 1);
  EXPECT_EQ(servers[0].channels.size(), 2);
}

TEST_F(SuspectReporterTest, FollowsThePrimary) {
  wait_for_report(servers[0], 0);
  set_primary(0, PartitionState::kWaiting);
  simulation.run_for(1s);
  set_primary(1);
  wait_for_report(servers[1], 0).receiver->reply(SuspectCallLogged{});
  EXPECT_TRUE(simulation.run_until([this] { return reporter.is_idle(); }, 1s));
}

TEST_F(SuspectReporterTest, AbandonsReportThatIsNeverLogged) {
  simulation.run_for(70s);
  EXPECT_EQ(idle_count, 1);
}

}  // namespace
}  // namespace eagerpipe
