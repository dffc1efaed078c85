#pragma once

#include <algorithm>
#include <vector>

#include <xxhash.h>

#include "eagerpipe/analysis_records.h"
#include "eagerpipe/serialization.h"

namespace eagerpipe {

/// A mirrored trunk shows a routed TCP connection once per VLAN. Each copy is a flow, but its requests happened once.
///
/// Only an event with equal content is dropped, so a decoy connection in another VLAN or tunnel can hide nothing.
class MirrorFilter {
 public:
  /// Whether a flow with the same endpoints and first sequence number, but another VLAN or tunnel, just had this event
  /// at this `event_index`.
  bool is_copy(const EventRecord& event, ByteView fields, uint32_t first_sequence_number, uint32_t event_index) {
    const FlowIdentity& flow = event.identity;
    const FlowIdentity connection{.flow_id = uint64_t{first_sequence_number} << 32 | event_index,
                                  .client_address = flow.client_address,
                                  .server_address = flow.server_address,
                                  .client_port = flow.client_port,
                                  .server_port = flow.server_port};
    const Entry entry{XXH3_64bits_withSeed(fields.data(), fields.size(), XXH3_64bits(&connection, sizeof connection)),
                      uint64_t{flow.tunnel_id} << 32 | std::bit_cast<uint32_t>(flow.vlan_ids),
                      static_cast<uint64_t>(event.time_ns)};
    const bool has_original = std::ranges::any_of(entries_, [&](const Entry& other) {
      return other.fingerprint == entry.fingerprint && other.network != entry.network &&
             std::max(entry.time_ns, other.time_ns) - std::min(entry.time_ns, other.time_ns) <= kMaxDelayNs;
    });
    if (!has_original) {
      if (entries_.size() >= kMaxEntryCount) {
        entries_.erase(entries_.begin());
      }
      entries_.push_back(entry);
    }
    return has_original;
  }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(entries_);
  }

 private:
  /// Copies of a packet are a router's latency apart.
  static constexpr size_t kMaxEntryCount = 8;
  static constexpr uint64_t kMaxDelayNs = 1'000'000'000;

  struct Entry {
    uint64_t fingerprint = 0;
    uint64_t network = 0;
    uint64_t time_ns = 0;

    template <class Archive>
    void serialize(Archive& archive) {
      archive(fingerprint, network, time_ns);
    }
  };

  /// The stream's latest events, oldest first.
  std::vector<Entry> entries_;
};

}  // namespace eagerpipe
