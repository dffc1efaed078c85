#include "sink/stream_table.h"

#include <algorithm>
#include <set>
#include <span>

namespace eagerpipe {
namespace {

/// An entry has four releases, and a fence needs one for its predecessor.
constexpr size_t kStreamCountPerFence = 3;
/// A fence lists up to this many ended streams, and all partitions' lists take at most this part of a log's capacity.
constexpr uint64_t kMaxEndedStreamCount = 64;
constexpr uint64_t kEndedStreamsDivisor = 16;

uint64_t get_stream_entry_bytes(const StreamInfo& info) {
  return get_log_bytes(sizeof(StreamEpoch) + sizeof(ResultPosition) + info.tenant.size() + info.name.size());
}

bool needs_entry_after_fence(const SinkStream& stream) {
  return stream.is_unreleased && !stream.is_ended && stream.retained_bytes == 0;
}

}  // namespace

void StreamTable::load_stream_entry(const EntryView& entry) {
  const auto state = decode<StreamEntry>(entry.metadata);
  SinkStream& stream = get_stream(entry.key, state.info);
  stream.analysis_revision = state.epoch >= stream.epoch ? state.analysis_revision : stream.analysis_revision;
  stream.epoch = std::max(stream.epoch, state.epoch);
  stream.pipeline_version = std::max(stream.pipeline_version, state.pipeline_version);
  stream.first_index = state.first_index;
  stream.entry_index = entry.index;
  stream.origin_id = state.origin_id;
  gaps_.load_stream(state);
  stream.logged = std::max(stream.logged, state.position);
  stream.expected.reset();
  stream.advance_to(state.position, state.prefix, state.is_ended);
}

void StreamTable::load_fence_entry(const EntryView& entry) {
  auto fence = decode<FenceEntry>(entry.metadata);
  fence_ = {std::max(fence_.epoch, fence.epoch), std::move(fence.ended_streams),
            // A recovery may have lost the entry of any stream.
            entry.index < gaps_.get_recovery_index() ? StreamEpoch{} : fence.known_creation_epoch};
  fence_index_ = entry.index;
}

void StreamTable::complete_loading() {
  for (const auto& [stream_id, pointer] : streams_) {
    SinkStream& stream = *pointer;
    stream.expected = stream.expected.value_or(stream.committed);
    // Version 0.1.0, whose entries have no revision, released streams without a fence.
    stream.is_unreleased |=
        stream.analysis_revision != 0 && (stream.entry_index > fence_index_ || stream.epoch > fence_.epoch);
    needs_unrouted_scan_ |= !stream.is_ended && log_.has_restarted();
    update_idle_list(stream);
  }
}

void StreamTable::close() {
  for (const auto& [tenant, byte_count] : stream_entry_bytes_) {
    accounts_.get_account(tenant).stream_entry_bytes -= byte_count;
  }
}

SinkStream* StreamTable::find_stream(uint64_t stream_id) {
  const auto stream = streams_.find(stream_id);
  return stream == streams_.end() ? nullptr : stream->second.get();
}

SinkStream& StreamTable::get_stream(uint64_t stream_id, const StreamInfo& info) {
  const auto [position, is_new] = streams_.try_emplace(stream_id);
  if (is_new) {
    position->second = std::make_unique<SinkStream>();
  }
  SinkStream& stream = *position->second;
  if (is_new) {
    stream.id = stream_id;
    stream.info = info;
    stream.first_index = log_.get_next_index();
    stream.tenant = &accounts_.get_account(info.tenant);
    if (const auto ended = std::ranges::find(fence_.ended_streams, stream_id, &EndedStream::id);
        ended != fence_.ended_streams.end()) {
      stream.advance_to({ended->result_count}, {}, true);
    }
    stream.expected.emplace();
    stream.tenant->stream_entry_bytes += get_stream_entry_bytes(info);
    stream_entry_bytes_[info.tenant] += get_stream_entry_bytes(info);
  }
  return stream;
}

SinkStream& StreamTable::get_route_stream(const RouteOpen& open) {
  const bool has_finished = find_stream(open.stream_id) == nullptr && open.min_final_count != 0 &&
                            open.creation_epoch < fence_.known_creation_epoch;
  SinkStream& stream = get_stream(open.stream_id, open.stream);
  if (has_finished && !stream.is_ended) {
    stream.advance_to({open.min_final_count}, {}, true);
  }
  return stream;
}

StreamEpoch StreamTable::find_known_creation_epoch(const FinishedStreams& finished) const {
  const std::vector<UnfinishedStream>& unfinished = finished.unfinished_streams;
  for (const UnfinishedStream& stream : unfinished) {
    const auto known = streams_.find(stream.id);
    // A failover forgets a stream that has no entry yet.
    if (known == streams_.end() || known->second->entry_index == 0) {
      return stream.creation_epoch;
    }
  }
  return unfinished.size() < FinishedStreams::kMaxUnfinishedCount ? finished.epoch : unfinished.back().creation_epoch;
}

void StreamTable::erase_stream(const SinkStream& stream) {
  stream.tenant->stream_entry_bytes -= get_stream_entry_bytes(stream.info);
  stream_entry_bytes_[stream.info.tenant] -= get_stream_entry_bytes(stream.info);
  streams_.erase(uint64_t{stream.id});
}

void StreamTable::set_route(SinkStream& stream, SinkRoute* route) {
  stream.route = route;
  stream.is_unreleased |= route != nullptr;
  first_route_time_ = first_route_time_.value_or(log_.get_time());
  update_idle_list(stream);
}

void StreamTable::update_idle_list(SinkStream& stream) {
  stream.unlink();
  if (stream.route == nullptr && stream.retained_bytes == 0) {
    stream.idle_time = log_.get_time();
    idle_streams_.push(stream);
  }
  if (needs_entry_after_fence(stream)) {
    unrenewed_stream_ids_.insert(stream.id);
  }
}

EntryIndex StreamTable::append_stream_entry(SinkStream& stream) {
  if (stream.entry_index == 0 && !gaps_.record_generation_reuse(stream.info)) {
    return 0;
  }
  const Bytes metadata =
      encode(StreamEntry{stream.info, stream.epoch, stream.appended, stream.is_ended, stream.prefix,
                         stream.analysis_revision, stream.pipeline_version, stream.first_index, stream.origin_id});
  const EntryIndex index = log_.replace_entry({.key = stream.id, .metadata = metadata});
  stream.logged = index == 0 ? stream.logged : stream.appended;
  stream.entry_index = std::max(stream.entry_index, index);
  return index;
}

bool StreamTable::has_idle_stream(Duration min_idle_time) {
  if (idle_streams_.empty()) {
    return false;
  }
  SinkStream& oldest = idle_streams_.pop();
  idle_streams_.push_front(oldest);
  return log_.get_time() - oldest.idle_time > min_idle_time;
}

std::vector<uint64_t> StreamTable::take_idle_streams(Duration min_idle_time, size_t max_count) {
  std::vector<uint64_t> stream_ids;
  while (stream_ids.size() < max_count && has_idle_stream(min_idle_time)) {
    SinkStream& stream = idle_streams_.pop();
    stream_ids.push_back(stream.id);
    update_idle_list(stream);
  }
  return stream_ids;
}

std::vector<uint64_t> StreamTable::take_unrouted_streams(size_t max_count) {
  constexpr Duration kScanInterval = 2s;
  std::vector<uint64_t> stream_ids;
  if (log_.get_time() < unrouted_scan_time_) {
    return stream_ids;
  }
  unrouted_scan_time_ = log_.get_time() + kScanInterval;
  auto position = streams_.lower_bound(unrouted_scan_id_);
  for (; position != streams_.end() && stream_ids.size() < max_count; ++position) {
    if (position->second->route == nullptr && !position->second->is_ended) {
      stream_ids.push_back(position->first);
    }
  }
  unrouted_scan_id_ = position == streams_.end() ? 0 : position->first;
  needs_unrouted_scan_ &= position != streams_.end();
  return stream_ids;
}

void StreamTable::restart_unrouted_scan() {
  needs_unrouted_scan_ = log_.has_restarted();
  unrouted_scan_id_ = 0;
}

void StreamTable::release_streams(const FinishedStreams& finished) {
  std::vector<const SinkStream*> streams;
  // A former ingress primary may still have a route for a stream that its successor has finished.
  FenceEntry fence{std::max(fence_.epoch, StreamEpoch{finished.epoch.partition_epoch, 0}), fence_.ended_streams,
                   std::max(fence_.known_creation_epoch, find_known_creation_epoch(finished))};
  for (const uint64_t stream_id : std::set(finished.stream_ids.begin(), finished.stream_ids.end())) {
    // A former ingress primary does not know the streams that its successor has created.
    if (const SinkStream* stream = find_stream(stream_id);
        stream != nullptr && stream->is_linked() && stream->epoch < finished.epoch) {
      streams.push_back(stream);
      fence.epoch = std::max(fence.epoch, stream->epoch);
    }
  }
  const uint64_t list_bytes =
      log_.log.get_capacity_bytes() / kEndedStreamsDivisor / log_.context.map.get().sink_partitions.size();
  const uint64_t max_ended_count = std::min(kMaxEndedStreamCount, list_bytes / sizeof(EndedStream));
  for (std::span rest(streams); !rest.empty();) {
    const auto batch = rest.first(std::min(rest.size(), kStreamCountPerFence));
    EntryHeader header{.key = static_cast<uint64_t>(SinkEntryKind::kPartitionFence)};
    for (const SinkStream* stream : batch) {
      header.releases.push_back({stream->id, log_.get_next_index()});
      if (stream->is_ended) {
        fence.ended_streams.push_back({stream->id, stream->committed.sequence});
      }
    }
    while (fence.ended_streams.size() > max_ended_count) {
      fence.ended_streams.erase(fence.ended_streams.begin());
    }
    const Bytes metadata = encode(fence);
    header.metadata = metadata;
    const EntryIndex index = log_.replace_entry(std::move(header));
    if (index == 0) {
      return;
    }
    fence_ = fence;
    fence_index_ = index;
    unrenewed_stream_ids_.merge(std::exchange(renewed_stream_ids_, {}));
    for (const SinkStream* stream : batch) {
      erase_stream(*stream);
    }
    rest = rest.subspan(batch.size());
  }
}

size_t StreamTable::renew_stream_entries(size_t max_count) {
  size_t count = 0;
  for (; count < max_count && !unrenewed_stream_ids_.empty(); ++count) {
    const uint64_t stream_id = *unrenewed_stream_ids_.begin();
    if (SinkStream* stream = find_stream(stream_id); stream != nullptr && needs_entry_after_fence(*stream)) {
      // Only its route appends a stream's first entry.
      if (stream->entry_index != 0 && stream->entry_index < fence_index_ && append_stream_entry(*stream) == 0) {
        break;
      }
      renewed_stream_ids_.insert(stream_id);
    }
    unrenewed_stream_ids_.erase(stream_id);
  }
  return count;
}

}  // namespace eagerpipe
