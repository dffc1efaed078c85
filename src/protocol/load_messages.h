// The control messages of a Service::kRoute link. Rates are bytes per second of the consuming stage's input.
#pragma once

#include <cstdint>

#include "base/identifiers.h"
#include "base/queue_meter.h"

namespace eagerpipe {

/// The load of a whole stage, for admission.
struct StageSummary {
  /// The demand divided by the summed capacity of the usable shards.
  float utilization = 0;
  /// The same without the largest node. If a node is already lost or unusable, it equals `utilization`.
  float survivor_utilization = 0;
  /// The standing delay of the median shard, including the link to it.
  float standing_delay_s = 0;

  void serialize(auto& archive) { archive(utilization, survivor_utilization, standing_delay_s); }
};

/// From a stage shard to its producers.
struct LoadReport {
  static constexpr uint8_t kType = 11;

  QueueSignal run_queue;
  /// The rate at which the links of many producers had a standing delay. 0 means that no such limit is known.
  float port_capacity = 0;
  /// The network delay that the links from at least two nodes have, which is therefore due to this shard's ports.
  float input_delay_s = 0;
  /// The delay that all links to the next stage have in common, which is therefore due to this shard's ports.
  float output_delay_s = 0;
  /// The nominal duration of filler work divided by its measured duration.
  float filler_speed = 1;
  /// The sum of the streams' rates without replay, and the part of it that belongs to heavy streams.
  float demand = 0;
  float heavy_demand = 0;
  /// The bytes of input per byte at ingress. 0 means unknown; the demand is then sent in bytes at ingress.
  float input_ratio = 0;
  uint32_t stream_count = 0;
  /// The streams whose rate is not known yet.
  uint32_t new_stream_count = 0;
  uint32_t producer_count = 1;
  /// The maximum of each field over all later stages.
  StageSummary downstream;
  /// False if the stage state is at its limit in this shard, or on every route from it.
  bool has_room_for_state = true;
  /// False if the shard reaches no shard of the next stage, so that every route through it fails.
  bool has_next_hop = true;

  void serialize(auto& archive) {
    archive(run_queue, port_capacity, input_delay_s, output_delay_s, filler_speed, demand, heavy_demand, input_ratio,
            stream_count, new_stream_count, producer_count, downstream, has_room_for_state, has_next_hop);
  }
};

/// From a producer to a stage shard, in each interval in which the shard exceeds its share or its link is congested.
struct OverloadNotice {
  static constexpr uint8_t kType = 12;

  /// The fraction of the shard's demand that exceeds its share.
  float excess_fraction = 0;
  /// The rate of the heaviest stream that fits the share of another shard, as a fraction of this shard's demand.
  float max_stream_fraction = 0;
  /// The shard has a standing delay or a growing backlog, and the median shard does not.
  bool is_urgent = false;
  /// The producer's node, the rate and the network delay of its link, and the usual delay of its other links.
  NodeId node = 0;
  float link_rate = 0;
  float network_delay_s = 0;
  float usual_network_delay_s = 0;

  void serialize(auto& archive) {
    archive(excess_fraction, max_stream_fraction, is_urgent, node, link_rate, network_delay_s, usual_network_delay_s);
  }
};

}  // namespace eagerpipe
