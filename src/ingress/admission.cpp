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
/// The stages serve established streams first, and the log holds the others' chunks at no cost. So a backlog starts a
/// limit only at this length, or once it has grown for seconds.
constexpr Duration kMaxBurstBacklogTime = 1500ms;

/// Each criterion halves the range of priorities. `rank`, from 0 to 1, orders the requests that are otherwise equal.
double compute_priority(bool is_established, bool is_tenant_below_share, double rank) {
  return AdmissionLimiter::kEstablishedPriority *
         ((is_established ? 1 : 0) + ((is_tenant_below_share ? 1 : 0) + rank) / 2);
}

void update_start_time(std::optional<TimePoint>& start_time, bool is_active, TimePoint now) {
  start_time = is_active ? std::optional(start_time.value_or(now)) : std::nullopt;
}

/// A condition that began at `start_time` has outlasted a burst, and placement has not removed it.
bool is_lasting(std::optional<TimePoint> start_time, TimePoint now) {
  return start_time && now - *start_time > kLoadControl.max_refusal_time;
}

/// The backlog that shows a lack of capacity although no stage reports one. A bulk transfer always has a backlog. So
/// has a stream that waits for a failed node or a full sink, so only the part from before its latest result counts.
uint64_t compute_paced_backlog_bytes(const IngressStream& stream, TimePoint now) {
  const Duration stall_time = stream.get_stall_time();
  if (stall_time == 0s || !stream.get_rate().is_paced()) {
    return 0;
  }
  const Duration age = now - stream.get_log().find_chunk(stream.get_result_count())->arrival_time;
  return static_cast<uint64_t>(static_cast<double>(stream.get_backlog_bytes()) *
                               (1 - to_seconds(stall_time) / to_seconds(age)));
}

}  // namespace

std::string_view Admission::check_new_stream(const std::string& tenant, Duration wait_time) {
  const TimePoint now = context_.loop.get_time();
  const auto usage = tenants_.find(tenant);
  // A tenant below its share displaces the excess of another. A shard without traffic knows no shares.
  const bool is_below_share = usage == tenants_.end() ? fair_share_ > 0 : is_tenant_below_share(*usage->second);
  // After a failure, the open streams can take tens of seconds to catch up (P3). A refusal adds its retry delay.
  const bool is_overdue = wait_time + kLoadControl.max_retry_delay >= kLoadControl.max_refusal_time;
  // The limiter reacts per chunk, which is too slow for a shard that has CPU time for only a few.
  const bool is_refused = (lacks_cpu() && (is_update_late() || !is_below_share)) ||
                          !limiter_.try_admit(compute_priority(false, is_below_share, 0), now);
  if (is_refused && !is_overdue) {
    return kOverloadReason;
  }
  // Charging a second of an average stream keeps the waiting streams from all opening at once.
  limiter_.charge_bytes(admitted_rate_.get_rate(now) / static_cast<double>(stream_count_ + 1));
  return {};
}

std::string_view Admission::check_chunk(IngressStream& stream, const ChunkInfo& chunk, bool is_backup_stalled) {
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
  const bool is_queued = chunk.sequence > log.get_accepted_position().next_sequence;
  if (is_established && !is_queued) {
    paced_chunk_time_ = now;
  }
  queued_chunk_time_ = is_queued ? now : queued_chunk_time_;
  // A refused stream catches up like a bulk transfer.
  if (!limiter_.is_limiting()) {
    stream.get_rate().record_header(chunk.sequence, is_queued);
  }
  min_creation_time_s_ = std::min<int64_t>(min_creation_time_s_, log.get_record().creation_time_s);
  if (last_stream_id_ != log.get_id()) {
    contention_time_ = last_stream_id_ != 0 ? std::optional(now) : std::nullopt;
    last_stream_id_ = log.get_id();
  }
  // A starved shard takes one chunk per stream at a time.
  if (is_update_late() && lacks_cpu() && is_queued) {
    return kOverloadReason;
  }
  if (!limiter_.is_limiting() || chunk.byte_count == 0 || is_starved(stream, chunk)) {
    return {};
  }
  const bool is_below_share = is_tenant_below_share(stream.get_tenant_usage());
  const bool is_surplus_chunk = is_surplus(stream, chunk);
  // Refusals of the other tenants lower the fair share, until this one is above it too.
  if (is_below_share && !is_surplus_chunk) {
    return {};
  }
  // Identifiers are random and constant, so the same streams are refused throughout, whatever their rates. Their taps
  // then send only headers, and the other streams see no busy reply.
  const double priority =
      compute_priority(!is_surplus_chunk, is_below_share, std::ldexp(static_cast<double>(log.get_id()), -64));
  return limiter_.try_admit(priority, now) ? "" : kOverloadReason;
}

bool Admission::is_tenant_below_share(const TenantUsage& tenant) const {
  return tenants_.size() > 1 && tenant.byte_rate.get_rate(context_.loop.get_time()) < fair_share_;
}

bool Admission::is_surplus(const IngressStream& stream, const ChunkInfo& chunk) const {
  if (!limiter_.is_limiting() || (stream.is_recovering() && shortage_cause_ != Overload::kDownstream)) {
    return false;
  }
  return is_new(stream) || !stream.get_rate().covers_arrival(chunk.byte_count, context_.loop.get_time());
}

bool Admission::must_yield(const IngressStream& stream) const {
  // A shard whose new streams did not yield would see no backlog, and starve those of the other shards.
  return (get_overload() == Overload::kDownstream || backlog_start_time_) && is_new(stream);
}

bool Admission::is_new(const IngressStream& stream) const {
  const int64_t creation_time_s = stream.get_log().get_record().creation_time_s;
  return creation_time_s >= min_new_creation_time_s_ && creation_time_s > min_creation_time_s_;
}

Overload Admission::get_overload() const {
  if (lacks_cpu()) {
    return Overload::kIngress;
  }
  if (limiter_.is_limiting()) {
    return shortage_cause_;
  }
  // The survivors of a stage failure start no limit, but a partition move would restart their replays.
  return selector_.get_bottleneck().utilization > 1 ? Overload::kDownstream : Overload::kNone;
}

bool Admission::lacks_cpu() const {
  const TimePoint now = context_.loop.get_time();
  return is_lasting(cpu_shortage_start_, now) && paced_chunk_time_ > now - kLoadControl.established_rate_lifetime;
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

void Admission::run_maintenance(const IngressStreams& streams, Duration next_delay) {
  if (is_enabled_ && scheduled_time_ >= kLoadControl.interval) {
    const TimePoint now = context_.loop.get_time();
    timer_lateness_ = update_time_ ? now - *update_time_ - scheduled_time_ : 0s;
    update_time_ = now;
    scheduled_time_ = {};
    update(streams);
  }
  scheduled_time_ += next_delay;
}

void Admission::update(const IngressStreams& streams) {
  stream_count_ = streams.size();
  update_fair_share();
  update_backlog_trend();
  const TimePoint now = context_.loop.get_time();
  const double admitted_rate = admitted_rate_.get_rate(now);
  const double delivered_rate = delivered_rate_.get_rate(now);
  const Duration queue_delay = measure_log_queue_delay();
  std::optional<AdmissionLimiter::Shortage> shortage = measure_ingress_shortage(queue_delay);
  shortage_cause_ = shortage ? Overload::kIngress : shortage_cause_;
  bool is_burst = false;
  const Duration threshold = compute_delay_threshold();
  // Stream windows keep the queues of the stages, their ports and the sink short. The rest of them is in this log.
  const auto stage = selector_.get_bottleneck();
  const bool is_stage_saturated = stage.utilization > kLoadControl.saturated_utilization;
  const bool is_stage_short = is_stage_saturated || from_seconds(stage.standing_delay_s) > threshold;
  const double backlog_ratio = measure_backlog_ratio(streams, is_stage_short);
  update_start_time(backlog_start_time_, kThresholdPerTarget * backlog_ratio > 1, now);
  // Placement gets the time to remove a backlog whose cause no stage reports.
  const bool is_backlog_lasting = is_lasting(backlog_start_time_, now);
  const bool is_backlog_growing = now - drain_time_ > kLoadControl.max_refusal_time;
  if (backlog_ratio > 1 ? is_stage_short || is_backlog_lasting : is_backlog_lasting && is_backlog_growing) {
    is_burst = !shortage && !is_backlog_growing && backlog_bytes_ < delivered_rate * to_seconds(kMaxBurstBacklogTime);
    shortage = {.served_rate = delivered_rate, .is_draining = admitted_rate < delivered_rate};
    shortage_cause_ = Overload::kDownstream;
  }
  // Timers become late as the CPU approaches saturation.
  const double queue_ratio = std::max({kThresholdPerTarget * to_seconds(queue_delay) / to_seconds(threshold),
                                       kThresholdPerTarget * backlog_ratio,
                                       to_seconds(timer_lateness_) / to_seconds(kLoadControl.target_delay),
                                       cpu_shortage_start_ ? kLoadControl.outlier_ratio : 0});
  // This shard's backlog may reach its threshold long after a surge has begun.
  update_new_streams(limiter_.is_limiting() || is_stage_saturated || backlog_start_time_ || log_queue_start_time_);
  has_shortage_ = shortage.has_value();
  // Refusing a shard's only sender would help no other stream.
  const bool has_contention = contention_time_ > now - kLoadControl.max_retry_delay;
  // A delay that grows as fast as the time is a failed backup or disk. A limit from the rate that is served meanwhile
  // would outlast the failure.
  const TimePoint entry_time = now - log_.get_standing_delay();
  const bool is_log_stalled = entry_time - std::exchange(oldest_entry_time_, entry_time) < kLoadControl.target_delay &&
                              now - entry_time > kLoadControl.averaging_time && !limiter_.is_limiting();
  const bool may_limit = has_contention && !is_log_stalled && (limiter_.is_limiting() || !is_burst);
  limiter_.update(may_limit ? shortage : std::nullopt, queue_ratio, admitted_rate, now);
}

void Admission::update_new_streams(bool is_overloaded) {
  const int64_t time_s = context_.loop.get_wall_time_s();
  const TimePoint now = context_.loop.get_time();
  update_start_time(headroom_start_time_, selector_.get_bottleneck().survivor_utilization < 1, now);
  // A failed node's demand is missing from the reports until its streams are rerouted, so brief headroom is none.
  headroom_end_time_s_ = is_lasting(headroom_start_time_, now) ? time_s : headroom_end_time_s_;
  if (!is_overloaded) {
    // The streams that open just before an overload have probably caused it.
    min_new_creation_time_s_ = time_s - kLoadControl.max_refusal_time / 1s;
  } else if (std::ranges::count(context_.map.get().nodes, NodeState::kDown, &NodeInfo::state) > 0) {
    // The streams that opened without headroom for this failure yield, so that the others keep their throughput (P3).
    min_new_creation_time_s_ = std::min(min_new_creation_time_s_, headroom_end_time_s_);
  }
}

double Admission::measure_backlog_ratio(const IngressStreams& streams, bool is_stage_short) const {
  const TimePoint now = context_.loop.get_time();
  const double time_scale = to_seconds(compute_delay_threshold()) / to_seconds(kLoadControl.target_delay);
  const double threshold_bytes =
      delivered_rate_.get_rate(now) * to_seconds(kLoadControl.max_backlog_time) * time_scale + 1;
  // A visit of each stream costs several cache misses.
  if (!is_stage_short && kThresholdPerTarget * backlog_bytes_ < threshold_bytes) {
    return 0;
  }
  // An overload makes hops look slow, and the streams that are rerouted for that never catch up by themselves.
  const bool is_recovery_excused = !(limiter_.is_limiting() && shortage_cause_ == Overload::kDownstream) &&
                                   now - drain_time_ < 2 * kLoadControl.max_refusal_time;
  int64_t byte_count = 0;
  uint64_t largest_bytes = 0;
  for (const auto& [id, stream] : streams) {
    if (stream->is_recovering() && is_recovery_excused) {
      // A replay delays the other streams by no more than the backlog that it causes for its own.
      byte_count -= static_cast<int64_t>(stream->get_backlog_bytes());
      continue;
    }
    const uint64_t bytes = is_stage_short ? stream->get_backlog_bytes() : compute_paced_backlog_bytes(*stream, now);
    byte_count += static_cast<int64_t>(bytes);
    largest_bytes = std::max(largest_bytes, bytes);
  }
  // One stream can exceed the core that computes it, however much capacity is free.
  byte_count -= static_cast<int64_t>(is_stage_short ? 0 : largest_bytes);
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
  update_start_time(cpu_shortage_start_, is_cpu_short || is_update_late(), now);
  // Bulk transfers always keep the log's queue full, which is a shortage only if it delays a paced stream.
  const Duration excess_delay = queue_delay - compute_delay_threshold();
  // Flow control can hold the queue of saturated ports below the threshold, and the rest of it is at the taps.
  update_start_time(log_queue_start_time_,
                    queue_delay > kLoadControl.target_delay && queued_chunk_time_ > now - kLoadControl.max_retry_delay,
                    now);
  if (!is_cpu_short && ((excess_delay <= 0s && !is_lasting(log_queue_start_time_, now)) ||
                        paced_chunk_time_ < now - kLoadControl.max_refusal_time)) {
    return std::nullopt;
  }
  // Credit slows the taps, so what the shard admits is what it can serve. A queue that stays short is not growing.
  return {{.served_rate = admitted_rate_.get_rate(now),
           .is_draining = !is_cpu_short && excess_delay <= kLoadControl.max_log_delay - kLoadControl.target_delay}};
}

void Admission::update_backlog_trend() {
  backlog_bytes_ = 0;
  for (const auto& [name, usage] : tenants_) {
    backlog_bytes_ += static_cast<double>(usage->backlog_bytes);
  }
  constexpr double kWeight = 1.0 * kLoadControl.interval / kLoadControl.max_retry_delay;
  mean_backlog_bytes_ = std::lerp(mean_backlog_bytes_, backlog_bytes_, kWeight);
  slow_backlog_bytes_ = std::lerp(slow_backlog_bytes_, mean_backlog_bytes_, kWeight);
  const TimePoint now = context_.loop.get_time();
  const double growth_rate = (mean_backlog_bytes_ - slow_backlog_bytes_) / to_seconds(kLoadControl.max_retry_delay);
  drain_time_ = growth_rate <= kLoadControl.share_tolerance * admitted_rate_.get_rate(now) ? now : drain_time_;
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
