#include "ingress/stream_grant.h"

#include <algorithm>

#include "ingress/admission.h"
#include "ingress/tenant_table.h"

namespace eagerpipe {
namespace {

/// A stream may send what it sends in this time without asking, and at least the second value.
constexpr Duration kStandingTime = 500ms;
constexpr uint64_t kMinStandingBytes = 16U << 10;
/// A stream that keeps up within this lag stays established, however long that lasts.
constexpr Duration kMaxHarmlessLag = 1s;
/// Bounds a tap's claim, so that the sum over a tenant's streams cannot overflow.
constexpr uint64_t kMaxBacklogBytes = uint64_t{1} << 36;

}  // namespace

StreamGrant::StreamGrant(Admission& admission, IngressStream& stream, Handler& handler)
    : Waiter(admission.get_queue()), admission_(admission), stream_(stream), handler_(handler) {
  end_offset_ = stream.get_log().get_appended_position().byte_count;
  if (!must_queue(0)) {
    extend(end_offset_, compute_standing_bytes());
  }
}

StreamGrant::~StreamGrant() {
  update_backlog_bytes(backlog_end_offset_);
}

bool StreamGrant::is_behind() const {
  return get_lag() >= kMaxHarmlessLag;
}

Duration StreamGrant::get_lag() const {
  return backlog_start_time_ ? stream_.get_context().loop.get_time() - *backlog_start_time_ : 0s;
}

bool StreamGrant::has_backlog(const ChunkInfo& chunk) const {
  return chunk.sequence > stream_.get_log().get_accepted_position().next_sequence ||
         chunk.offset + chunk.byte_count < backlog_end_offset_;
}

bool StreamGrant::request(const ChunkInfo& chunk, uint64_t backlog_bytes) {
  const TimePoint now = stream_.get_context().loop.get_time();
  backlog_bytes = std::clamp<uint64_t>(backlog_bytes, chunk.byte_count, kMaxBacklogBytes);
  record_backlog(chunk, backlog_bytes - chunk.byte_count);
  if (covers(chunk) || is_waiting()) {
    return covers(chunk);
  }
  request_ = {chunk.byte_count, backlog_bytes, &stream_.get_tenant_usage().requested_bytes};
  request_offset_ = chunk.offset;
  is_in_request_ = true;
  const bool is_granted = try_grant();
  is_in_request_ = false;
  if (!is_granted && !WaitListHook<SilentWaitTag>::is_linked()) {
    request_time_ = now;
    admission_.begin_silent_wait(*this);
  }
  return is_granted;
}

void StreamGrant::update_backlog_bytes(uint64_t offset) {
  const uint64_t byte_count = backlog_end_offset_ - std::min(backlog_end_offset_, offset);
  admission_.replace_tap_backlog(std::exchange(backlog_bytes_, byte_count), byte_count);
}

void StreamGrant::record_backlog(const ChunkInfo& chunk, uint64_t byte_count) {
  backlog_end_offset_ = chunk.offset + chunk.byte_count + std::min(byte_count, kMaxBacklogBytes);
  update_backlog_bytes(chunk.offset);
  if (byte_count == 0) {
    return;
  }
  const TimePoint now = stream_.get_context().loop.get_time();
  const double lag_s = static_cast<double>(byte_count) / (stream_.get_rate().get_established_rate() + 1);
  const Duration lag = from_seconds(std::min(lag_s, to_seconds(Admission::kMaxEstablishedDelay)));
  backlog_start_time_ = std::clamp(backlog_start_time_.value_or(now),
                                   lag < kMaxHarmlessLag ? now - kMaxHarmlessLag : TimePoint::min(), now - lag);
}

bool StreamGrant::try_grant() {
  const TimePoint now = stream_.get_context().loop.get_time();
  if (is_held_by_result_window()) {
    stream_.get_result_window().activate(now);
  } else if (!must_queue(request_.chunk_bytes)) {
    on_turn(compute_standing_bytes());
  } else if (get_charged_bytes() == 0) {
    // A stream whose route is slow thus holds at most one turn of the window.
    admission_.get_queue().push(*this, request_, now);
    admission_.get_queue().serve_waiters(now);
  }
  return request_.chunk_bytes == 0;
}

void StreamGrant::on_turn(uint64_t byte_count) {
  extend(request_offset_, byte_count);
  // The ResultWindow may have narrowed during the wait for this turn.
  end_offset_ = std::max(end_offset_, request_offset_ + 1);
  end_request();
  if (!is_in_request_) {
    handler_.on_granted();
  }
}

void StreamGrant::end_request() {
  request_ = {};
  stop_waiting();
  WaitListHook<SilentWaitTag>::unlink();
}

bool StreamGrant::renew(const ChunkInfo& chunk) {
  end_request();
  const TimePoint now = stream_.get_context().loop.get_time();
  const uint64_t chunk_end_offset = chunk.offset + chunk.byte_count;
  const bool is_queued = has_backlog(chunk);
  backlog_start_time_ = is_queued ? std::optional(backlog_start_time_.value_or(now)) : std::nullopt;
  update_backlog_bytes(chunk_end_offset);
  admission_.record_chunk(stream_, chunk, is_queued);
  const bool is_excess = must_queue(chunk.byte_count);
  if (!is_excess) {
    extend(chunk_end_offset, compute_standing_bytes());
    if (get_lag() > kStandingTime) {
      admission_.record_established_lag();
    }
  }
  // This follows the grant, so a stream whose chunks are rare gets only one ahead.
  byte_rate_.add(chunk.byte_count, now);
  // The charge lasts until this chunk has its result.
  end_offset_ = std::max(end_offset_, chunk_end_offset);
  return is_excess;
}

void StreamGrant::extend(uint64_t offset, uint64_t byte_count) {
  const uint64_t next_offset = stream_.get_log().get_appended_position().byte_count;
  if (next_offset >= revoked_offset_) {
    byte_count = std::min(byte_count, next_offset - revoked_offset_);
  }
  if (TenantLimiter& limiter = stream_.get_tenant_usage().state->limiter; limiter.has_rate_limit()) {
    byte_count = std::min(byte_count, limiter.compute_allowance_bytes(stream_.get_context().loop.get_time()));
  }
  end_offset_ = std::max(end_offset_, std::min(offset + byte_count, get_result_window_end()));
}

void StreamGrant::revoke(uint64_t offset) {
  end_offset_ = revoked_offset_ = offset;
  end_request();
  handle_result();
}

void StreamGrant::handle_result() {
  const bool is_charged = get_charged_bytes() > 0;
  if (is_charged) {
    limit_charge(end_offset_ - std::min(end_offset_, get_result_offset()));
  }
  if (request_.chunk_bytes > 0 && !is_waiting()) {
    try_grant();
  }
  if (is_charged) {
    admission_.get_queue().serve_waiters(stream_.get_context().loop.get_time());
  }
}

uint64_t StreamGrant::get_result_offset() const {
  return stream_.get_log().get_appended_position().byte_count - stream_.get_backlog_bytes();
}

uint64_t StreamGrant::compute_standing_bytes() const {
  const double byte_rate = byte_rate_.get_rate(stream_.get_context().loop.get_time());
  return static_cast<uint64_t>(byte_rate * to_seconds(kStandingTime)) + kMinStandingBytes;
}

bool StreamGrant::must_queue(uint64_t byte_count) const {
  return admission_.is_ingress_short() &&
         (get_lag() >= Admission::kMaxEstablishedDelay || !admission_.is_established(stream_, byte_count));
}

uint64_t StreamGrant::get_result_window_end() const {
  const TimePoint now = stream_.get_context().loop.get_time();
  const ResultWindow& window = stream_.get_result_window();
  return window.is_active(now) ? get_result_offset() + window.get_bytes(now) : UINT64_MAX;
}

}  // namespace eagerpipe
