// Link credit: how the pool's input reserve is divided among the peers. See journal/credit-flow-control.md.
#pragma once

#include <cstdint>
#include <optional>

#include "base/buffer_pool.h"
#include "transport/tenant_accounts.h"

namespace eagerpipe::transport {

/// One of a shard's input reserves. Its memory is in use, promised by credit, or free (I1).
class InputReserve {
 public:
  InputReserve(BufferPool& pool, Reserve reserve, const TransportSettings& settings);

  Reserve get_reserve() const { return reserve_; }

  /// Adapts the stream window to the memory in use.
  void update_stream_window();
  uint64_t get_stream_window_bytes() const { return stream_window_bytes_; }
  /// The largest factor by which one channel's window may exceed the stream window.
  uint64_t get_max_window_factor() const;
  /// The factor by which the windows of a link with this base round trip may exceed those of a near one.
  uint64_t compute_distance_factor(Duration round_trip) const;
  uint64_t get_promised_bytes() const { return promised_bytes_; }
  bool has_waiting_links() const { return waiting_link_count_ > 0; }
  /// Unconsumed items have filled the reserve so far that links with a queue get no credit.
  bool is_exhausted() const;

 private:
  friend class InputCredit;

  size_t get_share_bytes() const { return pool_.get_share_bytes(reserve_); }
  size_t get_used_bytes() const { return pool_.get_used_bytes(reserve_); }
  /// The credit that can be granted before `eighths` / 8 of the reserve are in use or promised.
  uint64_t get_room_bytes(size_t eighths) const;
  uint64_t get_standing_bytes() const;
  /// The links are too many for each to keep standing credit, so they depend on requests and reclaims.
  bool is_oversubscribed() const;
  uint64_t get_max_stream_window_bytes() const;

  BufferPool& pool_;
  Reserve reserve_;
  const TransportSettings& settings_;
  uint64_t stream_window_bytes_ = 0;
  uint64_t promised_bytes_ = 0;
  size_t link_count_ = 0;
  size_t waiting_link_count_ = 0;
};

/// The credit that one link grants to its peer. All counts are cumulative charges.
class InputCredit {
 public:
  InputCredit(InputReserve& reserve, TenantAccount* account)
      : reserve_(reserve), tenant_charge_(account, Resource::kCreditBytes) {}
  InputCredit(const InputCredit&) = delete;
  InputCredit& operator=(const InputCredit&) = delete;
  ~InputCredit() { close(); }

  /// Starts granting. A link on which the peer opens no channel holds no credit.
  void open();
  /// Returns all credit to the reserve.
  void close();

  uint64_t get_limit() const { return limit_; }
  uint64_t get_promised_bytes() const { return limit_ - used_; }
  void set_request(uint64_t request);
  void set_round_trip(Duration round_trip) { distance_factor_ = reserve_.compute_distance_factor(round_trip); }
  /// The base window of this link's channels.
  uint64_t get_stream_window_bytes() const { return reserve_.get_stream_window_bytes() * distance_factor_; }
  /// Accounts for a received frame. Throws FormatError if the peer has less credit.
  void charge(uint64_t bytes);
  /// Accounts for the answer to a reclaim. Throws FormatError if the peer has less credit.
  void accept_return(uint64_t bytes);

  /// The peer is out of credit, or soon will be.
  bool is_low() const {
    return request_ > limit_ || get_promised_bytes() < std::min(window_bytes_, granted_bytes_) / 2;
  }
  /// The peer has asked for no credit, and recently for no more than its standing credit.
  bool is_light() const {
    return request_ <= limit_ && !reclaim_age_ && window_bytes_ <= reserve_.get_standing_bytes();
  }
  /// The peer needs credit, and the reserve has none for it.
  bool is_waiting() const { return is_waiting_; }
  /// Raises the limit as far as the window and the reserve allow; returns whether it changed. `queued_bytes` are the
  /// link's unconsumed items. Unless `has_priority`, it leaves scarce memory to the links that already wait.
  bool grant(size_t queued_bytes, bool has_priority);
  /// Shrinks the window of a slow link. Returns how much the peer may keep, if it should return the rest.
  std::optional<uint64_t> tick(Duration elapsed);
  /// How long a reclaim has been unanswered.
  Duration get_reclaim_age() const { return reclaim_age_.value_or(Duration::zero()); }
  /// For how long other links have waited since the peer last used or returned any of its credit.
  Duration get_withheld_duration() const { return withheld_duration_; }

 private:
  void spend(uint64_t bytes);
  void set_waiting(bool is_waiting);
  uint64_t get_room_bytes(size_t eighths) const;
  uint64_t compute_speculative_grant() const;
  uint64_t compute_scarce_grant(size_t queued_bytes) const;

  InputReserve& reserve_;
  ResourceCharge tenant_charge_;
  bool is_open_ = false;
  bool is_waiting_ = false;
  bool is_idle_ = true;
  uint64_t distance_factor_ = 1;
  uint64_t limit_ = 0;
  uint64_t used_ = 0;
  uint64_t request_ = 0;
  /// The credit that the peer should have.
  uint64_t window_bytes_ = 0;
  /// What it had after the last attempt to grant. That is less while many links share the reserve.
  uint64_t granted_bytes_ = UINT64_MAX;
  /// Received bytes, halved at each tick.
  uint64_t recent_bytes_ = 0;
  std::optional<Duration> reclaim_age_;
  Duration withheld_duration_{};
};

}  // namespace eagerpipe::transport
