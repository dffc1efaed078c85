#pragma once

#include <string_view>

#include "ingress/admission.h"
#include "ingress/blocked_space.h"
#include "routing/node_selector.h"

namespace eagerpipe {

inline constexpr std::string_view kLogFullReason = "the ingress log is full";
inline constexpr std::string_view kAbortedReason = "the stream was aborted, and its chunks without a result are lost";

/// The log space that only small streams and one large stream per shard may use, so that this one can finish.
inline uint64_t get_state_reserve_bytes(const ReplicatedLog& log) {
  return log.get_capacity_bytes() / 3;
}

/// Refuses the streams and chunks of one shard that could not finish for lack of log space or stage memory (I14).
class LogAdmission {
 public:
  /// If `limits_backlog` is false, the backlog of one stream may fill the log.
  LogAdmission(const ShardContext& context, ReplicatedLog& log, const NodeSelector& selector,
               const Admission::TenantUsages& tenants, bool limits_backlog)
      : context_(context), log_(log), selector_(selector), tenants_(tenants), limits_backlog_(limits_backlog) {}

  // These return the reason for a busy reply, or nothing.
  std::string_view check_new_stream(const std::string& tenant, PartitionId partition,
                                    uint64_t tenant_backlog_bytes) const;
  std::string_view check_chunk(IngressStream& stream, const ChunkInfo& chunk);

  /// The space that a chunk of `stream` takes after check_chunk has admitted it.
  SpaceClass get_space_class(const IngressStream& stream, uint64_t chunk_bytes) const;
  /// Uses up the stream's turn. check_chunk must not, because it runs for the request and again for the header.
  void record_chunk(IngressStream& stream, uint64_t byte_count);
  /// The stream has finished or is small again, so another may use the state reserve.
  void release_reserve(uint64_t stream_id);

  void run_maintenance(const IngressStreams& streams);
  /// The tenants whose blocked bytes or stage state are at their limit, each with its `tenant` and `reason`.
  nlohmann::json describe_limited_tenants() const;

 private:
  static constexpr int kUsageReportDelayMs = 100;

  /// The stream that may use the state reserve, until its checkpoints have returned what it took, another retains more,
  /// or `reserve_end_time_`.
  struct ReserveUser {
    uint64_t stream_id = 0;
    uint64_t retained_bytes = 0;
    /// What it retained when it claimed the reserve.
    uint64_t initial_bytes = 0;
    bool has_started = false;
  };

  /// Whether the blocked bytes of all tenants and `extra_bytes` more would reach into a holder's state reserve.
  bool exceeds_blocked_limit(uint64_t extra_bytes) const;
  /// A tenant may block as much as remains below that limit, so the sum over any number of tenants stays below it.
  bool exceeds_blocked_share(const BlockedBytes& tenant) const {
    return tenant.byte_count > 0 && exceeds_blocked_limit(tenant.byte_count);
  }
  /// Covers the streams that are not blocked yet.
  std::string_view check_blocked_tenant(const std::string& tenant, bool is_new_stream) const;
  std::string_view check_blocked_bytes(const IngressStream& stream) const;
  std::string_view check_new_route(IngressStream& stream) const;
  bool is_log_nearly_full() const;
  std::string_view check_total_backlog(const IngressStream& stream, uint64_t chunk_bytes) const;
  uint64_t estimate_holder_bytes(uint64_t own_bytes, uint64_t used_bytes) const;
  std::string_view check_backlog(const IngressStream& stream) const;
  std::string_view check_route(const IngressStream& stream) const;
  std::string_view check_retained_bytes(IngressStream& stream, uint64_t chunk_bytes);
  bool is_negligible(uint64_t byte_count) const;
  bool may_exceed_capacity(const IngressStream& stream, uint64_t chunk_bytes) const;
  bool try_claim_reserve(const IngressStream& stream, uint64_t chunk_bytes);
  /// Returns whether the reserve's user may send its chunk now.
  bool try_claim_holders(IngressStream& stream, uint64_t chunk_bytes, const LogUsage& usage);

  const ShardContext& context_;
  ReplicatedLog& log_;
  const NodeSelector& selector_;
  const Admission::TenantUsages& tenants_;
  bool limits_backlog_;
  /// A holder's other primaries may have admitted as much, which its usage does not show yet.
  RateMeter<kUsageReportDelayMs> admitted_rate_;
  BlockedSpace blocked_;
  TimePoint next_measurement_time_;
  TimePoint next_resume_time_;
  ReserveUser reserve_user_;
  TimePoint reserve_end_time_;
  /// Since when the reserve's users have found less than half of it free.
  TimePoint shortage_start_time_ = TimePoint::max();
};

}  // namespace eagerpipe
