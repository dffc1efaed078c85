#include "replication/resource_monitor.h"

#include <algorithm>
#include <utility>

namespace eagerpipe::replication {
namespace {

constexpr double kSampleWeight = 0.25;
constexpr Duration kMinSignificantDelay = 15ms;
/// Without CPU, a write or an acknowledgment takes a few iterations of the event loop, and a timer is late by up to
/// one.
constexpr int kMinDelayPerTimerLag = 16;
/// A round trip excludes estimated thread delays, so a few frames seem far faster than any port.
constexpr size_t kOutlierCount = 2;

void add_sample(double& average, double sample) {
  average += kSampleWeight * (sample - average);
}

}  // namespace

ResourceMonitor::ResourceMonitor(const ShardContext& context, const SegmentLog& segments, Duration interval)
    : context_(context), segments_(segments), interval_(interval) {}

void ResourceMonitor::sample(Duration link_delay) {
  const TimePoint now = context_.loop.get_time();
  const double elapsed_s = to_seconds(std::max<Duration>(now - std::exchange(sample_time_, now), 1ms));
  sample_disk(elapsed_s);
  sample_ports(elapsed_s, link_delay);
}

void ResourceMonitor::sample_disk(double elapsed_s) {
  const SegmentLog::WriteTotals& totals = segments_.get_write_totals();
  const SegmentLog::WriteTotals previous = std::exchange(write_totals_, totals);
  const auto byte_count = static_cast<double>(totals.byte_count - previous.byte_count);
  if (const Duration duration = totals.duration - previous.duration; duration > 0s) {
    write_duration_ = duration / static_cast<int64_t>(totals.write_count - previous.write_count);
    add_sample(disk_.transfer_bytes_per_s, byte_count / to_seconds(duration));
  }
  add_sample(disk_.bytes_per_s, byte_count / elapsed_s);
  add_sample(disk_.backlog_share, !segments_.has_buffer_space() && is_significant(write_duration_) ? 1 : 0);
}

void ResourceMonitor::sample_ports(double elapsed_s, Duration link_delay) {
  const std::vector<PortStatus> ports = context_.transport.get_port_statuses();
  const PortStatus previous = std::exchange(port_totals_, {});
  for (const PortStatus& port : ports) {
    port_totals_.sent_bytes += port.sent_bytes;
    port_totals_.received_bytes += port.received_bytes;
  }
  const auto byte_count = static_cast<double>(
      std::max(port_totals_.sent_bytes - previous.sent_bytes, port_totals_.received_bytes - previous.received_bytes));
  add_sample(ports_.bytes_per_s, byte_count / static_cast<double>(ports.size()) / elapsed_s);
  std::shift_right(max_frame_rates_.begin(), max_frame_rates_.end(), 1);
  max_frame_rates_.front() = context_.transport.take_max_frame_rate();
  auto frame_rates = max_frame_rates_;
  std::ranges::sort(frame_rates, std::greater{});
  ports_.transfer_bytes_per_s = frame_rates[kOutlierCount];
  add_sample(ports_.backlog_share, is_significant(link_delay) ? 1 : 0);
}

bool ResourceMonitor::is_significant(Duration delay) const {
  const Duration timer_lag = (sample_time_ - start_time_) % interval_;
  return delay >= std::max(kMinSignificantDelay, kMinDelayPerTimerLag * timer_lag);
}

ResourceLoad ResourceMonitor::Averages::get_load() const {
  return {static_cast<uint64_t>(bytes_per_s), static_cast<uint64_t>(transfer_bytes_per_s), backlog_share > 0.5};
}

void ResourceMonitor::add_to_report(LogReport& report) const {
  report.disk_load = disk_.get_load();
  report.port_load = ports_.get_load();
}

}  // namespace eagerpipe::replication
