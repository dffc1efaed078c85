#include "transport/transport_context.h"

#include <algorithm>

#include <fmt/format.h>

#include "base/error.h"

namespace eagerpipe::transport {
namespace {

constexpr Duration kMinLinkTimeout = 5 * kTickInterval;
/// Live data counts as delayed if, beyond the round trip, it takes as long as its shard needs to send
/// kUsualQueueBytes, within these bounds. Random arrivals cause shorter delays.
constexpr Duration kMinLiveDelayLimit = 10ms;
constexpr Duration kMaxLiveDelayLimit = 100ms;
constexpr double kUsualQueueBytes = 2U << 20;
constexpr int kLimitedTickCount = 3;
/// The longest that a loop which is not short of CPU time sleeps between polls.
constexpr Duration kNormalReadDelay = 1500us;
/// A busy loop batches its work, which delays a tick by up to this time.
constexpr Duration kNormalTickDelay = 15ms;
constexpr double kMaxLagFactor = 4;
/// Recovery may send this much per tick even if live traffic sends nothing.
constexpr int64_t kMinRecoveryBytesPerTick = 256U << 10;
constexpr int64_t kMaxAllowanceBytes = 4U << 20;

}  // namespace

void PortLoadMeter::update(const std::vector<PortStatus>& ports, uint64_t PortStatus::*total_bytes) {
  constexpr double kRetention = 0.8;
  // Ports with less than this are all idle, however unequal.
  constexpr double kNoiseBytes = 64U << 10;
  double sum_bytes = 0;
  for (size_t i = 0; i < ports.size(); ++i) {
    const uint64_t new_bytes = ports[i].*total_bytes - std::exchange(previous_bytes_[i], ports[i].*total_bytes);
    recent_bytes_[i] = recent_bytes_[i] * kRetention + static_cast<double>(new_bytes);
    sum_bytes += recent_bytes_[i];
  }
  const double mean_bytes = sum_bytes / static_cast<double>(ports.size());
  for (size_t i = 0; i < ports.size(); ++i) {
    const double ratio = (recent_bytes_[i] + kNoiseBytes) / (mean_bytes + kNoiseBytes);
    loads_[i] = static_cast<uint8_t>(std::min(255.0, ratio * kMeanPortLoad));
  }
}

void RecoveryPacer::record_sent(TrafficClass traffic_class, size_t bytes) {
  tick_bytes_ += bytes;
  if (limited_tick_count_ == 0) {
    return;
  }
  if (traffic_class == TrafficClass::kExcess) {
    allowance_bytes_ -= static_cast<int64_t>(bytes);
  } else {
    const uint64_t earned_bytes = bytes * settings_.recovery_max_percent / (100 - settings_.recovery_max_percent);
    allowance_bytes_ = std::min(kMaxAllowanceBytes, allowance_bytes_ + static_cast<int64_t>(earned_bytes));
  }
}

void RecoveryPacer::record_live_delay(Duration delay) {
  if (delay > std::max(kMinLiveDelayLimit, usual_queue_delay_)) {
    limited_tick_count_ = kLimitedTickCount;
  }
}

void RecoveryPacer::tick() {
  const double byte_rate = static_cast<double>(std::exchange(tick_bytes_, 0) + 1) / to_seconds(kTickInterval);
  usual_queue_delay_ = std::min(from_seconds(kUsualQueueBytes / byte_rate), kMaxLiveDelayLimit);
  limited_tick_count_ = std::max(0, limited_tick_count_ - 1);
  allowance_bytes_ = std::max(allowance_bytes_, kMinRecoveryBytesPerTick);
}

TransportContext::TransportContext(EventLoop& loop, Network& network, BufferPool& pool, TransportSettings settings,
                                   std::string credential, Callbacks callbacks)
    : loop(loop),
      network(network),
      pool(pool),
      settings(settings),
      credential(std::move(credential)),
      port_statuses(network.get_port_count()),
      input_reserve(pool, Reserve::kInput, this->settings),
      recovery_pacer(this->settings),
      next_first_path(loop.generate_random()),
      tick_timer(loop, std::move(callbacks.tick)),
      serve_task(loop, std::move(callbacks.serve_waiting_links)),
      garbage_task(loop, std::move(callbacks.collect_garbage), Task::Phase::kFlush) {
  if (pool.get_share_bytes(Reserve::kReplicationInput) > 0) {
    replication_reserve.emplace(pool, Reserve::kReplicationInput, this->settings);
  }
  if (settings.link_timeout < kMinLinkTimeout) {
    throw Error(ExitCode::kBadConfiguration, fmt::format("transport.link_timeout_ms is {}; the minimum is {}",
                                                         settings.link_timeout / 1ms, kMinLinkTimeout / 1ms));
  }
  if (port_statuses.size() > kMaxPortCount) {
    throw Error(ExitCode::kBadConfiguration,
                fmt::format("a node has {} ports; the limit is {}", port_statuses.size(), kMaxPortCount));
  }
}

TransportContext::~TransportContext() {
  pool.notify_on_release(Reserve::kInput, nullptr);
  pool.notify_on_release(Reserve::kReplicationInput, nullptr);
  pool.notify_on_release(Reserve::kOutput, nullptr);
}

void TransportContext::request_tick(Duration interval) {
  const TimePoint now = loop.get_time();
  if (next_tick_time > now + interval) {
    next_tick_time = now + interval - (now.time_since_epoch() + settings.tick_offset) % interval;
    tick_timer.start_at(next_tick_time);
  }
}

double TransportContext::get_lag_factor() const {
  return std::clamp(to_seconds(read_delay) / to_seconds(kNormalReadDelay), 1.0, kMaxLagFactor);
}

double TransportContext::get_min_window_factor() const {
  return std::clamp(to_seconds(tick_delay) / to_seconds(kNormalTickDelay), 1.0, kMaxLagFactor);
}

void TransportContext::wait_for_release(Reserve reserve) {
  pool.notify_on_release(reserve, [this] { serve_task.schedule(); });
}

void TransportContext::discard(std::unique_ptr<Connection> connection) {
  connection->close();
  discarded_connections.push_back(std::move(connection));
  garbage_task.schedule();
}

}  // namespace eagerpipe::transport
