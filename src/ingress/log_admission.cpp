#include "ingress/log_admission.h"

#include <algorithm>

#include <nlohmann/json.hpp>

#include "ingress/ingress.h"
#include "storage/log_space.h"

namespace eagerpipe {
namespace {

/// A measurement of the blocked bytes visits every stream, which this limits to about 1% of the shard's time.
constexpr Duration kMeasurementDelayPerStream = 20us;
/// The state reserve passes to another stream if its user sends nothing for this time.
constexpr Duration kReserveIdleTimeout = 4s;
/// A shorter lack of space may be a backlog, which drains without the rest of the reserve.
constexpr Duration kMinShortageTime = 1s;
/// Load reports show the state of a resumed stream within this time.
constexpr Duration kResumeInterval = 500ms;
/// A stream needs this many times its retained bytes to be free, so that small ones still pass a log that is filling.
constexpr uint64_t kFreeBytesPerRetainedByte = 32;
/// Percentages of the log's capacity for chunks. Bursts and failovers can fill it with entries that only more input
/// frees, so the stream that uses the state reserve may go on into the space for checkpoints, and a tenant without a
/// backlog may still open streams. What lies above that stream's limit is for the chunks that must pass a log that
/// is full of stage state.
constexpr uint64_t kMaxSmallTenantUsePercent = 126;
constexpr uint64_t kMaxEmptyChunkUsePercent = 123;
constexpr uint64_t kMaxReserveUsePercent = 120;
constexpr uint64_t kCapacityPerVeryLargeStream = 8;
constexpr uint64_t kMaxNewStreamUsePercent = 115;
constexpr uint64_t kBackloggedNewStreamUsePercent = 90;
/// A smaller share of the log's capacity does not count as a backlog.
constexpr uint64_t kCapacityPerNegligibleBacklog = 32;
/// Growth by a smaller share of it needs no SpaceClaim.
constexpr uint64_t kCapacityPerNegligibleGrowth = 64;
/// A tenant with a backlog may retain this many times the log's free space, so that some remains for the others.
constexpr uint64_t kTenantBytesPerFreeByte = 2;
/// Once backlogs and blocked bytes leave only the state reserve, a tenant needs this many times its backlog to be free.
constexpr uint64_t kFreeBytesPerBacklogByte = 16;
/// Blocked bytes are measured only while more than this part of the capacity is used, because that visits every stream.
constexpr uint64_t kCapacityPerNegligibleUsage = 4;

constexpr std::string_view kStateFillsLogReason =
    "the stage state of its open streams fills the ingress log; see `stream close` and log.limit_bytes";
constexpr std::string_view kStateFullReason = "a stage has no memory for more state; see worker.state_limit_bytes";

uint64_t get_free_bytes(const LogUsage& usage) {
  return usage.capacity_bytes - std::min(usage.capacity_bytes, usage.used_bytes);
}

LogUsage get_own_usage(const ReplicatedLog& log) {
  return {log.get_used_bytes(), log.get_capacity_bytes()};
}

uint64_t get_state_bytes(const TenantUsage& tenant) {
  return tenant.retained_bytes - std::min(tenant.retained_bytes, tenant.backlog_bytes);
}

/// Includes the least charge of each stream's record. Each of the tenant's streams shares the ownership of `tenant`.
uint64_t estimate_log_bytes(const std::shared_ptr<TenantUsage>& tenant) {
  return tenant->retained_bytes + static_cast<uint64_t>(tenant.use_count() - 1) * kEntryChargeBytes;
}

uint64_t get_unreserved_bytes(const ReplicatedLog& log) {
  return log.get_capacity_bytes() - get_state_reserve_bytes(log);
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

/// A shorter wait gets down to half of a share. Freed space would otherwise go to whichever tap retries first (P3).
double compute_share_factor(const IngressStream& stream, TimePoint now) {
  return (1 + compute_relative_wait(stream, now)) / 2;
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

std::string_view LogAdmission::check_new_stream(const std::string& tenant, PartitionId partition,
                                                uint64_t tenant_backlog_bytes) const {
  if (const std::string_view reason = check_blocked_tenant(tenant, true); !reason.empty()) {
    return reason;
  }
  const auto usage = tenants_.find(tenant);
  uint64_t max_percent = kMaxNewStreamUsePercent;
  if (!is_negligible(tenant_backlog_bytes)) {
    max_percent = kBackloggedNewStreamUsePercent;
  } else if (usage == tenants_.end() || is_negligible(usage->second->retained_bytes)) {
    max_percent = kMaxSmallTenantUsePercent;
  }
  // A stream's record frees nothing, so it must leave each backup the reserve for entries that do.
  const LogUsage fullest = log_.get_usage(partition);
  const bool is_small = max_percent == kMaxSmallTenantUsePercent &&
                        (usage == tenants_.end() ||
                         estimate_log_bytes(usage->second) <= fullest.capacity_bytes / kCapacityPerNegligibleBacklog);
  if (get_own_usage(log_).exceeds_percent(max_percent) ||
      fullest.exceeds_percent(is_small ? kMaxSmallTenantUsePercent : kMaxNewStreamUsePercent)) {
    return kLogFullReason;
  }
  if (selector_.is_pipeline_full()) {
    return kStateFullReason;
  }
  return {};
}

std::string_view LogAdmission::check_chunk(IngressStream& stream, const ChunkInfo& chunk) {
  if (stream.needs_sink_position()) {
    stream.get_routes().request_route();
    return stream.get_routes().is_failing()
               ? "the stream cannot continue after a restart or a restore; see `status` and `stream abort`"
               : "the stream's position is not yet compared with the sink's after a restart or a recovery";
  }
  if (chunk.is_last && chunk.byte_count == 0) {
    return {};
  }
  // The other lanes' backlogs may wait for this chunk, so they must not keep it out (I14).
  if (stream.get_log().get_record().lanes.is_lane() && !stream.has_pending_chunk() &&
      !stream.get_routes().is_suspended() &&
      !log_.get_usage(stream.get_log().get_partition()).exceeds_percent(100, chunk.byte_count)) {
    return {};
  }
  std::string_view reason = limits_backlog_ ? check_backlog(stream) : "";
  reason = reason.empty() ? check_route(stream) : reason;
  reason = reason.empty() ? check_blocked_bytes(stream) : reason;
  reason = reason.empty() ? check_new_route(stream) : reason;
  reason = reason.empty() && limits_backlog_ ? check_total_backlog(stream, chunk.byte_count) : reason;
  reason = reason.empty() ? check_retained_bytes(stream, chunk.byte_count) : reason;
  // More space would not end the stall of a stream that has a backlog.
  if (!reason.empty()) {
    update_oldest_waiter(stream, reason == kLogFullReason && !stream.has_pending_chunk(), context_.loop.get_time());
  }
  return reason;
}

void LogAdmission::run_maintenance(const IngressStreams& streams) {
  if (log_.get_used_bytes() <= log_.get_capacity_bytes() / kCapacityPerNegligibleUsage) {
    blocked_ = {};
  } else if (const TimePoint now = context_.loop.get_time(); now >= next_measurement_time_) {
    next_measurement_time_ =
        now + std::max<Duration>(kLoadControl.interval, kMeasurementDelayPerStream * streams.size());
    blocked_.measure_streams(streams);
    if (exceeds_blocked_share(blocked_.get_total())) {
      blocked_.abandon_stalled_chunks(streams);
    }
  }
}

nlohmann::json LogAdmission::describe_limited_tenants() const {
  nlohmann::json tenants = nlohmann::json::array();
  for (const auto& [tenant, blocked] : blocked_.get_tenants()) {
    if (exceeds_blocked_share(blocked)) {
      tenants.push_back({{"tenant", tenant}, {"reason", blocked.reason}});
    }
  }
  if (log_.get_used_bytes() <= log_.get_capacity_bytes()) {
    return tenants;
  }
  // The tenants that have far less state than the largest are refused too, but are not the cause.
  uint64_t min_state_bytes = log_.get_capacity_bytes() / kCapacityPerNegligibleBacklog;
  for (const auto& [tenant, usage] : tenants_) {
    min_state_bytes = std::max(min_state_bytes, get_state_bytes(*usage) / 2);
  }
  for (const auto& [tenant, usage] : tenants_) {
    if (get_state_bytes(*usage) > min_state_bytes && !exceeds_blocked_share(blocked_.get_tenant(tenant))) {
      tenants.push_back({{"tenant", tenant}, {"reason", kStateFillsLogReason}});
    }
  }
  return tenants;
}

bool LogAdmission::exceeds_blocked_limit(uint64_t extra_bytes) const {
  const uint64_t total_bytes = blocked_.get_total().byte_count;
  const double holder_factor = static_cast<double>(estimate_holder_bytes(total_bytes, log_.get_used_bytes())) /
                               static_cast<double>(total_bytes + 1);
  return holder_factor * static_cast<double>(total_bytes + extra_bytes) >
         static_cast<double>(get_unreserved_bytes(log_));
}

std::string_view LogAdmission::check_blocked_tenant(const std::string& tenant, bool is_new_stream) const {
  const BlockedBytes blocked = blocked_.get_tenant(tenant);
  const bool may_block_more = blocked.byte_count > log_.get_capacity_bytes() / kCapacityPerNegligibleBacklog ||
                              (is_new_stream && blocked.reason == kSinkFullReason);
  return may_block_more && is_log_nearly_full() && exceeds_blocked_limit(0) ? blocked.reason : "";
}

std::string_view LogAdmission::check_blocked_bytes(const IngressStream& stream) const {
  const std::string& tenant = stream.get_log().get_record().info.tenant;
  if (!exceeds_blocked_share(blocked_.get_tenant(tenant))) {
    return {};
  }
  const BlockedBytes blocked = compute_blocked_bytes(stream);
  // Only another poison chunk adds to quarantined bytes, so the tenant's stalled streams alone must not stop this one.
  const bool is_at_limit = blocked.quarantined_bytes > 0
                               ? exceeds_blocked_limit(blocked_.get_tenant(tenant).quarantined_bytes)
                               : blocked.byte_count > 0;
  return is_at_limit ? blocked.reason : check_blocked_tenant(tenant, stream.get_result_count() == 0);
}

/// A sink without space for the tenant refuses a new stream's route, so only an attached route shows that its chunks
/// will not be blocked too.
std::string_view LogAdmission::check_new_route(IngressStream& stream) const {
  RouteController& routes = stream.get_routes();
  if (stream.get_result_count() > 0 || is_attached(routes.get_state()) ||
      !(exceeds_blocked_share(blocked_.get_total()) || is_log_nearly_full())) {
    return {};
  }
  routes.request_route();
  const std::string& problem = routes.get_problem();
  return problem.empty() ? std::string_view("the ingress log is filling, and the stream has no route yet") : problem;
}

bool LogAdmission::is_log_nearly_full() const {
  return get_own_usage(log_).exceeds_percent(kBackloggedNewStreamUsePercent);
}

/// Any backlog may become blocked, which ingress learns only after it has accepted the chunks.
std::string_view LogAdmission::check_total_backlog(const IngressStream& stream, uint64_t chunk_bytes) const {
  const LogUsage usage = log_.get_usage(stream.get_log().get_partition());
  const uint64_t tenant_bytes = stream.get_tenant_usage().backlog_bytes;
  const uint64_t blocked_bytes = blocked_.get_tenant(stream.get_log().get_record().info.tenant).backlog_bytes;
  if (tenant_bytes <= blocked_bytes ||
      kFreeBytesPerBacklogByte * (tenant_bytes - blocked_bytes + chunk_bytes) <= get_free_bytes(usage)) {
    return {};
  }
  uint64_t total_bytes = blocked_.get_total().byte_count - blocked_.get_total().backlog_bytes;
  for (const auto& [name, tenant] : tenants_) {
    total_bytes += tenant->backlog_bytes;
  }
  const double limit_bytes =
      static_cast<double>(get_unreserved_bytes(log_)) * compute_share_factor(stream, context_.loop.get_time());
  return static_cast<double>(estimate_holder_bytes(total_bytes, usage.used_bytes)) > limit_bytes ? kLogFullReason : "";
}

/// A holder backs up about as much as it leads, so its other primaries may add as much again, within what they use.
uint64_t LogAdmission::estimate_holder_bytes(uint64_t own_bytes, uint64_t used_bytes) const {
  const double recent_bytes = admitted_rate_.get_rate(context_.loop.get_time()) * to_seconds(kUsageReportDelayMs * 1ms);
  uint64_t retained_bytes = 0;
  for (const auto& [name, tenant] : tenants_) {
    retained_bytes += tenant->retained_bytes;
  }
  const uint64_t other_bytes =
      used_bytes - std::min(used_bytes, get_payload_charge(std::max(retained_bytes, own_bytes)));
  return own_bytes + std::min(own_bytes, other_bytes + static_cast<uint64_t>(recent_bytes));
}

std::string_view LogAdmission::check_route(const IngressStream& stream) const {
  const RouteController& routes = stream.get_routes();
  if (routes.is_failing() && stream.has_pending_chunk()) {
    return routes.get_problem();
  }
  const bool may_resume = !selector_.is_pipeline_full() && context_.loop.get_time() >= next_resume_time_;
  return routes.is_suspended() && !may_resume ? kStateFullReason : "";
}

void LogAdmission::record_chunk(IngressStream& stream, uint64_t byte_count) {
  const TimePoint now = context_.loop.get_time();
  admitted_rate_.add(static_cast<double>(byte_count), now);
  update_oldest_waiter(stream, false, now);
  reserve_user_.has_started |= reserve_user_.stream_id == stream.get_log().get_id();
  if (const RouteController& routes = stream.get_routes(); routes.is_suspended()) {
    // In an interval, all shards together resume the state that a full stage has had to free, or one stream each.
    const double fraction =
        routes.get_state_fraction() * static_cast<double>(stream.get_ingress().count_primary_shards());
    next_resume_time_ = now + from_seconds(to_seconds(kResumeInterval) * std::min(1.0, fraction));
  }
}

std::string_view LogAdmission::check_retained_bytes(IngressStream& stream, uint64_t chunk_bytes) {
  const StreamLog& log = stream.get_log();
  const uint64_t reserve_bytes = get_state_reserve_bytes(log_);
  const uint64_t retained_bytes = log.get_retained_bytes();
  const LogUsage usage = log_.get_usage(log.get_partition());
  TenantUsage& tenant = stream.get_tenant_usage();
  const double share_bytes = static_cast<double>(kTenantBytesPerFreeByte * get_free_bytes(usage)) *
                             compute_share_factor(stream, context_.loop.get_time());
  const bool exceeds_tenant_share = tenant.backlog_bytes > usage.capacity_bytes / kCapacityPerNegligibleBacklog &&
                                    static_cast<double>(tenant.retained_bytes) > share_bytes;
  const uint64_t needed_bytes = std::max(kEntryReservationBytes + get_payload_charge(chunk_bytes),
                                         std::min(kFreeBytesPerRetainedByte * retained_bytes, reserve_bytes));
  if (!exceeds_tenant_share && log_.has_space(log.get_partition(), needed_bytes)) {
    release_reserve(log.get_id());
    // A tenant that fills the log itself must leave the space above the capacity to the user of the state reserve.
    tenant.reserved_state_bytes = get_state_bytes(tenant) <= reserve_bytes ? get_state_bytes(tenant) : 0;
    return {};
  }
  if (may_exceed_capacity(stream, chunk_bytes)) {
    return {};
  }
  // The end of a very large stream frees more than it takes from the small tenants.
  const uint64_t max_percent = retained_bytes > usage.capacity_bytes / kCapacityPerVeryLargeStream
                                   ? kMaxSmallTenantUsePercent
                                   : kMaxReserveUsePercent;
  if (stream.get_routes().is_waiting_for_sink() || usage.exceeds_percent(max_percent, chunk_bytes)) {
    return kLogFullReason;
  }
  // The space above the capacity lets streams finish, so a first chunk must not add another that needs it.
  if (log.get_appended_position().byte_count == 0 && usage.exceeds_percent(100)) {
    return kLogFullReason;
  }
  // The reserve is for stage state. A backlog drains without it, and would keep the tenant's other streams out (P3).
  if (!is_negligible(stream.get_backlog_bytes()) && compute_relative_wait(stream, context_.loop.get_time()) < 1) {
    return kLogFullReason;
  }
  if (!try_claim_reserve(stream, chunk_bytes) || !try_claim_holders(stream, chunk_bytes, usage)) {
    return kLogFullReason;
  }
  return {};
}

bool LogAdmission::is_negligible(uint64_t byte_count) const {
  return byte_count <= log_.get_capacity_bytes() / kCapacityPerNegligibleBacklog;
}

/// Another tenant's state must not stop a tenant whose own has not grown since the log had space, nor the empty chunks
/// that let flows time out.
bool LogAdmission::may_exceed_capacity(const IngressStream& stream, uint64_t chunk_bytes) const {
  if (stream.has_pending_chunk() || stream.get_routes().is_waiting_for_sink()) {
    return false;
  }
  const LogUsage usage = log_.get_usage(stream.get_log().get_partition());
  const TenantUsage& tenant = stream.get_tenant_usage();
  return (is_negligible(tenant.retained_bytes - std::min(tenant.retained_bytes, tenant.reserved_state_bytes)) &&
          !usage.exceeds_percent(kMaxSmallTenantUsePercent, chunk_bytes)) ||
         (chunk_bytes == 0 && !usage.exceeds_percent(kMaxEmptyChunkUsePercent));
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
    release_reserve(stream_id);
  }
  // No checkpoint returns the state of a stream's first chunk, which is no reason to keep the reserve for good.
  if (stream_id == user.stream_id && user.initial_bytes == 0) {
    user.initial_bytes = retained_bytes;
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

/// Other primaries share the holders. Once the remaining space suffices for only one stream, a stream grows only while
/// no larger one does. A claim needs growth beyond the stream's previous one, so constant state blocks nobody (P3).
bool LogAdmission::try_claim_holders(IngressStream& stream, uint64_t chunk_bytes, const LogUsage& usage) {
  const StreamLog& log = stream.get_log();
  const TimePoint now = context_.loop.get_time();
  const bool is_space_short = get_free_bytes(usage) < get_state_reserve_bytes(log_) / 2;
  shortage_start_time_ = is_space_short ? std::min(shortage_start_time_, now) : TimePoint::max();
  const uint64_t grown_bytes = log.get_retained_bytes() + chunk_bytes;
  if (grown_bytes <= stream.get_claimed_bytes() + usage.capacity_bytes / kCapacityPerNegligibleGrowth) {
    return true;
  }
  const SpaceClaim current{std::max(log.get_retained_bytes(), stream.get_claimed_bytes()), log.get_id()};
  if (is_space_short &&
      (now - shortage_start_time_ < kMinShortageTime || log_.get_highest_claim(log.get_partition()) > current)) {
    return false;
  }
  stream.set_claimed_bytes(grown_bytes);
  log_.set_space_claim(log.get_partition(), {grown_bytes, log.get_id()});
  return true;
}

void LogAdmission::release_reserve(uint64_t stream_id) {
  if (reserve_user_.stream_id == stream_id) {
    reserve_user_ = {};
    log_.set_space_claim(0, {});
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

SpaceClass LogAdmission::get_space_class(const IngressStream& stream, uint64_t chunk_bytes) const {
  const StreamLog& log = stream.get_log();
  const bool uses_reserve = log.get_id() == reserve_user_.stream_id && context_.loop.get_time() < reserve_end_time_;
  return uses_reserve || (!log_.has_space(log.get_partition(), get_reservation_charge(chunk_bytes)) &&
                          may_exceed_capacity(stream, chunk_bytes))
             ? SpaceClass::kRelease
             : SpaceClass::kData;
}

}  // namespace eagerpipe
