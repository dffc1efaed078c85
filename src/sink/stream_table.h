#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "sink/result_gaps.h"
#include "sink/sink_stream.h"

namespace eagerpipe {

/// The streams that a sink partition remembers, and the fence that lets it forget the finished ones.
class StreamTable {
 public:
  /// By identifier.
  using Streams = absl::btree_map<uint64_t, std::unique_ptr<SinkStream>>;

  StreamTable(const PartitionLog& log, TenantAccounts& accounts, ResultGaps& gaps)
      : log_(log), accounts_(accounts), gaps_(gaps) {}

  void load_stream_entry(const EntryView& entry);
  void load_fence_entry(const EntryView& entry);
  /// Follows the loading of the results too.
  void complete_loading();
  /// Takes the streams out of their tenants' accounts. Only the destructor may follow.
  void close();

  size_t get_count() const { return streams_.size(); }
  const Streams& get_streams() const { return streams_; }
  bool has_streams_of(const std::string& tenant) const { return stream_entry_bytes_.at(tenant) > 0; }
  SinkStream* find_stream(uint64_t stream_id);
  SinkStream& get_stream(uint64_t stream_id, const StreamInfo& info);
  /// Like get_stream. A new stream has ended if it is a released one that a recovery of ingress has brought back.
  SinkStream& get_route_stream(const RouteOpen& open);
  /// Routes up to this epoch are refused, whatever their stream.
  StreamEpoch get_fence() const { return fence_.epoch; }
  void set_route(SinkStream& stream, SinkRoute* route);
  /// When a stream first got or lost a route on this primary.
  std::optional<TimePoint> get_first_route_time() const { return first_route_time_; }
  /// Follows a release of the stream's last retained result.
  void update_idle_list(SinkStream& stream);

  // What the log cannot take now is left for a later call.

  /// Returns 0 if the log cannot take the entry now.
  EntryIndex append_stream_entry(SinkStream& stream);
  bool has_idle_stream(Duration min_idle_time);
  /// Returns up to `max_count` streams that have been idle for `min_idle_time`, and restarts their idle time.
  std::vector<uint64_t> take_idle_streams(Duration min_idle_time, size_t max_count);
  void release_streams(const FinishedStreams& finished);
  /// Appends the entries of open streams without a retained result again, if a fence has followed them. Only that order
  /// tells the next primary that they are unreleased. Returns how many it has examined, at most `max_count`.
  size_t renew_stream_entries(size_t max_count);

  /// Every few seconds, returns the next `max_count` streams that have neither a route nor their last result.
  std::vector<uint64_t> take_unrouted_streams(size_t max_count);
  /// Whether take_unrouted_streams has yet to return all of them. The partition's disks may have been a snapshot from
  /// another time than those of ingress, which then never ends some streams.
  bool needs_unrouted_scan() const { return needs_unrouted_scan_; }
  void restart_unrouted_scan();

 private:
  StreamEpoch find_known_creation_epoch(const FinishedStreams& finished) const;
  void erase_stream(const SinkStream& stream);

  const PartitionLog& log_;
  TenantAccounts& accounts_;
  ResultGaps& gaps_;
  FenceEntry fence_;
  EntryIndex fence_index_ = 0;
  /// Between them they have every stream of renew_stream_entries: those that it has examined since the newest fence,
  /// and the others.
  absl::btree_set<uint64_t> renewed_stream_ids_;
  absl::btree_set<uint64_t> unrenewed_stream_ids_;
  /// When take_unrouted_streams continues, and from which identifier.
  TimePoint unrouted_scan_time_;
  uint64_t unrouted_scan_id_ = 0;
  bool needs_unrouted_scan_ = false;
  std::optional<TimePoint> first_route_time_;
  /// In the order of their idle times.
  WaitList<SinkStream> idle_streams_;
  Streams streams_;
  /// This partition's part of each TenantAccount::stream_entry_bytes, by tenant.
  std::map<std::string, uint64_t> stream_entry_bytes_;
};

}  // namespace eagerpipe
