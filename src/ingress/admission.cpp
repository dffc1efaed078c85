#include "ingress/admission.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "runtime/random_delay.h"

namespace eagerpipe {
namespace {

constexpr std::string_view kOverloadReason = "the pipeline is overloaded";

/// Each criterion halves the range of priorities. `rank`, from 0 to 1, orders the requests that are otherwise equal.
double compute_priority(bool is_established, bool is_tenant_below_share, double rank) {
  return AdmissionLimiter::kEstablishedPriority *
         ((is_established ? 1 : 0) + ((is_tenant_below_share ? 1 : 0) + rank) / 2);
}

}  // namespace

std::string_view Admission::check_new_stream(const std::string& tenant) {
  const TimePoint now = context_.loop.get_time();
  const auto usage = tenants_.find(tenant);
  // A tenant below its share displaces the excess of another. A shard without traffic knows no shares.
  const bool is_below_share = usage == tenants_.end() ? fair_share_ > 0 : is_tenant_below_share(*usage->second);
  if (is_enabled_ && !is_below_share && selector_.get_bottleneck().survivor_utilization >= 1) {
    return "the pipeline has no headroom for a new stream";
  }
  // The limiter reacts per chunk, which is too slow for a shard that has CPU time for only a few.
  if ((lacks_cpu() && (is_update_late_ || !is_below_share)) ||
      !limiter_.try_admit(compute_priority(false, is_below_share, 0), now)) {
    return kOverloadReason;
  }
  // Charging a second of an average stream keeps the waiting streams from all opening at once.
  limiter_.charge_bytes(admitted_rate_.get_rate(now) / static_cast<double>(stream_count_ + 1));
  return {};
}

std::string_view Admission::check_chunk(const IngressStream& stream, const ChunkInfo& chunk, bool is_backup_stalled) {
  if (is_backup_stalled &&
      context_.pool.get_used_bytes(Reserve::kInput) > context_.pool.get_share_bytes(Reserve::kInput) / 8 * 3) {
    // Waiting chunks would take the memory that the streams of healthy partitions need (I3).
    return "the ingress partition's backup does not answer";
  }
  const TimePoint now = context_.loop.get_time();
  const StreamLog& log = stream.get_log();
  const bool is_established = stream.get_rate().covers_arrival(chunk.byte_count, now);
  if (is_established && log.get_accepted_position().next_sequence == chunk.sequence) {
    paced_chunk_time_ = now;
  }
  min_creation_time_s_ = std::min<int64_t>(min_creation_time_s_, log.get_record().creation_time_s);
  if (last_stream_id_ != log.get_id()) {
    contention_time_ = last_stream_id_ != 0 ? std::optional(now) : std::nullopt;
    last_stream_id_ = log.get_id();
  }
  // A starved shard takes one chunk per stream at a time.
  if (is_update_late_ && lacks_cpu() && chunk.sequence > log.get_accepted_position().next_sequence) {
    return kOverloadReason;
  }
  if (!limiter_.is_limiting() || chunk.byte_count == 0 || is_starved(stream, chunk)) {
    return {};
  }
  const bool is_below_share = is_tenant_below_share(stream.get_tenant_usage());
  // Identifiers are random and constant, so the same streams are refused throughout, whatever their rates. Their taps
  // then send only headers, and the other streams see no busy reply.
  const double priority =
      compute_priority(!is_surplus(stream, chunk), is_below_share, std::ldexp(static_cast<double>(log.get_id()), -64));
  return limiter_.try_admit(priority, now) ? "" : kOverloadReason;
}

bool Admission::is_tenant_below_share(const TenantUsage& tenant) const {
  return tenants_.size() > 1 && tenant.byte_rate.get_rate(context_.loop.get_time()) < fair_share_;
}

bool Admission::is_surplus(const IngressStream& stream, const ChunkInfo& chunk) const {
  if (!limiter_.is_limiting() || stream.is_recovering()) {
    return false;
  }
  // The streams that opened just before an overload have probably caused it, unless no stream is older.
  const int64_t creation_time_s = stream.get_log().get_record().creation_time_s;
  const bool is_new = (overload_start_time_s_ - creation_time_s) * 1s <= kLoadControl.max_refusal_time &&
                      creation_time_s > min_creation_time_s_;
  return is_new || !stream.get_rate().covers_arrival(chunk.byte_count, context_.loop.get_time());
}

bool Admission::lacks_cpu() const {
  const TimePoint now = context_.loop.get_time();
  return cpu_shortage_start_ && now - *cpu_shortage_start_ > kLoadControl.max_refusal_time &&
         paced_chunk_time_ > now - kLoadControl.established_rate_lifetime;
}

bool Admission::is_replication_congested(PartitionId partition) const {
  // On a slow port, the chunks of one heavy stream alone take longer than the target delay.
  constexpr double kUsualQueueBytes = 512U << 10;
  const double queue_s =
      std::clamp(kUsualQueueBytes / (admitted_rate_.get_rate(context_.loop.get_time()) + 1),
                 to_seconds(kLoadControl.target_delay), to_seconds(kLoadControl.max_backlog_time / 2));
  return log_.get_replication_delay(partition) > 2 * base_log_delay_.value_or(0s) + from_seconds(queue_s);
}

Duration Admission::draw_retry_delay() {
  const TimePoint now = context_.loop.get_time();
  refusal_rate_.add(1, now);
  const double factor = std::max(refusal_rate_.get_rate(now) / kLoadControl.max_refusal_rate, 1.0);
  const Duration delay =
      std::min(from_seconds(to_seconds(kLoadControl.retry_delay) * factor), kLoadControl.max_retry_delay);
  return draw_delay(context_.loop, delay / 5, delay);
}

bool Admission::is_starved(const IngressStream& stream, const ChunkInfo& chunk) const {
  return context_.loop.get_time() - stream.get_rate().get_arrival_time() > compute_refusal_time(chunk) &&
         stream.get_backlog_bytes() == 0;
}

Duration Admission::compute_refusal_time(const ChunkInfo& chunk) const {
  // A pause of the log lowers the admitted rate, and must not lengthen the refusals that follow it as well.
  const double byte_rate = std::max(admitted_rate_.get_rate(context_.loop.get_time()), limiter_.get_peak_served_rate());
  const double guaranteed_rate = byte_rate * kLoadControl.guaranteed_share;
  const double time_s = static_cast<double>(chunk.byte_count * stream_count_) / std::max(guaranteed_rate, 1.0);
  return from_seconds(
      std::clamp(time_s, to_seconds(kLoadControl.max_retry_delay), to_seconds(kLoadControl.max_refusal_time)));
}

void Admission::count_admitted_bytes(TenantUsage& tenant, uint64_t byte_count) {
  const auto amount = static_cast<double>(byte_count);
  tenant.byte_rate.add(amount, context_.loop.get_time());
  admitted_rate_.add(amount, context_.loop.get_time());
  limiter_.charge_bytes(amount);
}

void Admission::count_delivered_bytes(uint64_t byte_count) {
  delivered_rate_.add(static_cast<double>(byte_count), context_.loop.get_time());
}

void Admission::update(size_t stream_count, absl::FunctionRef<uint64_t()> sum_backlog_bytes) {
  if (!is_enabled_) {
    return;
  }
  stream_count_ = stream_count;
  update_fair_share();
  const TimePoint now = context_.loop.get_time();
  const double admitted_rate = admitted_rate_.get_rate(now);
  const double delivered_rate = delivered_rate_.get_rate(now);
  std::optional<AdmissionLimiter::Shortage> shortage = measure_ingress_shortage();
  // Stream windows keep a stage's queue short. The rest of it is in this log.
  const auto stage = selector_.get_bottleneck();
  if ((stage.utilization > kLoadControl.saturated_utilization ||
       from_seconds(stage.standing_delay_s) > kLoadControl.target_delay) &&
      static_cast<double>(sum_backlog_bytes()) > delivered_rate * to_seconds(kLoadControl.max_backlog_time)) {
    shortage = {.served_rate = delivered_rate, .is_draining = admitted_rate < delivered_rate};
  }
  overload_start_time_s_ = limiter_.is_limiting() ? overload_start_time_s_ : context_.loop.get_wall_time_s();
  has_shortage_ = shortage.has_value();
  // Refusing a shard's only sender would help no other stream.
  const bool has_contention = contention_time_ > now - kLoadControl.max_retry_delay;
  limiter_.update(has_contention ? shortage : std::nullopt, admitted_rate, now);
}

std::optional<AdmissionLimiter::Shortage> Admission::measure_ingress_shortage() {
  const Duration delay = log_.get_standing_delay();
  if (delay > 0s) {
    const Duration base = base_log_delay_.value_or(delay);
    base_log_delay_ = std::min(delay, base + (delay - base) / (kLoadControl.estimate_lifetime / kLoadControl.interval));
  }
  // With group commit an entry waits for up to two writes.
  const Duration queue_delay = delay - 2 * base_log_delay_.value_or(delay);
  const TimePoint now = context_.loop.get_time();
  const bool is_cpu_short = context_.transport.is_saturated();
  // A thread that waits for a processor looks idle, but its timers are late.
  is_update_late_ = now - std::exchange(update_time_, now).value_or(now) > kLoadControl.max_backlog_time;
  cpu_shortage_start_ =
      is_cpu_short || is_update_late_ ? std::optional(cpu_shortage_start_.value_or(now)) : std::nullopt;
  // Bulk transfers always keep the log's queue full, which is a shortage only if it delays a paced stream.
  // A shorter queue is normal on a busy port, and while taps catch up.
  if (!is_cpu_short &&
      (queue_delay <= kLoadControl.max_backlog_time || paced_chunk_time_ < now - kLoadControl.max_refusal_time)) {
    return std::nullopt;
  }
  // Credit slows the taps, so what the shard admits is what it can serve. A queue that stays short is not growing.
  return {{.served_rate = admitted_rate_.get_rate(now),
           .is_draining = !is_cpu_short && queue_delay <= kLoadControl.max_log_delay}};
}

void Admission::update_fair_share() {
  std::vector<double> rates;
  double total_rate = 0;
  for (const auto& [name, usage] : tenants_) {
    total_rate += rates.emplace_back(usage->byte_rate.get_rate(context_.loop.get_time()));
  }
  fair_share_ =
      total_rate > 0 ? compute_fair_share(std::move(rates), total_rate * kLoadControl.admission_decrease_factor) : 0;
}

}  // namespace eagerpipe
