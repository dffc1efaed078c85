#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/paced_snapshot.h"
#include "eagerpipe/stream.h"
#include "stages/reassembly/flood_filter.h"
#include "stages/reassembly/flow_table.h"
#include "stages/reassembly/reassembly_stage.h"
#include "stages/reassembly/stream_context.h"
#include "stages/reassembly/tcp_connection.h"
#include "stages/reassembly/tcp_reassembler.h"

namespace eagerpipe {

/// Of a closed TCP flow. It is also the longest time for which a timer is set, so that a close never has to move one.
inline constexpr uint64_t kClosedTimeoutNs = 30 * kSecondNs;

/// One stream's flows: assigns packets to them, and ends them by timeout, at the state limit or with the stream.
///
/// Each flow has one timer in a heap. A packet does not move the timer: a timer that fires early is set again. The
/// heap gives every order that the output depends on; the hash table is never iterated.
class FlowTracker {
 public:
  FlowTracker(const StreamInfo& stream, StreamContext& context);

  void add_packet(const DecodedPacket& packet, const PacketOrigin& origin, int64_t time_ns);

  const FlowTable& get_table() const { return flows_; }

  /// Whether so many packets find their flow outside the cache that a FlowPrefetcher pays off.
  bool has_cold_flows() const { return cold_packet_permille_ >= 125; }

  /// Whether `packet` has the next bytes of an open TCP flow.
  bool continues_connection(const DecodedPacket& packet) const;

  /// Whether `packet` acknowledges the last bytes of a TCP flow that has had a packet within the last second.
  bool acknowledges_recent_data(const DecodedPacket& packet) const;

  /// Ends the flows that timed out.
  void expire() {
    if (flood_ != nullptr) [[unlikely]] {
      expire_waiting_packets(false);
    }
    while (!timers_.empty() && timers_.front().clock_ns <= context_.get_clock_ns()) [[unlikely]] {
      fire_timer();
    }
  }

  /// Ends one flow because the stream ends. Returns false if there was none.
  bool shut_down_flow();

  bool has_flows() const { return !timers_.empty() || flood_ != nullptr; }
  size_t get_state_bytes() const {
    return get_flow_bytes() + tcp_.get_state_bytes() + (flood_ != nullptr ? flood_->get_state_bytes() : 0);
  }

  void save(ByteWriter& writer) const;
  /// As PacedSnapshotSource. `save_head` and `save_tail` write what precedes and follows the output of `save`.
  bool begin_paced_snapshot(absl::FunctionRef<void(ByteWriter&)> save_head,
                            absl::FunctionRef<void(ByteWriter&)> save_tail);
  std::optional<Bytes> continue_paced_snapshot();
  void load(ByteReader& reader, uint8_t version);
  /// What version 6 snapshots end with, unless they have no flow.
  void save_flood_state(ByteWriter& writer) const;
  void load_flood_state(ByteReader& reader);

 private:
  /// A Flow and its share of the heap and the hash table. Eviction depends on this constant.
  static constexpr size_t kFlowStateBytes = 640;
  /// Both copies of a SYN are retransmitted within this time.
  static constexpr int64_t kMaxHoldNs = 5 * kSecondNs;

  struct Timer {
    uint64_t clock_ns = 0;
    /// Orders equal times, first set first.
    uint64_t serial_number = 0;
    std::unique_ptr<Flow> flow;

    bool operator>(const Timer& other) const {
      return clock_ns != other.clock_ns ? clock_ns > other.clock_ns : serial_number > other.serial_number;
    }
  };

  static_assert(sizeof(Flow) + sizeof(Timer) + 2 * sizeof(Flow*) <= kFlowStateBytes);

  /// The timers at the start of a paced snapshot, whose flows may since have been freed.
  struct Snapshot {
    struct Entry {
      std::array<uint64_t, 2> order;
      Flow* flow;
    };

    PacedSnapshot<const Flow*> progress;
    std::vector<Entry> entries;
  };

  static std::pair<int64_t, uint32_t> get_waiting_key(const Flow& flow) {
    return {flow.extension->early_segments.front().time_ns, flow.index};
  }

  size_t get_flow_bytes() const {
    return timers_.size() * kFlowStateBytes + extension_bytes_ + flows_.get_index_bytes();
  }

  /// Calls `change()`, and updates what depends on the state of `flow`.
  template <class Change>
  void change_flow(Flow& flow, Change change);

  /// Returns the open TCP flow whose next sequence number `packet` has, or null. Sets the packet's `direction`.
  const Flow* find_open_connection(const DecodedPacket& packet, Direction& direction) const;

  /// Finds or creates the flow of `packet`, and holds the packet or adds it. With `may_wait`, a flood delays a new
  /// flow.
  [[gnu::always_inline]] inline void dispatch_packet(const DecodedPacket& packet, const PacketOrigin& origin,
                                                     int64_t time_ns, bool may_wait);
  /// Counts a new flow, and returns whether `flood_` must see its packet.
  bool detect_flood();
  [[gnu::noinline]] void track_without_wait(const DecodedPacket& packet, const PacketOrigin& origin, int64_t time_ns);
  /// Gives the later stages a flow that is only in a flood's summary, so that they can still count it as a probe.
  void emit_probe(std::span<const WaitingPacket* const> packets);
  [[gnu::noinline]] void expire_waiting_packets(bool is_final);
  [[gnu::always_inline]] inline void add_to_flow(Flow& flow, uint8_t source_index, const DecodedPacket& packet,
                                                 const PacketOrigin& origin, int64_t time_ns);

  /// Returns false, for the caller to add the segment, unless it must wait; see parallel_connection.h. After true,
  /// `flow` may have been evicted.
  [[gnu::noinline]] bool hold_segment(Flow& flow, uint8_t source_index, const DecodedPacket& packet,
                                      const PacketOrigin& origin, int64_t time_ns);
  bool can_hold_segments(const Flow& flow) const;
  /// Adds the held segments to `flow`, as if they had not waited.
  void release_held_segments(Flow& flow);
  /// Starts a flow with the first held segment of `flow`, and dispatches the others.
  [[gnu::noinline]] void start_parallel_flow(Flow& flow);

  /// Handles a TCP segment that contradicts `flow`, or that follows one which did.
  void add_disputed_segment(Flow& flow, uint8_t source_index, const DecodedPacket& packet, const PacketOrigin& origin,
                            int64_t time_ns);
  /// Adds the candidates to a new connection if `is_accepted(candidate)`, or else counts them in the current one.
  template <class Predicate>
  void resolve_candidates(Flow& flow, Predicate is_accepted);
  /// Handles a TCP segment of a flow with early segments. Returns false, for the caller to add it, after releasing
  /// them.
  bool add_beside_early_segments(Flow& flow, uint8_t source_index, const DecodedPacket& packet,
                                 const PacketOrigin& origin, int64_t time_ns);
  /// Starts the next connection with the early segments of endpoint `source_index`, by default the first one's.
  void release_early_segments(Flow& flow, std::optional<uint8_t> source_index = std::nullopt);
  /// `segments` have waited in the direction of `packet`, which belongs to `flow`. Adds those that it continues to
  /// `flow`. The others are of earlier connections that the other direction lacks, and become flows that end at once.
  void resolve_earlier_segments(Flow& flow, const std::vector<CandidateSegment>& segments, const DecodedPacket& packet);
  /// Precedes the end of `flow`, which then has the last connection.
  void resolve_waiting_segments(Flow& flow);
  /// Releases the oldest early segments while memory is short.
  void limit_early_segments();
  /// Ends the connection of `flow`, and starts that of `packet` in its place.
  void restart_flow(Flow& flow, uint8_t source_index, const DecodedPacket& packet, int64_t time_ns);
  void track_packet(Flow& flow, uint8_t source_index, const DecodedPacket& packet, const PacketOrigin& origin,
                    int64_t time_ns);

  void count_packet(Flow& flow, Direction direction, const DecodedPacket& packet, const PacketOrigin& origin,
                    int64_t time_ns) {
    flow.count_packet(direction, packet, origin, time_ns);
    if (const PacketObserver* observer = context_.get_settings().observer) [[unlikely]] {
      (*observer)(flow, origin);
    }
  }

  Flow& create_flow(const FlowKey& key, uint8_t source_index, const DecodedPacket& packet, int64_t time_ns,
                    uint32_t first_sequence_number);

  /// Fills in a flow that has only its key, its index and its position in flows_.
  void start_flow(Flow& flow, uint8_t source_index, const DecodedPacket& packet, int64_t time_ns,
                  uint32_t first_sequence_number);
  /// As start_flow, without the FlowStartRecord.
  void describe_flow(Flow& flow, uint8_t source_index, const DecodedPacket& packet, int64_t time_ns);
  void add_datagram(Flow& flow, Direction direction, const DecodedPacket& packet, int64_t time_ns);
  FlowSummary summarize(Flow& flow, FlowEndReason reason) const;
  void emit_flow_end(Flow& flow, FlowEndReason reason);
  void remove_flow(std::unique_ptr<Flow> flow, FlowEndReason reason);
  /// Ends 1/32 of the flows, or up to 1/8 if those are finished, in the order of flow_eviction.h.
  void evict_flows();

  void save_counts(ByteWriter& writer) const;
  /// Precedes a change or the removal of `flow` during a paced snapshot.
  [[gnu::noinline]] void preserve_flow(Flow& flow);

  uint64_t get_deadline_ns(const Flow& flow) const;
  void set_timer(std::unique_ptr<Flow> flow);
  std::unique_ptr<Flow> pop_timer();
  void fire_timer();

  StreamContext& context_;
  FlowTable flows_;
  /// A min-heap that owns the flows.
  std::vector<Timer> timers_;
  /// The flows with early segments, by the first one's time and the flow's index.
  std::map<std::pair<int64_t, uint32_t>, Flow*> waiting_flows_;
  TcpReassembler tcp_;
  /// With the flows' indexes, these are 0 to timers_.size() + free_indexes_.size() - 1.
  std::vector<uint32_t> free_indexes_;
  uint64_t first_flow_id_;
  uint64_t started_flow_count_ = 0;
  uint64_t timer_count_ = 0;
  /// When the last flow timed out, or 0.
  uint64_t timeout_clock_ns_ = 0;
  /// Null unless a paced snapshot is in progress.
  std::unique_ptr<Snapshot> snapshot_;
  /// Null unless there is a flood.
  std::unique_ptr<FloodFilter> flood_;
  /// The new flows less the answered ones, and less the settings' rate for each second until `unanswered_second_`.
  uint32_t unanswered_count_ = 0;
  /// Of the clock, modulo 2^32.
  uint32_t unanswered_second_ = 0;
  /// A moving average of the packets whose flow has probably left the cache. No output or snapshot depends on it.
  uint32_t cold_packet_permille_ = 0;
  uint32_t extension_bytes_ = 0;
};

template <class Change>
void FlowTracker::change_flow(Flow& flow, Change change) {
  if (snapshot_ != nullptr) [[unlikely]] {
    preserve_flow(flow);
  }
  const size_t own_bytes = flow.get_extension_bytes();
  tcp_.limit_unacknowledged_bytes(extension_bytes_, own_bytes);
  extension_bytes_ -= own_bytes;
  if (flow.has_early_segments()) [[unlikely]] {
    waiting_flows_.erase(get_waiting_key(flow));
  }
  flows_.change_flow(flow, change);
  if (flow.has_early_segments()) [[unlikely]] {
    waiting_flows_.emplace(get_waiting_key(flow), &flow);
  }
  if (const size_t size = flow.get_extension_bytes(); size > 0) {
    extension_bytes_ += size;
  } else {
    flow.extension.reset();
  }
}

void FlowTracker::add_to_flow(Flow& flow, uint8_t source_index, const DecodedPacket& packet, const PacketOrigin& origin,
                              int64_t time_ns) {
  const Direction direction = flow.get_direction(source_index);
  if ((flow.has_waiting_segments() || classify_segment(flow, direction, packet) != SegmentClass::kCurrentConnection) &&
      !is_earlier_copy_of_syn(flow, direction, packet, time_ns)) [[unlikely]] {
    add_disputed_segment(flow, source_index, packet, origin, time_ns);
  } else {
    track_packet(flow, source_index, packet, origin, time_ns);
  }
}

}  // namespace eagerpipe
