#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "base/rate_meter.h"
#include "ingress/admission_limiter.h"
#include "ingress/ingress_stream.h"
#include "routing/node_selector.h"

namespace eagerpipe {

/// Decides which streams and chunks of one shard get a busy reply because of load (P4). It reads the queue signals of
/// the stages, the log and this shard, and gives each request its priority for the AdmissionLimiter. A tap cannot pause
/// its traffic, so the log absorbs failures and bursts.
class Admission {
 public:
  using TenantUsages = std::map<std::string, std::shared_ptr<TenantUsage>>;

  Admission(const ShardContext& context, const ReplicatedLog& log, const NodeSelector& selector,
            const TenantUsages& tenants, bool is_enabled)
      : context_(context), log_(log), selector_(selector), tenants_(tenants), is_enabled_(is_enabled) {}

  // These return the reason for a busy reply, or nothing.
  std::string_view check_new_stream(const std::string& tenant, Duration wait_time);
  std::string_view check_chunk(IngressStream& stream, const ChunkInfo& chunk, bool is_backup_stalled);
  /// Counts a busy reply of any cause, and returns its retry delay. `byte_rate` is the stream's, or 0 for a new one.
  Duration draw_retry_delay(double byte_rate);

  /// In an overload, the chunk belongs to a new stream or exceeds its stream's established rate.
  bool is_surplus(const IngressStream& stream, const ChunkInfo& chunk) const;
  /// The stream is new while a stage or the sink lacks capacity, so its chunks are excess traffic there.
  bool must_yield(const IngressStream& stream) const;
  /// Excess chunks must wait, because they would lengthen a replication queue that live chunks pass too.
  bool is_replication_congested(PartitionId partition) const;

  bool is_capacity_short() const { return has_shortage_ || limiter_.is_limiting(); }
  Overload get_overload() const;
  bool is_tenant_above_share(const TenantUsage& tenant) const {
    return tenants_.size() > 1 && !is_tenant_below_share(tenant);
  }
  /// The stream has no backlog, and no chunk was admitted in its current refusal period. An overload does not refuse
  /// `chunk`.
  bool is_starved(const IngressStream& stream, const ChunkInfo& chunk) const;

  void count_admitted_bytes(TenantUsage& tenant, uint64_t byte_count);
  void count_delivered_bytes(uint64_t byte_count);

  /// Called by a timer, which is next due in `next_delay`.
  void run_maintenance(const IngressStreams& streams, Duration next_delay);

 private:
  void update(const IngressStreams& streams);
  /// A thread that waits for a processor looks idle, but its timers are late.
  bool is_update_late() const { return kLoadControl.interval + timer_lateness_ > kLoadControl.max_backlog_time; }
  /// CPU time has been short for a while, and not only for bulk transfers.
  bool lacks_cpu() const;
  /// An overload refuses such streams first, unless no stream is older.
  bool is_new(const IngressStream& stream) const;
  bool is_tenant_below_share(const TenantUsage& tenant) const;
  /// How long an overload may refuse `chunk` (P3): the time that its stream's part of the guaranteed share takes.
  Duration compute_refusal_time(const ChunkInfo& chunk) const;
  /// The standing delay above which a queue is a shortage.
  Duration compute_delay_threshold() const;
  Duration measure_log_queue_delay();
  /// Covers this shard's CPU, ports and disk, and the majority of its backups.
  std::optional<AdmissionLimiter::Shortage> measure_ingress_shortage(Duration queue_delay);
  /// Returns the backlog that a lack of capacity after ingress explains, as a multiple of its threshold.
  double measure_backlog_ratio(const IngressStreams& streams, bool is_stage_short) const;
  void update_new_streams(bool is_overloaded);
  void update_backlog_trend();
  void update_fair_share();

  const ShardContext& context_;
  const ReplicatedLog& log_;
  const NodeSelector& selector_;
  const TenantUsages& tenants_;
  bool is_enabled_;

  AdmissionLimiter limiter_;
  bool has_shortage_ = false;
  /// Of the latest shortage.
  Overload shortage_cause_ = Overload::kNone;
  /// The streams from this time on are new. It is a wall time, like the creation time that they keep across primaries.
  int64_t min_new_creation_time_s_ = 0;
  /// Since when every stage could carry its demand without its largest node, and the latest wall time of that.
  std::optional<TimePoint> headroom_start_time_;
  int64_t headroom_end_time_s_ = 0;
  /// Of the streams that have sent a chunk to this shard.
  int64_t min_creation_time_s_ = INT64_MAX;
  RateMeter<500> admitted_rate_;
  RateMeter<500> delivered_rate_;
  RateMeter<500> refusal_rate_;
  size_t stream_count_ = 0;
  /// A tenant that sends fewer bytes per second is refused after the others.
  double fair_share_ = 0;

  /// The log's delay without a queue, as from a slow disk or a distant backup.
  std::optional<Duration> base_log_delay_;
  /// When the entry began that caused the log's delay at the latest update.
  TimePoint oldest_entry_time_;
  /// When a stream within its established rate last sent a chunk that did not queue behind one of its own.
  std::optional<TimePoint> paced_chunk_time_;
  /// When any stream last sent one that did.
  std::optional<TimePoint> queued_chunk_time_;
  std::optional<TimePoint> cpu_shortage_start_;
  std::optional<TimePoint> update_time_;
  /// The sum of the timer's delays since the latest update, and by how much the one before exceeded that sum.
  Duration scheduled_time_{};
  Duration timer_lateness_{};
  /// The backlog of all streams, a faster and a slower moving average of it, and when these last showed no growth.
  double backlog_bytes_ = 0;
  double mean_backlog_bytes_ = 0;
  double slow_backlog_bytes_ = 0;
  TimePoint drain_time_;
  /// Since when the backlog has been above its target.
  std::optional<TimePoint> backlog_start_time_;
  /// Since when chunks have queued both in the log and at their taps.
  std::optional<TimePoint> log_queue_start_time_;
  /// The stream of the latest chunk, and when that last changed.
  uint64_t last_stream_id_ = 0;
  std::optional<TimePoint> contention_time_;
};

}  // namespace eagerpipe
