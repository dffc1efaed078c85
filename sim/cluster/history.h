#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "client/result_assembler.h"
#include "protocol/tap_messages.h"
#include "routing/cluster_map.h"
#include "sim/cluster/schedule.h"
#include "sim/runtime/simulation.h"
#include "storage/entry.h"

namespace eagerpipe::sim {

/// What the clients, the disks and the map store have seen in one run. Each record_ function checks its event against
/// the earlier ones. Streams are named by their index in the schedule.
class History {
 public:
  History(Simulation& simulation, const Schedule& schedule);

  void start_load() { load_start_time_ = simulation_.get_time(); }
  TimePoint get_due_time(size_t stream, uint64_t sequence) const;
  ChunkHeader get_chunk_header(size_t stream, uint64_t sequence) const;
  void fill_chunk(size_t stream, uint64_t sequence, size_t offset, MutableByteView destination) const;

  /// A tap process has opened the stream for the first time. Like a live capture, it has new bytes from there on.
  void record_opened(size_t stream, const StreamPosition& position);
  void record_attempt(size_t stream, uint64_t sequence);
  void record_busy(size_t stream, uint64_t sequence);
  void record_accepted(size_t stream, uint64_t next_sequence);
  void record_refusal(size_t stream, const StreamRefused& refusal);
  void record_result(const ResultHeader& header, ByteView lines);
  /// It outlives the consumer's processes.
  ResultAssembler result_assembler;
  void record_durable_entry(std::string_view role, size_t node_index, const Entry& entry);
  void record_stored_map(const ClusterMap& map);

  /// Keeps the first violation. `property` is a promise or an invariant, such as "P1".
  void report_violation(std::string_view property, const std::string& message);
  const std::string& get_violation() const { return violation_; }
  /// Whether every chunk is acknowledged and delivered.
  bool is_complete(bool includes_suspended) const;
  std::string describe_incomplete_streams() const;
  /// The longest time in which a stream that is not suspended has had a due chunk and got no result, until now.
  Duration get_max_stall() const;
  uint64_t get_result_count() const { return result_count_; }
  /// A hash of all client events and their times.
  uint64_t get_fingerprint() const { return fingerprint_; }

 private:
  using NodeSet = std::set<size_t>;

  struct Stream {
    /// Each determines its chunk's bytes, and is its ChunkHeader::stream_checksum.
    std::vector<uint64_t> content_ids;
    uint64_t attempted_count = 0;
    uint64_t accepted_count = 0;
    uint64_t delivered_count = 0;
    /// The first chunk that was refused and not sent again.
    uint64_t refused_sequence = UINT64_MAX;
    uint32_t pipeline_version = 0;
    std::vector<uint32_t> stage_crcs;
    TimePoint result_time;
  };

  void update_fingerprint(size_t stream, uint64_t value);
  void check_chunk_copies(std::string_view property, size_t stream, uint64_t sequence);
  void check_ingress_entry(size_t node_index, const Entry& entry);
  void check_partition(const ClusterMap& map, std::string_view role, const PartitionInfo& before,
                       const PartitionInfo& after);
  Bytes compute_expected_result(size_t stream, uint64_t sequence);
  Duration get_stall(size_t stream) const;

  Simulation& simulation_;
  const Schedule& schedule_;
  TimePoint load_start_time_;
  std::vector<Stream> streams_;
  /// The nodes that have ever synced a chunk, by content; and a result, by partition and index, and by stream and
  /// sequence.
  std::map<uint64_t, NodeSet> chunk_holders_;
  std::map<std::pair<PartitionId, EntryIndex>, NodeSet> sink_entry_holders_;
  std::map<std::pair<uint64_t, uint64_t>, NodeSet> result_holders_;
  ClusterMap map_;
  Duration max_stall_{};
  uint64_t result_count_ = 0;
  uint64_t fingerprint_ = 0;
  std::string violation_;
};

}  // namespace eagerpipe::sim
