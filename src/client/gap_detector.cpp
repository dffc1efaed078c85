#include "client/gap_detector.h"

#include <algorithm>

#include "base/error.h"

namespace eagerpipe {

bool GapDetector::PartitionRead::has_gap(const ResultsMissing& deletion) const {
  const std::vector<DeletedPrefix>& prefixes = deletion.deleted_prefixes;
  const auto is_unread = [this](const DeletedPrefix& prefix) {
    const auto stream = streams.find(prefix.stream_id);
    return Position(prefix.sequence, prefix.piece_index) > (stream == streams.end() ? Position() : stream->second.end);
  };
  // The sink forgets a stream only after it has deleted the last result.
  const auto is_forgotten = [&](const auto& entry) {
    return entry.second.is_open && entry.second.tenant == deletion.stream.tenant &&
           std::ranges::count(prefixes, entry.first, &DeletedPrefix::stream_id) == 0;
  };
  return std::ranges::any_of(prefixes, is_unread) || std::ranges::any_of(streams, is_forgotten);
}

void GapDetector::record_result(const ResultHeader& header) {
  PartitionRead& read = reads_[header.cursor.partition];
  read.tenants.insert(header.stream.tenant);
  if (has_stream_filter_) {
    const Position end =
        header.is_partial ? Position(header.sequence, header.piece_index + 1) : Position(header.sequence + 1, 0);
    read.streams[header.stream_id] = {end, !header.is_last, header.stream.tenant};
  }
}

void GapDetector::check_missing_results(const ResultsMissing& missing, bool is_caught_up) {
  PartitionRead& read = reads_[missing.cursor.partition];
  if (missing.cause == ResultsMissing::Cause::kRecovered) {
    // A recovery can remove a stream without its end, which must not be blamed on a later deletion.
    for (auto& [stream_id, stream] : read.streams) {
      stream.is_open = false;
    }
  } else if (missing.cause == ResultsMissing::Cause::kLost) {
    return;
  } else if (!is_caught_up && !read.tenants.contains(missing.stream.tenant)) {
    for (const DeletedPrefix& prefix : missing.deleted_prefixes) {
      Position& end = read.streams[prefix.stream_id].end;
      end = std::max(end, Position(prefix.sequence, prefix.piece_index));
    }
  } else if (!has_stream_filter_ || read.has_gap(missing)) {
    throw Error(ExitCode::kUnavailable,
                "results are missing: the sink has deleted some during this read, because every consumer had committed "
                "them; `eagerpipe export` holds results until it has them");
  }
}

}  // namespace eagerpipe
