#include "ingress/grant_queue.h"

#include <algorithm>
#include <utility>

namespace eagerpipe {
namespace {

/// Each stream whose share is at least a chunk has a turn in about this time.
constexpr Duration kRoundTime = 1500ms;
/// A slow tap must not hold the whole window.
constexpr uint64_t kMinTurnsPerWindow = 8;

}  // namespace

GrantQueue::Waiter::~Waiter() {
  stop_waiting();
  limit_charge(0);
}

void GrantQueue::Waiter::stop_waiting() {
  if (is_waiting()) {
    *request_.tenant_backlog_bytes -= request_.backlog_bytes;
    WaitListHook<ArrivalTag>::unlink();
    set_base_hook::unlink();
  }
}

void GrantQueue::Waiter::limit_charge(uint64_t pending_bytes) {
  const uint64_t released_bytes = charged_bytes_ - std::min(charged_bytes_, pending_bytes);
  charged_bytes_ -= released_bytes;
  if (charge_period_ + 1 >= queue_.charge_period_) {
    queue_.charged_bytes_[charge_period_ % 2] -= released_bytes;
  }
}

void GrantQueue::set_window(uint64_t window_bytes, double byte_rate) {
  window_bytes_ = window_bytes;
  byte_rate_ = byte_rate;
}

void GrantQueue::push(Waiter& waiter, const Request& request, TimePoint now) {
  *request.tenant_backlog_bytes += request.backlog_bytes;
  const double share = static_cast<double>(request.backlog_bytes) / static_cast<double>(*request.tenant_backlog_bytes);
  waiter.request_ = request;
  waiter.arrival_time_ = now;
  // A heavy stream has many turns per round, and keeps its claim for the time between a turn and its next request.
  waiter.turn_time_ = std::clamp(waiter.turn_time_, virtual_time_ - get_round_bytes() / 2, virtual_time_) +
                      static_cast<double>(compute_turn_bytes(request)) / share;
  by_arrival_.push_back(waiter);
  by_turn_.insert(waiter);
}

/// A turn covers the stream's share of a whole round, so that a backlog of small chunks takes few messages.
uint64_t GrantQueue::compute_turn_bytes(const Request& request) const {
  const double fraction = get_round_bytes() / static_cast<double>(*request.tenant_backlog_bytes);
  const auto share_bytes = static_cast<uint64_t>(static_cast<double>(request.backlog_bytes) * std::min(fraction, 1.0));
  return std::max(request.chunk_bytes, std::min(share_bytes, window_bytes_ / kMinTurnsPerWindow));
}

double GrantQueue::get_round_bytes() const {
  return byte_rate_ * to_seconds(kRoundTime);
}

void GrantQueue::serve_waiters(TimePoint now) {
  if (now >= charge_period_end_time_) {
    charge_period_end_time_ = now + kChargePeriod;
    charged_bytes_[++charge_period_ % 2] = 0;
  }
  while (!empty()) {
    const Duration longest_wait = now - by_arrival_.front().arrival_time_;
    if (charged_bytes_[0] + charged_bytes_[1] >= window_bytes_ && longest_wait < 2 * kMaxFairWait) {
      return;
    }
    // Overdue streams leave every other turn to the rest, or a heavy stream would get as little as a light one.
    was_turn_overdue_ = longest_wait > (was_turn_overdue_ ? 2 * kMaxFairWait : kMaxFairWait);
    Waiter& waiter = was_turn_overdue_ ? by_arrival_.front() : *by_turn_.begin();
    virtual_time_ = was_turn_overdue_ ? virtual_time_ : std::max(virtual_time_, waiter.turn_time_);
    const uint64_t byte_count = was_turn_overdue_ ? waiter.request_.chunk_bytes : compute_turn_bytes(waiter.request_);
    waiter.stop_waiting();
    waiter.limit_charge(0);
    waiter.charged_bytes_ = byte_count;
    waiter.charge_period_ = charge_period_;
    charged_bytes_[charge_period_ % 2] += waiter.charged_bytes_;
    waiter.on_turn(byte_count);
  }
}

}  // namespace eagerpipe
