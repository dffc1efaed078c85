#pragma once

#include <absl/container/flat_hash_set.h>

#include "stages/reassembly/flow.h"

namespace eagerpipe {

/// Finds a packet's flow; it does not own the flows.
///
/// VLAN and tunnel identifiers keep connections with equal endpoints apart, but the two directions of one connection
/// can have different ones. So flows with equal endpoints form a group, within which identifiers and sequence numbers
/// select one. The selection does not depend on the order of the group, which a snapshot does not keep.
class FlowTable {
 public:
  /// Endpoint `source_index` of `key` sent `packet`. Returns null if it belongs to no flow.
  Flow* find(const FlowKey& key, uint8_t source_index, const DecodedPacket& packet) const {
    const auto position = groups_.find(key);
    Flow* const first = position == groups_.end() ? nullptr : *position;
    if (first != nullptr && first->next_in_group == nullptr && first->networks[source_index] == key.network)
        [[likely]] {
      return first;
    }
    return first == nullptr && !outside_groups_ ? nullptr : select_flow(first, key, source_index, packet);
  }

  /// Returns false if `flow` can be in no group and another such flow has its key.
  bool insert(Flow& flow);
  void erase(Flow& flow);

  void reserve(size_t flow_count) { groups_.reserve(flow_count); }
  void prefetch(const Flow& flow) const { groups_.prefetch(&flow); }

 private:
  /// Bounds the time of a search. Further flows with the same endpoints are found by their whole key alone.
  static constexpr size_t kMaxGroupSize = 16;

  /// Abseil's hash has a seed that differs between processes.
  template <bool kUsesNetwork>
  struct KeyHash {
    using is_transparent = void;
    size_t operator()(const FlowKey& key) const {
      const size_t hash = absl::HashOf(key.addresses[0][0], key.addresses[0][1], key.addresses[1][0],
                                       key.addresses[1][1], key.transport);
      return kUsesNetwork ? absl::HashOf(hash, key.network) : hash;
    }
    size_t operator()(const Flow* flow) const { return (*this)(flow->key); }
  };

  template <bool kUsesNetwork>
  struct KeyEqual {
    using is_transparent = void;
    bool operator()(const Flow* flow, const FlowKey& key) const {
      prefetch_flow(*flow);
      return flow->key.has_same_endpoints(key) && (!kUsesNetwork || flow->key.network == key.network);
    }
    bool operator()(const Flow* left, const Flow* right) const { return left == right || (*this)(left, right->key); }
  };

  template <bool kUsesNetwork>
  using FlowSet = absl::flat_hash_set<Flow*, KeyHash<kUsesNetwork>, KeyEqual<kUsesNetwork>>;

  Flow* select_flow(Flow* first, const FlowKey& key, uint8_t source_index, const DecodedPacket& packet) const;

  /// The first flow of each group.
  FlowSet<false> groups_;
  /// Null while empty.
  std::unique_ptr<FlowSet<true>> outside_groups_;
};

}  // namespace eagerpipe
