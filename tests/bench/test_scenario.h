#pragma once

#include <nlohmann/json.hpp>

#include "bench/scenario/scenario.h"

namespace eagerpipe::bench {

/// 30 s of four streams in the class "main", each with a 1,000-byte chunk every 100 ms.
inline nlohmann::json make_scenario_document() {
  nlohmann::json document = nlohmann::json::parse(R"({
    "seed": 1, "duration_s": 30, "warmup_s": 5, "drain_timeout_s": 12,
    "taps": {"site_count": 4},
    "stages": {"mode": "synthetic_timer"},
    "stream_classes": [
      {"name": "main", "count": 4, "total_mbit_s": 0.32, "max_chunk_bytes": 100000, "flush_interval_ms": 100}]
  })");
  for (const char* role : {"ingress", "reassembly", "decode", "feature_extraction", "classification", "sink"}) {
    document["nodes"][role] = {{"count", 3}, {"port_rates_mbit_s", {8, 8}}, {"transfer_buffer_limit_bytes", 1000}};
  }
  for (const StageSpec& stage : make_default_pipeline().stages) {
    document["stages"]["costs"][stage.role] = {{"is_stateful", true}};
  }
  return document;
}

}  // namespace eagerpipe::bench
