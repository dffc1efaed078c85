#include "ingress/tenant_limiter.h"

#include <algorithm>
#include <utility>

namespace eagerpipe {
namespace {

/// Taps flush once per second, perhaps all at the same moment, so the bucket holds the shard's part of that time.
constexpr Duration kDepthTime = 1s;
constexpr Duration kLeaderTimeout = 1s;
/// The reports continue for this long, so that the leader frees the slots and a refused tap finds a current answer.
constexpr Duration kReportingTime = 3s;
/// The first lets a stream of small chunks send several per reply. The second follows changes of the share.
constexpr Duration kMinRetryDelay = 20ms;
constexpr Duration kMaxRetryDelay = 1s;

}  // namespace

TenantLimiter::Claim::~Claim() {
  set_waiting_for_slot(false);
  limiter_.consumed_bytes_ -= static_cast<double>(reserved_bytes_);
}

void TenantLimiter::Claim::set_waiting_for_slot(bool is_waiting) {
  if (std::exchange(is_waiting_for_slot_, is_waiting) != is_waiting) {
    limiter_.slot_request_count_ += is_waiting ? 1 : -1;
  }
}

TenantLimiter::SlotState TenantLimiter::Claim::request_slot(TimePoint now) {
  const uint32_t max_count = limiter_.quota_.stream_count;
  const uint32_t open_count = limiter_.open_stream_count_;
  const bool has_slot = max_count == 0 || open_count < std::min(limiter_.slot_count_, max_count);
  SlotState state = has_slot || limiter_.is_leader_silent(now) ? SlotState::kFree : SlotState::kPending;
  if (!has_slot && uint64_t{open_count} + limiter_.other_slot_count_.value_or(0) >= max_count) {
    state = SlotState::kExhausted;
  }
  limiter_.active_time_ = now;
  set_waiting_for_slot(state == SlotState::kPending);
  return state;
}

Duration TenantLimiter::Claim::request_chunk(uint64_t byte_count, TimePoint now) {
  if (!limiter_.has_rate_limit()) {
    return {};
  }
  limiter_.refill_bucket(now);
  if (reserved_bytes_ == 0) {
    ticket_bytes_ = limiter_.consumed_bytes_;
    reserved_bytes_ = byte_count;
    limiter_.consumed_bytes_ += static_cast<double>(byte_count);
  }
  // Earlier reservations may have been withdrawn.
  ticket_bytes_ = std::min(ticket_bytes_, limiter_.consumed_bytes_ - static_cast<double>(reserved_bytes_));
  const double missing_bytes = ticket_bytes_ - limiter_.supplied_bytes_;
  if (missing_bytes <= 0) {
    return {};
  }
  if (missing_bytes >= limiter_.fill_rate_ * to_seconds(kMaxRetryDelay)) {
    return kMaxRetryDelay;
  }
  const std::chrono::duration<double> delay(missing_bytes / limiter_.fill_rate_);
  return std::max<Duration>(std::chrono::ceil<std::chrono::milliseconds>(delay), kMinRetryDelay);
}

void TenantLimiter::Claim::replace_reservation(uint64_t charged_bytes, TimePoint now) {
  limiter_.refill_bucket(now);
  limiter_.consumed_bytes_ +=
      static_cast<double>(charged_bytes) - static_cast<double>(std::exchange(reserved_bytes_, 0));
}

void TenantLimiter::set_quota(const TenantQuota& quota, size_t shard_count, TimePoint now) {
  shard_count_ = shard_count;
  if (std::exchange(quota_, quota).byte_rate != quota.byte_rate) {
    // The earlier rate leaves neither debt nor credit.
    drawn_rate_ = {};
    fill_rate_ = compute_fallback_rate(now);
    reported_bytes_ = supplied_bytes_ = consumed_bytes_ + compute_depth_bytes(now);
    refill_time_ = now;
  }
}

double TenantLimiter::compute_depth_bytes(TimePoint now) const {
  const auto open_count = static_cast<double>(open_stream_count_);
  const double stream_fraction = other_slot_count_ ? open_count / std::max(open_count + *other_slot_count_, 1.0)
                                                   : 1 / static_cast<double>(shard_count_);
  const auto quota_rate = static_cast<double>(quota_.byte_rate);
  return std::clamp(drawn_rate_.get_rate(now), quota_rate * stream_fraction, quota_rate) * to_seconds(kDepthTime);
}

double TenantLimiter::compute_fallback_rate(TimePoint now) const {
  const auto quota_rate = static_cast<double>(quota_.byte_rate);
  return std::clamp(drawn_rate_.get_rate(now), quota_rate / static_cast<double>(shard_count_), quota_rate);
}

void TenantLimiter::refill_bucket(TimePoint now) {
  const double room_bytes = std::max(consumed_bytes_ + compute_depth_bytes(now) - supplied_bytes_, 0.0);
  const double drawn_bytes = std::min(fill_rate_ * to_seconds(now - std::exchange(refill_time_, now)), room_bytes);
  supplied_bytes_ += drawn_bytes;
  drawn_rate_.add(drawn_bytes, now);
}

uint64_t TenantLimiter::compute_allowance_bytes(TimePoint now) {
  refill_bucket(now);
  return static_cast<uint64_t>(std::max(supplied_bytes_ - consumed_bytes_, 0.0));
}

bool TenantLimiter::is_leader_silent(TimePoint now) const {
  return unanswered_time_ && now - *unanswered_time_ >= kLeaderTimeout;
}

std::optional<TenantDemand> TenantLimiter::take_demand(TimePoint now) {
  if (!has_rate_limit() && quota_.stream_count == 0) {
    return std::nullopt;
  }
  refill_bucket(now);
  const bool is_limited = has_rate_limit() && supplied_bytes_ < consumed_bytes_;
  reported_slot_count_ = open_stream_count_ + slot_request_count_;
  slot_count_ = std::min(slot_count_, reported_slot_count_);
  active_time_ = is_limited || reported_slot_count_ > 0 ? now : active_time_;
  if (!active_time_ || now - *active_time_ > kReportingTime) {
    other_slot_count_.reset();
    unanswered_time_.reset();
    return std::nullopt;
  }
  unanswered_time_ = unanswered_time_.value_or(now);
  if (is_leader_silent(now) && !std::exchange(has_fallback_rate_, true)) {
    fill_rate_ = compute_fallback_rate(now);
  }
  const auto drawn_bytes = static_cast<uint64_t>(supplied_bytes_ - reported_bytes_);
  reported_bytes_ += static_cast<double>(drawn_bytes);
  return TenantDemand{.quota = quota_,
                      .drawn_bytes = drawn_bytes,
                      .byte_rate = drawn_rate_.get_rate(now),
                      .is_limited = is_limited,
                      .held_slot_count = std::max(open_stream_count_, slot_count_),
                      .needed_slot_count = reported_slot_count_};
}

void TenantLimiter::apply_share(const TenantShare& share, TimePoint now) {
  refill_bucket(now);
  fill_rate_ = share.byte_rate;
  has_fallback_rate_ = false;
  slot_count_ = std::min(share.slot_count, reported_slot_count_);
  other_slot_count_ = share.other_slot_count;
  unanswered_time_.reset();
}

}  // namespace eagerpipe
