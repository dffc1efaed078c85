#pragma once

#include <optional>
#include <string>

#include "base/rate_meter.h"
#include "ingress/forward_cache.h"
#include "ingress/route_controller.h"
#include "ingress/stream_log.h"

namespace eagerpipe {

class Ingress;
class TapSession;

/// What admission control knows and decides about a stream.
struct StreamAdmission {
  RateMeter<2000> byte_rate;
  RateMeter<30000> established_byte_rate;
  /// When the meters started.
  TimePoint start_time;
  /// When the stream opened, or last exceeded its established rate by far. The latest are refused first.
  TimePoint priority_time;
  /// When the last chunk was admitted.
  TimePoint chunk_time = start_time;
  /// While chunks are refused: the rate before that.
  std::optional<double> refused_byte_rate;
};

/// The streams of one tenant on a shard share this.
struct TenantUsage {
  /// The sums of IngressStream::get_backlog_bytes and of StreamLog::get_retained_bytes.
  uint64_t backlog_bytes = 0;
  uint64_t retained_bytes = 0;
  /// When a sink last had no space for the tenant.
  std::optional<TimePoint> sink_full_time;
};

/// A stream on its ingress primary. It takes chunks from a tap session into its log, and tracks their results.
class IngressStream {
 public:
  IngressStream(Ingress& ingress, PartitionId partition, uint64_t id);
  ~IngressStream();

  Ingress& get_ingress() const { return ingress_; }
  const ShardContext& get_context() const;
  StreamLog& get_log() { return log_; }
  const StreamLog& get_log() const { return log_; }
  ForwardCache& get_cache() { return cache_; }
  RouteController& get_routes() { return routes_; }
  const RouteController& get_routes() const { return routes_; }
  const TenantUsage& get_tenant_usage() const { return *tenant_usage_; }
  void record_full_sink() { tenant_usage_->sink_full_time = get_context().loop.get_time(); }
  void set_tenant_usage(std::shared_ptr<TenantUsage> usage) { tenant_usage_ = std::move(usage); }

  /// Starts a stream that was loaded from the log or from its tombstone.
  void recover();
  void handle_commit(const EntryView& entry);
  void run_maintenance();
  /// Ends the stream with an empty last chunk, and refuses its tap from now on.
  void close();
  /// Ends the stream with an `error` event, and discards its state and the chunks that have no result.
  void abort();

  // For the tap session.

  TapSession* get_tap() const { return tap_; }
  /// Replaces the current session, if any, and abandons its incomplete chunk.
  void set_tap(TapSession* tap);
  /// The stream is aborted, or will be after its intact chunks.
  bool has_lost_data() const { return log_.get_record().is_aborted || log_.has_missing_chunks(); }
  /// Returns false if the log has no space.
  bool begin_chunk(const ChunkHeader& header);
  void append_fragment(const Slice& fragment);
  void abandon_chunk();
  /// The stream yields to live ones until the traffic that its tap has kept is processed.
  void expect_tap_backlog();
  void record_tap_wait(TimePoint start_time) { tap_wait_time_ = std::min(tap_wait_time_, start_time); }

  // For the route and its controller.

  /// The stream takes no chunk until a route has attached: it is being aborted, or a recovery may have left its log
  /// behind the sink's results (I15).
  bool needs_sink_position() const { return is_unverified_ || log_.awaits_truncation(); }
  /// Returns false if the attached route cannot continue, because the stream is aborted.
  bool apply_sink_position(const RouteAttached& attached);
  void set_result_count(uint64_t result_count);
  /// Follows each change of the log or of the result count.
  void update_tenant_usage();
  void begin_recovery() { is_recovering_ = true; }
  ChunkBegin make_chunk_begin(const StoredChunk& chunk);
  TrafficClass get_traffic_class() const;
  /// The route must not begin chunk `sequence` yet.
  bool is_held(uint64_t sequence) const;

  /// The results that the sink is known to have committed.
  uint64_t get_result_count() const { return result_count_; }
  /// A chunk has begun and has no result.
  bool has_pending_chunk() const { return log_.find_chunk(result_count_) != nullptr; }
  /// The appended bytes without a result.
  uint64_t get_backlog_bytes() const;
  bool is_recovering() const { return is_recovering_; }
  /// The stream still yields, although its tap should have caught up.
  bool is_catch_up_overdue(TimePoint now) const { return tap_catch_up_time_ && now >= *tap_catch_up_time_; }
  /// How long an accepted chunk has waited without any new result.
  Duration get_stall_time() const;
  /// Recovery slots go to the stream for which this is earliest.
  TimePoint get_stall_start_time() const;

  StreamAdmission admission;

 private:
  /// `chunk` is about to be forwarded.
  bool has_caught_up(const StoredChunk& chunk) const;
  void append_last_chunk();

  Ingress& ingress_;
  StreamLog log_;
  ForwardCache cache_;
  TapSession* tap_ = nullptr;
  TimePoint tap_change_time_;
  bool is_closing_ = false;
  bool is_unverified_ = false;
  bool is_recovering_ = false;

  uint64_t result_count_ = 0;
  TimePoint result_time_;
  /// When a chunk first waited outside the log since the last result. It is zero for a stream from another primary,
  /// whose tap has waited for an unknown time.
  TimePoint tap_wait_time_ = TimePoint::max();
  /// Set while the stream yields because of its tap's backlog, which lasts at least until then.
  std::optional<TimePoint> tap_catch_up_time_;
  std::shared_ptr<TenantUsage> tenant_usage_;
  /// This stream's parts of the sums in tenant_usage_.
  uint64_t charged_backlog_bytes_ = 0;
  uint64_t charged_retained_bytes_ = 0;

  RouteController routes_;
};

}  // namespace eagerpipe
