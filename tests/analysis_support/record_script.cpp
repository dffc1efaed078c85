#include "tests/analysis_support/record_script.h"

#include <arpa/inet.h>

#include "stages/classification/classification_stage.h"
#include "stages/decode/decode_stage.h"
#include "stages/feature_extraction/feature_extraction_stage.h"

namespace eagerpipe {
namespace {

/// Bounds the number of snapshots of a long script.
constexpr size_t kMaxChunkCount = 64;

std::array<std::unique_ptr<Stage>, 3> create_stages(const AnalysisSettings& settings) {
  return {create_decode_stage(settings.decode.dump()),
          create_feature_extraction_stage(settings.feature_extraction.dump()),
          create_classification_stage(settings.classification.dump(), settings.indicator_sets)};
}

}  // namespace

FlowIdentity make_identity(uint8_t protocol, uint16_t server_port, const std::string& client, const std::string& server,
                           uint16_t client_port) {
  const int family = client.find(':') == std::string::npos ? AF_INET : AF_INET6;
  FlowIdentity identity{.client_port = client_port,
                        .server_port = server_port,
                        .ip_version = static_cast<uint8_t>(family == AF_INET ? 4 : 6),
                        .protocol = protocol};
  if (inet_pton(family, client.c_str(), identity.client_address.data()) != 1 ||
      inet_pton(family, server.c_str(), identity.server_address.data()) != 1) {
    throw std::invalid_argument(client + " and " + server + " are not two addresses of one IP version");
  }
  return identity;
}

uint32_t RecordScript::start_flow(FlowIdentity identity) {
  const auto flow_index = static_cast<uint32_t>(flows_.size());
  identity.flow_id = 1000 + flow_index;
  flows_.push_back({.flow_index = flow_index, .identity = identity, .counters = {time_ns_, time_ns_}});
  add_record(FlowStartRecord{.time_ns = time_ns_, .flow_index = flow_index, .identity = identity});
  return flow_index;
}

void RecordScript::add_payload(uint32_t flow_index, Direction direction, std::string_view payload) {
  FlowCounters& counters = get_counters(flow_index);
  counters.end_ns = time_ns_;
  ++counters.directions[direction].packet_count;
  counters.directions[direction].payload_bytes += payload.size();
  counters.directions[direction].tcp_flags |= kAck;
  records_.push_back(encode_position(flow_index, direction, payload.size()) +
                     testing::encode_record(PayloadRecord{time_ns_, flow_index, direction}, payload));
}

void RecordScript::add_gap(uint32_t flow_index, Direction direction, uint64_t byte_count) {
  get_counters(flow_index).directions[direction].gap_bytes += byte_count;
  records_.push_back(encode_position(flow_index, direction, 0) +
                     testing::encode_record(GapRecord{byte_count, flow_index, direction}));
}

std::string RecordScript::encode_position(uint32_t flow_index, Direction direction, size_t payload_bytes) const {
  const FlowSummary& flow = flows_.at(flow_index);
  const auto get_end = [&](size_t index) {
    return static_cast<int64_t>(flow.counters.directions[index].payload_bytes +
                                flow.counters.directions[index].gap_bytes);
  };
  const TcpPositionRecord position{time_ns_, get_end(direction) - static_cast<int64_t>(payload_bytes),
                                   get_end(direction ^ 1), flow_index, flow.identity.is_midstream == 0};
  return flow.identity.protocol == kTcp ? testing::encode_record(position) : "";
}

void RecordScript::update_flow(uint32_t flow_index) {
  flows_.at(flow_index).time_ns = time_ns_;
  add_record(FlowUpdateRecord{flows_[flow_index]});
}

void RecordScript::end_flow(uint32_t flow_index) {
  flows_.at(flow_index).time_ns = time_ns_;
  flows_[flow_index].reason = FlowEndReason::kTimeout;
  add_record(FlowEndRecord{flows_[flow_index]});
}

std::vector<testing::TestChunk> RecordScript::make_chunks(size_t max_chunk_count) const {
  std::vector<testing::TestChunk> chunks(std::clamp<size_t>(records_.size(), 1, max_chunk_count));
  for (size_t index = 0; index < records_.size(); ++index) {
    const size_t sequence = index * chunks.size() / records_.size();
    chunks[sequence].info.sequence = sequence;
    chunks[sequence].bytes += records_[index];
  }
  return chunks;
}

AnalysisPipeline::AnalysisPipeline(const AnalysisSettings& settings) : stages_(create_stages(settings)) {}

Events AnalysisPipeline::run(const RecordScript& script) {
  Events events = run_chunks(script.make_chunks());
  const Events cut_events = run_chunks(script.make_chunks(kMaxChunkCount));
  if (remove_chunk_positions(events) != remove_chunk_positions(cut_events)) {
    throw std::logic_error("the events depend on where chunks are cut");
  }
  return events;
}

Events AnalysisPipeline::run_chunks(std::vector<testing::TestChunk> chunks) {
  for (const std::unique_ptr<Stage>& stage : stages_) {
    chunks = testing::check_stage(*stage, chunks);
  }
  return parse_events(chunks);
}

Events run_with_settings_change(const RecordScript& script, size_t switch_index, const AnalysisSettings& old_settings,
                                const AnalysisSettings& new_settings) {
  return run_with_settings_versions(script, {{0, old_settings}, {switch_index, new_settings}});
}

Events run_with_settings_versions(const RecordScript& script,
                                  const std::vector<std::pair<size_t, AnalysisSettings>>& versions) {
  std::vector<testing::TestChunk> chunks = script.make_chunks(script.get_records().size());
  std::array<Bytes, 3> snapshots;
  const auto run_chunks = [&snapshots](const AnalysisSettings& settings, std::span<testing::TestChunk> range) {
    const auto stages = create_stages(settings);
    for (size_t index = 0; index < stages.size(); ++index) {
      testing::StageDriver driver(*stages.at(index), {}, snapshots.at(index));
      for (testing::TestChunk& chunk : range) {
        chunk = driver.run_chunk(chunk);
      }
      snapshots.at(index) = driver.take_snapshot();
    }
  };
  for (size_t index = 0; index < versions.size(); ++index) {
    const auto& [start_index, settings] = versions[index];
    const size_t end_index = index + 1 < versions.size() ? versions[index + 1].first : chunks.size();
    run_chunks(settings, std::span(chunks).subspan(start_index, end_index - start_index));
  }
  return parse_events(chunks);
}

Events parse_events(const std::vector<testing::TestChunk>& results) {
  Events events;
  for (const testing::TestChunk& result : results) {
    for (std::string_view text = result.bytes; !text.empty(); text.remove_prefix(text.find('\n') + 1)) {
      events.push_back(nlohmann::json::parse(text.substr(0, text.find('\n'))));
    }
  }
  return events;
}

Events remove_chunk_positions(Events events) {
  std::erase_if(events, [](const nlohmann::json& event) { return event.at("event_type") == "chunk"; });
  for (nlohmann::json& event : events) {
    event.erase("sequence");
    event.erase("event_index");
  }
  return events;
}

Events select_events(const Events& events, std::string_view event_type) {
  Events selected;
  std::ranges::copy_if(events, std::back_inserter(selected),
                       [&](const nlohmann::json& event) { return event.at("event_type") == event_type; });
  return selected;
}

nlohmann::json collect_values(const Events& events, std::string_view event_type, const std::string& path) {
  nlohmann::json values = nlohmann::json::array();
  for (const nlohmann::json& event : select_events(events, event_type)) {
    values.push_back(event.value(nlohmann::json::json_pointer(path), nlohmann::json()));
  }
  return values;
}

}  // namespace eagerpipe
