#include "ingress/admission.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "base/hash.h"
#include "runtime/random_delay.h"

namespace eagerpipe {
namespace {

constexpr std::string_view kOverloadReason = "the pipeline is overloaded";
/// In an overload, a queue is kept this many times shorter than the one that starts it. No scheduler orders the taps'
/// frames at the ports, and a few excess streams bear all of a stage's backlog.
constexpr double kThresholdPerTarget = 1.0 * kLoadControl.target_delay / kLoadControl.min_network_delay;

/// Each criterion halves the range of priorities. `rank`, from 0 to 1, orders the requests that are otherwise equal.
double compute_priority(bool is_established, bool is_tenant_below_share, double rank) {
  return AdmissionLimiter::kEstablishedPriority *
         ((is_established ? 1 : 0) + ((is_tenant_below_share ? 1 : 0) + rank) / 2);
}

}  // namespace

std::string_view Admission::check_new_stream(const std::string& tenant, Duration wait_time) {
  const TimePoint now = context_.loop.get_time();
  const auto usage = tenants_.find(tenant);
  // A tenant below its share displaces the excess of another. A shard without traffic knows no shares.
  const bool is_below_share = usage == tenants_.end() ? fair_share_ > 0 : is_tenant_below_share(*usage->second);
  if (is_enabled_ && !is_below_share && selector_.get_bottleneck().survivor_utilization >= 1) {
    return "the pipeline has no headroom for a new stream";
  }
  // The limiter reacts per chunk, which is too slow for a shard that has CPU time for only a few.
  const bool is_refused = (lacks_cpu() && (is_update_late() || !is_below_share)) ||
                          !limiter_.try_admit(compute_priority(false, is_below_share, 0), now);
  // After a failure, the open streams can take tens of seconds to catch up (P3).
  if (is_refused && wait_time < kLoadControl.max_refusal_time) {
    return kOverloadReason;
  }
  // Charging a second of an average stream keeps the waiting streams from all opening at once.
  limiter_.charge_bytes(admitted_rate_.get_rate(now) / static_cast<double>(stream_count_ + 1));
  return {};
}

std::string_view Admission::check_chunk(const IngressStream& stream, const ChunkInfo& chunk, bool is_backup_stalled) {
  if (is_backup_stalled && log_.get_standing_delay() > kLoadControl.averaging_time) {
    // The rate that a log serves during a failure is not its capacity, and a limit from it would outlast the failure.
    limiter_ = {};
  }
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
  if (is_update_late() && lacks_cpu() && chunk.sequence > log.get_accepted_position().next_sequence) {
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

Overload Admission::get_overload() const {
  if (lacks_cpu()) {
    return Overload::kIngress;
  }
  return limiter_.is_limiting() ? shortage_cause_ : Overload::kNone;
}

bool Admission::lacks_cpu() const {
  const TimePoint now = context_.loop.get_time();
  return cpu_shortage_start_ && now - *cpu_shortage_start_ > kLoadControl.max_refusal_time &&
         paced_chunk_time_ > now - kLoadControl.established_rate_lifetime;
}

bool Admission::is_replication_congested(PartitionId partition) const {
  // On a slow port, the chunks of one heavy stream alone take longer than the target delay. In an overload all traffic
  // may be excess, and it needs a longer queue to use a slow log fully.
  const Duration threshold =
      std::max(compute_delay_threshold() / (limiter_.is_limiting() ? 1 : 2), kLoadControl.target_delay);
  return log_.get_replication_delay(partition) > 2 * base_log_delay_.value_or(0s) + threshold;
}

Duration Admission::draw_retry_delay(double byte_rate) {
  const TimePoint now = context_.loop.get_time();
  refusal_rate_.add(1, now);
  // Heavy streams are few, and lose many chunks' time in a long delay.
  const double relative_rate = byte_rate * static_cast<double>(stream_count_) / (admitted_rate_.get_rate(now) + 1);
  const double factor = refusal_rate_.get_rate(now) / kLoadControl.max_refusal_rate / std::max(relative_rate, 1.0);
  const Duration delay = std::clamp(from_seconds(to_seconds(kLoadControl.max_backlog_time) * factor),
                                    kLoadControl.max_backlog_time, kLoadControl.max_retry_delay);
  return draw_delay(context_.loop, delay / 5, delay);
}

bool Admission::is_starved(const IngressStream& stream, const ChunkInfo& chunk) const {
  // Each stream's periods have their own phase, or the streams that an overload refuses at once would return at once.
  // A power of two keeps the periods' boundaries fixed while the refusal time varies.
  const double period_s = std::exp2(std::round(std::log2(to_seconds(compute_refusal_time(chunk)))));
  const double phase = std::ldexp(static_cast<double>(mix_bits(stream.get_log().get_id())), -64);
  const auto get_period_index = [&](TimePoint time) {
    return std::floor(to_seconds(time.time_since_epoch()) / period_s + phase);
  };
  return get_period_index(context_.loop.get_time()) > get_period_index(stream.get_rate().get_arrival_time()) &&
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

void Admission::run_maintenance(const Streams& streams, Duration next_delay) {
  if (is_enabled_ && scheduled_time_ >= kLoadControl.interval) {
    const TimePoint now = context_.loop.get_time();
    timer_lateness_ = update_time_ ? now - *update_time_ - scheduled_time_ : 0s;
    update_time_ = now;
    scheduled_time_ = {};
    update(streams);
  }
  scheduled_time_ += next_delay;
}

void Admission::update(const Streams& streams) {
  stream_count_ = streams.size();
  update_fair_share();
  const TimePoint now = context_.loop.get_time();
  const double admitted_rate = admitted_rate_.get_rate(now);
  const double delivered_rate = delivered_rate_.get_rate(now);
  const Duration queue_delay = measure_log_queue_delay();
  std::optional<AdmissionLimiter::Shortage> shortage = measure_ingress_shortage(queue_delay);
  shortage_cause_ = shortage ? Overload::kIngress : shortage_cause_;
  const Duration threshold = compute_delay_threshold();
  // Stream windows keep the queues of the stages, their ports and the sink short. The rest of them is in this log.
  const auto stage = selector_.get_bottleneck();
  const bool is_stage_saturated = stage.utilization > kLoadControl.saturated_utilization;
  const bool is_stage_short = is_stage_saturated || from_seconds(stage.standing_delay_s) > threshold;
  const double backlog_ratio = measure_backlog_ratio(streams, is_stage_short);
  if (backlog_ratio > 1) {
    shortage = {.served_rate = delivered_rate, .is_draining = admitted_rate < delivered_rate};
    shortage_cause_ = Overload::kDownstream;
  }
  // Timers become late as the CPU approaches saturation.
  const double queue_ratio = std::max({kThresholdPerTarget * to_seconds(queue_delay) / to_seconds(threshold),
                                       kThresholdPerTarget * backlog_ratio,
                                       to_seconds(timer_lateness_) / to_seconds(kLoadControl.target_delay),
                                       cpu_shortage_start_ ? kLoadControl.outlier_ratio : 0});
  // This shard's backlog may reach its threshold long after a surge has begun.
  if (!limiter_.is_limiting() && !is_stage_saturated) {
    overload_start_time_s_ = context_.loop.get_wall_time_s();
  }
  has_shortage_ = shortage.has_value();
  // Refusing a shard's only sender would help no other stream.
  const bool has_contention = contention_time_ > now - kLoadControl.max_retry_delay;
  limiter_.update(has_contention ? shortage : std::nullopt, queue_ratio, admitted_rate, now);
}

double Admission::measure_backlog_ratio(const Streams& streams, bool is_stage_short) const {
  const TimePoint now = context_.loop.get_time();
  const double time_scale = to_seconds(compute_delay_threshold()) / to_seconds(kLoadControl.target_delay);
  const double threshold_bytes =
      delivered_rate_.get_rate(now) * to_seconds(kLoadControl.max_backlog_time) * time_scale + 1;
  if (!is_stage_short) {
    return 0;
  }
  // A replay delays the other streams by no more than the backlog that it causes for its own.
  int64_t byte_count = 0;
  for (const auto& [id, stream] : streams) {
    byte_count += static_cast<int64_t>(stream->get_backlog_bytes()) * (stream->is_recovering() ? -1 : 1);
  }
  return static_cast<double>(std::max<int64_t>(byte_count, 0)) / threshold_bytes;
}

Duration Admission::compute_delay_threshold() const {
  const double time_s = kLoadControl.min_overload_bytes / (admitted_rate_.get_rate(context_.loop.get_time()) + 1);
  return std::clamp(from_seconds(time_s), kLoadControl.target_delay, kLoadControl.max_backlog_time);
}

Duration Admission::measure_log_queue_delay() {
  const Duration delay = log_.get_standing_delay();
  if (delay > 0s) {
    const Duration base = base_log_delay_.value_or(delay);
    base_log_delay_ = std::min(delay, base + (delay - base) / (kLoadControl.estimate_lifetime / kLoadControl.interval));
  }
  // With group commit an entry waits for up to two writes.
  return delay - 2 * base_log_delay_.value_or(delay);
}

std::optional<AdmissionLimiter::Shortage> Admission::measure_ingress_shortage(Duration queue_delay) {
  const TimePoint now = context_.loop.get_time();
  const bool is_cpu_short = context_.transport.is_saturated();
  cpu_shortage_start_ =
      is_cpu_short || is_update_late() ? std::optional(cpu_shortage_start_.value_or(now)) : std::nullopt;
  // Bulk transfers always keep the log's queue full, which is a shortage only if it delays a paced stream.
  const Duration excess_delay = queue_delay - compute_delay_threshold();
  if (!is_cpu_short && (excess_delay <= 0s || paced_chunk_time_ < now - kLoadControl.max_refusal_time)) {
    return std::nullopt;
  }
  // Credit slows the taps, so what the shard admits is what it can serve. A queue that stays short is not growing.
  return {{.served_rate = admitted_rate_.get_rate(now),
           .is_draining = !is_cpu_short && excess_delay <= kLoadControl.max_log_delay - kLoadControl.target_delay}};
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
