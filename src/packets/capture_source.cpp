#include "packets/capture_source.h"

#include <algorithm>

#include "packets/filtering_fetcher.h"

namespace eagerpipe {
namespace {

using InputState = CaptureReader::InputState;

/// Bounds the descriptors in memory.
constexpr size_t kMaxStepCount = 16'384;
constexpr size_t kPrefetchBytes = 8192;
constexpr size_t kMaxCachedBytes = 256U << 20;

bool has_payload(const ChunkPointer& chunk) {
  return chunk != nullptr && (!chunk->shards.empty() || chunk->descriptor.byte_count == 0);
}

}  // namespace

void CaptureSource::set_flow_hashes(const std::vector<uint64_t>& hashes) {
  locator_.set_flow_hashes(hashes);
  flow_selection_.flow_hashes = hashes;
  cached_chunks_.clear();
  cached_bytes_ = 0;
}

void CaptureSource::read_packets(const std::vector<uint64_t>& sequences, PacketVisitor visitor,
                                 MissingHandler on_missing) {
  for (auto sequence = sequences.begin(); sequence != sequences.end();) {
    std::vector<Step> steps;
    for (; sequence != sequences.end() && steps.size() < kMaxStepCount; ++sequence) {
      const ChunkLocation location = locator_.locate_chunk(*sequence);
      has_payload(location.chunk) ? plan_chunk(location.chunk, steps)
                                  : on_missing(MissingRange::from_location(location));
    }
    if (!selection_->is_empty()) {
      read_filtered_chunks(steps, visitor, on_missing);
      continue;
    }
    std::vector<ChunkPointer> chunks(steps.size());
    std::ranges::transform(steps, chunks.begin(), &Step::chunk);
    ChunkFetcher fetcher(context_.caller, locator_.get_stream(), std::move(chunks), context_.purpose);
    for (const Step& step : steps) {
      read_whole_chunk(step, fetcher.take_next_chunk(), visitor, on_missing);
    }
  }
}

void CaptureSource::read_filtered_chunks(const std::vector<Step>& steps, PacketVisitor visitor,
                                         MissingHandler on_missing) {
  // A chunk can be in two steps, so the cache's later additions must not count.
  std::vector<const FilteredChunk*> cached_chunks;
  std::vector<ChunkPointer> other_chunks;
  for (const Step& step : steps) {
    const auto cached = cached_chunks_.find(step.chunk->descriptor.identity);
    if (cached_chunks.emplace_back(cached == cached_chunks_.end() ? nullptr : &cached->second) == nullptr) {
      other_chunks.push_back(step.chunk);
    }
  }
  const StreamKey& stream = locator_.get_stream();
  FilteringFetcher fetcher(context_.caller, stream, std::move(other_chunks), context_.purpose, *selection_);
  for (size_t index = 0; index < steps.size(); ++index) {
    const Step& step = steps[index];
    const auto read = [&](const FilteredChunk& chunk) {
      run_step(step, chunk.state, on_missing, [&] { read_filtered_chunk(step, chunk, visitor); });
    };
    if (cached_chunks[index] != nullptr) {
      read(*cached_chunks[index]);
    } else if (std::optional<FilteredChunk> chunk = fetcher.take_next_chunk()) {
      read(*chunk);
      cache_chunk(step.chunk->descriptor.identity, std::move(*chunk));
    } else {
      read_whole_chunk(step, ChunkFetcher(context_.caller, stream, {step.chunk}, context_.purpose).take_next_chunk(),
                       visitor, on_missing);
    }
  }
}

void CaptureSource::cache_chunk(const ChunkIdentity& identity, FilteredChunk chunk) {
  const size_t byte_count = sizeof chunk + chunk.head.size() + std::span(chunk.packets).size_bytes() +
                            chunk.packet_bytes.size() + chunk.tail.size();
  if (selection_ == &flow_selection_ && cached_bytes_ + byte_count <= kMaxCachedBytes) {
    cached_bytes_ += byte_count;
    cached_chunks_.try_emplace(identity, std::move(chunk));
  }
}

void CaptureSource::run_step(const Step& step, PayloadState state, MissingHandler on_missing,
                             absl::FunctionRef<void()> read) {
  const LocatedChunk& chunk = *step.chunk;
  const auto report_missing = [&](MissingReason reason) {
    if (step.is_selected && chunk.descriptor.byte_count > 0) {
      on_missing({ChunkSpan::from_chunk(chunk.descriptor), reason});
    }
  };
  if (state != PayloadState::kPresent) {
    reader_.reset();
    return report_missing(state == PayloadState::kExpired ? MissingReason::kExpired : MissingReason::kUnavailable);
  }
  if (!reader_ || next_sequence_ != chunk.get_sequence()) {
    lacks_record_ = !restart_reader(chunk);
  }
  if (lacks_record_) {
    report_missing(MissingReason::kUnreadable);
  }
  if (reader_) {
    read();
    next_sequence_ = chunk.get_sequence() + 1;
    lacks_record_ = false;
  }
  context_.on_progress(chunk.descriptor.byte_count);
}

void CaptureSource::plan_chunk(const ChunkPointer& chunk, std::vector<Step>& steps) {
  const uint64_t planned_sequence = !steps.empty() ? steps.back().chunk->get_sequence() + 1
                                    : reader_      ? next_sequence_
                                                   : UINT64_MAX;
  const size_t planned_count = steps.size();
  steps.push_back({chunk, true});
  // The chunks before it are needed up to one that contains the start of its first record, and has a reader.
  uint64_t start_offset = UINT64_MAX;
  for (ChunkPointer first = chunk; first->get_sequence() != planned_sequence && first->get_sequence() > 0;) {
    const std::optional<CaptureReader> reader = load_reader(*first);
    start_offset = start_offset == UINT64_MAX && reader ? reader->get_input_bytes() : start_offset;
    const bool is_start = reader && start_offset >= first->descriptor.offset;
    first = is_start ? nullptr : locator_.locate_chunk(first->get_sequence() - 1).chunk;
    if (!has_payload(first)) {
      break;
    }
    steps.push_back({first, false});
  }
  std::reverse(steps.begin() + static_cast<ptrdiff_t>(planned_count), steps.end());
}

std::optional<CaptureReader> CaptureSource::load_reader(const LocatedChunk& chunk) {
  const ChunkDescriptor& descriptor = chunk.descriptor;
  if (chunk.get_sequence() == 0 || descriptor.summary.starts_file) {
    CaptureReader reader;
    reader.skip_to(descriptor.offset);
    return reader;
  }
  const ChunkPointer previous = locator_.locate_chunk(chunk.get_sequence() - 1).chunk;
  if (previous != nullptr && previous->descriptor.end_state.is_known() &&
      previous->descriptor.end_state.input_bytes == descriptor.offset) {
    return previous->descriptor.end_state.load_reader();
  }
  if (!descriptor.summary.is_self_contained || !descriptor.end_state.is_known()) {
    return std::nullopt;
  }
  CaptureReader reader = descriptor.end_state.load_reader();
  reader.skip_to(descriptor.summary.start_offset);
  return reader;
}

bool CaptureSource::restart_reader(const LocatedChunk& chunk) {
  const ChunkDescriptor& descriptor = chunk.descriptor;
  const int64_t previous_time_ns =
      chunk.get_sequence() == 0 ? 0 : locator_.locate_chunk(chunk.get_sequence() - 1).span.times.max_ns;
  time_ns_ = previous_time_ns == INT64_MAX ? 0 : std::max<int64_t>(previous_time_ns, 0);
  reader_ = load_reader(chunk);
  if (!reader_ || reader_->get_input_bytes() == descriptor.offset) {
    return reader_.has_value();
  }
  // The first record starts in an earlier chunk. The reader resumes at the next one, or else after this chunk's last.
  if (descriptor.summary.aligned_offset != UINT64_MAX && descriptor.summary.is_self_contained) {
    reader_->skip_to(descriptor.summary.aligned_offset);
  } else if (descriptor.end_state.is_known() &&
             descriptor.end_state.load_reader().get_input_bytes() >= descriptor.offset) {
    reader_ = descriptor.end_state.load_reader();
  } else {
    reader_.reset();
  }
  return false;
}

void CaptureSource::read_whole_chunk(const Step& step, const FetchedChunk& fetched, PacketVisitor visitor,
                                     MissingHandler on_missing) {
  const ChunkDescriptor& descriptor = step.chunk->descriptor;
  run_step(step, fetched.state, on_missing,
           [&] { read_parts(step, fetched.parts, descriptor.offset, descriptor.is_last, visitor); });
}

void CaptureSource::read_filtered_chunk(const Step& step, const FilteredChunk& chunk, PacketVisitor visitor) {
  const ChunkDescriptor& descriptor = step.chunk->descriptor;
  read_parts(step, std::array{ByteView(chunk.head)}, descriptor.offset, descriptor.is_last && !chunk.is_filtered,
             visitor);
  if (!chunk.is_filtered) {
    return;
  }
  ByteView bytes = chunk.packet_bytes;
  for (const FilteredChunk::Packet& packet :
       std::span(chunk.packets).first(step.is_selected ? chunk.packets.size() : 0)) {
    if (packet.byte_count > bytes.size()) {
      throw FormatError("a filtered chunk lacks the bytes of its packets");
    }
    visitor({{bytes.first(packet.byte_count), packet.wire_bytes, packet.link_type, packet.time_ns, packet.fcs_bytes},
             packet.time_ns,
             packet.offset,
             descriptor.identity.sequence});
    bytes = bytes.subspan(packet.byte_count);
  }
  time_ns_ = step.is_selected ? std::max(time_ns_, descriptor.summary.times.max_ns) : time_ns_;
  reader_ = descriptor.end_state.load_reader();
  read_parts(step, std::array{ByteView(chunk.tail)}, reader_->get_input_bytes(), descriptor.is_last, visitor);
}

void CaptureSource::read_parts(const Step& step, std::span<const ByteView> parts, uint64_t offset, bool is_end,
                               PacketVisitor visitor) {
  CaptureReader& reader = *reader_;
  const auto read_items = [&](ByteView input, InputState state) {
    const uint8_t* prefetched = input.data();
    for (CaptureReader::Item item; reader.read_item(input, state, item);) {
      // Another core has received the bytes, and each record's position depends on its predecessor.
      for (const uint8_t* end = input.data() + std::min(input.size(), kPrefetchBytes); prefetched < end;
           prefetched += 64) {
        __builtin_prefetch(prefetched);
      }
      if (item.outcome == CaptureParser::Outcome::kPacket && step.is_selected) {
        time_ns_ = std::max(time_ns_, item.packet.time_ns);
        const int64_t time_ns = item.packet.time_ns == CapturedPacket::kNoTime ? time_ns_ : item.packet.time_ns;
        visitor({item.packet, time_ns, item.offset, step.chunk->get_sequence()});
      }
    }
  };
  uint64_t skipped_bytes = reader.get_input_bytes() - std::min(reader.get_input_bytes(), offset);
  for (const ByteView part : parts) {
    const size_t size = std::min<uint64_t>(skipped_bytes, part.size());
    skipped_bytes -= size;
    read_items(part.subspan(size), InputState::kOpen);
  }
  read_items({}, is_end ? InputState::kEnded : InputState::kPaused);
}

}  // namespace eagerpipe
