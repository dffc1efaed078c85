#include "archive/shard_archive.h"

#include <algorithm>

#include <nlohmann/json.hpp>

namespace eagerpipe {
namespace {

/// Each batch is one synced write. These two also make it rare that the log waits for one.
constexpr size_t kMaxBatchEntryCount = 2048;
constexpr Duration kBatchInterval = 1s;
/// A failure of the index that outlasts this many batches costs packets, because the log must not grow for it.
constexpr size_t kMaxRetryCount = 8;
/// Between searches for chunks beyond a tenant's retention, and before the repetition of a failed step.
constexpr Duration kErasureInterval = 5s;

}  // namespace

ShardArchive::ShardArchive(EventLoop& loop, ArchiveEnvironment environment, const ArchiveSettings& settings,
                           size_t shard_count, ArchiveStore::EntryParser parse_entry)
    : loop_(loop),
      limits_{settings.limit_bytes / shard_count, std::chrono::ceil<std::chrono::seconds>(settings.retention).count(),
              shard_count},
      files_(std::move(environment.files)),
      store_(*files_, limits_, std::move(parse_entry)),
      batch_timer_(loop, [this] { submit_batch(); }),
      write_queue_(std::move(environment.write_queue)),
      read_queue_(std::move(environment.read_queue)) {}

ShardArchive::~ShardArchive() = default;

void ShardArchive::attach_log(LogCallbacks callbacks) {
  log_ = std::move(callbacks);
  if (!log_.retry_release) {
    batch_timer_.cancel();
    return;
  }
  submit_batch();
  for (const auto& release : std::exchange(early_releases_, {})) {
    release();
  }
}

void ShardArchive::add_entry(const Entry& entry, bool is_committed) {
  min_sequence_ = std::min(min_sequence_, get_sequence(entry.record_position));
  for (const Extent& extent : entry.extents) {
    min_sequence_ = std::min(min_sequence_, get_sequence(extent.position));
  }
  batch_.entries.emplace_back(entry, is_committed);
  if (batch_.entries.size() == kMaxBatchEntryCount && log_.retry_release) {
    // The log is in the middle of a change, during which find_reported_position is not valid.
    batch_timer_.start_after(0s);
  }
}

bool ShardArchive::prepare_release(uint64_t sequence) {
  if (min_sequence_ <= sequence) {
    submit_batch();
  }
  is_release_waiting_ =
      std::ranges::any_of(submitted_min_sequences_, [sequence](uint64_t submitted) { return submitted <= sequence; });
  return !is_release_waiting_;
}

void ShardArchive::take_segment(const SegmentIdentity& segment, uint64_t unallocated_bytes,
                                std::function<void(bool)> handler) {
  if (!log_.retry_release) {
    early_releases_.emplace_back([=, this] { take_segment(segment, unallocated_bytes, handler); });
    return;
  }
  // The store must know the segment before it loses it.
  if (std::ranges::any_of(batch_.salts, [&](const auto& salt) { return salt.first <= segment.sequence; }) ||
      std::ranges::any_of(batch_.files, [&](const auto& file) { return file.first <= segment.sequence; })) {
    submit_batch();
  }
  const auto has_free_file = std::make_shared<bool>();
  write_queue_->submit_job(
      [=, this, time_s = loop_.get_wall_time_s()] {
        *has_free_file = store_.take_segment(segment, unallocated_bytes, time_s);
      },
      [this, has_free_file, handler = std::move(handler)] {
        if (log_.retry_release) {
          handler(*has_free_file);
        }
      });
}

void ShardArchive::submit_batch(std::function<void()> on_stored) {
  batch_.reported_position = log_.find_reported_position();
  submitted_min_sequences_.push_back(std::exchange(min_sequence_, UINT64_MAX));
  batch_timer_.start_after(kBatchInterval);
  write_queue_->submit_job([this, batch = std::make_shared<ArchiveStore::Batch>(std::exchange(batch_, {})),
                            time_s = loop_.get_wall_time_s()] { store_.add_batch(std::move(*batch), time_s); },
                           [this, on_stored = std::move(on_stored)] {
                             const uint64_t min_sequence = submitted_min_sequences_.front();
                             submitted_min_sequences_.pop_front();
                             failed_batch_count_ =
                                 store_.get_status().has_unwritten_records ? failed_batch_count_ + 1 : 0;
                             if (failed_batch_count_ > 0 && failed_batch_count_ <= kMaxRetryCount) {
                               // The next batch writes them again, and their segments must outlast a crash until then.
                               min_sequence_ = std::min(min_sequence_, min_sequence);
                             } else if (std::exchange(is_release_waiting_, false) && log_.retry_release) {
                               log_.retry_release();
                             }
                             if (on_stored) {
                               on_stored();
                             }
                           });
}

void ShardArchive::submit_query(bool is_synchronized, std::function<void(const ArchiveStore&)> job,
                                std::function<void()> on_done) {
  auto submit_job = [this, job = std::move(job), on_done = std::move(on_done)] {
    read_queue_->submit_job([this, job] { job(store_); }, on_done);
  };
  if (is_synchronized && (!batch_.entries.empty() || !batch_.files.empty() || !submitted_min_sequences_.empty())) {
    submit_batch(std::move(submit_job));
  } else {
    submit_job();
  }
}

void ShardArchive::submit_change(std::function<void(ArchiveStore&)> job, std::function<void()> on_done) {
  write_queue_->submit_job([this, job = std::move(job)] { job(store_); }, std::move(on_done));
}

void ShardArchive::set_tenants(const std::vector<TenantInfo>& tenants) {
  if (tenants != tenants_) {
    tenants_ = tenants;
    store_.set_policy(std::make_shared<RetentionPolicy>(tenants));
    submit_erasure_step();
  }
}

void ShardArchive::suspend_recycling() {
  submit_change([](ArchiveStore& store) { store.suspend_recycling(); }, [] {});
}

void ShardArchive::erase_deleted_tenants(std::function<void()> on_done) {
  // The deleted tenants' last entries may not be indexed yet.
  submit_batch([this, on_done = std::move(on_done)] {
    deletion_handler_ = on_done;
    submit_erasure_step();
  });
}

void ShardArchive::submit_erasure_step() {
  using State = ArchiveStore::ErasureState;
  if (std::exchange(is_erasure_step_running_, true)) {
    return;
  }
  const bool starts_deletion = deletion_handler_ && !std::exchange(is_deletion_submitted_, true);
  const auto state = std::make_shared<State>();
  submit_change(
      [=, time_s = loop_.get_wall_time_s()](ArchiveStore& store) {
        if (starts_deletion) {
          store.request_deletion();
        }
        *state = store.run_erasure_step(time_s);
      },
      [this, state] {
        is_erasure_step_running_ = false;
        const bool is_due = *state == State::kIncomplete || (deletion_handler_ && !is_deletion_submitted_);
        erasure_timer_.start_after(is_due ? 0s : kErasureInterval);
        if (*state == State::kComplete && std::exchange(is_deletion_submitted_, false)) {
          std::exchange(deletion_handler_, nullptr)();
        }
      });
}

nlohmann::json ShardArchive::get_status() const {
  const ArchiveStore::Status status = store_.get_status();
  int64_t reach_s = status.start_time_s == 0 ? 0 : std::max<int64_t>(loop_.get_wall_time_s() - status.start_time_s, 0);
  reach_s = limits_.retention_s > 0 ? std::min(reach_s, limits_.retention_s) : reach_s;
  return {{"limit_bytes", limits_.max_bytes},
          {"used_bytes", status.used_bytes},
          {"segment_count", status.segment_count},
          {"expired_bytes", status.expired_bytes},
          {"reach_s", reach_s},
          {"error", status.error}};
}

}  // namespace eagerpipe
