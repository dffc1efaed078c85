#include "controller/pipeline_versions.h"

#include <algorithm>
#include <ranges>
#include <set>

#include <fmt/format.h>
#include <nlohmann/json.hpp>
#include <spdlog/spdlog.h>

#include "base/error.h"
#include "controller/map_store.h"

namespace eagerpipe {
namespace {

/// How long a version that does not fit into the map waits for streams to leave the older ones.
constexpr Duration kPruningTimeout = 10s;
constexpr Duration kValidationTimeout = 60s;
/// A request may carry a model of many megabytes, which waits in the leader's memory until it is sent.
constexpr size_t kMaxPendingRequestCount = 16;

/// Returns what the nodes of the stage at `stage_index` use of `pipeline`, numbered `version`.
PipelineSpec select_stage_settings(PipelineSpec pipeline, size_t stage_index, uint32_t version) {
  pipeline.version = version;
  for (size_t index = 0; index < pipeline.stages.size(); ++index) {
    if (index != stage_index) {
      pipeline.stages[index] = {};
    }
  }
  return pipeline;
}

/// A stream takes its snapshots to the next version, so a stage must remain the same program.
bool is_valid_successor(const StageSpec& next, const StageSpec& current) {
  return next.role == current.role && (next.type == current.type || (next.is_plugin() && current.is_plugin()));
}

}  // namespace

std::string describe_excess_size(ByteView snapshot) {
  constexpr size_t kMaxContentBytes = kMaxMapContentBytes / 2;
  if (snapshot.size() > kMaxStoredMapBytes) {
    return fmt::format("the compressed map has {} bytes; the limit is {}", snapshot.size(), kMaxStoredMapBytes);
  }
  const size_t size = get_map_content_size(snapshot);
  return size > kMaxContentBytes
             ? fmt::format("the uncompressed map has {} bytes; the limit is {}", size, kMaxContentBytes)
             : "";
}

PipelineSpec parse_next_pipeline(const PipelineSpec& current, const nlohmann::json& arguments) {
  PipelineSpec pipeline{.version = current.version};
  for (const nlohmann::json& stage : arguments.at("stages")) {
    pipeline.stages.push_back({stage.at("role"), stage.at("type"), stage.at("settings_json")});
  }
  if (!std::ranges::equal(pipeline.stages, current.stages, is_valid_successor)) {
    throw Error(ExitCode::kBadInput,
                fmt::format("the stages' roles and types differ from those of pipeline version {}; only settings can "
                            "change, and the path of a plugin",
                            current.version));
  }
  for (size_t index = 0; index < pipeline.stages.size(); ++index) {
    pipeline.stages[index].indicator_sets = current.stages[index].indicator_sets;
  }
  const nlohmann::json timeout_s = arguments.value("call_timeout_s", nlohmann::json(current.call_timeout_s));
  if (!timeout_s.is_number_integer() || timeout_s < 1 || timeout_s > PipelineSpec::kMaxCallTimeoutS) {
    throw Error(ExitCode::kBadInput,
                fmt::format("call_timeout_s must be an integer from 1 to {}", PipelineSpec::kMaxCallTimeoutS));
  }
  pipeline.call_timeout_s = timeout_s;
  pipeline.version += pipeline == current ? 0 : 1;
  return pipeline;
}

PipelineProposal::PipelineProposal(PipelineSpec pipeline, uint64_t id, Duration time)
    : pipeline_(std::move(pipeline)), id_(id), start_time_(time) {}

bool PipelineProposal::advance(const ClusterMap& map, Membership& membership) {
  EAGERPIPE_CHECK(pipeline_.version == map.pipelines.back().version + 1);
  const Duration elapsed_time = membership.get_time() - start_time_;
  if (requests_.empty()) {
    if (!check_space(map, elapsed_time)) {
      return false;
    }
    for (uint32_t index = 0; index < pipeline_.stages.size(); ++index) {
      const ClusterMap carrier{.pipelines = {select_stage_settings(pipeline_, index, pipeline_.version)}};
      if (carrier.pipelines.front() != select_stage_settings(map.pipelines.back(), index, pipeline_.version)) {
        requests_[pipeline_.stages[index].role] = encode(ValidateStage{id_, encode_map_update({}, carrier), index});
      }
    }
  }
  std::vector<const NodeInfo*> pending_nodes;
  for (const auto& [role, request] : requests_) {
    std::ranges::copy(collect_results(map, membership, role), std::back_inserter(pending_nodes));
  }
  if (!pending_nodes.empty() && elapsed_time > kValidationTimeout) {
    throw Error(ExitCode::kBadInput, fmt::format("node {} has not validated the pipeline within {} s",
                                                 pending_nodes.front()->name, kValidationTimeout / 1s));
  }
  pending_nodes.resize(std::min(pending_nodes.size(), kMaxPendingRequestCount));
  for (const NodeInfo* node : pending_nodes) {
    membership.request_validation(*node, id_, requests_.at(node->role));
  }
  return pending_nodes.empty();
}

bool PipelineProposal::check_space(const ClusterMap& map, Duration elapsed_time) {
  if (measured_version_count_ != map.pipelines.size()) {
    measured_version_count_ = map.pipelines.size();
    ClusterMap next_map = map;
    next_map.pipelines.push_back(pipeline_);
    size_error_ = describe_excess_size(encode_map_update({}, next_map));
  }
  if (!size_error_.empty() && (map.pipelines.size() == 1 || elapsed_time > kPruningTimeout)) {
    std::vector<uint32_t> versions(map.pipelines.size());
    std::ranges::transform(map.pipelines, versions.begin(), &PipelineSpec::version);
    throw Error(ExitCode::kBadInput, fmt::format("with this pipeline and the versions in use ({}), {}",
                                                 fmt::join(versions, ", "), size_error_));
  }
  return size_error_.empty();
}

std::vector<const NodeInfo*> PipelineProposal::collect_results(const ClusterMap& map, const Membership& membership,
                                                               const std::string& role) const {
  std::vector<const NodeInfo*> pending_nodes;
  bool has_running_node = false;
  for (const NodeInfo& node : map.nodes) {
    if (node.role != role || !node.is_running()) {
      continue;
    }
    has_running_node = true;
    const Member* member = membership.find_member(node);
    if (member == nullptr || member->validation.id != id_) {
      pending_nodes.push_back(&node);
    } else if (!member->validation.error.empty()) {
      throw Error(ExitCode::kBadInput,
                  fmt::format("node {} cannot create stage {}: {}", node.name, role, member->validation.error));
    }
  }
  if (!has_running_node) {
    throw Error(ExitCode::kBadInput, fmt::format("no node of stage {} is running to validate the pipeline", role));
  }
  return pending_nodes;
}

/// A stream starts at, and changes to, only the current version of its primary's map, and a later primary has a later
/// map. A report therefore stays true however old it is, and a new leader needs no state.
bool prune_pipelines(ClusterMap& map, const Membership& membership) {
  if (map.pipelines.size() == 1) {
    return false;
  }
  const std::vector<PartitionInfo>& partitions = map.ingress_partitions;
  // A partition that was never assigned has no streams.
  std::vector<bool> is_reported(partitions.size(), partitions.front().epoch == 0);
  std::set<uint32_t> used_versions;
  uint32_t min_current_version = map.pipelines.back().version;
  for (size_t node = 0; node < map.nodes.size(); ++node) {
    const Member* member = membership.find_member(map.nodes[node]);
    for (size_t index = 0; member != nullptr && index < member->heartbeat.pipeline_usages.size(); ++index) {
      const PipelineUsage& usage = member->heartbeat.pipeline_usages[index];
      const ShardId shard{static_cast<NodeId>(node), static_cast<uint16_t>(index)};
      bool is_primary = false;
      for (const PartitionId partition : usage.partitions) {
        if (partitions.at(partition).get_primary() == shard) {
          is_reported[partition] = true;
          is_primary = true;
        }
      }
      if (is_primary) {
        EAGERPIPE_CHECK(!usage.versions.empty());
        used_versions.insert(usage.versions.begin(), usage.versions.end());
        min_current_version = std::min(min_current_version, usage.versions.back());
      }
    }
  }
  if (std::ranges::count(is_reported, false) > 0) {
    return false;
  }
  return std::erase_if(map.pipelines, [&](const PipelineSpec& pipeline) {
           const bool is_unused = pipeline.version < min_current_version && !used_versions.contains(pipeline.version);
           if (is_unused) {
             spdlog::info("no stream needs pipeline version {} any more", pipeline.version);
           }
           return is_unused;
         }) > 0;
}

}  // namespace eagerpipe
