#include "ingress/lane_merge.h"

#include <fmt/core.h>

#include "base/hash.h"
#include "ingress/ingress.h"
#include "pipeline/capture_stage.h"

namespace eagerpipe {
namespace {

constexpr size_t kFragmentBytes = 128U << 10;
/// Far above the window of a tap.
constexpr size_t kMaxRoundCount = 1024;
/// A tap whose rounds wait for this long is told why (P4).
constexpr Duration kBusyTime = 1s;
constexpr Duration kLogRetryInterval = 1ms;
/// The merged chunks without a result may take this part of the log's capacity. They pass no other admission, because
/// their lanes have, and they free the lanes' chunks (I14).
constexpr uint64_t kBacklogDivisor = 16;

/// Pipeline versions that differ only after the merge give a lane the same results.
uint32_t compute_stage_checksum(const ClusterMap& map, uint32_t pipeline_version) {
  const PipelineSpec* const pipeline = map.find_pipeline(pipeline_version);
  if (pipeline == nullptr) {
    return pipeline_version;
  }
  std::vector<StageSpec> stages = pipeline->stages;
  stages.resize(count_lane_stages(*pipeline));
  return compute_crc32c(encode(stages));
}

}  // namespace

LaneMerge::LaneMerge(IngressStream& stream)
    : stream_(stream),
      log_(stream.get_log()),
      inputs_(log_.get_record().lanes.count),
      task_(stream.get_context().loop, [this] { advance(false); }),
      retry_timer_(stream.get_context().loop, [this] { advance(false); }),
      progress_timer_(stream.get_context().loop, [this] { advance(true); }) {
  progress_timer_.start_periodic(kLoadControl.interval);
}

const MergePosition* LaneMerge::find_appended_position() const {
  return log_.get_merge_positions().find_position(log_.get_appended_position().next_sequence);
}

uint64_t LaneMerge::get_committed_count() const {
  const MergePosition* position = log_.get_merge_positions().find_position(log_.get_accepted_position().next_sequence);
  return position == nullptr ? 0 : position->get_complete_count();
}

uint64_t LaneMerge::get_next_sequence() const {
  return log_.get_tap_position(log_.get_appended_position()).next_sequence + rounds_.size();
}

bool LaneMerge::is_closing() const {
  return log_.get_record().tap_id == 0;
}

bool LaneMerge::has_backlog() const {
  return stream_.get_backlog_bytes() > stream_.get_ingress().get_log().get_capacity_bytes() / kBacklogDivisor;
}

std::string LaneMerge::find_busy_reason() const {
  const TimePoint now = stream_.get_context().loop.get_time();
  if (now - wait_start_time_.value_or(now) < kBusyTime && rounds_.size() < kMaxRoundCount) {
    return {};
  }
  if (has_backlog() || stream_.needs_sink_position()) {
    const std::string& problem = stream_.get_routes().get_problem();
    return problem.empty() ? "the stages after the merge of the lanes are behind" : problem;
  }
  // The wait can end only with the header of its round.
  if (rounds_.empty()) {
    return {};
  }
  return progress_ && progress_->chunk ? std::string(kLogFullReason)
                                       : fmt::format("the merge waits for lane {}", awaited_lane_index_);
}

bool LaneMerge::add_round(ChunkHeader header) {
  const StreamPosition appended = log_.get_tap_position(log_.get_appended_position());
  const ChunkInfo* const previous = rounds_.empty() ? nullptr : &rounds_.back().chunk;
  const uint64_t offset = previous != nullptr ? previous->offset + previous->byte_count : appended.byte_count;
  if ((previous != nullptr ? previous->is_last : appended.is_closed) || header.chunk.offset - offset > kMaxChunkBytes) {
    return false;
  }
  header.chunk.byte_count = std::exchange(header.chunk.offset, offset) - offset;
  rounds_.push_back(header);
  wait_start_time_ = wait_start_time_.value_or(stream_.get_context().loop.get_time());
  schedule_work();
  return true;
}

void LaneMerge::drop_rounds() {
  stream_.abandon_chunk();
  rounds_.clear();
  schedule_work();
}

void LaneMerge::attach_lane(const RouteOpen& open, std::unique_ptr<ChannelReceiver> channel, Link& feedback_link) {
  std::unique_ptr<LaneInput>& input = inputs_[open.lanes.index];
  const uint64_t committed_count = get_committed_count();
  if (input != nullptr && open.epoch <= input->get_route_epoch()) {
    channel->reply(RouteReset{.message = "a newer route exists"});
  } else if (open.result_count > committed_count) {
    channel->reply(RouteReset{.message = fmt::format("the merged stream has {} of {} rounds; it has moved or lost data",
                                                     committed_count, open.result_count)});
  } else {
    const RouteAttached attached{
        .partition = open.partition,
        .stream_id = open.stream_id,
        .epoch = open.epoch,
        .hops = open.hops,
        .sink = stream_.get_context().id,
        .committed_count = committed_count,
        .has_partial_result = log_.get_tap_position(log_.get_accepted_position()).next_sequence > committed_count};
    input = std::make_unique<LaneInput>(open,
                                        compute_stage_checksum(stream_.get_context().map.get(), open.pipeline_version),
                                        std::move(channel), feedback_link, attached, [this] { schedule_work(); });
    schedule_work();
  }
}

void LaneMerge::advance(bool is_periodic) {
  if (stream_.has_lost_data() || log_.get_appended_position().is_closed) {
    progress_.reset();
  } else if (merge_chunk() && write_chunk()) {
    schedule_work();
  }
  skip_merged_input();
  const uint64_t committed_count = get_committed_count();
  for (std::unique_ptr<LaneInput>& input : inputs_) {
    if (input != nullptr && input->has_failed()) {
      input.reset();
    } else if (input != nullptr && !log_.get_record().is_aborted && !log_.is_finished()) {
      input->send_progress(committed_count, is_periodic);
    }
  }
  end_lanes();
}

void LaneMerge::end_lanes() {
  const LaneInfo& lanes = log_.get_record().lanes;
  // A lane must not act on a record that a failover can revert.
  const bool is_discarded =
      log_.get_accepted_position().is_closed || (log_.get_record().is_aborted && log_.is_committed());
  if (!is_discarded && !(is_closing() && log_.is_committed())) {
    return;
  }
  for (const std::unique_ptr<LaneInput>& input : inputs_) {
    if (input != nullptr && (is_discarded || input->get_lane_epoch() < lanes.epoch)) {
      input->send_end({is_discarded, lanes.epoch, lanes.round_count});
    }
  }
}

std::optional<MergePosition> LaneMerge::find_round() const {
  const MergePosition* const appended = find_appended_position();
  if (appended != nullptr && !appended->is_round_complete()) {
    return *appended;
  }
  const StreamPosition end = log_.get_tap_position(log_.get_appended_position());
  // A stream that closes without a round may have no lanes.
  const size_t lane_count = is_closing() && appended == nullptr ? 0 : inputs_.size();
  if (rounds_.empty() && !is_closing()) {
    return std::nullopt;
  }
  return MergePosition{
      .round = is_closing() ? ChunkHeader{{.sequence = end.next_sequence, .offset = end.byte_count, .is_last = true},
                                          end.stream_checksum}
                            : rounds_.front(),
      .epoch = log_.get_record().lanes.epoch,
      .offsets = std::vector<uint64_t>(lane_count),
      .variants = std::vector<uint64_t>(lane_count)};
}

bool LaneMerge::merge_chunk() {
  const std::optional<MergePosition> round = find_round();
  if (!round) {
    return false;
  }
  if (!progress_ || progress_->position.epoch != round->epoch) {
    progress_ = {*round, RecordMerger(round->round.chunk, round->offsets), std::vector<bool>(round->offsets.size())};
  }
  while (!progress_->chunk) {
    if (const std::optional<size_t> lane_index = progress_->merger.merge_records(); !lane_index) {
      const StreamPosition& end = log_.get_appended_position();
      progress_->chunk = progress_->merger.take_chunk(end.next_sequence, end.byte_count);
    } else if (!read_lane(*lane_index)) {
      awaited_lane_index_ = *lane_index;
      return false;
    }
  }
  return true;
}

bool LaneMerge::read_lane(size_t lane_index) {
  LaneInput* const input = inputs_[lane_index].get();
  RecordMerger& merger = progress_->merger;
  const uint64_t sequence = progress_->position.round.chunk.sequence;
  if (input == nullptr || input->get_lane_epoch() < progress_->position.epoch || !input->has_accepted_round(sequence) ||
      !input->skip_to(sequence, input->get_offset(sequence))) {
    return false;
  }
  if (std::exchange(progress_->position.variants[lane_index], input->get_variant()) != input->get_variant()) {
    const uint64_t logged_bytes = find_round().value().offsets[lane_index];
    if (merger.get_offsets()[lane_index] != logged_bytes) {
      // The records that are only in memory are withdrawn. The other lanes have passed theirs, and so must replay.
      progress_.reset();
      for (std::unique_ptr<LaneInput>& other : inputs_) {
        if (other.get() != input) {
          other.reset();
        }
      }
      schedule_work();
      return false;
    }
    // What is in the log cannot be withdrawn, so a result of another variant follows it whole.
    merger.restart_input(lane_index);
    if (logged_bytes > 0) {
      merger.add_error(
          fmt::format("other code has replayed chunk {} of lane {}, so its events can repeat", sequence, lane_index));
    }
    if (input->is_bypassed()) {
      merger.add_error(fmt::format("chunk {} of lane {} made a stage fail, and has bypassed it", sequence, lane_index));
    }
  }
  if (!input->skip_to(sequence, merger.get_input_bytes(lane_index))) {
    return false;
  }
  if (const ByteView bytes = input->peek_bytes(); !bytes.empty()) {
    merger.add_input(lane_index, bytes);
    input->skip_to(sequence, merger.get_input_bytes(lane_index));
  } else {
    merger.end_input(lane_index);
    progress_->has_ended[lane_index] = true;
  }
  return true;
}

bool LaneMerge::write_chunk() {
  ReplicatedLog& log = stream_.get_ingress().get_log();
  const RecordMerger::Chunk& chunk = *progress_->chunk;
  const bool begins_round =
      log_.get_tap_position(log_.get_appended_position()).next_sequence == progress_->position.round.chunk.sequence;
  const auto copy_fragment = [&](size_t offset) {
    const ByteView rest = ByteView(chunk.bytes).subspan(offset);
    Slice fragment =
        stream_.get_context().pool.copy(Reserve::kLogWrite, rest.first(std::min(rest.size(), kFragmentBytes)));
    fragment.set_checksum(compute_crc32c(fragment.get_bytes()));
    return fragment;
  };
  if (stream_.needs_sink_position()) {
    stream_.get_routes().request_route();
    return false;
  }
  if (!log_.is_receiving() && has_backlog()) {
    return false;
  }
  retry_timer_.start_after(kLogRetryInterval);
  if (!log_.is_receiving()) {
    MergePosition position = progress_->position;
    position.chunk_count = chunk.info.sequence + 1;
    position.offsets = chunk.ends_round ? std::vector<uint64_t>() : progress_->merger.get_offsets();
    position.variants.resize(position.offsets.size());
    const uint64_t checksum = position.round.stream_checksum;
    if (!log_.append_merge_position(std::move(position)) || !log.is_writable(log_.get_partition()) ||
        !stream_.begin_chunk({chunk.info, checksum})) {
      return false;
    }
  }
  while (log_.is_receiving()) {
    if (!log.is_writable(log_.get_partition())) {
      return false;
    }
    stream_.append_fragment(copy_fragment(chunk.bytes.size() - log_.get_missing_bytes()));
  }
  retry_timer_.cancel();
  if (begins_round && !rounds_.empty()) {
    rounds_.pop_front();
  }
  chunk.ends_round ? progress_.reset() : progress_->chunk.reset();
  wait_start_time_ = rounds_.empty() ? std::nullopt : std::optional(stream_.get_context().loop.get_time());
  return true;
}

void LaneMerge::skip_merged_input() {
  const MergePosition* const appended = find_appended_position();
  const uint64_t sequence = appended == nullptr ? 0 : appended->get_complete_count();
  for (size_t index = 0; index < inputs_.size(); ++index) {
    if (LaneInput* const input = inputs_[index].get()) {
      const bool has_ended = progress_ && index < progress_->has_ended.size() && progress_->has_ended[index];
      const uint64_t next_sequence =
          sequence + (has_ended && input->get_lane_epoch() == progress_->position.epoch ? 1 : 0);
      input->skip_to(next_sequence, input->get_offset(next_sequence));
    }
  }
}

}  // namespace eagerpipe
