#pragma once

#include <map>

#include <absl/container/flat_hash_set.h>

#include "stages/reassembly/flow.h"

namespace eagerpipe {

/// Finds a packet's flow; it does not own the flows.
///
/// VLAN and tunnel identifiers keep connections with equal endpoints apart, but the two directions of one connection
/// can have different ones, and those of a direction change with its path. So flows with equal endpoints form a group,
/// within which identifiers and sequence numbers select one. The selection does not depend on the order of the group,
/// which a snapshot does not keep.
class FlowTable {
 public:
  /// Orders the directions of the flows outside groups: the endpoints and the identifiers, the source index, which
  /// identifiers a packet must have, the expected sequence number, and the flow's serial number.
  using DirectionKey = std::tuple<std::array<uint64_t, 6>, uint8_t, uint8_t, uint32_t, uint64_t>;

  /// Endpoint `source_index` of `key` sent `packet`. Returns null if it belongs to no flow.
  Flow* find(const FlowKey& key, uint8_t source_index, const DecodedPacket& packet, int64_t time_ns) const {
    const auto position = groups_.find(key);
    Flow* const first = position == groups_.end() ? nullptr : *position;
    if (first != nullptr && first->next_in_group == nullptr && first->networks[source_index] == key.network &&
        !outside_groups_) [[likely]] {
      return first;
    }
    return first == nullptr && !outside_groups_ ? nullptr : select_flow(first, key, source_index, packet, time_ns);
  }

  /// Returns false if `flow` can be in no group and another such flow has its endpoints and serial number.
  bool insert(Flow& flow);
  /// Since `flow` was inserted, only change_flow has altered its identifiers and sequence numbers.
  void erase(Flow& flow);

  /// Calls `change()`, which may alter anything of `flow` but its endpoints and its position in the table.
  template <class Change>
  void change_flow(Flow& flow, Change change) {
    if (flow.is_outside_group != 0) [[unlikely]] {
      erase(flow);
    }
    change();
    if (flow.is_outside_group != 0) [[unlikely]] {
      insert(flow);
    }
  }

  size_t get_index_bytes() const { return outside_groups_ ? outside_groups_->size() * 128 : 0; }
  void reserve(size_t flow_count) { groups_.reserve(flow_count); }
  void prefetch(const Flow& flow) const { groups_.prefetch(&flow); }

  /// Stands for a key in the three steps of a prefetch, each of which reads what the previous one has loaded.
  struct HashedKey {
    size_t hash = 0;
  };
  HashedKey prefetch_slot(const FlowKey& key) const {
    const HashedKey hashed_key{KeyHash()(key)};
    groups_.prefetch(hashed_key);
    return hashed_key;
  }
  [[gnu::always_inline]] void prefetch_entry(HashedKey key) const {
    if (const auto position = groups_.find(key); position != groups_.end()) {
      prefetch_flow(**position);
    }
  }
  [[gnu::always_inline]] void prefetch_extension(HashedKey key) const {
    if (const auto position = groups_.find(key); position != groups_.end()) {
      eagerpipe::prefetch_extension(**position);
    }
  }

 private:
  /// Bounds the time of a search. Further flows with the same endpoints are in an ordered index, which is slower.
  static constexpr size_t kMaxGroupSize = 16;

  /// Abseil's hash has a seed that differs between processes.
  static inline const std::array<uint64_t, 5> kSeeds{absl::HashOf(1), absl::HashOf(2), absl::HashOf(3), absl::HashOf(4),
                                                     absl::HashOf(5)};

  static uint64_t mix_words(uint64_t left, uint64_t right) {
    const auto product = static_cast<unsigned __int128>(left) * right;
    return static_cast<uint64_t>(product >> 64) ^ static_cast<uint64_t>(product);
  }

  struct KeyHash {
    using is_transparent = void;
    size_t operator()(const FlowKey& key) const {
      return mix_words(mix_words(key.addresses[0][0] ^ kSeeds[0], key.addresses[0][1] ^ kSeeds[1]) ^ key.transport,
                       mix_words(key.addresses[1][0] ^ kSeeds[2], key.addresses[1][1] ^ kSeeds[3]) ^ kSeeds[4]);
    }
    size_t operator()(const Flow* flow) const { return (*this)(flow->key); }
    size_t operator()(HashedKey key) const { return key.hash; }
  };

  struct KeyEqual {
    using is_transparent = void;
    bool operator()(const Flow* flow, const FlowKey& key) const {
      prefetch_flow(*flow);
      return flow->key.has_same_endpoints(key);
    }
    /// The table has compared 7 bits of the hash, which suffices for a prefetch.
    bool operator()(const Flow* /*flow*/, HashedKey /*key*/) const { return true; }
    bool operator()(const Flow* left, const Flow* right) const { return left == right || (*this)(left, right->key); }
  };

  Flow* select_flow(Flow* first, const FlowKey& key, uint8_t source_index, const DecodedPacket& packet,
                    int64_t time_ns) const;

  /// The first flow of each group.
  absl::flat_hash_set<Flow*, KeyHash, KeyEqual> groups_;
  /// Null while empty.
  std::unique_ptr<std::map<DirectionKey, Flow*>> outside_groups_;
};

}  // namespace eagerpipe
