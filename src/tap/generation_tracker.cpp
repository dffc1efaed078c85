#include "tap/generation_tracker.h"

#include <algorithm>
#include <utility>

#include "tap/reporter.h"

namespace eagerpipe {
namespace {

/// A restore from a backup keeps the history, but only it takes a name back to an earlier generation or position.
bool is_rolled_back(const StreamOpened& opened, const LastGeneration& last) {
  const StreamPosition& accepted = last.accepted_position;
  const auto state = std::ranges::find(opened.generations, last.accepted_generation, &GenerationState::generation);
  if (state == opened.generations.end()) {
    return accepted.next_sequence > 0 && opened.generation <= last.accepted_generation;
  }
  const StreamPosition& position = state->position;
  return position.byte_count < accepted.byte_count ||
         (position.next_sequence <= accepted.next_sequence && position.stream_checksum != accepted.stream_checksum) ||
         (last.has_whole_head && !have_equal_heads(position.stream_checksum, accepted.stream_checksum));
}

}  // namespace

void GenerationTracker::report_losses(const StreamOpened& opened, const PrefixVerifier& verifier,
                                      const InputPosition& released, uint64_t history) {
  if (const std::string loss = find_loss(opened, verifier, released, history); !loss.empty()) {
    const Error failure(ExitCode::kUnavailable,
                        options_.describe(fmt::format("{}, which this tap has released and does not send again; {}",
                                                      loss, kLostDataAdvice)));
    if (!std::exchange(has_reported_loss_, true)) {
      options_.defer_loss ? options_.defer_loss(options_.describe(loss), failure) : options_.report_failure(failure);
    }
  } else if (!opened.generations.empty() && opened.generations.back().has_lost_data) {
    Reporter::print_notice(options_.describe(
        fmt::format("generation {} lost data; input after its first {} bytes is sent again where this tap still has it",
                    opened.generation, opened.position.byte_count)));
  }
}

std::string GenerationTracker::find_loss(const StreamOpened& opened, const PrefixVerifier& verifier,
                                         const InputPosition& released, uint64_t history) const {
  if (released.packet_count == 0 || !options_.is_source_of_name) {
    return {};
  }
  std::optional<LastGeneration> last = options_.hint_store.load_last_generation();
  const uint32_t generation = last ? last->generation : opened.generation;
  // Without a record, the latest generation may be another input's.
  const auto has_released_end = [&](const GenerationState& state) {
    return (!last || state.generation > generation) && !state.has_lost_data &&
           state.position.stream_checksum == released.checksum;
  };
  if ((last && last->is_expired) || std::ranges::any_of(opened.generations, has_released_end)) {
    return {};
  }
  const auto describe_loss = [&](uint32_t lost) {
    const bool is_pending = std::ranges::count(opened.pending_aborts, lost, &GenerationState::generation) > 0;
    return fmt::format("generation {} {} accepted data", lost,
                       is_pending ? "is being aborted and may lose" : "has lost");
  };
  if (verifier.has_lost_released_input(generation, released)) {
    return describe_loss(generation);
  }
  if (!last) {
    const bool is_name_empty = std::ranges::all_of(
        opened.generations, [](const GenerationState& state) { return state.position.byte_count == 0; });
    return options_.has_acceptance && is_name_empty
               ? "an earlier generation has lost accepted data (unless it has expired with all its results)"
               : "";
  }
  if (is_rolled_back(opened, *last)) {
    return describe_loss(last->accepted_generation);
  }
  last->is_expired = std::ranges::count(opened.generations, generation, &GenerationState::generation) == 0;
  if (last->is_expired && last->history < history) {
    return describe_loss(generation) + " in a recovery (unless the sink had all its results before that)";
  }
  last->history = std::max(last->history, history);
  options_.hint_store.save_last_generation(*last);
  return {};
}

void GenerationTracker::record_chunk(uint32_t generation, uint64_t byte_count, uint64_t history,
                                     ChunkQueue::Chunk& chunk) {
  hint.mapping.offset_difference = chunk.end.offset - byte_count;
  if (hint.mapping != saved_hint_.mapping) {
    chunk.mapping = hint.mapping;
  }
  if (hint != saved_hint_) {
    saved_hint_ = hint;
    options_.hint_store.save_hint(generation, hint, options_.is_live);
    if (options_.is_live) {
      LastGeneration last = options_.hint_store.load_last_generation().value_or(LastGeneration{});
      last = last.is_expired ? LastGeneration{} : last;
      last.generation = generation;
      last.history = history;
      options_.hint_store.save_last_generation(last);
    }
  }
}

void GenerationTracker::record_acceptance(uint32_t generation, uint64_t history, const ChunkQueue::Chunk& chunk) const {
  const ChunkInfo& info = chunk.header.chunk;
  options_.hint_store.save_last_generation(
      {.generation = generation,
       .history = history,
       .accepted_generation = generation,
       .accepted_position = {info.sequence + 1, info.offset + info.byte_count, chunk.header.stream_checksum},
       .has_whole_head = chunk.end.offset >= kStreamHeadBytes});
}

}  // namespace eagerpipe
