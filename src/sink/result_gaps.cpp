#include "sink/result_gaps.h"

#include <algorithm>

namespace eagerpipe {
namespace {

constexpr size_t kMaxNoticeCursorCount = 16;

size_t hash_generation(const StreamInfo& stream) {
  return absl::HashOf(stream.tenant, stream.name, stream.generation);
}

}  // namespace

ResultGaps::ResultGaps(const PartitionLog& log)
    : log_(log),
      recovery_index_(log.get_assignment().history == 0 ? 0 : log.get_start_index(&PartitionInfo::history_offset)),
      last_gap_index_(recovery_index_) {}

void ResultGaps::load_entry(const EntryView& entry) {
  const auto kind = get_sink_entry_kind(entry.key);
  if (entry.metadata.empty()) {
    if (kind == SinkEntryKind::kTrim) {
      trims_.try_emplace(entry.key, TrimEntry{.last_index = entry.index});
      old_trim_index_ = std::max(old_trim_index_, entry.index);
    }
  } else if (kind == SinkEntryKind::kTrim) {
    for (ByteReader reader(entry.metadata); !reader.get_remaining().empty();) {
      TrimEntry trim;
      reader(trim);
      trim_blocks_.add_tenant(entry.key, trim.tenant);
      trims_[get_tenant_key(trim.tenant, SinkEntryKind::kTrim)] = trim;
    }
  } else if (kind == SinkEntryKind::kIngressRecovery) {
    ingress_history_ = std::max(ingress_history_, decode<uint64_t>(entry.metadata));
    ingress_recovery_index_ = entry.index;
    last_gap_index_ = std::max(last_gap_index_, entry.index);
  } else if (kind == SinkEntryKind::kNoticeCursors) {
    notice_cursors_ = decode<std::vector<EntryIndex>>(entry.metadata);
  }
}

void ResultGaps::load_stream(const StreamEntry& stream) {
  if (log_.has_restarted() && stream.first_index <= log_.get_start_index()) {
    earlier_stream_hashes_.insert(hash_generation(stream.info));
  }
}

void ResultGaps::bound_old_trim_by_result(const std::string& tenant, EntryIndex first_index) {
  if (const auto trim = trims_.find(get_tenant_key(tenant, SinkEntryKind::kTrim));
      trim != trims_.end() && trim->second.tenant.empty()) {
    trim->second.last_index = std::min(trim->second.last_index, first_index - 1);
  }
}

void ResultGaps::bound_old_trims_by_cursor(const std::string& consumer_tenant, EntryIndex cursor) {
  for (auto& [key, trim] : trims_) {
    if (trim.tenant.empty() &&
        (consumer_tenant.empty() || get_tenant_key(consumer_tenant, SinkEntryKind::kTrim) == key)) {
      trim.last_index = std::min(trim.last_index, cursor);
    }
  }
}

void ResultGaps::complete_loading() {
  for (const auto& [key, trim] : trims_) {
    last_gap_index_ = std::max(last_gap_index_, trim.last_index);
  }
  if (ingress_recovery_index_ > log_.get_start_index()) {
    earlier_stream_hashes_.clear();
  }
}

const TrimEntry* ResultGaps::find_trim(const std::string& tenant) const {
  const auto trim = trims_.find(get_tenant_key(tenant, SinkEntryKind::kTrim));
  return trim == trims_.end() ? nullptr : &trim->second;
}

std::optional<ResultsMissing> ResultGaps::find_next_gap(const std::string& tenant, EntryIndex index) const {
  if (index >= last_gap_index_) {
    return std::nullopt;
  }
  std::optional<ResultsMissing> next;
  for (const EntryIndex recovery_index : {recovery_index_, ingress_recovery_index_}) {
    if (index < recovery_index && (!next || recovery_index < next->cursor.index)) {
      next = {.cause = ResultsMissing::Cause::kRecovered, .cursor = {log_.id, recovery_index}};
    }
  }
  const uint64_t tenant_key = get_tenant_key(tenant, SinkEntryKind::kTrim);
  for (const auto& [key, trim] : trims_) {
    if ((tenant.empty() || key == tenant_key) && index < trim.last_index &&
        (!next || trim.last_index < next->cursor.index)) {
      next = {.cursor = {log_.id, trim.last_index}, .stream = {.tenant = trim.tenant}, .wall_time_s = trim.wall_time_s};
    }
  }
  return next;
}

bool ResultGaps::may_be_rolled_back(const std::string& tenant, EntryIndex index) const {
  return index > old_trim_index_ && index < log_.get_start_index() && index != recovery_index_ &&
         index != ingress_recovery_index_ && std::ranges::count(notice_cursors_, index) == 0 &&
         std::ranges::none_of(trims_, [&](const auto& trim) {
           return index <= trim.second.last_index && (tenant.empty() || tenant == trim.second.tenant);
         });
}

ResultsMissing ResultGaps::report_rollback(EntryIndex next_result_index) {
  const EntryIndex start_index = log_.get_start_index();
  const EntryIndex cursor = std::min(start_index, next_result_index - 1);
  if (cursor == start_index && std::ranges::count(notice_cursors_, cursor) == 0) {
    // If the log cannot take the entry, the notice can come again after the next start.
    std::vector<EntryIndex> cursors = notice_cursors_;
    if (cursors.size() == kMaxNoticeCursorCount) {
      cursors.erase(cursors.begin());
    }
    cursors.push_back(cursor);
    if (log_.replace_entry(
            {.key = static_cast<uint64_t>(SinkEntryKind::kNoticeCursors), .metadata = encode(cursors)}) != 0) {
      notice_cursors_ = std::move(cursors);
    }
  }
  return {.cause = ResultsMissing::Cause::kRecovered, .cursor = {log_.id, cursor}};
}

bool ResultGaps::append_trim(const TrimEntry& trim) {
  const uint64_t key = get_tenant_key(trim.tenant, SinkEntryKind::kTrim);
  const uint64_t block_key = trim_blocks_.choose_block(trim.tenant);
  const Bytes metadata = trim_blocks_.encode_block(block_key, trim, trims_);
  EntryHeader header{block_key, metadata, {{get_tenant_key(trim.tenant, SinkEntryKind::kResult), trim.last_index + 1}}};
  if (block_key != key) {
    // A trim of version 0.1.0 is in no block.
    header.releases.push_back({key, log_.get_next_index()});
  }
  if (log_.replace_entry(std::move(header)) == 0) {
    return false;
  }
  trim_blocks_.add_tenant(block_key, trim.tenant);
  trims_[key] = trim;
  last_gap_index_ = std::max(last_gap_index_, trim.last_index);
  return true;
}

void ResultGaps::record_ingress_recovery() {
  if (const uint64_t history = log_.context.map.get().ingress_partitions[log_.id].history; history > ingress_history_) {
    append_ingress_recovery(history);
  }
}

bool ResultGaps::record_generation_reuse(const StreamInfo& stream) {
  return !earlier_stream_hashes_.contains(hash_generation(stream)) || append_ingress_recovery(ingress_history_);
}

bool ResultGaps::append_ingress_recovery(uint64_t history) {
  if (log_.replace_entry(
          {.key = static_cast<uint64_t>(SinkEntryKind::kIngressRecovery), .metadata = encode(history)}) == 0) {
    return false;
  }
  ingress_history_ = history;
  earlier_stream_hashes_.clear();
  return true;
}

}  // namespace eagerpipe
