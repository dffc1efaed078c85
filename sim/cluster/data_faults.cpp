// The faults of the FaultInjector that destroy data.
#include "sim/cluster/fault_injector.h"

namespace eagerpipe::sim {

void FaultInjector::lose_survivor() {
  const std::vector<SimulatedNode*> holders = choose_holders();
  SimulatedNode& survivor = *holders.back();
  impair_holder(*holders.front(), survivor);
  if (draw(4) == 0) {
    return corrupt_cold_data(survivor);
  }
  // The backfill of a small log takes milliseconds, so the loss mostly follows a change of the holders closely.
  const auto is_pending = std::make_shared<bool>(true);
  const Action lose_disk = [this, &survivor, is_pending, end_time = current_end_time_] {
    if (std::exchange(*is_pending, false)) {
      current_end_time_ = end_time;
      current_end_time_ = draw_time_in_fault();
      stop_node(survivor, draw(2) == 0, draw(2) == 0 ? DiskState::kEmpty : draw_disk_state());
    }
  };
  simulation_.schedule_at(draw(4) == 0 ? draw_time_in_fault() : current_end_time_ - 1ms, lose_disk);
  map_observers_.emplace_back(
      [this, &survivor, lose_disk, partitions = get_partitions(cluster_.get_store().get_map(), survivor.get_role())] {
        if (std::ranges::equal(partitions, get_partitions(cluster_.get_store().get_map(), survivor.get_role()), {},
                               &PartitionInfo::holders, &PartitionInfo::holders)) {
          return false;
        }
        const Duration max_delay = std::array<Duration, 3>{5ms, 30ms, 300ms}.at(draw(3));
        simulation_.schedule_at(simulation_.get_time() + Duration(draw(max_delay.count())), lose_disk);
        return true;
      });
}

void FaultInjector::alternate_holders() {
  const std::vector<SimulatedNode*> holders = choose_holders();
  const TimePoint end_time = current_end_time_;
  if (draw(3) > 0) {
    SimulatedStore& store = cluster_.get_store();
    store.set_available(false);
    schedule_undo([&store] { store.set_available(true); });
  }
  // Each fault outlasts a backup's stall timeout or an election timeout about half of the time.
  for (TimePoint time = simulation_.get_time(); time < end_time; time += Duration(draw(Duration(1200ms).count()))) {
    simulation_.schedule_at(time, [=, this] {
      current_end_time_ = std::min(time + Duration(draw(Duration(1500ms).count())), end_time);
      SimulatedNode& node = *holders[draw(holders.size())];
      SimulatedNode& other = *holders[draw(holders.size())];
      const uint64_t kind = draw(3);
      kind == 0   ? start_node_fault(FaultKind::kPause, node)
      : kind == 1 ? partition_pair(node, other)
                  : impair_holder(node, other);
    });
  }
  simulation_.schedule_at(draw_time_in_fault(), [=, this] {
    current_end_time_ = end_time;
    stop_node(*holders.front(), draw(2) == 0, draw(2) == 0 ? DiskState::kEmpty : draw_disk_state());
    for (SimulatedNode* node : draw(3) == 0 ? holders : std::vector<SimulatedNode*>()) {
      stop_node(*node, true, DiskState::kKept);
    }
  });
}

void FaultInjector::impair_holder(SimulatedNode& node, const SimulatedNode& other_holder) {
  switch (draw(9)) {
    case 0:
      return start_node_fault(FaultKind::kPause, node);
    case 1:
      return stop_node(node, draw(2) == 0, DiskState::kKept);
    case 2:
      return start_network_fault(FaultKind::kIsolateNode, node);
    case 3:
      return partition_pair(node, other_holder);
    case 4:
      return partition_pair(node, choose_node(node.get_role() == kSinkRole ? kIngressRole : kSinkRole));
    case 5:
      return start_disk_fault(FaultKind::kSlowDisk, node, 250ms + 1ms * draw(750));
    case 6:
      return start_disk_fault(FaultKind::kFullDisk, node);
    case 7:
      return start_disk_fault(FaultKind::kFailSyncs, node);
    default:
      return drain_node(node);
  }
}

void FaultInjector::lose_copies() {
  for (SimulatedNode* node : choose_holders()) {
    if (draw(2) == 0) {
      stop_node(*node, draw(2) == 0, DiskState::kEmpty);
    } else {
      corrupt_cold_data(*node);
      if (draw(2) == 0) {
        stop_node(*node, draw(2) == 0, DiskState::kKept);
      }
    }
  }
}

std::vector<SimulatedNode*> FaultInjector::choose_holders() {
  const ClusterMap& map = cluster_.get_store().get_map();
  const StreamPlan& stream = schedule_.streams[draw(schedule_.streams.size())];
  const PartitionId partition = map.get_partition(stream.tenant, stream.name);
  std::vector<SimulatedNode*> nodes;
  for (const Holder& holder : get_partitions(map, draw(2) == 0 ? kIngressRole : kSinkRole)[partition].list_holders()) {
    nodes.push_back(&cluster_.get_node(map.nodes[holder.shard.node].name));
    std::swap(nodes.back(), nodes[draw(nodes.size())]);
  }
  return nodes;
}

void FaultInjector::stop_node(SimulatedNode& node, bool is_silent, DiskState disk_state) {
  if (!node.is_running()) {
    return;
  }
  spdlog::info("{} {}", node.get_name(), is_silent ? "crashes" : "is killed");
  node.stop(is_silent);
  schedule_undo([&node] {
    spdlog::info("{} restarts", node.get_name());
    node.start();
  });
  if (disk_state == DiskState::kKept || !record_data_loss(node)) {
    return;
  }
  if (disk_state == DiskState::kEmpty) {
    spdlog::info("{} loses its disk", node.get_name());
    node.get_disk() = {};
  } else if (disk_state == DiskState::kOld) {
    spdlog::info("{} gets an old disk", node.get_name());
    node.get_disk() = old_disks_[node.get_name()];
    node.set_syncs_failing(false);
  } else {
    spdlog::info("{} gets a corrupt disk", node.get_name());
    for (auto& [shard_index, image] : node.get_disk().logs) {
      image.corrupt(simulation_.generate_random(), 1 + draw(8));
    }
  }
}

FaultInjector::DiskState FaultInjector::draw_disk_state() {
  // Without a second copy nothing can tell that a disk is old, or that its last write is damaged rather than torn.
  return static_cast<DiskState>(draw(schedule_.mode == FaultMode::kBeyondBudget ? 2 : 4));
}

void FaultInjector::corrupt_cold_data(SimulatedNode& node) {
  if (record_data_loss(node)) {
    spdlog::info("bits flip on the disk of {}", node.get_name());
    for (auto& [shard_index, image] : node.get_disk().logs) {
      image.corrupt_cold_data(simulation_.generate_random(), 1 + draw(4));
    }
  }
}

bool FaultInjector::record_data_loss(const SimulatedNode& node) {
  if (schedule_.mode != FaultMode::kBeyondBudget && !budget_.permits_data_loss(node)) {
    return false;
  }
  budget_.record_data_loss(node);
  return true;
}

}  // namespace eagerpipe::sim
