#include "ingress/log_admission.h"

#include <algorithm>

#include "runtime/random_delay.h"
#include "storage/log_space.h"

namespace eagerpipe {
namespace {

/// The state reserve passes to another stream if its user sends nothing for this time.
constexpr Duration kReserveIdleTimeout = 4s;
/// Several retry delays of a busy reply.
constexpr Duration kMaxReserveStartDelay = 2s;
/// Suspended streams resume one at a time, so that load reports show the state of each before the next.
constexpr Duration kResumeInterval = 500ms;
/// A stream needs this many times its retained bytes to be free, so that small ones still pass a log that is filling.
constexpr uint64_t kFreeBytesPerRetainedByte = 32;
/// Percentages of the log's capacity for chunks. Bursts and failovers can fill it with entries that only more input
/// frees, so the stream that uses the state reserve may go on into the space for checkpoints, and a tenant without a
/// backlog may still open streams.
constexpr uint64_t kMaxReserveUsePercent = 126;
constexpr uint64_t kMaxNewStreamUsePercent = 115;
constexpr uint64_t kBackloggedNewStreamUsePercent = 90;
/// A smaller share of the log's capacity does not count as a backlog.
constexpr uint64_t kCapacityPerNegligibleBacklog = 32;
/// A smaller share of it does not interrupt the user of the state reserve.
constexpr uint64_t kCapacityPerNegligibleGrowth = 64;
/// A tenant with a backlog may retain this many times the log's free space, so that some remains for the others.
constexpr uint64_t kTenantBytesPerFreeByte = 2;

constexpr std::string_view kStateFullReason = "a stage has no memory for more state; see worker.state_limit_bytes";

uint64_t get_free_bytes(const LogUsage& usage) {
  return usage.capacity_bytes - std::min(usage.capacity_bytes, usage.used_bytes);
}

/// The time since the stream's last admitted chunk, as a fraction of that of its tenant's oldest waiter.
double compute_relative_wait(const IngressStream& stream, TimePoint now) {
  const TenantUsage::OldestWaiter& oldest = stream.get_tenant_usage().oldest_waiter;
  const TimePoint arrival_time = stream.get_rate().get_arrival_time();
  if (now >= oldest.end_time || arrival_time <= oldest.arrival_time) {
    return 1;
  }
  return to_seconds(now - arrival_time) / to_seconds(now - oldest.arrival_time);
}

void update_oldest_waiter(IngressStream& stream, bool is_waiting, TimePoint now) {
  TenantUsage::OldestWaiter& oldest = stream.get_tenant_usage().oldest_waiter;
  const TimePoint arrival_time = stream.get_rate().get_arrival_time();
  if (is_waiting && (now >= oldest.end_time || arrival_time <= oldest.arrival_time)) {
    oldest = {stream.get_log().get_id(), arrival_time, now + kLoadControl.max_retry_delay};
  } else if (oldest.stream_id == stream.get_log().get_id()) {
    oldest = {};
  }
}

}  // namespace

std::string_view LogAdmission::check_new_stream(const std::string& /*tenant*/, uint64_t tenant_backlog_bytes) const {
  const bool has_backlog = tenant_backlog_bytes > log_.get_capacity_bytes() / kCapacityPerNegligibleBacklog;
  if (log_.get_used_bytes() >
      log_.get_capacity_bytes() / 100 * (has_backlog ? kBackloggedNewStreamUsePercent : kMaxNewStreamUsePercent)) {
    return kLogFullReason;
  }
  if (selector_.is_pipeline_full()) {
    return kStateFullReason;
  }
  return {};
}

std::string_view LogAdmission::check_chunk(IngressStream& stream, const ChunkInfo& chunk) {
  if (stream.needs_sink_position()) {
    return "the stream's position is not yet compared with the sink's after a recovery";
  }
  if (chunk.is_last && chunk.byte_count == 0) {
    return {};
  }
  std::string_view reason = limits_backlog_ ? check_backlog(stream) : "";
  reason = reason.empty() ? check_route(stream) : reason;
  reason = reason.empty() ? check_retained_bytes(stream, chunk.byte_count) : reason;
  // More space would not end the stall of a stream that has a backlog.
  update_oldest_waiter(stream, reason == kLogFullReason && !stream.has_pending_chunk(), context_.loop.get_time());
  return reason;
}

std::string_view LogAdmission::check_route(const IngressStream& stream) {
  const RouteController& routes = stream.get_routes();
  if (routes.is_failing() && stream.has_pending_chunk()) {
    return routes.get_problem();
  }
  if (routes.is_suspended()) {
    const TimePoint now = context_.loop.get_time();
    if (selector_.is_pipeline_full() || now < next_resume_time_) {
      return kStateFullReason;
    }
    next_resume_time_ = now + kResumeInterval;
  }
  return {};
}

std::string_view LogAdmission::check_retained_bytes(const IngressStream& stream, uint64_t chunk_bytes) {
  const StreamLog& log = stream.get_log();
  if (log.count_quarantined_bytes() > log_.get_capacity_bytes() / 4) {
    return "the stream's quarantined chunks fill a quarter of the ingress log; see `quarantine delete`";
  }
  const uint64_t reserve_bytes = get_state_reserve_bytes(log_);
  if (stream.get_routes().get_poison_detector().has_failing_snapshot() && log.get_retained_bytes() > reserve_bytes) {
    return "a stage cannot write the stream's snapshot, so its chunks stay in the ingress log; see `stream close`";
  }
  const uint64_t retained_bytes = log.get_retained_bytes();
  const LogUsage usage = log_.get_usage(log.get_partition());
  const TenantUsage& tenant = stream.get_tenant_usage();
  // A shorter wait gets down to half of the share. Freed space would otherwise go to whichever tap retries first (P3).
  const double share_bytes = static_cast<double>(kTenantBytesPerFreeByte * get_free_bytes(usage)) *
                             (1 + compute_relative_wait(stream, context_.loop.get_time())) / 2;
  const bool exceeds_tenant_share = tenant.backlog_bytes > usage.capacity_bytes / kCapacityPerNegligibleBacklog &&
                                    static_cast<double>(tenant.retained_bytes) > share_bytes;
  const uint64_t needed_bytes = std::max(kEntryReservationBytes + get_payload_charge(chunk_bytes),
                                         std::min(kFreeBytesPerRetainedByte * retained_bytes, reserve_bytes));
  if (!exceeds_tenant_share && log_.has_space(log.get_partition(), needed_bytes)) {
    release_reserve(log.get_id());
    return {};
  }
  if (stream.get_routes().is_waiting_for_sink() ||
      usage.used_bytes + chunk_bytes > usage.capacity_bytes / 100 * kMaxReserveUsePercent) {
    return kLogFullReason;
  }
  if (!try_claim_reserve(stream, chunk_bytes) || !update_backoff(stream, usage)) {
    return kLogFullReason;
  }
  reserve_user_.has_started = true;
  return {};
}

/// What a stream retains may all be stage state, which only more input frees. Streams that shared the rest of the log
/// would wait for each other, so the one that retains most gets it alone.
bool LogAdmission::try_claim_reserve(const IngressStream& stream, uint64_t chunk_bytes) {
  const TimePoint now = context_.loop.get_time();
  const uint64_t stream_id = stream.get_log().get_id();
  const uint64_t retained_bytes = stream.get_log().get_retained_bytes();
  ReserveUser& user = reserve_user_;
  if (now >= reserve_end_time_) {
    release_reserve(user.stream_id);
  }
  // Streams whose checkpoints return all that they took can take turns, and the longer waits go first (P3).
  if (stream_id == user.stream_id && user.has_started && retained_bytes <= user.initial_bytes) {
    user = {};
  }
  if (stream_id != user.stream_id) {
    if (user.stream_id == 0 ? compute_relative_wait(stream, now) < 0.5 : retained_bytes <= user.retained_bytes) {
      return false;
    }
    user = {.stream_id = stream_id, .initial_bytes = retained_bytes};
  }
  user.retained_bytes = retained_bytes + chunk_bytes;
  reserve_end_time_ = now + kReserveIdleTimeout;
  return true;
}

/// Other primaries share the holder. If its remaining space suffices for only one stream, this shard backs off whenever
/// their bytes grow, for a random time that is the shorter the more its stream retains.
bool LogAdmission::update_backoff(const IngressStream& stream, const LogUsage& usage) {
  const TimePoint now = context_.loop.get_time();
  const uint64_t reserve_bytes = get_state_reserve_bytes(log_);
  if (usage.used_bytes + reserve_bytes / 2 <= usage.capacity_bytes) {
    backoff_ = {};
    return true;
  }
  const int64_t other_bytes = static_cast<int64_t>(usage.used_bytes) -
                              static_cast<int64_t>(get_payload_charge(stream.get_tenant_usage().retained_bytes));
  const auto tolerance_bytes =
      static_cast<int64_t>(backoff_.has_ended_once ? usage.capacity_bytes / kCapacityPerNegligibleGrowth : 0);
  if (!backoff_.other_bytes || other_bytes > *backoff_.other_bytes + tolerance_bytes) {
    const double retained_share =
        std::min(static_cast<double>(stream.get_log().get_retained_bytes()) / static_cast<double>(reserve_bytes), 1.0);
    const Duration max_delay = from_seconds(to_seconds(kMaxReserveStartDelay) * (1 - retained_share));
    backoff_.other_bytes = other_bytes;
    backoff_.end_time = now + draw_delay(context_.loop, max_delay / 2, max_delay);
  } else if (!backoff_.has_ended_once &&
             other_bytes + static_cast<int64_t>(reserve_bytes / 4) < *backoff_.other_bytes) {
    // Another stream has finished, and its bytes must not conceal the growth of the next.
    backoff_.other_bytes = other_bytes;
  }
  backoff_.has_ended_once |= now >= backoff_.end_time;
  return now >= backoff_.end_time;
}

void LogAdmission::release_reserve(uint64_t stream_id) {
  if (reserve_user_.stream_id == stream_id) {
    reserve_user_ = {};
    backoff_ = {};
  }
}

std::string_view LogAdmission::check_backlog(const IngressStream& stream) const {
  const LogUsage usage = log_.get_usage(stream.get_log().get_partition());
  if (stream.get_backlog_bytes() >
      std::max(get_free_bytes(usage) / 2, usage.capacity_bytes / kCapacityPerNegligibleBacklog)) {
    const std::string& problem = stream.get_routes().get_problem();
    return problem.empty() ? std::string_view("the stream's backlog is at its limit") : problem;
  }
  // These chunks stay until a consumer reads, which may be never. But a sink that is full of open streams gets space
  // only from their last chunks, so the streams that it has taken continue while the tenant has no backlog.
  const TenantUsage& tenant = stream.get_tenant_usage();
  if (tenant.sink_full_stream_count > 0 &&
      (stream.get_routes().is_waiting_for_sink() ||
       tenant.backlog_bytes > usage.capacity_bytes / kCapacityPerNegligibleBacklog) &&
      usage.used_bytes > usage.capacity_bytes / 4) {
    return kSinkFullReason;
  }
  return {};
}

SpaceClass LogAdmission::get_space_class(const IngressStream& stream) const {
  return stream.get_log().get_id() == reserve_user_.stream_id && context_.loop.get_time() < reserve_end_time_
             ? SpaceClass::kRelease
             : SpaceClass::kData;
}

}  // namespace eagerpipe
