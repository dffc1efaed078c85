#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

namespace eagerpipe {

/// Limits on one tenant in the whole cluster. 0 means no limit.
struct TenantQuota {
  /// Of accepted chunks, in bytes per second.
  uint64_t byte_rate = 0;
  /// Of open streams. The lanes of a stream do not count.
  uint32_t stream_count = 0;
  uint32_t packet_retention_s = 0;

  bool operator==(const TenantQuota&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(byte_rate, stream_count, packet_retention_s);
  }
};

/// A tenant that has a quota or is deleted. Any other tenant exists only in its credentials and its data.
struct TenantInfo {
  std::string name;
  TenantQuota quota;
  /// The map version that deleted the tenant, or 0. Its name is never used again, so whatever a disk has under that
  /// name is to be erased, however old the disk is.
  uint64_t deletion_version = 0;

  bool is_deleted() const { return deletion_version != 0; }
  bool operator==(const TenantInfo&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(name, quota, deletion_version);
  }
};

inline uint64_t find_last_deletion_version(const std::vector<TenantInfo>& tenants) {
  return tenants.empty() ? 0 : std::ranges::max(tenants, {}, &TenantInfo::deletion_version).deletion_version;
}

/// The two phases of erasure. Each value is a map version, and covers the deletions up to it.
struct ErasureProgress {
  /// No primary has an entry of those tenants, so no log gets one again. Each shard then rewrites its disk.
  uint64_t released_version = 0;
  /// Every ingress and sink node that is not removed has done so.
  uint64_t erased_version = 0;

  bool operator==(const ErasureProgress&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(released_version, erased_version);
  }
};

}  // namespace eagerpipe
