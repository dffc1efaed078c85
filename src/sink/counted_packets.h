#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <cereal/types/array.hpp>
#include <cereal/types/map.hpp>

namespace eagerpipe {

/// Other code can divide a connection's packets into other flows. This holds the stored `flow` events that no replayed
/// one equals, and subtracts them from the replay's, so that each packet counts once.
class CountedPackets {
 public:
  /// For each endpoint as the sender: packets, bytes, payload bytes and gap bytes.
  using Counts = std::array<std::array<uint64_t, 4>, 2>;

  /// A `flow` event. This is stored data.
  struct Flow {
    uint64_t flow_id = 0;
    /// Of the `community_id`, and of the VLAN and tunnel identifiers.
    uint64_t endpoints_hash = 0;
    uint64_t network_hash = 0;
    uint64_t first_offset = 0;
    uint64_t last_offset = 0;
    Counts counts{};

    template <class Archive>
    void serialize(Archive& archive) {
      archive(flow_id, endpoints_hash, network_hash, first_offset, last_offset, counts);
    }
  };

  /// What stored events have counted of a flow.
  struct Overlap {
    std::vector<uint64_t> stored_ids;
    /// What they have not counted.
    Counts rest{};
  };

  static Counts parse_counts(std::string_view line);
  /// Returns the `flow` event `line` without what `overlap` has counted.
  static std::string format_rest(std::string_view line, const Overlap& overlap);

  void add_flow(const Flow& stored);
  /// Removes the stored event that has the first and the last packet of `flow` and as many, and returns its identifier.
  std::optional<uint64_t> remove_equal_flow(const Flow& flow);
  bool has_all_packets(const Flow& flow) const;
  /// The stored events keep the rest of their counts, because flows on reused ports can overlap.
  Overlap remove_overlap(const Flow& flow);

  bool is_empty() const { return flows_.empty(); }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(flows_);
  }

 private:
  /// By `endpoints_hash` and `last_offset`.
  using Flows = std::multimap<std::array<uint64_t, 2>, Flow>;

  std::vector<Flows::const_iterator> list_overlapping_flows(const Flow& flow) const;

  Flows flows_;
};

}  // namespace eagerpipe
