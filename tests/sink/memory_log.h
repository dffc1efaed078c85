#pragma once

#include <algorithm>
#include <map>

#include "replication/replicated_log.h"
#include "runtime/event_loop.h"
#include "storage/log_space.h"

namespace eagerpipe {

/// A log of one partition whose entries commit in the next iteration. A test may edit `entries` while the partition is
/// not acquired.
class MemoryLog final : public ReplicatedLog {
 public:
  struct StoredEntry {
    uint64_t key = 0;
    Bytes metadata;
    Bytes payload;
    std::vector<Release> releases;
  };

  MemoryLog(EventLoop& loop, BufferPool& pool) : loop_(loop), pool_(pool), commit_task_(loop, [this] { commit(); }) {}

  void acquire_partition() {
    committed_index_ = last_index;
    // In the smallest steps, so that every test covers their boundaries.
    while (!handler_->load_partition(0, 1)) {
    }
    handler_->on_partition_acquired(0);
  }

  void lose_partition() {
    commit();
    handler_->on_partition_lost(0);
  }

  void set_handler(LogHandler& handler) override { handler_ = &handler; }
  PrimaryHint get_primary_hint(PartitionId partition) const override { return {partition, 1, primary}; }
  uint32_t get_epoch(PartitionId /*partition*/) const override { return 1; }
  EntryIndex get_next_index(PartitionId /*partition*/) const override { return last_index + 1; }
  Branch get_branch(PartitionId /*partition*/) const override { return {}; }

  bool visit_next_entries(PartitionId /*partition*/, EntryIndex& index, size_t max_count,
                          const EntryVisitor& visitor) const override {
    auto entry = entries.upper_bound(index);
    for (; entry != entries.end() && max_count-- > 0; ++entry) {
      index = entry->first;
      visitor({index, entry->second.key, entry->second.payload.size(), entry->second.metadata});
    }
    return entry == entries.end();
  }

  TimePoint request_leadership_proof(PartitionId /*partition*/) override {
    commit_task_.schedule();
    return loop_.get_time();
  }

  bool is_writable(PartitionId /*partition*/) override { return true; }
  bool is_follower_stalled(PartitionId /*partition*/, Duration /*min_duration*/) override { return is_isolated; }

  std::unique_ptr<EntryWriter> begin_entry(PartitionId /*partition*/, size_t /*payload_bytes*/,
                                           SpaceClass space) override {
    return fits(0, space) ? std::make_unique<Writer>(*this, space) : nullptr;
  }

  EntryIndex append_entry(PartitionId partition, const Slice& payload, const EntryHeader& header,
                          SpaceClass space) override {
    const std::unique_ptr<EntryWriter> writer = begin_entry(partition, payload.size(), space);
    if (writer == nullptr) {
      return 0;
    }
    if (!payload.empty()) {
      writer->append(payload);
    }
    return writer->finish(header);
  }
  std::unique_ptr<PendingRead> read(PartitionId /*partition*/, EntryIndex index, uint64_t offset, size_t max_size,
                                    ReadHandler handler) override {
    return std::make_unique<Read>(loop_, [=, this] {
      const auto entry = entries.find(index);
      const ByteView bytes = entry == entries.end() ? ByteView() : ByteView(entry->second.payload).subspan(offset);
      const size_t size = std::min({bytes.size(), max_size, BufferPool::kMaxBufferBytes});
      handler(pool_.copy(Reserve::kLogRead, bytes.first(size)));
    });
  }

  LogUsage get_usage(PartitionId /*partition*/) const override { return {used_bytes_ + backup_bytes, capacity_bytes}; }
  bool has_space(PartitionId /*partition*/, uint64_t byte_count) const override {
    return used_bytes_ + byte_count <= capacity_bytes;
  }
  uint64_t get_capacity_bytes() const override { return capacity_bytes; }
  uint64_t get_used_bytes() const override { return used_bytes_; }
  uint64_t get_wrap_bytes() const override { return capacity_bytes; }
  uint64_t get_written_bytes() const override { return 0; }

  /// The follower answers no request for a proof of leadership.
  bool is_isolated = false;
  bool is_commit_paused = false;
  uint64_t capacity_bytes = 1'000'000;
  /// What the backup's log holds for other primaries.
  uint64_t backup_bytes = 0;
  std::map<EntryIndex, StoredEntry> entries;
  EntryIndex last_index = 0;
  ShardId primary;
  /// The most entries that one commit has released.
  size_t max_released_count = 0;

 private:
  class Writer final : public EntryWriter {
   public:
    Writer(MemoryLog& log, SpaceClass space) : log_(log), space_(space) {}
    ~Writer() override { log_.used_bytes_ -= payload_.size(); }

    bool reserve_space(size_t size) override { return log_.fits(size, space_); }

    void append(const Slice& fragment) override {
      append_bytes(payload_, fragment.get_bytes());
      log_.used_bytes_ += fragment.size();
    }

    EntryIndex finish(const EntryHeader& header) override {
      log_.entries[++log_.last_index] = {header.key,
                                         {header.metadata.begin(), header.metadata.end()},
                                         std::exchange(payload_, {}),
                                         {header.releases.begin(), header.releases.end()}};
      log_.used_bytes_ += kEntryChargeBytes;
      log_.commit_task_.schedule();
      return log_.last_index;
    }

   private:
    MemoryLog& log_;
    SpaceClass space_;
    Bytes payload_;
  };

  struct Read final : PendingRead {
    Read(EventLoop& loop, std::function<void()> function) : task(loop, std::move(function)) { task.schedule(); }

    Task task;
  };

  bool fits(uint64_t byte_count, SpaceClass space) const {
    const SpaceLimit limit = space == SpaceClass::kData ? SpaceLimit::kData : SpaceLimit::kRelease;
    return (used_bytes_ + backup_bytes + byte_count) * static_cast<int>(SpaceLimit::kData) <=
           capacity_bytes * static_cast<int>(limit);
  }

  void commit() {
    if (!is_isolated) {
      handler_->on_leadership_proved(0, loop_.get_time());
    }
    while (committed_index_ < last_index && !is_commit_paused) {
      const StoredEntry entry = entries.at(++committed_index_);
      for (const Release& release : entry.releases) {
        const size_t count = std::erase_if(entries, [&](const auto& candidate) {
          const bool is_released = candidate.second.key == release.key && candidate.first < release.end_index;
          used_bytes_ -= is_released ? std::min(used_bytes_, kEntryChargeBytes + candidate.second.payload.size()) : 0;
          return is_released;
        });
        max_released_count = std::max(max_released_count, count);
      }
      handler_->on_committed(0, {committed_index_, entry.key, entry.payload.size(), entry.metadata});
    }
  }

  EventLoop& loop_;
  BufferPool& pool_;
  LogHandler* handler_ = nullptr;
  EntryIndex committed_index_ = 0;
  uint64_t used_bytes_ = 0;
  Task commit_task_;
};

}  // namespace eagerpipe
