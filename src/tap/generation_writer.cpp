#include "tap/generation_writer.h"

#include <algorithm>
#include <utility>

namespace eagerpipe {
namespace {

/// A splitter remembers only the fragments and timestamps of recent packets.
constexpr uint64_t kSplitterHistoryBytes = 64U << 20;

}  // namespace

void GenerationWriter::open_generation(const StreamOpened& opened) {
  generation_ = opened.generation;
  lane_info_ = opened.lanes;
  lanes_.reset();
  queue_.reset(opened.position);
}

void GenerationWriter::inspect_chunk(const InputChunk& chunk) {
  hint.extend(chunk);
  options_.handle_read(chunk);
}

void GenerationWriter::resume_after(const PrefixVerifier& verifier, uint64_t dropped_packet_count) {
  const PrefixVerifier::Match& match = verifier.get_match();
  const StreamPosition& position = queue_.get_position();
  queue_.add_dropped_packets(dropped_packet_count);
  // A generation keeps its lane count.
  const bool has_other_lanes = lane_info_.count != options_.lane_count;
  const bool is_continued = match.generation == generation_ && !position.is_closed && !has_other_lanes;
  const InputMapping continued = is_continued ? verifier.get_latest_mapping() : InputMapping{};
  InputMapping& mapping = hint.mapping;
  mapping = continued.first_packet_end > 0 ? continued : mapping;
  mapping.start_offset = continued.start_offset;
  mapping.has_gap = continued.has_gap;
  mapping.had_predecessor =
      is_continued && position.byte_count > 0 ? continued.had_predecessor : match.generation && match.record_offset > 0;
  std::tie(resume_offset_, resume_checksum_) =
      is_continued ? std::pair(match.offset, match.checksum) : std::pair(match.record_offset, match.record_checksum);
  if (const PrefixVerifier::Match& other = options_.accepted.match; other.record_offset > resume_offset_) {
    std::tie(resume_offset_, resume_checksum_) = std::pair(other.record_offset, other.record_checksum);
  }
  needs_next_generation_ = !is_continued && (position.next_sequence > 0 || position.is_closed || has_other_lanes);
  source_.rewind();
}

SendStep GenerationWriter::queue_chunk(size_t& read_bytes) {
  std::optional<InputChunk> chunk = filter_.read_chunk();
  if (filter_.depends_on_pending_abort()) {
    return SendStep::kAwaitsAborts;
  }
  if (!chunk) {
    return filter_.is_reading_ahead()                    ? SendStep::kContinues
           : filter_.is_exhausted() && queue_.is_empty() ? SendStep::kEnded
                                                         : SendStep::kWaits;
  }
  read_bytes += chunk->bytes.size();
  inspect_chunk(*chunk);
  const bool has_rest = skip_accepted_bytes(*chunk);
  std::vector<CapturePrefix> prefixes;
  const bool has_content = (has_rest && filter_.remove_covered_bytes(*chunk, prefixes)) ||
                           chunk->dropped_packet_count > 0 || queue_.has_unsent_drops() ||
                           (chunk->is_last && chunk->end.offset == 0);
  if (!has_rest || (needs_next_generation_ && !has_content)) {
    scheduler_.counters.activity_count += read_bytes;
    source_.release(chunk->end);
    return chunk->is_last ? SendStep::kEnded : SendStep::kContinues;
  }
  if (std::exchange(needs_next_generation_, false)) {
    source_.rewind();
    return SendStep::kNeedsNextGeneration;
  }
  push_chunk(std::move(*chunk), std::move(prefixes));
  return SendStep::kContinues;
}

bool GenerationWriter::skip_accepted_bytes(InputChunk& chunk) {
  const size_t size =
      std::min<uint64_t>(chunk.bytes.size(), resume_offset_ - std::min(resume_offset_, chunk.start.offset));
  const ByteView skipped = ByteView(chunk.bytes).first(size);
  if (options_.lane_count > 1 && !needs_next_generation_ && queue_.get_position().byte_count > 0 &&
      chunk.end.offset + kSplitterHistoryBytes >= resume_offset_) {
    // The splitter of a continued generation needs its file headers, and learns the rest from the skipped bytes.
    if (!lanes_) {
      require_lanes().skip_input(chunk.preamble);
    }
    if (!skipped.empty()) {
      lanes_->skip_input({skipped.begin(), skipped.end()});
    }
  }
  if (chunk.start.offset >= resume_offset_) {
    return true;
  }
  // A file is read again after its comparison, and may have been overwritten since.
  if (!options_.is_live && (chunk.end.offset >= resume_offset_ || chunk.is_last) &&
      !chunk.has_position({.offset = resume_offset_, .checksum = resume_checksum_})) {
    throw Error(ExitCode::kFailure, options_.describe("the file was overwritten while it was compared; send it again"));
  }
  if (chunk.end.offset <= resume_offset_ && !chunk.is_last && chunk.dropped_packet_count == 0) {
    return false;
  }
  chunk.preamble = chunk.scan_records_before(resume_offset_).preamble;
  chunk.start.checksum = extend_stream_checksum(chunk.start.checksum, chunk.start.offset, skipped);
  chunk.start.offset += size;
  chunk.bytes.erase(chunk.bytes.begin(), chunk.bytes.begin() + static_cast<ptrdiff_t>(size));
  return true;
}

void GenerationWriter::push_chunk(InputChunk chunk, std::vector<CapturePrefix> prefixes) {
  InputMapping& mapping = hint.mapping;
  mapping.start_offset = queue_.get_position().byte_count == 0 ? chunk.start.offset : mapping.start_offset;
  mapping.has_gap |= chunk.is_gap && chunk.end.offset > chunk.start.offset;
  if (chunk.is_gap) {
    Reporter::print_notice(options_.describe(
        fmt::format("the spool is damaged or incomplete; {} packets are dropped", chunk.dropped_packet_count)));
  }
  uint64_t sequence = queue_.get_position().next_sequence;
  ChunkQueue::Chunk& queued = queue_.push_chunk(std::move(chunk), filter_.is_exhausted());
  queued.progress = {queue_.get_position().byte_count, std::move(prefixes)};
  mapping.offset_difference = queued.end.offset - queue_.get_position().byte_count;
  queued.mapping = mapping != saved_hint_.mapping ? std::optional(mapping) : std::nullopt;
  if (hint != saved_hint_) {
    options_.hint_store.save_hint(generation_, saved_hint_ = hint, options_.is_live);
  }
  for (; options_.lane_count > 1 && sequence < queue_.get_position().next_sequence; ++sequence) {
    ChunkQueue::Chunk& round = queue_.get_chunk(sequence);
    require_lanes().send_round(round.header.chunk, std::move(round.bytes));
  }
}

LaneSender& GenerationWriter::require_lanes() {
  if (!lanes_) {
    lanes_.emplace(scheduler_.get_loop(), options_.lane_loops, options_.stream.tenant, lane_info_,
                   options_.max_bytes_per_s, lane_handlers_);
  }
  return *lanes_;
}

std::optional<TapChunk> GenerationWriter::start_chunk(uint64_t sequence) {
  const ChunkQueue::Chunk* const chunk = queue_.start_chunk(sequence);
  if (chunk == nullptr) {
    return std::nullopt;
  }
  unread_ = chunk->bytes;
  return TapChunk{lanes_ ? make_round_header(chunk->header) : chunk->header, options_.max_bytes_per_s,
                  chunk->mapping ? &*chunk->mapping : nullptr,
                  chunk->progress.prefixes.empty() ? nullptr : &chunk->progress};
}

void GenerationWriter::read_chunk(MutableByteView destination) {
  std::copy_n(unread_.data(), destination.size(), destination.data());
  unread_ = unread_.subspan(destination.size());
}

void GenerationWriter::accept_chunks(uint64_t next_sequence, uint64_t history) {
  while (const std::optional<ChunkQueue::Chunk> chunk = queue_.pop_accepted_chunk(next_sequence)) {
    const auto& [info, checksum] = chunk->header;
    scheduler_.counters.accepted_bytes += info.byte_count;
    if (chunk->end.packet_count > 0) {
      source_.record_acceptance({options_.hint_store.get_name_hash(), history, info.sequence + 1,
                                 info.offset + info.byte_count, checksum, generation_});
    }
    source_.release(chunk->end);
  }
}

}  // namespace eagerpipe
