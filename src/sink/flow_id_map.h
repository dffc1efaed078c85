#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include <cereal/types/map.hpp>
#include <cereal/types/set.hpp>
#include <cereal/types/tuple.hpp>

namespace eagerpipe {

/// A `flow_id` is a serial number, so other code can give a replayed flow the identifier of another stored flow. This
/// translates the identifiers of the stages to those of the results, and never gives two `flow` events the same one.
class FlowIdMap {
 public:
  /// The hashes of the `community_id`, and of the VLAN and tunnel identifiers.
  using Connection = std::tuple<uint64_t, uint64_t>;
  /// The time of a `flow` event for translate_id. It is after the end of every stored flow that has one.
  static constexpr int64_t kEndTime = INT64_MAX;

  /// A stored event has `stored_id`. `end_time_us` is that of the last packet if it is a `flow` event.
  void add_stored_flow(uint64_t stored_id, const Connection& connection, int64_t end_time_us = kEndTime);
  /// The stages' `flow_id` names the stored flow `stored_id`. A flow keeps its first pair, and a stored flow that is
  /// open has only one.
  void add_pair(uint64_t flow_id, uint64_t stored_id);
  /// For an event that matches no stored one, and whose last packet has `time_us`.
  uint64_t translate_id(uint64_t flow_id, const Connection& connection, int64_t time_us);

  /// The flow has no events after the current result. `is_written` unless its `flow` event is left out.
  void end_flow(uint64_t flow_id, bool is_written);
  /// Call it only when all lines so far are translated.
  void remove_expired_ids();

  bool is_empty() const { return stored_flows_.empty() && stored_ids_.empty(); }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(stored_flows_, available_flows_, stored_ids_, ended_ids_, equal_ids_);
  }

 private:
  struct StoredFlow {
    Connection connection;
    int64_t end_time_us = kEndTime;
    uint32_t pair_count = 0;
    /// It has been matched, or a flow of the stages is to write its `flow` event.
    bool is_used = false;
    /// The flow of the stages that has this identifier has ended.
    bool is_id_expired = false;

    bool is_open() const { return end_time_us == kEndTime; }

    template <class Archive>
    void serialize(Archive& archive) {
      archive(connection, end_time_us, pair_count, is_used, is_id_expired);
    }
  };

  /// Calls `change(StoredFlow&)` if the flow is there. Removes it once no flow of the stages can have its identifier.
  template <class Change>
  void change_stored_flow(uint64_t stored_id, Change change);
  bool ends_before(uint64_t stored_id, int64_t time_us) const;
  std::optional<uint64_t> find_available_flow(uint64_t flow_id, const Connection& connection, int64_t time_us) const;
  /// With `releases_open_flow`, another flow of the stages can be paired with it.
  void remove_pair(uint64_t flow_id, bool releases_open_flow);

  /// By stored identifier.
  std::map<uint64_t, StoredFlow> stored_flows_;
  /// Those that have ended or are not used, with their `end_time_us`.
  std::set<std::tuple<Connection, int64_t, uint64_t>> available_flows_;
  /// By the stages' identifier.
  std::map<uint64_t, uint64_t> stored_ids_;
  /// The stages' flows that have ended, and those whose identifier is the stored one.
  std::vector<uint64_t> ended_ids_;
  std::vector<uint64_t> equal_ids_;
};

}  // namespace eagerpipe
