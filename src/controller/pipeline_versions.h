// Adds pipeline versions to the map once the stage nodes have validated them, and removes those that no stream needs.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "controller/membership.h"

namespace eagerpipe {

/// Empty if the map of `snapshot` can be stored, and loaded even after all of its other lists have grown.
std::string describe_excess_size(ByteView snapshot);

/// Returns the version that the `arguments` of apply_pipeline make of `current`, which is `current` itself if they
/// change nothing. Throws Error (kBadInput) or nlohmann::json::exception.
PipelineSpec parse_next_pipeline(const PipelineSpec& current, const nlohmann::json& arguments);

/// A version that waits for space in the map, and then for each running node of the stages that it changes.
class PipelineProposal {
 public:
  /// `id` differs from that of every earlier proposal of any controller process. `time` is the Membership's.
  PipelineProposal(PipelineSpec pipeline, uint64_t id, Duration time);

  /// Call it periodically. Returns whether the version may become current in `map`, whose current version does not
  /// change meanwhile. Throws Error (kBadInput) to refuse it.
  bool advance(const ClusterMap& map, Membership& membership);
  PipelineSpec take_pipeline() { return std::move(pipeline_); }

 private:
  bool check_space(const ClusterMap& map, Duration elapsed_time);
  /// Returns the nodes that have not answered.
  std::vector<const NodeInfo*> collect_results(const ClusterMap& map, const Membership& membership,
                                               const std::string& role) const;

  PipelineSpec pipeline_;
  uint64_t id_;
  Duration start_time_;
  /// The encoded ValidateStage of each role whose stage changes. Empty until the map has space.
  std::map<std::string, Bytes> requests_;
  /// The map's number of versions when its size was last computed, and the limit that it exceeds with `pipeline_`, if
  /// any.
  size_t measured_version_count_ = 0;
  std::string size_error_;
};

/// Removes the versions that no stream can need, by the ingress primaries' heartbeats. Returns whether there were any.
bool prune_pipelines(ClusterMap& map, const Membership& membership);

}  // namespace eagerpipe
