#pragma once

#include <array>
#include <cstdint>

#include <boost/intrusive/set.hpp>

#include "base/containers.h"
#include "base/time.h"

namespace eagerpipe {

/// Unlike a WaitList, it shows its first element.
template <class T, class Tag>
using ArrivalList = boost::intrusive::list<T, boost::intrusive::base_hook<WaitListHook<Tag>>,
                                           boost::intrusive::constant_time_size<false>>;

/// Shares an ingress shard that lacks capacity among the streams that wait for a grant. A window bounds the bytes that
/// are granted and have no result, and each result releases the next grant, so the shard never idles while a
/// stream waits. Tenants get equal shares, and a tenant's streams get shares in proportion to their backlogs.
class GrantQueue {
  struct ArrivalTag;

 public:
  /// After this wait a stream gets one chunk, whatever its share. After twice as long, no window applies either (P3).
  static constexpr Duration kMaxFairWait = 3s;
  /// Bytes that a stopped tap or a stalled partition does not complete leave the window after one or two such periods.
  static constexpr Duration kChargePeriod = 1s;

  struct Request {
    uint64_t chunk_bytes = 0;
    /// It includes the chunk.
    uint64_t backlog_bytes = 0;
    /// The sum of the backlogs of the tenant's waiters. It outlives the wait.
    uint64_t* tenant_backlog_bytes = nullptr;
  };

  /// One stream's position in the queue, and its part of the window.
  class Waiter : public WaitListHook<ArrivalTag>,
                 public boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    explicit Waiter(GrantQueue& queue) : queue_(queue) {}
    Waiter(const Waiter&) = delete;
    Waiter& operator=(const Waiter&) = delete;
    virtual ~Waiter();

    bool is_waiting() const { return WaitListHook<ArrivalTag>::is_linked(); }
    void stop_waiting();
    /// Returns its part of the window beyond `pending_bytes`.
    void limit_charge(uint64_t pending_bytes);
    uint64_t get_charged_bytes() const { return charged_bytes_; }

   private:
    friend class GrantQueue;

    /// The stream has left the queue, and may send `byte_count` bytes. The callee must not call the queue.
    virtual void on_turn(uint64_t byte_count) = 0;

    GrantQueue& queue_;
    uint64_t charged_bytes_ = 0;
    uint64_t charge_period_ = 0;
    Request request_;
    TimePoint arrival_time_;
    /// The virtual time of its turn, in bytes that its tenant has been granted.
    double turn_time_ = 0;
  };

  bool empty() const { return by_arrival_.empty(); }
  /// `byte_rate` is what the shard admits per second.
  void set_window(uint64_t window_bytes, double byte_rate);
  /// `waiter` must not be waiting.
  void push(Waiter& waiter, const Request& request, TimePoint now);
  /// Gives turns while the window has room.
  void serve_waiters(TimePoint now);

 private:
  struct TurnOrder {
    bool operator()(const Waiter& left, const Waiter& right) const { return left.turn_time_ < right.turn_time_; }
  };

  uint64_t compute_turn_bytes(const Request& request) const;
  double get_round_bytes() const;

  uint64_t window_bytes_ = UINT64_MAX;
  double byte_rate_ = 0;
  /// The pending bytes of the current period and of the previous one, at the period's number modulo 2.
  std::array<uint64_t, 2> charged_bytes_{};
  uint64_t charge_period_ = 0;
  TimePoint charge_period_end_time_;
  double virtual_time_ = 0;
  bool was_turn_overdue_ = false;
  ArrivalList<Waiter, ArrivalTag> by_arrival_;
  boost::intrusive::multiset<Waiter, boost::intrusive::compare<TurnOrder>, boost::intrusive::constant_time_size<false>>
      by_turn_;
};

}  // namespace eagerpipe
