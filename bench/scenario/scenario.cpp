#include "bench/scenario/scenario.h"

#include <algorithm>
#include <fstream>

#include <fmt/format.h>

#include "base/error.h"
#include "bench/check/metrics.h"
#include "bench/scenario/fault_parser.h"
#include "bench/scenario/object_reader.h"
#include "bench/scenario/random.h"
#include "eagerpipe/stream.h"
#include "routing/cluster_map.h"
#include "traffic/traffic_generator.h"

namespace eagerpipe::bench {
namespace {

using nlohmann::json;

constexpr size_t kMaxNodesPerRole = 4096;
constexpr size_t kMaxPartitionCount = 32'768;
constexpr size_t kMaxShardsPerNode = 256;
constexpr size_t kMaxStreamsPerClass = 10'000'000;

std::vector<std::string> list_data_roles() {
  std::vector<std::string> roles = {std::string(kIngressRole), std::string(kSinkRole)};
  for (const StageSpec& stage : make_default_pipeline().stages) {
    roles.push_back(stage.role);
  }
  return roles;
}

RoleSpec parse_role(ObjectReader reader, size_t default_port_count) {
  RoleSpec role;
  role.node_count = reader.get_integer("count", 1, kMaxNodesPerRole);
  role.shard_count = reader.find_integer("worker_count", 1, kMaxShardsPerNode).value_or(1);
  role.port_rates_mbit_s = reader.find_numbers("port_rates_mbit_s");
  if (role.port_rates_mbit_s.empty()) {
    role.port_rates_mbit_s.resize(default_port_count);
  }
  role.port_delay_ms = reader.find_number("port_delay_ms").value_or(0);
  role.transfer_buffer_limit_bytes =
      reader.find_integer("transfer_buffer_limit_bytes", 1).value_or(role.transfer_buffer_limit_bytes);
  role.log_limit_bytes = reader.find_integer("log_limit_bytes", 1).value_or(role.log_limit_bytes);
  role.shares_hosts_with = reader.find_string("shares_hosts_with");
  reader.finish();
  return role;
}

void parse_nodes(ObjectReader reader, Scenario& scenario) {
  for (const std::string& role : list_data_roles()) {
    scenario.cluster.roles[role] = parse_role(reader.get_object(role), 4);
  }
  const auto coordinator = reader.find_object(std::string(kCoordinatorRole));
  scenario.cluster.roles[std::string(kControllerRole)] =
      coordinator ? parse_role(*coordinator, 1) : RoleSpec{.port_rates_mbit_s = {0}};
  reader.finish();
  try {
    scenario.cluster.check_shared_hosts();
  } catch (const Error& error) {
    throw Error(ExitCode::kUsage, error.what());
  }
  // A role that shares hosts gets their ports.
  for (auto& [name, role] : scenario.cluster.roles) {
    role = scenario.cluster.get_role(name);
  }
}

MachineLimits parse_machine_limits(ObjectReader reader) {
  const MachineLimits limits{reader.find_range("pair_rate_mbit_s").value_or(Range{}),
                             reader.find_number("disk_mb_s").value_or(0)};
  reader.finish();
  return limits;
}

TapOptions parse_taps(ObjectReader reader) {
  TapOptions taps;
  taps.host_count = reader.find_integer("host_count", 1, 1024).value_or(1);
  taps.site_count = reader.find_integer("site_count", 1, 100'000).value_or(taps.host_count);
  taps.max_catch_up_factor = reader.find_number("max_catch_up_factor", 1);
  taps.busy_retry_ms = reader.find_range("busy_retry_ms").value_or(taps.busy_retry_ms);
  taps.max_undelivered_chunks = reader.find_integer("max_undelivered_chunks", 1);
  reader.finish();
  return taps;
}

std::string parse_stage_cost(ObjectReader reader, const Scenario& scenario, const std::string& role, bool is_last) {
  json settings = {{"uses_cpu", scenario.stage_mode == StageMode::kSyntheticCpu},
                   {"seed", Random(scenario.seed, "cost " + role)()},
                   {"fixed_us", reader.find_number("fixed_us", 0, 1e9).value_or(0)},
                   {"ns_per_byte", reader.find_number("ns_per_byte", 0, 1e6).value_or(0)},
                   {"cost_sigma", reader.find_number("cost_sigma", 0, 10).value_or(0)},
                   {"is_stateful", reader.find_boolean("is_stateful").value_or(false)},
                   {"output_ratio", reader.find_number("output_ratio", 0, 1024).value_or(1)}};
  const uint64_t result_bytes = reader.find_integer("result_bytes", 0, 1 << 30).value_or(256);
  if (is_last) {
    settings["result_bytes"] = result_bytes;
  }
  reader.finish();
  return settings.dump();
}

void parse_stages(ObjectReader reader, Scenario& scenario) {
  scenario.stage_mode = static_cast<StageMode>(reader.get_choice("mode", {"real", "synthetic_cpu", "synthetic_timer"}));
  if (scenario.stage_mode == StageMode::kReal) {
    reader.find_value("costs");
    if (reader.find_choice("forward_payload", {"decodable", "all"}) == 1) {
      scenario.cluster.pipeline.stages.front().settings_json = R"({"forward_payload":"all"})";
    }
    scenario.has_short_flows = reader.find_choice("traffic", {"mixed", "short_flows"}) == 1;
  } else {
    ObjectReader costs = reader.get_object("costs");
    std::vector<StageSpec>& stages = scenario.cluster.pipeline.stages;
    for (StageSpec& stage : stages) {
      stage.type = "synthetic";
      stage.settings_json =
          parse_stage_cost(costs.get_object(stage.role), scenario, stage.role, &stage == &stages.back());
    }
    costs.finish();
  }
  reader.finish();
}

void parse_rate_distribution(ObjectReader reader, StreamClass& stream_class) {
  stream_class.distribution =
      static_cast<RateDistribution>(reader.get_choice("type", {"constant", "lognormal", "zipf", "captures"}));
  if (stream_class.distribution == RateDistribution::kLognormal) {
    stream_class.shape = reader.get_number("sigma", 0, 10);
  } else if (stream_class.distribution == RateDistribution::kZipf) {
    stream_class.shape = reader.get_number("exponent", 0, 10);
  } else if (stream_class.distribution == RateDistribution::kCaptures) {
    stream_class.capture_directory = reader.get_string("directory");
    stream_class.streams_per_file = reader.find_integer("streams_per_file", 1, kMaxStreamsPerClass).value_or(1);
  }
  reader.finish();
}

Promotion parse_promotion(ObjectReader reader, size_t stream_count, double load_scale) {
  const std::vector<double> rates = reader.find_numbers("rates_mbit_s");
  std::vector<double> counts = reader.find_numbers("streams_per_rate");
  if (counts.size() <= 1) {
    counts.assign(rates.size(), counts.empty() ? 1 : double{counts[0]});
  }
  if (counts.size() != rates.size()) {
    reader.fail("streams_per_rate", fmt::format("has {} elements for {} rates", counts.size(), rates.size()));
  }
  if (std::reduce(counts.begin(), counts.end()) > stream_count) {
    reader.fail("streams_per_rate", fmt::format("adds up to more than the {} streams of the class", stream_count));
  }
  Promotion promotion{.hold_s = reader.find_range("hold_s").value_or(Range{1e9, 1e9})};
  if (promotion.hold_s.end < 0.001) {
    reader.fail("hold_s", "must reach at least 0.001");
  }
  for (size_t index = 0; index < rates.size(); ++index) {
    promotion.rates_mbit_s.resize(promotion.rates_mbit_s.size() + counts[index], rates[index] * load_scale);
  }
  reader.finish();
  return promotion;
}

void parse_generated_rates(ObjectReader& reader, double load_scale, StreamClass& stream_class) {
  stream_class.count = reader.get_integer("count", 1, kMaxStreamsPerClass);
  stream_class.total_mbit_s = reader.get_number("total_mbit_s") * load_scale;
  stream_class.mean_lifetime_s = reader.find_number("mean_lifetime_s", 0.001);
  if (auto burstiness = reader.find_object("burstiness")) {
    stream_class.burstiness = {burstiness->get_number("mean_on_s", 1e-4), burstiness->get_number("mean_off_s", 1e-4)};
    burstiness->finish();
  }
  if (auto promotion = reader.find_object("promotion")) {
    stream_class.promotion = parse_promotion(*promotion, stream_class.count, load_scale);
  }
}

StreamClass parse_stream_class(ObjectReader& reader, const Scenario& scenario) {
  StreamClass stream_class{.name = reader.get_string("name"),
                           .tenant = reader.find_string("tenant").value_or("default")};
  if (std::ranges::count(scenario.list_groups(), stream_class.name) > 0 || stream_class.name.empty()) {
    reader.fail("name", "is empty, reserved or used by an earlier class");
  }
  if (auto distribution = reader.find_object("rate_distribution")) {
    parse_rate_distribution(*distribution, stream_class);
  }
  if (stream_class.distribution != RateDistribution::kCaptures) {
    parse_generated_rates(reader, scenario.load_scale, stream_class);
  } else {
    // The files determine these two.
    reader.find_integer("count");
    reader.find_number("total_mbit_s");
    for (const char* key : {"mean_lifetime_s", "burstiness", "promotion"}) {
      if (reader.find_value(key) != nullptr) {
        reader.fail(key, "does not apply to captures");
      }
    }
  }
  const uint32_t min_chunk_bytes = scenario.stage_mode == StageMode::kReal ? TrafficGenerator::kMinChunkBytes : 1;
  stream_class.max_chunk_bytes = reader.get_integer("max_chunk_bytes", min_chunk_bytes, kMaxChunkBytes);
  stream_class.flush_interval_s = reader.find_number("flush_interval_ms", 0.01).value_or(kInfinity) / 1e3;
  stream_class.is_phase_aligned = reader.find_choice("flush_phase", {"random", "aligned"}) == 1;
  stream_class.tap_delay_ms = reader.find_range("tap_delay_ms").value_or(Range{});
  stream_class.active_interval_s = reader.find_range("active_interval_s");
  reader.finish();
  return stream_class;
}

Criterion parse_criterion(ObjectReader& reader, const Scenario& scenario) {
  const std::vector<std::string_view> metrics = list_metric_names();
  Criterion criterion{.metric = std::string(metrics[reader.get_choice("metric", metrics)]),
                      .min = reader.find_number("min", -ObjectReader::kMaxNumber),
                      .max = reader.find_number("max", -ObjectReader::kMaxNumber),
                      .interval_s = reader.find_range("interval_s"),
                      .basis = reader.find_string("basis").value_or("")};
  if (!criterion.min && !criterion.max) {
    reader.fail("min", "or max is required");
  }
  const std::vector<std::string> groups = scenario.list_groups();
  if (const auto index = reader.find_choice("group", {groups.begin(), groups.end()})) {
    criterion.group = groups[*index];
  }
  if (criterion.metric == "delivered_mbit_s") {
    for (std::optional<double>* limit : {&criterion.min, &criterion.max}) {
      *limit = *limit ? std::optional(**limit * scenario.load_scale) : std::nullopt;
    }
  }
  reader.finish();
  return criterion;
}

json read_json_file(const std::filesystem::path& path) {
  std::ifstream file(path);
  if (!file || std::filesystem::is_directory(path)) {
    throw Error(ExitCode::kUsage, fmt::format("cannot read {}", path.string()));
  }
  try {
    return json::parse(file);
  } catch (const json::exception& error) {
    throw Error(ExitCode::kUsage, fmt::format("{}: {}", path.string(), error.what()));
  }
}

void apply_topology(const json& topology, json& nodes) {
  ObjectReader reader(topology, "topology");
  std::vector<std::string> roles = list_data_roles();
  roles.emplace_back(kCoordinatorRole);
  for (const std::string& role : roles) {
    if (auto entry = reader.find_object(role)) {
      if (const auto count = entry->find_integer("count", 3, kMaxNodesPerRole)) {
        nodes[role]["count"] = *count;
      }
      if (const auto count = entry->find_integer("worker_count", 1, kMaxShardsPerNode)) {
        nodes[role]["worker_count"] = *count;
      }
      if (const auto owner = entry->find_string("shares_hosts_with")) {
        nodes[role]["shares_hosts_with"] = *owner;
      }
      entry->finish();
    }
  }
  reader.finish();
}

}  // namespace

std::vector<std::string> Scenario::list_groups() const {
  std::vector<std::string> groups;
  groups.reserve(classes.size());
  for (const StreamClass& stream_class : classes) {
    groups.push_back(stream_class.name);
  }
  groups.insert(groups.end(), {"promoted", "not_promoted"});
  for (const auto& [group_name, sites] : site_groups) {
    groups.push_back("outside:" + group_name);
  }
  return groups;
}

bool Scenario::is_stage_role(const std::string& role) const {
  return std::ranges::count(cluster.pipeline.stages, role, &StageSpec::role) > 0;
}

CostFactors combine_cost_faults(const Scenario& scenario, const std::vector<const Fault*>& faults) {
  CostFactors factors;
  for (const Fault* fault : faults) {
    const bool is_cpu_fault = fault->action == FaultAction::kSlowCpu;
    factors.cpu *= is_cpu_fault ? fault->factor : 1;
    // A timer stands for CPU time, but a slow process does not lengthen it.
    factors.stage *= !is_cpu_fault || scenario.stage_mode == StageMode::kSyntheticTimer ? fault->factor : 1;
  }
  return factors;
}

Scenario parse_scenario(const std::string& text, double load_scale) {
  const json document = json::parse(text);
  ObjectReader reader(document, "");
  Scenario scenario{.text = text, .load_scale = load_scale, .name = reader.find_string("name").value_or("")};
  reader.find_value("description");
  reader.find_value("derived");
  scenario.uses_virtual_machines = reader.find_choice("environment", {"single_machine", "virtual_machines"}) == 1;
  scenario.uses_tmpfs = reader.find_choice("storage", {"tmpfs", "disk"}) != 1;
  scenario.seed = reader.find_integer("seed", 0, UINT64_MAX).value_or(0);
  scenario.duration_s = reader.get_number("duration_s", 0.001, 1e6);
  scenario.ramp_s = reader.find_number("ramp_s", 0, 1e6).value_or(0);
  scenario.warmup_s = reader.find_number("warmup_s", 0, scenario.duration_s).value_or(0);
  scenario.drain_timeout_s = reader.find_number("drain_timeout_s", 0, 1e6).value_or(0);
  scenario.cluster.partition_count =
      reader.find_integer("partition_count", 1, kMaxPartitionCount).value_or(scenario.cluster.partition_count);
  parse_nodes(reader.get_object("nodes"), scenario);
  if (auto limits = reader.find_object("simulated_machines")) {
    scenario.machine_limits = parse_machine_limits(*limits);
  }
  if (auto taps = reader.find_object("taps")) {
    scenario.taps = parse_taps(*taps);
  }
  parse_stages(reader.get_object("stages"), scenario);
  for (ObjectReader& item : reader.find_objects("stream_classes")) {
    scenario.classes.push_back(parse_stream_class(item, scenario));
  }
  if (scenario.classes.empty()) {
    reader.fail("stream_classes", "is missing or empty");
  }
  for (ObjectReader& item : reader.find_objects("faults")) {
    parse_fault(item, scenario);
  }
  std::ranges::stable_sort(scenario.faults, {}, [](const Fault& fault) { return fault.interval_s.begin; });
  for (ObjectReader& item : reader.find_objects("pass_criteria")) {
    scenario.criteria.push_back(parse_criterion(item, scenario));
  }
  reader.finish();
  return scenario;
}

std::string read_scenario_text(const std::filesystem::path& path, const std::filesystem::path& topology_path) {
  json document = read_json_file(path);
  const Scenario scenario = parse_scenario(document.dump());
  if (!topology_path.empty()) {
    apply_topology(read_json_file(topology_path), document["nodes"]);
  }
  for (size_t index = 0; index < scenario.classes.size(); ++index) {
    const std::filesystem::path& directory = scenario.classes[index].capture_directory;
    if (!directory.empty() && std::filesystem::is_directory(path.parent_path() / directory)) {
      document["stream_classes"][index]["rate_distribution"]["directory"] = path.parent_path() / directory;
    }
  }
  return document.dump();
}

}  // namespace eagerpipe::bench
