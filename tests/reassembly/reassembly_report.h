#pragma once

#include <map>
#include <string>
#include <vector>

#include "eagerpipe/records.h"
#include "eagerpipe/stage_testing.h"
#include "tests/reassembly/capture_builder.h"

namespace eagerpipe::testing {

struct ReportedFlow : FlowSummary {
  std::array<Sha256Digest, 2> payload_sha256{};
  /// The forwarded bytes, with "<N>" for a gap of N bytes.
  std::array<std::string, 2> payloads;
  size_t update_count = 0;
  /// The chunk in which it ended.
  uint64_t end_sequence = 0;
};

/// The reassembly stage's records for one stream.
struct ReassemblyReport {
  /// In the order of their starts.
  std::vector<ReportedFlow> flows;
  std::vector<FloodSummaryRecord> summaries;
  std::vector<FlowSummary> summarized_flows;
  std::map<std::string, uint64_t> anomaly_counts;
  std::vector<std::string> errors;
  uint64_t packet_count = 0;
  uint64_t undecoded_packet_count = 0;
  uint64_t dropped_packet_count = 0;
  size_t max_state_bytes = 0;
};

/// Also expects that every packet is in a flow or a summary, or counted as undecoded, and that the output is the same
/// with small calls, a full output and a restart after each chunk.
ReassemblyReport reassemble(const std::vector<TestChunk>& chunks, std::string_view settings_json = "{}");

inline ReassemblyReport reassemble(const std::string& capture, std::string_view settings_json = "{}") {
  return reassemble(make_chunks(capture, std::max<size_t>(61, capture.size() / 20)), settings_json);
}

Sha256Digest compute_sha256(std::string_view bytes);

}  // namespace eagerpipe::testing
