#include "sink/result_writer.h"

#include <algorithm>

#include <fmt/core.h>

#include "base/error.h"

namespace eagerpipe {
namespace {

// Sizes are the log's capacity divided by these.

/// A smaller result may exceed the space limits somewhat, so that it stays one entry.
constexpr uint64_t kSmallResultDivisor = 512;
/// The limits are checked again after this size, which bounds the excess over them in a small log.
constexpr uint64_t kFragmentDivisor = 128;
/// A piece ends with the line that reaches this size.
constexpr uint64_t kPieceDivisor = 8;
/// A piece ends within a line only if the line exceeds the first size and waiting would give it no space, or if the
/// piece has the second size.
constexpr uint64_t kLongLineDivisor = 64;
constexpr uint64_t kMaxPieceDivisor = 2;
/// A larger log has pieces of the same sizes, because a consumer holds a piece in memory.
constexpr uint64_t kMaxCapacityBytes = uint64_t{2} << 30;

/// A line is tried this often before it is cut, because the space may be held by other primaries' unfinished pieces.
constexpr uint32_t kMinAbandonedPieceCount = 3;

/// The size of the first line of `data` with its line end, or else of all of `data`.
size_t measure_line(const Slice& data) {
  return std::min(to_text(data.get_bytes()).find('\n'), data.size() - 1) + 1;
}

}  // namespace

uint64_t find_origin_id(const std::vector<OriginRange>& origins, uint64_t sequence) {
  const auto next = std::ranges::upper_bound(origins, sequence, {}, &OriginRange::first_sequence);
  return next == origins.begin() ? 0 : std::prev(next)->origin_id;
}

ResultWriter::ResultWriter(const ShardContext& context, ReplicatedLog& log, ResultPartition& partition,
                           SinkStream& stream, uint32_t pipeline_version, std::vector<OriginRange> origins)
    : context_(context),
      log_(log),
      partition_(partition),
      stream_(stream),
      pipeline_version_(pipeline_version),
      origins_(std::move(origins)),
      sequence_(stream.appended.sequence) {}

ResultWriter::~ResultWriter() {
  remove_unfinished_bytes(unfinished_bytes_);
}

bool ResultWriter::append_whole_result(const ChunkInfo& chunk, const Slice& data, TimePoint arrival_time) {
  if (is_stopped_ || chunk.sequence != sequence_ || sequence_ >= accepted_count_ ||
      stream_.appended != ResultPosition{sequence_} || data.size() > get_capacity_bytes() / kFragmentDivisor ||
      find_space_wait(SpaceRequest::kBeginPiece) != Wait::kNone || !log_.is_writable(partition_.get_id()) ||
      !partition_.append_whole_result(stream_, data, chunk.is_last, get_origin_id())) {
    return false;
  }
  context_.tracer->sample_chunk(stream_.id, chunk, WaitQueue::kLink, arrival_time);
  context_.tracer->end_wait(stream_.id, sequence_, WaitQueue::kAcceptMark);
  ++sequence_;
  return true;
}

ResultPrefix ResultWriter::find_prefix(const ChunkInfo& chunk, bool follows_pieces) const {
  const ResultVariant variant{pipeline_version_, chunk.is_quarantined, chunk.is_last};
  const ResultPrefix prefix = stream_.appended.sequence == chunk.sequence ? stream_.prefix : ResultPrefix{};
  // Stored pieces cannot be withdrawn, so a result of another variant follows them whole.
  return follows_pieces || prefix.variant != variant
             ? ResultPrefix{.variant = variant, .other_variant_bytes = prefix.get_end_offset()}
             : prefix;
}

bool ResultWriter::begin_result(const ChunkInfo& chunk, bool follows_pieces) {
  if (is_stopped_ || chunk.sequence < sequence_) {
    return false;
  }
  if (chunk.sequence > sequence_) {
    throw FormatError(fmt::format("result {} precedes result {}", chunk.sequence, sequence_));
  }
  prefix_ = find_prefix(chunk, follows_pieces);
  skip_bytes_ = prefix_.byte_count;
  chunk_byte_count_ = chunk.byte_count;
  is_writing_ = true;
  return true;
}

ResultWriter::Wait ResultWriter::append(Slice& data) {
  skip_stored_bytes(data);
  while (!data.empty()) {
    if (const Wait wait = piece_.writer == nullptr ? begin_piece() : continue_piece(data); wait != Wait::kNone) {
      return wait;
    }
  }
  return Wait::kNone;
}

void ResultWriter::skip_stored_bytes(Slice& data) {
  const size_t size = is_writing_ ? std::min<uint64_t>(skip_bytes_, data.size()) : data.size();
  data.remove_prefix(size);
  skip_bytes_ -= is_writing_ ? size : 0;
}

ResultWriter::Wait ResultWriter::finish_result(TimePoint arrival_time) {
  if (!is_writing_) {
    return Wait::kNone;
  }
  context_.tracer->sample_chunk(stream_.id, {.sequence = sequence_, .byte_count = chunk_byte_count_}, WaitQueue::kLink,
                                arrival_time);
  if (const Wait wait = piece_.writer == nullptr ? begin_piece() : Wait::kNone; wait != Wait::kNone) {
    return wait;
  }
  context_.tracer->end_wait(stream_.id, sequence_, WaitQueue::kSink);
  finish_piece(false);
  is_writing_ = false;
  ++sequence_;
  return Wait::kNone;
}

ResultWriter::Wait ResultWriter::begin_piece() {
  // Otherwise a slow tap's chunk could fill the log with pieces that no consumer can read yet.
  if (!unmarked_pieces_.empty() && unmarked_pieces_.back().entry.is_partial()) {
    return Wait::kAcceptMark;
  }
  if (const Wait wait = find_space_wait(SpaceRequest::kBeginPiece); wait != Wait::kNone) {
    return wait;
  }
  if (!log_.is_writable(partition_.get_id())) {
    return Wait::kWritableLog;
  }
  piece_.writer = log_.begin_entry(partition_.get_id(), 0, choose_space_class(log_.get_usage(partition_.get_id())));
  piece_.entry = {.position = {sequence_},
                  .continues_line = prefix_.ends_within_line,
                  .result_offset = prefix_.get_end_offset(),
                  .origin_id = get_origin_id()};
  return piece_.writer == nullptr ? Wait::kStreamSpace : Wait::kNone;
}

ResultWriter::Wait ResultWriter::continue_piece(Slice& data) {
  if (!log_.is_writable(partition_.get_id())) {
    return Wait::kWritableLog;
  }
  const uint64_t capacity_bytes = get_capacity_bytes();
  const auto request = piece_.byte_count < capacity_bytes / kSmallResultDivisor ? SpaceRequest::kFinishSmallResult
                                                                                : SpaceRequest::kBeginPiece;
  // begin_piece has just found space for an empty piece.
  const bool may_grow = piece_.byte_count == 0 ||
                        (piece_.byte_count < capacity_bytes / kPieceDivisor && find_space_wait(request) == Wait::kNone);
  if (may_grow && append_to_piece(data, std::min(data.size(), capacity_bytes / kFragmentDivisor)) == Wait::kNone) {
    excess_bytes_ = 0;
    return Wait::kNone;
  }
  if (piece_.byte_count == 0) {
    return Wait::kStreamSpace;
  }
  if (prefix_.ends_within_line && piece_.byte_count < capacity_bytes / kMaxPieceDivisor) {
    const size_t size = std::min(measure_line(data), capacity_bytes / kFragmentDivisor);
    Wait wait = find_space_wait(SpaceRequest::kFinishLine);
    wait = wait == Wait::kNone ? append_to_piece(data, size) : wait;
    excess_bytes_ += wait == Wait::kNone ? size : 0;
    return wait;
  }
  finish_piece(true);
  return Wait::kNone;
}

ResultWriter::Wait ResultWriter::append_to_piece(Slice& data, size_t size) {
  if (!piece_.writer->reserve_space(size)) {
    return Wait::kStreamSpace;
  }
  const Slice fragment = data.take_prefix(size);
  piece_.writer->append(fragment);
  piece_.cached_payload = piece_.byte_count == 0 ? partition_.cache_payload(fragment) : Slice();
  piece_.byte_count += size;
  prefix_.byte_count += size;
  prefix_.ends_within_line = fragment.data()[size - 1] != '\n';
  unfinished_bytes_ += size;
  stream_.tenant->unfinished_bytes += size;
  return Wait::kNone;
}

void ResultWriter::finish_piece(bool is_partial) {
  EAGERPIPE_CHECK(!is_partial || piece_.byte_count > 0);
  piece_.entry.prefix = is_partial ? prefix_ : ResultPrefix{};
  piece_.entry.is_last = !is_partial && prefix_.variant.is_last;
  unmarked_pieces_.push_back(std::exchange(piece_, {}));
  excess_bytes_ = 0;
  append_accepted_pieces();
}

void ResultWriter::set_accepted_count(uint64_t accepted_count) {
  accepted_count_ = accepted_count;
  append_accepted_pieces();
}

void ResultWriter::append_accepted_pieces() {
  while (!unmarked_pieces_.empty() && unmarked_pieces_.front().entry.position.sequence < accepted_count_) {
    const Piece piece = unmarked_pieces_.pop_front();
    EAGERPIPE_CHECK(piece.entry.position.sequence == stream_.appended.sequence);
    remove_unfinished_bytes(piece.byte_count);
    if (!piece.entry.is_partial()) {
      context_.tracer->end_wait(stream_.id, piece.entry.position.sequence, WaitQueue::kAcceptMark);
    }
    partition_.append_result(stream_, *piece.writer, piece.byte_count, piece.entry, piece.cached_payload);
  }
}

bool ResultWriter::has_unfinished_competitors() const {
  return stream_.tenant->unfinished_bytes > get_capacity_bytes() / kPieceDivisor;
}

bool ResultWriter::cut_oversized_line() {
  if (stream_.abandoned_piece_count < kMinAbandonedPieceCount ||
      excess_bytes_ < get_capacity_bytes() / kLongLineDivisor ||
      !is_line_too_large(log_.get_usage(partition_.get_id()), *stream_.tenant, unfinished_bytes_,
                         context_.loop.get_time())) {
    return false;
  }
  finish_piece(true);
  return true;
}

uint64_t ResultWriter::get_capacity_bytes() const {
  return std::min(log_.get_capacity_bytes(), kMaxCapacityBytes);
}

void ResultWriter::stop() {
  stream_.abandoned_piece_count += piece_.byte_count > 0 ? 1 : 0;
  remove_unfinished_bytes(std::exchange(piece_, {}).byte_count);
  is_writing_ = false;
  is_stopped_ = true;
}

void ResultWriter::remove_unfinished_bytes(uint64_t byte_count) {
  EAGERPIPE_CHECK(byte_count <= unfinished_bytes_ && unfinished_bytes_ <= stream_.tenant->unfinished_bytes);
  unfinished_bytes_ -= byte_count;
  stream_.tenant->unfinished_bytes -= byte_count;
}

ResultWriter::Wait ResultWriter::find_space_wait(SpaceRequest request) const {
  const SpaceShortage shortage =
      find_space_shortage(log_.get_usage(partition_.get_id()), *stream_.tenant,
                          stream_.retained_bytes + unfinished_bytes_, request, context_.loop.get_time());
  if (shortage == SpaceShortage::kNone) {
    return Wait::kNone;
  }
  return shortage == SpaceShortage::kStream ? Wait::kStreamSpace : Wait::kTenantSpace;
}

}  // namespace eagerpipe
