#include "client/partition_progress.h"

#include <algorithm>

namespace eagerpipe {
namespace {

/// Ingress hears of a stream's end within milliseconds, and replays nothing of it afterwards. So only the streams that
/// ended last can come again, and a count bounds the state without a clock.
constexpr ptrdiff_t kMaxEndedStreamCount = 8;

}  // namespace

size_t PartitionProgress::add_result(const ResultHeader& header, size_t byte_count) {
  // A sink of release 0.1.0 does not identify streams.
  if (header.stream_id == 0) {
    return 0;
  }
  auto stream = std::ranges::find(streams, header.stream_id, &ReadPosition::stream_id);
  if (stream == streams.end()) {
    stream = streams.insert(stream, {.stream_id = header.stream_id});
  }
  if (header.sequence < stream->sequence) {
    return byte_count;
  }
  const uint64_t stored_bytes = header.sequence == stream->sequence ? stream->byte_count : 0;
  const uint64_t end_offset = header.result_offset + byte_count;
  stream->sequence = header.sequence + (header.is_partial ? 0 : 1);
  stream->byte_count = header.is_partial ? std::max(stored_bytes, end_offset) : 0;
  if (header.is_last) {
    stream->is_ended = true;
    std::rotate(stream, stream + 1, streams.end());
    if (std::ranges::count_if(streams, &ReadPosition::is_ended) > kMaxEndedStreamCount) {
      streams.erase(std::ranges::find_if(streams, &ReadPosition::is_ended));
    }
  }
  return std::clamp(stored_bytes, header.result_offset, end_offset) - header.result_offset;
}

uint64_t PartitionProgress::get_next_sequence(uint64_t stream_id) const {
  const auto stream = std::ranges::find(streams, stream_id, &ReadPosition::stream_id);
  return stream == streams.end() ? 0 : stream->sequence;
}

}  // namespace eagerpipe
