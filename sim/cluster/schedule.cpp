#include "sim/cluster/schedule.h"

#include <algorithm>
#include <array>
#include <random>

#include <fmt/format.h>

#include "routing/cluster_map.h"

namespace eagerpipe::sim {
namespace {

struct FaultType {
  std::string_view name;
  /// Relative frequencies, as the lasting failure and as one of several.
  uint32_t lasting_weight;
  uint32_t overlapping_weight;
};

/// In the order of FaultKind.
constexpr auto kFaultTypes = std::to_array<FaultType>({
    {"kill", 3, 10},
    {"crash", 3, 8},
    {"pause", 2, 5},
    {"storm", 6, 4},
    {"power_loss", 0, 6},
    {"lose_tail", 0, 4},
    {"isolate_node", 2, 4},
    {"partition_pair", 3, 4},
    {"drop_port", 3, 3},
    {"slow_port", 1, 1},
    {"reset_connections", 0, 4},
    {"slow_disk", 1, 2},
    {"full_disk", 1, 2},
    {"store_outage", 1, 2},
    {"store_loss", 1, 0},
    {"control_outage", 2, 1},
    {"drain_node", 1, 3},
    {"change_pipeline", 0, 2},
    {"isolate_client", 0, 3},
    {"restart_tap", 0, 5},
    {"reconnect_tap", 0, 2},
    {"drop_tap_replies", 0, 1},
    {"restart_consumer", 0, 2},
    {"pause_consumer", 0, 1},
});

class ScheduleGenerator {
 public:
  explicit ScheduleGenerator(uint64_t seed) : random_(~seed) {}

  Schedule generate() && {
    schedule_.mode =
        choose({FaultMode::kLasting, FaultMode::kLasting, FaultMode::kBeyondBudget, FaultMode::kOverlapping,
                FaultMode::kOverlapping, FaultMode::kOverlapping, FaultMode::kOverlapping, FaultMode::kOverlapping});
    generate_hardware();
    generate_roles();
    generate_faults();
    generate_streams();
    return std::move(schedule_);
  }

 private:
  uint64_t draw(uint64_t min, uint64_t max) { return min + random_() % (max - min + 1); }
  Duration draw_duration(Duration max) { return Duration(draw(0, max.count())); }
  template <class T>
  T choose(std::initializer_list<T> values) {
    return values.begin()[draw(0, values.size() - 1)];
  }

  void generate_hardware() {
    schedule_.port_count = choose({1, 2, 2, 3});
    schedule_.port = {choose({200.0, 1000.0, 10'000.0}), choose<Duration>({20us, 200us, 1ms})};
    schedule_.network = {choose({32U << 10, 256U << 10, 1U << 20}), choose({0U, 2U, 20U}),
                         choose<Duration>({10us, 500us}), choose<Duration>({0s, 2ms, 60ms})};
    schedule_.disk_latency = choose<Duration>({200us, 2ms, 10ms});
  }

  void generate_roles() {
    const auto add_role = [&](std::string_view name, size_t node_count) {
      schedule_.roles.push_back(
          {std::string(name), node_count, name == kControllerRole ? 1U : choose({1U, 1U, 1U, 2U})});
    };
    // Quarantined chunks stay in the log, so those of a heavy load would exceed its capacity.
    const bool has_poison = schedule_.mode != FaultMode::kLasting && !is_heavy_ && draw(0, 9) == 0;
    // A log must have room for each stream's checkpoint, unless the stream is smaller.
    const uint32_t max_snapshot_bytes = is_heavy_ && has_many_streams_ ? 5000 : 150'000;
    add_role(kControllerRole, 2);
    add_role(kIngressRole, choose({3, 3, 4}));
    for (size_t index = 0, count = choose({1, 1, 2, 3}); index < count; ++index) {
      add_role(fmt::format("stage{}", index), choose({2, 2, 3}));
      schedule_.stages.push_back({draw(0, 2) > 0, choose({0U, 100U, 5000U, max_snapshot_bytes}), choose({0U, 0U, 10U}),
                                  has_poison ? 40U : 0U});
    }
    add_role(kSinkRole, choose({3, 3, 4}));
    schedule_.partition_count = choose({1, 3, 8});
  }

  void generate_faults() {
    const bool is_lasting = schedule_.mode == FaultMode::kLasting;
    std::vector<FaultKind> kinds;
    for (size_t kind = 0; kind < kFaultTypes.size(); ++kind) {
      const FaultType& type = kFaultTypes[kind];
      // Each schedule omits about half of the kinds, so that the others meet more often.
      const uint32_t weight = is_lasting ? type.lasting_weight : type.overlapping_weight * (kind == 0 ? 1 : draw(0, 1));
      kinds.insert(kinds.end(), weight, static_cast<FaultKind>(kind));
    }
    Duration time = 50ms + draw_duration(1200ms);
    for (size_t count = is_lasting ? 1 : draw(2, 7); count > 0; --count) {
      const Duration duration = draw_duration(choose<Duration>({20ms, 500ms, 3s, 5s}));
      schedule_.faults.push_back({kinds[draw(0, kinds.size() - 1)], time, duration});
      time += draw_duration(choose<Duration>({10ms, 200ms, 1s, 2500ms}));
    }
  }

  uint32_t draw_max_chunk_bytes() {
    if (is_heavy_) {
      return has_many_streams_ ? 200'000 : 1'000'000;
    }
    return choose({300U, 10'000U, has_many_streams_ ? 2000U : 150'000U});
  }

  void generate_streams() {
    schedule_.tap_count = draw(1, 2);
    schedule_.has_paused_reader = draw(0, 4) == 0;

    const size_t stream_count = draw(1, 6) * (has_many_streams_ ? 12 : 1);
    const Duration load_time = schedule_.faults.back().time + 500ms;
    for (size_t index = 0; index < stream_count; ++index) {
      StreamPlan& stream = schedule_.streams.emplace_back(StreamPlan{
          fmt::format("stream{}", index), {}, draw(0, schedule_.tap_count - 1), index > 0 && draw(0, 9) == 0});
      const Duration start_time = draw(0, 3) == 0 ? draw_duration(load_time) : 0s;
      const uint32_t max_bytes = draw_max_chunk_bytes();
      for (size_t count = is_heavy_ ? (has_many_streams_ ? 300 : 60) / stream_count : draw(1, 20); count > 0; --count) {
        // Half of the chunks are due just before a fault, so that it meets them in flight.
        const Duration fault_time = schedule_.faults[draw(0, schedule_.faults.size() - 1)].time;
        const Duration time =
            draw(0, 1) == 0 ? draw_duration(load_time) : fault_time - draw_duration(choose<Duration>({3ms, 40ms}));
        stream.chunks.push_back(
            {std::max(time, start_time), draw(0, 19) == 0 ? 0 : static_cast<uint32_t>(draw(2, max_bytes))});
      }
      std::ranges::stable_sort(stream.chunks, {}, &ChunkPlan::due_time);
    }
  }

  std::mt19937_64 random_;
  /// A heavy load wraps the smallest log, so that segments are recycled and live entries copied forward.
  bool is_heavy_ = draw(0, 24) == 0;
  bool has_many_streams_ = draw(0, is_heavy_ ? 2 : 49) == 0;
  Schedule schedule_;
};

}  // namespace

Schedule generate_schedule(uint64_t seed) {
  return ScheduleGenerator(seed).generate();
}

std::string_view get_fault_name(FaultKind kind) {
  return kFaultTypes.at(static_cast<size_t>(kind)).name;
}

std::string describe_schedule(const Schedule& schedule) {
  constexpr std::array kModeNames{"lasting", "overlapping", "beyond_budget"};
  std::string text =
      fmt::format("{}; {} partitions; {} ports of {} Mb/s;", kModeNames.at(static_cast<size_t>(schedule.mode)),
                  schedule.partition_count, schedule.port_count, schedule.port.rate_mbit_s);
  for (const RolePlan& role : schedule.roles) {
    text += fmt::format(" {} {}x{}", role.name, role.node_count, role.shard_count);
  }
  text += ";";
  for (const Fault& fault : schedule.faults) {
    text += fmt::format(" {}", get_fault_name(fault.kind));
  }
  return text;
}

}  // namespace eagerpipe::sim
