// The part of TapSession that admits chunks, and appends them to its stream.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "ingress/ingress.h"
#include "ingress/tap_session.h"
#include "runtime/random_delay.h"

namespace eagerpipe {
namespace {

/// A backup that takes nothing for this long has stalled. A starved stream also waits for one that is merely slow.
constexpr Duration kBackupTimeout = 150ms;
constexpr Duration kStarvedBackupTimeout = 1s;
/// A tap that awaits a Grant repeats its request only to update its backlog, after up to this time.
constexpr Duration kMaxRequestInterval = 4s;

}  // namespace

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
  const bool has_tap_backlog = wait_start_time_ || grant_->has_backlog(chunk);
  const TimePoint now = ingress_.get_context().loop.get_time();
  // The map does not show every failure that has delayed a tap, but the backlog with which the tap returns does.
  if ((!std::exchange(has_begun_chunk_, true) && chunk.offset > 0 && !is_stored_input_ && grant_->is_behind()) ||
      is_delayed_by_failover()) {
    catch_up_.record_stall(now);
  }
  const bool is_catching_up = catch_up_.classify_chunk(has_tap_backlog, stream_->is_recovering(), now) &&
                              ingress_.get_routing_settings().is_recovery_paced;
  stream_->set_tap_catching_up(is_catching_up);
  quota_claim_->charge_chunk(chunk.byte_count, now);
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
    transfer_meter_.begin_chunk(wait_start_time_.value_or(now), chunk.byte_count, grant_->get_backlog_bytes());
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

}  // namespace eagerpipe
