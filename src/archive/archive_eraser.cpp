#include "archive/archive_eraser.h"

#include <algorithm>
#include <set>

namespace eagerpipe {
namespace {

/// Only whole runs of index files are removed, so a journal covers an eighth of a tenant's retention, or this time.
constexpr int64_t kMinJournalTimeS = 600;
constexpr int64_t kJournalsPerRetention = 8;

}  // namespace

void ArchiveEraser::start_plan(PolicyPointer policy, int64_t time_s, bool is_deletion) {
  policy_ = std::move(policy);
  time_s_ = time_s;
  is_deletion_ = is_deletion;
  file_names_.clear();
  index_numbers_.clear();
  cached_ranges_.clear();
}

void ArchiveEraser::plan_deletion(PolicyPointer policy, int64_t time_s) {
  if (index_.get_journal().size > 0) {
    index_.seal_journal();
  }
  start_plan(std::move(policy), time_s, true);
  ring_.visit_files([this](uint64_t /*segment_id*/, const std::string& name) { file_names_.push_back(name); });
  for (const auto& [number, file] : index_.get_index_files()) {
    if (std::ranges::any_of(file.tenants, [this](const std::string& tenant) { return policy_->is_deleted(tenant); })) {
      index_numbers_.push_back(number);
    }
  }
  has_final_step_ = true;
  // The replaced plan may have had steps for them.
  log_segment_counts_.clear();
  is_recycling_suspended_ = false;
}

void ArchiveEraser::plan_expiry(PolicyPointer policy, int64_t time_s) {
  const int64_t min_retention_s = policy->get_min_retention_s();
  if (index_.get_journal().first_time_s <
      time_s - std::max(min_retention_s / kJournalsPerRetention, kMinJournalTimeS)) {
    index_.seal_journal();
  }
  start_plan(std::move(policy), time_s, false);
  std::set<uint64_t> segment_ids;
  const std::map<uint64_t, size_t> previous_counts = std::exchange(log_segment_counts_, {});
  for (const auto& entry : index_.get_index_files()) {
    const ChunkIndex::IndexFile& file = entry.second;
    const auto is_due = [&](const std::string& tenant) {
      return has_expired(tenant, file) && !policy_->is_deleted(tenant);
    };
    if (file.last_time_s >= time_s - min_retention_s || std::ranges::none_of(file.tenants, is_due)) {
      continue;
    }
    const size_t log_segment_count =
        std::ranges::count_if(file.segment_ids, [this](uint64_t segment_id) { return ring_.is_in_log(segment_id); });
    if (log_segment_count == 0) {
      index_numbers_.push_back(entry.first);
    } else {
      log_segment_counts_[entry.first] = log_segment_count;
    }
    if (const auto previous = previous_counts.find(entry.first);
        previous == previous_counts.end() || previous->second != log_segment_count) {
      segment_ids.insert(file.segment_ids.begin(), file.segment_ids.end());
    }
  }
  if (!segment_ids.empty()) {
    ring_.visit_files([&](uint64_t segment_id, const std::string& name) {
      if (segment_ids.contains(segment_id)) {
        file_names_.push_back(name);
      }
    });
  }
}

void ArchiveEraser::run_step() {
  if (!file_names_.empty()) {
    erase_file(file_names_.front());
    file_names_.pop_front();
    return;
  }
  if (index_numbers_.empty()) {
    index_.forget_expired_streams([this](const std::string& tenant) { return policy_->is_deleted(tenant); });
    has_final_step_ = false;
    return;
  }
  cached_ranges_.clear();
  if (const auto file = index_.get_index_files().find(index_numbers_.front()); file != index_.get_index_files().end()) {
    // After a deletion, the log may still have expired chunks of other tenants, which a later plan must find.
    index_.remove_tenants(file->first, time_s_, [&](const std::string& tenant) {
      using enum ChunkIndex::Removal;
      if (policy_->is_deleted(tenant)) {
        return kForget;
      }
      return !is_deletion_ && has_expired(tenant, file->second) ? kExpire : kKeep;
    });
  }
  index_numbers_.pop_front();
}

ArchiveEraser::RetainedRanges ArchiveEraser::read_retained_ranges(uint64_t index_number) const {
  RetainedRanges ranges;
  index_.visit_file_chunks(index_number, [&](const StreamKey& stream, const ChunkRecord& record) {
    if (record.descriptor.stored_time_s >= policy_->find_expiry_time_s(stream.tenant, time_s_)) {
      for (const ArchivedExtent& extent : record.extents) {
        ranges[extent.segment_id].push_back({extent.file_offset, extent.size});
      }
    }
  });
  return ranges;
}

void ArchiveEraser::erase_file(const std::string& name) {
  const std::optional<uint64_t> segment_id = ring_.find_segment_id(name);
  if (!segment_id) {
    return;
  }
  std::vector<FileRange> retained_ranges;
  std::map<uint64_t, RetainedRanges> previous_ranges = std::exchange(cached_ranges_, {});
  for (const uint64_t number : index_.list_files_with_segment(*segment_id)) {
    const auto previous = previous_ranges.find(number);
    RetainedRanges ranges =
        previous == previous_ranges.end() ? read_retained_ranges(number) : std::move(previous->second);
    std::ranges::copy(ranges[*segment_id], std::back_inserter(retained_ranges));
    // The journal still grows.
    if (index_.get_index_files().contains(number)) {
      cached_ranges_[number] = std::move(ranges);
    }
  }
  ring_.zero_file_except(name, std::move(retained_ranges));
}

}  // namespace eagerpipe
