#pragma once

#include <absl/container/flat_hash_map.h>

#include "archive/lane_packets.h"
#include "archive/time_sampler.h"
#include "packets/packet_source.h"
#include "stages/reassembly/flow_tracker.h"
#include "stages/reassembly/fragment_table.h"

namespace eagerpipe {

/// A capture record, by its offset in the stream and the chunk in which it ends.
struct RecordPosition {
  uint64_t offset = 0;
  uint64_t sequence = 0;

  auto operator<=>(const RecordPosition&) const = default;
};

/// Finds the records of some endpoints, and divides them into flows with the code of the reassembly stage. So a query
/// agrees with the events about fragments, tunnels, reused ports and mirrored copies.
class FlowAssigner {
 public:
  struct TimedRecord {
    RecordPosition position;
    int64_t time_ns = 0;
  };

  struct AssignedFlow {
    std::vector<TimedRecord> records;
    std::array<uint16_t, 2> vlan_ids{};
    uint32_t tunnel_id = 0;
    bool starts_with_syn = false;
    /// It was closed before its last packet.
    bool is_closed = false;
  };

  struct Endpoints {
    /// Otherwise the flows stay empty, which saves their reassembly.
    bool needs_flows = false;
    std::vector<RecordPosition> records;
    std::map<uint64_t, AssignedFlow> flows;
  };

  explicit FlowAssigner(const ReassemblySettings& settings);

  /// `hash` is from hash_endpoints. It precedes the packets.
  void add_endpoints(uint64_t hash, bool needs_flows) {
    endpoints_[hash].needs_flows |= needs_flows;
    needs_stage_ |= needs_flows;
  }
  /// Returns whether the record is, or may be, of one of the endpoints.
  bool add_packet(const ArchivedPacket& packet);
  /// Follows the last packet, and sorts all records.
  void finish();

  const Endpoints& get_endpoints(uint64_t hash) const { return endpoints_.at(hash); }
  /// Some datagram of the endpoints has fragments, which no chunk's filter shows.
  bool has_fragments() const { return has_fragments_; }

 private:
  using Records = std::vector<TimedRecord>;

  /// `records` are those that `origin` counts.
  bool add_decoded(DecodeStatus status, DecodedPacket& packet, const PacketOrigin& origin,
                   std::span<const TimedRecord> records);
  void add_fragment(DecodedPacket& packet, const PacketOrigin& origin, std::span<const TimedRecord> records);
  void run_stage(const ArchivedPacket& packet, bool is_selected);
  void assign_packet(const Flow& flow, const PacketOrigin& origin);

  const ReassemblySettings& settings_;
  absl::flat_hash_map<uint64_t, Endpoints> endpoints_;
  bool has_fragments_ = false;
  /// The records of each incomplete datagram, by its FlowKey.
  absl::flat_hash_map<std::array<uint64_t, 6>, Records> fragment_records_;
  /// The packets that the stage has not yet assigned, by their last offset, with their endpoints.
  std::multimap<uint64_t, std::pair<uint64_t, Records>> unassigned_packets_;
  DiscardedOutput output_;
  /// These three only reassemble fragments, to find their endpoints.
  PayloadHasher hasher_;
  StreamContext context_;
  FragmentTable fragments_;
  const PacketObserver observer_;
  /// It gets the packets of the endpoints that need flows, and the times of others, as a lane does.
  std::unique_ptr<Stage> stage_;
  std::unique_ptr<StreamProcessor> processor_;
  Bytes stage_input_;
  TimeSampler time_sampler_;
  bool needs_stage_ = false;
};

}  // namespace eagerpipe
