// The administrative requests of an ingress shard.
#include <absl/strings/escaping.h>
#include <nlohmann/json.hpp>

#include "ingress/ingress.h"

namespace eagerpipe {
namespace {

constexpr Duration kStallReportTime = 3s;
constexpr size_t kMaxListedStallCount = 20;

nlohmann::json describe_identity(const IngressStream& stream) {
  const StreamInfo& info = stream.get_log().get_record().info;
  return {{"tenant", info.tenant}, {"name", info.name}, {"generation", info.generation}};
}

}  // namespace

nlohmann::json Ingress::handle_request(std::string_view name, const nlohmann::json& arguments) {
  if (name == "status") {
    return get_status();
  }
  if (name == "streams") {
    return list_streams();
  }
  if (name == "quarantines") {
    return list_quarantines();
  }
  if (name == "read_quarantine") {
    return read_quarantine(arguments);
  }
  if (name == "delete_quarantines") {
    size_t deleted_count = 0;
    for (const auto& [key, stream] : streams_) {
      StreamLog& log = stream->get_log();
      const size_t count = log.get_quarantines().size();
      if (count > 0 && arguments.at("tenant") == std::get<0>(key) && arguments.at("name") == std::get<1>(key) &&
          log.release_quarantines()) {
        deleted_count += count - log.get_quarantines().size();
      }
    }
    return {{"deleted_count", deleted_count}};
  }
  if (name == "close_stream") {
    IngressStream* stream = find_latest_stream(arguments.at("tenant"), arguments.at("name"));
    if (stream != nullptr) {
      stream->close();
    }
    return {{"is_found", stream != nullptr}};
  }
  return nullptr;
}

nlohmann::json Ingress::get_status() const {
  nlohmann::json stalled_streams = nlohmann::json::array();
  uint64_t stream_count = 0;
  uint64_t stalled_count = 0;
  uint64_t backlog_bytes = 0;
  for (const auto& [name, stream] : streams_) {
    stream_count += stream->get_log().is_finished() ? 0 : 1;
    backlog_bytes += stream->get_backlog_bytes();
    if (stream->get_stall_time() > kStallReportTime && ++stalled_count <= kMaxListedStallCount) {
      nlohmann::json& entry = stalled_streams.emplace_back(describe_identity(*stream));
      entry["stall_s"] = to_seconds(stream->get_stall_time());
      entry["reason"] = stream->get_problem().empty() ? "the route is slow" : stream->get_problem();
    }
  }
  return {{"stream_count", stream_count},
          {"chunk_count", counters_.chunk_count},
          {"received_bytes", counters_.received_bytes},
          {"backlog_bytes", backlog_bytes},
          {"busy_reply_count", counters_.busy_reply_count},
          {"checkpoint_count", counters_.checkpoint_count},
          {"checkpoint_bytes", counters_.checkpoint_bytes},
          {"reroute_count", counters_.reroute_count},
          {"move_count", counters_.move_count},
          {"pipeline_load", selector_.get_pipeline_load()},
          {"stalled_stream_count", stalled_count},
          {"stalled_streams", stalled_streams}};
}

nlohmann::json Ingress::list_streams() const {
  nlohmann::json list = nlohmann::json::array();
  for (const auto& [name, stream] : streams_) {
    const StreamLog& log = stream->get_log();
    nlohmann::json& entry = list.emplace_back(describe_identity(*stream));
    entry["partition"] = log.get_partition();
    entry["state"] = log.is_finished() ? "finished" : log.get_accepted_position().is_closed ? "closed" : "open";
    entry["accepted_count"] = log.get_accepted_position().next_sequence;
    entry["accepted_bytes"] = log.get_accepted_position().byte_count;
    entry["result_count"] = stream->get_result_count();
    entry["checkpoint_count"] = log.get_checkpoint().position.next_sequence;
    entry["pipeline_version"] = log.get_checkpoint().pipeline_version;
    entry["bytes_per_s"] = stream->admission.byte_rate.get_rate(context_.loop.get_time());
    entry["problem"] = stream->get_problem();
    nlohmann::json& route = entry["route"] = nlohmann::json::array();
    for (const ShardId hop : stream->get_hops()) {
      route.push_back(hop.node);
    }
  }
  return list;
}

nlohmann::json Ingress::list_quarantines() const {
  nlohmann::json list = nlohmann::json::array();
  for (const auto& [name, stream] : streams_) {
    for (const auto& [sequence, quarantine] : stream->get_log().get_quarantines()) {
      nlohmann::json& entry = list.emplace_back(describe_identity(*stream));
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
    quarantine_read_.read =
        log_.read(log.get_partition(), quarantine->second.index, offset, BufferPool::kMaxBufferBytes,
                  [this](const Slice& bytes) { quarantine_read_.bytes = to_text(bytes.get_bytes()); });
  }
  if (!quarantine_read_.bytes) {
    return {{"is_ready", false}};
  }
  return {{"is_ready", true}, {"base64", absl::Base64Escape(*std::exchange(quarantine_read_, {}).bytes)}};
}

}  // namespace eagerpipe
