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

}  // namespace

bool GapDetector::TenantRead::is_next_result(const ResultHeader& header) const {
  const bool is_first = header.sequence == 0 && header.piece_index == 0;
  if (!previous_result) {
    // A notice has no piece index, so the deletion of earlier pieces may have overtaken the read.
    return is_first || is_start_unknown ||
           (header.piece_index == 0 && end == Position(header.stream.generation, header.sequence));
  }
  const ResultHeader& previous = *previous_result;
  if (previous.stream_id != header.stream_id) {
    return previous.is_last && is_first;
  }
  return header.sequence == previous.sequence + (previous.is_partial ? 0 : 1) &&
         header.piece_index == (previous.is_partial ? previous.piece_index + 1 : 0);
}

GapDetector::TenantRead& GapDetector::get_read(PartitionId partition, const std::string& tenant) {
  const auto [read, is_new] = reads_.try_emplace({partition, tenant});
  if (is_new) {
    // A deletion of version 0.1.0 names no tenant, and can concern any.
    read->second = reads_[{partition, ""}];
  }
  return read->second;
}

void GapDetector::check_result(const ResultHeader& header) {
  TenantRead& read = get_read(header.cursor.partition, header.stream.tenant);
  if (std::exchange(read.is_after_deletion, false) && !read.is_next_result(header)) {
    throw_gap_error();
  }
  read.previous_result = header;
  if (header.stream.generation >= read.end.first) {
    read.end = {header.stream.generation, header.sequence + (header.is_partial ? 0 : 1)};
    read.is_open = !header.is_last;
  }
}

void GapDetector::check_missing_results(const ResultsMissing& missing, bool is_caught_up) {
  if (missing.cause != ResultsMissing::Cause::kDeleted) {
    return;
  }
  TenantRead& read = get_read(missing.cursor.partition, missing.stream.tenant);
  if (!is_caught_up) {
    read.is_start_unknown = !missing.is_stream_deleted;
  }
  const Position end(missing.stream.generation, missing.next_sequence);
  // The sink forgets a stream only after its last result.
  if (is_caught_up && (end > read.end || (missing.is_stream_deleted && end < read.end && read.is_open))) {
    throw_gap_error();
  }
  read.end = std::max(read.end, end);
  if (is_caught_up && has_stream_filter_) {
    read.is_after_deletion = true;
  } else if (is_caught_up || read.previous_result) {
    throw_gap_error();
  }
}

}  // namespace eagerpipe
