// Busy replies come when a resource is short, and only then, in virtual time.
#include "tests/ingress/ingress_fixture.h"

namespace eagerpipe::sim {
namespace {

class AdmissionTest : public IngressFixture {
 protected:
  uint64_t count_busy_replies() { return sum_status_field(kIngressRole, "busy_reply_count"); }
};

TEST_F(AdmissionTest, ShardWhoseLastStreamHasEndedOpensTheNextAtOnce) {
  add_stream(30, 10'000, 100ms);
  add_stream(1, 10'000, {}, 15s);
  start_cluster();
  cluster_->start_load();
  ASSERT_TRUE(wait_for_all_results(60s));
  EXPECT_EQ(count_busy_replies(), 0);
}

}  // namespace
}  // namespace eagerpipe::sim
