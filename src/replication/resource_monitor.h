#pragma once

#include <array>

#include "replication/log_report.h"
#include "routing/role.h"
#include "storage/segment_log.h"

namespace eagerpipe::replication {

/// Measures the rates of a shard's disk and ports, and whether they delay its log. The controller compares them among
/// the nodes of the role. See journal/slow-holders.md.
class ResourceMonitor {
 public:
  ResourceMonitor(const ShardContext& context, const SegmentLog& segments, Duration interval);

  /// Call it from a periodic timer of `interval` that starts at construction. `link_delay` is Primary::get_link_delay.
  void sample(Duration link_delay);
  void add_to_report(LogReport& report) const;

 private:
  /// Exponential averages of the samples.
  struct Averages {
    double bytes_per_s = 0;
    double backlog_share = 0;
    double transfer_bytes_per_s = 0;

    ResourceLoad get_load() const;
  };

  /// Whether `delay` is long, and not explained by this shard's lack of CPU.
  bool is_significant(Duration delay) const;
  void sample_disk(double elapsed_s);
  void sample_ports(double elapsed_s, Duration link_delay);

  const ShardContext context_;
  const SegmentLog& segments_;
  const Duration interval_;
  const TimePoint start_time_ = context_.loop.get_time();
  TimePoint sample_time_ = start_time_;
  Averages disk_;
  Averages ports_;
  Duration write_duration_{};
  SegmentLog::WriteTotals write_totals_;
  PortStatus port_totals_;
  /// One per sample, newest first. They cover less than the backlog that the controller waits for, so that frames from
  /// before a fault do not count then, but enough that some frames to healthy peers do.
  std::array<double, 12> max_frame_rates_{};
};

}  // namespace eagerpipe::replication
