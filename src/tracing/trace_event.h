#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "base/hash.h"
#include "base/time.h"

namespace eagerpipe {

/// Where a chunk waits. From kLink on, the wait is that of its last byte, which decides its latency.
enum class WaitQueue : uint8_t {
  /// From the due time until ingress has the header. Only a load generator knows the due time.
  kTap,
  /// Until ingress takes the header, including busy replies.
  kAdmission,
  /// In the sender's link, the network and the receiver's socket.
  kLink,
  /// Until the ingress log takes more bytes. Forwarding and the commit both start here.
  kLogBuffer,
  /// In the ingress log, for a route, for credit or for a replay.
  kRoute,
  /// For stage turns and output credit, including the computation.
  kRunQueue,
  /// Until the sink's log takes more bytes.
  kSink,
  kAcceptMark,
  /// A commit waits for both of these at once, and counts for the one that finishes last.
  kLogWrite,
  kBackup,
  /// Until the sink sends the result to a consumer.
  kConsumer,
  /// From then until the consumer has it. Only a load generator knows that time.
  kDelivery,
};

inline constexpr auto kWaitQueueNames =
    std::to_array<std::string_view>({"tap", "admission", "link", "log_buffer", "route", "run_queue", "sink",
                                     "accept_mark", "log_write", "backup", "consumer", "delivery"});

inline std::string_view get_name(WaitQueue queue) {
  return kWaitQueueNames.at(static_cast<size_t>(queue));
}

/// Identifies a chunk on every node. Keys are uniformly distributed, because stream identifiers are random.
constexpr uint64_t make_trace_key(uint64_t stream_id, uint64_t sequence) {
  return mix_bits(stream_id + sequence);
}

/// A sampled chunk has left a queue.
struct TraceEvent {
  uint64_t key = 0;
  int64_t time_ns = 0;
  /// The inverse of the probability with which the shard sampled the chunk.
  float weight = 1;
  WaitQueue queue = WaitQueue::kTap;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(key, time_ns, weight, queue);
  }
};

/// The shard request that ChunkTracer::list_events answers.
inline constexpr std::string_view kTraceEventsRequest = "trace_events";

/// A reader's position in the events of one node process.
class TraceCursor {
 public:
  nlohmann::json make_request_arguments() const;
  /// Appends the events of `answers`, which has one element per shard, with `clock_offset` added to their times.
  void read_answers(const nlohmann::json& answers, Duration clock_offset, std::vector<TraceEvent>& events);

 private:
  uint64_t incarnation_ = 0;
  std::vector<uint64_t> next_indexes_;
};

}  // namespace eagerpipe
