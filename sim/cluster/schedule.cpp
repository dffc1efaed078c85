#include "sim/cluster/schedule.h"

#include <algorithm>
#include <array>
#include <random>

#include <fmt/format.h>

#include "base/hash.h"
#include "eagerpipe/stream.h"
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
    {"lose_survivor", 0, 2},
    {"lose_copies", 0, 0},
    {"isolate_node", 2, 4},
    {"partition_pair", 3, 4},
    {"drop_port", 3, 3},
    {"slow_port", 1, 1},
    {"reset_connections", 0, 4},
    {"slow_disk", 1, 2},
    {"full_disk", 1, 2},
    {"fail_syncs", 1, 3},
    {"corrupt_cold_data", 1, 3},
    {"store_outage", 1, 2},
    {"store_loss", 2, 0},
    {"control_outage", 2, 1},
    {"drain_node", 1, 3},
    {"change_pipeline", 0, 2},
    {"apply_unusable_pipeline", 0, 0},
    {"isolate_client", 0, 3},
    {"restart_tap", 0, 5},
    {"reconnect_tap", 0, 2},
    {"drop_tap_replies", 0, 1},
    {"restart_consumer", 0, 2},
    {"pause_consumer", 0, 1},
    {"alternate_holders", 0, 0},
});

struct ProfileType {
  std::string_view name;
  /// The relative frequency.
  uint32_t weight;
};

/// In the order of Profile.
constexpr auto kProfileTypes = std::to_array<ProfileType>({
    {"general", 1200},
    {"heavy_load", 50},
    {"survivor_loss", 300},
    {"recovery", 240},
    {"oversized_results", 30},
    {"large_checkpoints", 15},
    {"tombstones", 1},
    {"unread_tenant", 20},
    {"unusable_pipeline", 50},
    {"defective_stage", 120},
    {"elections", 400},
});

constexpr uint32_t kLogBytes = LogSettings::kMinShardLimitBytes;

class ScheduleGenerator {
 public:
  explicit ScheduleGenerator(uint64_t seed) : random_(~seed) {}

  Schedule generate(std::optional<Profile> profile) && {
    schedule_.profile = profile.value_or(draw_profile());
    has_many_streams_ = draw(0, has_profile(Profile::kHeavyLoad) ? 2 : 49) == 0;
    schedule_.mode = draw_mode();
    generate_hardware();
    generate_roles();
    generate_faults();
    generate_streams();
    add_profile_load();
    schedule_.holder_count = choose({3, 3, 3, 3, 3, 3, 3, 3, 2, 4});
    schedule_.zone_count = choose({0, 0, 0, 0, 0, 0, 0, 0, 2, 3});
    return std::move(schedule_);
  }

 private:
  uint64_t draw(uint64_t min, uint64_t max) { return min + random_() % (max - min + 1); }
  Duration draw_duration(Duration max) { return Duration(draw(0, max.count())); }
  template <class T>
  T choose(std::initializer_list<T> values) {
    return values.begin()[draw(0, values.size() - 1)];
  }

  bool has_profile(Profile profile) const { return schedule_.profile == profile; }

  Profile draw_profile() {
    std::vector<Profile> profiles;
    for (size_t profile = 0; profile < kProfileTypes.size(); ++profile) {
      profiles.insert(profiles.end(), kProfileTypes[profile].weight, static_cast<Profile>(profile));
    }
    return profiles[draw(0, profiles.size() - 1)];
  }

  FaultMode draw_mode() {
    if (has_profile(Profile::kRecovery)) {
      return FaultMode::kBeyondBudget;
    }
    if (!has_profile(Profile::kGeneral) && !has_profile(Profile::kHeavyLoad)) {
      return FaultMode::kOverlapping;
    }
    const uint64_t percentile = draw(0, 99);
    if (percentile < 35) {
      return FaultMode::kLasting;
    }
    return percentile < 90 ? FaultMode::kOverlapping : FaultMode::kBeyondBudget;
  }

  void generate_hardware() {
    schedule_.port_count = choose({1, 2, 2, 3});
    schedule_.port = {choose({200.0, 1000.0, 10'000.0}), choose<Duration>({20us, 200us, 1ms})};
    schedule_.network = {choose({32U << 10, 256U << 10, 1U << 20}), choose({0U, 2U, 20U}),
                         choose<Duration>({10us, 500us}), choose<Duration>({0s, 2ms, 60ms})};
    schedule_.disk_latency = choose<Duration>({200us, 2ms, 10ms});
  }

  bool exceeds_log() const {
    return has_profile(Profile::kOversizedResults) || has_profile(Profile::kLargeCheckpoints) ||
           has_profile(Profile::kTombstones) || has_profile(Profile::kUnreadTenant);
  }

  void generate_roles() {
    const auto add_role = [&](std::string_view name, size_t node_count) {
      schedule_.roles.push_back(
          {std::string(name), node_count, name == kControllerRole ? 1U : choose({1U, 1U, 1U, 2U})});
    };
    // Quarantined chunks stay in the log, so those of a heavy load would exceed its capacity.
    const bool has_poison = schedule_.mode != FaultMode::kLasting && !has_profile(Profile::kHeavyLoad) &&
                            !exceeds_log() && draw(0, 9) == 0 && !has_profile(Profile::kElections);
    // Profile::kLargeCheckpoints covers many large snapshots, without the time limit of a lasting fault.
    const uint32_t max_snapshot_bytes = has_profile(Profile::kHeavyLoad) && has_many_streams_ ? 5000 : 150'000;
    add_role(kControllerRole, 2);
    add_role(kIngressRole, choose({3, 3, 4}));
    for (size_t index = 0, count = choose({1, 1, 2, 3}); index < count; ++index) {
      add_role(fmt::format("stage{}", index), choose({2, 2, 3}));
      schedule_.stages.push_back({draw(0, 2) > 0, choose({0U, 100U, 5000U, max_snapshot_bytes}), choose({0U, 0U, 10U}),
                                  has_poison ? 40U : 0U});
    }
    add_role(kSinkRole, choose({3, 3, 4}));
    // With one partition, all of the load is in one shard's log.
    schedule_.partition_count = exceeds_log() ? choose({1, 1, 3}) : choose({1, 3, 8});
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
    Fault& profile_fault = schedule_.faults[draw(0, schedule_.faults.size() - 1)];
    if (has_profile(Profile::kSurvivorLoss)) {
      profile_fault.kind = FaultKind::kLoseSurvivor;
    } else if (has_profile(Profile::kElections)) {
      profile_fault = {FaultKind::kAlternateHolders, profile_fault.time, 1s + draw_duration(5s)};
    } else if (has_profile(Profile::kRecovery)) {
      profile_fault.kind = FaultKind::kLoseCopies;
    } else if (has_profile(Profile::kUnusablePipeline)) {
      profile_fault = {FaultKind::kApplyUnusablePipeline, profile_fault.time, draw_duration(5s)};
    }
    for (Fault& fault : schedule_.faults) {
      // The controller needs up to 7 s to act on a holder that runs but is slow or unreachable.
      fault.duration = fault.kind == FaultKind::kLoseSurvivor ? 1s + draw_duration(8s) : fault.duration;
    }
  }

  uint32_t draw_max_chunk_bytes() {
    if (has_profile(Profile::kHeavyLoad)) {
      return has_many_streams_ ? 200'000 : 1'000'000;
    }
    return choose({300U, 10'000U, has_many_streams_ ? 2000U : 150'000U});
  }

  void generate_streams() {
    schedule_.tap_count = draw(1, 2);
    schedule_.has_paused_reader = draw(0, 4) == 0;
    const bool is_heavy = has_profile(Profile::kHeavyLoad);
    schedule_.has_late_consumer =
        schedule_.mode != FaultMode::kLasting && draw(0, has_profile(Profile::kGeneral) ? 4 : 1) == 0;

    const size_t stream_count = draw(1, 6) * (has_many_streams_ ? 12 : 1);
    const bool has_elections = has_profile(Profile::kElections);
    const Duration load_time = schedule_.faults.back().time + (has_elections ? 4s : 500ms);
    for (size_t index = 0; index < stream_count; ++index) {
      StreamPlan& stream = schedule_.streams.emplace_back(StreamPlan{
          fmt::format("stream{}", index), {}, draw(0, schedule_.tap_count - 1), index > 0 && draw(0, 9) == 0});
      const Duration start_time = draw(0, 3) == 0 ? draw_duration(load_time) : 0s;
      const uint32_t max_bytes = draw_max_chunk_bytes();
      for (size_t count = is_heavy ? (has_many_streams_ ? 300 : 60) / stream_count : draw(1, has_elections ? 80 : 20);
           count > 0; --count) {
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

  /// Adds a stream whose `chunk_count` chunks are due at random times in [`start_time`, `start_time` + `duration`].
  StreamPlan& add_stream(size_t chunk_count, uint32_t chunk_bytes, Duration start_time, Duration duration) {
    StreamPlan stream{fmt::format("stream{}", schedule_.streams.size()), {}, draw(0, schedule_.tap_count - 1)};
    for (size_t index = 0; index < chunk_count; ++index) {
      stream.chunks.push_back({start_time + draw_duration(duration), chunk_bytes});
    }
    std::ranges::stable_sort(stream.chunks, {}, &ChunkPlan::due_time);
    return schedule_.streams.emplace_back(std::move(stream));
  }

  void add_profile_load() {
    if (schedule_.mode == FaultMode::kBeyondBudget) {
      add_load_after_recovery();
    } else if (has_profile(Profile::kOversizedResults)) {
      add_oversized_results();
    } else if (has_profile(Profile::kLargeCheckpoints)) {
      add_large_checkpoints();
    } else if (has_profile(Profile::kTombstones)) {
      add_short_streams();
    } else if (has_profile(Profile::kUnreadTenant)) {
      add_unread_tenant();
    } else if (has_profile(Profile::kDefectiveStage)) {
      add_stage_defects();
    }
    // These start when the load above has filled the logs.
    for (size_t count = exceeds_log() ? 3 : 0; count > 0; --count) {
      add_stream(draw(1, 6), draw(2, 100'000), schedule_.faults.back().time + 2s, 2s);
    }
  }

  void add_load_after_recovery() {
    const size_t old_stream_count = schedule_.streams.size();
    for (size_t count = draw(1, 4); count > 0; --count) {
      add_stream(0, 0, {}, {});
    }
    for (size_t index = 0; index < schedule_.streams.size(); ++index) {
      const bool is_continued = index >= old_stream_count || draw(0, 2) > 0;
      Duration time = draw_duration(choose<Duration>({10ms, 3s}));
      for (size_t count = is_continued ? draw(1, 8) : 0; count > 0; --count) {
        schedule_.streams[index].chunks.push_back({time, static_cast<uint32_t>(draw(2, 5000)), true});
        time += draw_duration(700ms);
      }
    }
  }

  void add_oversized_results() {
    for (size_t count = draw(1, 2); count > 0; --count) {
      const StreamPlan& stream = schedule_.streams[draw(0, schedule_.streams.size() - 1)];
      const uint64_t sequence = draw(0, 2) == 0 ? stream.chunks.size() - 1 : draw(0, stream.chunks.size() - 1);
      schedule_.stages.back().expansions.push_back({stream.name, sequence, draw(kLogBytes / 2, kLogBytes * 3 / 2)});
    }
  }

  /// A stream's state stays below a quarter of the log's capacity, which is the documented limit.
  void add_large_checkpoints() {
    for (StagePlan& stage : schedule_.stages) {
      stage.snapshot_bytes = std::min(stage.snapshot_bytes, 5000U);
    }
    StagePlan& stage = schedule_.stages.front();
    stage.snapshot_bytes = draw(kLogBytes / 24, kLogBytes / 8);
    stage.has_growing_snapshot = true;
    const uint32_t chunk_bytes = draw(30'000, 120'000);
    const Duration duration = choose<Duration>({100ms, 3s, 6s});
    for (size_t count = kLogBytes * draw(80, 150) / 100 / stage.snapshot_bytes; count > 0; --count) {
      add_stream(stage.snapshot_bytes * 3 / 2 / chunk_bytes, chunk_bytes, {}, duration);
    }
  }

  void add_short_streams() {
    // Their names alone exceed the log's capacity.
    constexpr size_t kStreamCount = 20'000;
    schedule_.partition_count = 1;
    schedule_.max_open_file_count = choose({200, 200, 200, 6000});
    for (size_t index = 0; index < kStreamCount; ++index) {
      StreamPlan& stream = add_stream(1, 100, 6s * index / kStreamCount, 1ms);
      stream.name.resize(kMaxNameBytes, '-');
      stream.tap_index = 0;
      stream.is_queued_file = true;
    }
  }

  void add_unread_tenant() {
    for (StagePlan& stage : schedule_.stages) {
      stage.forwards_input = true;
    }
    const size_t stream_count = choose({1, 4, 30});
    const uint32_t chunk_bytes = draw(30'000, 300'000);
    for (size_t index = 0; index < stream_count; ++index) {
      add_stream(2 * kLogBytes / stream_count / chunk_bytes + 1, chunk_bytes, {}, 1s).tenant = "unread";
    }
  }

  void add_stage_defects() {
    using Effect = StageDefect::Effect;
    for (size_t count = draw(1, 2); count > 0; --count) {
      // The stream is long enough for several checkpoints.
      StreamPlan& stream = add_stream(draw(4, 16), draw(2, 100'000), {}, schedule_.faults.back().time + 4s);
      const StageDefect defect{
          stream.name, choose({StageCall::kChunk, StageCall::kChunk, StageCall::kSnapshot, StageCall::kRestore}),
          draw(0, stream.chunks.size() - 1), choose({Effect::kSlow, Effect::kCrash, Effect::kHang}),
          300ms + draw_duration(choose<Duration>({1500ms, 8s}))};
      stream.may_need_abort = defect.may_stop_stream();
      schedule_.stages[draw(0, schedule_.stages.size() - 1)].defects.push_back(defect);
    }
    if (draw(0, 2) > 0) {
      schedule_.max_defect_exit_count = 1;
      for (Fault& fault : schedule_.faults) {
        fault.kind = choose({FaultKind::kChangePipeline, FaultKind::kDrainNode, FaultKind::kRestartTap});
      }
    }
  }

  std::mt19937_64 random_;
  bool has_many_streams_ = false;
  Schedule schedule_;
};

}  // namespace

Schedule generate_schedule(uint64_t seed, std::optional<Profile> profile) {
  Schedule schedule = ScheduleGenerator(seed).generate(profile);
  // A simulated log is so small that a start would otherwise never read an index.
  if (mix_bits(seed) % 2 == 0) {
    schedule.start_verification_bytes = 0;
  }
  return schedule;
}

std::vector<std::string> list_profile_names() {
  std::vector<std::string> names;
  names.reserve(kProfileTypes.size());
  for (const ProfileType& type : kProfileTypes) {
    names.emplace_back(type.name);
  }
  return names;
}

std::string_view get_fault_name(FaultKind kind) {
  return kFaultTypes.at(static_cast<size_t>(kind)).name;
}

std::string describe_schedule(const Schedule& schedule) {
  constexpr std::array kModeNames{"lasting", "overlapping", "beyond_budget"};
  std::string text = fmt::format(
      "{}, {}{}; {} partitions of {} holders; {} zones; {} ports of {} Mb/s;",
      kProfileTypes.at(static_cast<size_t>(schedule.profile)).name, kModeNames.at(static_cast<size_t>(schedule.mode)),
      schedule.has_late_consumer ? ", late consumer" : "", schedule.partition_count, schedule.holder_count,
      schedule.zone_count, schedule.port_count, schedule.port.rate_mbit_s);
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
