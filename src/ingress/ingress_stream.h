#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/rate_meter.h"
#include "ingress/forward_cache.h"
#include "ingress/ingress_route.h"
#include "ingress/poison_detector.h"
#include "ingress/quarantine_writer.h"
#include "ingress/recovery_slots.h"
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

/// A stream on its ingress primary. It takes chunks from a tap session, and keeps a route open for them: after any
/// failure, or for a move, it starts a new stream epoch from the latest checkpoint.
class IngressStream {
 public:
  IngressStream(Ingress& ingress, PartitionId partition, uint64_t id);
  ~IngressStream();

  Ingress& get_ingress() const { return ingress_; }
  const ShardContext& get_context() const;
  StreamLog& get_log() { return log_; }
  const StreamLog& get_log() const { return log_; }
  ForwardCache& get_cache() { return cache_; }

  /// Starts a stream that was loaded from the log.
  void recover();
  void handle_commit(const EntryView& entry);
  void run_maintenance();
  /// Ends the stream with an empty last chunk, and refuses its tap from now on.
  void close();

  // For the tap session.

  TapSession* get_tap() const { return tap_; }
  /// Replaces the current session, if any, and abandons its incomplete chunk.
  void set_tap(TapSession* tap);
  /// Returns false if the log has no space.
  bool begin_chunk(const ChunkHeader& header);
  void append_fragment(const Slice& fragment);
  void abandon_chunk();
  /// The stream yields to live ones until the traffic that its tap has kept is processed.
  void expect_tap_backlog();
  void record_tap_wait(TimePoint start_time) { tap_wait_time_ = std::min(tap_wait_time_, start_time); }

  // For the route. handle_reset, handle_move_request, move_route and finish_if_complete may destroy it.

  /// Drops `feedback` unless it belongs to the current route.
  void attach_route(const RouteAttached& attached, std::unique_ptr<ChannelReceiver> feedback);
  void handle_progress(const RouteProgress& progress);
  void handle_reset(const RouteReset& reset);
  /// Resets the route shortly, unless a report does so first.
  void await_reset();
  void handle_move_request(ShardId shard);
  void move_route();
  void finish_if_complete();
  ChunkBegin make_chunk_begin(const StoredChunk& chunk);
  TrafficClass get_traffic_class() const;
  /// The route must not begin chunk `sequence` yet.
  bool is_held(uint64_t sequence) const;
  bool has_old_pipeline() const;

  /// The results that the sink is known to have committed.
  uint64_t get_result_count() const { return result_count_; }
  /// The appended bytes without a result.
  uint64_t get_backlog_bytes() const;
  bool is_recovering() const { return is_recovering_; }
  /// The stream still yields, although its tap should have caught up.
  bool is_catch_up_overdue(TimePoint now) const { return tap_catch_up_time_ && now >= *tap_catch_up_time_; }
  /// How long an accepted chunk has waited without any new result.
  Duration get_stall_time() const;
  /// Why the route last failed or waits; empty once it delivers.
  const std::string& get_problem() const { return problem_; }
  /// The stages' shards and then the sink's, of the last route that opened.
  const std::vector<ShardId>& get_hops() const { return hops_; }
  bool has_first_hop(ShardId shard) const { return route_ != nullptr && route_->get_first_hop() == shard; }

  StreamAdmission admission;

 private:
  size_t get_stage_count() const;
  void request_route();
  void open_route();
  void wait_for_route(std::string problem);
  /// Orders the recovery.
  TimePoint get_stall_start_time() const;
  /// `chunk` is about to be forwarded.
  bool has_caught_up(const StoredChunk& chunk) const;
  void add_suspect(ShardId shard);
  /// The sequence after the last chunk that can have reached `reset.suspect` while it ran. The sandbox is slow, and
  /// most chunks in flight at a silent failure are later ones.
  uint64_t find_suspect_end(const RouteReset& reset) const;
  /// Returns false if the stream has left a slow hop of the same stage since its last result. Its own chunk may then be
  /// what makes each hop slow, and must not be restarted forever.
  bool record_slow_hop(ShardId hop);
  /// Marks the chunks that may have made a stage fail. Returns true if `reset` proves that one did.
  bool isolate_suspect_chunks(const RouteReset& reset);
  void quarantine_chunk(const RouteReset& reset);
  void append_last_chunk();

  Ingress& ingress_;
  StreamLog log_;
  ForwardCache cache_;
  TapSession* tap_ = nullptr;
  TimePoint tap_change_time_;
  bool is_closing_ = false;

  uint64_t result_count_ = 0;
  TimePoint result_time_;
  /// When a chunk first waited outside the log since the last result. It is zero for a stream from another primary,
  /// whose tap has waited for an unknown time.
  TimePoint tap_wait_time_ = TimePoint::max();
  std::unique_ptr<IngressRoute> route_;
  std::vector<ShardId> hops_;
  std::vector<ShardId> suspects_;
  /// The nodes that the stream has left as slow since its last result.
  std::vector<NodeId> slow_nodes_;
  /// The hop that a planned move leaves.
  ShardId overloaded_hop_;
  std::string problem_;
  uint32_t failure_count_ = 0;
  bool is_recovering_ = false;
  /// Set while the stream yields because of its tap's backlog, which lasts at least until then.
  std::optional<TimePoint> tap_catch_up_time_;
  bool is_route_lazy_ = false;

  PoisonDetector poison_detector_;
  std::unique_ptr<QuarantineWriter> quarantine_writer_;

  /// Opens a route; if there is one, resets it.
  Timer route_timer_;
  RecoverySlots::Claim recovery_slot_;
};

}  // namespace eagerpipe
