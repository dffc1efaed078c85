// Shares the space of the sink's logs among results (journal/sink-space.md). Every limit is a fraction of the capacity
// of a partition's fullest holder, because a log also has the backups of partitions that other shards lead.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "base/time.h"
#include "replication/replicated_log.h"
#include "routing/cluster_map.h"
#include "storage/log_space.h"

namespace eagerpipe {

/// The log space of entries with `payload_bytes` in all.
inline uint64_t get_log_bytes(uint64_t payload_bytes, uint64_t entry_count = 1) {
  return payload_bytes + entry_count * kEntryChargeBytes;
}

/// One tenant's results in the partitions that a shard leads. Sizes are bytes of log space.
struct TenantAccount {
  /// The consumers that must commit a result of this tenant before it is deleted.
  std::vector<uint64_t> consumer_ids;
  uint64_t unread_bytes = 0;
  /// The bytes that routes have written to entries that have no index yet.
  uint64_t unfinished_bytes = 0;
  /// The entries of the tenant's streams.
  uint64_t stream_entry_bytes = 0;
  /// When `unread_bytes` last decreased or was 0.
  TimePoint read_time;
  /// When `unread_bytes` last decreased.
  std::optional<TimePoint> commit_time;
  bool are_consumers_connected = false;
  /// Its results are released unread, and no reader gets them or learns of that.
  bool is_deleted = false;

  void replace_unread_bytes(uint64_t old_bytes, uint64_t new_bytes, TimePoint now);
  /// Whether the tenant has consumers, and the slowest has recently committed results or has none to commit.
  bool is_being_read(TimePoint now) const;
};

class TenantAccounts {
 public:
  /// The reference stays valid.
  TenantAccount& get_account(const std::string& tenant);
  const std::map<std::string, TenantAccount>& get_accounts() const { return accounts_; }
  /// Returns whether the consumers have changed.
  bool set_consumers(const std::vector<ConsumerInfo>& consumers);
  /// Returns whether another tenant is deleted.
  bool mark_deleted_tenants(const std::vector<TenantInfo>& tenants);
  bool has_consumer(uint64_t consumer_id) const { return consumer_tenants_.contains(consumer_id); }
  void set_connected(uint64_t consumer_id, bool is_connected);

 private:
  void assign_consumers(const std::string& tenant, TenantAccount& account) const;
  void update_connection_state(TenantAccount& account) const;

  std::vector<ConsumerInfo> consumers_;
  /// Two indexes of `consumers_`. The empty name stands for all tenants.
  absl::flat_hash_map<uint64_t, std::string> consumer_tenants_;
  absl::flat_hash_map<std::string, std::vector<uint64_t>> consumer_ids_by_tenant_;
  std::set<uint64_t> connected_consumer_ids_;
  uint64_t deletion_version_ = 0;
  std::map<std::string, TenantAccount> accounts_;
};

/// What keeps a stream from storing more.
enum class SpaceShortage : uint8_t { kNone, kStream, kTenant };

/// The purpose of a request for space. Each gets more than the previous one, so that what has begun can end, and a
/// route that resumes does not stop again at once.
enum class SpaceRequest : uint8_t { kResumeRoute, kBeginPiece, kFinishSmallResult, kFinishLine };

/// `stream_bytes` is the log space that the stream has already.
SpaceShortage find_space_shortage(const LogUsage& usage, const TenantAccount& tenant, uint64_t stream_bytes,
                                  SpaceRequest request, TimePoint now);

/// Whether a stream with `stream_bytes` could not finish a line even if the rest of its tenant's results were released.
/// It is false for a tenant that must wait for a consumer in any case.
bool is_line_too_large(const LogUsage& usage, const TenantAccount& tenant, uint64_t stream_bytes, TimePoint now);

/// For a piece that find_space_shortage permits. In a nearly full log, it may use the reserve.
SpaceClass choose_space_class(const LogUsage& usage);

/// Whether scale_retention shortens a retention.
bool is_space_needed(const LogUsage& usage);
/// Whether it shortens every retention to 0.
bool is_space_short(const LogUsage& usage);
/// Shortens the time for which data that nobody needs is kept, down to 0 well before any stream must wait for space.
/// So the oldest data goes first, on every shard that shares a holder, without coordination.
Duration scale_retention(Duration retention, const LogUsage& usage);

}  // namespace eagerpipe
