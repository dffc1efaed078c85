#include "bench/scenario/fault_parser.h"

#include <algorithm>
#include <cmath>

#include <fmt/format.h>

#include "bench/scenario/random.h"
#include "routing/cluster_map.h"

namespace eagerpipe::bench {
namespace {

const std::vector<std::string_view> kActionNames = {"crash_node",
                                                    "kill_node",
                                                    "lose_machine",
                                                    "pause_node",
                                                    "slow_stage",
                                                    "slow_cpu",
                                                    "set_port_rate",
                                                    "drop_port_traffic",
                                                    "flap_port",
                                                    "partition_pair",
                                                    "slow_pair",
                                                    "slow_disk",
                                                    "fill_disk",
                                                    "reset_sink_connections",
                                                    "drop_tap_replies",
                                                    "disconnect_taps",
                                                    "duplicate_tap_connections",
                                                    "suspend_tap_transfers",
                                                    "pause_sink_reader"};

void parse_node_target(ObjectReader& target, const Scenario& scenario, Fault& fault) {
  fault.roles = target.find_strings("roles");
  fault.nodes_per_role = target.find_integer("nodes_per_role", 1).value_or(1);
  fault.selection = static_cast<TargetSelection>(
      target.find_choice("select", {"random", "busiest", "busiest_never_failed", "first"}).value_or(0));
  if (fault.roles.empty()) {
    target.fail("roles", "is missing or empty");
  }
  std::ranges::replace(fault.roles, std::string(kCoordinatorRole), std::string(kControllerRole));
  for (const std::string& role : fault.roles) {
    const auto spec = scenario.cluster.roles.find(role);
    if (spec == scenario.cluster.roles.end()) {
      target.fail("roles", fmt::format("has the unknown role {}", role));
    }
    if (std::ranges::count(fault.roles, role) * fault.nodes_per_role > spec->second.node_count) {
      target.fail("nodes_per_role", fmt::format("exceeds the {} nodes of {}", spec->second.node_count, role));
    }
  }
}

void parse_port(ObjectReader& reader, const Scenario& scenario, Fault& fault) {
  fault.port_index = reader.find_integer("port_index");
  for (const std::string& role : fault.roles) {
    const std::vector<double>& rates = scenario.cluster.roles.at(role).port_rates_mbit_s;
    if (fault.port_index.value_or(0) >= rates.size()) {
      reader.fail("port_index", fmt::format("is {}, but {} has {} ports", *fault.port_index, role, rates.size()));
    }
    if (fault.action == FaultAction::kSetPortRate && rates[fault.port_index.value_or(0)] == 0) {
      reader.fail("rate_factor", fmt::format("needs a port with a rate, which {} lacks", role));
    }
  }
  if (fault.action == FaultAction::kSetPortRate) {
    fault.factor = reader.get_number("rate_factor", 1e-6);
    return;
  }
  fault.direction =
      static_cast<PortDirection>(reader.find_choice("direction", {"both", "transmit", "receive"}).value_or(0));
  if (fault.action == FaultAction::kFlapPort) {
    fault.down_s = reader.get_number("down_s", 0.01);
    fault.up_s = reader.get_number("up_s", 0.01);
  }
}

void parse_node_action(ObjectReader& reader, const Scenario& scenario, Fault& fault) {
  switch (fault.action) {
    case FaultAction::kCrashNode:
      fault.disk = DiskOutcome::kEmpty;
      break;
    case FaultAction::kKillNode:
      fault.disk =
          static_cast<DiskOutcome>(reader.find_choice("disk", {"kept", "old", "corrupt", "empty"}).value_or(0));
      break;
    case FaultAction::kLoseMachine:
      if (!scenario.uses_virtual_machines || fault.interval_s.end != kInfinity) {
        reader.fail("action", "is lose_machine, which needs the environment virtual_machines and no duration_s");
      }
      break;
    case FaultAction::kSlowStage:
      fault.factor = reader.get_number("cost_factor", 1e-3, 1e6);
      break;
    case FaultAction::kSlowCpu:
      fault.factor = reader.get_number("cost_factor", 1, 1e3);
      break;
    case FaultAction::kSetPortRate:
    case FaultAction::kDropPortTraffic:
    case FaultAction::kFlapPort:
      parse_port(reader, scenario, fault);
      break;
    case FaultAction::kSlowPair:
      fault.pair_rate_mbit_s = reader.get_number("rate_mbit_s", 1e-3, 1e6);
      [[fallthrough]];
    case FaultAction::kPartitionPair:
      if (fault.roles.size() * fault.nodes_per_role != 2) {
        reader.fail("target", "must pick exactly two nodes");
      }
      break;
    case FaultAction::kSlowDisk:
      fault.disk_delay_ms = reader.get_number("delay_ms");
      break;
    default:
      break;
  }
}

std::vector<bool> parse_sites(ObjectReader& group_reader, ObjectReader& fraction_reader, Scenario& scenario) {
  const auto name = group_reader.find_string("site_group");
  const auto fraction = fraction_reader.find_number("site_fraction", 0, 1);
  const size_t site_count = scenario.taps.site_count;
  std::vector<bool> sites(site_count);
  const auto order = Random(scenario.seed, "sites " + name.value_or(""), name ? 0 : scenario.faults.size())
                         .draw_permutation(site_count);
  for (long index = 0; index < std::max(1L, std::lround(fraction.value_or(1) * site_count)); ++index) {
    sites[order[index]] = true;
  }
  if (!name) {
    return sites;
  }
  const std::vector<bool>& named_sites = scenario.site_groups.try_emplace(*name, sites).first->second;
  if (fraction && named_sites != sites) {
    fraction_reader.fail("site_fraction", fmt::format("differs from an earlier one of site_group {}", *name));
  }
  return named_sites;
}

/// The keys that select taps may be in the fault or in its `target`.
void parse_tap_action(ObjectReader& reader, std::optional<ObjectReader>& target, Scenario& scenario, Fault& fault) {
  const auto get_owner = [&](const std::string& key) -> ObjectReader& {
    return target && target->contains(key) ? *target : reader;
  };
  fault.sites = parse_sites(get_owner("site_group"), get_owner("site_fraction"), scenario);
  if (fault.action == FaultAction::kDisconnectTaps || fault.action == FaultAction::kDuplicateTapConnections) {
    fault.reconnect_spread_s = reader.find_number("reconnect_spread_ms").value_or(0) / 1e3;
  } else if (fault.action == FaultAction::kSuspendTapTransfers) {
    std::vector<std::string_view> class_names;
    class_names.reserve(scenario.classes.size());
    for (const StreamClass& stream_class : scenario.classes) {
      class_names.push_back(stream_class.name);
    }
    fault.class_index = get_owner("stream_class").get_choice("stream_class", class_names);
    fault.stream_count = get_owner("stream_count").get_integer("stream_count", 1, UINT32_MAX);
    fault.sent_fraction = reader.get_number("sent_fraction", 0, 1);
  }
}

}  // namespace

std::string_view get_action_name(FaultAction action) {
  return kActionNames[static_cast<size_t>(action)];
}

void parse_fault(ObjectReader& reader, Scenario& scenario) {
  Fault fault;
  fault.action = static_cast<FaultAction>(reader.get_choice("action", kActionNames));
  const double at_s = reader.get_number("at_s", 0, scenario.duration_s + scenario.drain_timeout_s);
  auto length_s = reader.find_number("duration_s");
  if (fault.action == FaultAction::kCrashNode || fault.action == FaultAction::kKillNode) {
    length_s = reader.find_number("restart_after_s");
  }
  fault.interval_s = {at_s, at_s + length_s.value_or(kInfinity)};

  auto target = reader.find_object("target");
  if (fault.action == FaultAction::kResetSinkConnections && !target) {
    fault.roles = {std::string(kSinkRole)};
    fault.nodes_per_role = scenario.cluster.roles.at(fault.roles[0]).node_count;
  } else if (fault.is_node_action()) {
    target = reader.require("target", target);
    parse_node_target(*target, scenario, fault);
    parse_node_action(reader, scenario, fault);
  } else if (fault.is_tap_action()) {
    parse_tap_action(reader, target, scenario, fault);
  }
  if (target) {
    target->finish();
  }
  reader.finish();
  scenario.faults.push_back(std::move(fault));
}

}  // namespace eagerpipe::bench
