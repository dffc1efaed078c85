#include "ingress/admission_limiter.h"

#include <algorithm>
#include <cmath>

#include "base/load_control.h"

namespace eagerpipe {
namespace {

constexpr double kMinBucketChunkCount = 8;
/// A lower level is the charge of a few simultaneous requests, so the limit is not reached.
constexpr double kNegligibleLevel = 0.1;
/// A shorter shortage starts no limit, and the log absorbs it.
constexpr Duration kMinShortageTime = 600ms;

}  // namespace

void AdmissionLimiter::update(std::optional<Shortage> shortage, double queue_ratio, double admitted_rate,
                              TimePoint now) {
  drain_bucket(now);
  // A shard that is short of CPU time calls this late.
  const Duration elapsed = update_time_ ? now - *update_time_ : kLoadControl.interval;
  update_time_ = now;
  shortage_duration_ = shortage ? shortage_duration_ + elapsed : 0s;
  growth_duration_ = shortage && !shortage->is_draining ? growth_duration_ + elapsed : 0s;
  shortage_time_ = shortage ? now : shortage_time_;
  active_time_ = shortage ? now : active_time_;
  if (!limit_ && shortage_duration_ < kMinShortageTime) {
    return;
  }
  // Jitter can keep an unused limit from growing, and the refusals of new streams would then prolong it forever.
  const bool is_unused = now - shortage_time_ > kLoadControl.max_refusal_time && limit_ > 2 * admitted_rate;
  if (is_unused || now - active_time_ > kLoadControl.max_retry_delay) {
    *this = {};
    return;
  }
  update_min_limit(shortage, elapsed);
  limits_established_ = limits_established_ || growth_duration_ > kLoadControl.max_refusal_time;
  // Flow control holds the admitted rate near the limit, so the level alone would take seconds to rise.
  if (!limit_ || (growth_duration_ > 0s && admitted_rate > min_limit_)) {
    level_ = std::max(level_, kEstablishedPriority);
  }
  adjust_limit(queue_ratio, admitted_rate, now);
}

void AdmissionLimiter::update_min_limit(std::optional<Shortage> shortage, Duration elapsed) {
  const double aging_factor = 1 + to_seconds(elapsed) / to_seconds(kLoadControl.estimate_lifetime);
  if (!shortage) {
    min_limit_ *= aging_factor;
    return;
  }
  // A pause of the log serves nothing for a while. Only a queue that keeps growing shows that capacity was lost.
  peak_served_rate_ /= growth_duration_ > kLoadControl.max_refusal_time ? aging_factor : 1;
  peak_served_rate_ = std::max(peak_served_rate_, shortage->served_rate);
  min_limit_ = std::max({shortage->served_rate * kLoadControl.admission_decrease_factor, peak_served_rate_ / 2, 1.0});
}

void AdmissionLimiter::adjust_limit(double queue_ratio, double admitted_rate, TimePoint now) {
  double limit = limit_.value_or(0);
  if (queue_ratio > 1 && level_ < kNegligibleLevel) {
    // Small decreases of an unused limit would have no effect.
    limit = std::min(limit, admitted_rate);
  }
  // As in CUBIC, the increase is slow near the last capacity, and then ends a limit that is stale within seconds.
  // Refused taps take up to a retry delay to use an increase.
  queue_time_ = !limit_ || 2 * queue_ratio > 1 ? now : queue_time_;
  const double cubic_term = std::pow(to_seconds(now - queue_time_) / to_seconds(2 * kLoadControl.max_retry_delay), 3);
  limit *= std::pow(kLoadControl.admission_increase_factor,
                    std::max(1 - queue_ratio, -kLoadControl.outlier_ratio) + cubic_term);
  // Established traffic may have kept the admitted rate above the limit.
  const double sustained_rate = shortage_duration_ > 0s ? 0 : admitted_rate;
  limit_ = std::max({limit, min_limit_, sustained_rate * kLoadControl.admission_decrease_factor});
}

bool AdmissionLimiter::try_admit(double priority, TimePoint now) {
  drain_bucket(now);
  if (level_ <= std::max(priority, kNegligibleLevel) || (priority >= kEstablishedPriority && !limits_established_)) {
    return true;
  }
  active_time_ = now;
  return false;
}

void AdmissionLimiter::charge_bytes(double byte_count) {
  mean_charge_bytes_ += (byte_count - mean_charge_bytes_) / kMinBucketChunkCount;
  if (limit_) {
    level_ = std::min(level_ + byte_count / (*limit_ * compute_bucket_time_s()), 2 * kEstablishedPriority);
  }
}

double AdmissionLimiter::compute_bucket_time_s() const {
  // A deep bucket admits bursts that queue. One that holds few chunks is empty between retries, and wastes the limit.
  return std::max(kMinBucketChunkCount * mean_charge_bytes_ / limit_.value_or(INFINITY),
                  to_seconds(kLoadControl.interval));
}

void AdmissionLimiter::drain_bucket(TimePoint now) {
  level_ = std::max(level_ - to_seconds(now - level_time_) / compute_bucket_time_s(), 0.0);
  level_time_ = now;
}

double compute_fair_share(std::vector<double> rates, double total_rate) {
  std::ranges::sort(rates);
  for (size_t i = 0; i < rates.size(); ++i) {
    const double share = total_rate / static_cast<double>(rates.size() - i);
    if (rates[i] > share) {
      return share;
    }
    total_rate -= rates[i];
  }
  return INFINITY;
}

}  // namespace eagerpipe
