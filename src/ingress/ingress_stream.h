#pragma once

#include <optional>
#include <string>

#include <absl/container/flat_hash_map.h>

#include "base/prefetch.h"
#include "base/rate_meter.h"
#include "ingress/demand_estimator.h"
#include "ingress/forward_cache.h"
#include "ingress/lane_merge.h"
#include "ingress/result_window.h"
#include "ingress/route_controller.h"
#include "ingress/stream_checksum_verifier.h"
#include "ingress/stream_log.h"
#include "ingress/stream_rate.h"
#include "ingress/tap_health.h"

namespace eagerpipe {

class Ingress;
class TapSession;
struct TenantState;

/// The streams of one tenant on a shard share this.
struct TenantUsage {
  /// It outlives this object.
  TenantState* state = nullptr;
  /// The sums of IngressStream::get_backlog_bytes and of StreamLog::get_retained_bytes.
  uint64_t backlog_bytes = 0;
  uint64_t retained_bytes = 0;
  /// Its stage state when the log last had space for one of its chunks. A full log lets it continue at that level.
  uint64_t reserved_state_bytes = 0;
  /// The backlogs that its taps have announced for the streams in the GrantQueue.
  uint64_t requested_bytes = 0;
  /// The admitted bytes per second.
  RateMeter<2000> byte_rate;
  RateMeter<10000> quarantine_rate;
  /// The streams whose sink has no space for the tenant.
  size_t sink_full_stream_count = 0;

  /// Of the streams that the log refuses, the one whose last chunk was admitted earliest.
  struct OldestWaiter {
    uint64_t stream_id = 0;
    TimePoint arrival_time;
    /// Its tap retries before this time, unless it has stopped.
    TimePoint end_time;
  } oldest_waiter;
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
  TenantUsage& get_tenant_usage() { return *tenant_usage_; }
  void set_tenant_usage(std::shared_ptr<TenantUsage> usage);

  /// Null unless the stream is the merge of lanes.
  LaneMerge* get_merge() const { return merge_.get(); }
  void start_merge() { merge_ = log_.get_record().lanes.is_merged() ? std::make_unique<LaneMerge>(*this) : nullptr; }

  /// Starts a stream that was loaded from the log or from its tombstone.
  void recover();
  /// These load the state that each event of a chunk needs; see base/prefetch.h.
  void prefetch_for_chunk(size_t depth) const;
  void prefetch_for_commit(size_t depth) const;
  void prefetch_for_progress(size_t depth) const;
  void prefetch_for_maintenance() const;
  /// Loads what is_quiet needs.
  void prefetch_activity() const {
    prefetch_object(&is_closing_);
    prefetch_bytes(&tap_, 1);
    prefetch_object(&charged_backlog_bytes_);
    routes_.prefetch_state();
  }
  /// It waits only for its tap's next chunk, so run_maintenance has at most a checkpoint to request.
  bool is_quiet() const {
    return tap_ != nullptr && charged_backlog_bytes_ == 0 && !is_closing_ &&
           (routes_.get_state() == RouteState::kStreaming || routes_.get_state() == RouteState::kIdle);
  }
  void handle_commit(const EntryView& entry);
  /// Adds an accepted chunk's drop count to the stream's TapRecord, unless that has it.
  void record_dropped_packets(const ChunkInfo& chunk);
  void run_maintenance();
  /// Ends the stream with an empty last chunk, and refuses its tap from now on.
  void close();
  /// Ends the stream with an `error` event, and discards its state and the chunks that have no result.
  void abort();

  // For the tap session.

  TapSession* get_tap() const { return tap_; }
  /// Null until a tap has opened the stream on this primary.
  const TapHealth* find_tap_health() const { return tap_health_.get(); }
  TapHealth& get_tap_health() { return *tap_health_; }
  /// The time since the last chunk with bytes arrived. A new primary may underestimate it by TapHealth::kSilenceTimeS.
  int64_t get_silence_s() const;
  /// Replaces the current session, if any, and abandons its incomplete chunk.
  void set_tap(TapSession* tap);
  /// Why a tap with `requested` cannot open the stream; empty if it can.
  std::string_view check_lane_request(const LaneInfo& requested) const;
  /// Appends a record that may have another tap. That starts a lane epoch of a merged stream, and a lane follows that
  /// of `requested`. Returns false if the log cannot take the entry now, or if the lane has lost data.
  bool append_tap_record(StreamRecord record, const LaneInfo& requested = {});
  /// Whether the tap `tap_id` must wait, because another is connected or is about to reconnect.
  bool check_in_use(uint64_t tap_id);
  /// The stream is aborted, or will be after its intact chunks.
  bool has_lost_data() const { return log_.get_record().is_aborted || log_.has_missing_chunks(); }
  /// It has lost data, and its accepted position is not final.
  bool is_abort_pending() const {
    return has_lost_data() && (needs_sink_position() || !log_.get_accepted_position().is_closed);
  }
  StreamChecksumVerifier& get_verifier() { return verifier_; }
  /// `payload` is all of the chunk's bytes, or empty if they follow. Returns false if the log has no space.
  bool begin_chunk(const ChunkHeader& header, const Slice& payload = {});
  void append_fragment(const Slice& fragment);
  void abandon_chunk();
  /// The tap sends a backlog that a failure has caused, so the next chunks are excess traffic.
  void set_tap_catching_up(bool is_catching_up) { is_tap_catching_up_ = is_catching_up; }
  /// The chunk of the next result is not in the log yet, although it arrived LoadControl::max_replay_time ago.
  bool is_next_result_overdue_at_log() const;
  void record_tap_wait(TimePoint start_time) { tap_wait_time_ = std::min(tap_wait_time_, start_time); }

  // For the route and its controller.

  /// The stream takes no chunk until a route has attached: it is being aborted, or a recovery may have left its log
  /// behind the sink's results (I15).
  bool needs_sink_position() const { return is_unverified_ || log_.awaits_truncation(); }
  /// Returns false if the attached route cannot continue, because the stream is aborted.
  bool apply_sink_position(const RouteAttached& attached);
  void set_result_count(uint64_t result_count);
  /// May destroy the route.
  void handle_lane_end(const LaneEnd& end);
  /// Follows each change of the log or of the result count.
  void update_tenant_usage();
  /// Whether the stream's sink has no space for its tenant.
  void set_sink_full(bool is_full);
  void begin_recovery() { is_recovering_ = true; }
  RestoreBegin make_restore_begin();
  ChunkBegin make_chunk_begin(const StoredChunk& chunk);
  /// The route must not begin chunk `sequence` yet.
  bool is_held(uint64_t sequence) const;

  /// The results that the sink is known to have committed.
  uint64_t get_result_count() const { return result_count_; }
  /// The end of their chunks.
  StreamPosition get_result_position() const;
  /// A chunk has begun and has no result.
  bool has_pending_chunk() const { return log_.find_chunk(result_count_) != nullptr; }
  /// The appended bytes without a result.
  uint64_t get_backlog_bytes() const;
  /// The age of the oldest accepted chunk without a result, or 0.
  Duration get_backlog_age() const;
  bool is_backlogged() const { return get_backlog_age() > kLoadControl.max_backlog_time; }
  /// The retained bytes of the stream's latest SpaceClaim.
  uint64_t get_claimed_bytes() const { return claimed_bytes_; }
  void set_claimed_bytes(uint64_t byte_count) { claimed_bytes_ = byte_count; }
  bool is_recovering() const { return is_recovering_; }
  const StreamRate& get_rate() const { return rate_; }
  StreamRate& get_rate() { return rate_; }
  ResultWindow& get_result_window() { return result_window_; }
  double get_byte_rate() const { return rate_.get_recent_rate(get_context().loop.get_time()); }
  /// The size of the checkpoint and of the later chunks that have a result.
  uint64_t get_replay_bytes() const;
  /// The bytes per second for which stages plan, or 0 if they are not known yet.
  double get_demand() const { return demand_.get_rate(get_context().loop.get_time()); }
  /// `byte_rate`, or more if `byte_count` bytes before the next result would otherwise stall the stream (P3).
  uint32_t compute_weight(double byte_rate, uint64_t byte_count) const;
  /// How long an accepted chunk has waited without any new result.
  Duration get_stall_time() const;
  /// The same, or the time without a result if the stream accepts no chunk because its routes fail.
  Duration get_reported_stall_time() const;
  /// Recovery slots go to the stream for which this is earliest.
  TimePoint get_stall_start_time() const;

 private:
  /// The `byte_count` of compute_weight for the input of a replay, up to the stream's next result.
  uint64_t compute_urgent_bytes(uint64_t chunk_bytes) const;
  bool has_caught_up() const;
  /// Closes the stream once it has had no tap for ingress.abandon_timeout_s.
  void check_abandonment();
  /// Logs the start and the end of a silence.
  void record_silence();
  void append_last_chunk();
  /// Whether the stream counts for its tenant's quota of open streams.
  void set_slot_held(bool is_held);
  void forward_bytes(uint64_t offset, const Slice& bytes);

  Ingress& ingress_;
  StreamLog log_;
  ForwardCache cache_;
  StreamChecksumVerifier verifier_;
  TapSession* tap_ = nullptr;
  /// Until then, the stream is in use without a session.
  TimePoint reservation_end_time_;
  /// Runs while the stream is open and has no tap.
  std::optional<DurableClock> disconnected_clock_;
  bool is_closing_ = false;
  bool is_unverified_ = false;
  bool is_recovering_ = false;
  bool is_tap_catching_up_ = false;
  bool is_sink_full_ = false;
  bool is_slot_held_ = false;

  uint64_t result_count_ = 0;
  TimePoint result_time_;
  /// Of the last chunk with bytes, or of this object's creation if none has arrived here.
  TimePoint packet_time_;
  bool has_new_packet_ = false;
  /// When a chunk first waited outside the log since the last result. It is zero for a stream from another primary,
  /// whose tap has waited for an unknown time.
  TimePoint tap_wait_time_ = TimePoint::max();
  StreamRate rate_;
  ResultWindow result_window_;
  DemandEstimator demand_;
  std::shared_ptr<TenantUsage> tenant_usage_;
  /// This stream's parts of the sums in tenant_usage_.
  uint64_t charged_backlog_bytes_ = 0;
  uint64_t charged_retained_bytes_ = 0;
  uint64_t claimed_bytes_ = 0;

  RouteController routes_;
  std::unique_ptr<LaneMerge> merge_;
  std::unique_ptr<TapHealth> tap_health_;
};

/// By stream identifier.
using IngressStreams = absl::flat_hash_map<uint64_t, IngressStream*>;

}  // namespace eagerpipe
