#include "sim/cluster/fault_injector.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>
#include <spdlog/spdlog.h>

namespace eagerpipe::sim {

FaultInjector::FaultInjector(Simulation& simulation, const Schedule& schedule, Cluster& cluster, FailureBudget& budget)
    : simulation_(simulation), schedule_(schedule), cluster_(cluster), budget_(budget) {
  cluster.on_map_stored = [this] { std::erase_if(map_observers_, [](const auto& observer) { return observer(); }); };
  const TimePoint start_time = simulation.get_time();
  for (const Fault& fault : schedule.faults) {
    simulation.schedule_at(start_time + fault.time, [this, &fault] { start_fault(fault); });
    end_time_ =
        std::max(end_time_, start_time + fault.time + (schedule.mode == FaultMode::kLasting ? 0s : fault.duration));
  }
  simulation.schedule_at(start_time + Duration(draw(schedule.faults[draw(schedule.faults.size())].time.count())),
                         [this] {
                           for (SimulatedNode& node : cluster_.get_nodes()) {
                             old_disks_[node.get_name()] = node.get_disk();
                           }
                         });
}

void FaultInjector::end_lasting_fault() {
  for (const Action& undo : std::exchange(lasting_undos_, {})) {
    undo();
  }
}

void FaultInjector::start_fault(const Fault& fault) {
  spdlog::info("fault {} for {:.3f} s", get_fault_name(fault.kind), to_seconds(fault.duration));
  current_end_time_ = simulation_.get_time() + fault.duration;
  switch (fault.kind) {
    case FaultKind::kKill:
    case FaultKind::kCrash:
    case FaultKind::kPause:
      return start_node_fault(fault.kind, choose_node());
    case FaultKind::kStorm:
      for (const RolePlan& role : schedule_.roles) {
        if (draw(4) > 0) {
          start_node_fault(std::array{FaultKind::kKill, FaultKind::kCrash, FaultKind::kPause}.at(draw(3)),
                           choose_node(role.name));
        }
      }
      return;
    case FaultKind::kPowerLoss:
      return cut_power(fault.duration);
    case FaultKind::kLoseTail:
      return lose_tail(fault.duration);
    case FaultKind::kLoseSurvivor:
      return lose_survivor();
    case FaultKind::kAlternateHolders:
      return alternate_holders();
    case FaultKind::kLoseCopies:
      return lose_copies();
    case FaultKind::kCorruptColdData:
      return corrupt_cold_data(*choose_holders().front());
    case FaultKind::kIsolateNode:
    case FaultKind::kPartitionPair:
    case FaultKind::kDropPort:
    case FaultKind::kSlowPort:
    case FaultKind::kResetConnections:
      return start_network_fault(fault.kind,
                                 fault.node_name.empty() ? choose_node() : cluster_.get_node(fault.node_name));
    case FaultKind::kSlowDisk:
    case FaultKind::kFullDisk:
    case FaultKind::kFailSyncs:
      return start_disk_fault(fault.kind,
                              fault.node_name.empty() ? choose_log_node() : cluster_.get_node(fault.node_name),
                              fault.write_delay);
    case FaultKind::kStoreOutage:
    case FaultKind::kStoreLoss:
    case FaultKind::kControlOutage:
    case FaultKind::kDrainNode:
    case FaultKind::kChangePipeline:
    case FaultKind::kApplyUnusablePipeline:
      return start_control_fault(fault.kind);
    default:
      return start_client_fault(fault.kind);
  }
}

void FaultInjector::start_node_fault(FaultKind kind, SimulatedNode& node) {
  if (kind != FaultKind::kPause) {
    return stop_node(node, kind == FaultKind::kCrash, draw_disk_state());
  }
  spdlog::info("{} pauses", node.get_name());
  node.set_paused(true);
  schedule_undo([&node] { node.set_paused(false); });
}

void FaultInjector::cut_power(Duration max_duration) {
  const std::string role = draw(2) == 0 ? choose_log_node().get_role() : "";
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (role.empty() || node.get_role() == role) {
      current_end_time_ = simulation_.get_time() + Duration(draw(max_duration.count() + 1));
      stop_node(node, true,
                schedule_.mode == FaultMode::kBeyondBudget || draw(4) == 0 ? draw_disk_state() : DiskState::kKept);
    }
  }
  if (draw(2) == 0) {
    start_client_fault(FaultKind::kRestartTap);
  }
}

void FaultInjector::lose_tail(Duration duration) {
  SimulatedNode& node = choose_log_node();
  for (const SimulatedNode& other : cluster_.get_nodes()) {
    if (other.get_role() == node.get_role()) {
      partition_pair(node, other);
    }
  }
  simulation_.schedule_at(simulation_.get_time() + duration / 2, [this, &node, end_time = current_end_time_] {
    current_end_time_ = end_time;
    stop_node(node, draw(2) == 0, draw_disk_state());
    start_client_fault(FaultKind::kRestartTap);
  });
}

void FaultInjector::start_network_fault(FaultKind kind, SimulatedNode& node) {
  const std::string& name = node.get_name();
  const size_t port_index = draw(schedule_.port_count);
  if (kind == FaultKind::kResetConnections) {
    spdlog::info("the connections of {} are reset", name);
    return simulation_.get_fabric().reset_connections(name, draw(2) == 0 ? port_index : SIZE_MAX);
  }
  if (kind == FaultKind::kPartitionPair) {
    return partition_pair(node, choose_node(draw(2) == 0 ? std::string_view(node.get_role()) : ""));
  }
  if (kind == FaultKind::kSlowPort) {
    change_port(name, port_index, {schedule_.port.rate_mbit_s / 20, schedule_.port.delay});
  } else if (kind == FaultKind::kDropPort) {
    drop_traffic(name, port_index, 1);
  } else {
    drop_traffic(name, 0, schedule_.port_count);
  }
}

void FaultInjector::partition_pair(const SimulatedNode& first, const SimulatedNode& second) {
  spdlog::info("{} and {} are partitioned", first.get_name(), second.get_name());
  simulation_.get_fabric().set_partitioned(first.get_name(), second.get_name(), true);
  schedule_undo([&] { simulation_.get_fabric().set_partitioned(first.get_name(), second.get_name(), false); });
}

void FaultInjector::drop_traffic(const std::string& host_name, size_t first_port_index, size_t port_count) {
  const uint64_t directions = 1 + draw(3);
  SimulatedPort port = schedule_.port;
  port.drops_transmit = (directions & 1) != 0;
  port.drops_receive = (directions & 2) != 0;
  for (size_t offset = 0; offset < port_count; ++offset) {
    change_port(host_name, first_port_index + offset, port);
  }
}

void FaultInjector::change_port(const std::string& host_name, size_t port_index, const SimulatedPort& port) {
  spdlog::info("port {} of {}: {} Mb/s, drops transmit {}, drops receive {}", port_index, host_name, port.rate_mbit_s,
               port.drops_transmit, port.drops_receive);
  simulation_.get_fabric().set_port(host_name, port_index, port);
  schedule_undo([=, this] { simulation_.get_fabric().set_port(host_name, port_index, schedule_.port); });
}

void FaultInjector::start_disk_fault(FaultKind kind, SimulatedNode& node, Duration write_delay) {
  if (kind == FaultKind::kFailSyncs) {
    spdlog::info("the syncs of {} fail", node.get_name());
    node.set_syncs_failing(true);
    schedule_undo([&node] { node.set_syncs_failing(false); });
    if (schedule_.mode != FaultMode::kLasting && draw(2) == 0) {
      simulation_.schedule_at(draw_time_in_fault(), [this, &node, end_time = current_end_time_] {
        current_end_time_ = end_time;
        current_end_time_ = draw(2) == 0 ? draw_time_in_fault() : end_time;
        stop_node(node, false, DiskState::kKept);
      });
    }
    return;
  }
  DiskFaults faults{.is_full = kind == FaultKind::kFullDisk};
  if (!faults.is_full) {
    faults.write_delay = write_delay > 0s ? write_delay : Duration(20ms * (1 + draw(50)));
  }
  spdlog::info("the disk of {} is {}", node.get_name(),
               faults.is_full ? "full" : fmt::format("{} ms late", faults.write_delay / 1ms));
  node.set_disk_faults(faults);
  schedule_undo([&node] { node.set_disk_faults({}); });
}

void FaultInjector::lose_store_data() {
  SimulatedStore& store = cluster_.get_store();
  if (draw(3) > 0) {
    store.take_backup();
  }
  const TimePoint loss_time = simulation_.get_time() + Duration(draw(Duration(500ms).count()));
  simulation_.schedule_at(loss_time, [&store] {
    spdlog::info("etcd loses data");
    store.restore_backup();
  });
  for (int index = 0; index < 20; ++index) {
    const TimePoint time = simulation_.get_time() + Duration(draw(Duration(1s).count()));
    simulation_.schedule_at(time, [this, index] { cluster_.create_idle_consumer(fmt::format("idle{}", index)); });
  }
  end_time_ = std::max(end_time_, simulation_.get_time() + 1s);
}

void FaultInjector::drain_node(const SimulatedNode& node) {
  spdlog::info("{} drains", node.get_name());
  cluster_.send_request("drain_node", {{"name", node.get_name()}});
  schedule_undo([&] { cluster_.send_request("drain_node", {{"name", node.get_name()}, {"cancel", true}}); });
}

void FaultInjector::apply_pipeline(VersionDefect defect) {
  const uint32_t change = ++pipeline_change_count_;
  const size_t defective_stage = draw(schedule_.stages.size());
  nlohmann::json stages;
  for (const StageSpec& stage : cluster_.get_store().get_map().pipelines.back().stages) {
    const nlohmann::json settings{{"change", change},
                                  {"defect", stages.size() == defective_stage ? defect : VersionDefect::kNone}};
    stages.push_back({{"role", stage.role}, {"type", stage.type}, {"settings_json", settings.dump()}});
  }
  spdlog::info("a pipeline with defect {} is applied", fmt::underlying(defect));
  cluster_.send_request("apply_pipeline", {{"stages", stages}});
}

void FaultInjector::correct_pipeline() {
  const auto is_defective = [](const StageSpec& stage) { return get_version_defect(stage) != VersionDefect::kNone; };
  if (std::ranges::any_of(cluster_.get_store().get_map().pipelines.back().stages, is_defective)) {
    apply_pipeline(VersionDefect::kNone);
  }
  simulation_.schedule_at(simulation_.get_time() + 1s, [this] { correct_pipeline(); });
}

void FaultInjector::start_control_fault(FaultKind kind) {
  SimulatedStore& store = cluster_.get_store();
  if (kind == FaultKind::kDrainNode) {
    drain_node(choose_node());
  } else if (kind == FaultKind::kChangePipeline) {
    apply_pipeline(VersionDefect::kNone);
  } else if (kind == FaultKind::kApplyUnusablePipeline) {
    apply_pipeline(static_cast<VersionDefect>(1 + draw(3)));
    schedule_undo([this] { correct_pipeline(); });
  } else if (kind == FaultKind::kStoreLoss) {
    lose_store_data();
  } else {
    if (kind == FaultKind::kStoreOutage) {
      store.set_available(false);
      schedule_undo([&store] { store.set_available(true); });
    }
    for (SimulatedNode& node : cluster_.get_nodes()) {
      if (kind == FaultKind::kControlOutage && node.get_role() == kControllerRole) {
        stop_node(node, true, draw_disk_state());
      }
    }
    stop_node(choose_node(fmt::format("stage{}", draw(schedule_.stages.size()))), draw(2) == 0, draw_disk_state());
  }
}

void FaultInjector::start_client_fault(FaultKind kind) {
  const size_t tap_index = draw(schedule_.tap_count);
  std::unique_ptr<SimulatedTap>& tap = cluster_.taps[tap_index];
  std::unique_ptr<SimulatedConsumer>& consumer = cluster_.consumer;
  const auto stop_client = [&](auto& client) {
    draw(2) == 0 ? client->get_process().kill() : client->get_process().crash();
    client.reset();
  };
  if (kind == FaultKind::kIsolateClient) {
    drop_traffic(draw(3) == 0 && !schedule_.has_late_consumer ? "consumer" : fmt::format("tap{}", tap_index), 0, 1);
  } else if (kind == FaultKind::kRestartTap && tap != nullptr) {
    stop_client(tap);
    schedule_undo([this, tap_index] { cluster_.start_tap(tap_index); });
  } else if (kind == FaultKind::kReconnectTap && tap != nullptr) {
    tap->get_process().refresh_time();
    tap->get_client().reset_links(20ms);
  } else if (kind == FaultKind::kDropTapReplies && tap != nullptr) {
    tap->get_client().set_replies_dropped(true);
    schedule_undo([&tap] { tap != nullptr ? tap->get_client().set_replies_dropped(false) : void(); });
  } else if (kind == FaultKind::kRestartConsumer && consumer != nullptr) {
    stop_client(consumer);
    schedule_undo([this] { cluster_.start_consumer(); });
  } else if (kind == FaultKind::kPauseConsumer && consumer != nullptr) {
    consumer->get_client().set_paused(true);
    schedule_undo([&consumer] { consumer != nullptr ? consumer->get_client().set_paused(false) : void(); });
  }
}

void FaultInjector::schedule_undo(Action action) {
  if (schedule_.mode == FaultMode::kLasting) {
    lasting_undos_.push_back(std::move(action));
  } else {
    simulation_.schedule_at(current_end_time_, std::move(action));
  }
}

SimulatedNode& FaultInjector::choose_node(std::string_view role) {
  std::vector<SimulatedNode*> nodes;
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (role.empty() || node.get_role() == role) {
      nodes.push_back(&node);
    }
  }
  return *nodes[draw(nodes.size())];
}

}  // namespace eagerpipe::sim
