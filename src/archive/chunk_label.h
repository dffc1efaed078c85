// What ingress records about a chunk's packets, so that a query can start at any chunk and skip most. It is stored
// data.
#pragma once

#include <compare>
#include <optional>
#include <string>

#include "base/time_range.h"
#include "eagerpipe/serialization.h"
#include "eagerpipe/stream.h"

namespace eagerpipe {

class CaptureReader;

/// A stream or one of its lanes, as the archive names it.
struct StreamKey {
  /// The `lane` that has the accepted rounds of a stream in lanes.
  static constexpr uint16_t kRoundsLane = UINT16_MAX;

  std::string tenant;
  std::string name;
  uint32_t generation = 0;
  uint16_t lane_count = 1;
  uint16_t lane = 0;

  auto operator<=>(const StreamKey&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(tenant, name, generation, lane_count, lane);
  }
};

/// A CaptureReader after a chunk. It has the bytes of an unfinished record only if they are few.
struct ReaderState {
  /// The end of that chunk.
  uint64_t input_bytes = 0;
  /// Empty if the state is not known.
  Bytes encoded;
  /// If it lacks the bytes of the unfinished record, that record's end; otherwise 0.
  uint64_t record_end = 0;

  static ReaderState save_reader(const CaptureReader& reader);
  bool is_known() const { return !encoded.empty(); }
  /// Without those bytes, the reader's next input is the start of that record. Throws FormatError.
  CaptureReader load_reader() const;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(input_bytes, encoded, record_end);
  }
};

/// A chunk's records are those that end in it.
struct CaptureSummary {
  /// Unbounded if the records are not known.
  TimeRange times = TimeRange::make_unbounded();
  /// Where the first record starts. It may be in an earlier chunk.
  uint64_t start_offset = 0;
  /// Where the first record starts that is wholly in this chunk, or UINT64_MAX.
  uint64_t aligned_offset = UINT64_MAX;
  /// Those that pcapng blocks declare.
  uint64_t dropped_packet_count = 0;
  /// The chunk has only packets, so the reader's state at its end can read it too.
  bool is_self_contained = false;
  /// A file header is at its start, so a new reader can read it.
  bool starts_file = false;
  bool has_fragments = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(times, start_offset, aligned_offset, dropped_packet_count, is_self_contained, starts_file, has_fragments);
  }
};

/// It follows the other metadata of a chunk's entry. Only a primary with an archive writes the fields after
/// `end_state`, and only a chunk that has them is archived.
struct ChunkLabel {
  ReaderState end_state;
  StreamKey stream;
  /// The stream's checksum before the chunk.
  uint64_t previous_checksum = 0;
  CaptureSummary summary;
  Bytes flow_filter;
  /// With StreamKey::kRoundsLane: the round that the chunk begins.
  ChunkInfo round;

  bool is_archived() const { return !stream.name.empty(); }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(end_state);
    if (Archive::is_loading::value || is_archived()) {
      serialize_appended(archive, stream, previous_checksum, summary, flow_filter);
    }
    if (stream.lane == StreamKey::kRoundsLane) {
      archive(round);
    }
  }
};

}  // namespace eagerpipe
