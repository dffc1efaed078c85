#include "ingress/admission_limiter.h"

#include <algorithm>
#include <cmath>

#include <gtest/gtest.h>

#include "base/load_control.h"

namespace eagerpipe {
namespace {

/// A queue of fixed capacity behind the limiter. Each stream offers one byte per interval.
class AdmissionLimiterTest : public testing::Test {
 protected:
  static constexpr double kBytesPerInterval = 100;
  static constexpr double kTargetQueueBytes = 25;

  struct Totals {
    double utilization = 0;
    int established_refusal_count = 0;
    int excess_refusal_count = 0;
  };

  Totals offer_load(int established_count, int excess_count, Duration duration) {
    Totals totals;
    const int stream_count = established_count + excess_count;
    const int64_t interval_count = duration / kLoadControl.interval;
    for (int64_t interval = 0; interval < interval_count; ++interval) {
      double admitted_bytes = 0;
      for (int i = 0; i < stream_count; ++i) {
        now += kLoadControl.interval / stream_count;
        const bool is_established = i * 7 % stream_count < established_count;
        const double rank = std::fmod(i * 0.618034, 1.0);
        if (limiter.try_admit(rank + (is_established ? AdmissionLimiter::kEstablishedPriority : 0), now)) {
          limiter.charge_bytes(1);
          ++admitted_bytes;
        } else {
          ++(is_established ? totals.established_refusal_count : totals.excess_refusal_count);
        }
      }
      totals.utilization += serve_queue(admitted_bytes) / kBytesPerInterval / static_cast<double>(interval_count);
    }
    return totals;
  }

  double serve_queue(double admitted_bytes) {
    const double interval_s = to_seconds(kLoadControl.interval);
    const double served_bytes = std::min(queued_bytes + admitted_bytes, kBytesPerInterval);
    queued_bytes += admitted_bytes - served_bytes;
    const AdmissionLimiter::Shortage shortage{served_bytes / interval_s, admitted_bytes < served_bytes};
    limiter.update(queued_bytes > kBytesPerInterval ? std::optional(shortage) : std::nullopt,
                   constant_queue_ratio + queued_bytes / kTargetQueueBytes, admitted_bytes / interval_s, now);
    return served_bytes;
  }

  AdmissionLimiter limiter;
  TimePoint now;
  double queued_bytes = 0;
  /// A part of the queue signal that does not depend on the load.
  double constant_queue_ratio = 0;
};

TEST_F(AdmissionLimiterTest, SurgeIsRefusedWhileEstablishedTrafficAndGoodputHold) {
  const Totals totals = offer_load(60, 140, 30s);
  EXPECT_EQ(totals.established_refusal_count, 0);
  EXPECT_GT(totals.utilization, 0.95);
  EXPECT_LT(queued_bytes, 3 * kBytesPerInterval);
  offer_load(60, 10, 3s);
  EXPECT_FALSE(limiter.is_limiting());
}

TEST_F(AdmissionLimiterTest, BriefShortageAndItsDrainRefuseNoEstablishedTraffic) {
  EXPECT_EQ(offer_load(200, 0, 3s).established_refusal_count, 0);
  EXPECT_EQ(offer_load(95, 0, 70s).established_refusal_count, 0);
  EXPECT_EQ(queued_bytes, 0);
}

TEST_F(AdmissionLimiterTest, LastingShortageLimitsEstablishedTrafficAfterAllExcess) {
  offer_load(150, 50, 40s);
  const Totals totals = offer_load(150, 50, 10s);
  EXPECT_EQ(totals.excess_refusal_count, 50 * (10s / kLoadControl.interval));
  EXPECT_GT(totals.utilization, 0.95);
  EXPECT_LT(queued_bytes, 3 * kBytesPerInterval);
}

TEST_F(AdmissionLimiterTest, QueueStaysNearItsTargetInALastingSurge) {
  offer_load(60, 140, 10s);
  constexpr int kIntervalCount = 200;
  double mean_queued_bytes = 0;
  for (int i = 0; i < kIntervalCount; ++i) {
    offer_load(60, 140, kLoadControl.interval);
    mean_queued_bytes += queued_bytes / kIntervalCount;
  }
  EXPECT_NEAR(mean_queued_bytes, kTargetQueueBytes, kTargetQueueBytes / 2);
}

TEST_F(AdmissionLimiterTest, DelayThatDoesNotDependOnTheLoadProlongsNoOverload) {
  constant_queue_ratio = 3;
  EXPECT_GT(offer_load(60, 140, 30s).utilization, 0.85);
  offer_load(60, 30, 10s);
  EXPECT_FALSE(limiter.is_limiting());
}

TEST_F(AdmissionLimiterTest, ShortageOfHalfASecondRefusesNothing) {
  queued_bytes = 3 * kBytesPerInterval;
  EXPECT_EQ(offer_load(30, 35, 2s).excess_refusal_count, 0);
}

TEST(FairShareTest, SmallTenantsKeepTheirRateAndLargeOnesShareTheRest) {
  EXPECT_EQ(compute_fair_share({100, 10, 60}, 110), 50);
  EXPECT_EQ(compute_fair_share({10, 20}, 30), INFINITY);
}

TEST_F(AdmissionLimiterTest, UnusedLimitEndsAlthoughJitterKeepsItFromGrowing) {
  for (int index = 0; index < 10; ++index) {
    limiter.update(AdmissionLimiter::Shortage{.served_rate = 3000}, 1, 3000, now += kLoadControl.interval);
  }
  ASSERT_TRUE(limiter.is_limiting());
  for (int index = 0; index < 60; ++index) {
    limiter.charge_bytes(50);
    limiter.charge_bytes(50);
    limiter.try_admit(0, now);
    limiter.update(std::nullopt, 1, 1000, now += kLoadControl.interval);
  }
  EXPECT_FALSE(limiter.is_limiting());
}

}  // namespace
}  // namespace eagerpipe
