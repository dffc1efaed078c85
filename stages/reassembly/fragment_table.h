#pragma once

#include <list>
#include <map>
#include <optional>

#include "stages/reassembly/flow_key.h"
#include "stages/reassembly/segment_buffer.h"
#include "stages/reassembly/stream_context.h"

namespace eagerpipe {

/// Reassembles IPv4 and IPv6 fragments. The oldest datagram is dropped first, by timeout or at the state limit.
class FragmentTable {
 public:
  struct Datagram {
    Bytes captured;
    /// Before truncation.
    uint32_t size = 0;
    PacketOrigin origin;
  };

  /// Returns the datagram's payload if `fragment` completes it.
  std::optional<Datagram> add(const DecodedPacket& fragment, const PacketOrigin& origin, StreamContext& context);

  /// Drops the datagrams whose deadline is at or before `clock_ns`.
  void expire(uint64_t clock_ns, StreamContext& context) {
    while (!entries_.empty() && entries_.front().deadline_ns <= clock_ns) {
      drop_oldest(Anomaly::kFragmentIncomplete, context);
    }
  }

  size_t get_state_bytes() const { return state_bytes_; }

  void save(ByteWriter& writer) const;
  void load(ByteReader& reader, uint8_t version);

 private:
  struct Entry {
    /// The ports hold the fragment identification.
    FlowKey key;
    uint64_t deadline_ns = 0;
    /// 0 until the last fragment arrives.
    uint32_t total_bytes = 0;
    PacketOrigin origin;
    SegmentBuffer fragments;

    size_t get_state_bytes() const { return 320 + fragments.get_state_bytes(); }
    bool is_complete() const;
    Datagram concatenate() const;
  };
  using Entries = std::list<Entry>;

  struct KeyLess {
    bool operator()(const FlowKey& left, const FlowKey& right) const {
      return std::memcmp(&left, &right, sizeof left) < 0;
    }
  };

  void drop_oldest(Anomaly reason, StreamContext& context);
  void erase(Entries::iterator entry);

  /// In order of first arrival.
  Entries entries_;
  std::map<FlowKey, Entries::iterator, KeyLess> entries_by_key_;
  size_t state_bytes_ = 0;
};

}  // namespace eagerpipe
