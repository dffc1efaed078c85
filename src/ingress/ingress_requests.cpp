// The administrative requests of an ingress shard.
#include <set>

#include <absl/strings/escaping.h>
#include <nlohmann/json.hpp>

#include "ingress/ingress.h"
#include "ingress/tap_description.h"

namespace eagerpipe {
namespace {

constexpr Duration kStallReportTime = 3s;
constexpr size_t kMaxListedStreamCount = 20;

bool is_disconnected(const IngressStream& stream) {
  const StreamLog& log = stream.get_log();
  return stream.get_tap() == nullptr && !log.get_tap_position(log.get_appended_position()).is_closed;
}

nlohmann::json describe_identity(const StreamInfo& info) {
  return {{"tenant", info.tenant}, {"name", info.name}, {"generation", info.generation}};
}

/// A stream that has no route and no chunk without a result.
nlohmann::json describe_position(const StreamInfo& info, PartitionId partition, const StreamPosition& position,
                                 uint64_t dropped_packet_count) {
  nlohmann::json entry = describe_identity(info);
  entry.update({{"partition", partition},
                {"state", "finished"},
                {"accepted_count", position.next_sequence},
                {"accepted_bytes", position.byte_count},
                {"dropped_packet_count", dropped_packet_count},
                {"result_count", position.next_sequence},
                {"checkpoint_count", position.next_sequence},
                {"pipeline_version", 0},
                {"bytes_per_s", 0.0},
                {"problem", ""},
                {"route", nlohmann::json::array()},
                {"route_state", get_name(RouteState::kFinished)}});
  return entry;
}

/// Only a result clears a route's problem, and a stream without input gets none.
bool is_problem_over(const IngressStream& stream) {
  const RouteController& routes = stream.get_routes();
  return !stream.has_pending_chunk() && is_one_of(routes.get_state(), {RouteState::kIdle, RouteState::kStreaming}) &&
         !routes.is_failing() && !routes.get_poison_detector().has_failing_snapshot();
}

nlohmann::json describe_stream(const IngressStream& stream) {
  const StreamLog& log = stream.get_log();
  nlohmann::json entry = describe_position(log.get_record().info, log.get_partition(), log.get_accepted_position(),
                                           log.get_record().tap.dropped_packet_count);
  entry["accepted_bytes"] = log.get_tap_position(log.get_accepted_position()).byte_count;
  if (has_own_tap(stream)) {
    entry["tap"] = describe_tap(stream);
  }
  if (!log.is_finished()) {
    entry["state"] = log.get_accepted_position().is_closed ? "closed" : "open";
    entry["result_count"] = stream.get_result_count();
    entry["checkpoint_count"] = log.get_checkpoint().position.next_sequence;
    entry["pipeline_version"] = log.get_pipeline_version();
    entry["bytes_per_s"] = stream.get_byte_rate();
    const std::string problem = is_problem_over(stream) ? "" : stream.get_routes().get_problem();
    entry["problem"] = problem.empty() && is_disconnected(stream) ? "no tap is connected" : problem;
    entry["route_state"] = get_name(stream.get_routes().get_state());
    for (const ShardId hop : stream.get_routes().get_hops()) {
      entry["route"].push_back(hop.node);
    }
  }
  return entry;
}

}  // namespace

nlohmann::json Ingress::handle_request(std::string_view name, const nlohmann::json& arguments) {
  if (name == "status") {
    return get_status();
  }
  std::vector<PartitionId> partitions = select_partitions(arguments);
  nlohmann::json answer = answer_request(name, arguments, partitions);
  if (!arguments.contains("with_partitions")) {
    return answer;
  }
  return {{"answer", std::move(answer)},
          {"partitions", partitions},
          {"partition_count", is_primary_.size()},
          {"map_version", context_.map.get().version}};
}

std::vector<PartitionId> Ingress::select_partitions(const nlohmann::json& arguments) const {
  size_t first = arguments.contains("first_partition") ? arguments["first_partition"].get<size_t>() : 0;
  size_t end = is_primary_.size();
  if (arguments.contains("name") && !arguments["name"].get<std::string>().empty()) {
    first = context_.map.get().get_partition(arguments.at("tenant").get<std::string>(),
                                             arguments["name"].get<std::string>());
    end = first + 1;
  }
  const auto skipped = arguments.contains("skipped_partitions")
                           ? arguments["skipped_partitions"].get<std::set<size_t>>()
                           : std::set<size_t>();
  std::vector<PartitionId> partitions;
  for (size_t partition = first; partition < end; ++partition) {
    if (is_primary_[partition] && !skipped.contains(partition)) {
      partitions.push_back(partition);
    }
  }
  return partitions;
}

nlohmann::json Ingress::answer_request(std::string_view name, const nlohmann::json& arguments,
                                       std::vector<PartitionId>& partitions) {
  if (name == "streams") {
    return list_streams(arguments, partitions);
  }
  if (name == "quarantines") {
    return list_quarantines();
  }
  if (name == "read_quarantine") {
    return read_quarantine(arguments);
  }
  if (name == "delete_quarantines") {
    return delete_quarantines(arguments.at("tenant"), arguments.at("name"));
  }
  if (name == "close_stream") {
    return close_stream(arguments);
  }
  if (name == "abort_stream") {
    return abort_stream(arguments);
  }
  return nullptr;
}

nlohmann::json Ingress::delete_quarantines(const std::string& tenant, const std::string& name) {
  size_t deleted_count = 0;
  bool is_committed = true;
  const auto end = streams_.upper_bound({tenant, name, UINT32_MAX});
  for (auto position = streams_.lower_bound({tenant, name, 0}); position != end; ++position) {
    StreamLog& log = position->second->get_log();
    const auto& quarantines = log.get_quarantines();
    deleted_count +=
        std::distance(quarantines.begin(), quarantines.lower_bound(log.get_checkpoint().position.next_sequence));
    is_committed &= log.release_quarantines() && log.is_committed();
  }
  return {{"deleted_count", deleted_count}, {"is_committed", is_committed}};
}

IngressStream* Ingress::find_requested_stream(const nlohmann::json& arguments) {
  IngressStream* const latest = find_latest_stream(arguments.at("tenant"), arguments.at("name"));
  const uint32_t generation = arguments.value("generation", kLatestGeneration);
  if (generation == kLatestGeneration) {
    return latest;
  }
  const auto position = streams_.find({arguments.at("tenant"), arguments.at("name"), generation});
  return position == streams_.end() ? nullptr : position->second.get();
}

nlohmann::json Ingress::describe_unloaded_generation(const nlohmann::json& arguments) const {
  std::vector<PartitionId> partitions = select_partitions(arguments);
  for (const nlohmann::json& stream : list_streams(arguments, partitions)) {
    if (stream["generation"] == arguments.value("generation", kLatestGeneration)) {
      return {{"is_found", true},
              {"is_finished", true},
              {"generation", stream["generation"]},
              {"discarded_count", 0},
              {"is_committed", true}};
    }
  }
  return {{"is_found", false}};
}

nlohmann::json Ingress::close_stream(const nlohmann::json& arguments) {
  IngressStream* const stream = find_requested_stream(arguments);
  if (stream == nullptr || stream->get_log().get_record().lanes.is_lane()) {
    return describe_unloaded_generation(arguments);
  }
  stream->close();
  const StreamLog& log = stream->get_log();
  return {{"is_found", true},
          {"generation", log.get_record().info.generation},
          {"is_committed", log.get_accepted_position().is_closed || (stream->has_lost_data() && log.is_committed())}};
}

nlohmann::json Ingress::abort_stream(const nlohmann::json& arguments) {
  IngressStream* const stream = find_requested_stream(arguments);
  if (stream == nullptr) {
    return describe_unloaded_generation(arguments);
  }
  const StreamLog& log = stream->get_log();
  stream->abort();
  return {{"is_found", true},
          {"is_finished", log.is_finished()},
          {"generation", log.get_record().info.generation},
          {"discarded_count", log.get_accepted_position().next_sequence - stream->get_result_count()},
          {"is_committed", log.is_committed()}};
}

nlohmann::json Ingress::get_status() const {
  constexpr std::array kOverloadNames{"none", "ingress", "downstream"};
  nlohmann::json stalled_streams = nlohmann::json::array();
  nlohmann::json streams_with_drops = nlohmann::json::array();
  uint64_t stream_count = 0;
  uint64_t stalled_count = 0;
  uint64_t disconnected_count = 0;
  uint64_t quarantined_count = 0;
  uint64_t backlog_bytes = 0;
  const auto add_stream_status = [&](const IngressStream* stream) {
    stream_count += stream->get_log().is_finished() ? 0 : 1;
    disconnected_count += is_disconnected(*stream) ? 1 : 0;
    quarantined_count += stream->get_log().get_quarantines().size();
    backlog_bytes += stream->get_backlog_bytes();
    if (const StreamRecord& record = stream->get_log().get_record();
        record.tap.dropped_packet_count > 0 && !stream->get_log().is_finished() &&
        streams_with_drops.size() < kMaxListedStreamCount) {
      streams_with_drops.emplace_back(describe_identity(record.info))["dropped_packet_count"] =
          record.tap.dropped_packet_count;
    }
    if (stream->get_reported_stall_time() > kStallReportTime && ++stalled_count <= kMaxListedStreamCount) {
      nlohmann::json& entry = stalled_streams.emplace_back(describe_identity(stream->get_log().get_record().info));
      entry["stall_s"] = to_seconds(stream->get_reported_stall_time());
      const std::string& problem = stream->get_routes().get_problem();
      entry["reason"] = problem.empty() ? "the route is slow" : problem;
    }
  };
  for (const std::vector<IngressStream*>& streams : streams_by_partition_) {
    prefetch_group(streams, 1, [](const IngressStream* stream, size_t /*depth*/) { prefetch_object(stream); });
    std::ranges::for_each(streams, add_stream_status);
  }
  for (nlohmann::json* list : {&stalled_streams, &streams_with_drops}) {
    std::ranges::sort(list->get_ref<nlohmann::json::array_t&>(), {},
                      [](const nlohmann::json& entry) { return std::tie(entry["tenant"], entry["name"]); });
  }
  nlohmann::json reroute_causes;
  uint64_t reroute_count = 0;
  for (size_t cause = 0; cause < counters_.reroute_counts.size(); ++cause) {
    reroute_causes[RouteReset::kCauseNames.at(cause)] = counters_.reroute_counts.at(cause);
    reroute_count += counters_.reroute_counts.at(cause);
  }
  return {{"stream_count", stream_count},
          {"disconnected_stream_count", disconnected_count},
          {"quarantined_chunk_count", quarantined_count},
          {"dropped_packet_count", counters_.dropped_packet_count},
          {"streams_with_drops", streams_with_drops},
          {"chunk_count", counters_.chunk_count},
          {"received_bytes", counters_.received_bytes},
          {"discarded_bytes", counters_.discarded_bytes},
          {"backlog_bytes", backlog_bytes},
          {"busy_reply_count", counters_.busy_reply_count},
          {"checkpoint_count", counters_.checkpoint_count},
          {"checkpoint_bytes", counters_.checkpoint_bytes},
          {"reroute_count", reroute_count},
          {"reroute_causes", reroute_causes},
          {"tombstone_bytes", tombstones_.get_byte_count()},
          {"tombstone_limit_fraction", tombstones_.compute_limit_fraction(count_held_partitions())},
          {"evicted_tombstone_block_count", tombstones_.get_evicted_block_count()},
          {"move_count", counters_.move_count},
          {"pipeline_load", selector_.get_pipeline_load()},
          {"pipeline_load_after_failure", selector_.get_bottleneck().survivor_utilization},
          {"overload", kOverloadNames[static_cast<size_t>(get_overload())]},
          {"tenants", describe_tenants()},
          {"limited_tenants", log_admission_.describe_limited_tenants()},
          {"stalled_stream_count", stalled_count},
          {"stalled_streams", stalled_streams}};
}

nlohmann::json Ingress::list_streams(const nlohmann::json& arguments, std::vector<PartitionId>& partitions) const {
  const std::string name = arguments.value("name", "");
  // Only a name may narrow a page, because a filter that matches little would make one page visit every tombstone.
  const std::string tenant = name.empty() ? "" : arguments.at("tenant");
  const auto is_selected = [&](const StreamInfo& info) {
    return name.empty() || (info.tenant == tenant && info.name == name);
  };
  const NameKey key = make_name_key(tenant, name);
  nlohmann::json list = nlohmann::json::array();
  size_t listed_count = 0;
  for (; listed_count < partitions.size() && list.size() < kStreamPageSize; ++listed_count) {
    const PartitionId partition = partitions[listed_count];
    for (const IngressStream* stream : streams_by_partition_[partition]) {
      if (is_selected(stream->get_log().get_record().info)) {
        list.push_back(describe_stream(*stream));
      }
    }
    tombstones_.visit_tombstones(partition, [&](const Tombstone& tombstone) {
      // Only a request can give a compact tombstone its name.
      const StreamInfo info =
          tombstone.key == key ? StreamInfo{tenant, name, tombstone.info.generation} : tombstone.info;
      if (!info.name.empty() && is_selected(info) && !tombstones_.is_expired(partition, tombstone.finish_time_s) &&
          !streams_.contains({info.tenant, info.name, info.generation}) &&
          !context_.map.get().is_tenant_deleted(info.tenant)) {
        list.push_back(describe_position(info, partition, tombstone.final_position, tombstone.dropped_packet_count));
      }
    });
  }
  partitions.resize(listed_count);
  return list;
}

nlohmann::json Ingress::list_quarantines() const {
  nlohmann::json list = nlohmann::json::array();
  for (const auto& [name, stream] : streams_) {
    for (const auto& [sequence, quarantine] : stream->get_log().get_quarantines()) {
      nlohmann::json& entry = list.emplace_back(describe_identity(stream->get_log().get_record().info));
      entry["partition"] = stream->get_log().get_partition();
      entry["sequence"] = sequence;
      entry["byte_count"] = quarantine.chunk.byte_count;
      entry["reason"] = quarantine.reason;
    }
  }
  return list;
}

nlohmann::json Ingress::read_quarantine(const nlohmann::json& arguments) {
  const auto stream = streams_.find({arguments.at("tenant"), arguments.at("name"), arguments.at("generation")});
  if (stream == streams_.end()) {
    return nullptr;
  }
  const StreamLog& log = stream->second->get_log();
  const auto quarantine = log.get_quarantines().find(arguments.at("sequence"));
  const uint64_t offset = arguments.at("offset");
  if (quarantine == log.get_quarantines().end() || offset >= quarantine->second.chunk.byte_count) {
    return nullptr;
  }
  if (quarantine_read_.request != arguments.dump()) {
    quarantine_read_ = {.request = arguments.dump()};
    const Quarantine& entry = quarantine->second;
    quarantine_read_.read = log_.read(log.get_partition(), entry.chunk_index != 0 ? entry.chunk_index : entry.index,
                                      offset, BufferPool::kMaxBufferBytes, [this](const Slice& bytes) {
                                        quarantine_read_.bytes = to_text(bytes.get_bytes());
                                      });
  }
  if (!quarantine_read_.bytes) {
    return {{"is_ready", false}};
  }
  return {{"is_ready", true}, {"base64", absl::Base64Escape(*std::exchange(quarantine_read_, {}).bytes)}};
}

}  // namespace eagerpipe
