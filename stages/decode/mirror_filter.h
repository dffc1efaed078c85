#pragma once

#include <algorithm>
#include <memory>

#include <cereal/types/memory.hpp>
#include <xxhash.h>

#include "eagerpipe/analysis_records.h"
#include "stages/events/expiring_table.h"

namespace eagerpipe {

/// A mirrored trunk shows a routed connection once per VLAN. Each copy is a flow, but its requests happened once.
///
/// Only an event with equal content is dropped, so a decoy connection in another VLAN or tunnel can hide nothing.
class MirrorFilter {
 public:
  /// Whether a flow with the same endpoints and first sequence number, but another VLAN or tunnel, just had this event
  /// at this `event_index`.
  bool is_tcp_copy(const EventRecord& event, ByteView fields, uint32_t first_sequence_number, uint32_t event_index,
                   int64_t stream_time_ns) {
    return is_copy(event, fields, uint64_t{first_sequence_number} << 32 | event_index, kMaxTcpDelayS, stream_time_ns);
  }

  /// Whether such a flow just had this event for the same `datagram`. A DNS identifier or the random bytes of a
  /// ClientHello make it unique; two networks can each have an equal DNS message with the identifier 0.
  bool is_udp_copy(const EventRecord& event, ByteView fields, ByteView datagram, int64_t stream_time_ns) {
    return datagram.size() >= 2 && (datagram[0] | datagram[1]) != 0 &&
           is_copy(event, fields, XXH3_64bits(datagram.data(), datagram.size()), kMaxUdpDelayS, stream_time_ns);
  }

  size_t get_state_bytes() const { return entries_ ? sizeof *entries_ + entries_->get_state_bytes() : 0; }

  void save_state(ByteWriter& writer) const { writer(entries_); }

  void load_state(ByteReader& reader, uint8_t version, int64_t stream_time_ns) {
    if (version >= 5) {
      reader(entries_);
      return;
    }
    uint32_t entry_count = 0;
    for (reader(entry_count); entry_count > 0; --entry_count) {
      uint64_t fingerprint = 0;
      Entry entry;
      reader(fingerprint, entry.network, entry.time_ns);
      add_entry(fingerprint, entry, kMaxTcpDelayS, stream_time_ns);
    }
  }

 private:
  static constexpr size_t kMaxEntryCount = 4096;
  static constexpr uint32_t kMaxTcpDelayS = 10;
  /// A later datagram can be a retransmission that took another route.
  static constexpr uint32_t kMaxUdpDelayS = 1;

  struct Entry {
    uint64_t network = 0;
    uint64_t time_ns = 0;
  };

  /// `message_id` is equal only for the copies of one message.
  bool is_copy(const EventRecord& event, ByteView fields, uint64_t message_id, uint32_t max_delay_s,
               int64_t stream_time_ns) {
    const FlowIdentity& flow = event.identity;
    const FlowIdentity connection{.flow_id = message_id,
                                  .client_address = flow.client_address,
                                  .server_address = flow.server_address,
                                  .client_port = flow.client_port,
                                  .server_port = flow.server_port};
    const uint64_t fingerprint =
        XXH3_64bits_withSeed(fields.data(), fields.size(), XXH3_64bits(&connection, sizeof connection));
    const Entry entry{uint64_t{flow.tunnel_id} << 32 | std::bit_cast<uint32_t>(flow.vlan_ids),
                      static_cast<uint64_t>(event.time_ns)};
    const Entry* const other = entries_ ? entries_->find(fingerprint, to_table_seconds(stream_time_ns)) : nullptr;
    const bool has_original = other != nullptr && other->network != entry.network &&
                              std::max(entry.time_ns, other->time_ns) - std::min(entry.time_ns, other->time_ns) <
                                  max_delay_s * uint64_t{1'000'000'000};
    if (!has_original) {
      add_entry(fingerprint, entry, max_delay_s, stream_time_ns);
    }
    return has_original;
  }

  void add_entry(uint64_t fingerprint, const Entry& entry, uint32_t max_delay_s, int64_t stream_time_ns) {
    if (!entries_) {
      entries_ = std::make_unique<ExpiringTable<Entry>>();
    }
    const uint32_t now_s = to_table_seconds(stream_time_ns);
    entries_->find_or_insert(fingerprint, now_s, 0) = {now_s, max_delay_s + 1, entry};
    entries_->enforce_limits(now_s, kMaxEntryCount);
  }

  /// The stream's latest events, by fingerprint. Null before the first.
  std::unique_ptr<ExpiringTable<Entry>> entries_;
};

}  // namespace eagerpipe
