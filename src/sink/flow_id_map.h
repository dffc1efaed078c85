#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include <cereal/types/map.hpp>
#include <cereal/types/set.hpp>
#include <cereal/types/tuple.hpp>

namespace eagerpipe {

/// A `flow_id` is a serial number, so other code can give a replayed flow the identifier of another stored flow. This
/// translates the identifiers of the stages to those of the results, and never gives two flows the same one.
class FlowIdMap {
 public:
  /// The hashes of the `community_id`, and of the VLAN and tunnel identifiers.
  using Connection = std::tuple<uint64_t, uint64_t>;
  /// Whether the stored flow with this identifier has ended before the current event.
  using EndPredicate = std::function<bool(uint64_t)>;

  void add_stored_flow(uint64_t stored_id, const Connection& connection);
  /// The stages' `flow_id` names the stored flow `stored_id`. Only the first pair of either has an effect.
  void add_pair(uint64_t flow_id, uint64_t stored_id);
  /// No further flow of the stages may be paired with `stored_id`. Returns false if none could before.
  bool claim_stored_flow(uint64_t stored_id);
  /// For an event that matches no stored one.
  uint64_t translate_id(uint64_t flow_id, const Connection& connection, const EndPredicate& has_ended);

  /// The flow has no events after the current result.
  void end_flow(uint64_t flow_id) { ended_ids_.push_back(flow_id); }
  /// Call it only when all lines so far are translated.
  void remove_expired_ids();

  bool is_empty() const { return stored_flows_.empty() && stored_ids_.empty(); }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(stored_flows_, unclaimed_flows_, stored_ids_, ended_ids_, equal_ids_);
  }

 private:
  std::optional<uint64_t> find_unclaimed_flow(uint64_t flow_id, const Connection& connection,
                                              const EndPredicate& has_ended) const;
  void remove_id(uint64_t flow_id);

  /// By stored identifier.
  std::map<uint64_t, Connection> stored_flows_;
  std::set<std::tuple<Connection, uint64_t>> unclaimed_flows_;
  /// By the stages' identifier.
  std::map<uint64_t, uint64_t> stored_ids_;
  /// The stages' flows that have ended, and those whose identifier is the stored one.
  std::vector<uint64_t> ended_ids_;
  std::vector<uint64_t> equal_ids_;
};

}  // namespace eagerpipe
