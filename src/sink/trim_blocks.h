#pragma once

#include <map>
#include <set>

#include "sink/sink_entries.h"

namespace eagerpipe {

/// Assigns the trims of a partition's tenants to log entries. A trim stays for good, so many share one entry.
class TrimBlocks {
 public:
  /// Records that the entry with `block_key` has the trim of `tenant`.
  void add_tenant(uint64_t block_key, const std::string& tenant);
  /// The key of the entry that has the trim of `tenant`, or else has room for it.
  uint64_t choose_block(const std::string& tenant) const;
  /// That entry's metadata with `trim`. `trims` has the other tenants' trims, by tenant key.
  Bytes encode_block(uint64_t block_key, const TrimEntry& trim, const std::map<uint64_t, TrimEntry>& trims) const;

 private:
  struct Block {
    std::set<uint64_t> tenant_keys;
    size_t byte_count = 0;
  };

  /// By the key of the entry, which is that of its first tenant.
  std::map<uint64_t, Block> blocks_;
};

}  // namespace eagerpipe
