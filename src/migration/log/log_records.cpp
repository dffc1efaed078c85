#include "migration/log/log_records.h"

#include <fmt/format.h>

namespace eagerpipe::migration {
namespace {

/// From segment version 3 on, a StoredGap follows if the copy has holes or branches, and then each Branch.
struct PartitionRecordVersion0 {
  EntryIndex last_index = 0;
  EntryIndex committed_index = 0;
  uint32_t epoch = 0;
  PartitionId partition = 0;
  uint16_t has_holes = 0;
};

struct RetentionRecordVersion0 {
  uint64_t sequence = 0;
  uint64_t size = 0;
};

Bytes upgrade_partition_record(ByteView body) {
  const auto old = read_object<PartitionRecordVersion0>(body);
  PartitionRecord record{old.last_index, old.committed_index, old.epoch, old.partition, old.has_holes};
  ByteView branches;
  if (body.size() >= sizeof old + sizeof(StoredGap)) {
    record.gap = read_object<StoredGap>(body.subspan(sizeof old));
    branches = body.subspan(sizeof old + sizeof(StoredGap));
  } else if (old.has_holes != 0) {
    record.gap = StoredGap::encode_gap(IndexGap::make_unbounded());
  }
  Bytes upgraded;
  append_bytes(upgraded, view_object(record));
  append_bytes(upgraded, branches);
  return upgraded;
}

Bytes upgrade_retention_record(ByteView body) {
  const auto old = read_object<RetentionRecordVersion0>(body);
  Bytes upgraded;
  append_bytes(upgraded, view_object(RetentionRecord{old.sequence, old.size}));
  return upgraded;
}

}  // namespace

Bytes upgrade_log_record(LogRecordType type, uint8_t version, ByteView body) {
  if (type == LogRecordType::kPartition && version == 0) {
    return upgrade_partition_record(body);
  }
  if (type == LogRecordType::kRetention && version == 0) {
    return upgrade_retention_record(body);
  }
  throw FormatError(fmt::format("no release wrote version {} of log record type {}", version, static_cast<int>(type)));
}

}  // namespace eagerpipe::migration
