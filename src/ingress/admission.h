#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/rate_meter.h"
#include "ingress/backlog_trend.h"
#include "ingress/grant_queue.h"
#include "ingress/ingress_stream.h"
#include "ingress/stream_grant.h"
#include "routing/node_selector.h"

namespace eagerpipe {

inline constexpr std::string_view kOverloadReason = "the pipeline is overloaded";

/// Measures whether one shard lacks capacity, and sizes the windows that then limit its StreamGrants (P4).
///
/// A shortage after ingress shows in late results, and activates the ResultWindow of each stream that has a backlog. A
/// shortage of ingress itself shows in the log's queue or the shard's CPU time, and activates the window of the
/// GrantQueue. Both advance as work completes, so neither needs an estimate of the capacity. Both end as soon as the
/// BacklogTrend shows that the backlog drains. See journal/grants.md.
class Admission {
 public:
  using TenantUsages = std::map<std::string, std::shared_ptr<TenantUsage>>;

  /// A request that is granted sooner gets no busy reply.
  static constexpr Duration kMaxSilentWait = 50ms;
  /// A tap cannot pause its traffic, so established traffic may fall this far behind before it is limited.
  static constexpr Duration kMaxEstablishedDelay = 8s;

  Admission(const ShardContext& context, const ReplicatedLog& log, const NodeSelector& selector,
            const TenantUsages& tenants, bool is_enabled);

  /// The stream is older than the current shortage, and its established rate covers a chunk of `byte_count`.
  bool is_established(const IngressStream& stream, uint64_t byte_count) const;
  /// The stream is new while a stage or the sink is late, so its chunks are excess traffic there.
  bool must_yield(const IngressStream& stream) const;
  /// Excess chunks must wait, because they would lengthen a replication queue that live chunks pass too.
  bool is_replication_congested(PartitionId partition) const;
  bool is_tenant_above_share(const TenantUsage& tenant) const;

  bool is_ingress_short() const { return window_bytes_.has_value(); }
  /// No rate is established meanwhile.
  bool is_capacity_short() const { return long_queue_start_time_ || get_overload() != Overload::kNone; }
  Overload get_overload() const;

  GrantQueue& get_queue() { return queue_; }
  void begin_silent_wait(StreamGrant& grant) { silent_waiters_.push_back(grant); }
  /// Counts a busy reply that no Grant will follow, and returns its retry delay.
  Duration draw_retry_delay();

  /// Precedes the admission of `chunk`, and may activate the stream's ResultWindow. `is_queued` says that the tap
  /// has a backlog, or that the previous chunk is not accepted yet.
  void record_chunk(IngressStream& stream, const ChunkInfo& chunk, bool is_queued);
  /// The backlog that one tap has announced has changed.
  void replace_tap_backlog(uint64_t old_bytes, uint64_t new_bytes) { tap_backlog_bytes_ += new_bytes - old_bytes; }
  /// An established stream has a backlog at its tap.
  void record_established_lag() { established_lag_time_ = context_.loop.get_time(); }
  /// The tap of a paced stream that yields to no other has announced a backlog.
  void record_live_backlog() { live_backlog_time_ = context_.loop.get_time(); }
  /// The forward cache is full, so the route of a live stream will have to read its chunk from the log.
  void record_cache_overflow() { cache_overflow_time_ = context_.loop.get_time(); }
  /// `byte_count` more bytes of `stream` have their results.
  void record_results(IngressStream& stream, uint64_t byte_count);
  /// Called by a timer, which is next due in `next_delay`.
  void run_maintenance(Duration next_delay);

 private:
  /// Of the latest event of its kind, if any.
  using EventTime = std::optional<TimePoint>;

  bool is_recent(EventTime time, Duration max_age) const { return time > context_.loop.get_time() - max_age; }
  bool has_lasted(EventTime start_time, Duration duration) const {
    return start_time && !is_recent(start_time, duration);
  }

  bool is_new(const IngressStream& stream) const;
  bool is_downstream_short() const;
  /// The standing delay above which a queue is long.
  Duration compute_delay_threshold() const;
  Duration measure_log_queue_delay();
  void update_ingress_shortage(Duration timer_lateness);
  void resize_window(bool is_queue_long, bool is_above_target);
  void update_downstream_shortage(double backlog_bytes);
  void update_new_streams();

  const ShardContext& context_;
  const ReplicatedLog& log_;
  const NodeSelector& selector_;
  const TenantUsages& tenants_;
  bool is_enabled_;

  uint64_t tap_backlog_bytes_ = 0;
  BacklogTrend backlog_;
  GrantQueue queue_;
  /// The requests that have had no reply, oldest first.
  ArrivalList<StreamGrant, SilentWaitTag> silent_waiters_;
  /// Of the GrantQueue. It is set during a shortage of ingress.
  std::optional<double> window_bytes_;
  RateMeter<500> admitted_rate_;
  /// A slower mean of that rate, and its decaying maximum in the current shortage.
  double mean_rate_ = 0;
  double peak_rate_ = 0;
  RateMeter<500> refusal_rate_;

  /// Since when this shard's CPU or log has had a standing queue, and a long one.
  EventTime queue_start_time_;
  EventTime long_queue_start_time_;
  /// The latest queue, or wait for a turn.
  EventTime ingress_shortage_time_;
  /// The log's delay without a queue, as from a slow disk or a distant backup.
  std::optional<Duration> base_log_delay_;
  /// The latest chunk that queued behind one of its own; that did not, within its established rate; and that was also
  /// not of a new stream.
  EventTime queued_chunk_time_;
  EventTime paced_chunk_time_;
  EventTime established_chunk_time_;
  EventTime established_lag_time_;
  EventTime live_backlog_time_;
  EventTime cache_overflow_time_;
  /// The stream of the latest chunk, and when that last changed. A limit on the only sender would help no other stream.
  uint64_t last_stream_id_ = 0;
  EventTime contention_time_;

  /// The latest chunk of a paced stream whose result was overdue, also from a failure that is not yet detected.
  EventTime overdue_result_time_;
  /// The latest chunk of a stream that recovers from a failure.
  EventTime recovery_time_;
  /// The latest late result of a paced stream, and that stream.
  EventTime late_result_time_;
  uint64_t late_stream_id_ = 0;
  /// The latest sign of a shortage after ingress, and when that began.
  EventTime downstream_shortage_time_;
  EventTime downstream_start_time_;
  /// That shortage is longer or larger than a burst.
  bool limits_excess_ = false;
  /// The backlog of all streams has still grown between its last two samples.
  bool limits_established_ = false;
  EventTime sample_time_;
  double sampled_backlog_bytes_ = 0;
  RateMeter<500> result_rate_;

  /// The streams that opened later are new. It is a wall time, like the creation time that they keep across primaries.
  int64_t established_end_time_s_ = 0;
  /// Since when every stage could carry its demand without its largest node, and the streams that this last covered.
  EventTime headroom_start_time_;
  int64_t headroom_end_time_s_;

  EventTime update_time_;
  /// The sum of the timer's delays since the latest update.
  Duration scheduled_time_{};
};

}  // namespace eagerpipe
