#include "client/gap_detector.h"

#include <algorithm>

#include "base/error.h"

namespace eagerpipe {
namespace {

[[noreturn]] void throw_gap_error() {
  throw Error(ExitCode::kUnavailable,
              "results are missing: the sink has deleted some during this read, because every consumer had committed "
              "them; `eagerpipe export` holds results until it has them");
}

bool is_successor(const std::optional<ResultHeader>& previous, const ResultHeader& header) {
  if (!previous || previous->stream_id != header.stream_id) {
    return (!previous || previous->is_last) && header.sequence == 0 && header.piece_index == 0;
  }
  return header.sequence == previous->sequence + (previous->is_partial ? 0 : 1) &&
         header.piece_index == (previous->is_partial ? previous->piece_index + 1 : 0);
}

}  // namespace

void GapDetector::check_result(const ResultHeader& header) {
  if (std::exchange(is_after_deletion_, false) && (previous_result_ || !is_start_unknown_) &&
      !is_successor(previous_result_, header)) {
    throw_gap_error();
  }
  previous_result_ = header;
  if (StreamEnd& end = stream_ends_[header.stream.tenant]; header.stream.generation >= end.position.first) {
    end = {{header.stream.generation, header.sequence + (header.is_partial ? 0 : 1)}, !header.is_last};
  }
  started_tenants_.emplace(header.cursor.partition, header.stream.tenant);
}

void GapDetector::check_missing_results(const ResultsMissing& missing, bool is_caught_up) {
  if (missing.cause != ResultsMissing::Cause::kDeleted) {
    return;
  }
  is_start_unknown_ |= !is_caught_up;
  if (missing.is_stream_deleted) {
    const std::pair end(missing.stream.generation, missing.next_sequence);
    auto& [position, is_open] = stream_ends_[missing.stream.tenant];
    // The sink forgets a stream only after its last result.
    if (is_caught_up && (end > position || (end < position && is_open))) {
      throw_gap_error();
    }
    position = std::max(position, end);
  }
  if (is_caught_up && has_stream_filter_) {
    is_after_deletion_ = true;
  } else if (is_caught_up || started_tenants_.contains({missing.cursor.partition, missing.stream.tenant})) {
    throw_gap_error();
  }
}

}  // namespace eagerpipe
