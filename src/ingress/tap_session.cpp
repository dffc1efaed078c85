#include "ingress/tap_session.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <nlohmann/json.hpp>
#include <spdlog/spdlog.h>

#include "base/prefetch.h"
#include "ingress/ingress.h"
#include "pipeline/capture_stage.h"
#include "runtime/random_delay.h"

namespace eagerpipe {
namespace {

using Cause = StreamRefused::Cause;

/// A backup that takes nothing for this long has stalled. A starved stream also waits for one that is merely slow.
constexpr Duration kBackupTimeout = 150ms;
constexpr Duration kStarvedBackupTimeout = 1s;
/// A tap that awaits a Grant repeats its request only to update its backlog, after up to this time.
constexpr Duration kMaxRequestInterval = 4s;
/// A shard that has heard nothing of the leader or a follower for this long may have been replaced.
constexpr Duration kIsolationTimeout = 1s;
/// A chunk that has waited this long for the log has met a holder that failed, even if the map never shows that.
constexpr Duration kMinStallTime = 1s;
/// The chunks that a tap sent before it had a backlog arrive within this time after a stall, and announce none.
constexpr Duration kMaxTransitTime = 1s;
constexpr std::string_view kTombstonesReason =
    "the ingress log is full of the tombstones of finished streams; raise log.limit_bytes or lower "
    "ingress.tombstone_lifetime_s on the ingress nodes";

bool is_valid_utf8_name(const std::string& name) {
  try {
    // Serializing validates UTF-8.
    return !name.empty() && name.size() <= kMaxNameBytes && name.find('\0') == std::string::npos &&
           !nlohmann::json(name).dump().empty();
  } catch (const nlohmann::json::type_error&) {
    return false;
  }
}

/// Leaves short texts of printable ASCII, which are valid in JSON.
TapStatus sanitize_status(TapStatus status) {
  for (std::string* text : {&status.version, &status.host_name}) {
    *text = text->substr(0, TapStatus::kMaxTextBytes);
    std::ranges::replace_if(
        *text, [](char letter) { return !absl::ascii_isprint(letter); }, '?');
  }
  return status;
}

}  // namespace

TapSession::TapSession(Ingress& ingress, uint64_t id, std::unique_ptr<ChannelReceiver> channel,
                       std::string permitted_tenant)
    : ingress_(ingress), id_(id), channel_(std::move(channel)), permitted_tenant_(std::move(permitted_tenant)) {
  channel_->set_handler(*this);
}

void TapSession::prefetch_for_input(size_t depth) const {
  if (depth == 0) {
    prefetch_object(stream_);
  } else if (stream_ != nullptr) {
    stream_->prefetch_for_chunk(depth - 1);
  }
}

void TapSession::on_readable() {
  // A waiting session keeps its position in the queue.
  if (!is_linked() && !is_queued()) {
    ingress_.begin_direct_write(*this);
    read_items();
  }
}

bool TapSession::read_items() {
  if (wait_start_time_ && is_delayed_by_failover()) {
    begin_catch_up();
  }
  bool has_progress = false;
  while (const ChannelItem* item = channel_->peek()) {
    Outcome outcome = Outcome::kHandled;
    try {
      outcome = handle_item(*item);
    } catch (const FormatError& error) {
      outcome = reject_invalid(fmt::format("tap message of type {} is malformed: {}", item->type, error.what()));
    }
    if (outcome != Outcome::kHandled) {
      return has_progress;
    }
    channel_->consume(item->bytes.size());
    has_progress = true;
    if (wait_start_time_) {
      chunk_wait_duration_ += ingress_.get_context().loop.get_time() - *std::exchange(wait_start_time_, std::nullopt);
    }
    proof_request_time_.reset();
  }
  return true;
}

TapSession::Outcome TapSession::handle_item(const ChannelItem& item) {
  if (item.type == OpenStream::kType && stream_ == nullptr) {
    if (!channel_->begin_request()) {
      return Outcome::kWaiting;
    }
    const Outcome outcome = open_stream(decode<OpenStream>(item.bytes.get_bytes()));
    if (outcome == Outcome::kHandled && stream_ != nullptr) {
      channel_->mark_admitted();
    }
    return outcome;
  }
  if (!is_opened_) {
    return reject_item(item);
  }
  if (item.type == InputMapping::kType) {
    next_mapping_ = decode<InputMapping>(item.bytes.get_bytes());
    return Outcome::kHandled;
  }
  if (item.type == CaptureProgress::kType) {
    next_progress_ = decode<CaptureProgress>(item.bytes.get_bytes());
    return Outcome::kHandled;
  }
  if (item.type == TapBacklog::kType) {
    next_backlog_bytes_ = decode<TapBacklog>(item.bytes.get_bytes()).byte_count;
    return Outcome::kHandled;
  }
  if (item.type == TapStatus::kType) {
    stream_->get_tap_health().status = sanitize_status(decode<TapStatus>(item.bytes.get_bytes()));
    return Outcome::kHandled;
  }
  if (const uint16_t count = stream_->get_log().get_record().lanes.count; count != lane_count_) {
    return reject_invalid(
        fmt::format("the stream's open generation has {} lanes, and the tap has {}", count, lane_count_));
  }
  LaneMerge* const merge = stream_->get_merge();
  return merge == nullptr ? handle_chunk_item(item) : handle_round_item(item, *merge);
}

TapSession::Outcome TapSession::handle_chunk_item(const ChannelItem& item) {
  switch (item.type) {
    case kDataType:
      return append_data(item.bytes, item.arrival_time);
    case SmallChunk::kType:
      return add_small_chunk(item.bytes, item.arrival_time);
    case ChunkHeader::kType:
      return begin_chunk(decode<ChunkHeader>(item.bytes.get_bytes()), item.arrival_time);
    case GrantRequest::kType:
      return request_grant(decode<GrantRequest>(item.bytes.get_bytes()));
    default:
      return reject_item(item);
  }
}

TapSession::Outcome TapSession::handle_round_item(const ChannelItem& item, LaneMerge& merge) {
  if (item.type != ChunkHeader::kType &&
      (item.type != SmallChunk::kType || item.bytes.size() != SmallChunk::kHeaderBytes)) {
    return reject_item(item);
  }
  const auto header = decode<ChunkHeader>(item.bytes.get_bytes());
  const ChunkInfo& chunk = header.chunk;
  if (is_discarding_ && chunk.sequence > merge.get_next_sequence()) {
    forget_input_records();
    return Outcome::kHandled;
  }
  if (const std::string reason = merge.find_busy_reason(); !reason.empty()) {
    return reply_busy(chunk.sequence, reason);
  }
  if (chunk.sequence == merge.get_next_sequence() && !store_input_records(chunk.sequence)) {
    return wait_until_writable();
  }
  if (chunk.sequence != merge.get_next_sequence() || chunk.byte_count > 0 || chunk.is_quarantined ||
      !merge.add_round(header)) {
    return reject_invalid(fmt::format("the header of round {}, which ends at offset {}, is not valid after {} rounds",
                                      chunk.sequence, chunk.offset, merge.get_next_sequence()));
  }
  is_discarding_ = false;
  return Outcome::kHandled;
}

TapSession::Outcome TapSession::open_stream(const OpenStream& request) {
  if (!is_valid_utf8_name(request.tenant) || !is_valid_utf8_name(request.name)) {
    return reject_invalid(
        fmt::format("tenant and stream name must be 1 to {} bytes of UTF-8 without NUL", kMaxNameBytes));
  }
  if (request.tap_id == 0) {
    return reject_invalid("tap_id must not be 0");
  }
  if (request.checksum_kind > StreamChecksumKind::kOpaque) {
    return reject_invalid(fmt::format("checksum_kind {} is unknown", static_cast<int>(request.checksum_kind)));
  }
  lane_count_ = request.lanes.count;
  if (lane_count_ > 1 && count_lane_stages(ingress_.get_context().map.get().pipelines.back()) == 0) {
    return reject_invalid(std::string(kLanePipelineRequirement));
  }
  checksum_kind_ = request.checksum_kind;
  accepts_redirects_ = request.accepts_redirects;
  is_stored_input_ = request.is_stored_input;
  if (!permitted_tenant_.empty() && permitted_tenant_ != request.tenant) {
    return reject(Cause::kAccessDenied, "the credential does not permit writing to another tenant");
  }
  if (ingress_.get_context().map.get().is_tenant_deleted(request.tenant)) {
    refuse_deleted_tenant(request.tenant);
    return Outcome::kDestroyed;
  }
  tenant_ = &ingress_.get_tenant_state(request.tenant);
  quota_claim_.emplace(tenant_->limiter);
  const PartitionId partition = ingress_.get_context().map.get().get_partition(request.tenant, request.name);
  if (!ingress_.is_primary(partition)) {
    return wait_for_partition(partition);
  }
  IngressStream* latest = ingress_.find_latest_stream(request.tenant, request.name);
  const uint32_t generation = latest == nullptr ? 0 : latest->get_log().get_record().info.generation;
  // The answers to these wait for a commit. Any other could come from the outdated state of a replaced primary.
  const bool is_own_stream =
      latest == nullptr ? !request.is_reconnect
                        : latest->get_log().get_record().tap_id == request.tap_id && request.generation == generation;
  if ((request.is_query || !is_own_stream) && !prove_leadership(partition)) {
    return Outcome::kWaiting;
  }
  is_exclusive_ = request.is_query || (request.is_exclusive && !request.is_reconnect);
  if (request.is_query && request.capture_cursor != 0) {
    const NameKey name = make_name_key(request.tenant, request.name);
    channel_->reply(StreamOpened{
        .is_in_use = true, .captures = ingress_.get_captures().list_records(partition, name, request.capture_cursor)});
    return Outcome::kHandled;
  }
  if (request.is_query && latest == nullptr) {
    const uint64_t unused_generation = ingress_.get_unused_generation(request.tenant, request.name);
    channel_->reply(StreamOpened{.generation = static_cast<uint32_t>(unused_generation), .is_in_use = true});
    return Outcome::kHandled;
  }
  if (request.is_query || (is_exclusive_ && latest != nullptr && latest->check_in_use(request.tap_id))) {
    reply_opened(latest->get_log(), true, !request.is_query && latest->get_tap() == nullptr);
    return Outcome::kHandled;
  }
  // The tap's earlier request may have created a higher generation than it named.
  const bool repeats_creation = latest != nullptr && request.generation < generation && !request.is_reconnect &&
                                latest->get_log().get_record().tap_id == request.tap_id;
  if (latest != nullptr &&
      (request.generation == kLatestGeneration || request.generation == generation || repeats_creation)) {
    return resume_stream(request, *latest);
  }
  if (latest != nullptr && request.generation < generation) {
    return reject(Cause::kSuperseded, fmt::format("another tap has opened generation {}", generation));
  }
  if (request.is_reconnect) {
    return reject(Cause::kDataLost, fmt::format("ingress partition {} no longer has the stream", partition));
  }
  if (latest != nullptr && request.generation > std::max<uint64_t>(generation + 1, ingress_.get_unused_generation(
                                                                                       request.tenant, request.name))) {
    return reject_invalid(fmt::format("generation {} does not follow generation {}", request.generation, generation));
  }
  return create_stream(request, partition, latest);
}

bool TapSession::prove_leadership(PartitionId partition) {
  if (proof_request_time_ && *proof_request_time_ <= ingress_.get_leadership_time(partition)) {
    return true;
  }
  // The request is repeated, because the partition may have been lost and acquired since.
  const TimePoint request_time = ingress_.get_log().request_leadership_proof(partition);
  proof_request_time_ = proof_request_time_.value_or(request_time);
  ingress_.retry_when_proved(*this, partition);
  return false;
}

TapSession::Outcome TapSession::wait_for_partition(PartitionId partition) {
  const PartitionInfo& info = ingress_.get_context().map.get().ingress_partitions[partition];
  if (info.state == PartitionState::kLost) {
    return reject(Cause::kDataLost, fmt::format("ingress partition {} has lost both copies", partition));
  }
  if (ingress_.get_log().get_primary_hint(partition).shard != ingress_.get_context().id) {
    redirect(partition);
    return Outcome::kDestroyed;
  }
  ingress_.retry_when_acquired(*this);
  return Outcome::kWaiting;
}

TapSession::Outcome TapSession::create_stream(const OpenStream& request, PartitionId partition,
                                              IngressStream* previous) {
  const uint64_t generation = std::max<uint64_t>(request.generation == kLatestGeneration ? 0 : request.generation,
                                                 ingress_.get_unused_generation(request.tenant, request.name));
  if (generation >= kLatestGeneration) {
    return reject_invalid("the stream name has no unused generation");
  }
  if (request.lanes.is_lane() && request.lanes.round_count > 0) {
    return reject(Cause::kDataLost, fmt::format("ingress partition {} no longer has lane {}; abort the stream",
                                                partition, request.lanes.index));
  }
  if (!ingress_.has_tombstone_space(request.tenant)) {
    return request.is_stored_input ? reject_invalid(std::string(kTombstonesReason)) : reply_busy(0, kTombstonesReason);
  }
  const std::string_view reason = ingress_.get_log_admission().check_new_stream(
      request.tenant, partition, ingress_.get_backlog_bytes(request.tenant));
  if (!reason.empty()) {
    return reply_busy(0, reason);
  }
  if (!ingress_.get_log().is_writable(partition)) {
    return wait_until_writable();
  }
  // A lane needs no slot, and a new generation takes that of its open predecessor.
  if (!request.lanes.is_lane() && (previous == nullptr || previous->get_log().get_appended_position().is_closed)) {
    const TenantLimiter::SlotState slot = quota_claim_->request_slot(ingress_.get_context().loop.get_time());
    if (slot == TenantLimiter::SlotState::kExhausted) {
      return reply_busy(0, kTenantQuotaReason);
    }
    if (slot == TenantLimiter::SlotState::kPending) {
      ingress_.retry_when_acquired(*this);
      return Outcome::kWaiting;
    }
  }
  const ShardContext& context = ingress_.get_context();
  stream_ =
      ingress_.create_stream(partition, {.info = {request.tenant, request.name, static_cast<uint32_t>(generation)},
                                         .tap_id = request.tap_id,
                                         .session = request.session,
                                         .min_pipeline_version = context.map.get().pipelines.back().version,
                                         .creation_time_s = context.loop.get_wall_time_s(),
                                         .analysis_revision = kAnalysisRevision,
                                         .creation_epoch = ingress_.create_stream_epoch(partition),
                                         .lanes = request.lanes});
  if (stream_ == nullptr) {
    return reply_busy(0, kLogFullReason);
  }
  stream_->set_tap(this);
  if (previous != nullptr) {
    previous->close();
  }
  return Outcome::kHandled;
}

TapSession::Outcome TapSession::resume_stream(const OpenStream& request, IngressStream& stream) {
  // A request that has waited, perhaps from a tap that is gone, must not displace one that arrived after it.
  if (stream.get_tap() != nullptr && stream.get_tap()->id_ > id_) {
    close();
    return Outcome::kDestroyed;
  }
  if (const std::string_view reason = stream.check_lane_request(request.lanes); !reason.empty()) {
    return reject(Cause::kSuperseded, std::string(reason));
  }
  StreamRecord record = stream.get_log().get_record();
  if (stream.has_lost_data() && request.is_reconnect && (record.tap_id != request.tap_id || !record.is_aborted)) {
    return reject(Cause::kDataLost, std::string(kAbortedReason));
  }
  if (stream.is_abort_pending()) {
    // The tap starts the next generation once it sees where this one has ended.
    return reply_busy(0, "the stream's latest generation is being aborted");
  }
  if (record.tap_id != request.tap_id && request.is_reconnect) {
    const bool is_closed = record.tap_id == 0;
    channel_->reply(StreamRefused{
        Cause::kSuperseded, is_closed ? "the stream was closed" : "another tap has opened the stream", !is_closed});
    close();
    return Outcome::kDestroyed;
  }
  if (record.tap_id == request.tap_id && request.session <= record.session) {
    return reject(Cause::kSuperseded, "a newer connection has opened the stream");
  }
  // The network may have delayed the request of a tap that has exited since. Only a running one asks again.
  if (TapSession* current = stream.get_tap();
      current != nullptr && record.tap_id != request.tap_id &&
      std::exchange(current->successor_tap_id_, request.tap_id) != request.tap_id) {
    close();
    return Outcome::kDestroyed;
  }
  if (!ingress_.get_log().is_writable(stream.get_log().get_partition())) {
    return wait_until_writable();
  }
  record.tap_id = request.tap_id;
  record.session = request.session;
  record.disconnected_time = {};
  record.tap.reserved_ms = 0;
  if (!stream.append_tap_record(record, request.lanes)) {
    return reply_busy(0, kLogFullReason);
  }
  stream_ = &stream;
  if (stream.is_recovering()) {
    begin_catch_up();
  }
  stream.set_tap(this);
  return Outcome::kHandled;
}

void TapSession::handle_commit() {
  const StreamLog& log = stream_->get_log();
  const StreamPosition position = log.get_tap_position(log.get_accepted_position());
  if (!is_opened_ && log.is_committed()) {
    is_opened_ = true;
    if (stream_->get_merge() == nullptr) {
      grant_.emplace(ingress_.get_admission(), *stream_, static_cast<StreamGrant::Handler&>(*this));
    }
    reply_opened(log, false);
  } else if (is_opened_ && position.next_sequence > acknowledged_count_) {
    channel_->reply(ChunksAccepted{position.next_sequence, get_grant_end_offset()});
  }
  acknowledged_count_ = position.next_sequence;
}

void TapSession::handle_result() {
  if (grant_) {
    grant_->handle_result();
  }
}

uint32_t TapSession::get_max_chunk_bytes() const {
  return std::min<uint64_t>(kMaxChunkBytes, ingress_.get_log().get_capacity_bytes() / 10 * 9);
}

void TapSession::reply_opened(const StreamLog& log, bool is_in_use, bool is_reserved) {
  StreamOpened reply{.generation = log.get_record().info.generation,
                     .position = log.get_tap_position(log.get_accepted_position()),
                     .is_in_use = is_in_use,
                     .max_chunk_bytes = get_max_chunk_bytes(),
                     .is_reserved = is_reserved,
                     .grant_end_offset = get_grant_end_offset(),
                     .lanes = log.get_record().lanes,
                     .accepts_status = true};
  if (is_exclusive_) {
    ingress_.list_generations(log, reply);
  }
  channel_->reply(reply);
}

TapSession::Outcome TapSession::add_small_chunk(Slice message, TimePoint arrival_time) {
  const auto header = decode<ChunkHeader>(message.get_bytes());
  message.take_prefix(SmallChunk::kHeaderBytes);
  if (message.size() != header.chunk.byte_count) {
    return reject_invalid(
        fmt::format("a SmallChunk has {} data bytes, but byte_count is {}", message.size(), header.chunk.byte_count));
  }
  const Outcome outcome = begin_chunk(header, arrival_time, message);
  if (outcome == Outcome::kHandled && is_discarding_) {
    ingress_.get_counters().discarded_bytes += message.size();
  }
  return outcome;
}

std::optional<TapSession::Outcome> TapSession::check_chunk(const ChunkInfo& chunk) {
  stream_->abandon_chunk();
  const StreamPosition& position = stream_->get_log().get_appended_position();
  if (is_discarding_ && chunk.sequence > position.next_sequence) {
    forget_input_records();
    return Outcome::kHandled;
  }
  if (position.is_closed || chunk.is_quarantined) {
    return reject_invalid(position.is_closed ? "the stream is closed" : "a tap must not set is_quarantined");
  }
  if (chunk.sequence != position.next_sequence || chunk.offset != position.byte_count) {
    return reject_invalid(fmt::format("chunk {} at offset {} is not the next, which is chunk {} at offset {}",
                                      chunk.sequence, chunk.offset, position.next_sequence, position.byte_count));
  }
  if (const uint64_t max_bytes = get_max_chunk_bytes(); chunk.byte_count > max_bytes) {
    return reject_invalid(fmt::format("a chunk of {} bytes exceeds the limit of {} bytes{}", chunk.byte_count,
                                      max_bytes, max_bytes < kMaxChunkBytes ? " that log.limit_bytes sets" : ""));
  }
  return std::nullopt;
}

TapSession::Outcome TapSession::request_grant(const GrantRequest& request) {
  const ChunkInfo& chunk = request.chunk;
  if (const std::optional<Outcome> outcome = check_chunk(chunk)) {
    return *outcome;
  }
  // A grant may be on its way to the tap, which would then send the chunk before it sees a refusal (I8).
  const std::string_view reason =
      grant_->covers(chunk) ? "" : ingress_.get_log_admission().check_chunk(*stream_, chunk);
  if (!reason.empty()) {
    return reply_busy(chunk.sequence, reason);
  }
  if (!check_rate_quota(chunk)) {
    return Outcome::kHandled;
  }
  request_state_ = RequestState::kUnanswered;
  if (grant_->request(chunk, request.backlog_bytes)) {
    on_granted();
  }
  return Outcome::kHandled;
}

bool TapSession::check_rate_quota(const ChunkInfo& chunk) {
  const Duration delay = grant_->covers(chunk)
                             ? 0s
                             : quota_claim_->request_chunk(chunk.byte_count, ingress_.get_context().loop.get_time());
  if (delay > 0s) {
    send_busy(chunk.sequence, kTenantQuotaReason, delay);
  }
  return delay == 0s;
}

void TapSession::on_granted() {
  if (std::exchange(request_state_, RequestState::kNone) != RequestState::kNone) {
    channel_->reply(Grant{grant_->get_end_offset()});
  }
}

void TapSession::on_grant_late() {
  if (request_state_ == RequestState::kUnanswered) {
    request_state_ = RequestState::kAnsweredBusy;
    send_busy(stream_->get_log().get_appended_position().next_sequence, kOverloadReason,
              draw_delay(ingress_.get_context().loop, kMaxRequestInterval / 2, kMaxRequestInterval));
  }
}

TapSession::Outcome TapSession::begin_chunk(const ChunkHeader& header, TimePoint arrival_time, const Slice& payload) {
  const ChunkInfo& chunk = header.chunk;
  ingress_.get_context().tracer->sample_chunk(stream_->get_log().get_id(), chunk, WaitQueue::kTap, arrival_time);
  if (const std::optional<Outcome> outcome = check_chunk(chunk)) {
    return *outcome;
  }
  request_state_ = RequestState::kNone;
  if (next_backlog_bytes_ > 0) {
    grant_->record_backlog(chunk, std::exchange(next_backlog_bytes_, 0));
  }
  const std::string_view reason = is_backup_stalled() ? "the ingress partition's backup does not answer"
                                                      : ingress_.get_log_admission().check_chunk(*stream_, chunk);
  if (!reason.empty()) {
    return reply_busy(chunk.sequence, reason);
  }
  if (!check_rate_quota(chunk)) {
    return Outcome::kHandled;
  }
  // A header without a grant is a request too.
  if (!grant_->covers(chunk) && !grant_->request(chunk, chunk.byte_count)) {
    return send_busy(chunk.sequence, kOverloadReason, ingress_.get_admission().draw_retry_delay());
  }
  const StreamPosition& position = stream_->get_log().get_appended_position();
  if (!ingress_.may_write(*this, stream_->get_log().get_partition())) {
    return wait_until_writable();
  }
  if (!store_input_records(chunk.sequence)) {
    return wait_until_writable();
  }
  stream_->get_verifier().begin_chunk(checksum_kind_, position.stream_checksum, header);
  if (verify_data(payload) == Outcome::kDestroyed) {
    return Outcome::kDestroyed;
  }
  // A tap that catches up after a stall yields to those that were not affected (P3).
  const bool has_tap_backlog = wait_start_time_ || grant_->has_backlog(chunk);
  // The map does not show every failure that has delayed a tap, but the backlog with which the tap returns does.
  const TimePoint now = ingress_.get_context().loop.get_time();
  if ((!std::exchange(has_begun_chunk_, true) && chunk.offset > 0 && !is_stored_input_ && grant_->is_behind()) ||
      std::exchange(chunk_wait_duration_, 0s) >= kMinStallTime || is_delayed_by_failover()) {
    stall_time_ = now;
  }
  const bool is_catching_up = stall_time_ && has_tap_backlog && ingress_.get_routing_settings().is_recovery_paced;
  if (!has_tap_backlog && !stream_->is_recovering() && stall_time_ < now - kMaxTransitTime) {
    stall_time_.reset();
  }
  stream_->set_tap_catching_up(is_catching_up);
  quota_claim_->charge_chunk(chunk.byte_count, ingress_.get_context().loop.get_time());
  const bool is_excess = (grant_->renew(chunk) && ingress_.get_routing_settings().is_recovery_paced) || is_catching_up;
  if (!stream_->begin_chunk(header, payload)) {
    return reply_busy(chunk.sequence, kLogFullReason);
  }
  if (!is_excess && !is_stored_input_ && grant_->get_backlog_bytes() > 0 &&
      ingress_.get_admission().is_established(*stream_, 0)) {
    ingress_.get_admission().record_live_backlog();
  }
  is_discarding_ = false;
  set_share({stream_->compute_weight(stream_->get_rate().get_established_rate(), chunk.byte_count), is_excess});
  ++ingress_.get_counters().chunk_count;
  tenant_->received_bytes += chunk.byte_count;
  ingress_.get_counters().received_bytes += payload.size();
  if (payload.size() < chunk.byte_count) {
    transfer_meter_.begin_chunk(wait_start_time_.value_or(ingress_.get_context().loop.get_time()), chunk.byte_count,
                                grant_->get_backlog_bytes());
    measure_transfer(false);
  }
  ingress_.charge_log_write(*this, payload.size());
  return Outcome::kHandled;
}

bool TapSession::store_input_records(uint64_t sequence) {
  StreamLog& log = stream_->get_log();
  bool may_have_written = false;
  // The first chunk of a session replaces one that an earlier session may have announced and never completed.
  if (next_progress_ || !has_stored_records_) {
    const StreamInfo& info = log.get_record().info;
    const CaptureTable::NextChunk chunk{log.get_partition(), make_name_key(info.tenant, info.name), info.generation,
                                        sequence, log.get_tap_position(stream_->get_result_position()).next_sequence};
    if (!ingress_.get_captures().store_progress(chunk, next_progress_.value_or(CaptureProgress{}))) {
      return false;
    }
    may_have_written = has_stored_records_ = true;
  }
  if (next_mapping_ && *next_mapping_ != log.get_record().input_mapping) {
    log.update_record([&](StreamRecord& record) { record.input_mapping = *next_mapping_; });
    may_have_written = true;
  }
  forget_input_records();
  return !may_have_written || ingress_.get_log().is_writable(log.get_partition());
}

void TapSession::forget_input_records() {
  next_mapping_.reset();
  next_progress_.reset();
  next_backlog_bytes_ = 0;
}

TapSession::Outcome TapSession::append_data(const Slice& data, TimePoint arrival_time) {
  if (is_discarding_) {
    ingress_.get_counters().discarded_bytes += data.size();
    return Outcome::kHandled;
  }
  if (data.size() > stream_->get_log().get_missing_bytes()) {
    return reject_invalid("the data exceeds the byte_count of its chunk header");
  }
  if (!ingress_.may_write(*this, stream_->get_log().get_partition())) {
    return wait_until_writable();
  }
  if (const StreamLog& log = stream_->get_log(); data.size() == log.get_missing_bytes()) {
    ingress_.get_context().tracer->end_wait(log.get_id(), log.get_appended_position().next_sequence, WaitQueue::kLink,
                                            arrival_time);
  }
  if (verify_data(data) == Outcome::kDestroyed) {
    return Outcome::kDestroyed;
  }
  measure_transfer(data.size() == stream_->get_log().get_missing_bytes());
  stream_->append_fragment(data);
  ingress_.charge_log_write(*this, data.size());
  ingress_.get_counters().received_bytes += data.size();
  return Outcome::kHandled;
}

void TapSession::measure_transfer(bool is_chunk_complete) {
  const TimePoint now = ingress_.get_context().loop.get_time();
  transfer_meter_.record_log_wait(now - wait_start_time_.value_or(now));
  if (!is_chunk_complete) {
    return;
  }
  // A refused stream has a backlog at its tap wherever its partition is, so a move would only add its pause.
  const PartitionLag lag = transfer_meter_.end_chunk(now);
  if (lag != PartitionLag::kNone && !is_stored_input_ && busy_time_ < now - kLoadControl.max_refusal_time) {
    ingress_.get_log().report_lag(stream_->get_log().get_partition(), lag, transfer_meter_.get_byte_rate());
  }
}

TapSession::Outcome TapSession::verify_data(const Slice& data) {
  using Verdict = StreamChecksumVerifier::Verdict;
  const Verdict verdict = stream_->get_verifier().add_bytes(data.get_bytes());
  if (verdict == Verdict::kAccept) {
    return Outcome::kHandled;
  }
  const StreamLog& log = stream_->get_log();
  const std::string message = fmt::format("chunk {} of stream {:?} does not match its stream_checksum",
                                          log.get_appended_position().next_sequence, log.get_record().info.name);
  if (verdict == Verdict::kWrongChecksum) {
    return reject_invalid(message);
  }
  spdlog::warn("{}; the tap will send it again", message);
  close();
  return Outcome::kDestroyed;
}

TapSession::Outcome TapSession::reply_busy(uint64_t sequence, std::string_view reason) {
  if (grant_) {
    grant_->revoke(stream_->get_log().get_appended_position().byte_count);
  }
  request_state_ = RequestState::kNone;
  return send_busy(sequence, reason, ingress_.get_admission().draw_retry_delay());
}

TapSession::Outcome TapSession::send_busy(uint64_t sequence, std::string_view reason, Duration retry_delay) {
  const ShardContext& context = ingress_.get_context();
  const bool is_primary_confirmed =
      stream_ != nullptr && context.loop.get_time() - context.map.get_confirmation_time() < kIsolationTimeout &&
      !ingress_.get_log().is_follower_stalled(stream_->get_log().get_partition(), kIsolationTimeout);
  channel_->reply(Busy{sequence, static_cast<uint32_t>(retry_delay / 1ms), std::string(reason), is_primary_confirmed});
  ++ingress_.get_counters().busy_reply_count;
  ++tenant_->busy_reply_count;
  tenant_->quota_reply_count += reason == kTenantQuotaReason ? 1 : 0;
  if (stream_ != nullptr) {
    stream_->get_tap_health().busy_time = ingress_.get_context().loop.get_time();
    stream_->get_tap_health().busy_reason = reason;
  }
  is_discarding_ = true;
  busy_time_ = ingress_.get_context().loop.get_time();
  return Outcome::kHandled;
}

void TapSession::begin_catch_up() {
  stall_time_ = ingress_.get_context().loop.get_time();
  // The first chunks of thousands of streams arrive at once, so they yield too.
  set_share({get_share().weight, ingress_.get_routing_settings().is_recovery_paced});
}

bool TapSession::is_delayed_by_failover() const {
  if (stream_ == nullptr) {
    return false;
  }
  const PartitionId partition = stream_->get_log().get_partition();
  const TimePoint now = ingress_.get_context().loop.get_time();
  return ingress_.get_log().find_substitution_time(partition) > now - kLoadControl.partition_smoothing_time ||
         (now - wait_start_time_.value_or(now) > kLoadControl.max_backlog_time &&
          !ingress_.get_context().map.get().ingress_partitions[partition].has_complete_backup());
}

bool TapSession::is_backup_stalled() const {
  const TimePoint now = ingress_.get_context().loop.get_time();
  const BufferPool& pool = ingress_.get_context().pool;
  if (now - wait_start_time_.value_or(now) < kBackupTimeout ||
      pool.get_used_bytes(Reserve::kInput) <= pool.get_share_bytes(Reserve::kInput) / 8 * 3) {
    return false;
  }
  const bool is_starved =
      !stream_->has_pending_chunk() && now - stream_->get_rate().get_arrival_time() > kStarvedBackupTimeout;
  return ingress_.get_log().is_follower_stalled(stream_->get_log().get_partition(),
                                                is_starved ? kStarvedBackupTimeout : kBackupTimeout);
}

TapSession::Outcome TapSession::wait_until_writable() {
  wait_start_time_ = wait_start_time_.value_or(ingress_.get_context().loop.get_time());
  if (stream_ != nullptr) {
    stream_->record_tap_wait(*wait_start_time_);
    if (stream_->is_next_result_overdue_at_log()) {
      // Excess chunks wait for as long as replication is congested, which may be the whole overload (P3).
      set_share({get_share().weight, false});
      // A weight bounds the wait only while the log serves the sum of all weights, which a slow disk does not.
      // A session that waits for a congested backup must not hold back the round of the other partitions' sessions.
      if (!ingress_.get_admission().is_replication_congested(stream_->get_log().get_partition())) {
        reset_virtual_time();
      }
    }
  }
  ingress_.retry_when_writable(*this);
  return Outcome::kWaiting;
}

TapSession::Outcome TapSession::reject_item(const ChannelItem& item) {
  return reject_invalid(fmt::format("tap message of type {} is unknown or out of order", item.type));
}

TapSession::Outcome TapSession::reject(Cause cause, const std::string& message) {
  refuse(cause, message);
  return Outcome::kDestroyed;
}

void TapSession::refuse(Cause cause, const std::string& message) {
  channel_->reply(StreamRefused{cause, message});
  close();
}

void TapSession::refuse_deleted_tenant(const std::string& tenant) {
  refuse(Cause::kAccessDenied, fmt::format("tenant {} is deleted", tenant));
}

void TapSession::redirect(PartitionId partition) {
  if (accepts_redirects_) {
    channel_->reply(ingress_.get_log().get_primary_hint(partition));
  }
  close();
}

void TapSession::close() {
  if (stream_ != nullptr) {
    stream_->set_tap(nullptr);
  }
  ingress_.remove_session(id_);
}

}  // namespace eagerpipe
