#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/rate_meter.h"
#include "ingress/ingress_stream.h"
#include "routing/node_selector.h"

namespace eagerpipe {

/// Decides which streams and chunks of one shard get a busy reply (P4). A tap cannot pause its traffic, so the log
/// absorbs failures and bursts; chunks are refused only while a whole stage, or this shard, is overloaded.
class Admission {
 public:
  Admission(const ShardContext& context, const ReplicatedLog& log, const NodeSelector& selector, bool is_enabled)
      : context_(context), log_(log), selector_(selector), is_enabled_(is_enabled) {}

  // These return the reason for a busy reply, or nothing.
  std::string_view check_new_stream(const std::string& tenant) const;
  std::string_view check_chunk(const IngressStream& stream, const ChunkInfo& chunk, bool is_backup_stalled) const;

  void record_refused_stream() { retry_end_time_ = context_.loop.get_time() + kMaxRetryTime; }
  /// A stream that opens now may have been refused, and its tap has kept the traffic since.
  bool has_recently_refused_stream() const { return context_.loop.get_time() < retry_end_time_; }

  /// The stream has no backlog, and no chunk was admitted for seconds. An overload does not refuse its next one (P3).
  bool is_starved(const IngressStream& stream) const;

  void record_reroute() { reroute_time_ = context_.loop.get_time(); }
  void count_delivered_bytes(uint64_t byte_count);

  /// `list_streams` is called only if the load is high.
  void update(const std::function<std::vector<IngressStream*>()>& list_streams);

 private:
  /// Several retry delays of a busy reply.
  static constexpr Duration kMaxRetryTime = 1s;

  /// Zero unless this shard's CPU is the bottleneck. The backlog is then at the taps, where it cannot be measured.
  Duration get_saturation_time() const { return context_.loop.get_time() - unsaturated_time_; }
  void update_byte_rate_limit(bool is_stage_overloaded);
  /// Refuses the streams that do not fit byte_rate_limit_, and returns their number.
  size_t select_refused_streams(std::span<IngressStream* const> streams, bool spares_established);
  double get_load_limit() const;
  bool is_established(const IngressStream& stream) const;

  const ShardContext& context_;
  const ReplicatedLog& log_;
  const NodeSelector& selector_;
  bool is_enabled_;
  double pipeline_load_ = 0;
  /// Bytes per second, refused streams included.
  std::map<std::string, double> tenant_demands_;
  RateMeter<500> delivered_byte_rate_;
  /// Set from the start of an overload until no stream is refused.
  std::optional<double> byte_rate_limit_;
  TimePoint overload_time_;
  TimePoint retry_end_time_;
  std::optional<TimePoint> reroute_time_;
  TimePoint unsaturated_time_ = context_.loop.get_time();
  bool has_saturated_shard_ = false;
};

}  // namespace eagerpipe
