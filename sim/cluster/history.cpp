#include "sim/cluster/history.h"

#include <algorithm>
#include <cstring>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/hash.h"
#include "ingress/stream_log.h"
#include "protocol/route_messages.h"
#include "sim/cluster/checksum_stage.h"

namespace eagerpipe::sim {
namespace {

/// The sink's entry kind of a result, whose metadata starts with the stream identifier and the sequence.
constexpr uint64_t kResultEntryKind = 1;

IngressEntryKind get_ingress_kind(uint64_t key) {
  return static_cast<IngressEntryKind>(key & kEntryKindMask);
}

}  // namespace

History::History(Simulation& simulation, const Schedule& schedule) : simulation_(simulation), schedule_(schedule) {
  for (const StreamPlan& plan : schedule.streams) {
    streams_.push_back({.content_ids = std::vector<uint64_t>(plan.chunks.size()),
                        .stage_crcs = std::vector<uint32_t>(schedule.stages.size())});
  }
}

TimePoint History::get_due_time(size_t stream, uint64_t sequence) const {
  return load_start_time_ + schedule_.streams[stream].chunks[sequence].due_time;
}

ChunkHeader History::get_chunk_header(size_t stream, uint64_t sequence) const {
  const std::vector<ChunkPlan>& chunks = schedule_.streams[stream].chunks;
  ChunkInfo chunk{
      .sequence = sequence, .byte_count = chunks[sequence].byte_count, .is_last = sequence + 1 == chunks.size()};
  for (const ChunkPlan& earlier : std::span(chunks).first(sequence)) {
    chunk.offset += earlier.byte_count;
  }
  return {chunk, streams_[stream].content_ids[sequence]};
}

void History::fill_chunk(size_t stream, uint64_t sequence, size_t offset, MutableByteView destination) const {
  // A run of equal bytes is quick to write. Its length is prime, so a misplaced piece still shows.
  constexpr size_t kRunBytes = 61;
  while (!destination.empty()) {
    const size_t size = std::min(kRunBytes - offset % kRunBytes, destination.size());
    std::memset(destination.data(),
                static_cast<uint8_t>(mix_bits(streams_[stream].content_ids[sequence] + offset / kRunBytes)), size);
    destination = destination.subspan(size);
    offset += size;
  }
}

void History::record_opened(size_t stream, const StreamPosition& position) {
  Stream& state = streams_[stream];
  const uint64_t count = position.next_sequence;
  if (count < std::max(state.accepted_count, state.delivered_count)) {
    return report_violation("P1", fmt::format("stream{} opens at chunk {}, after {} were accepted and {} delivered",
                                              stream, count, state.accepted_count, state.delivered_count));
  }
  record_accepted(stream, count);
  if (violation_.empty() && count > 0 && position.stream_checksum != state.content_ids[count - 1]) {
    report_violation("P1", fmt::format("stream{} opens with another chunk {} than was sent", stream, count - 1));
  }
  if (violation_.empty()) {
    std::generate(state.content_ids.begin() + count, state.content_ids.end(),
                  [&] { return simulation_.generate_random(); });
    state.attempted_count = count;
    state.refused_sequence = UINT64_MAX;
  }
}

void History::record_attempt(size_t stream, uint64_t sequence) {
  Stream& state = streams_[stream];
  state.attempted_count = std::max(state.attempted_count, sequence + 1);
  state.refused_sequence = sequence == state.refused_sequence ? UINT64_MAX : state.refused_sequence;
}

void History::record_busy(size_t stream, uint64_t sequence) {
  spdlog::debug("stream{}: chunk {} is refused", stream, sequence);
  update_fingerprint(stream, sequence);
  streams_[stream].refused_sequence = std::min(streams_[stream].refused_sequence, sequence);
}

void History::record_accepted(size_t stream, uint64_t next_sequence) {
  spdlog::debug("stream{}: {} chunks are accepted", stream, next_sequence);
  update_fingerprint(stream, next_sequence);
  Stream& state = streams_[stream];
  if (next_sequence > state.attempted_count) {
    return report_violation(
        "P1", fmt::format("chunk {} of stream{} is accepted, but was not sent", next_sequence - 1, stream));
  }
  if (next_sequence > state.refused_sequence) {
    return report_violation(
        "I8", fmt::format("chunk {} of stream{} is accepted after a busy reply", state.refused_sequence, stream));
  }
  for (; state.accepted_count < next_sequence; ++state.accepted_count) {
    check_chunk_copies("I5", stream, state.accepted_count);
  }
}

void History::record_refusal(size_t stream, const StreamRefused& refusal) {
  if (schedule_.mode != FaultMode::kBeyondBudget || refusal.cause != StreamRefused::Cause::kDataLost) {
    report_violation("P1", fmt::format("stream{} is refused: {}", stream, refusal.message));
  }
}

void History::record_result(const ResultHeader& header, ByteView lines) {
  const size_t stream =
      std::ranges::find(schedule_.streams, header.stream.name, &StreamPlan::name) - schedule_.streams.begin();
  const uint64_t sequence = header.sequence;
  const auto report = [&](std::string_view property, std::string_view problem) {
    report_violation(property, fmt::format("result {} of {} {}", sequence, header.stream.name, problem));
  };
  spdlog::debug("{}: result {} is delivered", header.stream.name, sequence);
  if (stream == streams_.size() || sequence >= streams_[stream].attempted_count || lines.size() < kTrailerBytes) {
    return report("P2", "belongs to no chunk that was sent");
  }
  Stream& state = streams_[stream];
  if (sequence != state.delivered_count) {
    return report("P2", fmt::format("arrives when result {} is next", state.delivered_count));
  }
  if (sink_entry_holders_[{header.cursor.partition, header.cursor.index}].size() < 2) {
    return report("I5", "is delivered before two disks have it");
  }
  check_chunk_copies("I10", stream, sequence);
  const auto version = decode<uint32_t>(lines.last(kTrailerBytes));
  if (version < std::exchange(state.pipeline_version, version)) {
    return report("I9", "has an older pipeline version than its predecessor");
  }
  if (!std::ranges::equal(lines, compute_expected_result(stream, sequence)) ||
      header.is_last != (sequence + 1 == state.content_ids.size())) {
    return report("P2", "differs from the sequential computation");
  }
  update_fingerprint(stream, state.stage_crcs.back());
  max_stall_ = std::max(max_stall_, get_stall(stream));
  state.result_time = simulation_.get_time();
  ++state.delivered_count;
  ++result_count_;
}

Bytes History::compute_expected_result(size_t stream, uint64_t sequence) {
  const StreamPlan& plan = schedule_.streams[stream];
  Bytes data(plan.chunks[sequence].byte_count);
  fill_chunk(stream, sequence, 0, data);
  for (size_t stage = 0; stage < schedule_.stages.size(); ++stage) {
    if (is_poison(schedule_.stages[stage], stage, plan.name, sequence)) {
      data.clear();
    }
  }
  for (size_t stage = 0; stage < schedule_.stages.size(); ++stage) {
    apply_checksum_stage(schedule_.stages[stage], streams_[stream].pipeline_version, streams_[stream].stage_crcs[stage],
                         data);
  }
  return data;
}

void History::check_chunk_copies(std::string_view property, size_t stream, uint64_t sequence) {
  if (const size_t count = chunk_holders_[streams_[stream].content_ids[sequence]].size(); count < 2) {
    report_violation(property, fmt::format("chunk {} of stream{} counts as accepted, but {} disks have it", sequence,
                                           stream, count));
  }
}

void History::record_durable_entry(std::string_view role, size_t node_index, const Entry& entry) {
  const EntryView view = entry.get_view();
  if (role == kIngressRole) {
    check_ingress_entry(node_index, entry);
  } else if ((view.key & kEntryKindMask) == kResultEntryKind) {
    sink_entry_holders_[{entry.fields.partition, view.index}].insert(node_index);
    result_holders_[{decode<uint64_t>(view.metadata), decode<uint64_t>(view.metadata.subspan(sizeof(uint64_t)))}]
        .insert(node_index);
  }
}

void History::check_ingress_entry(size_t node_index, const Entry& entry) {
  const EntryView view = entry.get_view();
  if (view.metadata.empty()) {
    return;
  }
  uint64_t covered_count = 0;
  if (const IngressEntryKind kind = get_ingress_kind(view.key); kind == IngressEntryKind::kChunk) {
    chunk_holders_[decode<ChunkHeader>(view.metadata).stream_checksum].insert(node_index);
  } else if (kind == IngressEntryKind::kCheckpoint) {
    covered_count = decode<Checkpoint>(view.metadata).position.next_sequence;
  } else if (kind == IngressEntryKind::kRecord) {
    covered_count = decode<StreamRecord>(view.metadata).final_position.next_sequence;
  }
  if (covered_count > 0 && result_holders_[{view.key & ~kEntryKindMask, covered_count - 1}].size() < 2) {
    report_violation("I11", fmt::format("{} chunks are released before two disks have their results", covered_count));
  }
}

void History::record_stored_map(const ClusterMap& map) {
  if (map.version <= map_.version) {
    report_violation("I6", fmt::format("map version {} follows version {}", map.version, map_.version));
  }
  for (size_t partition = 0; partition < map_.ingress_partitions.size(); ++partition) {
    check_partition(map, kIngressRole, map_.ingress_partitions[partition], map.ingress_partitions[partition]);
    check_partition(map, kSinkRole, map_.sink_partitions[partition], map.sink_partitions[partition]);
  }
  map_ = map;
}

void History::check_partition(const ClusterMap& map, std::string_view role, const PartitionInfo& before,
                              const PartitionInfo& after) {
  const auto report = [&](std::string_view property, std::string_view problem) {
    report_violation(property, fmt::format("in map version {}, a partition of {} {}", map.version, role, problem));
  };
  const auto is_same_process = [](const Holder& first, const Holder& second) {
    return first.shard == second.shard && first.incarnation == second.incarnation;
  };
  std::set<NodeId> nodes;
  for (const Holder& holder : after.holders) {
    if (map.nodes[holder.shard.node].role != role || !nodes.insert(holder.shard.node).second) {
      report("P1", "has a holder of another role, or two on one node");
    }
  }
  if (after.epoch < before.epoch ||
      (after.epoch == before.epoch && !std::ranges::equal(before.holders, after.holders, is_same_process))) {
    report("I6", "changes without a new epoch");
  }
  if (after.state == PartitionState::kActive &&
      (after.holders.size() < 2 || after.holders[0].state != HolderState::kComplete)) {
    report("I7", "is active without a backup, or with a primary that is not complete");
  }
  if (after.state == PartitionState::kLost && schedule_.mode != FaultMode::kBeyondBudget) {
    report("P1", "is lost");
  }
}

void History::report_violation(std::string_view property, const std::string& message) {
  if (violation_.empty()) {
    violation_ = fmt::format("{}: {}", property, message);
    spdlog::error("{}", violation_);
  }
}

bool History::is_complete(bool includes_suspended) const {
  for (size_t stream = 0; stream < streams_.size(); ++stream) {
    const Stream& state = streams_[stream];
    if ((includes_suspended || !schedule_.streams[stream].is_suspended) &&
        std::min(state.accepted_count, state.delivered_count) < state.content_ids.size()) {
      return false;
    }
  }
  return true;
}

std::string History::describe_incomplete_streams() const {
  std::string text;
  for (size_t stream = 0; stream < streams_.size(); ++stream) {
    const Stream& state = streams_[stream];
    if (std::min(state.accepted_count, state.delivered_count) < state.content_ids.size()) {
      text += fmt::format(" stream{}{} has {} accepted and {} delivered of {};", stream,
                          schedule_.streams[stream].is_suspended ? " (suspended)" : "", state.accepted_count,
                          state.delivered_count, state.content_ids.size());
    }
  }
  return text;
}

Duration History::get_stall(size_t stream) const {
  const Stream& state = streams_[stream];
  if (schedule_.streams[stream].is_suspended || state.delivered_count == state.content_ids.size()) {
    return {};
  }
  return simulation_.get_time() - std::max(state.result_time, get_due_time(stream, state.delivered_count));
}

Duration History::get_max_stall() const {
  Duration stall = max_stall_;
  for (size_t stream = 0; stream < streams_.size(); ++stream) {
    stall = std::max(stall, get_stall(stream));
  }
  return stall;
}

void History::update_fingerprint(size_t stream, uint64_t value) {
  fingerprint_ = mix_bits(mix_bits(fingerprint_ + stream) ^ value) + simulation_.get_time().time_since_epoch().count();
}

}  // namespace eagerpipe::sim
