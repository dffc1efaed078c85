#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/route_messages.h"
#include "routing/link_cache.h"
#include "routing/link_monitor.h"
#include "routing/routing_settings.h"
#include "routing/slow_start.h"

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

  /// `stage_index` is the stage to choose from. `on_available` runs when a candidate becomes usable. `on_slow`
  /// runs when one is so much slower than the others that its streams should leave without waiting for a checkpoint.
  NodeSelector(const ShardContext& context, const RoutingSettings& settings, size_t stage_index,
               std::function<void()> on_available, std::function<void(const RouteReset&)> on_slow);

  /// Empty if no candidate is connected.
  std::optional<Choice> choose_shard(const RouteOpen& route);
  /// Whether a planned move of a stream with `byte_rate` from `source` would find a shard that can take it. Other
  /// producers' notices may have caused the request, and an idle producer does not know that a shard is slow.
  bool has_move_target(ShardId source, double byte_rate);

  /// The highest mean load of this stage or a later one.
  double get_pipeline_load() const { return pipeline_load_; }
  /// Whether no connected candidate has room for more stage state, in itself and in the stages after it.
  bool is_pipeline_full() const { return is_pipeline_full_; }
  size_t get_candidate_count() const { return candidates_.size(); }

 private:
  struct Candidate {
    ShardId shard;
    uint64_t incarnation = 0;
    bool is_draining = false;
    /// At the last update.
    bool was_connected = false;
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
    LinkMonitor link_monitor;
    /// Grows while is_slow holds, and shrinks otherwise.
    Duration slow_time{};
    /// Its streams were once rerouted, so its link has had a backlog and shown its capacity.
    bool was_slow = false;
  };

  struct Option {
    Candidate* candidate;
    Link* link;
    Duration queue_delay;
    /// For comparing shards.
    double load;
    /// From slow_start_. `load` is divided by it.
    double weight;

    bool has_room_for_state() const { return candidate->report.has_room_for_state(); }
    double get_load_per_byte_rate() const {
      return candidate->report.load_per_byte_rate * candidate->congestion_factor / weight;
    }
    /// A shard in its slow start is often the least loaded, but one elephant would be many times its share.
    bool is_share_too_small(double byte_rate, double mean_load) const {
      return weight < 1 && byte_rate * get_load_per_byte_rate() > mean_load;
    }
  };

  void update_candidates();
  void handle_report(ShardId shard, ByteView body);
  void update_loads();
  void update_pipeline_load(const std::vector<Option>& options);
  void detect_lost_shards();
  void advance_slow_start(const std::vector<Option>& options);
  /// Whether frames to `restricted` wait far longer than those to most other nodes, although it has less load.
  static bool has_slower_ports(const Option& restricted, const std::vector<Option>& options);
  void detect_slow_shards(const std::vector<Option>& options);
  /// Whether `option` has a backlog, and most shards of other nodes are several times faster.
  bool is_slow(const Option& option, const std::vector<Option>& options) const;
  /// Whether the link to `candidate` drains about as fast as any has. Its streams would then have the same backlog on a
  /// link that is idle now.
  bool has_usual_rate(const Candidate& candidate) const;
  static double compute_mean_load(const std::vector<Option>& options);
  void update_congestion_factors(const std::vector<Option>& options);
  static void notify_overloaded_shards(const std::vector<Option>& options);
  std::vector<Option> get_options();
  const Option& choose_option(std::vector<Option>& options, const RouteOpen& route) const;

  const ShardContext& context_;
  RoutingSettings settings_;
  size_t stage_index_;
  std::function<void(const RouteReset&)> on_slow_;
  std::vector<Candidate> candidates_;
  SlowStart slow_start_;
  double pipeline_load_ = 0;
  bool is_pipeline_full_ = false;
  Duration median_delay_{};
  LinkCache links_;
  MapView::Subscription map_subscription_;
  Timer timer_;
};

}  // namespace eagerpipe
