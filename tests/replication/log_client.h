#pragma once

#include <list>
#include <map>
#include <set>

#include "replication/replicated_log.h"
#include "runtime/event_loop.h"

namespace eagerpipe {

/// What the clients of all nodes have seen, against which each of them checks its log.
struct LogModel {
  struct Attempt {
    PartitionId partition = 0;
    EntryIndex index = 0;
    uint64_t key = 0;
    size_t payload_bytes = 0;
    /// Releases the entries of `key` below it.
    EntryIndex release_end_index = 0;
  };

  struct Partition {
    /// The seed of each entry that is known to be committed, and the entries that must be live.
    std::map<EntryIndex, uint64_t> committed_seeds;
    std::set<EntryIndex> live_indexes;
    EntryIndex committed_index = 0;
  };

  /// By seed, which is the entry's metadata and generates its payload.
  std::map<uint64_t, Attempt> finished_attempts;
  std::map<PartitionId, Partition> partitions;
  uint64_t next_seed = 1;
  uint64_t committed_count = 0;
  uint64_t committed_bytes = 0;
  uint64_t busy_count = 0;
  uint64_t failed_read_count = 0;
};

struct EntryPlan {
  enum class Releases : uint8_t { kNothing, kEarlierEntries, kEarlierEntriesAndItself };

  uint64_t key = 0;
  size_t payload_bytes = 0;
  Releases releases = Releases::kNothing;
  /// The writer stops here until resume_writers.
  size_t pause_offset = SIZE_MAX;

  SpaceClass get_space_class() const {
    return releases == Releases::kNothing ? SpaceClass::kData : SpaceClass::kRelease;
  }
};

/// A role that writes planned entries, checks every commit and every acquired partition against the model, and reads
/// back all entries of a partition that it acquires.
class LogClient final : private LogHandler {
 public:
  LogClient(EventLoop& loop, BufferPool& pool, ReplicatedLog& log, LogModel& model);

  const std::set<PartitionId>& get_partitions() const { return partitions_; }
  TimePoint get_proof_time() const { return proof_time_; }
  size_t get_writer_count() const { return writers_.size(); }
  bool is_idle() const { return writers_.empty() && reads_.empty(); }

  /// Returns false if the log is too full.
  bool write_entry(PartitionId partition, const EntryPlan& plan);
  void resume_writers();
  void abandon_oldest_writer();
  void read_entries(PartitionId partition);

  bool is_bulk_transfer = false;

 private:
  struct Writer {
    PartitionId partition = 0;
    EntryPlan plan;
    uint64_t seed = 0;
    size_t offset = 0;
    /// Null for an entry that is appended whole.
    std::unique_ptr<EntryWriter> writer;
  };

  struct Read {
    PartitionId partition = 0;
    EntryIndex index = 0;
    uint64_t seed = 0;
    size_t offset = 0;
    std::unique_ptr<PendingRead> read;
  };

  void on_partition_acquired(PartitionId partition) override;
  void on_partition_lost(PartitionId partition) override;
  void on_committed(PartitionId partition, const EntryView& entry) override;
  bool has_bulk_transfer(PartitionId /*partition*/) const override { return is_bulk_transfer; }
  void on_log_writable() override;
  void on_leadership_proved(PartitionId /*partition*/, TimePoint request_time) override { proof_time_ = request_time; }

  /// Returns whether the entry is finished.
  bool continue_writer(Writer& writer);
  /// Returns false if the log is too full.
  bool finish_entry(const Writer& writer);
  void continue_read(std::list<Read>::iterator read);
  const LogModel::Attempt& record_commit(PartitionId partition, const EntryView& entry);
  bool is_released_by_tail(PartitionId partition, EntryIndex index) const;

  EventLoop& loop_;
  BufferPool& pool_;
  ReplicatedLog& log_;
  LogModel& model_;
  std::set<PartitionId> partitions_;
  std::list<Writer> writers_;
  std::list<Read> reads_;
  TimePoint proof_time_;
};

}  // namespace eagerpipe
