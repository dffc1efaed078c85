#include "tap/prefix_verifier.h"

#include <algorithm>
#include <span>

namespace eagerpipe {
namespace {

/// Returns whether `hint` is of the input that ends at `position`, and leaves only accepted bytes in its head.
bool validate_hint(GenerationHint& hint, const StreamPosition& position) {
  if (have_equal_heads(extend_stream_checksum(0, 0, hint.head), position.stream_checksum)) {
    return true;
  }
  uint64_t checksum = 0;
  for (size_t size = 0; size < hint.head.size() && position.byte_count < kStreamHeadBytes; ++size) {
    checksum = extend_stream_checksum(checksum, size, ByteView(hint.head).subspan(size, 1));
    if (have_equal_heads(checksum, position.stream_checksum)) {
      hint.head.resize(size + 1);
      return true;
    }
  }
  hint.head.clear();
  return have_equal_heads(hint.checksum, position.stream_checksum);
}

bool has_equal_first_packet(const InputMapping& mapping, const InputChunk& fragment, uint64_t first_packet_end) {
  return first_packet_end > 0 && first_packet_end == mapping.first_packet_end &&
         static_cast<uint32_t>(fragment.compute_checksum_at(first_packet_end)) == mapping.first_packet_checksum;
}

bool has_other_first_packet(const GenerationHint& hint, const InputChunk& fragment, uint64_t first_packet_end) {
  return first_packet_end > 0 && hint.mapping.first_packet_end > 0 &&
         !has_equal_first_packet(hint.mapping, fragment, first_packet_end);
}

/// Whether the generation of `hint` cannot end after `fragment`, whose `first_packet_end` is given.
bool excludes_later_match(const GenerationHint& hint, const InputChunk& fragment, uint64_t first_packet_end) {
  const uint64_t head_end = std::min<uint64_t>(hint.head.size(), fragment.end.offset);
  if (!hint.head.empty() && head_end == hint.head.size() && head_end < kStreamHeadBytes) {
    return true;
  }
  if (fragment.has_offset(head_end) &&
      !have_equal_heads(fragment.compute_checksum_at(head_end),
                        extend_stream_checksum(0, 0, ByteView(hint.head).first(head_end)))) {
    return true;
  }
  return has_other_first_packet(hint, fragment, first_packet_end);
}

}  // namespace

PrefixVerifier::PrefixVerifier(const std::vector<GenerationState>& generations, const HintLoader& load_hints,
                               const std::vector<InputMapping>& mappings,
                               const std::vector<GenerationState>& pending_aborts) {
  for (const GenerationState& listed : generations) {
    const auto pending = std::ranges::find(pending_aborts, listed.generation, &GenerationState::generation);
    const bool is_abort_pending = pending != pending_aborts.end();
    const GenerationState& state = is_abort_pending ? *pending : listed;
    Generation& generation = generations_.emplace_back(Generation{state, listed.position, is_abort_pending});
    const size_t index = generations_.size() - 1;
    const uint64_t byte_count = state.position.byte_count;
    add_candidate(byte_count, index);
    for (GenerationHint& hint : byte_count == 0 ? std::vector<GenerationHint>() : load_hints(state.generation)) {
      if (validate_hint(hint, state.position)) {
        add_candidate(byte_count + hint.mapping.offset_difference, index);
        generation.hint = std::move(hint);
        generation.is_from_this_host = true;
        break;
      }
    }
    if (index < mappings.size() && mappings[index].has_only_first_packet) {
      generation.first_packet = mappings[index];
    } else if (index < mappings.size() && mappings[index] != InputMapping{} &&
               (byte_count > 0 || state.has_lost_data)) {
      if (byte_count > 0) {
        add_candidate(byte_count + mappings[index].offset_difference, index);
      }
      generation.hint = generation.hint.value_or(GenerationHint{});
      generation.hint->mapping = mappings[index];
    }
  }
}

PrefixVerifier::Continuation PrefixVerifier::Continuation::advance_to(const InputChunk& fragment,
                                                                      uint64_t end_offset) const {
  if (end_offset < offset || !fragment.has_offset(offset) || !fragment.has_offset(end_offset)) {
    return *this;
  }
  const ByteView bytes = ByteView(fragment.bytes).subspan(offset - fragment.start.offset, end_offset - offset);
  return {end_offset, byte_count + bytes.size(), extend_stream_checksum(checksum, byte_count, bytes), predecessor};
}

void PrefixVerifier::add_candidate(uint64_t offset, size_t generation_index) {
  candidates_.emplace(offset, generation_index);
  uint64_t& max_offset = generations_[generation_index].max_end_offset;
  max_offset = std::max(max_offset, offset);
}

PrefixVerifier::Verdict PrefixVerifier::add_fragment(const InputChunk& fragment) {
  if (!start_) {
    start_ = match_.position = sent_end_ = fragment.start;
    continues_generation_ = fragment.continues_generation;
    is_position_unknown_ = fragment.may_be_accepted && fragment.start.offset > 0;
  }
  end_ = fragment.end;
  sent_end_ = fragment.may_be_accepted ? end_ : sent_end_;
  drop_end_index_ = fragment.dropped_packet_count > 0 ? end_.index : drop_end_index_;
  has_compared_packet_ |= start_->packet_count > 0 || (!fragment.bytes.empty() && end_.packet_count > 0);

  // An earlier sender's chunks end between fragments. That needs no offsets, which a spool's deleted start would give.
  for (const InputPosition& position : {fragment.start, fragment.end}) {
    for (size_t index = 0; index < generations_.size(); ++index) {
      const StreamPosition& accepted = generations_[index].position;
      if (accepted.stream_checksum == position.checksum && (position.offset > 0 || accepted.byte_count == 0)) {
        record_match(fragment, index, position.offset);
      }
    }
    // A match at the end would hide the continuations of those before it. A gap's candidates are only guesses.
    if (!fragment.is_gap) {
      compare_candidates(fragment);
    }
  }
  compare_candidates(fragment);
  if (continuation_) {
    compare_continued_packet(fragment);
    continuation_ = continuation_->advance_to(fragment, end_.offset);
  }
  remove_contradicted_candidates(fragment);

  if (fragment.is_last) {
    return closed_offset_ == end_.offset && drop_end_index_ <= match_.position.index ? Verdict::kComplete : finish();
  }
  if (is_match_inexact_ && fragment.may_be_accepted) {
    return Verdict::kUndecided;
  }
  const bool has_unmatched_generation =
      fragment.may_be_accepted && std::ranges::any_of(generations_, [this](const Generation& generation) {
        return generation.generation > match_.generation &&
               (end_.offset < kStreamHeadBytes || has_equal_head(generation));
      });
  if (needs_input() || (has_unmatched_generation && !is_open_generation_matched_)) {
    return Verdict::kUndecided;
  }
  return finish();
}

void PrefixVerifier::compare_candidates(const InputChunk& fragment) {
  while (!candidates_.empty() && candidates_.begin()->first <= end_.offset) {
    const auto [offset, index] = *candidates_.begin();
    candidates_.erase(candidates_.begin());
    if (offset <= fragment.start.offset) {
      continue;
    }
    if (fragment.is_gap) {
      if (has_equal_head(generations_[index])) {
        record_match(fragment, index, fragment.start.offset);
      }
      continue;
    }
    const uint64_t checksum = fragment.compute_checksum_at(offset);
    const uint64_t accepted_checksum = generations_[index].position.stream_checksum;
    if (accepted_checksum == checksum || accepted_checksum == add_drop_to_checksum(checksum)) {
      record_match(fragment, index, offset);
    } else if (continuation_ && accepted_checksum == continuation_->advance_to(fragment, offset).checksum) {
      generations_[index].continuation_offset = match_.record_offset;
      record_match(fragment, index, offset);
    }
  }
}

void PrefixVerifier::compare_continued_packet(const InputChunk& fragment) {
  for (Generation& generation : generations_) {
    const InputMapping mapping = generation.first_packet.value_or(InputMapping{});
    if (mapping.first_packet_end > continuation_->byte_count && may_be_continuation(generation)) {
      const Continuation first_packet = continuation_->advance_to(
          fragment, continuation_->offset + mapping.first_packet_end - continuation_->byte_count);
      generation.has_continued_packet |= first_packet.byte_count == mapping.first_packet_end &&
                                         static_cast<uint32_t>(first_packet.checksum) == mapping.first_packet_checksum;
    }
  }
}

void PrefixVerifier::remove_contradicted_candidates(const InputChunk& fragment) {
  const uint64_t first_packet_end = fragment.find_first_packet_end();
  if (first_packet_end > 0) {
    const CaptureRecordPrefix metadata = fragment.scan_records_before(first_packet_end - 1);
    has_packet_in_head_ = fragment.start.offset + metadata.size + CaptureScanner::kPacketTimeEnd <= kStreamHeadBytes;
    has_compared_first_packet_ = true;
    preamble_bytes_ = metadata.preamble.size();
  }
  for (Generation& generation : generations_) {
    generation.has_other_start |=
        generation.hint && has_other_first_packet(*generation.hint, fragment, first_packet_end);
    generation.has_equal_first_packet |=
        generation.first_packet && has_equal_first_packet(*generation.first_packet, fragment, first_packet_end);
    generation.is_excluded = generation.is_excluded ||
                             (end_.offset >= kStreamHeadBytes && !has_equal_head(generation)) ||
                             (generation.hint && excludes_later_match(*generation.hint, fragment, first_packet_end));
  }
  std::erase_if(candidates_, [this](const auto& entry) {
    return generations_[entry.second].is_excluded && !may_be_continuation(generations_[entry.second]);
  });
}

bool PrefixVerifier::may_be_continuation(const Generation& generation) const {
  // An abort can discard all that `send` has added to a library's generation, and leaves its mapping of this input.
  const bool may_have_stale_mapping =
      generation.has_lost_data && has_compared_first_packet_ && !generation.has_other_start;
  return continuation_ && (!generation.hint || may_have_stale_mapping) && !generation.match_offset &&
         generation.generation > continuation_->predecessor &&
         (continuation_->byte_count < kStreamHeadBytes ||
          have_equal_heads(continuation_->checksum, generation.position.stream_checksum));
}

void PrefixVerifier::record_match(const InputChunk& fragment, size_t generation_index, uint64_t offset) {
  Generation& generation = generations_[generation_index];
  generation.match_offset = offset;
  is_position_unknown_ = false;
  // A generation has one end, so its other candidates must not make the input seem shorter than it. A spool that has
  // released its start was compared with the earlier generations before.
  std::erase_if(candidates_, [&](const auto& entry) {
    return entry.second == generation_index || (entry.second < generation_index && start_->packet_count > 0);
  });
  if (generation.position.is_closed) {
    closed_offset_ = std::max(closed_offset_.value_or(0), offset);
  }
  const CaptureRecordPrefix prefix = fragment.scan_records_before(offset);
  const uint64_t record_offset = offset == fragment.end.offset ? offset : fragment.start.offset + prefix.size;
  const bool is_at_end =
      offset == fragment.end.offset && generation.position.stream_checksum != fragment.start.checksum;
  // Unrelated captures have equal headers.
  const bool has_packets =
      record_offset > prefix.header_bytes || (is_at_end ? fragment.end : fragment.start).packet_count > 0;
  has_matched_pending_abort_ |= generation.is_abort_pending && has_packets && offset > start_->offset;
  const Match match{generation.generation, offset, record_offset,
                    is_at_end && has_packets ? fragment.end : fragment.start};
  const auto get_rank = [](const Match& entry) {
    return std::tuple(entry.record_offset, entry.generation, entry.position.index);
  };
  if ((!has_packets && generation.position.is_closed) || get_rank(match) <= get_rank(match_)) {
    // A generation that ends within a record is compared after a later one that has only a drop count before it.
    if (continuation_ && record_offset == match_.record_offset && generation.generation < continuation_->predecessor) {
      continuation_->predecessor = generation.generation;
      add_successor_candidates(generation_index, prefix);
    }
    return;
  }
  const uint32_t predecessor =
      continuation_ && record_offset == match_.record_offset ? continuation_->predecessor : generation.generation;
  match_ = match;
  is_match_inexact_ =
      generation.position.stream_checksum != match.position.checksum &&
      (fragment.is_gap || generation.position.stream_checksum == add_drop_to_checksum(fragment.end.checksum));
  if (has_packets) {
    continuation_ = {record_offset, prefix.preamble.size(), extend_stream_checksum(0, 0, prefix.preamble), predecessor};
  }
  if (!fragment.is_gap) {
    match_.checksum = fragment.compute_checksum_at(offset);
    match_.record_checksum = fragment.compute_checksum_at(record_offset);
  }
  is_open_generation_matched_ = has_packets && !generation.position.is_closed;
  if (has_packets) {
    add_successor_candidates(generation_index, prefix);
  }
}

void PrefixVerifier::add_successor_candidates(size_t generation_index, const CaptureRecordPrefix& prefix) {
  for (size_t index = generation_index + 1; index < generations_.size(); ++index) {
    const uint64_t end_offset = match_.record_offset + generations_[index].position.byte_count;
    // Version 0.2.0 sent no drop counters.
    for (const size_t preamble_bytes : {prefix.preamble.size(), prefix.header_bytes}) {
      add_candidate(end_offset - std::min<uint64_t>(end_offset, preamble_bytes), index);
    }
  }
}

bool PrefixVerifier::needs_input() const {
  return !start_ || (!is_open_generation_matched_ && (!candidates_.empty() || closed_offset_ == end_.offset));
}

PrefixVerifier::Verdict PrefixVerifier::finish() const {
  if (is_open_generation_matched_ || !start_) {
    return Verdict::kSendRest;
  }
  if (is_spool_behind_cluster()) {
    return Verdict::kSpoolBehindCluster;
  }
  const auto has_candidate = [this](const auto& predicate) {
    return std::ranges::any_of(candidates_, [&](const auto& entry) { return predicate(generations_[entry.second]); });
  };
  if (end_.offset < kStreamHeadBytes) {
    // A hint has the head of the whole input, also if its generation starts later.
    const bool is_known_head = has_candidate([this](const Generation& generation) {
      return generation.hint && generation.hint->head.size() > end_.offset && !follows_lost_input(generation);
    });
    if (is_known_head && has_compared_packet_) {
      return Verdict::kComplete;
    }
  }
  // A generation that has lost data counts too. Its position is the end of what it has delivered, except during its
  // abort, for which see depends_on_pending_abort.
  const bool is_shorter = has_candidate([this](const Generation& generation) {
    const bool starts_later = generation.hint && static_cast<int64_t>(generation.hint->mapping.offset_difference +
                                                                      preamble_bytes_ - end_.offset) >= 0;
    // Without the whole head, only the first packet can be compared.
    const bool has_equal_start =
        end_.offset >= kStreamHeadBytes || generation.has_equal_first_packet || generation.has_continued_packet ||
        (has_compared_first_packet_ && generation.hint && generation.hint->mapping.first_packet_end > 0);
    return has_equal_start && !starts_later &&
           (!generation.is_excluded || generation.has_continued_packet ||
            continuation_->byte_count >= kStreamHeadBytes);
  });
  return is_shorter && match_.record_offset < end_.offset ? Verdict::kShorter : Verdict::kSendRest;
}

bool PrefixVerifier::depends_on_pending_abort(Verdict verdict) const {
  const bool skips_unmatched_input =
      verdict != Verdict::kUndecided && verdict != Verdict::kSendRest && match_.record_offset < end_.offset;
  return has_matched_pending_abort_ ||
         (skips_unmatched_input && std::ranges::any_of(candidates_, [this](const auto& entry) {
            return generations_[entry.second].is_abort_pending;
          }));
}

bool PrefixVerifier::is_spool_behind_cluster() const {
  const auto latest = std::find_if(generations_.rbegin(), generations_.rend(), [](const Generation& generation) {
    return !generation.is_excluded && generation.position.byte_count > 0;
  });
  if (!continues_generation_ || match_.generation || latest == generations_.rend() || latest->has_lost_data) {
    return false;
  }
  return latest->is_from_this_host || (latest->hint && end_.offset >= kStreamHeadBytes)
             ? latest->max_end_offset > end_.offset
             : end_.offset >= kStreamHeadBytes || !latest->position.is_closed;
}

bool PrefixVerifier::has_equal_packet() const {
  return has_compared_packet_ && (start_->packet_count > 0 || match_.position.packet_count > 0 || !needs_head() ||
                                  std::ranges::any_of(candidates_, [this](const auto& entry) {
                                    const std::optional<GenerationHint>& hint = generations_[entry.second].hint;
                                    return hint && hint->mapping.first_packet_end > 0;
                                  }));
}

std::optional<uint64_t> PrefixVerifier::find_loss_offset(const Generation& generation) const {
  if (!generation.has_lost_data || generation.has_other_start || !generation.match_offset) {
    return std::nullopt;
  }
  // An empty generation matches every input, and has lost chunks only if it has a mapping or a first packet.
  if (const InputMapping mapping = generation.get_mapping();
      generation.position.byte_count > 0 || mapping != InputMapping{}) {
    return std::max(*generation.match_offset, mapping.start_offset);
  }
  if (!generation.first_packet) {
    return std::nullopt;
  }
  if (generation.has_equal_first_packet) {
    return 0;
  }
  // Otherwise a library's generation can only have continued the earlier ones.
  uint64_t offset = 0;
  for (const Generation& earlier : std::span(generations_.data(), &generation)) {
    offset = std::max(offset, earlier.match_offset.value_or(0));
  }
  return offset > 0 ? std::optional(offset) : std::nullopt;
}

bool PrefixVerifier::has_lost_predecessor(const Generation& generation) const {
  // A predecessor that is not listed has expired, unless it was missing from the start, soon after a recovery.
  const uint64_t first_of_history = generation.generation / kGenerationCountPerHistory * kGenerationCountPerHistory;
  const InputMapping mapping = generation.get_mapping();
  return first_of_history > 0 && mapping.start_offset > 0 && !mapping.had_predecessor &&
         generation.position.byte_count > 0 &&
         std::ranges::count(generations_, first_of_history, &Generation::generation) > 0;
}

bool PrefixVerifier::follows_lost_input(const Generation& generation) const {
  const uint64_t start_offset = generation.get_mapping().start_offset;
  const auto has_lost_unmatched_input = [&](const Generation& other) {
    const std::optional<uint64_t> offset = find_loss_offset(other);
    return offset && match_.record_offset <= *offset && *offset < std::min(start_offset, end_.offset);
  };
  return match_.record_offset < std::min(start_offset, end_.offset) &&
         (has_lost_predecessor(generation) || std::ranges::any_of(generations_, has_lost_unmatched_input));
}

std::optional<uint32_t> PrefixVerifier::find_incomplete_generation(uint64_t known_offset) const {
  if (!start_ || start_->offset > 0 || sent_end_.index > start_->index) {
    return std::nullopt;
  }
  // A match shows only where a generation ends. Its mapping says what it has before that.
  std::vector<const Generation*> matches;
  for (const Generation& generation : generations_) {
    if (generation.match_offset) {
      matches.push_back(&generation);
    }
  }
  const auto find_missing_offset = [&](uint64_t offset) {
    offset = std::max(offset, known_offset);
    const auto has_byte = [&](const Generation* other) {
      return other->get_start_offset() <= offset && offset < *other->match_offset;
    };
    for (auto other = matches.begin(); (other = std::ranges::find_if(matches, has_byte)) != matches.end();) {
      offset = *(*other)->match_offset;
    }
    return offset;
  };
  for (const Generation* generation : matches) {
    const InputMapping mapping = generation->get_mapping();
    const uint64_t end_offset = std::max(*generation->match_offset, mapping.start_offset);
    // An abort can end a generation before its gap.
    const bool has_gap = mapping.has_gap && end_offset == generation->position.byte_count + mapping.offset_difference;
    const std::optional<uint64_t> loss_offset = find_loss_offset(*generation);
    const bool has_lost_end = loss_offset && find_missing_offset(*loss_offset) < match_.record_offset;
    const bool has_lost_start =
        has_lost_predecessor(*generation) && find_missing_offset(mapping.start_offset - 1) < mapping.start_offset;
    if (has_gap || has_lost_end || has_lost_start) {
      return generation->generation;
    }
  }
  return std::nullopt;
}

bool PrefixVerifier::has_lost_released_input(uint32_t generation, const InputPosition& position) const {
  const auto state = std::ranges::find(generations_, generation, &Generation::generation);
  if (state == generations_.end() || !state->has_lost_data) {
    return false;
  }
  const StreamPosition& end = state->retained_position;
  const InputMapping mapping = state->hint.value_or(GenerationHint{}).mapping;
  if (end.byte_count == 0) {
    return mapping != InputMapping{} && mapping.start_offset < position.offset;
  }
  return end.stream_checksum != position.checksum &&
         (mapping.has_gap || end.byte_count + mapping.offset_difference < position.offset);
}

GenerationHint PrefixVerifier::find_hint(const InputPosition& position) const {
  for (auto generation = generations_.rbegin(); generation != generations_.rend(); ++generation) {
    GenerationHint hint = generation->hint.value_or(GenerationHint{});
    hint.head.resize(std::min<uint64_t>(hint.head.size(), position.offset));
    if (have_equal_heads(extend_stream_checksum(0, 0, hint.head), position.checksum)) {
      hint.mapping.first_packet_end = position.packet_count > 0 ? hint.mapping.first_packet_end : 0;
      return hint;
    }
  }
  return {};
}

}  // namespace eagerpipe
