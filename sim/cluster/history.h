#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/tap_messages.h"
#include "sim/cluster/durability_audit.h"
#include "sim/cluster/map_audit.h"
#include "sim/cluster/stream_model.h"
#include "sim/runtime/simulation.h"

namespace eagerpipe::sim {

/// What the clients, the disks and the map store have seen in one run. Each record_ function checks its event against
/// the earlier ones. Streams are named by their index in the schedule.
class History : public ViolationLog {
 public:
  History(Simulation& simulation, const Schedule& schedule);

  void start_load() { load_start_time_ = simulation_.get_time(); }
  /// The due times of the chunks with ChunkPlan::follows_faults count from now.
  void end_faults() { fault_end_time_ = simulation_.get_time(); }
  /// TimePoint::max() if it is not yet known.
  TimePoint get_due_time(size_t stream, uint64_t sequence) const;
  ChunkHeader get_chunk_header(size_t stream, uint64_t sequence) const;
  void fill_chunk(size_t stream, uint64_t sequence, size_t offset, MutableByteView destination) const {
    streams_[stream].contents.back().model.fill_chunk(sequence, offset, destination);
  }

  /// A tap process has opened the stream for the first time. Like a live capture, it has new bytes from there on.
  void record_opened(size_t stream, const StreamPosition& position);
  void record_attempt(size_t stream, uint64_t sequence);
  void record_busy(size_t stream, uint64_t sequence);
  void record_accepted(size_t stream, uint64_t next_sequence);
  void record_refusal(size_t stream, const StreamRefused& refusal);
  /// `lines` is a whole result or a piece.
  void record_result(const ResultHeader& header, ByteView lines);
  void record_missing_results(const ResultsMissing& missing);
  void record_durable_entry(std::string_view role, size_t node_index, const Entry& entry) {
    durability_.record_durable_entry(role, node_index, entry);
  }
  void record_created_consumer(const std::string& name) { maps_.record_created_consumer(name); }
  void record_stored_map(const ClusterMap& map) {
    maps_.record_stored_map(map, simulation_.get_time());
    durability_.record_stored_map(map);
  }

  /// The faults of `role` have exceeded the failure budget. From now on, a partition that a map shows as lost or
  /// recovered may lose what it had then, and the taps of its streams may be refused.
  void permit_loss(std::string_view role) { maps_.permit_loss(role); }
  /// An operator has aborted the stream, so its tap may be refused and its results may end early.
  void permit_abort(size_t stream) { streams_[stream].permits_abort = true; }
  /// A sink disk has this committed result intact, so a consumer must get it in spite of a loss.
  void require_result(const StreamInfo& stream, uint64_t sequence);

  /// Whether every chunk is acknowledged and delivered, except what a permitted loss excuses. See also
  /// StreamPlan::is_blocked.
  bool is_complete(bool includes_blocked) const;
  bool is_accepted(size_t stream) const {
    return streams_[stream].contents.back().accepted_count == schedule_.streams[stream].chunks.size();
  }
  uint64_t get_accepted_count(size_t stream) const { return streams_[stream].contents.back().accepted_count; }
  /// Whether ingress may have accepted `bytes` as that chunk, also before a loss or without the tap's knowledge.
  bool is_accepted_chunk(size_t stream, uint64_t sequence, ByteView bytes) const;
  bool is_stream_complete(size_t stream) const;
  std::string describe_incomplete_streams() const;
  /// The longest time in which a stream that is not blocked has had a due chunk and got no result, until now.
  Duration get_max_stall() const;
  uint64_t get_result_count() const { return result_count_; }
  /// A hash of all client events and their times.
  uint64_t get_fingerprint() const { return fingerprint_; }

 private:
  /// One sequence of chunks that ingress has accepted under a stream's name.
  struct Content {
    StreamModel model;
    /// When each chunk was first sent. Its size is the number of chunks that were attempted.
    std::vector<TimePoint> attempt_times;
    uint64_t accepted_count = 0;
    /// The sequence after that of the latest result.
    uint64_t delivered_count = 0;
    std::set<uint64_t> delivered_sequences;
    /// The consumer has the result with which ingress ends a stream that cannot continue.
    bool is_aborted = false;
    bool has_unnamed_gap = false;
  };

  struct Stream {
    /// The last is the tap's. There are several only if ingress has lost accepted chunks.
    std::vector<Content> contents;
    /// The first chunk that was answered busy and not sent again.
    uint64_t busy_sequence = UINT64_MAX;
    /// The tap's latest attempt to open or continue the stream has ended with an error.
    bool is_refused = false;
    bool permits_abort = false;
    /// By require_result, and not yet delivered.
    std::set<uint64_t> required_sequences;
    /// The consumer was told of a recovery after the stream's latest result, so earlier results may come again.
    bool permits_repetition = false;
    /// The consumer was told that these results are lost.
    std::set<uint64_t> lost_sequences;
    /// The header of the latest piece of a result that is incomplete, and the bytes of its pieces.
    std::optional<ResultHeader> piece_header;
    Bytes piece_bytes;
    TimePoint result_time;
  };

  PartitionId get_partition(size_t stream) const;
  void update_fingerprint(size_t stream, uint64_t value);
  void record_whole_result(size_t stream, const ResultHeader& header, ByteView lines);
  /// Whether result `sequence` is the next of `content`, or the consumer was told why it is not.
  bool is_in_order(size_t stream, const Content& content, uint64_t sequence) const;
  struct Mismatch {
    std::string_view property;
    std::string description;
  };
  /// Returns why the result is not one of `content`, or records it as one. It reports no violation, because the result
  /// may be of another content.
  std::optional<Mismatch> match_result(size_t stream, Content& content, const ResultHeader& header, ByteView lines);
  /// The first result that the consumer must still get.
  std::optional<uint64_t> find_missing_result(size_t stream) const;
  bool may_abort(size_t stream) const {
    return streams_[stream].permits_abort || maps_.get_loss_time(get_partition(stream));
  }
  Duration get_stall(size_t stream) const;

  Simulation& simulation_;
  const Schedule& schedule_;
  DurabilityAudit durability_{*this};
  MapAudit maps_{*this};
  TimePoint load_start_time_;
  std::optional<TimePoint> fault_end_time_;
  std::vector<Stream> streams_;
  std::map<std::string_view, size_t> stream_indexes_;
  /// The partitions of whose recovery the consumer was told.
  std::set<PartitionId> announced_partitions_;
  Duration max_stall_{};
  uint64_t result_count_ = 0;
  uint64_t fingerprint_ = 0;
};

}  // namespace eagerpipe::sim
