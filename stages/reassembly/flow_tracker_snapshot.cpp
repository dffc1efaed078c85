// The methods with which FlowTracker saves and loads its flows.
#include <algorithm>
#include <functional>

#include "stages/reassembly/flow_tracker.h"

namespace eagerpipe {
namespace {

constexpr size_t kPrefetchDistance = 6;

void save_flow(Flow& flow, ByteWriter& writer) {
  flow.complete_entropy();
  flow.save(writer);
}

}  // namespace

void FlowTracker::save_counts(ByteWriter& writer) const {
  context_.get_hasher().flush(&context_);
  writer(started_flow_count_, timer_count_, free_indexes_, static_cast<uint32_t>(timers_.size()));
}

void FlowTracker::save(ByteWriter& writer) const {
  for (const Timer& timer : std::span(timers_).first(std::min(timers_.size(), kPrefetchDistance))) {
    prefetch_flow(*timer.flow);
  }
  save_counts(writer);
  for (size_t index = 0; index < timers_.size(); ++index) {
    prefetch_flow(*timers_[std::min(index + kPrefetchDistance, timers_.size() - 1)].flow);
    prefetch_extension(*timers_[std::min(index + kPrefetchDistance / 2, timers_.size() - 1)].flow);
    const Timer& timer = timers_[index];
    const std::array<uint64_t, 2> order{timer.clock_ns, timer.serial_number};
    writer.write(&order, sizeof order);
    save_flow(*timer.flow, writer);
  }
  writer(timeout_clock_ns_);
}

bool FlowTracker::begin_paced_snapshot(absl::FunctionRef<void(ByteWriter&)> save_head,
                                       absl::FunctionRef<void(ByteWriter&)> save_tail) {
  if (timers_.size() <= PacedSnapshot<const Flow*>::kStepCount) {
    return false;
  }
  Bytes head;
  Bytes tail;
  ByteWriter head_writer(head);
  ByteWriter tail_writer(tail);
  save_head(head_writer);
  save_counts(head_writer);
  tail_writer(timeout_clock_ns_);
  save_tail(tail_writer);
  const size_t max_bytes = head.size() + get_state_bytes() + tail.size();
  snapshot_ = std::make_unique<Snapshot>(Snapshot{{std::move(head), timers_.size(), std::move(tail), max_bytes}});
  snapshot_->entries.reserve(timers_.size());
  for (const Timer& timer : timers_) {
    snapshot_->entries.push_back({{timer.clock_ns, timer.serial_number}, timer.flow.get()});
  }
  return true;
}

void FlowTracker::preserve_flow(Flow& flow) {
  // A later flow at the address of a freed one finds that one's entry, and leaves it.
  snapshot_->progress.preserve_object(&flow, [&flow](ByteWriter& writer) { save_flow(flow, writer); });
}

std::optional<Bytes> FlowTracker::continue_paced_snapshot() {
  const std::vector<Snapshot::Entry>& entries = snapshot_->entries;
  std::optional<Bytes> snapshot = snapshot_->progress.write_step([&](size_t index, ByteWriter& writer) {
    const auto* const later =
        reinterpret_cast<const char*>(entries[std::min(index + kPrefetchDistance, entries.size() - 1)].flow);
    for (size_t offset = 0; offset < sizeof(Flow); offset += 64) {
      __builtin_prefetch(later + offset);
    }
    Flow* const flow = entries[index].flow;
    writer.write(&entries[index].order, sizeof entries[index].order);
    snapshot_->progress.write_object(flow, writer, [flow](ByteWriter& entry) { save_flow(*flow, entry); });
  });
  if (snapshot) {
    snapshot_.reset();
  }
  return snapshot;
}

void FlowTracker::save_flood_state(ByteWriter& writer) const {
  if (has_flows()) {
    writer(unanswered_count_, unanswered_second_, flood_ != nullptr);
  }
  if (flood_ != nullptr) {
    flood_->save(writer);
  }
}

void FlowTracker::load_flood_state(ByteReader& reader) {
  bool has_flood = false;
  if (!timers_.empty() || !reader.get_remaining().empty()) {
    reader(unanswered_count_, unanswered_second_, has_flood);
  }
  if (has_flood) {
    flood_ = std::make_unique<FloodFilter>(context_);
    flood_->load(reader);
  }
}

void FlowTracker::load(ByteReader& reader, uint8_t version) {
  uint32_t flow_count = 0;
  reader(started_flow_count_, timer_count_, free_indexes_, flow_count);
  reader.require(size_t{flow_count} * 2 * sizeof(uint64_t));
  flows_.reserve(flow_count);
  timers_.resize(flow_count);
  std::vector<bool> is_index_used(flow_count + free_indexes_.size());
  const auto claim_index = [&](uint32_t index) {
    if (index >= is_index_used.size() || is_index_used[index]) {
      throw FormatError("flow index " + std::to_string(index) + " is out of range or occurs twice");
    }
    is_index_used[index] = true;
  };
  std::ranges::for_each(free_indexes_, claim_index);
  for (Timer& timer : timers_) {
    timer.flow = std::make_unique_for_overwrite<Flow>();
    reader(timer.clock_ns, timer.serial_number);
    timer.flow->load(reader, version);
    claim_index(timer.flow->index);
    if (!flows_.insert(*timer.flow)) {
      throw FormatError("a flow's serial number occurs twice");
    }
    tcp_.add_restored_flow(*timer.flow);
    extension_bytes_ += timer.flow->get_extension_bytes();
    if (timer.flow->has_early_segments()) {
      waiting_flows_.emplace(get_waiting_key(*timer.flow), timer.flow.get());
    }
  }
  if (version >= 4) {
    reader(timeout_clock_ns_);
  }
  if (!std::is_heap(timers_.begin(), timers_.end(), std::greater())) {
    throw FormatError("the flow timers are out of order");
  }
}

}  // namespace eagerpipe
