#include "sim/cluster/history.h"

#include <algorithm>

#include "base/hash.h"
#include "sim/cluster/checksum_stage.h"

namespace eagerpipe::sim {
namespace {

/// Ingress learns of a recovery from the map. Until then it may accept chunks of a stream that cannot continue.
constexpr Duration kMapDeliveryTime = 2s;

}  // namespace

History::History(Simulation& simulation, const Schedule& schedule) : simulation_(simulation), schedule_(schedule) {
  for (const StreamPlan& plan : schedule.streams) {
    stream_indexes_[plan.name] = streams_.size();
    streams_.push_back({.contents = {{StreamModel(schedule, plan)}}});
  }
}

TimePoint History::get_due_time(size_t stream, uint64_t sequence) const {
  const ChunkPlan& chunk = schedule_.streams[stream].chunks[sequence];
  if (!chunk.follows_faults) {
    return load_start_time_ + chunk.due_time;
  }
  return fault_end_time_ ? *fault_end_time_ + chunk.due_time : TimePoint::max();
}

ChunkHeader History::get_chunk_header(size_t stream, uint64_t sequence) const {
  const std::vector<ChunkPlan>& chunks = schedule_.streams[stream].chunks;
  ChunkInfo chunk{
      .sequence = sequence, .byte_count = chunks[sequence].byte_count, .is_last = sequence + 1 == chunks.size()};
  for (const ChunkPlan& earlier : std::span(chunks).first(sequence)) {
    chunk.offset += earlier.byte_count;
  }
  return {chunk, streams_[stream].contents.back().model.content_ids[sequence]};
}

bool History::is_accepted_chunk(size_t stream, uint64_t sequence, ByteView bytes) const {
  Bytes expected(schedule_.streams[stream].chunks[sequence].byte_count);
  return std::ranges::any_of(streams_[stream].contents, [&](const Content& content) {
    content.model.fill_chunk(sequence, 0, expected);
    return sequence < content.attempt_times.size() && std::ranges::equal(bytes, expected);
  });
}

void History::record_opened(size_t stream, const StreamPosition& position) {
  Stream& state = streams_[stream];
  const uint64_t count = position.next_sequence;
  if (const Content& last = state.contents.back(); maps_.has_loss(kIngressRole, get_partition(stream))) {
    // The sink may have results of the chunks that ingress has lost.
    Content content{StreamModel(schedule_, schedule_.streams[stream]), last.attempt_times,
                    std::min(last.accepted_count, count), std::min(last.delivered_count, count)};
    content.model.content_ids = last.model.content_ids;
    content.delivered_sequences.insert(last.delivered_sequences.begin(), last.delivered_sequences.lower_bound(count));
    state.contents.push_back(std::move(content));
  }
  Content& content = state.contents.back();
  if (count < std::max(content.accepted_count, content.delivered_count)) {
    return report_violation("P1", fmt::format("stream{} opens at chunk {}, after {} were accepted and {} delivered",
                                              stream, count, content.accepted_count, content.delivered_count));
  }
  record_accepted(stream, count);
  std::vector<uint64_t>& content_ids = content.model.content_ids;
  if (get_violation().empty() && count > 0 && position.stream_checksum != content_ids[count - 1]) {
    report_violation("P1", fmt::format("stream{} opens with another chunk {} than was sent", stream, count - 1));
  }
  if (get_violation().empty()) {
    std::generate(content_ids.begin() + count, content_ids.end(), [&] { return simulation_.generate_random(); });
    content.attempt_times.resize(count);
    state.busy_sequence = UINT64_MAX;
    state.is_refused = false;
  }
}

void History::record_attempt(size_t stream, uint64_t sequence) {
  Stream& state = streams_[stream];
  std::vector<TimePoint>& times = state.contents.back().attempt_times;
  times.resize(std::max<size_t>(times.size(), sequence + 1), simulation_.get_time());
  state.busy_sequence = sequence == state.busy_sequence ? UINT64_MAX : state.busy_sequence;
}

void History::record_busy(size_t stream, uint64_t sequence) {
  spdlog::debug("stream{}: chunk {} is refused", stream, sequence);
  update_fingerprint(stream, sequence);
  streams_[stream].busy_sequence = std::min(streams_[stream].busy_sequence, sequence);
}

void History::record_accepted(size_t stream, uint64_t next_sequence) {
  spdlog::debug("stream{}: {} chunks are accepted", stream, next_sequence);
  update_fingerprint(stream, next_sequence);
  Stream& state = streams_[stream];
  Content& content = state.contents.back();
  if (next_sequence > content.attempt_times.size()) {
    return report_violation(
        "P1", fmt::format("chunk {} of stream{} is accepted, but was not sent", next_sequence - 1, stream));
  }
  if (next_sequence > state.busy_sequence) {
    return report_violation(
        "I8", fmt::format("chunk {} of stream{} is accepted after a busy reply", state.busy_sequence, stream));
  }
  for (; content.accepted_count < next_sequence; ++content.accepted_count) {
    if (const size_t count = durability_.count_chunk_copies(content.model.content_ids[content.accepted_count]);
        count < 2) {
      report_violation("I5", fmt::format("chunk {} of stream{} is accepted, but {} disks have it",
                                         content.accepted_count, stream, count));
    }
  }
}

void History::record_refusal(size_t stream, const StreamRefused& refusal) {
  spdlog::debug("stream{} is refused: {}", stream, refusal.message);
  streams_[stream].is_refused = true;
  const bool is_deleted = maps_.get_map().is_tenant_deleted(schedule_.streams[stream].tenant);
  if (!is_deleted && (!may_abort(stream) || refusal.cause != StreamRefused::Cause::kDataLost)) {
    report_violation("P1", fmt::format("stream{} is refused: {}", stream, refusal.message));
  }
}

void History::record_result(const ResultHeader& header, ByteView lines) {
  const auto index = stream_indexes_.find(header.stream.name);
  if (index == stream_indexes_.end() || schedule_.streams[index->second].tenant != header.stream.tenant) {
    return report_violation("P2", fmt::format("a result of {} belongs to no stream that was sent", header.stream.name));
  }
  Stream& state = streams_[index->second];
  const std::optional<ResultHeader> previous = std::exchange(state.piece_header, std::nullopt);
  const bool is_continuation =
      previous && previous->sequence == header.sequence && previous->piece_index + 1 == header.piece_index;
  if (!is_continuation && (previous || header.piece_index > 0) && !maps_.get_loss_time(header.cursor.partition)) {
    return report_violation("P2", fmt::format("piece {} of result {} of stream{} is out of order", header.piece_index,
                                              header.sequence, index->second));
  }
  if (header.piece_index == 0 && !header.is_partial) {
    record_whole_result(index->second, header, lines);
  } else if (header.piece_index == 0 || is_continuation) {
    state.piece_bytes.resize(is_continuation ? state.piece_bytes.size() : 0);
    append_bytes(state.piece_bytes, lines);
    if (header.is_partial) {
      state.piece_header = header;
    } else {
      record_whole_result(index->second, header, std::exchange(state.piece_bytes, {}));
    }
  }
  if (durability_.count_entry_copies(header.cursor) < 2) {
    report_violation("I5", fmt::format("result {} of stream{} is delivered before two disks have it", header.sequence,
                                       index->second));
  }
}

void History::record_missing_results(const ResultsMissing& missing) {
  const PartitionId partition = missing.cursor.partition;
  const std::string text = fmt::format("the consumer is told that results of partition {} are missing, with cause {}",
                                       partition, fmt::underlying(missing.cause));
  spdlog::debug("{}: {} {} to {}", text, missing.stream.name, missing.first_sequence, missing.last_sequence);
  if (!maps_.get_loss_time(partition)) {
    return report_violation("P2", text);
  }
  if (missing.cause == ResultsMissing::Cause::kRecovered) {
    announced_partitions_.insert(partition);
    for (size_t stream = 0; stream < streams_.size(); ++stream) {
      streams_[stream].permits_repetition |= get_partition(stream) == partition;
    }
  } else if (missing.cause == ResultsMissing::Cause::kLost) {
    const size_t stream = stream_indexes_.at(missing.stream.name);
    for (uint64_t sequence = missing.first_sequence;
         sequence <= missing.last_sequence && sequence < schedule_.streams[stream].chunks.size(); ++sequence) {
      streams_[stream].lost_sequences.insert(sequence);
    }
  }
}

void History::record_whole_result(size_t stream, const ResultHeader& header, ByteView lines) {
  spdlog::debug("stream{}: result {} is delivered", stream, header.sequence);
  Stream& state = streams_[stream];
  const Duration stall = get_stall(stream);
  std::optional<Mismatch> mismatch;
  bool is_matched = false;
  for (Content& content : state.contents) {
    mismatch = match_result(stream, content, header, lines);
    is_matched |= !mismatch;
  }
  if (!is_matched) {
    return report_violation(mismatch->property,
                            fmt::format("result {} of stream{} {}", header.sequence, stream, mismatch->description));
  }
  update_fingerprint(stream, decode<uint64_t>(lines.last(kTrailerBytes)));
  max_stall_ = std::max(max_stall_, stall);
  state.required_sequences.erase(header.sequence);
  state.permits_repetition = false;
  state.result_time = simulation_.get_time();
  ++result_count_;
}

bool History::is_in_order(size_t stream, const Content& content, uint64_t sequence) const {
  const Stream& state = streams_[stream];
  if (sequence < content.delivered_count) {
    return state.permits_repetition;
  }
  const auto lost_count = std::distance(state.lost_sequences.lower_bound(content.delivered_count),
                                        state.lost_sequences.lower_bound(sequence));
  return content.delivered_count + lost_count == sequence;
}

std::optional<History::Mismatch> History::match_result(size_t stream, Content& content, const ResultHeader& header,
                                                       ByteView lines) {
  const uint64_t sequence = header.sequence;
  // The sink cannot name a lost result that preceded all retained ones. The notice of the recovery then has to cover
  // it.
  const bool has_unnamed_gap = !is_in_order(stream, content, sequence);
  const PartitionId partition = get_partition(stream);
  const bool is_first_retained =
      maps_.has_loss(kSinkRole, partition) &&
      (streams_[stream].result_time <= *maps_.get_loss_time(partition) || streams_[stream].permits_repetition);
  if (has_unnamed_gap && (sequence < content.delivered_count || !is_first_retained)) {
    return Mismatch{"P2", fmt::format("arrives when result {} is next", content.delivered_count)};
  }
  if (header.is_last && may_abort(stream) && content.model.match_abort_result(sequence, lines)) {
    // The result of a quarantined last chunk looks the same.
    content.is_aborted = true;
    content.delivered_sequences.insert(sequence);
    content.has_unnamed_gap |= has_unnamed_gap;
    return std::nullopt;
  }
  if (sequence >= content.attempt_times.size()) {
    return Mismatch{"P2", "belongs to no chunk that was sent"};
  }
  if (header.is_last != (sequence + 1 == content.model.content_ids.size()) ||
      !content.model.match_result(sequence, lines)) {
    return Mismatch{"P2", "differs from the sequential computation"};
  }
  // A quarantined chunk's result does not depend on its bytes, so it also matches an attempt that no disk has stored.
  if (const size_t count = durability_.count_chunk_copies(content.model.content_ids[sequence]); count < 2) {
    return Mismatch{"I10", fmt::format("is of a chunk that {} disks have", count)};
  }
  content.has_unnamed_gap |= has_unnamed_gap;
  content.delivered_count = sequence + 1;
  content.delivered_sequences.insert(sequence);
  return std::nullopt;
}

void History::require_result(const StreamInfo& stream, uint64_t sequence) {
  Stream& state = streams_[stream_indexes_.at(stream.name)];
  if (std::ranges::none_of(state.contents,
                           [&](const Content& content) { return content.delivered_sequences.contains(sequence); })) {
    state.required_sequences.insert(sequence);
  }
}

PartitionId History::get_partition(size_t stream) const {
  const StreamPlan& plan = schedule_.streams[stream];
  return maps_.get_map().ingress_partitions.empty() ? PartitionId{}
                                                    : maps_.get_map().get_partition(plan.tenant, plan.name);
}

std::optional<uint64_t> History::find_missing_result(size_t stream) const {
  const Stream& state = streams_[stream];
  const Content& content = state.contents.back();
  const size_t chunk_count = content.model.content_ids.size();
  if (!state.required_sequences.empty()) {
    return *state.required_sequences.begin();
  }
  // A refusal, or the result of an abort, reports the loss of the remaining chunks.
  if ((state.is_refused && !state.permits_abort) || content.is_aborted ||
      content.delivered_sequences.size() == chunk_count) {
    return std::nullopt;
  }
  const std::optional<TimePoint> loss_time = maps_.get_loss_time(get_partition(stream));
  const std::vector<TimePoint>& times = content.attempt_times;
  for (uint64_t sequence = 0; sequence < chunk_count; ++sequence) {
    const bool is_excused = loss_time && sequence < times.size() && times.front() <= *loss_time &&
                            times[sequence] <= *loss_time + kMapDeliveryTime;
    if (!is_excused && !content.delivered_sequences.contains(sequence)) {
      return sequence;
    }
  }
  return std::nullopt;
}

bool History::is_stream_complete(size_t stream) const {
  const Stream& state = streams_[stream];
  const bool awaits_notice = std::ranges::all_of(state.contents, &Content::has_unnamed_gap) &&
                             !announced_partitions_.contains(get_partition(stream));
  return (state.is_refused || is_accepted(stream)) && !awaits_notice && !find_missing_result(stream);
}

bool History::is_complete(bool includes_blocked) const {
  // Later streams tend to end later, so this order ends the search early.
  for (size_t stream = streams_.size(); stream-- > 0;) {
    if ((includes_blocked || !schedule_.streams[stream].is_blocked()) && !is_stream_complete(stream)) {
      return false;
    }
  }
  return true;
}

std::string History::describe_incomplete_streams() const {
  constexpr size_t kMaxListedCount = 8;
  std::string text;
  size_t incomplete_count = 0;
  for (size_t stream = 0; stream < streams_.size(); ++stream) {
    if (!is_stream_complete(stream) && ++incomplete_count <= kMaxListedCount) {
      const StreamPlan& plan = schedule_.streams[stream];
      const std::optional<uint64_t> sequence = find_missing_result(stream);
      text += fmt::format(" stream{}{} has {} of {} accepted", stream, plan.is_blocked() ? " (blocked)" : "",
                          streams_[stream].contents.back().accepted_count, plan.chunks.size());
      text += sequence ? fmt::format(" and lacks {}result {};",
                                     streams_[stream].required_sequences.empty() ? "" : "the intact ", *sequence)
                       : ";";
    }
  }
  return incomplete_count > kMaxListedCount ? fmt::format("{} {} streams in all", text, incomplete_count) : text;
}

Duration History::get_stall(size_t stream) const {
  const Stream& state = streams_[stream];
  const uint64_t sequence = state.contents.back().delivered_count;
  if (schedule_.streams[stream].is_blocked() || sequence == schedule_.streams[stream].chunks.size()) {
    return {};
  }
  return simulation_.get_time() - std::max(state.result_time, get_due_time(stream, sequence));
}

Duration History::get_max_stall() const {
  Duration stall = max_stall_;
  for (size_t stream = 0; stream < streams_.size(); ++stream) {
    stall = std::max(stall, get_stall(stream));
  }
  return stall;
}

void History::update_fingerprint(size_t stream, uint64_t value) {
  fingerprint_ = mix_bits(mix_bits(fingerprint_ + stream) ^ value) + simulation_.get_time().time_since_epoch().count();
}

}  // namespace eagerpipe::sim
