#pragma once

#include <deque>

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "stages/reassembly/flood_sampler.h"

namespace eagerpipe {

/// Whether the packets of `client` and `server` show more than an attempt. A spoofed source never completes a
/// handshake.
inline bool is_answered(uint8_t protocol, const DirectionCounters& client, const DirectionCounters& server) {
  return client.packet_count > 0 && server.packet_count > 0 && (protocol != kTcp || (client.tcp_flags & kAck) != 0);
}

/// Stands before the flow table during a flood. The first packets of a new flow wait here for up to a second. A flow
/// that continues starts as if they had not waited, and a FloodSampler gets the others.
class FloodFilter {
 public:
  struct Handlers {
    /// Adds a packet to the flow table.
    absl::FunctionRef<void(const DecodedPacket&, const PacketOrigin&, int64_t time_ns)> track_packet;
    /// For FloodSampler::Verdict::kProbe.
    absl::FunctionRef<void(std::span<const WaitingPacket* const> packets)> emit_probe;
  };

  explicit FloodFilter(StreamContext& context)
      : context_(context), second_end_ns_(context.get_clock_ns() + kSecondNs) {}

  /// Takes a packet that has no flow, and whose endpoints are in `key`.
  void add_packet(const FlowKey& key, const DecodedPacket& packet, const PacketOrigin& origin, int64_t time_ns,
                  Handlers handlers);
  /// Ends the waits that are over, or with `is_final` all. Returns false once the flood is over, and nothing waits.
  bool expire_packets(Handlers handlers, bool is_final = false);

  size_t get_state_bytes() const { return waiting_bytes_ + sampler_.get_state_bytes(); }

  void save(ByteWriter& writer) const;
  void load(ByteReader& reader);

 private:
  /// A SYN, its answer, and a repetition of each.
  static constexpr size_t kMaxPacketCount = 4;

  struct Entry {
    WaitingPacket packet;
    /// A hash of the endpoints; 0 once the packet has left.
    uint64_t key = 0;
    uint64_t clock_ns = 0;
    /// The position of the flow's previous packet, or 0.
    uint64_t previous_position = 0;
  };

  /// Oldest first.
  using FlowPackets = absl::InlinedVector<Entry*, kMaxPacketCount>;

  FlowPackets list_packets(uint64_t last_position);
  void push_entry(Entry entry, uint64_t& last_position);
  /// Passes the packets to the flow table if `is_tracked`, and marks them as gone.
  void release_packets(const FlowPackets& entries, bool is_tracked, Handlers handlers);
  void pop_entry(Handlers handlers);

  StreamContext& context_;
  /// In the order of their arrival. The first has `first_position_`.
  std::deque<Entry> entries_;
  uint64_t first_position_ = 1;
  /// By Entry::key. It is never iterated.
  absl::flat_hash_map<uint64_t, uint64_t> last_positions_;
  size_t waiting_bytes_ = 0;
  FloodSampler sampler_;
  /// By the clock.
  uint64_t second_end_ns_;
  /// New flows wait for at least this many further seconds. The first flows need one to expire.
  uint8_t remaining_second_count_ = 2;
};

}  // namespace eagerpipe
