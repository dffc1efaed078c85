#pragma once

#include <deque>
#include <map>
#include <string>

#include "base/containers.h"
#include "protocol/route_messages.h"
#include "replication/replicated_log.h"
#include "routing/role.h"
#include "sink/sink_role.h"

namespace eagerpipe {

class SinkRoute;

struct SinkStream {
  uint64_t id = 0;
  StreamInfo info;
  /// Routes of older epochs are refused.
  StreamEpoch epoch;
  /// Results that are in the log, committed or not.
  uint64_t appended_count = 0;
  uint64_t committed_count = 0;
  bool is_ended = false;
  /// The count in the newest stream entry. A later result may be released only after a newer entry.
  uint64_t logged_count = 0;
  uint64_t retained_count = 0;
  /// The time of the last result, or of this primary's start.
  TimePoint last_result_time;
  SinkRoute* route = nullptr;
};

struct ResultRecord {
  EntryIndex index;
  SinkStream* stream;
  uint64_t sequence;
  uint64_t byte_count;
  /// The sum of byte_count over this tenant's earlier results.
  uint64_t tenant_offset;
  uint32_t wall_time_s;
  bool is_last;
};

/// The state of a sink partition on its primary, and its log entries. There are four kinds: a stream's identity, fence
/// and result count; a result; a consumer's cursor; and a trim, which releases a prefix of one tenant's results.
class ResultPartition : public WaitListHook<> {
 public:
  /// What a committed entry has changed.
  struct Commit {
    SinkStream* stream = nullptr;
    bool is_result = false;
    uint64_t consumer_id = 0;
  };

  /// Loads the live entries.
  ResultPartition(const ShardContext& context, ReplicatedLog& log, PartitionId id);

  PartitionId get_id() const { return id_; }
  SinkStream& get_stream(uint64_t stream_id, const StreamInfo& info);
  const std::map<uint64_t, SinkStream>& get_streams() const { return streams_; }
  Commit apply(const EntryView& entry);
  EntryIndex get_committed_index() const { return committed_index_; }

  // These return 0 or false if the log cannot take the entry now.
  EntryIndex append_stream_entry(SinkStream& stream);
  bool append_cursor(uint64_t consumer_id, EntryIndex index);

  void append_result(SinkStream& stream, EntryWriter& writer, bool is_last);

  /// The first committed result after `index`, of `tenant` or, if that is empty, of any. Valid until the next commit.
  const ResultRecord* find_next_result(const std::string& tenant, EntryIndex index) const;
  EntryIndex get_cursor(uint64_t consumer_id) const;
  uint64_t count_unread_bytes(const ConsumerInfo& consumer) const;

  /// Releases what all consumers have committed and has reached its retention time, and expired streams and cursors.
  void release_entries(const SinkSettings& settings);

 private:
  using Results = std::deque<ResultRecord>;

  EntryIndex append_entry(uint64_t key, ByteView metadata, std::initializer_list<Release> releases);
  void trim_results(const std::string& tenant, Results& results, Duration retention);
  static Results::const_iterator find_after(const Results& results, EntryIndex index);

  const ShardContext& context_;
  ReplicatedLog& log_;
  PartitionId id_;
  EntryIndex committed_index_ = 0;
  std::map<uint64_t, SinkStream> streams_;
  /// By tenant.
  std::map<std::string, Results> results_;
  std::map<uint64_t, EntryIndex> cursors_;
};

}  // namespace eagerpipe
