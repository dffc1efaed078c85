#include "sink/result_partition.h"

#include <algorithm>
#include <set>
#include <span>
#include <tuple>

#include "base/error.h"
#include "sink/sink_route.h"
#include "storage/log_space.h"

namespace eagerpipe {
namespace {

using Kind = SinkEntryKind;

/// An entry has four releases, and a fence needs one for its predecessor.
constexpr size_t kStreamCountPerFence = 3;
/// A fence lists up to this many ended streams, and all partitions' lists take at most this part of a log's capacity.
constexpr uint64_t kMaxEndedStreamCount = 64;
constexpr uint64_t kEndedStreamsDivisor = 16;
constexpr size_t kMaxNoticeCursorCount = 16;

uint64_t get_log_bytes(uint64_t payload_bytes, size_t entry_count = 1) {
  return payload_bytes + entry_count * kEntryChargeBytes;
}

uint64_t get_stream_entry_bytes(const StreamInfo& info) {
  return get_log_bytes(sizeof(StreamEpoch) + sizeof(ResultPosition) + info.tenant.size() + info.name.size());
}

/// Whether the partition has started from its disks since its creation.
bool has_restarted(const PartitionInfo& assignment) {
  return assignment.history != 0 || assignment.index_offset != assignment.history_offset;
}

size_t hash_generation(const StreamInfo& stream) {
  return absl::HashOf(stream.tenant, stream.name, stream.generation);
}

bool needs_entry_after_fence(const SinkStream& stream) {
  return stream.is_unreleased && !stream.is_ended && stream.retained_bytes == 0;
}

/// Entries are loaded out of order, so only a later position counts.
void advance_stream(SinkStream& stream, ResultPosition position, const ResultPrefix& prefix, bool is_ended) {
  if (position > stream.appended) {
    stream.appended = stream.committed = position;
    stream.prefix = prefix;
  }
  stream.is_ended |= is_ended;
}

}  // namespace

ResultPartition::ResultPartition(const ShardContext& context, ReplicatedLog& log, TenantAccounts& accounts,
                                 PartitionId id)
    : context_(context),
      log_(log),
      accounts_(accounts),
      id_(id),
      committed_index_(log.get_next_index(id) - 1),
      recovery_index_(
          context.map.get().sink_partitions[id].history == 0 ? 0 : get_start_index(&PartitionInfo::history_offset)),
      last_gap_index_(recovery_index_) {
  // No disks have indexes below those of the partition's creation.
  if (has_restarted(context.map.get().sink_partitions[id])) {
    start_indexes_.insert(get_start_index(&PartitionInfo::index_offset));
  }
}

bool ResultPartition::load_entries(size_t max_count) {
  // Results go last, because they need their streams' entries, which may follow them.
  if (!log_.visit_next_entries(id_, loaded_index_, max_count, [this](const EntryView& entry) { load_entry(entry); }) ||
      !log_.visit_next_entries(id_, loaded_result_index_, max_count,
                               [this](const EntryView& entry) { load_result(entry); })) {
    return false;
  }
  bound_old_trims();
  for (const auto& [key, trim] : trims_) {
    last_gap_index_ = std::max(last_gap_index_, trim.last_index);
  }
  for (auto& [stream_id, stream] : streams_) {
    stream.expected = stream.expected.value_or(stream.committed);
    // Version 0.1.0, whose entries have no revision, released streams without a fence.
    stream.is_unreleased |=
        stream.analysis_revision != 0 && (stream.entry_index > fence_index_ || stream.epoch > fence_.epoch);
    needs_unrouted_scan_ |= !stream.is_ended && has_restarted(context_.map.get().sink_partitions[id_]);
    update_idle_list(stream);
  }
  if (ingress_recovery_index_ > get_start_index(&PartitionInfo::index_offset)) {
    earlier_stream_hashes_.clear();
  }
  update_accounts();
  return true;
}

EntryIndex ResultPartition::get_start_index(uint64_t PartitionInfo::*offset) const {
  const PartitionInfo& assignment = context_.map.get().sink_partitions[id_];
  return std::min(committed_index_, (assignment.history << kHistoryIndexShift) + assignment.*offset);
}

void ResultPartition::load_entry(const EntryView& entry) {
  const Kind kind = get_sink_entry_kind(entry.key);
  if (entry.metadata.empty()) {
    if (kind == Kind::kTrim) {
      trims_.try_emplace(entry.key, TrimEntry{.last_index = entry.index});
      old_trim_index_ = std::max(old_trim_index_, entry.index);
    }
  } else if (kind == Kind::kStream) {
    const auto state = decode<StreamEntry>(entry.metadata);
    SinkStream& stream = get_stream(entry.key, state.info);
    stream.analysis_revision = state.epoch >= stream.epoch ? state.analysis_revision : stream.analysis_revision;
    stream.epoch = std::max(stream.epoch, state.epoch);
    stream.pipeline_version = std::max(stream.pipeline_version, state.pipeline_version);
    stream.first_index = state.first_index;
    stream.entry_index = entry.index;
    stream.origin_id = state.origin_id;
    if (has_restarted(context_.map.get().sink_partitions[id_]) &&
        state.first_index <= get_start_index(&PartitionInfo::index_offset)) {
      earlier_stream_hashes_.insert(hash_generation(state.info));
    }
    stream.logged = std::max(stream.logged, state.position);
    stream.expected.reset();
    advance_stream(stream, state.position, state.prefix, state.is_ended);
  } else if (kind == Kind::kCursor) {
    EntryIndex& cursor = cursors_[entry.key >> kConsumerIdShift];
    cursor = std::max(cursor, decode<EntryIndex>(entry.metadata));
  } else if (kind == Kind::kTrim) {
    load_trims(entry);
  } else if (kind == Kind::kPartitionFence) {
    auto fence = decode<FenceEntry>(entry.metadata);
    fence_ = {std::max(fence_.epoch, fence.epoch), std::move(fence.ended_streams),
              // A recovery may have lost the entry of any stream.
              entry.index < recovery_index_ ? StreamEpoch{} : fence.known_creation_epoch};
    fence_index_ = entry.index;
  } else if (kind == Kind::kIngressRecovery) {
    ingress_history_ = std::max(ingress_history_, decode<uint64_t>(entry.metadata));
    ingress_recovery_index_ = entry.index;
    last_gap_index_ = std::max(last_gap_index_, entry.index);
  } else if (kind == Kind::kNoticeCursors) {
    notice_cursors_ = decode<std::vector<EntryIndex>>(entry.metadata);
  }
}

void ResultPartition::load_trims(const EntryView& entry) {
  for (ByteReader reader(entry.metadata); !reader.get_remaining().empty();) {
    TrimEntry trim;
    reader(trim);
    trim_blocks_.add_tenant(entry.key, trim.tenant);
    trims_[get_tenant_key(trim.tenant, Kind::kTrim)] = trim;
  }
}

void ResultPartition::record_ingress_recovery() {
  if (const uint64_t history = context_.map.get().ingress_partitions[id_].history; history > ingress_history_) {
    append_ingress_recovery(history);
  }
}

bool ResultPartition::record_generation_reuse(const StreamInfo& stream) {
  return !earlier_stream_hashes_.contains(hash_generation(stream)) || append_ingress_recovery(ingress_history_);
}

bool ResultPartition::append_ingress_recovery(uint64_t history) {
  if (append_entry({.key = static_cast<uint64_t>(Kind::kIngressRecovery), .metadata = encode(history)}) == 0) {
    return false;
  }
  ingress_history_ = history;
  earlier_stream_hashes_.clear();
  return true;
}

void ResultPartition::load_result(const EntryView& entry) {
  if (get_sink_entry_kind(entry.key) != Kind::kResult) {
    return;
  }
  const auto result = decode<ResultEntry>(entry.metadata);
  start_indexes_.insert(result.start_index);
  const auto is_untrimmed = [&](const StreamInfo& stream) {
    const auto trim = trims_.find(get_tenant_key(stream.tenant, Kind::kTrim));
    return trim == trims_.end() || trim->second.last_index < entry.index;
  };
  // Only a recovery can have lost the stream's entry. A released result may also reappear without it.
  if (result.stream && find_stream(result.stream_id) == nullptr && entry.index < recovery_index_ &&
      is_untrimmed(*result.stream)) {
    get_stream(result.stream_id, *result.stream).first_index = entry.index;
  }
  if (SinkStream* stream = find_stream(result.stream_id); stream != nullptr && entry.index >= stream->first_index) {
    if (!stream->expected && !trims_.contains(get_tenant_key(stream->info.tenant, Kind::kTrim))) {
      stream->expected.emplace();
    }
    stream->is_unreleased = stream->is_unreleased || is_untrimmed(stream->info);
    stream->retained_bytes += get_log_bytes(entry.payload_bytes);
    advance_stream(*stream, result.position.get_next(result.is_partial()), result.prefix, result.is_last);
    if (stream->origin_id == 0 || entry.index > stream->entry_index) {
      stream->origin_id = result.get_origin_id();
    }
    add_record(*stream, entry, result);
  }
}

/// A trim of version 0.1.0 does not say where it ended. It ended before the tenant's oldest result, and no consumer
/// that has a cursor may be told that it has missed a result.
void ResultPartition::bound_old_trims() {
  for (const auto& [tenant, results] : results_) {
    if (const auto trim = trims_.find(get_tenant_key(tenant, Kind::kTrim));
        trim != trims_.end() && trim->second.tenant.empty()) {
      trim->second.last_index = std::min(trim->second.last_index, results.records.front().index - 1);
    }
  }
  for (auto& [key, trim] : trims_) {
    if (!trim.tenant.empty()) {
      continue;
    }
    for (const ConsumerInfo& consumer : context_.map.get().consumers) {
      const auto cursor = cursors_.find(consumer.id);
      if (cursor != cursors_.end() &&
          (consumer.tenant.empty() || get_tenant_key(consumer.tenant, Kind::kTrim) == key)) {
        trim.last_index = std::min(trim.last_index, cursor->second);
      }
    }
  }
}

void ResultPartition::prefetch_for_commit(size_t depth) const {
  // A group of commits seldom has more results of one partition.
  constexpr size_t kMaxResultCount = 2;
  for (size_t i = 0; i < std::min(uncommitted_results_.size(), kMaxResultCount); ++i) {
    if (depth == 0) {
      uncommitted_results_.prefetch_slot(i);
      continue;
    }
    const auto& [stream, payload] = uncommitted_results_[i];
    if (depth == 1) {
      prefetch_object(stream);
      payload.prefetch();
    } else if (depth == 2) {
      prefetch_object(stream->results);
      prefetch_object(stream->route);
    } else {
      if (stream->results != nullptr && !stream->results->records.empty()) {
        prefetch_bytes(&stream->results->records.back(), 2 * sizeof(ResultRecord));
      }
      if (stream->route != nullptr) {
        stream->route->prefetch_for_commit();
      }
    }
  }
}

ResultPartition::Commit ResultPartition::apply(const EntryView& entry) {
  committed_index_ = entry.index;
  // The other kinds took effect when they were appended.
  const Kind kind = get_sink_entry_kind(entry.key);
  if (kind == Kind::kCursor && !entry.metadata.empty()) {
    load_entry(entry);
    std::erase_if(uncommitted_cursors_,
                  [this](const auto& cursor) { return cursor.second <= get_cursor(cursor.first); });
    update_accounts();
    return {.consumer_id = entry.key >> kConsumerIdShift};
  }
  if (kind == Kind::kIngressRecovery) {
    load_entry(entry);
    return {.has_new_gap = true};
  }
  if (kind == Kind::kStream) {
    SinkStream* stream = find_stream(entry.key);
    if (stream != nullptr) {
      // The entry is ahead of the results if the stream continues after lost ones.
      stream->committed = std::max(stream->committed, decode<StreamEntry>(entry.metadata).position);
    }
    return {.stream = stream};
  }
  if (kind != Kind::kResult) {
    return {};
  }
  const auto result = decode<ResultEntry>(entry.metadata);
  EAGERPIPE_CHECK(!uncommitted_results_.empty() && uncommitted_results_.front().stream->id == result.stream_id);
  UncommittedResult uncommitted = uncommitted_results_.pop_front();
  SinkStream& stream = *uncommitted.stream;
  stream.committed = result.position.get_next(result.is_partial());
  EAGERPIPE_CHECK(stream.committed <= stream.appended && stream.retained_bytes > 0);
  const ResultRecord& record = add_record(stream, entry, result);
  if (!result.is_partial()) {
    context_.tracer->end_commit_wait(stream.id, result.position.sequence);
  }
  return {.stream = &stream, .result = &record, .cached_payload = std::move(uncommitted.cached_payload)};
}

const ResultRecord& ResultPartition::add_record(SinkStream& stream, const EntryView& entry, const ResultEntry& result) {
  const bool follows_lost_results = recovery_index_ != 0 && stream.expected && *stream.expected < result.position;
  if (follows_lost_results) {
    first_lost_sequences_[entry.index] = stream.expected->sequence;
  }
  stream.expected = result.position.get_next(result.is_partial());
  if (stream.results == nullptr) {
    stream.results = &results_[stream.info.tenant];
    stream.results->account = stream.tenant;
  }
  TenantResults& results = *stream.results;
  Records& records = results.records;
  const uint64_t offset = std::exchange(results.end_offset, results.end_offset + entry.payload_bytes);
  records.push_back({entry.index, &stream, result.position.sequence, offset, result.result_offset,
                     result.get_origin_id(), static_cast<uint32_t>(entry.payload_bytes), result.wall_time_s,
                     result.position.piece_index, result.is_last, result.is_partial(), result.continues_line,
                     follows_lost_results, result.start_index != 0});
  set_unread_bytes(results, results.unread_bytes + get_log_bytes(entry.payload_bytes));
  return records.back();
}

void ResultPartition::close() {
  for (auto& [tenant, results] : results_) {
    results.account->unread_bytes -= std::exchange(results.unread_bytes, 0);
  }
  for (const auto& [tenant, byte_count] : stream_entry_bytes_) {
    accounts_.get_account(tenant).stream_entry_bytes -= byte_count;
  }
  uncommitted_results_.clear();
  unlink();
}

size_t ResultPartition::count_results_and_streams() const {
  size_t count = streams_.size();
  for (const auto& [tenant, results] : results_) {
    count += results.records.size();
  }
  return count;
}

SinkStream* ResultPartition::find_stream(uint64_t stream_id) {
  const auto stream = streams_.find(stream_id);
  return stream == streams_.end() ? nullptr : &stream->second;
}

SinkStream& ResultPartition::get_stream(uint64_t stream_id, const StreamInfo& info) {
  const auto [position, is_new] = streams_.try_emplace(stream_id);
  SinkStream& stream = position->second;
  if (is_new) {
    stream.id = stream_id;
    stream.info = info;
    stream.first_index = log_.get_next_index(id_);
    stream.tenant = &accounts_.get_account(info.tenant);
    if (const auto ended = std::ranges::find(fence_.ended_streams, stream_id, &EndedStream::id);
        ended != fence_.ended_streams.end()) {
      advance_stream(stream, {ended->result_count}, {}, true);
    }
    stream.expected.emplace();
    stream.tenant->stream_entry_bytes += get_stream_entry_bytes(info);
    stream_entry_bytes_[info.tenant] += get_stream_entry_bytes(info);
  }
  return stream;
}

SinkStream& ResultPartition::get_route_stream(const RouteOpen& open) {
  const bool has_finished = find_stream(open.stream_id) == nullptr && open.min_final_count != 0 &&
                            open.creation_epoch < fence_.known_creation_epoch;
  SinkStream& stream = get_stream(open.stream_id, open.stream);
  if (has_finished && !stream.is_ended) {
    advance_stream(stream, {open.min_final_count}, {}, true);
  }
  return stream;
}

StreamEpoch ResultPartition::find_known_creation_epoch(const FinishedStreams& finished) const {
  const std::vector<UnfinishedStream>& unfinished = finished.unfinished_streams;
  for (const UnfinishedStream& stream : unfinished) {
    const auto known = streams_.find(stream.id);
    // A failover forgets a stream that has no entry yet.
    if (known == streams_.end() || known->second.entry_index == 0) {
      return stream.creation_epoch;
    }
  }
  return unfinished.size() < FinishedStreams::kMaxUnfinishedCount ? finished.epoch : unfinished.back().creation_epoch;
}

void ResultPartition::erase_stream(const SinkStream& stream) {
  stream.tenant->stream_entry_bytes -= get_stream_entry_bytes(stream.info);
  stream_entry_bytes_[stream.info.tenant] -= get_stream_entry_bytes(stream.info);
  streams_.erase(uint64_t{stream.id});
}

void ResultPartition::set_route(SinkStream& stream, SinkRoute* route) {
  stream.route = route;
  stream.is_unreleased |= route != nullptr;
  first_route_time_ = first_route_time_.value_or(context_.loop.get_time());
  update_idle_list(stream);
}

void ResultPartition::update_idle_list(SinkStream& stream) {
  stream.unlink();
  if (stream.route == nullptr && stream.retained_bytes == 0) {
    stream.idle_time = context_.loop.get_time();
    idle_streams_.push(stream);
  }
  if (needs_entry_after_fence(stream)) {
    unrenewed_stream_ids_.insert(stream.id);
  }
}

EntryIndex ResultPartition::append_entry(EntryHeader header) {
  const auto writer = log_.begin_release_entry(id_);
  if (writer == nullptr) {
    return 0;
  }
  // Each entry replaces the older ones of its key.
  header.releases.push_back({header.key, log_.get_next_index(id_)});
  return writer->finish(header);
}

EntryIndex ResultPartition::append_stream_entry(SinkStream& stream) {
  if (stream.entry_index == 0 && !record_generation_reuse(stream.info)) {
    return 0;
  }
  const Bytes metadata =
      encode(StreamEntry{stream.info, stream.epoch, stream.appended, stream.is_ended, stream.prefix,
                         stream.analysis_revision, stream.pipeline_version, stream.first_index, stream.origin_id});
  const EntryIndex index = append_entry({.key = stream.id, .metadata = metadata});
  stream.logged = index == 0 ? stream.logged : stream.appended;
  stream.entry_index = std::max(stream.entry_index, index);
  return index;
}

EntryHeader ResultPartition::make_result_header(const SinkStream& stream, ResultEntry& entry) const {
  entry.stream_id = stream.id;
  entry.stream = stream.info;
  entry.position = stream.appended;
  entry.start_index = stream.has_new_result ? 0 : *start_indexes_.rbegin();
  entry.wall_time_s = static_cast<uint32_t>(context_.loop.get_wall_time_s());
  return {.key = get_tenant_key(stream.info.tenant, Kind::kResult), .metadata = encode_temporary(entry)};
}

void ResultPartition::record_appended(SinkStream& stream, const ResultEntry& entry, uint64_t byte_count,
                                      Slice cached_payload) {
  stream.appended = entry.position.get_next(entry.is_partial());
  stream.prefix = entry.prefix;
  stream.origin_id = entry.get_origin_id();
  stream.has_new_result = true;
  stream.is_ended = entry.is_last;
  stream.abandoned_piece_count = entry.is_partial() ? stream.abandoned_piece_count : 0;
  stream.retained_bytes += get_log_bytes(byte_count);
  uncommitted_results_.push_back({&stream, std::move(cached_payload)});
}

void ResultPartition::append_result(SinkStream& stream, EntryWriter& writer, uint64_t byte_count, ResultEntry entry,
                                    const Slice& cached_payload) {
  writer.finish(make_result_header(stream, entry));
  record_appended(stream, entry, byte_count, cached_payload);
}

bool ResultPartition::append_whole_result(SinkStream& stream, const Slice& payload, bool is_last, uint64_t origin_id) {
  ResultEntry entry{.is_last = is_last, .origin_id = origin_id};
  if (log_.append_entry(id_, payload, make_result_header(stream, entry), choose_space_class(log_.get_usage(id_))) ==
      0) {
    return false;
  }
  record_appended(stream, entry, payload.size(), cache_payload(payload));
  return true;
}

Slice ResultPartition::cache_payload(const Slice& payload) const {
  BufferPool& pool = context_.pool;
  return pool.get_available_bytes(Reserve::kForward) > 0 ? pool.retain(Reserve::kForward, payload) : Slice();
}

ResultPartition::Records::const_iterator ResultPartition::find_after(const Records& records, EntryIndex index) {
  // Readers are usually at the end.
  if (records.empty() || records.back().index <= index) {
    return records.end();
  }
  return std::ranges::upper_bound(records, index, {}, &ResultRecord::index);
}

uint64_t ResultPartition::count_bytes_from(const Records& records, const Records::const_iterator& first) {
  return first == records.end() ? 0 : records.back().tenant_offset + records.back().byte_count - first->tenant_offset;
}

const ResultRecord* ResultPartition::find_next_result(const std::string& tenant, EntryIndex index) const {
  const ResultRecord* next = nullptr;
  for (const auto& [name, results] : results_) {
    const Records& records = results.records;
    if (const auto result = tenant.empty() || tenant == name ? find_after(records, index) : records.end();
        result != records.end() && (next == nullptr || result->index < next->index)) {
      next = &*result;
    }
  }
  return next;
}

ResultHeader ResultPartition::describe_result(const ResultRecord& result) const {
  return {.cursor = {id_, result.index},
          .stream = result.stream->info,
          .sequence = result.sequence,
          .is_last = result.is_last,
          .byte_count = result.byte_count,
          .piece_index = result.piece_index,
          .is_partial = result.is_partial,
          .continues_line = result.continues_line,
          .stream_id = result.stream->id,
          .result_offset = result.result_offset,
          .origin_id = result.origin_id,
          .start_index = !result.has_start_index ? 0 : *std::prev(start_indexes_.lower_bound(result.index))};
}

std::optional<ResultsMissing> ResultPartition::find_next_gap(const std::string& tenant, EntryIndex index) const {
  if (index >= last_gap_index_) {
    return std::nullopt;
  }
  std::optional<ResultsMissing> next;
  for (const EntryIndex recovery_index : {recovery_index_, ingress_recovery_index_}) {
    if (index < recovery_index && (!next || recovery_index < next->cursor.index)) {
      next = {.cause = ResultsMissing::Cause::kRecovered, .cursor = {id_, recovery_index}};
    }
  }
  const uint64_t tenant_key = get_tenant_key(tenant, Kind::kTrim);
  for (const auto& [key, trim] : trims_) {
    if ((tenant.empty() || key == tenant_key) && index < trim.last_index &&
        (!next || trim.last_index < next->cursor.index)) {
      next = {.cursor = {id_, trim.last_index}, .stream = {.tenant = trim.tenant}, .wall_time_s = trim.wall_time_s};
    }
  }
  return next;
}

void ResultPartition::describe_deleted_stream(const std::string& tenant, const std::string& name,
                                              ResultsMissing& deletion) const {
  std::vector<const SinkStream*> generations;
  std::pair<uint32_t, uint64_t> latest_position;
  deletion.is_stream_deleted = true;
  for (const auto& [stream_id, stream] : streams_) {
    if (stream.info.name != name || (!tenant.empty() && stream.info.tenant != tenant)) {
      continue;
    }
    generations.push_back(&stream);
    if (stream.retained_bytes > 0) {
      deletion.is_stream_deleted = false;
    } else if (stream.committed != ResultPosition{}) {
      latest_position = std::max(latest_position, {stream.info.generation, stream.committed.sequence});
    }
  }
  std::tie(deletion.stream.generation, deletion.next_sequence) = latest_position;
  std::ranges::sort(generations, std::greater(), [](const SinkStream* stream) { return stream->info.generation; });
  generations.resize(std::min(generations.size(), ResultsMissing::kMaxPrefixCount));
  for (const SinkStream* stream : generations) {
    DeletedPrefix& prefix = deletion.deleted_prefixes.emplace_back(
        DeletedPrefix{stream->id, stream->committed.sequence, stream->committed.piece_index});
    if (stream->retained_bytes > 0 && stream->results != nullptr) {
      const Records& records = stream->results->records;
      const auto first =
          std::ranges::find(find_after(records, deletion.cursor.index), records.end(), stream, &ResultRecord::stream);
      prefix = first == records.end() ? prefix : DeletedPrefix{stream->id, first->sequence, first->piece_index};
    }
  }
}

bool ResultPartition::is_rolled_back(const std::string& tenant, EntryIndex index) const {
  if (index <= old_trim_index_ || index >= get_start_index(&PartitionInfo::index_offset)) {
    return false;
  }
  // Any other cursor is that of a retained result, of a notice or of a deleted result.
  const ResultRecord* next = find_next_result(tenant, index - 1);
  return (next == nullptr || next->index > index + 1) && index != recovery_index_ && index != ingress_recovery_index_ &&
         std::ranges::count(notice_cursors_, index) == 0 && std::ranges::none_of(trims_, [&](const auto& trim) {
           return index <= trim.second.last_index && (tenant.empty() || tenant == trim.second.tenant);
         });
}

ResultsMissing ResultPartition::report_rollback(const std::string& tenant, EntryIndex index) {
  const EntryIndex start_index = get_start_index(&PartitionInfo::index_offset);
  const ResultRecord* next = find_next_result(tenant, index);
  const EntryIndex cursor = next == nullptr ? start_index : std::min(start_index, next->index - 1);
  if (cursor == start_index && std::ranges::count(notice_cursors_, cursor) == 0) {
    // If the log cannot take the entry, the notice can come again after the next start.
    std::vector<EntryIndex> cursors = notice_cursors_;
    if (cursors.size() == kMaxNoticeCursorCount) {
      cursors.erase(cursors.begin());
    }
    cursors.push_back(cursor);
    if (append_entry({.key = static_cast<uint64_t>(Kind::kNoticeCursors), .metadata = encode(cursors)}) != 0) {
      notice_cursors_ = std::move(cursors);
    }
  }
  return {.cause = ResultsMissing::Cause::kRecovered, .cursor = {id_, cursor}};
}

std::optional<ResultsMissing> ResultPartition::find_lost_results(const ResultRecord& result) const {
  const auto lost = first_lost_sequences_.find(result.index);
  if (lost == first_lost_sequences_.end()) {
    return std::nullopt;
  }
  return ResultsMissing{.cause = ResultsMissing::Cause::kLost,
                        .cursor = {id_, result.index},
                        .stream = result.stream->info,
                        .first_sequence = lost->second,
                        .last_sequence = result.sequence - (result.piece_index == 0 ? 1 : 0),
                        .stream_id = result.stream->id,
                        .origin_id = result.origin_id};
}

EntryIndex ResultPartition::get_cursor(uint64_t consumer_id) const {
  const auto cursor = cursors_.find(consumer_id);
  return cursor == cursors_.end() ? 0 : cursor->second;
}

bool ResultPartition::append_cursor(uint64_t consumer_id, EntryIndex index) {
  // The entry replaces an uncommitted one of another link, which may be higher.
  const auto uncommitted = uncommitted_cursors_.find(consumer_id);
  index = std::max(index, uncommitted == uncommitted_cursors_.end() ? get_cursor(consumer_id) : uncommitted->second);
  if (append_entry({.key = get_cursor_key(consumer_id), .metadata = encode(index)}) == 0) {
    return false;
  }
  uncommitted_cursors_[consumer_id] = index;
  return true;
}

void ResultPartition::count_unread_bytes(std::map<std::string, std::map<uint64_t, uint64_t>>& counts) const {
  for (const auto& [tenant, results] : results_) {
    for (const uint64_t consumer_id : results.account->consumer_ids) {
      counts[tenant][consumer_id] +=
          count_bytes_from(results.records, find_after(results.records, get_cursor(consumer_id)));
    }
  }
}

EntryIndex ResultPartition::get_read_index(const TenantAccount& account) const {
  EntryIndex index = account.consumer_ids.empty() ? 0 : UINT64_MAX;
  for (const uint64_t consumer_id : account.consumer_ids) {
    index = std::min(index, get_cursor(consumer_id));
  }
  return index;
}

void ResultPartition::update_accounts() {
  for (auto& [tenant, results] : results_) {
    const Records& records = results.records;
    const auto first = find_after(records, get_read_index(*results.account));
    set_unread_bytes(results, get_log_bytes(count_bytes_from(records, first), records.end() - first));
    auto& read_times = results.read_times;
    const EntryIndex read_index = first == records.begin() ? 0 : std::prev(first)->index;
    // A new consumer has not read them. Rounding bounds the number of times.
    read_times.erase(read_times.upper_bound(read_index), read_times.end());
    const TimePoint time = std::chrono::ceil<std::chrono::seconds>(context_.loop.get_time());
    if (!read_times.empty() && read_times.rbegin()->second == time) {
      read_times.erase(std::prev(read_times.end()));
    }
    read_times.try_emplace(read_index, time);
  }
}

void ResultPartition::set_unread_bytes(TenantResults& results, uint64_t unread_bytes) {
  results.account->replace_unread_bytes(results.unread_bytes, unread_bytes, context_.loop.get_time());
  results.unread_bytes = unread_bytes;
}

size_t ResultPartition::release_results(Duration retention, EntryIndex max_index, size_t max_count) {
  size_t count = 0;
  for (auto& [tenant, results] : results_) {
    count += trim_results(tenant, results, retention, max_index, max_count - count);
  }
  std::erase_if(results_, [this](const auto& entry) {
    EAGERPIPE_CHECK(!entry.second.records.empty() || entry.second.unread_bytes == 0);
    return entry.second.records.empty() && stream_entry_bytes_.at(entry.first) == 0;
  });

  const ClusterMap& map = context_.map.get();
  std::erase_if(cursors_, [&](const auto& cursor) {
    // A consumer that is newer than this shard's map is not deleted.
    const uint64_t key = get_cursor_key(cursor.first);
    return cursor.first <= map.version && std::ranges::count(map.consumers, cursor.first, &ConsumerInfo::id) == 0 &&
           append_entry({.key = key, .releases = {{key, log_.get_next_index(id_) + 1}}}) != 0;
  });
  return count;
}

bool ResultPartition::awaits_comparison(const SinkStream& stream) const {
  // Results that were unread at an upgrade can fill the log. A stream without a route must not keep it full while other
  // streams have routes.
  constexpr Duration kFullLogTimeout = 1min;
  return stream.analysis_revision != kAnalysisRevision && !stream.is_ended &&
         (scale_retention(1h, log_.get_usage(id_)) > 0s ||
          (!stream.is_compared && (stream.route != nullptr || !first_route_time_ ||
                                   context_.loop.get_time() - *first_route_time_ < kFullLogTimeout)));
}

size_t ResultPartition::trim_results(const std::string& tenant, TenantResults& results, Duration retention,
                                     EntryIndex max_index, size_t max_count) {
  EntryIndex expired_index = 0;
  for (const auto& [index, time] : results.read_times) {
    if (retention >= 1s && context_.loop.get_time() - time < retention) {
      break;
    }
    expired_index = index;
  }
  Records& records = results.records;
  size_t count = 0;
  for (; count < std::min(records.size(), max_count); ++count) {
    const ResultRecord& record = records[count];
    if (record.index > std::min(expired_index, max_index) || awaits_comparison(*record.stream) ||
        (ResultPosition{record.sequence, record.piece_index} >= record.stream->logged &&
         append_stream_entry(*record.stream) == 0)) {
      break;
    }
  }
  if (count == 0) {
    return 0;
  }
  const TrimEntry trim{tenant, records[count - 1].index, records[count - 1].wall_time_s};
  const uint64_t key = get_tenant_key(tenant, Kind::kTrim);
  const uint64_t block_key = trim_blocks_.choose_block(tenant);
  const Bytes metadata = trim_blocks_.encode_block(block_key, trim, trims_);
  EntryHeader header{block_key, metadata, {{get_tenant_key(tenant, Kind::kResult), trim.last_index + 1}}};
  if (block_key != key) {
    // A trim of version 0.1.0 is in no block.
    header.releases.push_back({key, log_.get_next_index(id_)});
  }
  if (append_entry(std::move(header)) == 0) {
    return 0;
  }
  trim_blocks_.add_tenant(block_key, tenant);
  trims_[key] = trim;
  results.read_times.erase(results.read_times.begin(), results.read_times.upper_bound(trim.last_index));
  last_gap_index_ = std::max(last_gap_index_, trim.last_index);
  for (size_t i = 0; i < count; ++i, records.pop_front()) {
    SinkStream& stream = *records.front().stream;
    stream.retained_bytes -= get_log_bytes(records.front().byte_count);
    update_idle_list(stream);
    first_lost_sequences_.erase(records.front().index);
  }
  return count;
}

bool ResultPartition::has_idle_stream(Duration min_idle_time) {
  if (idle_streams_.empty()) {
    return false;
  }
  SinkStream& oldest = idle_streams_.pop();
  idle_streams_.push_front(oldest);
  return context_.loop.get_time() - oldest.idle_time > min_idle_time;
}

std::vector<uint64_t> ResultPartition::take_idle_streams(Duration min_idle_time, size_t max_count) {
  std::vector<uint64_t> stream_ids;
  while (stream_ids.size() < max_count && has_idle_stream(min_idle_time)) {
    SinkStream& stream = idle_streams_.pop();
    stream_ids.push_back(stream.id);
    update_idle_list(stream);
  }
  return stream_ids;
}

std::vector<uint64_t> ResultPartition::take_unrouted_streams(size_t max_count) {
  constexpr Duration kScanInterval = 2s;
  std::vector<uint64_t> stream_ids;
  if (context_.loop.get_time() < unrouted_scan_time_) {
    return stream_ids;
  }
  unrouted_scan_time_ = context_.loop.get_time() + kScanInterval;
  auto position = streams_.lower_bound(unrouted_scan_id_);
  for (; position != streams_.end() && stream_ids.size() < max_count; ++position) {
    if (position->second.route == nullptr && !position->second.is_ended) {
      stream_ids.push_back(position->first);
    }
  }
  unrouted_scan_id_ = position == streams_.end() ? 0 : position->first;
  needs_unrouted_scan_ &= position != streams_.end();
  return stream_ids;
}

void ResultPartition::restart_unrouted_scan() {
  needs_unrouted_scan_ = has_restarted(context_.map.get().sink_partitions[id_]);
  unrouted_scan_id_ = 0;
}

void ResultPartition::release_streams(const FinishedStreams& finished) {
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
      log_.get_capacity_bytes() / kEndedStreamsDivisor / context_.map.get().sink_partitions.size();
  const uint64_t max_ended_count = std::min(kMaxEndedStreamCount, list_bytes / sizeof(EndedStream));
  for (std::span rest(streams); !rest.empty();) {
    const auto batch = rest.first(std::min(rest.size(), kStreamCountPerFence));
    EntryHeader header{.key = static_cast<uint64_t>(Kind::kPartitionFence)};
    for (const SinkStream* stream : batch) {
      header.releases.push_back({stream->id, log_.get_next_index(id_)});
      if (stream->is_ended) {
        fence.ended_streams.push_back({stream->id, stream->committed.sequence});
      }
    }
    while (fence.ended_streams.size() > max_ended_count) {
      fence.ended_streams.erase(fence.ended_streams.begin());
    }
    const Bytes metadata = encode(fence);
    header.metadata = metadata;
    const EntryIndex index = append_entry(std::move(header));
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

size_t ResultPartition::renew_stream_entries(size_t max_count) {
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
