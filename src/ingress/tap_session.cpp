#include "ingress/tap_session.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "base/prefetch.h"
#include "ingress/ingress.h"

namespace eagerpipe {
namespace {

using Cause = StreamRefused::Cause;

/// A shard that has heard nothing of the leader or a follower for this long may have been replaced.
constexpr Duration kIsolationTimeout = 1s;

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
      catch_up_.record_log_wait(ingress_.get_context().loop.get_time() - *wait_start_time_);
      wait_start_time_.reset();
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
  catch_up_.record_stall(ingress_.get_context().loop.get_time());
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
