// What remains of finished streams, so that a rerun of their taps sends nothing twice. This is stored data.
#pragma once

#include <string>
#include <vector>

#include "ingress/durable_clock.h"
#include "protocol/tap_messages.h"

namespace eagerpipe {

/// Stands for a tenant and a stream name.
struct NameKey {
  uint32_t tenant_hash = 0;
  uint64_t name_hash = 0;

  auto operator<=>(const NameKey&) const = default;
};

NameKey make_name_key(const std::string& tenant, const std::string& name);

struct Tombstone {
  uint64_t stream_id = 0;
  StreamInfo info;
  uint64_t tap_id = 0;
  uint32_t session = 0;
  /// By the partition's clock; see TombstoneTable::get_time_s.
  int64_t finish_time_s = 0;
  StreamPosition final_position;
  bool is_aborted = false;
  NameKey key;
  InputMapping input_mapping;
  uint64_t dropped_packet_count = 0;

  /// A compact tombstone has only `key` in place of the names, and no `session`, mapping or drop count.
  bool is_compact() const { return info.name.empty(); }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(stream_id, info, tap_id, session, finish_time_s, final_position, is_aborted);
  }
};

/// The metadata of one log entry.
struct TombstoneBlock {
  std::vector<Tombstone> tombstones;
  /// A block of version 0.2.0 has none, and its times are those of the wall clock.
  DurableClock::Reading clock_reading;
};

Bytes encode_tombstone_block(const TombstoneBlock& block);
TombstoneBlock decode_tombstone_block(ByteView bytes);

}  // namespace eagerpipe
