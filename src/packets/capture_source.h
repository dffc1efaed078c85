#pragma once

#include "packets/chunk_fetcher.h"
#include "packets/packet_filter.h"
#include "packets/packet_source.h"
#include "stages/packet_parsing/capture_reader.h"

namespace eagerpipe {

/// The packets of a stream of capture files, in any of its chunks. It starts from the reader's state that ingress has
/// stored with the previous chunk, or if there is none, from an earlier chunk.
class CaptureSource final : public PacketSource {
 public:
  CaptureSource(const ReadContext& context, StreamKey stream, const ShardListings& listings)
      : context_(context), locator_(context.caller, std::move(stream), listings) {}

  const std::vector<ChunkSpan>& get_spans() const override { return locator_.get_spans(); }
  uint64_t get_end_sequence() const override { return locator_.get_end_sequence(); }
  std::vector<ChunkLocation> list_gaps() const override { return locator_.list_gaps(); }
  void set_flow_hashes(const std::vector<uint64_t>& hashes) override;
  void set_filter(const PacketFilter& filter) override { selection_ = &filter.get_selection(); }
  ChunkLocation locate_chunk(uint64_t sequence) override { return locator_.locate_chunk(sequence); }
  void prefetch_chunks(uint64_t first_sequence, uint64_t end_sequence) override {
    locator_.prefetch_chunks(first_sequence, end_sequence);
  }
  void read_packets(const std::vector<uint64_t>& sequences, PacketVisitor visitor, MissingHandler on_missing) override;

 private:
  /// A chunk to read, for its packets or only to reach a later one.
  struct Step {
    ChunkPointer chunk;
    bool is_selected = false;
  };

  void plan_chunk(const ChunkPointer& chunk, std::vector<Step>& steps);
  /// A reader whose next input is at the chunk's start, or at the start of its first record.
  std::optional<CaptureReader> load_reader(const LocatedChunk& chunk);
  /// Prepares `reader_` for a chunk that does not follow the last one. Returns whether it can read every record.
  bool restart_reader(const LocatedChunk& chunk);
  /// Calls `read`, with `reader_` at the chunk, unless it cannot be read. Reports what is missing.
  void run_step(const Step& step, PayloadState state, MissingHandler on_missing, absl::FunctionRef<void()> read);
  void read_whole_chunk(const Step& step, const FetchedChunk& fetched, PacketVisitor visitor,
                        MissingHandler on_missing);
  void read_filtered_chunks(const std::vector<Step>& steps, PacketVisitor visitor, MissingHandler on_missing);
  void cache_chunk(const ChunkIdentity& identity, FilteredChunk chunk);
  void read_filtered_chunk(const Step& step, const FilteredChunk& chunk, PacketVisitor visitor);
  /// `parts` are consecutive, and start at `offset` of the stream.
  void read_parts(const Step& step, std::span<const ByteView> parts, uint64_t offset, bool is_end,
                  PacketVisitor visitor);

  const ReadContext& context_;
  ChunkLocator locator_;
  PacketSelection flow_selection_;
  const PacketSelection* selection_ = &flow_selection_;
  /// A search for flows reads their chunks several times, and the nodes' disks should be read only once.
  std::map<ChunkIdentity, FilteredChunk> cached_chunks_;
  size_t cached_bytes_ = 0;
  /// If it is set, it has read up to the chunk `next_sequence_`.
  std::optional<CaptureReader> reader_;
  uint64_t next_sequence_ = 0;
  /// It has missed the start of the record that is unfinished there.
  bool lacks_record_ = false;
  int64_t time_ns_ = 0;
};

}  // namespace eagerpipe
