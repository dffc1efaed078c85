#include "node/tenant_eraser.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "ingress/stream_log.h"
#include "sink/sink_entries.h"

namespace eagerpipe {
namespace {

constexpr size_t kMaxStepEntryCount = 512;
constexpr Duration kStepInterval = 1ms;
constexpr Duration kRetryInterval = 100ms;

}  // namespace

TenantEraser::TenantEraser(const ShardContext& context, bool is_ingress, LogStore& store, ShardArchive* archive)
    : context_(context),
      is_ingress_(is_ingress),
      store_(store),
      archive_(archive),
      unaffected_version_(store.get_segments().is_new() ? context.map.get().erasure.released_version : 0),
      progress_{.erased_version = store.get_segments().get_erased_version()},
      release_timer_(context.loop, [this] { advance_release(); }),
      erasure_timer_(context.loop, [this] { advance_erasure(); }),
      map_subscription_(context.map, [this] { apply_map(); }) {
  apply_map();
}

void TenantEraser::apply_map() {
  const ClusterMap& map = context_.map.get();
  if (archive_ != nullptr) {
    archive_->set_tenants(map.tenants);
  }
  const uint64_t deletion_version = find_last_deletion_version(map.tenants);
  if (!release_scan_ && deletion_version > std::max(map.erasure.released_version, progress_.released_version)) {
    release_scan_ = create_scan(deletion_version, true);
    release_timer_.start_after(kStepInterval);
  }
  if (erasure_version_ == 0 && map.erasure.released_version > progress_.erased_version) {
    erasure_version_ = map.erasure.released_version;
    erasure_scan_ = create_scan(erasure_version_, false);
    erasure_timer_.start_after(kStepInterval);
    spdlog::info("shard {} erases the tenants that were deleted up to map version {}", context_.id.index,
                 erasure_version_);
  }
}

TenantEraser::Scan TenantEraser::create_scan(uint64_t version, bool has_only_primaries) const {
  Scan scan{version, has_only_primaries};
  for (const TenantInfo& tenant : context_.map.get().tenants) {
    if (tenant.is_deleted() && !is_ingress_) {
      scan.result_keys.insert(get_tenant_key(tenant.name, SinkEntryKind::kResult));
    }
  }
  return scan;
}

TenantEraser::ScanState TenantEraser::advance_scan(Scan& scan) const {
  const ClusterMap& map = context_.map.get();
  const std::vector<PartitionInfo>& assignments = is_ingress_ ? map.ingress_partitions : map.sink_partitions;
  const size_t partition_count = std::min(store_.get_partition_count(), assignments.size());
  for (size_t entry_count = 0; scan.partition < partition_count; ++scan.partition) {
    if (scan.has_only_primaries && assignments[scan.partition].get_primary() != context_.id && scan.index == 0) {
      continue;
    }
    bool is_clean = true;
    for (const auto& [index, entry] : store_.get_partition(scan.partition).get_entries(scan.index)) {
      if (++entry_count > kMaxStepEntryCount) {
        return ScanState::kRunning;
      }
      scan.index = index;
      is_clean = examine_entry(entry->get_view(), scan);
      if (!is_clean) {
        break;
      }
    }
    // A payload whose stream has no record may be of any tenant. That lasts only while the copy is being repaired.
    is_clean = is_clean && std::ranges::all_of(scan.payload_stream_ids, [&](uint64_t stream_id) {
                 return scan.retained_stream_ids.contains(stream_id);
               });
    scan.index = 0;
    scan.payload_stream_ids.clear();
    scan.retained_stream_ids.clear();
    if (!is_clean) {
      return ScanState::kBlocked;
    }
  }
  return ScanState::kComplete;
}

bool TenantEraser::examine_entry(const EntryView& entry, Scan& scan) const {
  if (!is_ingress_) {
    return !scan.result_keys.contains(entry.key);
  }
  const uint64_t stream_id = entry.key & ~kEntryKindMask;
  if (entry.payload_bytes > 0) {
    scan.payload_stream_ids.insert(stream_id);
  } else if (get_ingress_entry_kind(entry.key) == IngressEntryKind::kRecord && !entry.metadata.empty()) {
    scan.retained_stream_ids.insert(stream_id);
    return !context_.map.get().is_tenant_deleted(decode<StreamRecord>(entry.metadata).info.tenant);
  }
  return true;
}

void TenantEraser::advance_release() {
  if (const ScanState state = advance_scan(*release_scan_); state != ScanState::kComplete) {
    return release_timer_.start_after(state == ScanState::kBlocked ? kRetryInterval : kStepInterval);
  }
  progress_.released_version = std::exchange(release_scan_, std::nullopt)->version;
  apply_map();
}

void TenantEraser::advance_erasure() {
  if (erasure_scan_) {
    if (const ScanState state = advance_scan(*erasure_scan_); state != ScanState::kComplete) {
      return erasure_timer_.start_after(state == ScanState::kBlocked ? kRetryInterval : kStepInterval);
    }
    erasure_scan_.reset();
    if (archive_ != nullptr) {
      archive_->suspend_recycling();
    }
    if (erasure_version_ != unaffected_version_) {
      log_eraser_.emplace(context_.loop, store_);
    }
  }
  if (log_eraser_ && !log_eraser_->is_done()) {
    return erasure_timer_.start_after(kRetryInterval);
  }
  log_eraser_.reset();
  archive_ == nullptr ? complete_erasure() : archive_->erase_deleted_tenants([this] { complete_erasure(); });
}

void TenantEraser::complete_erasure() {
  progress_.erased_version = std::exchange(erasure_version_, 0);
  store_.set_erased_version(progress_.erased_version);
  spdlog::info("shard {} has erased the deleted tenants", context_.id.index);
  apply_map();
}

}  // namespace eagerpipe
