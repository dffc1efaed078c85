#pragma once

#include <span>

#include "protocol/load_messages.h"

namespace eagerpipe {

/// Estimates the compute and port capacity of a stage shard. An estimate holds while the shard has too little load to
/// measure it, so a slow shard that was relieved still looks slow.
class CapacityEstimator {
 public:
  /// What happened in one interval.
  struct Sample {
    uint64_t input_bytes = 0;
    /// What the ports have carried in their busier direction, filler included. Larger output counts as its input.
    uint64_t port_bytes = 0;
    /// For how long some live route has been ready without interruption.
    Duration saturation_time{};
    /// The time for which a route was ready to run.
    Duration backlogged_time{};
    /// The input of the ready live routes, if some were ready throughout the interval; otherwise 0.
    uint64_t standing_bytes = 0;
    std::span<const OverloadNotice> notices;
    size_t producer_count = 1;
  };

  /// Sets the run queue's signal, the port capacity, the input delay and the filler speed in `report`.
  void end_interval(TimePoint now, Sample sample, LoadReport& report);

  /// An idle shard with no sign of being slow runs no filler.
  bool needs_filler() const { return compute_capacity_ > 0 || filler_speed_ < 1 - kLoadControl.share_tolerance; }
  /// Filler work with the `nominal` duration took `measured`. Called at most once per interval.
  void record_filler(Duration nominal, Duration measured);

 private:
  void update_compute_capacity(TimePoint now, const QueueSignal& signal);
  void update_port_capacity(TimePoint now, const Sample& sample);

  QueueMeter run_queue_;
  bool was_interval_slow_ = false;
  float compute_capacity_ = 0;
  TimePoint compute_expiry_time_;
  double filler_speed_ = 1;
  /// The lowest filler speed since compute_capacity_ was measured.
  double min_filler_speed_ = 1;

  QueueMeter ports_;
  TimePoint interval_start_;
  /// Until then, the notices describe a pause of this process instead of its ports.
  TimePoint pause_end_time_;
  /// A slowly decaying maximum of the received rate.
  double peak_rate_ = 0;
  /// The length and the received bytes of the present congestion.
  Duration congested_time_{};
  uint64_t congested_bytes_ = 0;
  /// Its highest mean rate so far. The producers' delays are averages, which stay high after the queue has drained.
  double congested_rate_ = 0;
  /// It grows in intervals with congestion, and decays in the others.
  Duration congestion_evidence_{};
  double input_delay_s_ = 0;
  float port_capacity_ = 0;
  TimePoint port_expiry_time_;
};

}  // namespace eagerpipe
