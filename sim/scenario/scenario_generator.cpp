#include "sim/scenario/scenario_generator.h"

#include <array>
#include <cmath>

#include <fmt/format.h>

#include "bench/scenario/random.h"

namespace eagerpipe::sim {
namespace {

using bench::Range;
using nlohmann::json;

constexpr Range kLoad{0.4, 0.85};
/// No fault is added that would raise a role's utilization above this.
constexpr double kMaxUtilization = 0.88;
constexpr double kMaxFailoverUtilization = 0.95;
constexpr size_t kMaxShardsPerRole = 48;
/// Rates are far below those of real machines, so that a run is cheap. A mean chunk takes 6 ms at this rate.
constexpr double kServerMbitS = 50;
constexpr double kMeanChunkBytes = 40'000;
constexpr uint64_t kMaxChunkBytes = 128'000;
/// The share of a port that headers, acknowledgments and control messages leave for payload.
constexpr double kPortEfficiency = 0.97;
/// About what a simulated stage shard pays for its I/O.
constexpr double kTransferNsPerByte = 2;
constexpr Range kFaultTimeS{5, 10};
constexpr Range kFaultDurationS{2, 5};
constexpr double kSettlingTimeS = 15;
constexpr double kReferenceSettlingTimeS = 10;

/// Capacities are in Mb/s of the pipeline's input, per healthy node.
struct Role {
  std::string name;
  size_t node_count = 0;
  size_t shard_count = 1;
  size_t port_count = 1;
  bool is_bottleneck = false;
  bool is_limited_by_ports = true;
  double utilization = 0;
  double port_capacity = 0;
  double cpu_capacity = bench::kInfinity;
  size_t faulty_node_count = 0;
  /// In nodes: the capacity that all faults together take, and that which the lasting ones take.
  double peak_loss = 0;
  double final_loss = 0;

  bool has_log() const { return name == "ingress" || name == "sink"; }
  double get_capacity() const { return std::min(port_capacity, cpu_capacity); }
  size_t count_servers() const { return node_count * (is_limited_by_ports ? 1 : shard_count); }
};

class ScenarioGenerator {
 public:
  explicit ScenarioGenerator(uint64_t seed) : seed_(seed), random_(seed, "generator") {}

  GeneratedScenario generate() {
    draw_roles();
    draw_capacities();
    draw_classes();
    if (draw_boolean(0.6)) {
      draw_failure();
    }
    for (size_t count = 1 + random_.draw_index(8); count > 0; --count) {
      draw_boolean(0.15) ? draw_slow_pair() : draw_slow_node();
    }
    return {create_document(false), create_document(true), description_};
  }

 private:
  bool draw_boolean(double probability) { return random_.draw_uniform({0, 1}) < probability; }
  double draw_log_uniform(double min, double max) {
    return std::exp(random_.draw_uniform({std::log(min), std::log(max)}));
  }
  double draw_time_s(Range range) { return std::round(random_.draw_uniform(range) * 10) / 10; }

  void draw_roles() {
    for (const char* name : {"ingress", "reassembly", "decode", "feature_extraction", "classification", "sink"}) {
      Role& role = roles_.emplace_back(Role{name});
      role.node_count = draw_boolean(0.2) ? draw_log_uniform(2, 41) : draw_log_uniform(role.has_log() ? 3 : 2, 7);
      role.port_count = 1U << random_.draw_index(3);
      role.is_bottleneck = role.name != "sink" && draw_boolean(0.2);
      role.is_limited_by_ports = role.has_log() || draw_boolean(0.4);
    }
    roles_[random_.draw_index(roles_.size() - 1)].is_bottleneck = true;
    for (Role& role : roles_) {
      role.utilization = role.is_bottleneck ? load_ : load_ * random_.draw_uniform({0.3, 0.8});
      // Admission may refuse new streams unless every role has headroom for one failure.
      role.node_count =
          std::max<size_t>(role.node_count, std::ceil(1 / (1 - role.utilization / kMaxFailoverUtilization)));
      role.shard_count =
          std::min<size_t>(draw_boolean(0.25) ? draw_log_uniform(1, 9) : 1, kMaxShardsPerRole / role.node_count);
    }
  }

  void draw_capacities() {
    double server_count = 4;
    for (const Role& role : roles_) {
      server_count = std::max<double>(server_count, role.is_bottleneck ? role.count_servers() : 0);
    }
    // The servers of a large bottleneck are slower, which bounds the cost of a run.
    offered_mbit_s_ = load_ * kServerMbitS * 4 * std::pow(server_count / 4, 0.6);
    description_ = fmt::format("{:.0f} Mb/s, load {:.2f};", offered_mbit_s_, load_);
    for (Role& role : roles_) {
      const double server_capacity =
          std::max(offered_mbit_s_ / role.utilization / role.count_servers(), role.is_bottleneck ? 0 : kServerMbitS);
      const double capacity = server_capacity * role.count_servers() / role.node_count;
      const double spare_factor = draw_log_uniform(1.5, 6);
      role.port_capacity = capacity * (role.is_limited_by_ports ? 1 : spare_factor);
      if (!role.has_log()) {
        const double shard_capacity = role.is_limited_by_ports ? capacity * spare_factor : server_capacity;
        role.cpu_capacity = std::min(shard_capacity, 8e3 / (2 * kTransferNsPerByte)) * role.shard_count;
      }
      description_ += fmt::format(" {}x{}{}{}", role.node_count, role.shard_count, role.is_limited_by_ports ? "p" : "c",
                                  role.is_bottleneck ? "*" : "");
    }
  }

  /// Returns the class, which is valid until the next is added.
  json& add_small_class(const std::string& name, double mbit_s) {
    const double flush_interval_ms = draw_boolean(0.7) ? 1000 : 500;
    const size_t count = std::max(20.0, mbit_s * 125 * flush_interval_ms / kMeanChunkBytes);
    return classes_.emplace_back(
        json{{"name", name},
             {"count", count},
             {"total_mbit_s", mbit_s},
             {"rate_distribution", {{"type", "lognormal"}, {"sigma", random_.draw_uniform({0, 1})}}},
             {"max_chunk_bytes", kMaxChunkBytes},
             {"flush_interval_ms", flush_interval_ms}});
  }

  /// Returns the rates of heavy streams that together have up to `max_mbit_s`. Each fits into one shard of every role.
  std::vector<double> draw_heavy_rates(double max_mbit_s) {
    double shard_capacity = bench::kInfinity;
    for (const Role& role : roles_) {
      shard_capacity = std::min({shard_capacity, role.port_capacity, role.cpu_capacity / role.shard_count});
    }
    const double mbit_s = std::min(max_mbit_s, shard_capacity * random_.draw_uniform({0.1, 0.45}));
    std::vector<double> rates(static_cast<size_t>(max_mbit_s / mbit_s), mbit_s);
    return rates;
  }

  void draw_classes() {
    double remaining_mbit_s = offered_mbit_s_;
    const auto take_share = [&] {
      const double mbit_s = offered_mbit_s_ * random_.draw_uniform({0.06, 0.14});
      remaining_mbit_s -= mbit_s;
      return mbit_s;
    };
    if (draw_boolean(0.8)) {
      const std::vector<double> rates = draw_heavy_rates(offered_mbit_s_ * random_.draw_uniform({0.1, 0.3}));
      remaining_mbit_s -= rates.size() * rates[0];
      classes_.push_back({{"name", "elephant"},
                          {"count", rates.size()},
                          {"total_mbit_s", rates.size() * rates[0]},
                          {"max_chunk_bytes", kMaxChunkBytes},
                          {"flush_interval_ms", 1000}});
    }
    if (draw_boolean(0.4)) {
      const json burstiness = {{"mean_on_s", draw_log_uniform(0.1, 1)}, {"mean_off_s", draw_log_uniform(0.1, 1)}};
      add_small_class("bursty", take_share())["burstiness"] = burstiness;
    }
    if (draw_boolean(0.4)) {
      const double lifetime_s = draw_log_uniform(2, 10);
      add_small_class("brief", take_share())["mean_lifetime_s"] = lifetime_s;
    }
    if (draw_boolean(0.3)) {
      const double delay_ms = draw_log_uniform(5, 50);
      add_small_class("distant", take_share())["tap_delay_ms"] = {1, delay_ms};
    }
    json promotion;
    if (draw_boolean(0.3)) {
      const std::vector<double> rates = draw_heavy_rates(offered_mbit_s_ * 0.1);
      remaining_mbit_s -= rates.size() * rates[0];
      promotion = {{"rates_mbit_s", rates}, {"hold_s", {4, 12}}};
      description_ += "; promotions";
    }
    json& small_class = add_small_class("small", remaining_mbit_s);
    small_class["promotion"] = promotion;
  }

  /// Whether the role still carries the load after one more of its nodes loses `loss` of its capacity.
  bool can_lose(const Role& role, double loss) const {
    return role.node_count - role.faulty_node_count > (role.has_log() ? 2 : 1) &&
           offered_mbit_s_ <= kMaxUtilization * role.get_capacity() * (role.node_count - role.peak_loss - loss);
  }

  static void record_loss(Role& role, double loss, bool is_lasting) {
    ++role.faulty_node_count;
    role.peak_loss += loss;
    role.final_loss += is_lasting ? loss : 0;
  }

  void add_fault(json fault, const std::vector<std::string>& role_names, bool is_lasting) {
    const double at_s = draw_time_s(kFaultTimeS);
    const double duration_s = is_lasting ? 0 : draw_time_s(kFaultDurationS);
    description_ += fmt::format("; {} {} at {}", fault["action"].get<std::string>(), fmt::join(role_names, ","), at_s);
    for (const json& value : fault) {
      description_ += value.is_number() ? fmt::format(" ({:.3g})", value.get<double>()) : "";
    }
    if (!is_lasting) {
      const bool is_exit = fault["action"] == "crash_node" || fault["action"] == "kill_node";
      fault[is_exit ? "restart_after_s" : "duration_s"] = duration_s;
      description_ += fmt::format(" for {}", duration_s);
    }
    fault["at_s"] = at_s;
    fault["target"] = {{"roles", role_names}, {"select", "busiest_never_failed"}};
    faults_.push_back(std::move(fault));
    last_change_s_ = std::max(last_change_s_, at_s + duration_s);
  }

  /// At most one node per role fails, which is the failure budget.
  void draw_failure() {
    const std::array<json, 3> actions = {json{{"action", "crash_node"}},
                                         json{{"action", "kill_node"}, {"disk", "empty"}},
                                         json{{"action", "pause_node"}}};
    const bool is_lasting = draw_boolean(0.5);
    const double probability = random_.draw_uniform({0.2, 1});
    std::vector<std::string> role_names;
    for (Role& role : roles_) {
      if (draw_boolean(probability) && can_lose(role, 1)) {
        record_loss(role, 1, is_lasting);
        role_names.push_back(role.name);
      }
    }
    if (role_names.empty() || draw_boolean(0.3)) {
      role_names.emplace_back(bench::kCoordinatorRole);
    }
    add_fault(actions.at(random_.draw_index(actions.size())), role_names, is_lasting);
  }

  void draw_slow_node() {
    Role& role = roles_[random_.draw_index(roles_.size())];
    const double factor = draw_boolean(0.6) ? draw_log_uniform(1.3, 4) : draw_log_uniform(4, 100);
    json fault = {{"action", "slow_cpu"}, {"cost_factor", factor}};
    double capacity = role.cpu_capacity / factor;
    if (draw_boolean(0.4)) {
      fault = {{"action", "set_port_rate"}, {"rate_factor", 1 / factor}};
      capacity = role.port_capacity / factor;
    } else if (role.has_log()) {
      // A holder uses little CPU at these rates, so only a large factor slows it. Such a holder counts as absent.
      fault = draw_boolean(0.5) ? json{{"action", "slow_cpu"}, {"cost_factor", draw_log_uniform(5, 200)}}
                                : json{{"action", "slow_disk"}, {"delay_ms", draw_log_uniform(10, 300)}};
      capacity = 0;
    }
    if (const double loss = std::max(0.0, 1 - capacity / role.get_capacity()); can_lose(role, loss)) {
      const bool is_lasting = draw_boolean(0.75);
      record_loss(role, loss, is_lasting);
      add_fault(std::move(fault), {role.name}, is_lasting);
    }
  }

  /// Traffic can avoid the pair if both roles can spare half a node. The cluster then keeps its capacity.
  void draw_slow_pair() {
    const size_t index = random_.draw_index(roles_.size() - 1);
    Role& source = roles_[index];
    Role& destination = roles_[index + 1];
    if (can_lose(source, 0.5) && can_lose(destination, 0.5)) {
      record_loss(source, 0.5, false);
      record_loss(destination, 0.5, false);
      const double mbit_s = std::min(source.get_capacity(), destination.get_capacity()) * draw_log_uniform(0.02, 0.5);
      add_fault({{"action", "slow_pair"}, {"rate_mbit_s", mbit_s}}, {source.name, destination.name},
                draw_boolean(0.75));
    }
  }

  /// The reference has fewer nodes, and spreads the loss of a fraction of a node over all of them.
  static void add_role(const Role& role, bool is_reference, json& document) {
    const double effective_count = role.node_count - (is_reference ? role.final_loss : 0);
    const size_t node_count = std::lround(effective_count);
    const double speed = effective_count / node_count;
    // Each byte enters and leaves ingress twice, because of the backup.
    const double node_mbit_s = role.port_capacity * speed * (role.name == "ingress" ? 2 : 1) / kPortEfficiency;
    document["nodes"][role.name] = {
        {"count", node_count},
        {"worker_count", role.shard_count},
        {"port_rates_mbit_s", std::vector<double>(role.port_count, node_mbit_s / role.port_count)},
        {"port_delay_ms", 0.05},
        {"transfer_buffer_limit_bytes", role.shard_count << 25},
        {"log_limit_bytes", role.shard_count << 30}};
    if (!role.has_log()) {
      const double ns_per_byte = 8e3 * role.shard_count / (role.cpu_capacity * speed) - kTransferNsPerByte;
      document["stages"]["costs"][role.name] = {
          {"fixed_us", 10}, {"ns_per_byte", ns_per_byte}, {"cost_sigma", 0.2}, {"is_stateful", true}};
    }
  }

  json create_document(bool is_reference) const {
    const double steady_s = is_reference ? kReferenceSettlingTimeS : std::ceil(last_change_s_ * 2) / 2 + kSettlingTimeS;
    json document = {{"name", fmt::format("{}_{}", is_reference ? "reference" : "generated", seed_)},
                     {"description", description_},
                     {"seed", seed_},
                     {"duration_s", steady_s + GeneratedScenario::kLatencyWindowS},
                     {"ramp_s", 2},
                     {"warmup_s", 4},
                     {"drain_timeout_s", 12},
                     {"partition_count",
                      std::max<size_t>(256, 32 * std::max(count_shards(roles_.front()), count_shards(roles_.back())))},
                     {"taps", {{"site_count", 4}, {"max_catch_up_factor", 6}}},
                     {"stages", {{"mode", "synthetic_timer"}}},
                     {"stream_classes", classes_},
                     {"faults", is_reference ? json::array() : faults_}};
    for (const Role& role : roles_) {
      add_role(role, is_reference, document);
    }
    json& criteria = document["pass_criteria"];
    for (const char* metric : {"lost_chunk_count", "duplicate_result_count", "order_violation_count",
                               "incorrect_result_count", "unanswered_chunk_count", "buffer_limit_violation_count"}) {
      criteria.push_back({{"metric", metric}, {"max", 0}});
    }
    criteria.push_back({{"metric", "max_stall_s"}, {"max", 10}});
    if (!is_reference && !faults_.empty()) {
      criteria.push_back({{"metric", "min_spared_throughput_ratio"}, {"min", 0.8}});
    }
    return document;
  }

  static size_t count_shards(const Role& role) { return role.node_count * role.shard_count; }

  uint64_t seed_;
  bench::Random random_;
  double load_ = random_.draw_uniform(kLoad);
  /// In the order of the data path.
  std::vector<Role> roles_;
  double offered_mbit_s_ = 0;
  json classes_ = json::array();
  json faults_ = json::array();
  double last_change_s_ = 0;
  std::string description_;
};

}  // namespace

GeneratedScenario generate_scenario(uint64_t seed) {
  return ScenarioGenerator(seed).generate();
}

}  // namespace eagerpipe::sim
