#include "sink/result_partition.h"

#include <algorithm>
#include <optional>

#include <xxhash.h>

namespace eagerpipe {
namespace {

// The kinds of entry, in the low bits of its key. Their metadata is stored data: a new field needs serialize_appended.
enum EntryKind : uint8_t { kStream = 0, kResult = 1, kCursor = 2, kTrim = 3 };

/// Entries of version 0.1.0 continue with a list of hops and 9 more bytes, which are ignored.
struct StreamEntry {
  StreamInfo info;
  StreamEpoch epoch;
  uint64_t result_count = 0;
  bool is_ended = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(info, epoch, result_count, is_ended);
  }
};

struct ResultEntry {
  uint64_t stream_id = 0;
  uint64_t sequence = 0;
  uint32_t wall_time_s = 0;
  bool is_last = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(stream_id, sequence, wall_time_s, is_last);
  }
};

uint64_t get_tenant_key(const std::string& tenant, EntryKind kind) {
  return (XXH3_64bits(tenant.data(), tenant.size()) & ~kEntryKindMask) | kind;
}

constexpr int kConsumerIdShift = 3;

uint64_t get_cursor_key(uint64_t consumer_id) {
  return consumer_id << kConsumerIdShift | kCursor;
}

}  // namespace

ResultPartition::ResultPartition(const ShardContext& context, ReplicatedLog& log, PartitionId id)
    : context_(context), log_(log), id_(id) {
  // A stream's entry may follow its results, which need its tenant.
  for (const bool loads_streams : {true, false}) {
    log.visit_entries(id, [&](const EntryView& entry) {
      if (((entry.key & kEntryKindMask) == kStream) == loads_streams) {
        apply(entry);
      }
    });
  }
  committed_index_ = log.get_next_index(id) - 1;
}

SinkStream& ResultPartition::get_stream(uint64_t stream_id, const StreamInfo& info) {
  const auto [position, is_new] = streams_.try_emplace(stream_id);
  if (is_new) {
    position->second = {.id = stream_id, .info = info, .last_result_time = context_.loop.get_time()};
  }
  return position->second;
}

ResultPartition::Commit ResultPartition::apply(const EntryView& entry) {
  committed_index_ = entry.index;
  // An entry without metadata only releases others.
  if (entry.metadata.empty()) {
    return {};
  }
  const uint64_t kind = entry.key & kEntryKindMask;
  if (kind == kCursor) {
    const uint64_t consumer_id = entry.key >> kConsumerIdShift;
    cursors_[consumer_id] = std::max(cursors_[consumer_id], decode<EntryIndex>(entry.metadata));
    return {.consumer_id = consumer_id};
  }
  SinkStream* stream = nullptr;
  if (kind == kStream) {
    const auto state = decode<StreamEntry>(entry.metadata);
    stream = &get_stream(entry.key, state.info);
    stream->epoch = std::max(stream->epoch, state.epoch);
    stream->logged_count = std::max(stream->logged_count, state.result_count);
    stream->committed_count = std::max(stream->committed_count, state.result_count);
    stream->is_ended |= state.is_ended;
  } else {
    const auto result = decode<ResultEntry>(entry.metadata);
    const auto position = streams_.find(result.stream_id);
    if (position == streams_.end()) {
      return {};
    }
    stream = &position->second;
    stream->committed_count = std::max(stream->committed_count, result.sequence + 1);
    stream->is_ended |= result.is_last;
    stream->last_result_time = context_.loop.get_time();
    ++stream->retained_count;
    Results& results = results_[stream->info.tenant];
    const uint64_t offset = results.empty() ? 0 : results.back().tenant_offset + results.back().byte_count;
    results.push_back(
        {entry.index, stream, result.sequence, entry.payload_bytes, offset, result.wall_time_s, result.is_last});
  }
  stream->appended_count = std::max(stream->appended_count, stream->committed_count);
  return {.stream = stream, .is_result = kind == kResult};
}

EntryIndex ResultPartition::append_entry(uint64_t key, ByteView metadata, std::initializer_list<Release> releases) {
  const auto writer = log_.begin_release_entry(id_);
  if (writer == nullptr) {
    return 0;
  }
  EntryHeader header{.key = key, .metadata = metadata, .releases = releases};
  // Each entry replaces the older ones of its key.
  header.releases.push_back({key, log_.get_next_index(id_)});
  return writer->finish(header);
}

EntryIndex ResultPartition::append_stream_entry(SinkStream& stream) {
  const StreamEntry entry{stream.info, stream.epoch, stream.appended_count, stream.is_ended};
  const EntryIndex index = append_entry(stream.id, encode_temporary(entry), {});
  stream.logged_count = index == 0 ? stream.logged_count : stream.appended_count;
  return index;
}

bool ResultPartition::append_cursor(uint64_t consumer_id, EntryIndex index) {
  return append_entry(get_cursor_key(consumer_id), encode_temporary(index), {}) != 0;
}

void ResultPartition::append_result(SinkStream& stream, EntryWriter& writer, bool is_last) {
  const ResultEntry entry{stream.id, stream.appended_count++, static_cast<uint32_t>(context_.loop.get_wall_time_s()),
                          is_last};
  stream.is_ended = is_last;
  writer.finish({.key = get_tenant_key(stream.info.tenant, kResult), .metadata = encode_temporary(entry)});
}

ResultPartition::Results::const_iterator ResultPartition::find_after(const Results& results, EntryIndex index) {
  // Readers are usually at the end.
  if (results.empty() || results.back().index <= index) {
    return results.end();
  }
  return std::ranges::upper_bound(results, index, {}, &ResultRecord::index);
}

const ResultRecord* ResultPartition::find_next_result(const std::string& tenant, EntryIndex index) const {
  const ResultRecord* next = nullptr;
  for (const auto& [name, results] : results_) {
    if (const auto result = tenant.empty() || tenant == name ? find_after(results, index) : results.end();
        result != results.end() && (next == nullptr || result->index < next->index)) {
      next = &*result;
    }
  }
  return next;
}

EntryIndex ResultPartition::get_cursor(uint64_t consumer_id) const {
  const auto cursor = cursors_.find(consumer_id);
  return cursor == cursors_.end() ? 0 : cursor->second;
}

uint64_t ResultPartition::count_unread_bytes(const ConsumerInfo& consumer) const {
  uint64_t byte_count = 0;
  for (const auto& [tenant, results] : results_) {
    const auto first = find_after(results, get_cursor(consumer.id));
    if ((consumer.tenant.empty() || consumer.tenant == tenant) && first != results.end()) {
      byte_count += results.back().tenant_offset + results.back().byte_count - first->tenant_offset;
    }
  }
  return byte_count;
}

void ResultPartition::release_entries(const SinkSettings& settings) {
  for (auto& [tenant, results] : results_) {
    trim_results(tenant, results, settings.retention);
  }
  std::erase_if(results_, [](const auto& entry) { return entry.second.empty(); });

  const ClusterMap& map = context_.map.get();
  const auto release_key = [this](uint64_t key) {
    return append_entry(key, {}, {{key, log_.get_next_index(id_) + 1}}) != 0;
  };
  std::erase_if(cursors_, [&](const auto& cursor) {
    // A consumer that is newer than this shard's map is not deleted.
    return cursor.first <= map.version && std::ranges::count(map.consumers, cursor.first, &ConsumerInfo::id) == 0 &&
           release_key(get_cursor_key(cursor.first));
  });
  const bool is_ingress_active = map.ingress_partitions[id_].state == PartitionState::kActive;
  const TimePoint now = context_.loop.get_time();
  for (auto position = streams_.begin(); position != streams_.end();) {
    SinkStream& stream = position->second;
    // An ingress partition that returns may replay a stream whose end it has not logged.
    stream.last_result_time = is_ingress_active ? stream.last_result_time : now;
    const bool is_expired = stream.is_ended && stream.retained_count == 0 && stream.route == nullptr &&
                            now - stream.last_result_time > settings.tombstone_lifetime;
    position = is_expired && release_key(stream.id) ? streams_.erase(position) : std::next(position);
  }
}

void ResultPartition::trim_results(const std::string& tenant, Results& results, Duration retention) {
  std::optional<EntryIndex> min_cursor;
  for (const ConsumerInfo& consumer : context_.map.get().consumers) {
    if (consumer.tenant.empty() || consumer.tenant == tenant) {
      min_cursor = std::min(min_cursor.value_or(UINT64_MAX), get_cursor(consumer.id));
    }
  }
  const int64_t max_wall_time_s = context_.loop.get_wall_time_s() - retention / 1s;
  auto end = results.begin();
  for (; end != results.end() && end->index <= min_cursor.value_or(0) && end->wall_time_s <= max_wall_time_s; ++end) {
    if (end->sequence >= end->stream->logged_count && append_stream_entry(*end->stream) == 0) {
      break;
    }
  }
  if (end != results.begin() && append_entry(get_tenant_key(tenant, kTrim), {},
                                             {{get_tenant_key(tenant, kResult), std::prev(end)->index + 1}}) != 0) {
    std::for_each(results.begin(), end, [](const ResultRecord& result) { --result.stream->retained_count; });
    results.erase(results.begin(), end);
  }
}

}  // namespace eagerpipe
