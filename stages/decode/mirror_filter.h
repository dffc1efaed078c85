#pragma once

#include <array>
#include <memory>
#include <optional>

#include "eagerpipe/analysis_records.h"
#include "stages/events/expiring_table.h"

namespace eagerpipe {

/// A mirrored trunk shows a routed connection once per VLAN. Each copy is a flow, but its requests happened once.
/// A mirror of several ports also duplicates packets within one VLAN.
///
/// Only an event with equal content is dropped, so a decoy connection in another VLAN or tunnel can hide nothing.
class MirrorFilter {
 public:
  struct Datagram {
    ByteView payload;
    uint16_t ip_identification = 0;
    /// Of the event among those of this datagram.
    uint32_t event_index = 0;
    /// The event's server has sent the flow's first datagram.
    bool starts_at_server = false;
    bool has_group_address = false;
  };

  /// Returns whether another flow with the same endpoints and first sequence number just had this event at this
  /// `event_index`. `message` is that of a DNS event.
  bool filter_tcp_event(EventRecord& event, ByteView fields, ByteView message, uint32_t first_sequence_number,
                        uint32_t event_index, int64_t stream_time_ns);

  /// Returns whether a copy of `datagram` just had this event.
  bool filter_udp_event(EventRecord& event, ByteView fields, const Datagram& datagram, int64_t stream_time_ns);

  /// Starts loading what get_state_bytes reads, and each event first.
  void prefetch_state() const {
    for (size_t offset = 0; state_ && offset < sizeof(State); offset += 64) {
      __builtin_prefetch(reinterpret_cast<const char*>(state_.get()) + offset);
    }
  }
  size_t get_state_bytes() const;
  void save_state(ByteWriter& writer) const;
  void load_state(ByteReader& reader, uint8_t version, int64_t stream_time_ns);

 private:
  struct Entry {
    uint64_t network = 0;
    uint64_t time_ns = 0;
  };

  /// The flow for which an event was reported.
  struct Origin {
    uint64_t flow_id = 0;
    std::array<uint16_t, 2> vlan_ids{};
    uint32_t tunnel_id = 0;
    TunnelType tunnel_type = TunnelType::kNone;
    uint8_t reserved = 0;
    /// Of the datagram, in a UdpEntry.
    uint16_t ip_identification = 0;
    uint32_t padding = 0;
  };

  struct UdpEntry {
    Entry entry;
    Origin origin;
  };

  /// The tables count milliseconds, so that a full one evicts no event of the last moment.
  struct State {
    /// The stream's latest events, by fingerprint.
    ExpiringTable<Entry> tcp_events;
    ExpiringTable<UdpEntry> udp_events;
    /// By the flow ID and the identifier of a DNS query that was a copy, and by the fingerprint of a query over TCP.
    ExpiringTable<Origin> origins;
    int64_t time_ns = 0;

    uint32_t get_time_ms() const { return static_cast<uint32_t>(time_ns / 1'000'000); }

    template <class Archive>
    void serialize(Archive& archive) {
      archive(tcp_events, udp_events, origins, time_ns);
    }
  };

  static Origin get_origin(const FlowIdentity& flow);

  /// An answer passes the VLANs in reverse order, so that of a DNS query which was a copy gets the flow ID, VLANs and
  /// tunnel of the original. `original` is set if `event` is a copy.
  void track_lookup(EventRecord& event, ByteView message, std::optional<Origin> original);

  /// Creates the state unless it exists, and advances its time.
  State& update_state(int64_t stream_time_ns);

  /// Null before the first event.
  std::unique_ptr<State> state_;
};

}  // namespace eagerpipe
