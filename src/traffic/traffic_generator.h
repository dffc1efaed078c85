// Seeded capture traffic for demos, tests and benchmarks.
#pragma once

#include <array>
#include <cstdint>

#include "eagerpipe/bytes.h"
#include "traffic/flow.h"

namespace eagerpipe {

enum class TrafficShape : uint8_t {
  /// Per Gb/s about 1,000 new flows/s with heavy-tailed sizes, and 150,000 packets/s.
  kMixed,
  /// 60-byte frames in long flows.
  kMinimumPackets,
  /// Every packet starts a flow.
  kOnePacketFlows,
  /// The shortest flows of the mix. `reassembly` forwards about 40% of their bytes, as it does of an office capture.
  kShortFlows,
};

/// What a generator has produced. A flow is counted with its first packet.
struct TrafficCounters {
  uint64_t byte_count = 0;
  uint64_t packet_count = 0;
  uint64_t flow_count = 0;
  uint64_t dns_flow_count = 0;
  uint64_t tls_flow_count = 0;
  uint64_t http_flow_count = 0;
  uint64_t quic_flow_count = 0;
  uint64_t ipv6_flow_count = 0;
  /// Segments with payload, and those of them that are reordered or retransmitted.
  uint64_t tcp_segment_count = 0;
  uint64_t disordered_segment_count = 0;

  TrafficCounters& operator+=(const TrafficCounters& other);
};

/// Produces one stream: a pcap file in chunks of whole records. The bytes depend only on the constructor's arguments
/// and the arguments of start_chunk, not on how calls of generate divide them.
///
/// The object is about 250 bytes and trivially copyable, whatever the number of concurrent flows: a copy that is taken
/// before start_chunk produces the same chunk again.
class TrafficGenerator {
 public:
  static constexpr uint32_t kMinChunkBytes = 128;

  /// Packet time advances so that the stream's bytes, record headers included, have the rate `bits_per_s`.
  TrafficGenerator(uint64_t seed, double bits_per_s, TrafficShape shape = TrafficShape::kMixed);

  /// Starts a chunk of exactly `byte_count` >= kMinChunkBytes, after the previous one is complete.
  ///
  /// For a warm-up, packet time runs `time_factor` times faster. Short flows keep their rate per packet time, up to a
  /// factor of about 20, so a flow table reaches its steady state that much sooner.
  void start_chunk(uint32_t byte_count, double time_factor = 1);
  /// Fills `destination` with the next bytes of the chunk, which must have that many left.
  void generate(MutableByteView destination);

  const TrafficCounters& get_counters() const { return counters_; }

 private:
  static constexpr size_t kFlowClassCount = 7;

  uint64_t generate_random();
  size_t select_flow_class();
  void select_step();
  /// Writes the next record, or the file header, and returns its length. It is repeatable until finish_record.
  size_t write_record(uint8_t* destination, const traffic::Step& step);
  size_t write_packet(uint8_t* destination, const traffic::Flow& flow, const traffic::Packet& packet) const;
  void finish_record(const traffic::Step& step, size_t record_bytes);
  void count_flow(const traffic::Flow& flow);

  uint64_t seed_;
  uint64_t random_state_;
  double gbit_s_;
  double us_per_byte_ = 0;
  double elapsed_us_ = 0;
  double next_short_step_us_ = 0;
  std::array<uint64_t, kFlowClassCount> step_counts_{};
  TrafficCounters counters_;

  traffic::Flow flow_;
  uint32_t step_index_ = 0;
  uint32_t client_count_;
  /// Bytes of the chunk from the start of the next record, and those of that record that are already generated.
  uint32_t remaining_bytes_ = 0;
  uint16_t record_offset_ = 0;
  uint8_t packet_index_ = 0;
  /// The record that write_record last wrote fills the chunk and is not the step's next packet.
  bool is_filler_ = false;
  bool has_sent_filler_ = false;
  TrafficShape shape_;
};

}  // namespace eagerpipe
