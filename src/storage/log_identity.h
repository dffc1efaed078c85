#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "storage/entry_header.h"

namespace eagerpipe {

enum class LogRecordType : uint8_t;
class SegmentArchive;

/// Epochs and indexes start at 1 in every cluster and role, so only this tells a foreign log from a later copy.
struct LogIdentity {
  uint64_t cluster_id = 0;
  std::string role;
  std::string node_name;
  uint16_t shard_index = 0;

  /// False for the segments of releases before 0.3.0.
  bool is_known() const { return !role.empty(); }
  bool operator==(const LogIdentity&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(cluster_id, role, node_name, shard_index);
  }
};

/// The shard that opens a log.
struct LogOwner {
  LogIdentity identity;
  /// If set, returns false for an entry that `identity.role` cannot have written. It checks a log without an identity.
  std::function<bool(const EntryView&)> is_own_entry;
  /// If set, converts the body of a record of an earlier version (src/migration).
  std::function<Bytes(LogRecordType type, uint8_t version, ByteView body)> upgrade_record;
  /// If set, takes the freed segments. It outlives the log.
  SegmentArchive* archive = nullptr;

  // These two throw Error (kBadConfiguration) if the log belongs to another shard.
  void verify_identity(const LogIdentity& stored) const;
  void verify_entry(const EntryView& entry) const;
  /// Throws that Error. `stored_owner` describes the other shard.
  [[noreturn]] void refuse_log(const std::string& stored_owner) const;
};

}  // namespace eagerpipe
