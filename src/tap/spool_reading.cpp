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

std::optional<InputChunk> Spool::read_fragments(bool is_whole_chunk) {
  std::unique_lock lock(mutex_);
  const InputPosition end = published_;
  const Progress progress = progress_;
  lock.unlock();
  if (read_position_.index >= end.index) {
    return std::nullopt;
  }
  InputChunk chunk{.start = read_position_,
                   .end = read_position_,
                   .may_be_accepted = read_position_.index < sent_index_,
                   .continues_generation = was_accepted_};
  if (is_whole_chunk) {
    chunk.bytes.reserve(std::min<uint64_t>(settings_.chunk_bytes, end.offset - read_position_.offset));
  }
  const auto make_gap = [this](const InputPosition& gap_end, Bytes preamble, bool is_last) {
    const InputPosition start = std::exchange(read_position_, gap_end);
    return InputChunk{.start = start,
                      .end = gap_end,
                      .preamble = std::move(preamble),
                      .dropped_packet_count = gap_end.packet_count - start.packet_count,
                      .is_last = is_last,
                      .may_be_accepted = start.index < sent_index_,
                      .continues_generation = was_accepted_,
                      .is_gap = true};
  };
  for (Bytes preamble; read_position_.index < end.index;) {
    const bool is_first = read_position_.index == chunk.start.index;
    const std::optional<FragmentHeader> header = find_header(read_position_.index, end.index);
    const bool is_next = header && header->start.index == read_position_.index;
    if (!is_first &&
        (!is_next || (header->data_bytes > 0 && chunk.bytes.size() + header->data_bytes > settings_.chunk_bytes))) {
      break;
    }
    if (!header && known_end_ && read_position_.index < known_end_->index) {
      return make_gap(*known_end_, {}, false);
    }
    if (!header) {
      return make_gap(end, {}, progress.has_ended != 0 && end.index == progress.written.index);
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
    chunk.end = read_position_ = header->end;
    chunk.dropped_packet_count += header->dropped_packet_count;
    chunk.time_ns = header->time_ns;
    chunk.is_last = header->is_last != 0;
    chunk.is_input_damaged = header->flags == FragmentHeader::kDamagedInputFlag;
    if (!is_whole_chunk || chunk.is_last || chunk.time_ns != 0 ||
        chunk.captures.size() == CaptureProgress::kMaxPrefixCount) {
      break;
    }
  }
  return chunk;
}

std::optional<InputChunk> Spool::read_chunk() {
  std::optional<InputChunk> chunk = read_fragments(true);
  sent_index_ = std::max(sent_index_, read_position_.index);
  return chunk;
}

std::optional<InputChunk> Spool::read_fragment() {
  // A comparison must see all that fills the spool, or it would wait for fragments that no release lets come.
  if (const std::scoped_lock lock(mutex_);
      is_writer_waiting_ && !has_ledger_ && read_position_.index >= published_.index) {
    published_ = appended_;
  }
  return read_fragments(false);
}

InputPosition Spool::get_released_position() const {
  const std::scoped_lock lock(mutex_);
  return progress_.released;
}

void Spool::seek(const InputPosition& position) {
  const std::scoped_lock lock(mutex_);
  read_position_ = position;
  reader_.reset();
}

}  // namespace eagerpipe
