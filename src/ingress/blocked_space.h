#pragma once

#include <map>
#include <string>
#include <string_view>

#include "ingress/ingress_stream.h"

namespace eagerpipe {

inline constexpr std::string_view kSinkFullReason = "the sink's log is full";

/// Log space that the pipeline does not free by itself, because it waits for a consumer, a tap or an operator.
struct BlockedBytes {
  uint64_t byte_count = 0;
  /// The part of `byte_count` that is in TenantUsage::backlog_bytes too.
  uint64_t backlog_bytes = 0;
  std::string_view reason;
  /// The part of `byte_count` that belongs to streams which only keep quarantined chunks, and otherwise flow.
  uint64_t quarantined_bytes = 0;
};

BlockedBytes compute_blocked_bytes(const IngressStream& stream);

/// The sums of BlockedBytes over the streams of one shard.
class BlockedSpace {
 public:
  using Tenants = std::map<std::string, BlockedBytes>;

  void measure_streams(const IngressStreams& streams);
  /// Closes the sessions whose unfinished chunks make no progress, which frees their space. The taps send them again.
  void abandon_stalled_chunks(const IngressStreams& streams);

  const BlockedBytes& get_total() const { return total_; }
  /// Each has the reason of its stream that blocks most.
  const Tenants& get_tenants() const { return tenants_; }
  BlockedBytes get_tenant(const std::string& tenant) const {
    const auto entry = tenants_.find(tenant);
    return entry == tenants_.end() ? BlockedBytes{} : entry->second;
  }

 private:
  struct Transfer {
    TimePoint start_time;
    size_t missing_bytes = 0;
    TimePoint progress_time;
  };

  BlockedBytes total_;
  Tenants tenants_;
  /// The unfinished chunks, by stream identifier.
  std::map<uint64_t, Transfer> transfers_;
};

}  // namespace eagerpipe
