// The weighted fair scheduler of stage turns, link frames and log writes. See journal/fair-scheduling.md.
//
// It is start-time fair queueing on a calendar queue. A turn advances its flow's virtual time by bytes / weight. Flows
// whose virtual time lies in the current round take turns in FIFO order, and the others wait for their round, which
// begins as soon as the earlier ones are empty. A flow that stays within its weight is thus served at once, and
// backlogged flows share the rest by weight, however much the weights differ. Every operation takes constant time.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include <boost/intrusive/list.hpp>

#include "base/traffic_share.h"

namespace eagerpipe {

/// A base class for the flows of one FairScheduler. A flow leaves the scheduler when it is destroyed.
class FairFlow {
 public:
  bool is_queued() const { return hook_.is_linked(); }
  void dequeue() { hook_.unlink(); }
  TrafficShare get_share() const { return share_; }
  /// A queued flow keeps its position and class until its next push.
  void set_share(TrafficShare share) { share_ = share; }
  /// For a flow that is served without having been queued.
  void begin_turn() { turn_class_ = share_.get_class(); }
  /// Its next push puts the flow into the current round.
  void reset_virtual_time() { virtual_times_ = {}; }
  /// The class in which the flow was last queued.
  TrafficClass get_turn_class() const { return turn_class_; }

 private:
  template <class Flow>
  friend class FairScheduler;
  using Hook = boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  Hook hook_;
  /// Indexed by TrafficClass, because each class has its own virtual clock.
  std::array<uint64_t, 2> virtual_times_{};
  TrafficShare share_;
  TrafficClass turn_class_ = TrafficClass::kLive;
};

/// Orders the turns of flows that it does not own. The caller pops a flow, serves it for a bounded turn, charges the
/// turn, and pushes the flow again if it has more work.
template <class Flow>
class FairScheduler {
 public:
  /// Excess flows get `min_excess_percent` (1 to 99) of the bytes while live flows are also queued.
  explicit FairScheduler(uint64_t min_excess_percent) : min_excess_percent_(static_cast<int64_t>(min_excess_percent)) {}

  /// The bytes that a flow of `weight` is due per round.
  static constexpr uint64_t get_round_bytes(uint32_t weight) { return weight >> (kSecondShift - kRoundShift); }

  bool empty() const { return peek(TrafficClass::kLive) == nullptr && peek(TrafficClass::kExcess) == nullptr; }
  /// Excess flows have had less than their minimum share.
  bool is_excess_due() const { return excess_deficit_ > 0; }

  /// Does nothing if `flow` is already queued.
  void push(FairFlow& flow) {
    if (flow.is_queued()) {
      return;
    }
    flow.turn_class_ = flow.share_.get_class();
    const auto index = static_cast<size_t>(flow.turn_class_);
    Clock& clock = clocks_[index];
    uint64_t& time = flow.virtual_times_[index];
    time = std::clamp(time, (clock.round - kBurstRoundCount) << kRoundShift,
                      (clock.round + kRoundCount - 1) << kRoundShift);
    const size_t slot = std::max(time >> kRoundShift, clock.round) % kRoundCount;
    calendars_[index][slot].push_back(flow);
    clock.used_slots |= uint32_t{1} << slot;
  }

  /// The next flow of `traffic_class`, or null. Its round becomes the current one.
  Flow* peek(TrafficClass traffic_class) const {
    const auto index = static_cast<size_t>(traffic_class);
    Clock& clock = clocks_[index];
    while (clock.used_slots != 0) {
      const int distance = std::countr_zero(std::rotr(clock.used_slots, static_cast<int>(clock.round % kRoundCount)));
      const size_t slot = (clock.round + distance) % kRoundCount;
      if (List& flows = calendars_[index][slot]; !flows.empty()) {
        clock.round += distance;
        return static_cast<Flow*>(&flows.front());
      }
      clock.used_slots &= ~(uint32_t{1} << slot);
    }
    return nullptr;
  }

  /// The flow whose turn it is, or null.
  Flow* peek() const {
    Flow* const live = peek(TrafficClass::kLive);
    Flow* const excess = live == nullptr || is_excess_due() ? peek(TrafficClass::kExcess) : nullptr;
    return excess != nullptr ? excess : live;
  }

  Flow* pop() {
    Flow* const flow = peek();
    if (flow != nullptr) {
      flow->dequeue();
    }
    return flow;
  }

  /// For prefetching: calls `visit` for up to `max_count` flows that will probably have the next turns.
  template <class Visit>
  void visit_next_flows(size_t max_count, const Visit& visit) const {
    if (const Flow* const first = peek()) {
      const auto index = static_cast<size_t>(first->turn_class_);
      const List& flows = calendars_[index][clocks_[index].round % kRoundCount];
      for (auto flow = flows.begin(); flow != flows.end() && max_count > 0; ++flow, --max_count) {
        visit(static_cast<const Flow&>(*flow));
      }
    }
  }

  /// For flows that wait for different resources, such as the backups of a log. Pops each flow in the order of the
  /// turns and calls `serve`, which may push or destroy it, until that has returned false, for no progress,
  /// `max_retry_count` times in a row in its class. The round does not pass that of a blocked flow.
  template <class Serve>
  void drain_while_ready(size_t max_retry_count, Serve serve) {
    const bool is_excess_first = is_excess_due();
    drain_class(is_excess_first ? TrafficClass::kExcess : TrafficClass::kLive, max_retry_count, serve);
    drain_class(is_excess_first ? TrafficClass::kLive : TrafficClass::kExcess, max_retry_count, serve);
  }

  /// For a flow that uses the resource without a turn. The clock stands still while no flow of its class waits, so the
  /// bytes of such times would otherwise put a heavy flow behind all others at the next contention.
  void reset_if_uncontended(FairFlow& flow) const {
    if (peek(flow.share_.get_class()) == nullptr) {
      flow.reset_virtual_time();
    }
  }

  /// Accounts for a turn of `flow`, which determines its round at the next push.
  void charge(FairFlow& flow, uint64_t byte_count) {
    flow.virtual_times_[static_cast<size_t>(flow.turn_class_)] +=
        (byte_count << kSecondShift) / std::max<uint32_t>(flow.share_.weight, 1);
    const int64_t percent = min_excess_percent_ - (flow.turn_class_ == TrafficClass::kExcess ? 100 : 0);
    excess_deficit_ =
        std::clamp(excess_deficit_ + static_cast<int64_t>(byte_count) * percent, -kMaxDeficit, kMaxDeficit);
  }

 private:
  /// A virtual second, in which a flow sends `weight` bytes, has 2^20 ticks and 8 rounds.
  static constexpr int kSecondShift = 20;
  static constexpr int kRoundShift = 17;
  /// A flow waits fewer rounds than this for its next turn, whatever its weight.
  static constexpr uint64_t kRoundCount = 32;
  /// An idle flow saves up this many rounds, so that the chunk of a stream that flushes each second is not split.
  static constexpr uint64_t kBurstRoundCount = 8;
  /// The longest turn, in the unit of excess_deficit_. Neither class saves up more while the other is idle.
  static constexpr int64_t kMaxDeficit = int64_t{100} * (256 << 10);

  using List =
      boost::intrusive::list<FairFlow, boost::intrusive::member_hook<FairFlow, FairFlow::Hook, &FairFlow::hook_>,
                             boost::intrusive::constant_time_size<false>>;

  struct Clock {
    uint64_t round = kBurstRoundCount;
    /// A bit for each slot of the calendar that may have flows. peek clears those of empty slots.
    uint32_t used_slots = 0;
  };

  template <class Serve>
  void drain_class(TrafficClass traffic_class, size_t max_retry_count, Serve& serve) {
    if (peek(traffic_class) == nullptr) {
      return;
    }
    const auto index = static_cast<size_t>(traffic_class);
    const uint64_t first_round = clocks_[index].round;
    size_t retry_count = 0;
    for (uint64_t i = 0; i < kRoundCount && retry_count < max_retry_count; ++i) {
      List& flows = calendars_[index][(first_round + i) % kRoundCount];
      List unreached;
      List unserved;
      List served;
      for (unreached.swap(flows); !unreached.empty() && retry_count < max_retry_count;) {
        auto& flow = static_cast<Flow&>(unreached.front());
        flow.dequeue();
        retry_count = serve(flow) ? 0 : retry_count + 1;
        List& target = retry_count == 0 ? served : unserved;
        target.splice(target.end(), flows);
      }
      for (List* list : {&unreached, &unserved, &served}) {
        flows.splice(flows.end(), *list);
      }
    }
  }

  int64_t min_excess_percent_;
  /// What excess flows may send before live ones, in hundredths of a byte.
  int64_t excess_deficit_ = 0;
  /// Both arrays are indexed by TrafficClass. Round n is in slot n % kRoundCount.
  mutable std::array<Clock, 2> clocks_;
  mutable std::array<std::array<List, kRoundCount>, 2> calendars_;
};

}  // namespace eagerpipe
