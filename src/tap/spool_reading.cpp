// The methods with which Spool joins fragments into chunks, and replaces damaged ones by gaps.
#include <algorithm>

#include "protocol/capture_records.h"
#include "tap/spool.h"

namespace eagerpipe {

std::optional<FragmentHeader> Spool::find_header(uint64_t min_index, uint64_t end_index) {
  for (uint64_t index = min_index; index < end_index;) {
    std::unique_lock lock(mutex_);
    const auto next = std::ranges::upper_bound(segments_, index, {}, &SpoolSegment::end_index);
    if (next == segments_.end()) {
      break;
    }
    const SpoolSegment segment = *next;
    lock.unlock();
    if (!reader_ || reader_->get_first_index() != segment.first_index) {
      reader_.emplace(directory_, segment);
    }
    const std::optional<FragmentHeader> header = reader_->find_header(index, segment.size);
    if (header && header->start.index < std::min(segment.end_index, end_index)) {
      return header;
    }
    index = segment.end_index;
  }
  return std::nullopt;
}

std::optional<InputChunk> Spool::read_next(bool is_whole_chunk) {
  std::unique_lock lock(mutex_);
  // A comparison must see all that fills the spool, or it would wait for fragments that no release lets come.
  if (!is_whole_chunk && is_writer_waiting_ && !has_ledger_ && read_position_.index >= published_.index) {
    published_ = appended_;
  }
  std::optional<InputChunk> chunk;
  if (const InputPosition end = published_; read_position_.index < end.index) {
    const bool is_end_last = progress_.has_ended != 0 && end.index == progress_.written.index;
    lock.unlock();
    chunk = {.start = read_position_,
             .end = read_position_,
             .may_be_accepted = read_position_.index < sent_index_,
             .continues_generation = was_accepted_};
    read_fragments(*chunk, end, is_end_last, is_whole_chunk);
    lock.lock();
    read_position_ = chunk->end;
  }
  sent_index_ = std::max(sent_index_, is_whole_chunk ? read_position_.index : 0);
  return chunk;
}

void Spool::read_fragments(InputChunk& chunk, const InputPosition& end, bool is_end_last, bool is_whole_chunk) {
  if (is_whole_chunk) {
    chunk.bytes.reserve(std::min<uint64_t>(settings_.chunk_bytes, end.offset - chunk.start.offset));
  }
  const auto make_gap = [&chunk](const InputPosition& gap_end, Bytes preamble, bool is_last) {
    chunk.end = gap_end;
    chunk.bytes = Bytes();
    chunk.preamble = std::move(preamble);
    chunk.dropped_packet_count = gap_end.packet_count - chunk.start.packet_count;
    chunk.is_last = is_last;
    chunk.is_gap = true;
  };
  for (Bytes preamble; chunk.end.index < end.index;) {
    const bool is_first = chunk.end.index == chunk.start.index;
    const std::optional<FragmentHeader> header = find_header(chunk.end.index, end.index);
    const bool is_next = header && header->start.index == chunk.end.index;
    if (!is_first &&
        (!is_next || (header->data_bytes > 0 && chunk.bytes.size() + header->data_bytes > settings_.chunk_bytes))) {
      break;
    }
    if (!header) {
      const bool has_known_end = known_end_ && chunk.end.index < known_end_->index;
      return make_gap(has_known_end ? *known_end_ : end, {}, is_end_last && !has_known_end);
    }
    if (!reader_->read_data(*header, preamble, chunk.bytes)) {
      // Each damaged fragment with a header is a gap of its own, because the cluster may have accepted up to any.
      if (!is_next) {
        return make_gap(header->start, {}, false);
      }
      continue;
    }
    std::optional<CaptureRange> capture;
    if (header->flags == FragmentHeader::kCaptureFlag) {
      ByteReader reader(preamble);
      reader(capture.emplace(CaptureRange{.input_offset = header->start.offset, .size = header->data_bytes}));
      preamble.erase(preamble.begin(), preamble.end() - std::ssize(reader.get_remaining()));
    }
    if (!is_next) {
      return make_gap(header->start, std::move(preamble), false);
    }
    reader_->skip_fragment(*header);
    if (capture) {
      chunk.captures.push_back(*capture);
    }
    if (is_first) {
      chunk.start = header->start;
      chunk.preamble = preamble;
    }
    chunk.end = header->end;
    chunk.dropped_packet_count += header->dropped_packet_count;
    chunk.time_ns = header->time_ns;
    chunk.is_last = header->is_last != 0;
    chunk.is_input_damaged = header->flags == FragmentHeader::kDamagedInputFlag;
    if (!is_whole_chunk || chunk.is_last || chunk.time_ns != 0 ||
        chunk.captures.size() == CaptureProgress::kMaxPrefixCount) {
      break;
    }
  }
}

void Spool::seek(const InputPosition& position) {
  const std::scoped_lock lock(mutex_);
  read_position_ = position;
  reader_.reset();
}

}  // namespace eagerpipe
