#include "sink/result_partition.h"

#include <algorithm>
#include <tuple>

#include "base/error.h"
#include "base/object_bytes.h"
#include "sink/sink_route.h"

namespace eagerpipe {
namespace {

using Kind = SinkEntryKind;

ResultRecord make_record(SinkStream& stream, const ResultEntry& result, uint64_t byte_count) {
  return {.stream = &stream,
          .sequence = result.position.sequence,
          .result_offset = result.result_offset,
          .origin_id = result.get_origin_id(),
          .byte_count = static_cast<uint32_t>(byte_count),
          .wall_time_s = result.wall_time_s,
          .piece_index = result.position.piece_index,
          .is_last = result.is_last,
          .is_partial = result.is_partial(),
          .continues_line = result.continues_line,
          .has_start_index = result.start_index != 0};
}

}  // namespace

ResultPartition::ResultPartition(const ShardContext& context, ReplicatedLog& log, TenantAccounts& accounts,
                                 PartitionId id)
    : log_(context, log, id), cursors_(log_, accounts), streams_(log_, accounts, gaps_) {
  // No disks have indexes below those of the partition's creation.
  if (log_.has_restarted()) {
    start_indexes_.insert(log_.get_start_index());
  }
}

bool ResultPartition::load_entries(size_t max_count) {
  // Results go last, because they need their streams' entries, which may follow them.
  if (!log_.log.visit_next_entries(log_.id, loaded_index_, max_count,
                                   [this](const EntryView& entry) { load_entry(entry); }) ||
      !log_.log.visit_next_entries(log_.id, loaded_result_index_, max_count,
                                   [this](const EntryView& entry) { load_result(entry); })) {
    return false;
  }
  complete_loading();
  return true;
}

void ResultPartition::load_entry(const EntryView& entry) {
  const Kind kind = get_sink_entry_kind(entry.key);
  if (kind == Kind::kTrim || kind == Kind::kIngressRecovery || kind == Kind::kNoticeCursors) {
    gaps_.load_entry(entry);
  } else if (entry.metadata.empty()) {
    return;
  } else if (kind == Kind::kStream) {
    streams_.load_stream_entry(entry);
  } else if (kind == Kind::kPartitionFence) {
    streams_.load_fence_entry(entry);
  } else if (kind == Kind::kCursor) {
    cursors_.apply_entry(entry);
  }
}

void ResultPartition::load_result(const EntryView& entry) {
  if (get_sink_entry_kind(entry.key) != Kind::kResult) {
    return;
  }
  const auto result = decode<ResultEntry>(entry.metadata);
  start_indexes_.insert(result.start_index);
  const auto is_untrimmed = [&](const StreamInfo& stream) {
    const TrimEntry* trim = gaps_.find_trim(stream.tenant);
    return trim == nullptr || trim->last_index < entry.index;
  };
  SinkStream* stream = streams_.find_stream(result.stream_id);
  // Only a recovery can have lost the stream's entry. A released result may also reappear without it.
  if (stream == nullptr && result.stream && entry.index < gaps_.get_recovery_index() && is_untrimmed(*result.stream)) {
    stream = &streams_.get_stream(result.stream_id, *result.stream);
    stream->first_index = entry.index;
  }
  if (stream == nullptr || entry.index < stream->first_index) {
    reappeared_keys_.insert(entry.key);
    return;
  }
  if (!stream->expected && gaps_.find_trim(stream->info.tenant) == nullptr) {
    stream->expected.emplace();
  }
  stream->is_unreleased = stream->is_unreleased || is_untrimmed(stream->info);
  stream->retained_bytes += get_log_bytes(entry.payload_bytes);
  stream->advance_to(result.position.get_next(result.is_partial()), result.prefix, result.is_last);
  if (stream->origin_id == 0 || entry.index > stream->entry_index) {
    stream->origin_id = result.get_origin_id();
  }
  ResultRecord record = make_record(*stream, result, entry.payload_bytes);
  record.index = entry.index;
  add_record(record);
}

void ResultPartition::complete_loading() {
  for (const auto& [tenant, results] : results_) {
    gaps_.bound_old_trim_by_result(tenant, results.records.find_next_record(0)->index);
  }
  for (const ConsumerInfo& consumer : log_.context.map.get().consumers) {
    if (cursors_.has_cursor(consumer.id)) {
      gaps_.bound_old_trims_by_cursor(consumer.tenant, get_cursor(consumer.id));
    }
  }
  gaps_.complete_loading();
  streams_.complete_loading();
  update_accounts();
}

void ResultPartition::prefetch_for_commit(size_t depth) const {
  // A group of commits seldom has more results of one partition.
  constexpr size_t kMaxResultCount = 2;
  for (size_t i = 0; i < std::min(uncommitted_results_.size(), kMaxResultCount); ++i) {
    if (depth == 0) {
      uncommitted_results_.prefetch_slot(i);
      continue;
    }
    const auto& [record, payload] = uncommitted_results_[i];
    const SinkStream* const stream = record.stream;
    if (depth == 1) {
      prefetch_object(stream);
      payload.prefetch();
    } else if (depth == 2) {
      prefetch_object(stream->results);
      prefetch_object(stream->route);
    } else {
      if (stream->results != nullptr) {
        stream->results->records.prefetch_for_append(stream->template_hint);
      }
      if (stream->route != nullptr) {
        stream->route->prefetch_for_commit();
      }
    }
  }
}

ResultPartition::Commit ResultPartition::apply(const EntryView& entry) {
  log_.committed_index = entry.index;
  // The other kinds took effect when they were appended.
  const Kind kind = get_sink_entry_kind(entry.key);
  if (kind == Kind::kCursor && !entry.metadata.empty()) {
    const uint64_t consumer_id = cursors_.apply_entry(entry);
    update_accounts();
    return {.consumer_id = consumer_id};
  }
  if (kind == Kind::kIngressRecovery) {
    gaps_.load_entry(entry);
    return {.has_new_gap = true};
  }
  if (kind == Kind::kStream) {
    SinkStream* stream = streams_.find_stream(entry.key);
    if (stream != nullptr) {
      // The entry is ahead of the results if the stream continues after lost ones.
      stream->committed = std::max(stream->committed, decode<StreamEntry>(entry.metadata).position);
    }
    return {.stream = stream};
  }
  if (kind != Kind::kResult) {
    return {};
  }
  EAGERPIPE_CHECK(!uncommitted_results_.empty());
  auto [record, cached_payload] = uncommitted_results_.pop_front();
  SinkStream& stream = *record.stream;
  EAGERPIPE_CHECK(read_object<uint64_t>(entry.metadata) == stream.id && record.byte_count == entry.payload_bytes);
  record.index = entry.index;
  stream.committed = record.get_position().get_next(record.is_partial);
  EAGERPIPE_CHECK(stream.committed <= stream.appended && stream.retained_bytes > 0);
  add_record(record);
  if (!record.is_partial) {
    log_.context.tracer->end_commit_wait(stream.id, record.sequence);
  }
  return {.stream = &stream, .result = record, .cached_payload = std::move(cached_payload)};
}

void ResultPartition::add_record(ResultRecord& record) {
  SinkStream& stream = *record.stream;
  record.follows_lost_results =
      gaps_.get_recovery_index() != 0 && stream.expected && *stream.expected < record.get_position();
  if (record.follows_lost_results) {
    first_lost_sequences_[record.index] = stream.expected->sequence;
  }
  stream.expected = record.get_position().get_next(record.is_partial);
  if (stream.results == nullptr) {
    stream.results = &results_[stream.info.tenant];
    stream.results->account = stream.tenant;
  }
  const uint64_t log_bytes = get_log_bytes(record.byte_count);
  stream.results->records.append_record(record, stream.template_hint);
  stream.results->set_unread_bytes(stream.results->unread_bytes + log_bytes, log_.get_time());
  retained_bytes_ += log_bytes;
  added_bytes_ += log_bytes;
}

void ResultPartition::close() {
  for (auto& [tenant, results] : results_) {
    results.account->unread_bytes -= std::exchange(results.unread_bytes, 0);
  }
  streams_.close();
  uncommitted_results_.clear();
  unlink();
}

size_t ResultPartition::count_blocks_and_streams() const {
  size_t count = streams_.get_count();
  for (const auto& [tenant, results] : results_) {
    count += results.records.get_block_count();
  }
  return count;
}

EntryHeader ResultPartition::make_result_header(const SinkStream& stream, ResultEntry& entry) const {
  entry.stream_id = stream.id;
  entry.stream = stream.info;
  entry.position = stream.appended;
  entry.start_index = stream.has_new_result ? 0 : *start_indexes_.rbegin();
  entry.wall_time_s = static_cast<uint32_t>(log_.context.loop.get_wall_time_s());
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
  uncommitted_results_.push_back({make_record(stream, entry, byte_count), std::move(cached_payload)});
}

void ResultPartition::append_result(SinkStream& stream, EntryWriter& writer, uint64_t byte_count, ResultEntry entry,
                                    const Slice& cached_payload) {
  writer.finish(make_result_header(stream, entry));
  record_appended(stream, entry, byte_count, cached_payload);
}

bool ResultPartition::append_whole_result(SinkStream& stream, const Slice& payload, bool is_last, uint64_t origin_id) {
  ResultEntry entry{.is_last = is_last, .origin_id = origin_id};
  if (log_.log.append_entry(log_.id, payload, make_result_header(stream, entry),
                            choose_space_class(log_.log.get_usage(log_.id))) == 0) {
    return false;
  }
  record_appended(stream, entry, payload.size(), cache_payload(payload));
  return true;
}

Slice ResultPartition::cache_payload(const Slice& payload) const {
  BufferPool& pool = log_.context.pool;
  return pool.get_available_bytes(Reserve::kForward) > 0 ? pool.retain(Reserve::kForward, payload) : Slice();
}

std::optional<ResultRecord> ResultPartition::find_next_result(const std::string& tenant, EntryIndex index) const {
  if (!tenant.empty()) {
    const auto results = results_.find(tenant);
    return results == results_.end() ? std::nullopt : results->second.records.find_next_record(index);
  }
  std::optional<ResultRecord> next;
  for (const auto& [name, results] : results_) {
    if (const auto result = results.records.find_next_record(index); result && (!next || result->index < next->index)) {
      next = result;
    }
  }
  return next;
}

ResultHeader ResultPartition::describe_result(const ResultRecord& result) const {
  return {.cursor = {log_.id, result.index},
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

void ResultPartition::describe_deleted_stream(const std::string& tenant, const std::string& name,
                                              ResultsMissing& deletion) const {
  std::vector<const SinkStream*> generations;
  std::pair<uint32_t, uint64_t> latest_position;
  deletion.is_stream_deleted = true;
  for (const auto& [stream_id, pointer] : streams_.get_streams()) {
    const SinkStream& stream = *pointer;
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
      std::optional<ResultRecord> first = stream->results->records.find_next_record(deletion.cursor.index);
      while (first && first->stream != stream) {
        first = stream->results->records.find_next_record(first->index);
      }
      prefix = first ? DeletedPrefix{stream->id, first->sequence, first->piece_index} : prefix;
    }
  }
}

bool ResultPartition::is_rolled_back(const std::string& tenant, EntryIndex index) const {
  if (!gaps_.may_be_rolled_back(tenant, index)) {
    return false;
  }
  // Any other cursor is that of a retained result, or of a notice directly before one.
  const std::optional<ResultRecord> next = find_next_result(tenant, index - 1);
  return !next || next->index > index + 1;
}

std::optional<ResultsMissing> ResultPartition::find_lost_results(const ResultRecord& result) const {
  const auto lost = first_lost_sequences_.find(result.index);
  if (lost == first_lost_sequences_.end()) {
    return std::nullopt;
  }
  return ResultsMissing{.cause = ResultsMissing::Cause::kLost,
                        .cursor = {log_.id, result.index},
                        .stream = result.stream->info,
                        .first_sequence = lost->second,
                        .last_sequence = result.sequence - (result.piece_index == 0 ? 1 : 0),
                        .stream_id = result.stream->id,
                        .origin_id = result.origin_id};
}

void ResultPartition::count_unread_bytes(std::map<std::string, std::map<uint64_t, uint64_t>>& counts) const {
  for (const auto& [tenant, results] : results_) {
    for (const uint64_t consumer_id : results.account->consumer_ids) {
      counts[tenant][consumer_id] += results.records.split_at(get_cursor(consumer_id)).later_bytes;
    }
  }
}

void ResultPartition::update_accounts() {
  for (auto& [tenant, results] : results_) {
    results.set_read_index(cursors_.find_lowest_cursor(results.account->consumer_ids), log_.get_time());
  }
}

size_t ResultPartition::release_results(Duration retention, EntryIndex max_index, size_t max_count) {
  added_bytes_ = 0;
  size_t count = 0;
  for (auto& [tenant, results] : results_) {
    if (results.account->is_deleted) {
      results.set_read_index(log_.committed_index, log_.get_time());
    }
    const EntryIndex expired_index = std::min(max_index, results.find_expired_index(retention, log_.get_time()));
    count += trim_results(tenant, results, results.account->is_deleted ? UINT64_MAX : expired_index, max_count - count);
  }
  release_reappeared_results();
  std::erase_if(results_, [this](const auto& entry) {
    EAGERPIPE_CHECK(!entry.second.records.empty() || entry.second.unread_bytes == 0);
    return entry.second.records.empty() && !streams_.has_streams_of(entry.first);
  });
  cursors_.release_deleted_consumers();
  return count;
}

void ResultPartition::release_reappeared_results() {
  if (reappeared_keys_.empty()) {
    return;
  }
  for (const TenantInfo& tenant : log_.context.map.get().tenants) {
    const uint64_t key = get_tenant_key(tenant.name, Kind::kResult);
    const auto results = results_.find(tenant.name);
    if (tenant.is_deleted() && reappeared_keys_.contains(key) &&
        (results == results_.end() || results->second.records.empty()) &&
        gaps_.append_trim({tenant.name, log_.committed_index})) {
      reappeared_keys_.erase(key);
    }
  }
}

bool ResultPartition::awaits_comparison(const SinkStream& stream) const {
  // Results that were unread at an upgrade can fill the log. A stream without a route must not keep it full while other
  // streams have routes.
  constexpr Duration kFullLogTimeout = 1min;
  const std::optional<TimePoint> first_route_time = streams_.get_first_route_time();
  return stream.analysis_revision != kAnalysisRevision && !stream.is_ended && !stream.tenant->is_deleted &&
         (scale_retention(1h, log_.log.get_usage(log_.id)) > 0s ||
          (!stream.is_compared &&
           (stream.route != nullptr || !first_route_time || log_.get_time() - *first_route_time < kFullLogTimeout)));
}

size_t ResultPartition::trim_results(const std::string& tenant, TenantResults& results, EntryIndex max_index,
                                     size_t max_count) {
  absl::InlinedVector<ResultRecord, kPrefetchGroupSize> records;
  for (std::optional<ResultRecord> record;
       records.size() < max_count && max_index != 0 &&
       (record = results.records.find_next_record(records.empty() ? 0 : records.back().index)) &&
       record->index <= max_index;) {
    prefetch_object(record->stream);
    records.push_back(*record);
  }
  records.erase(std::ranges::find_if(records,
                                     [this](const ResultRecord& record) {
                                       SinkStream& stream = *record.stream;
                                       return awaits_comparison(stream) || (record.get_position() >= stream.logged &&
                                                                            streams_.append_stream_entry(stream) == 0);
                                     }),
                records.end());
  if (records.empty() || !gaps_.append_trim({tenant, records.back().index, records.back().wall_time_s})) {
    return 0;
  }
  results.remove_records(records.size(), records.back().index);
  for (const ResultRecord& record : records) {
    retained_bytes_ -= get_log_bytes(record.byte_count);
    record.stream->retained_bytes -= get_log_bytes(record.byte_count);
    if (record.stream->retained_bytes == 0) {
      streams_.update_idle_list(*record.stream);
    }
    if (record.follows_lost_results) {
      first_lost_sequences_.erase(record.index);
    }
  }
  return records.size();
}

}  // namespace eagerpipe
