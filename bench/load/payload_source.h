#pragma once

#include <memory>

#include "bench/scenario/workload.h"
#include "eagerpipe/stream.h"
#include "traffic/traffic_generator.h"

namespace eagerpipe::bench {

/// Produces one stream's bytes on demand, and the same bytes again for a resend or a check.
class PayloadSource {
 public:
  virtual ~PayloadSource() = default;

  /// `chunk` is not released, and every earlier chunk was once read to its end.
  virtual void start_chunk(const ChunkInfo& chunk, double due_s) = 0;
  /// Fills `destination` with the next bytes of the chunk.
  virtual void read(MutableByteView destination) = 0;
  /// No chunk below `next_sequence` is started again.
  virtual void release_chunks(uint64_t /*next_sequence*/) {}
  /// Loads what start_chunk and release_chunks need, besides this object.
  virtual void prefetch_chunk_state() const {}
  /// The generated capture traffic up to the last byte read.
  virtual TrafficCounters get_counters() const { return {}; }
};

/// The arguments outlive the source.
std::unique_ptr<PayloadSource> create_payload_source(const Scenario& scenario, const StreamPlan& stream);

}  // namespace eagerpipe::bench
