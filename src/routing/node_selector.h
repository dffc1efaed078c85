#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/route_messages.h"
#include "routing/link_cache.h"
#include "routing/routing_settings.h"

namespace eagerpipe {

/// The load that a queueing delay adds. It separates shards that are all fully busy, and reveals saturated ports.
double get_queueing_penalty(Duration queue_delay);

RouteReset make_hop_lost_reset(const ClusterMap& map, ShardId hop);

/// Chooses the shard of the next stage for a producer's streams, by live load. It keeps a link to each candidate, so a
/// route needs no handshake and a dead shard is never chosen.
class NodeSelector {
 public:
  struct Choice {
    ShardId shard;
    Link* link = nullptr;
  };

  /// `stage_index` is the stage to choose from. `on_available` runs when a candidate becomes usable.
  NodeSelector(const ShardContext& context, const RoutingSettings& settings, size_t stage_index,
               std::function<void()> on_available);

  /// Empty if no candidate is connected.
  std::optional<Choice> choose_shard(const RouteOpen& route);

  /// The highest mean load of this stage or a later one.
  double get_pipeline_load() const { return pipeline_load_; }
  size_t get_candidate_count() const { return candidates_.size(); }

 private:
  struct Candidate {
    ShardId shard;
    bool is_draining = false;
    LoadReport report;
    /// What this producer has added, and the report does not show yet.
    double assigned_load = 0;
    uint32_t assigned_count = 0;
    /// How much more its load counts. The report covers only compute time, so this learns that the ports are slower.
    double congestion_factor = 1;
    /// The share of recent updates in which its link was congested.
    double congested_share = 0;
    /// The average, over about 3 s, of its link's delay minus the median link's.
    Duration excess_delay{};
  };

  struct Option {
    Candidate* candidate;
    Link* link;
    Duration queue_delay;
    /// For comparing shards.
    double load;

    double get_load_per_byte_rate() const {
      return candidate->report.load_per_byte_rate * candidate->congestion_factor;
    }
  };

  void update_candidates();
  void handle_report(ShardId shard, ByteView body);
  void update_loads();
  void update_congestion_factors(const std::vector<Option>& options);
  static void notify_overloaded_shards(const std::vector<Option>& options);
  std::vector<Option> get_options();
  const Option& choose_option(std::vector<Option>& options, const RouteOpen& route) const;

  const ShardContext& context_;
  RoutingSettings settings_;
  size_t stage_index_;
  std::vector<Candidate> candidates_;
  double pipeline_load_ = 0;
  Duration median_delay_{};
  LinkCache links_;
  MapView::Subscription map_subscription_;
  Timer timer_;
};

}  // namespace eagerpipe
