// A Bloom filter of the flows in one chunk, so that a query reads only the chunks that may have its packets. The hash
// and the filter are stored data.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "stages/packet_parsing/capture_parser.h"
#include "stages/packet_parsing/flow_key.h"

namespace eagerpipe {

/// Of the addresses, ports and protocol, in either direction. VLANs and tunnels do not count.
uint64_t hash_flow_key(const FlowKey& key);
uint64_t hash_endpoints(const DecodedPacket& packet);

enum class RecordKind : uint8_t {
  kWhole,
  /// Only the first fragment of a datagram shows its flow.
  kFragment,
  /// A first fragment that is too short to show its flow.
  kOpaqueFragment,
};

/// Passes the innermost packets of a record to `visitor`: one, or several for an aggregate, or none.
RecordKind visit_innermost_packets(const CapturedPacket& captured,
                                   absl::FunctionRef<void(const DecodedPacket&)> visitor);

class FlowFilterBuilder {
 public:
  explicit FlowFilterBuilder(size_t chunk_bytes) : chunk_bytes_(chunk_bytes) {}

  void insert(uint64_t hash);
  /// Inserts the flows of the record's innermost packets.
  RecordKind insert_packet(const CapturedPacket& captured);
  /// Returns the smallest filter with few false positives, if that fits into `max_bytes`. It may be empty.
  Bytes finish(size_t max_bytes) &&;

 private:
  static constexpr size_t kMaxListedCount = 24;

  /// Creates a filter of at least `min_bytes` with `listed_hashes_`.
  void create_bits(size_t min_bytes);
  void set_bits(uint64_t hash);

  size_t chunk_bytes_;
  /// Most chunks have so few flows that their filter is created at its final size. Otherwise the flows are in `bits_`,
  /// and these are recent ones by their low bits, whose further packets set no bits.
  absl::InlinedVector<uint64_t, kMaxListedCount> listed_hashes_;
  Bytes bits_;
};

/// An empty `filter` may contain any flow.
bool may_contain_flow(ByteView filter, uint64_t hash);

}  // namespace eagerpipe
