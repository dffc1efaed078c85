#pragma once

#include <nlohmann/json_fwd.hpp>

#include "archive/archive_settings.h"
#include "archive/archive_store.h"
#include "runtime/event_loop.h"

namespace eagerpipe {

/// An ingress shard's archive, as its thread sees it. That thread only copies each committed entry's descriptor; all
/// file operations and queries run in the queues of the environment.
class ShardArchive final : public SegmentArchive {
 public:
  ShardArchive(EventLoop& loop, ArchiveEnvironment environment, const ArchiveSettings& settings, size_t shard_count,
               ArchiveStore::EntryParser parse_entry);
  ~ShardArchive() override;

  void attach_log(LogCallbacks callbacks) override;
  void add_segment(uint64_t sequence, uint64_t salt) override { batch_.salts.emplace_back(sequence, salt); }
  void set_segment_file(uint64_t sequence, FileId file) override { batch_.files.emplace_back(sequence, file); }
  void add_entry(const Entry& entry, bool is_committed) override;
  bool prepare_release(uint64_t sequence) override;
  void take_segment(const SegmentIdentity& segment, uint64_t unallocated_bytes,
                    std::function<void(bool)> handler) override;

  /// Runs `job` in the read queue. With `is_synchronized`, it sees every entry that the log has reported by now.
  void submit_query(bool is_synchronized, std::function<void(const ArchiveStore&)> job, std::function<void()> on_done);
  void submit_change(std::function<void(ArchiveStore&)> job, std::function<void()> on_done);
  nlohmann::json get_status() const;

  void set_tenants(const std::vector<TenantInfo>& tenants);
  /// Precedes the erasure of the log, which must not get a file with the bytes of a deleted tenant afterwards.
  void suspend_recycling();
  /// Follows the erasure of the log. One call is outstanding at most.
  void erase_deleted_tenants(std::function<void()> on_done);

 private:
  /// Calls `on_stored` after the entries that are reported by now are indexed.
  void submit_batch(std::function<void()> on_stored = nullptr);
  /// Each step is a job of its own, so the log's jobs wait for one file at most.
  void submit_erasure_step();

  EventLoop& loop_;
  const ArchiveStore::Limits limits_;
  std::unique_ptr<ArchiveFiles> files_;
  ArchiveStore store_;
  LogCallbacks log_;
  ArchiveStore::Batch batch_;
  /// The oldest segment that an entry of `batch_` has bytes in, and the same for each batch that is being stored.
  uint64_t min_sequence_ = UINT64_MAX;
  std::deque<uint64_t> submitted_min_sequences_;
  /// The consecutive batches whose index records could not be written.
  size_t failed_batch_count_ = 0;
  bool is_release_waiting_ = false;
  /// The freed segments of the recovered log, which wait for its entries.
  std::vector<std::function<void()>> early_releases_;
  Timer batch_timer_;
  std::vector<TenantInfo> tenants_;
  bool is_erasure_step_running_ = false;
  /// Of erase_deleted_tenants, and whether the store has that request.
  std::function<void()> deletion_handler_;
  bool is_deletion_submitted_ = false;
  Timer erasure_timer_{loop_, [this] { submit_erasure_step(); }};
  /// These are destroyed first, because their jobs use the store.
  std::unique_ptr<JobQueue> write_queue_;
  std::unique_ptr<JobQueue> read_queue_;
};

}  // namespace eagerpipe
