#include "ingress/admission_limiter.h"

#include <algorithm>
#include <cmath>

#include "base/load_control.h"

namespace eagerpipe {
namespace {

constexpr double kMinBucketChunkCount = 8;

}  // namespace

void AdmissionLimiter::update(std::optional<Shortage> shortage, double admitted_rate, TimePoint now) {
  drain_bucket(now);
  // A shard that is short of CPU time calls this late.
  const Duration elapsed = update_time_ ? now - *update_time_ : kLoadControl.interval;
  update_time_ = now;
  shortage_duration_ = shortage ? shortage_duration_ + elapsed : 0s;
  growth_duration_ = shortage && !shortage->is_draining ? growth_duration_ + elapsed : 0s;
  if (shortage && shortage->served_rate < peak_served_rate_ / 2) {
    // Halving the load has not ended the shortage, so load is not its cause, and the limit would fall to zero.
    *this = {};
  } else if (shortage && (limit_ || shortage_duration_ >= kLoadControl.max_backlog_time)) {
    peak_served_rate_ = std::max(peak_served_rate_, shortage->served_rate);
    shortage_time_ = now;
    limit_ = std::max(shortage->served_rate * kLoadControl.admission_decrease_factor, 1.0);
    limits_established_ = limits_established_ || growth_duration_ > kLoadControl.max_refusal_time;
    active_time_ = now;
  } else if (limit_) {
    // As in CUBIC, the increase is slow near the last capacity, and then ends a limit that is stale within seconds.
    const double exponent = 1 + std::pow(to_seconds(now - shortage_time_), 3);
    const double factor = std::pow(kLoadControl.admission_increase_factor, exponent);
    // Established traffic may have kept the admitted rate above the limit.
    limit_ = std::max(*limit_ * factor, admitted_rate * kLoadControl.admission_decrease_factor);
    const bool is_far_above_load = *limit_ > 2 * admitted_rate;
    if (is_far_above_load || now - active_time_ > kLoadControl.max_retry_delay) {
      *this = {};
    }
  }
}

bool AdmissionLimiter::try_admit(double priority, TimePoint now) {
  drain_bucket(now);
  if (level_ <= priority || (priority >= kEstablishedPriority && !limits_established_)) {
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
