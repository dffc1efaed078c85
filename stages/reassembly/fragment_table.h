#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>

#include "stages/packet_parsing/flow_key.h"
#include "stages/reassembly/segment_buffer.h"
#include "stages/reassembly/stream_context.h"

namespace eagerpipe {

/// Reassembles the fragments of each FragmentKind. The oldest datagram is dropped first, by timeout or at the state
/// limit.
///
/// A sender reuses an identification long before the timeout (RFC 4963), so the fragments that are left of an earlier
/// datagram must not be joined to a later one.
class FragmentTable {
 public:
  struct Datagram {
    Bytes captured;
    /// Before truncation.
    uint32_t size = 0;
    PacketOrigin origin;
  };

  /// Identifies the datagram of `fragment`.
  static FlowKey make_key(const DecodedPacket& fragment);

  /// Returns the datagram's payload if `fragment` completes it.
  std::optional<Datagram> add(DecodedPacket fragment, const PacketOrigin& origin, StreamContext& context);

  /// Drops the datagrams whose deadline is at or before `clock_ns`.
  void expire(uint64_t clock_ns, StreamContext& context) {
    while (!entries_.empty() && entries_.front().deadline_ns <= clock_ns) {
      drop_entry(entries_.begin(), Anomaly::kFragmentIncomplete, context);
    }
  }

  size_t get_state_bytes() const { return indexes_ ? indexes_->state_bytes : 0; }

  void save(ByteWriter& writer) const;
  void load(ByteReader& reader, uint8_t version);

 private:
  struct FragmentSet {
    /// 0 until the last fragment arrives.
    uint32_t total_bytes = 0;
    PacketOrigin origin;
    SegmentBuffer fragments;

    /// Returns false if `fragment` differs from stored bytes.
    bool add_fragment(const DecodedPacket& fragment, const PacketOrigin& fragment_origin);
    bool is_complete() const;
    Datagram concatenate() const;
    void save(ByteWriter& writer) const;
    void load(ByteReader& reader, uint8_t version);
  };

  struct Entry {
    /// The ports hold the fragment identification, and the protocol's high byte the FragmentKind.
    FlowKey key;
    uint64_t deadline_ns = 0;
    /// StreamContext's clock at the last fragment.
    uint64_t last_clock_ns = 0;
    /// The datagrams of the same hosts that have started and been completed since the last fragment.
    uint32_t later_datagram_count = 0;
    /// An interruption had enough packets to use every identification.
    bool may_have_wrapped = false;
    FragmentSet all;
    /// The fragments since the last interruption, which may be those of a new datagram. Empty without one.
    FragmentSet recent;

    size_t get_state_bytes() const {
      return 512 + all.fragments.get_state_bytes() + recent.fragments.get_state_bytes();
    }
  };
  using Entries = std::list<Entry>;

  /// A FlowKey without the identification, the offset of the last fragment, and the identification.
  using OrderKey = std::tuple<std::array<uint64_t, 6>, uint64_t, uint32_t>;

  struct KeyLess {
    bool operator()(const FlowKey& left, const FlowKey& right) const {
      return std::memcmp(&left, &right, sizeof left) < 0;
    }
  };

  struct Indexes {
    std::map<FlowKey, Entries::iterator, KeyLess> by_key;
    std::map<OrderKey, Entries::iterator> by_order;
    /// Of all entries.
    size_t state_bytes = 0;
  };

  static OrderKey make_order_key(const FlowKey& key, uint64_t offset);
  /// Whether the fragments before `entry.recent`, to which `fragment` was just added, belong to another datagram.
  static bool has_stale_fragments(const Entry& entry, const DecodedPacket& fragment, StreamContext& context);

  /// Removes the entry of `key`, or returns a new one. `position` is set to its successor in entries_.
  Entry take_entry(const FlowKey& key, Entries::iterator& position, const StreamContext& context);
  /// Returns false if the table already has the entry's key.
  bool insert_entry(Entries::iterator position, Entry entry);
  Entry remove_entry(Entries::iterator position);
  void drop_entry(Entries::iterator position, Anomaly reason, StreamContext& context);
  /// Counts the complete datagram `entry` in the earlier entries of its hosts.
  void age_earlier_entries(const Entry& entry, StreamContext& context);

  /// In order of their deadlines.
  Entries entries_;
  /// Null until the first entry.
  std::unique_ptr<Indexes> indexes_;
};

}  // namespace eagerpipe
