#pragma once

#include <deque>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "capture/chunk_buffers.h"
#include "stages/packet_parsing/capture_reader.h"
#include "stages/packet_parsing/lane_records.h"
#include "stages/packet_parsing/packet_decoder.h"

namespace eagerpipe {

/// A lane's records can be larger than their capture records, and must fit into kMaxChunkBytes.
inline constexpr uint32_t kMaxRoundBytes = 16U << 20;

/// One lane's chunk of a round. It refers to the round's bytes, so the lane's own thread makes the only copy.
class LaneChunk {
  struct Entry;

 public:
  /// Reads the chunk's bytes in order. The chunk outlives it.
  class Reader {
   public:
    Reader() = default;
    explicit Reader(const LaneChunk& chunk) : entries_(chunk.entries_) {}

    /// Returns the number of bytes stored, which is less than the size of `destination` only at the chunk's end.
    size_t read_bytes(MutableByteView destination);

   private:
    std::span<const Entry> entries_;
    /// Within the first of `entries_`.
    size_t offset_ = 0;
  };

  void reserve_records(size_t record_count) { entries_.reserve(record_count); }
  void add_record(const LaneRecord& record, ByteView tail = {}) {
    const auto size = static_cast<uint32_t>(kHeadBytes + tail.size());
    entries_.push_back({{size, LaneRecord::kType}, record, tail.data()});
    byte_count_ += size;
  }

  size_t get_record_count() const { return entries_.size(); }
  uint32_t get_byte_count() const { return byte_count_; }

 private:
  static constexpr size_t kHeadBytes = sizeof(RecordHeader) + sizeof(LaneRecord);

  /// Its first kHeadBytes are the start of the record.
  struct Entry {
    RecordHeader header;
    LaneRecord record;
    const uint8_t* tail = nullptr;
  };

  std::vector<Entry> entries_;
  uint32_t byte_count_ = 0;
};

/// One chunk of a stream, split into one chunk of each lane.
struct Round {
  ChunkInfo chunk;
  Bytes bytes;
  std::vector<LaneChunk> lanes;
  /// The tails that are not in `bytes`.
  std::deque<Bytes> copied_tails;

  ~Round() { recycle_chunk_buffer(std::move(bytes)); }

  /// `offset` is the size of the lane's earlier chunks.
  ChunkInfo describe_lane_chunk(size_t lane_index, uint64_t offset) const;
};

/// Assigns each packet of a stream to a lane, by a symmetric hash of its innermost address pair. It does all framing,
/// and tells every lane the packet time, so that flows time out as they do in one lane.
class LaneSplitter {
 public:
  explicit LaneSplitter(size_t lane_count) : lane_count_(lane_count) {}

  /// Sets `round.lanes`. If the round does not continue the previous one, the file's headers must have been split.
  void split_round(Round& round);

 private:
  /// A fragmented datagram that may be a tunnel's. Only its first fragment has the inner addresses.
  struct Datagram {
    std::optional<size_t> lane_index;
    size_t received_bytes = 0;
    /// 0 until the last fragment.
    size_t total_bytes = 0;
  };

  /// It waits for its datagram's first fragment, or goes to the lane of its outer addresses at the end of the round.
  struct EarlyFragment {
    LaneRecord record;
    ByteView tail;
    size_t outer_lane_index = 0;
  };

  void add_item(const CaptureReader::Item& item, Round& round);
  void add_packet(const CaptureReader::Item& item, Round& round);
  /// Returns the fragment's lane, or nothing if it waits.
  std::optional<size_t> route_fragment(DecodedPacket& fragment, const LaneRecord& record, ByteView tail, Round& round);
  void flush_early_fragments(Round& round);
  /// Follows a packet of lane `lane_index`.
  void share_time(int64_t time_ns, std::optional<size_t> lane_index, Round& round);
  size_t select_lane(const DecodedPacket& packet) const;

  size_t lane_count_;
  CaptureReader reader_;
  /// By a hash of the addresses and the identification.
  absl::flat_hash_map<uint64_t, Datagram> datagrams_;
  absl::flat_hash_map<uint64_t, std::vector<EarlyFragment>> early_fragments_;
  /// The previous packet's time, the last time that all lanes were told, and the highest since then.
  int64_t previous_time_ns_ = 0;
  int64_t shared_time_ns_ = 0;
  int64_t max_time_ns_ = 0;
  int64_t first_flow_time_ns_ = INT64_MAX;
  /// All lanes get the times of this many further packets.
  uint32_t shared_packet_count_ = 0;
  size_t max_record_count_ = 0;
};

}  // namespace eagerpipe
