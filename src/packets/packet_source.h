#pragma once

#include <functional>

#include <absl/functional/function_ref.h>

#include "packets/query_report.h"
#include "stages/packet_parsing/capture_parser.h"

namespace eagerpipe {

class PacketFilter;

struct ArchivedPacket {
  CapturedPacket captured;
  /// If its record has no time, the latest one before it.
  int64_t time_ns = 0;
  /// Of its record in the stream, as `flow.first_offset` reports it.
  uint64_t offset = 0;
  /// The chunk in which the record ends.
  uint64_t sequence = 0;
};

struct ReadContext {
  ArchiveCaller& caller;
  /// For the nodes' read log.
  std::string purpose;
  /// Gets the size of each chunk that is read.
  std::function<void(size_t)> on_progress;
};

/// One stream's packets, in the chunks that its tap has cut. ChunkLocator describes the methods that it has too.
class PacketSource {
 public:
  using PacketVisitor = absl::FunctionRef<void(const ArchivedPacket&)>;
  using MissingHandler = absl::FunctionRef<void(const MissingRange&)>;

  virtual ~PacketSource() = default;

  virtual const std::vector<ChunkSpan>& get_spans() const = 0;
  virtual uint64_t get_end_sequence() const = 0;
  virtual std::vector<ChunkLocation> list_gaps() const = 0;
  /// Afterwards, read_packets may leave out the packets of other flows.
  virtual void set_flow_hashes(const std::vector<uint64_t>& hashes) = 0;
  /// Afterwards, it may leave out those that `filter` does not match.
  virtual void set_filter(const PacketFilter& /*filter*/) {}
  virtual ChunkLocation locate_chunk(uint64_t sequence) = 0;
  virtual void prefetch_chunks(uint64_t first_sequence, uint64_t end_sequence) = 0;

  /// Visits the packets of those chunks in order. `sequences` are ascending.
  virtual void read_packets(const std::vector<uint64_t>& sequences, PacketVisitor visitor,
                            MissingHandler on_missing) = 0;
};

}  // namespace eagerpipe
