#include "bench/scenario/scenario_scaling.h"

#include <nlohmann/json.hpp>

namespace eagerpipe::bench {
namespace {

/// Scales a number or the numbers of an array. Null stays null, which a scenario treats as absent.
void scale_numbers(nlohmann::json& value, double factor) {
  for (nlohmann::json& element : value) {
    if (element.is_number()) {
      element = element.get<double>() * factor;
    }
  }
}

}  // namespace

void scale_scenario_bytes(nlohmann::json& document, double factor) {
  for (const auto& role : document["nodes"].items()) {
    if (role.key() != "coordinator") {
      scale_numbers(role.value()["port_rates_mbit_s"], factor);
    }
  }
  for (nlohmann::json& limit : document["simulated_machines"]) {
    scale_numbers(limit, factor);
  }
  for (nlohmann::json& cost : document["stages"]["costs"]) {
    scale_numbers(cost["ns_per_byte"], 1 / factor);
  }
  for (nlohmann::json& stream_class : document["stream_classes"]) {
    scale_numbers(stream_class["total_mbit_s"], factor);
    stream_class["max_chunk_bytes"] = std::max<uint64_t>(1, stream_class["max_chunk_bytes"].get<double>() * factor);
    if (stream_class["promotion"].is_object()) {
      scale_numbers(stream_class["promotion"]["rates_mbit_s"], factor);
    }
  }
  for (nlohmann::json& criterion : document["pass_criteria"]) {
    if (criterion["metric"] == "delivered_mbit_s") {
      scale_numbers(criterion["min"], factor);
      scale_numbers(criterion["max"], factor);
    }
  }
}

}  // namespace eagerpipe::bench
