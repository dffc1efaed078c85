#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "transport/batch_policy.h"
#include "transport/connection.h"
#include "transport/input_credit.h"
#include "transport/link_timeouts.h"
#include "transport/transport.h"

namespace eagerpipe::transport {

/// Compares the recent bytes of a shard's ports in one direction.
class PortLoadMeter {
 public:
  PortLoadMeter() { loads_.fill(kMeanPortLoad); }

  void update(const std::vector<PortStatus>& ports, uint64_t PortStatus::*total_bytes);
  const PortLoads& get_loads() const { return loads_; }

 private:
  std::array<uint64_t, kMaxPortCount> previous_bytes_{};
  std::array<double, kMaxPortCount> recent_bytes_{};
  PortLoads loads_;
};

/// Limits the recovery traffic of all links to a maximum share, but only while live traffic is delayed.
class RecoveryPacer {
 public:
  explicit RecoveryPacer(const TransportSettings& settings) : settings_(settings) {}

  bool can_send() const { return limited_tick_count_ == 0 || allowance_bytes_ > 0; }
  void record_sent(TrafficClass traffic_class, size_t bytes);
  void record_live_delay(Duration delay);
  void tick();

 private:
  const TransportSettings& settings_;
  uint64_t tick_bytes_ = 0;
  Duration usual_queue_delay_{};
  int limited_tick_count_ = 0;
  int64_t allowance_bytes_ = 0;
};

/// What the links of one Transport share.
struct TransportContext {
  struct Callbacks {
    std::function<void()> tick;
    std::function<void()> serve_waiting_links;
    std::function<void()> collect_garbage;
  };

  TransportContext(EventLoop& loop, Network& network, BufferPool& pool, TransportSettings settings,
                   std::string credential, Callbacks callbacks);
  ~TransportContext();

  InputReserve& get_input_reserve(Service service) {
    return service == Service::kReplication && replication_reserve ? *replication_reserve : input_reserve;
  }
  /// Makes the next tick come within `interval`. Ticks fall on multiples of their interval.
  void request_tick(Duration interval = kTickInterval);
  /// From 1 to 4. A shard that is short of CPU time sees acknowledgments late, so its queues must be this much longer.
  /// Otherwise input waits, leaves the cache and costs still more time; see journal/data-path-cost.md.
  double get_lag_factor() const;
  bool is_lagging() const { return get_lag_factor() > 1; }
  /// From 1 to 4. A window is refilled at most once per iteration of the loop. If these are long, the smallest window
  /// would limit a saturated shard's links, and it would spend its CPU time on the fixed costs of each iteration.
  double get_min_window_factor() const;
  /// Makes `serve_task` run when `reserve` next shrinks.
  void wait_for_release(Reserve reserve);
  /// Closes `connection` now, and destroys it once its callbacks have returned.
  void discard(std::unique_ptr<Connection> connection);

  EventLoop& loop;
  Network& network;
  BufferPool& pool;
  const TransportSettings settings;
  std::string credential;
  std::vector<PortStatus> port_statuses;
  PortLoadMeter send_loads;
  PortLoadMeter receive_loads;
  TenantAccounts tenant_accounts{loop};
  InputReserve input_reserve;
  /// Null without a log.
  std::optional<InputReserve> replication_reserve;
  RecoveryPacer recovery_pacer;
  /// Of the links that this side has opened as a client.
  PeakDelay access_network_delay;
  /// Consecutive links start on consecutive ports.
  uint64_t next_first_path;
  uint64_t resent_frame_count = 0;
  uint64_t evicted_channel_count = 0;
  /// As Transport::take_max_frame_rate.
  double max_frame_rate = 0;
  /// The same, but never cleared.
  double fastest_frame_rate = 0;
  /// Where a data frame's record headers and small items are collected.
  Bytes frame_scratch;

  BatchPolicy batch_policy{loop, settings.max_batch_interval};
  /// How long recent data frames have waited in their sockets.
  Duration read_delay{};
  /// How late recent ticks have been while the loop was saturated.
  Duration tick_delay{};

  /// One per link. Until then it gets no ticks. This array saves a cache miss for each such link and tick.
  std::vector<TimePoint> dormancy_end_times;

  TimePoint next_tick_time = TimePoint::max();
  Timer tick_timer;
  Task serve_task;
  Task garbage_task;
  std::vector<std::unique_ptr<Connection>> discarded_connections;
};

}  // namespace eagerpipe::transport
