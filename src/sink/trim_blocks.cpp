#include "sink/trim_blocks.h"

namespace eagerpipe {
namespace {

/// A block of this size takes no further tenant.
constexpr size_t kFullBlockBytes = kMaxEntryMetadataBytes / 2;

}  // namespace

void TrimBlocks::add_tenant(uint64_t block_key, const std::string& tenant) {
  Block& block = blocks_[block_key];
  if (block.tenant_keys.insert(get_tenant_key(tenant, SinkEntryKind::kTrim)).second) {
    block.byte_count += encode(TrimEntry{tenant}).size();
  }
}

uint64_t TrimBlocks::choose_block(const std::string& tenant) const {
  const uint64_t tenant_key = get_tenant_key(tenant, SinkEntryKind::kTrim);
  uint64_t chosen_key = tenant_key;
  for (const auto& [key, block] : blocks_) {
    if (block.tenant_keys.contains(tenant_key)) {
      return key;
    }
    chosen_key = block.byte_count < kFullBlockBytes ? key : chosen_key;
  }
  return chosen_key;
}

Bytes TrimBlocks::encode_block(uint64_t block_key, const TrimEntry& trim,
                               const std::map<uint64_t, TrimEntry>& trims) const {
  Bytes metadata = encode(trim);
  if (const auto block = blocks_.find(block_key); block != blocks_.end()) {
    for (const uint64_t tenant_key : block->second.tenant_keys) {
      if (const TrimEntry& other = trims.at(tenant_key); other.tenant != trim.tenant) {
        ByteWriter{metadata}(other);
      }
    }
  }
  return metadata;
}

}  // namespace eagerpipe
