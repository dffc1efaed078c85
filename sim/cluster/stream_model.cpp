#include "sim/cluster/stream_model.h"

#include <algorithm>
#include <cstring>

#include "base/hash.h"
#include "eagerpipe/serialization.h"
#include "sim/cluster/checksum_stage.h"

namespace eagerpipe::sim {

void StreamModel::fill_chunk(uint64_t sequence, size_t offset, MutableByteView destination) const {
  // A run of equal bytes is quick to write. Its length is prime, so a misplaced piece still shows.
  constexpr size_t kRunBytes = 61;
  while (!destination.empty()) {
    const size_t size = std::min(kRunBytes - offset % kRunBytes, destination.size());
    std::memset(destination.data(), static_cast<uint8_t>(mix_bits(content_ids[sequence] + offset / kRunBytes)), size);
    destination = destination.subspan(size);
    offset += size;
  }
}

bool StreamModel::match_result(uint64_t sequence, ByteView lines) {
  if (lines.size() < kTrailerBytes) {
    return false;
  }
  const auto pipeline_version = decode<uint32_t>(lines.last(kTrailerBytes));
  const State start = sequence < state_.next_sequence ? State{} : state_;
  // Each fault adds two versions at most, which bounds the search for a damaged trailer.
  return pipeline_version >= start.pipeline_version &&
         (sequence == start.next_sequence || pipeline_version <= 1 + 2 * schedule_->faults.size()) &&
         match_from(start, sequence, pipeline_version, lines);
}

bool StreamModel::match_abort_result(uint64_t sequence, ByteView lines) const {
  if (lines.size() < kTrailerBytes) {
    return false;
  }
  State state{.next_sequence = sequence};
  const Bytes expected = apply_stages(state, decode<uint32_t>(lines.last(kTrailerBytes)), {});
  if (lines.size() < expected.size() || !std::ranges::equal(lines.last(expected.size()), expected)) {
    return false;
  }
  const ByteView pieces = lines.first(lines.size() - expected.size());
  if (pieces.empty() || sequence >= content_ids.size()) {
    return pieces.empty();
  }
  // Only a result that starts with its chunk is large enough for pieces in a schedule with aborts.
  Bytes chunk_prefix(std::min<size_t>(pieces.size(), plan_->chunks[sequence].byte_count));
  fill_chunk(sequence, 0, chunk_prefix);
  return std::ranges::equal(pieces.first(chunk_prefix.size()), chunk_prefix);
}

bool StreamModel::match_from(State state, uint64_t sequence, uint32_t pipeline_version, ByteView lines) {
  if (state.next_sequence == sequence) {
    if (!std::ranges::equal(lines, process_chunk(state, pipeline_version))) {
      return false;
    }
    state_ = std::move(state);
    return true;
  }
  for (uint32_t version = std::max(state.pipeline_version, 1U); version <= pipeline_version; ++version) {
    State next_state = state;
    process_chunk(next_state, version);
    if (match_from(std::move(next_state), sequence, pipeline_version, lines)) {
      return true;
    }
  }
  return false;
}

Bytes StreamModel::process_chunk(State& state, uint32_t pipeline_version) const {
  Bytes data(plan_->chunks[state.next_sequence].byte_count);
  fill_chunk(state.next_sequence, 0, data);
  for (size_t stage = 0; stage < schedule_->stages.size(); ++stage) {
    if (is_poison(schedule_->stages[stage], stage, plan_->name, state.next_sequence)) {
      data.clear();
    }
  }
  return apply_stages(state, pipeline_version, std::move(data));
}

Bytes StreamModel::apply_stages(State& state, uint32_t pipeline_version, Bytes data) const {
  const std::vector<StagePlan>& stages = schedule_->stages;
  const uint64_t sequence = state.next_sequence++;
  state.pipeline_version = pipeline_version;
  state.stage_crcs.resize(stages.size());
  for (size_t stage = 0; stage < stages.size(); ++stage) {
    apply_checksum_stage(stages[stage], plan_->name, sequence, pipeline_version, state.stage_crcs[stage], data);
  }
  return data;
}

}  // namespace eagerpipe::sim
