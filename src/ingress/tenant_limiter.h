#pragma once

#include <cstdint>
#include <optional>

#include "base/rate_meter.h"
#include "protocol/tenant_messages.h"

namespace eagerpipe {

/// Enforces one shard's share of one tenant's quotas; see QuotaAllocator.
///
/// The rate is a token bucket that may be in debt, so that a chunk of any size passes. It is two growing totals, and a
/// chunk that must wait has a position in them, so the tenant's streams take turns without a queue.
///
/// Without answers of a leader, the shard continues at its recent rate, and counts only its own new streams (I12).
class TenantLimiter {
 public:
  enum class SlotState : uint8_t { kFree, kPending, kExhausted };

  /// One tap session's requests. Destroying it withdraws them.
  class Claim {
   public:
    explicit Claim(TenantLimiter& limiter) : limiter_(limiter) {}
    Claim(const Claim&) = delete;
    Claim& operator=(const Claim&) = delete;
    ~Claim();

    /// Asks for a new stream. kPending ends within a second, at a call of apply_share or take_demand.
    SlotState request_slot(TimePoint now);
    /// Asks for the next chunk, and returns when to ask again, or 0 if the chunk may be sent.
    Duration request_chunk(uint64_t byte_count, TimePoint now);
    /// The next chunk is admitted, with or without a request.
    void charge_chunk(uint64_t byte_count, TimePoint now) {
      if (limiter_.has_rate_limit() || reserved_bytes_ > 0) {
        replace_reservation(byte_count, now);
      }
    }

   private:
    void set_waiting_for_slot(bool is_waiting);
    void replace_reservation(uint64_t charged_bytes, TimePoint now);

    TenantLimiter& limiter_;
    bool is_waiting_for_slot_ = false;
    /// Of the requested chunk, which may be sent once the supplied bytes reach `ticket_bytes_`.
    uint64_t reserved_bytes_ = 0;
    double ticket_bytes_ = 0;
  };

  /// `shard_count` is that of ingress.
  void set_quota(const TenantQuota& quota, size_t shard_count, TimePoint now);
  bool has_rate_limit() const { return quota_.byte_rate != 0; }
  /// The bytes that a grant may cover without a request. It needs has_rate_limit.
  uint64_t compute_allowance_bytes(TimePoint now);
  void add_open_streams(int count) { open_stream_count_ += count; }
  uint32_t get_open_stream_count() const { return open_stream_count_; }
  bool has_slot_requests() const { return slot_request_count_ > 0; }

  /// For each heartbeat. Returns nothing if the tenant has no quota, or is idle here. The caller sets the name.
  std::optional<TenantDemand> take_demand(TimePoint now);
  void apply_share(const TenantShare& share, TimePoint now);

 private:
  void refill_bucket(TimePoint now);
  double compute_depth_bytes(TimePoint now) const;
  double compute_fallback_rate(TimePoint now) const;
  bool is_leader_silent(TimePoint now) const;

  TenantQuota quota_;
  size_t shard_count_ = 1;

  double fill_rate_ = 0;
  bool has_fallback_rate_ = false;
  /// The balance is their difference.
  double supplied_bytes_ = 0;
  double consumed_bytes_ = 0;
  double reported_bytes_ = 0;
  TimePoint refill_time_;
  RateMeter<500> drawn_rate_;

  uint32_t open_stream_count_ = 0;
  uint32_t slot_request_count_ = 0;
  /// Of the latest TenantShare. The first is at most what the latest report needed, since the leader takes back more.
  uint32_t slot_count_ = 0;
  std::optional<uint32_t> other_slot_count_;
  uint32_t reported_slot_count_ = 0;

  /// When the tenant last had a stream, a request or a debt here.
  std::optional<TimePoint> active_time_;
  /// Of the oldest report since the latest answer.
  std::optional<TimePoint> unanswered_time_;
};

}  // namespace eagerpipe
