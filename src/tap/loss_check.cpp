// The check whether the cluster still has what a source has released.
#include <algorithm>

#include "tap/input_comparison.h"

namespace eagerpipe {
namespace {

/// A restore from a backup keeps the history, but only it takes a name back to an earlier generation or position.
bool is_rolled_back(const StreamOpened& opened, const Acceptance& accepted) {
  const auto state = std::ranges::find(opened.generations, accepted.generation, &GenerationState::generation);
  if (state == opened.generations.end()) {
    return accepted.next_sequence > 0 && opened.generation <= accepted.generation;
  }
  const StreamPosition& position = state->position;
  return position.byte_count < accepted.byte_count ||
         (position.next_sequence <= accepted.next_sequence && position.stream_checksum != accepted.checksum) ||
         (accepted.byte_count >= kStreamHeadBytes && !have_equal_heads(position.stream_checksum, accepted.checksum));
}

}  // namespace

std::string InputComparison::find_released_loss(uint64_t history) {
  const SourceState source_state = source_.get_state();
  const InputPosition& released = source_state.released;
  if (released.packet_count == 0 || !options_.is_source_of_name) {
    return {};
  }
  std::optional<Acceptance> accepted = source_state.acceptance;
  if (!accepted && (options_.is_directory || source_state.has_acceptance)) {
    accepted = options_.hint_store.load_earlier_acceptance(options_.is_directory);
  }
  accepted = accepted && accepted->name_hash == options_.hint_store.get_name_hash() ? accepted : std::nullopt;
  // Without a record, the latest generation may be another input's.
  const uint32_t generation = accepted ? accepted->generation : opened_.generation;
  const auto has_released_end = [&](const GenerationState& state) {
    return (!accepted || state.generation > generation) && !state.has_lost_data &&
           state.position.stream_checksum == released.checksum;
  };
  if ((accepted && accepted->is_expired != 0) || std::ranges::any_of(opened_.generations, has_released_end)) {
    return {};
  }
  const bool is_pending = std::ranges::count(opened_.pending_aborts, generation, &GenerationState::generation) > 0;
  std::string loss = fmt::format("generation {} {} accepted data", generation,
                                 is_pending ? "is being aborted and may lose" : "has lost");
  if (verifier_.has_lost_released_input(generation, released) || (accepted && is_rolled_back(opened_, *accepted))) {
    return loss;
  }
  if (accepted) {
    accepted->is_expired =
        std::ranges::count(opened_.generations, generation, &GenerationState::generation) == 0 ? 1 : 0;
    if (accepted->is_expired != 0 && accepted->history < history) {
      return loss + " in a recovery (unless the sink had all its results before that)";
    }
    accepted->history = std::max(accepted->history, history);
    source_.record_acceptance(*accepted);
  }
  return {};
}

}  // namespace eagerpipe
