// Input for the three stages after `reassembly`, and a way to run them.
#pragma once

#include <nlohmann/json.hpp>

#include "eagerpipe/stage_testing.h"
#include "stages/classification/tenant_indicators.h"

namespace eagerpipe {

/// 2023-11-14T22:13:20Z.
inline constexpr int64_t kScriptStartNs = 1'700'000'000'000'000'000;

FlowIdentity make_identity(uint8_t protocol, uint16_t server_port, const std::string& client = "10.0.0.1",
                           const std::string& server = "198.51.100.1", uint16_t client_port = 50000);

/// Builds the records that `reassembly` would emit.
class RecordScript {
 public:
  /// Returns the flow_index.
  uint32_t start_flow(FlowIdentity identity);
  void add_payload(uint32_t flow_index, Direction direction, std::string_view payload);
  void add_gap(uint32_t flow_index, Direction direction, uint64_t byte_count);
  void update_flow(uint32_t flow_index);
  void end_flow(uint32_t flow_index);
  void advance_time(double seconds) { time_ns_ += static_cast<int64_t>(seconds * 1e9); }

  /// What update_flow and end_flow will report. add_payload counts a packet with the ACK flag.
  FlowCounters& get_counters(uint32_t flow_index) { return flows_.at(flow_index).counters; }

  template <class Body>
  void add_record(const Body& body, std::string_view tail = {}) {
    records_.push_back(testing::encode_record(body, tail));
  }

  const std::vector<std::string>& get_records() const { return records_; }
  /// Divides the records into at most `max_chunk_count` chunks.
  std::vector<testing::TestChunk> make_chunks(size_t max_chunk_count = 1) const;

 private:
  /// For the last `payload_bytes` of the direction, whose segment acknowledges all of the opposite one.
  std::string encode_position(uint32_t flow_index, Direction direction, size_t payload_bytes) const;

  int64_t time_ns_ = kScriptStartNs;
  std::vector<FlowSummary> flows_;
  std::vector<std::string> records_;
};

/// The settings of decode, feature_extraction and classification.
struct AnalysisSettings {
  nlohmann::json decode = nlohmann::json::object();
  nlohmann::json feature_extraction = nlohmann::json::object();
  nlohmann::json classification = nlohmann::json::object();
  std::vector<NamedIndicatorSet> indicator_sets;
};

using Events = std::vector<nlohmann::json>;

class AnalysisPipeline {
 public:
  explicit AnalysisPipeline(const AnalysisSettings& settings = {});

  /// Returns the result lines of `script` as one chunk. Throws std::logic_error if they are different, apart from
  /// chunk positions, with other chunk cuts, other splits of the input or a restart from a snapshot.
  Events run(const RecordScript& script);

 private:
  Events run_chunks(std::vector<testing::TestChunk> chunks);

  std::array<std::unique_ptr<Stage>, 3> stages_;
};

/// Runs `script` with `old_settings` up to the record `switch_index`, and from snapshots with `new_settings` after it.
Events run_with_settings_change(const RecordScript& script, size_t switch_index, const AnalysisSettings& old_settings,
                                const AnalysisSettings& new_settings);

/// Like run_with_settings_change, with the settings by the index of their first record. The first index must be 0.
Events run_with_settings_versions(const RecordScript& script,
                                  const std::vector<std::pair<size_t, AnalysisSettings>>& versions);

Events parse_events(const std::vector<testing::TestChunk>& results);

/// Removes what depends on where chunks were cut.
Events remove_chunk_positions(Events events);

Events select_events(const Events& events, std::string_view event_type);

/// Returns the value at the JSON pointer `path` of each event of `event_type`; null where it is absent.
nlohmann::json collect_values(const Events& events, std::string_view event_type, const std::string& path);

}  // namespace eagerpipe
