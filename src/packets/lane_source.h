#pragma once

#include <deque>

#include "packets/packet_source.h"

namespace eagerpipe {

/// The packets of a stream in lanes. Its chunks are its accepted rounds, each of which has one chunk of every lane.
class LaneSource final : public PacketSource {
 public:
  /// `rounds` is the key with StreamKey::kRoundsLane. Asks for the lanes only now, when they have each listed round.
  LaneSource(const ReadContext& context, const StreamKey& rounds, const ShardListings& listings);

  const std::vector<ChunkSpan>& get_spans() const override { return spans_; }
  uint64_t get_end_sequence() const override { return rounds_.get_end_sequence(); }
  std::vector<ChunkLocation> list_gaps() const override;
  void set_flow_hashes(const std::vector<uint64_t>& hashes) override;
  ChunkLocation locate_chunk(uint64_t sequence) override;
  void prefetch_chunks(uint64_t first_sequence, uint64_t end_sequence) override;
  void read_packets(const std::vector<uint64_t>& sequences, PacketVisitor visitor, MissingHandler on_missing) override;

 private:
  /// Returns `span` with the times of those `lane_spans` that overlap it.
  static ChunkSpan add_times(ChunkSpan span, const std::vector<ChunkSpan>& lane_spans);

  const ReadContext& context_;
  ChunkLocator rounds_;
  std::deque<ChunkLocator> lanes_;
  /// The lanes' spans and gaps, in order of their first sequences.
  std::vector<ChunkSpan> lane_spans_;
  std::vector<ChunkSpan> spans_;
};

}  // namespace eagerpipe
