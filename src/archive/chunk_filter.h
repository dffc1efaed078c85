#pragma once

#include <map>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "archive/host_matcher.h"
#include "protocol/archive_messages.h"

struct bpf_insn;

namespace eagerpipe {

/// Whether `program` is valid, and ends after a bounded number of steps. A node runs no other.
bool is_bounded_program(ByteView program);

/// Leaves the packets out of chunks that a PacketSelection cannot match.
class ChunkFilter {
 public:
  /// Throws Error if a host is malformed, or a program is not bounded.
  explicit ChunkFilter(const PacketSelection& selection);
  ~ChunkFilter();

  FilteredChunk filter_chunk(const ChunkDescriptor& descriptor, ByteView payload) const;

 private:
  bool may_match(const CapturedPacket& packet) const;
  bool may_be_in_flows(const CapturedPacket& packet) const;
  /// Returns nothing unless the chunk's label proves that it is read as in the whole stream.
  std::optional<FilteredChunk> select_packets(const ChunkDescriptor& descriptor, ByteView payload) const;

  HostMatcher hosts_;
  absl::flat_hash_set<uint64_t> flow_hashes_;
  std::map<uint16_t, std::vector<bpf_insn>> programs_;
};

}  // namespace eagerpipe
