#pragma once

#include <optional>
#include <string_view>

#include "ingress/ingress_stream.h"
#include "routing/node_selector.h"

namespace eagerpipe {

inline constexpr std::string_view kLogFullReason = "the ingress log is full";
inline constexpr std::string_view kSinkFullReason = "the sink's log is full";
inline constexpr std::string_view kAbortedReason = "the stream was aborted, and its chunks without a result are lost";

/// The log space that only small streams and one large stream per shard may use, so that this one can finish.
inline uint64_t get_state_reserve_bytes(const ReplicatedLog& log) {
  return log.get_capacity_bytes() / 3;
}

/// Refuses the streams and chunks of one shard that could not finish for lack of log space or stage memory (I14).
class LogAdmission {
 public:
  /// If `limits_backlog` is false, the backlog of one stream may fill the log.
  LogAdmission(const ShardContext& context, const ReplicatedLog& log, const NodeSelector& selector, bool limits_backlog)
      : context_(context), log_(log), selector_(selector), limits_backlog_(limits_backlog) {}

  // These return the reason for a busy reply, or nothing.
  std::string_view check_new_stream(const std::string& tenant, uint64_t tenant_backlog_bytes) const;
  std::string_view check_chunk(IngressStream& stream, const ChunkInfo& chunk);

  /// The space that a chunk of `stream` takes after check_chunk has admitted it.
  SpaceClass get_space_class(const IngressStream& stream) const;
  /// The stream has finished or is small again, so another may use the state reserve.
  void release_reserve(uint64_t stream_id);

 private:
  /// The stream that may use the state reserve, until its checkpoints have returned what it took, another retains more,
  /// or `reserve_end_time_`.
  struct ReserveUser {
    uint64_t stream_id = 0;
    uint64_t retained_bytes = 0;
    /// What it retained when it claimed the reserve.
    uint64_t initial_bytes = 0;
    bool has_started = false;
  };

  /// It outlasts the turns of this shard's streams at the reserve.
  struct Backoff {
    /// What other shards and tenants used of the fullest holder when it began.
    std::optional<int64_t> other_bytes;
    TimePoint end_time;
    /// From then on `other_bytes` only rises, because the shard's own uncommitted checkpoints count in it too.
    bool has_ended_once = false;
  };

  std::string_view check_backlog(const IngressStream& stream) const;
  std::string_view check_route(const IngressStream& stream);
  std::string_view check_retained_bytes(const IngressStream& stream, uint64_t chunk_bytes);
  bool try_claim_reserve(const IngressStream& stream, uint64_t chunk_bytes);
  /// Returns whether the reserve's user may send now.
  bool update_backoff(const IngressStream& stream, const LogUsage& usage);

  const ShardContext& context_;
  const ReplicatedLog& log_;
  const NodeSelector& selector_;
  bool limits_backlog_;
  TimePoint next_resume_time_;
  ReserveUser reserve_user_;
  TimePoint reserve_end_time_;
  Backoff backoff_;
};

}  // namespace eagerpipe
