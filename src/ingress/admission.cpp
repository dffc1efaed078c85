#include "ingress/admission.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace eagerpipe {
namespace {

/// A backlog of this many seconds, with a stage fully loaded, is an overload.
constexpr double kOverloadBacklogS = 0.2;
/// For a while after a reroute the limit is higher, because replays delay live streams, also other shards' replays.
constexpr double kReplayOverloadBacklogS = 0.7;
constexpr Duration kReplayTime = 5s;
constexpr double kSaturatedLoad = 0.9;
/// Below this backlog, streams that were steady kEstablishedAge before the overload are not refused.
constexpr double kSevereBacklogS = 4;
/// The same two limits for a shard that is saturated itself.
constexpr Duration kOverloadSaturationTime = 1s;
constexpr Duration kSevereSaturationTime = 4s;
constexpr Duration kEstablishedAge = 5s;
/// The share of the delivered rate that is admitted in an overload; the rest drains the backlog.
constexpr double kDrainFactor = 0.85;
constexpr double kRecoveryFactor = 1.02;
constexpr double kSaturatedFactor = 0.97;
/// The load limit of a stage with two nodes.
constexpr double kMinLoadLimit = 0.5;
constexpr Duration kMaxRefusalTime = 4s;
double get_demand(const IngressStream& stream, TimePoint now) {
  return stream.admission.refused_byte_rate.value_or(stream.admission.byte_rate.get_rate(now));
}

/// The largest rate per tenant at which all tenants together stay within `total_byte_rate`.
double compute_tenant_limit(const std::map<std::string_view, double>& tenant_demands, double total_byte_rate) {
  std::vector<double> demands;
  demands.reserve(tenant_demands.size());
  for (const auto& [tenant, demand] : tenant_demands) {
    demands.push_back(demand);
  }
  std::ranges::sort(demands);
  for (size_t i = 0; i < demands.size(); ++i) {
    const double share = total_byte_rate / static_cast<double>(demands.size() - i);
    if (demands[i] > share) {
      return share;
    }
    total_byte_rate -= demands[i];
  }
  return INFINITY;
}

}  // namespace

bool Admission::is_established(const IngressStream& stream) const {
  return stream.admission.priority_time < overload_time_ - kEstablishedAge;
}

double Admission::get_load_limit() const {
  const ClusterMap& map = context_.map.get();
  ptrdiff_t min_node_count = PTRDIFF_MAX;
  for (const StageSpec& stage : map.pipelines.back().stages) {
    min_node_count = std::min(min_node_count, std::ranges::count_if(map.nodes, [&](const NodeInfo& node) {
                                return node.role == stage.role && node.state != NodeState::kRemoved;
                              }));
  }
  // The survivors of one failure must be able to carry the load. A single node has no survivor to plan for.
  return min_node_count < 2 ? 0.9 : 1 - 1 / static_cast<double>(min_node_count);
}

std::string_view Admission::check_new_stream(const std::string& tenant) const {
  if (!is_enabled_ || (!byte_rate_limit_ && (pipeline_load_ < kMinLoadLimit || pipeline_load_ < get_load_limit()))) {
    return {};
  }
  double total_demand = 0;
  for (const auto& [name, demand] : tenant_demands_) {
    total_demand += demand;
  }
  // A tenant below its share displaces the excess of another. A shard without traffic knows no shares.
  const auto own = tenant_demands_.find(tenant);
  const bool is_below_share = own == tenant_demands_.end()
                                  ? total_demand > 0
                                  : own->second < 0.9 * total_demand / static_cast<double>(tenant_demands_.size());
  return is_below_share ? "" : "the pipeline has no headroom for a new stream";
}

std::string_view Admission::check_chunk(const IngressStream& stream, const ChunkInfo& chunk,
                                        bool is_backup_stalled) const {
  if (is_backup_stalled &&
      context_.pool.get_used_bytes(Reserve::kInput) > context_.pool.get_share_bytes(Reserve::kInput) / 8 * 3) {
    // Waiting chunks would take the memory that the streams of healthy partitions need (I3).
    return "the ingress partition's backup does not answer";
  }
  const bool is_end_marker = chunk.is_last && chunk.byte_count == 0;
  return stream.admission.refused_byte_rate && !is_end_marker && !is_starved(stream) ? "the pipeline is overloaded"
                                                                                     : "";
}

bool Admission::is_starved(const IngressStream& stream) const {
  return stream.get_backlog_bytes() == 0 && context_.loop.get_time() - stream.admission.chunk_time > kMaxRefusalTime;
}

void Admission::count_delivered_bytes(uint64_t byte_count) {
  delivered_byte_rate_.add(static_cast<double>(byte_count), context_.loop.get_time());
}

void Admission::update(const std::function<std::vector<IngressStream*>()>& list_streams) {
  const double pipeline_load = selector_.get_pipeline_load();
  pipeline_load_ = pipeline_load;
  unsaturated_time_ = context_.transport.is_saturated() ? unsaturated_time_ : context_.loop.get_time();
  tenant_demands_.clear();
  if (!is_enabled_ ||
      (pipeline_load < kMinLoadLimit && !byte_rate_limit_ && get_saturation_time() < kOverloadSaturationTime)) {
    return;
  }
  const std::vector<IngressStream*> streams = list_streams();
  const TimePoint now = context_.loop.get_time();
  overload_time_ = byte_rate_limit_ ? overload_time_ : now;
  const double delivered_byte_rate = std::max(delivered_byte_rate_.get_rate(now), 1.0);
  const double heavy_byte_rate = 4 * delivered_byte_rate / static_cast<double>(streams.size() + 1);
  double live_backlog_bytes = 0;
  double overdue_backlog_bytes = 0;
  double established_backlog_bytes = 0;
  for (IngressStream* stream : streams) {
    StreamAdmission& state = stream->admission;
    const double demand = get_demand(*stream, now);
    tenant_demands_[stream->get_log().get_record().info.tenant] += demand;
    const double backlog_bytes = stream->is_recovering() ? 0 : static_cast<double>(stream->get_backlog_bytes());
    live_backlog_bytes += backlog_bytes;
    overdue_backlog_bytes += stream->is_catch_up_overdue(now) ? backlog_bytes : 0;
    established_backlog_bytes += is_established(*stream) ? backlog_bytes : 0;
    // The slow meter reaches only this share of a steady rate.
    const double warm_up_factor = 1 - std::exp(-to_seconds(now - state.start_time) / 30);
    if (!state.refused_byte_rate && demand > heavy_byte_rate && !stream->is_recovering() &&
        demand * warm_up_factor > 3 * state.established_byte_rate.get_rate(now)) {
      state.priority_time = now;
    }
  }
  // Streams that yield can saturate a stage, but not raise its load above 1.
  const double excess_bytes = pipeline_load > 1 ? live_backlog_bytes : overdue_backlog_bytes;
  const double max_backlog_s = reroute_time_ > now - kReplayTime ? kReplayOverloadBacklogS : kOverloadBacklogS;
  update_byte_rate_limit(pipeline_load > kSaturatedLoad && excess_bytes > max_backlog_s * delivered_byte_rate);
  if (byte_rate_limit_) {
    // Once established streams have saturated the shard, sparing them again would repeat that.
    has_saturated_shard_ |= get_saturation_time() > kSevereSaturationTime;
    const bool is_severe = has_saturated_shard_ ||
                           established_backlog_bytes > std::min(kSevereBacklogS * delivered_byte_rate,
                                                                static_cast<double>(log_.get_capacity_bytes()) / 3);
    if (select_refused_streams(streams, !is_severe) == 0 && pipeline_load < 1 && get_saturation_time() == 0s) {
      byte_rate_limit_.reset();
      has_saturated_shard_ = false;
    }
  }
}

void Admission::update_byte_rate_limit(bool is_stage_overloaded) {
  const TimePoint now = context_.loop.get_time();
  const double delivered_byte_rate = delivered_byte_rate_.get_rate(now);
  if (is_stage_overloaded) {
    byte_rate_limit_ = delivered_byte_rate * kDrainFactor;
  } else if (get_saturation_time() >= kOverloadSaturationTime) {
    // The taps' backlog arrives in bursts, so the limit follows the highest recent rate.
    byte_rate_limit_ = std::max(delivered_byte_rate * kDrainFactor, byte_rate_limit_.value_or(0) * kSaturatedFactor);
  } else if (byte_rate_limit_ && pipeline_load_ < 0.8 && get_saturation_time() == 0s) {
    // With the pipeline half idle, nothing is gained by a slow start.
    byte_rate_limit_ =
        std::max(*byte_rate_limit_ * (pipeline_load_ < 0.5 && !has_saturated_shard_ ? 1.25 : kRecoveryFactor), 1e5);
  }
}

size_t Admission::select_refused_streams(std::span<IngressStream* const> streams, bool spares_established) {
  const TimePoint now = context_.loop.get_time();
  const auto is_spared = [&](const IngressStream& stream) { return spares_established && is_established(stream); };
  // The tenants share what the spared streams leave.
  double shared_byte_rate = *byte_rate_limit_;
  std::map<std::string_view, double> demands;
  for (const IngressStream* stream : streams) {
    if (is_spared(*stream)) {
      shared_byte_rate -= get_demand(*stream, now);
    } else {
      demands[stream->get_log().get_record().info.tenant] += get_demand(*stream, now);
    }
  }
  const double tenant_limit = compute_tenant_limit(demands, std::max(shared_byte_rate, 0.0));
  std::vector<IngressStream*> ordered(streams.begin(), streams.end());
  std::ranges::stable_sort(ordered, {}, [](const IngressStream* stream) { return stream->admission.priority_time; });
  std::map<std::string_view, double> admitted_rates;
  size_t refused_count = 0;
  for (IngressStream* stream : ordered) {
    double& admitted_rate = admitted_rates[stream->get_log().get_record().info.tenant];
    const double demand = get_demand(*stream, now);
    const bool is_refused = !is_spared(*stream) && admitted_rate > tenant_limit;
    admitted_rate += is_spared(*stream) ? 0 : demand;
    if (stream->admission.refused_byte_rate && !is_refused) {
      // The meter has decayed, but the tap's demand has not.
      stream->admission.byte_rate.add(2 * std::max(demand - stream->admission.byte_rate.get_rate(now), 0.0), now);
    }
    stream->admission.refused_byte_rate = is_refused ? std::optional(demand) : std::nullopt;
    refused_count += is_refused ? 1 : 0;
  }
  return refused_count;
}

}  // namespace eagerpipe
