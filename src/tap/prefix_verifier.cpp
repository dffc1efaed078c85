#include "tap/prefix_verifier.h"

#include <algorithm>

#include "tap/capture_scanner.h"

namespace eagerpipe {
namespace {

/// A checksum this far or further after a numbered fragment's is of another input.
constexpr uint64_t kMaxFragmentDistance = uint64_t{1} << 32;

uint64_t compute_checksum_at(const InputChunk& fragment, uint64_t offset) {
  return offset == fragment.end.offset
             ? fragment.end.checksum
             : extend_stream_checksum(fragment.start.checksum, fragment.start.offset,
                                      ByteView(fragment.bytes).first(offset - fragment.start.offset));
}

}  // namespace

RecordPrefix scan_record_prefix(const InputChunk& chunk, size_t max_size) {
  CaptureScanner scanner;
  scanner.scan(chunk.preamble);
  const size_t size = scanner.scan(ByteView(chunk.bytes).first(std::min(max_size, chunk.bytes.size())));
  return {size, scanner.get_preamble()};
}

PrefixVerifier::PrefixVerifier(std::vector<GenerationState> generations, Bytes known_head)
    : generations_(std::move(generations)), known_head_(std::move(known_head)) {
  for (size_t index = 0; index < generations_.size(); ++index) {
    candidates_.emplace(generations_[index].position.byte_count, index);
  }
}

PrefixVerifier::Verdict PrefixVerifier::add_fragment(const InputChunk& fragment) {
  if (!start_) {
    start_ = match_.position = fragment.start;
    is_position_unknown_ = fragment.may_be_accepted && fragment.start.offset > 0;
  }
  end_ = fragment.end;
  if (fragment.is_numbered) {
    return add_numbered_fragment(fragment);
  }
  has_compared_packet_ |= start_->packet_count > 0 || (!fragment.is_gap && end_.packet_count > 0);
  is_known_head_prefix_ = is_known_head_prefix_ && end_.offset <= known_head_.size() &&
                          std::equal(fragment.bytes.begin(), fragment.bytes.end(),
                                     known_head_.begin() + static_cast<ptrdiff_t>(fragment.start.offset));

  // An earlier sender's chunks end between fragments. That needs no offsets, which a spool's deleted start would give.
  for (const InputPosition& position : {fragment.start, fragment.end}) {
    for (size_t index = 0; index < generations_.size(); ++index) {
      if (generations_[index].position.stream_checksum == position.checksum) {
        record_match(fragment, index, position.offset);
      }
    }
  }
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
    } else if (compute_checksum_at(fragment, offset) == generations_[index].position.stream_checksum) {
      record_match(fragment, index, offset);
    }
  }
  if (end_.offset >= kStreamHeadBytes) {
    std::erase_if(candidates_, [this](const auto& entry) { return !has_equal_head(generations_[entry.second]); });
  }

  if (fragment.is_last) {
    return closed_offset_ == end_.offset ? Verdict::kComplete : finish();
  }
  const bool has_unmatched_generation =
      fragment.may_be_accepted && std::ranges::any_of(generations_, [this](const GenerationState& generation) {
        return generation.generation > match_.generation &&
               (end_.offset < kStreamHeadBytes || has_equal_head(generation));
      });
  const bool may_match_more = !candidates_.empty() || closed_offset_ == end_.offset || has_unmatched_generation;
  return may_match_more && !is_open_generation_matched_ ? Verdict::kUndecided : Verdict::kSendRest;
}

PrefixVerifier::Verdict PrefixVerifier::add_numbered_fragment(const InputChunk& fragment) {
  std::optional<uint64_t> max_distance;
  for (const GenerationState& generation : generations_) {
    const uint64_t distance = generation.position.stream_checksum - fragment.start.checksum;
    if (distance < kMaxFragmentDistance && distance >= max_distance) {
      max_distance = distance;
      match_.generation = generation.generation;
      is_position_unknown_ = false;
    }
  }
  if (max_distance < fragment.end.checksum - fragment.start.checksum) {
    return Verdict::kSendRest;
  }
  match_.position = fragment.end;
  return fragment.is_last ? Verdict::kComplete : Verdict::kUndecided;
}

void PrefixVerifier::record_match(const InputChunk& fragment, size_t generation_index, uint64_t offset) {
  const GenerationState& generation = generations_[generation_index];
  is_position_unknown_ = false;
  // A generation has one end, so its other candidates must not make the input seem shorter than it.
  std::erase_if(candidates_, [&](const auto& entry) { return entry.second == generation_index; });
  if (generation.position.is_closed) {
    closed_offset_ = std::max(closed_offset_.value_or(0), offset);
  }
  const RecordPrefix prefix = scan_record_prefix(fragment, offset - fragment.start.offset);
  const uint64_t record_offset = offset == fragment.end.offset ? offset : fragment.start.offset + prefix.size;
  // Unrelated captures have equal headers.
  const bool has_packets = record_offset > prefix.preamble.size();
  if ((!has_packets && generation.position.is_closed) ||
      std::pair(record_offset, std::optional(generation.generation)) <=
          std::pair(match_.record_offset, match_.generation)) {
    return;
  }
  const bool is_fragment_accepted = offset == fragment.end.offset && offset > fragment.start.offset && has_packets;
  match_ = {generation.generation, offset, record_offset, is_fragment_accepted ? fragment.end : fragment.start};
  is_open_generation_matched_ = has_packets && !generation.position.is_closed;
  for (size_t index = generation_index + 1; has_packets && index < generations_.size(); ++index) {
    candidates_.emplace(record_offset - prefix.preamble.size() + generations_[index].position.byte_count, index);
  }
}

PrefixVerifier::Verdict PrefixVerifier::finish() const {
  if (is_open_generation_matched_ || !start_) {
    return Verdict::kSendRest;
  }
  if (end_.offset < kStreamHeadBytes) {
    return is_known_head() ? Verdict::kComplete : Verdict::kSendRest;
  }
  const bool is_shorter = std::ranges::any_of(candidates_, [this](const auto& entry) {
    return has_equal_head(generations_[entry.second]) && !generations_[entry.second].has_lost_data;
  });
  return is_shorter && match_.record_offset < end_.offset ? Verdict::kShorter : Verdict::kSendRest;
}

bool PrefixVerifier::has_equal_head(const GenerationState& generation) const {
  return have_equal_heads(generation.position.stream_checksum, end_.checksum);
}

bool PrefixVerifier::is_known_head() const {
  // A spool may have released the input's start, which its checksum still identifies.
  return is_known_head_prefix_ && start_ &&
         start_->checksum == extend_stream_checksum(0, 0, ByteView(known_head_).first(start_->offset)) &&
         has_compared_packet_ && std::ranges::any_of(candidates_, [this](const auto& entry) {
           const uint64_t size = std::min(entry.first, kStreamHeadBytes);
           return size <= known_head_.size() &&
                  have_equal_heads(generations_[entry.second].position.stream_checksum,
                                   extend_stream_checksum(0, 0, ByteView(known_head_).first(size)));
         });
}

}  // namespace eagerpipe
