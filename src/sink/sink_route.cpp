#include "sink/sink_route.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "base/hash.h"
#include "base/load_control.h"
#include "base/prefetch.h"
#include "sink/sink.h"

namespace eagerpipe {
namespace {

constexpr Duration kAttachTimeout = 3s;
constexpr Duration kPartialProgressInterval = 1s;
/// A route is suspended after one to two times these waits. The longer applies while a consumer is freeing space and
/// memory is not short, because a suspension costs a replay.
constexpr Duration kShortSpaceTimeout = 1s;
constexpr Duration kLongSpaceTimeout = 15s;

}  // namespace

SinkRoute::SinkRoute(Sink& sink, uint64_t id, std::unique_ptr<ChannelReceiver> input)
    : sink_(sink), id_(id), input_(std::move(input)), input_time_(sink.get_context().loop.get_time()) {
  input_->set_handler(*this);
}

SinkRoute::~SinkRoute() {
  if (stream_ != nullptr) {
    partition_->get_streams().set_route(*stream_, nullptr);
  }
}

void SinkRoute::prefetch_for_input(size_t depth) const {
  if (feedback_ == nullptr) {
    return;
  }
  sink_.get_log().prefetch_for_append(partition_id_, depth);
  if (depth == 0) {
    prefetch_object(stream_);
    prefetch_bytes(partition_, ResultPartition::kHotBytes);
  } else if (depth == 1) {
    partition_->prefetch_for_append();
  }
}

void SinkRoute::prefetch_for_reply(size_t depth) const {
  if (!is_result_held_) {
    return;
  }
  prefetch_for_input(depth);
  if (depth == 0) {
    prefetch_channel(input_.get());
  } else if (const ChannelItem* item = depth == 1 ? input_->peek_ahead(0) : nullptr) {
    item->bytes.prefetch();
  }
}

bool SinkRoute::advance() {
  try {
    return process_input();
  } catch (const FormatError& error) {
    // The caller is a timer or the log, which would let the error end the process.
    spdlog::warn("closing a route with malformed input: {}", error.what());
    reset_route(error.what());
    return false;
  }
}

bool SinkRoute::process_input() {
  if (feedback_ == nullptr && !attach()) {
    return false;
  }
  // Ingress also learns of the end of a wait.
  has_new_progress_ |= is_waiting_for_space();
  wait_ = Wait::kNone;
  has_consumed_input_ = false;
  is_result_held_ = false;
  for (const ChannelItem* item = nullptr; (item = reader_.peek(*input_)) != nullptr && handle_item(*item);) {
  }
  if (writer_->is_stopped()) {
    const Wait wait = writer_->find_space_wait(SpaceRequest::kResumeRoute);
    const bool should_yield =
        writer_->has_unfinished_competitors() && sink_.get_context().loop.get_time() - input_time_ < kLongSpaceTimeout;
    if (wait == Wait::kNone && !should_yield && sink_.admit_resumption()) {
      reset_route("the sink has space again", RouteReset::Cause::kSinkHasSpace);
      return false;
    }
    wait_ = wait == Wait::kNone ? Wait::kStreamSpace : wait;
  } else if (is_waiting_for_space() && is_suspension_due() && !writer_->cut_oversized_line()) {
    writer_->stop();
    sink_.count_suspension();
  }
  if (wait_ == Wait::kWritableLog) {
    // Another route would wait for the same log, after a replay.
    record_partial_progress();
    sink_.retry_when_writable(*this);
  } else if (wait_ != Wait::kNone) {
    // The repeated report tells ingress that the route has not stalled.
    has_new_progress_ = true;
    sink_.retry_later(*this);
  }
  send_progress();
  return has_consumed_input_;
}

bool SinkRoute::is_suspension_due() const {
  const ShardContext& context = sink_.get_context();
  const TimePoint now = context.loop.get_time();
  const TenantAccount& tenant = *stream_->tenant;
  const bool is_memory_short =
      context.pool.get_used_bytes(Reserve::kInput) > context.pool.get_share_bytes(Reserve::kInput) / 2;
  const bool is_space_expected =
      tenant.is_being_read(now) && (tenant.unread_bytes > 0 || now - tenant.read_time < kShortSpaceTimeout);
  const Duration timeout = is_space_expected && !is_memory_short ? kLongSpaceTimeout : kShortSpaceTimeout;
  // The timeouts differ, so that one route's unfinished line makes room for another's.
  return now - input_time_ > timeout + Duration(mix_bits(id_) % timeout.count());
}

bool SinkRoute::attach() {
  if (stream_ == nullptr && !(read_open_message() && claim_stream())) {
    return false;
  }
  fence_index_ = fence_index_ == 0 ? partition_->get_streams().append_stream_entry(*stream_) : fence_index_;
  if (fence_index_ == 0) {
    // A periodic retry alone would always find the log taken by the routes that wait in this queue.
    if (!sink_.get_log().is_writable(partition_id_)) {
      sink_.attach_when_writable(*this);
    }
    return retry_attach("the sink's log is not writable");
  }
  Link* link = sink_.request_ingress_link(ingress_);
  if (link == nullptr) {
    return retry_attach("the sink cannot reach ingress", RouteReset::Cause::kIngressUnreachable);
  }
  if (partition_->get_committed_index() < fence_index_) {
    return false;
  }
  EAGERPIPE_CHECK(stream_->committed >= stream_->appended);
  feedback_ = link->open_channel(stream_->id, *this);
  feedback_->send(RouteAttached{.partition = partition_id_,
                                .stream_id = stream_->id,
                                .epoch = open_->epoch,
                                .hops = open_->hops,
                                .sink = sink_.get_context().id,
                                .committed_count = stream_->committed.sequence,
                                .is_ended = stream_->is_ended,
                                .has_partial_result = stream_->committed.piece_index > 0,
                                .pipeline_version = stream_->pipeline_version});
  if (open_->analysis_revision != kAnalysisRevision) {
    require_editor().start_comparison(
        std::make_unique<StoredResultReader>(sink_.get_log(), *partition_, *stream_, [this] {
          record_arrival(false);
          advance();
        }));
  }
  open_.reset();
  return true;
}

bool SinkRoute::read_open_message() {
  if (const ChannelItem* item = open_ == nullptr ? input_->peek() : nullptr) {
    auto open = decode<RouteOpen>(item->bytes.get_bytes());
    if (item->type != RouteOpen::kType || open.partition >= sink_.get_context().map.get().sink_partitions.size() ||
        (open.stream_id & kEntryKindMask) != 0 ||
        std::max(open.stream.tenant.size(), open.stream.name.size()) > kMaxNameBytes) {
      throw FormatError("a route must start with a valid RouteOpen");
    }
    input_->consume(item->bytes.size());
    open_ = std::make_unique<RouteOpen>(std::move(open));
    partition_id_ = open_->partition;
    ingress_ = open_->ingress;
    stage_count_ = static_cast<uint8_t>(open_->hops.size());
  }
  return open_ != nullptr;
}

bool SinkRoute::claim_stream() {
  const ShardContext& context = sink_.get_context();
  const PartitionInfo& assignment = context.map.get().sink_partitions[partition_id_];
  partition_ = sink_.find_partition(partition_id_);
  if (partition_ == nullptr) {
    if (context.map.get().version < open_->map_version ||
        sink_.get_log().get_primary_hint(partition_id_).shard == context.id) {
      return retry_attach("the sink partition has no second copy yet");
    }
    redirect();
    return false;
  }
  if (context.map.get().is_tenant_deleted(open_->stream.tenant)) {
    reset_route("the tenant is deleted");
    return false;
  }
  const SinkStream* known_stream = partition_->get_streams().find_stream(open_->stream_id);
  if (open_->epoch <=
      std::max(partition_->get_streams().get_fence(), known_stream ? known_stream->epoch : StreamEpoch{})) {
    reset_route("a newer route exists");
    return false;
  }
  // A new stream's entry frees no space, so it must not reach the reserve of those that do.
  if (known_stream == nullptr && !sink_.has_space_for_stream(partition_id_, open_->stream.tenant)) {
    reset_route("the sink's log is full", RouteReset::Cause::kSinkFull);
    return false;
  }
  SinkStream& stream = partition_->get_streams().get_route_stream(*open_);
  if (stream.route != nullptr) {
    sink_.remove(*stream.route);
  }
  stream.epoch = open_->epoch;
  stream.pipeline_version = std::max(stream.pipeline_version, open_->pipeline_version);
  stream.analysis_revision = open_->analysis_revision;
  const bool is_recovered = assignment.history != 0 || context.map.get().ingress_partitions[partition_id_].history != 0;
  if (is_recovered && stream.appended.sequence < open_->result_count) {
    // The fence entry records lost or forgotten results as committed, so that the stream continues.
    stream.appended = {open_->result_count};
    stream.prefix = {};
  }
  if (const uint64_t origin_id = find_origin_id(open_->origins, stream.appended.sequence); origin_id != 0) {
    stream.origin_id = origin_id;
  }
  partition_->get_streams().set_route(stream, this);
  sink_.add_to_partition(*this);
  stream_ = &stream;
  writer_.emplace(context, sink_.get_log(), *partition_, stream, open_->pipeline_version, std::move(open_->origins));
  return true;
}

bool SinkRoute::retry_attach(const std::string& reason, RouteReset::Cause cause) {
  if (sink_.get_context().loop.get_time() - input_time_ < kAttachTimeout) {
    sink_.retry_later(*this);
  } else {
    reset_route(reason, cause);
  }
  return false;
}

void SinkRoute::send_primary_hint() {
  if (stage_count_ > 0) {
    input_->reply(sink_.get_log().get_primary_hint(partition_id_));
  }
}

void SinkRoute::redirect() {
  send_primary_hint();
  reset_route("the sink partition has moved");
}

void SinkRoute::reset_route(const std::string& message, RouteReset::Cause cause) {
  input_->reply(RouteReset{.cause = cause, .message = message});
  sink_.remove(*this);
}

bool SinkRoute::handle_item(const ChannelItem& item) {
  const MessageType type = item.type;
  const bool is_begin = type != kDataType && type != SectionEnd::kType;
  if (is_begin != (section_ == kDataType)) {
    throw FormatError("route item of type " + std::to_string(type) + " is out of order");
  }
  if (type == Barrier::kType) {
    return handle_barrier(item);
  }
  if (type == ChunkBegin::kType && must_yield(item)) {
    wait_ = Wait::kWritableLog;
    return false;
  }
  if (reader_.is_at_whole_chunk()) {
    const auto begin = decode<ChunkBegin>(item.bytes.get_bytes());
    is_result_held_ = writer_->awaits_accept_mark(begin.chunk.sequence);
    if (is_result_held_) {
      return false;
    }
    if (editor_ == nullptr && begin.bypass.kind == StageBypass::Kind::kNone &&
        writer_->append_whole_result(begin.chunk, reader_.get_whole_data(*input_), item.arrival_time)) {
      reader_.consume_whole_section(*input_);
      record_arrival(true);
      return true;
    }
  }
  const MessageType section = is_begin ? type : section_;
  if (section == RestoreBegin::kType) {
    read_restore_item(item);
  } else if (!pass_result_item(item)) {
    return false;
  }
  section_ = type == SectionEnd::kType ? kDataType : section;
  return true;
}

bool SinkRoute::must_yield(const ChannelItem& item) const {
  const Duration queue_delay = sink_.get_log().get_replication_queue_delay(partition_id_);
  if (queue_delay <= kLoadControl.max_excess_queue_delay) {
    return false;
  }
  const auto begin = decode<ChunkBegin>(item.bytes.get_bytes());
  // The replication queue is first in, first out. Beyond this length it would delay the fences of new routes, and the
  // results of light streams, until their routes time out. Routes that wait here take turns instead.
  const bool is_queue_full = queue_delay > kLoadControl.max_backlog_time && !sink_.has_repairing_holder(partition_id_);
  return (begin.is_surplus || is_queue_full) && begin.chunk.sequence >= stream_->appended.sequence &&
         sink_.get_context().loop.get_time() - input_time_ < kLoadControl.max_replay_time;
}

bool SinkRoute::pass_result_item(const ChannelItem& item) {
  const MessageType type = item.type;
  size_t size = item.bytes.size();
  if (type == ChunkBegin::kType) {
    if (!begin_result(decode<ChunkBegin>(item.bytes.get_bytes()))) {
      return false;
    }
  } else if (type == kDataType) {
    Slice rest = item.bytes;
    wait_ = editor_ != nullptr ? editor_->append(rest) : writer_->append(rest);
    size -= rest.size();
  } else if (type == SectionEnd::kType) {
    wait_ = editor_ != nullptr ? editor_->finish_result(item.arrival_time) : writer_->finish_result(item.arrival_time);
    if (wait_ == Wait::kNone && editor_ != nullptr && editor_->is_idle()) {
      editor_.reset();
    }
  }
  if (wait_ == Wait::kNone || (type == kDataType && size > 0)) {
    reader_.consume(*input_, size);
    record_arrival(type != kDataType && type != SectionEnd::kType);
  }
  return wait_ == Wait::kNone;
}

bool SinkRoute::begin_result(const ChunkBegin& begin) {
  if (begin.bypass.kind != StageBypass::Kind::kNone || writer_->get_other_variant_bytes(begin.chunk) > 0) {
    require_editor();
  }
  if (editor_ != nullptr && !editor_->read_stored_result(begin.chunk.sequence)) {
    return false;
  }
  // A replay counts as progress.
  has_new_progress_ |= !(editor_ != nullptr ? editor_->begin_result(begin) : writer_->begin_result(begin.chunk));
  return true;
}

ResultEditor& SinkRoute::require_editor() {
  if (editor_ == nullptr) {
    editor_ = std::make_unique<ResultEditor>(sink_.get_context().pool, *writer_, *stream_);
  }
  return *editor_;
}

void SinkRoute::read_restore_item(const ChannelItem& item) {
  if (item.type == kDataType) {
    append_bytes(snapshot_, item.bytes.get_bytes());
  } else if (!snapshot_.empty()) {
    require_editor().restore_snapshot(std::exchange(snapshot_, Bytes()));
  }
  record_arrival(item.type == RestoreBegin::kType);
  reader_.consume(*input_, item.bytes.size());
}

void SinkRoute::record_arrival(bool is_section_begin) {
  has_consumed_input_ = true;
  input_time_ = sink_.get_context().loop.get_time();
  if (is_section_begin) {
    partial_progress_time_ = input_time_;
  } else {
    record_partial_progress();
  }
}

void SinkRoute::record_partial_progress() {
  if (const TimePoint now = sink_.get_context().loop.get_time();
      now - partial_progress_time_ >= kPartialProgressInterval) {
    has_new_progress_ = true;
    partial_progress_time_ = now;
  }
}

bool SinkRoute::handle_barrier(const ChannelItem& item) {
  if (feedback_->get_writable_bytes() == 0 || (editor_ != nullptr && !editor_->read_stored_pieces())) {
    return false;
  }
  const SnapshotOffer offer{stream_->id, stream_->epoch, stage_count_};
  if (Bytes snapshot = editor_ != nullptr ? editor_->write_snapshot() : Bytes(); snapshot.empty()) {
    feedback_->send(offer);
  } else if (Link* link = sink_.request_ingress_link(ingress_)) {
    // The feedback channel is on the same link, and ends the route if that is lost.
    snapshot_sender_ = std::make_unique<SnapshotSender>(sink_.get_context().pool, offer, Bytes(), std::move(snapshot),
                                                        [this](bool) { snapshot_sender_.reset(); });
    snapshot_sender_->start_transfer(*link);
  } else {
    return false;
  }
  reader_.consume(*input_, item.bytes.size());
  return true;
}

void SinkRoute::handle_commit() {
  if (feedback_ == nullptr) {
    advance();
  } else {
    has_new_progress_ = true;
    sink_.report_later(*this);
  }
}

void SinkRoute::send_progress() {
  if (has_new_progress_ && feedback_->get_writable_bytes() > 0) {
    has_new_progress_ = false;
    feedback_->send(RouteProgress{.committed_count = stream_->committed.sequence,
                                  .is_sink_full = wait_ == Wait::kTenantSpace,
                                  .is_waiting_for_space = is_waiting_for_space()});
  }
}

void SinkRoute::on_reply(MessageType /*type*/, ByteView body) {
  writer_->set_accepted_count(decode<AcceptMark>(body).accepted_count);
  if (is_result_held_ || wait_ == Wait::kAcceptMark) {
    advance();
  }
}

void SinkRoute::on_receiver_closed(bool /*is_link_lost*/) {
  sink_.remove(*this);
}

void SinkRoute::on_sender_closed(bool /*is_link_lost*/) {
  sink_.remove(*this);
}

}  // namespace eagerpipe
