#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include <cereal/types/map.hpp>

namespace eagerpipe {

/// A `flow_id` is a serial number, so other code can give a replayed flow the identifier of another stored flow. This
/// translates the identifiers of the stages to those of the results, and never gives two flows the same one.
class FlowIdMap {
 public:
  /// `endpoints_hash` is that of the `community_id`.
  void add_stored_flow(uint64_t stored_id, uint64_t endpoints_hash) {
    stored_flows_.try_emplace(stored_id, StoredFlow{endpoints_hash});
  }
  /// The stages' `flow_id` names the stored flow `stored_id`. Only the first pair of either has an effect.
  void add_pair(uint64_t flow_id, uint64_t stored_id);
  uint64_t translate_id(uint64_t flow_id, uint64_t endpoints_hash);

  /// The flow has no events after the current result.
  void end_flow(uint64_t flow_id) { expired_ids_.push_back(flow_id); }
  /// Call it only when all lines so far are translated.
  void remove_expired_ids();

  bool is_empty() const { return stored_flows_.empty() && stored_ids_.empty(); }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(stored_flows_, stored_ids_, expired_ids_);
  }

 private:
  struct StoredFlow {
    uint64_t endpoints_hash = 0;
    bool is_paired = false;

    template <class Archive>
    void serialize(Archive& archive) {
      archive(endpoints_hash, is_paired);
    }
  };

  /// By stored identifier.
  std::map<uint64_t, StoredFlow> stored_flows_;
  /// By the stages' identifier.
  std::map<uint64_t, uint64_t> stored_ids_;
  /// The stages' flows that have ended, or whose identifier is the stored one.
  std::vector<uint64_t> expired_ids_;
};

}  // namespace eagerpipe
