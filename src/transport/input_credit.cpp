#include "transport/input_credit.h"

#include <algorithm>
#include <bit>

#include <fmt/format.h>

#include "transport/wire_format.h"

namespace eagerpipe::transport {
namespace {

constexpr uint64_t kMinStandingBytes = 2 * kMinGrantBytes;
constexpr uint64_t kMaxStandingBytes = 2U << 20;
constexpr uint64_t kMaxStreamWindowBytes = 256U << 10;
/// The largest window of one channel, 8 MiB, covers this round trip at the rate that one core can receive.
constexpr Duration kNearRoundTrip = 10ms;
constexpr uint64_t kUnlimitedBytes = uint64_t{1} << 40;

// How full, in eighths, each kind of grant may make the reserve. The last eighth is for links whose items are all
// consumed, so links that are blocked cannot stop the link that they wait for (I2).
constexpr size_t kSpeculativeEighths = 5;
constexpr size_t kLongQueueEighths = 6;
constexpr size_t kShortQueueEighths = 7;
constexpr size_t kEmptyQueueEighths = 8;

}  // namespace

InputReserve::InputReserve(BufferPool& pool, Reserve reserve, const TransportSettings& settings)
    : pool_(pool), reserve_(reserve), settings_(settings) {
  update_stream_window();
}

uint64_t InputReserve::get_max_stream_window_bytes() const {
  return std::min(kMaxStreamWindowBytes, std::bit_floor(get_share_bytes() / 16));
}

void InputReserve::update_stream_window() {
  const size_t used_eighths = std::min<size_t>(8, get_used_bytes() * 8 / get_share_bytes());
  const uint64_t window_bytes = get_max_stream_window_bytes() >> (std::max<size_t>(used_eighths, 1) - 1);
  stream_window_bytes_ = settings_.has_credits ? std::max(window_bytes, kMinStreamWindowBytes) : kUnlimitedBytes;
}

uint64_t InputReserve::get_max_window_factor() const {
  return std::min(kMaxWindowFactor, get_share_bytes() / 4 / get_max_stream_window_bytes());
}

uint64_t InputReserve::compute_distance_factor(Duration round_trip) const {
  // A blocked channel may then hold half of the reserve.
  const uint64_t max_factor = get_share_bytes() / 2 / (get_max_stream_window_bytes() * get_max_window_factor());
  return std::min<uint64_t>(1 + round_trip / kNearRoundTrip, max_factor);
}

bool InputReserve::is_exhausted() const {
  return has_waiting_links() && get_used_bytes() * 8 > get_share_bytes() * (kLongQueueEighths - 1);
}

uint64_t InputReserve::get_room_bytes(size_t eighths) const {
  // A buffer is up to a quarter larger than its frame.
  const uint64_t ceiling_bytes = get_share_bytes() / 8 * eighths;
  const uint64_t committed_bytes = get_used_bytes() + promised_bytes_ + promised_bytes_ / 4;
  return committed_bytes < ceiling_bytes ? (ceiling_bytes - committed_bytes) / 5 * 4 : 0;
}

uint64_t InputReserve::get_standing_bytes() const {
  const uint64_t equal_bytes = std::max(get_share_bytes() / 4 / link_count_, kMinStandingBytes);
  const bool is_fixed = settings_.credit_sizing == TransportSettings::CreditSizing::kFixed;
  return is_fixed ? equal_bytes : std::min(equal_bytes, kMaxStandingBytes);
}

bool InputReserve::is_oversubscribed() const {
  return get_share_bytes() / 4 < link_count_ * kMinStandingBytes;
}

void InputCredit::open() {
  if (!std::exchange(is_open_, true)) {
    ++reserve_.link_count_;
    window_bytes_ = reserve_.get_standing_bytes();
  }
}

void InputCredit::close() {
  if (std::exchange(is_open_, false)) {
    spend(get_promised_bytes());
    set_waiting(false);
    --reserve_.link_count_;
    window_bytes_ = 0;
    reclaim_age_.reset();
  }
}

void InputCredit::set_request(uint64_t request) {
  if (request <= request_) {
    return;
  }
  request_ = request;
  if (is_open_ && request > limit_ &&
      reserve_.settings_.credit_sizing == TransportSettings::CreditSizing::kDemandDriven) {
    window_bytes_ = std::min(reserve_.get_share_bytes() / (distance_factor_ > 1 ? 2 : 4),
                             std::max(2 * window_bytes_, request - used_));
  }
}

void InputCredit::spend(uint64_t bytes) {
  if (bytes > get_promised_bytes()) {
    throw FormatError(fmt::format("the peer used {} bytes of link credit but has {}", bytes, get_promised_bytes()));
  }
  used_ += bytes;
  reserve_.promised_bytes_ -= bytes;
  tenant_charge_.set_amount(get_promised_bytes());
  withheld_duration_ = bytes > 0 ? Duration::zero() : withheld_duration_;
}

void InputCredit::charge(uint64_t bytes) {
  spend(bytes);
  recent_bytes_ += bytes;
  is_idle_ = false;
}

void InputCredit::accept_return(uint64_t bytes) {
  spend(bytes);
  reclaim_age_.reset();
}

void InputCredit::set_waiting(bool is_waiting) {
  reserve_.waiting_link_count_ += static_cast<size_t>(is_waiting) - static_cast<size_t>(is_waiting_);
  is_waiting_ = is_waiting;
}

uint64_t InputCredit::get_room_bytes(size_t eighths) const {
  const uint64_t room_bytes = reserve_.get_room_bytes(eighths);
  const TenantAccount* account = tenant_charge_.get_account();
  return account == nullptr ? room_bytes : account->limit_credit_room(room_bytes);
}

uint64_t InputCredit::compute_speculative_grant() const {
  const uint64_t room_bytes = get_room_bytes(kSpeculativeEighths);
  // Beyond its standing credit, a link holds no more than it leaves. Otherwise a few heavy links would take all of the
  // room, and each chunk of the other links would need a request.
  const uint64_t fair_bytes = std::max(reserve_.get_standing_bytes(), (room_bytes + get_promised_bytes()) / 2);
  const uint64_t target_bytes = reserve_.is_oversubscribed() ? window_bytes_ : std::min(window_bytes_, fair_bytes);
  return std::min(target_bytes - std::min(target_bytes, get_promised_bytes()), room_bytes);
}

uint64_t InputCredit::compute_scarce_grant(size_t queued_bytes) const {
  const bool is_queue_short = queued_bytes < reserve_.get_share_bytes() / 4;
  const uint64_t room_bytes = get_room_bytes(
      queued_bytes == 0 ? kEmptyQueueEighths : (is_queue_short ? kShortQueueEighths : kLongQueueEighths));
  // A link with a queue waits for a grant that fills a frame. Small grants would halve an overloaded shard's capacity.
  if (room_bytes < std::max<uint64_t>(kMinGrantBytes, queued_bytes == 0 ? 0 : reserve_.get_share_bytes() / 32)) {
    return 0;
  }
  // A fraction of the room, so that some is left for the next link.
  const uint64_t target_bytes = std::min(window_bytes_, std::max(room_bytes / 8, kMinGrantBytes));
  return std::min(target_bytes - std::min(target_bytes, get_promised_bytes()), request_ - limit_);
}

bool InputCredit::grant(size_t queued_bytes, bool has_priority) {
  if (!is_open_) {
    return false;
  }
  uint64_t bytes = 0;
  if (!reserve_.settings_.has_credits) {
    bytes = is_low() ? kUnlimitedBytes : 0;
  } else if (has_priority || !reserve_.has_waiting_links()) {
    bytes = compute_speculative_grant();
    if (request_ > limit_) {
      bytes = std::max(bytes, compute_scarce_grant(queued_bytes));
    }
  }
  limit_ += bytes;
  reserve_.promised_bytes_ += bytes;
  granted_bytes_ = get_promised_bytes();
  tenant_charge_.set_amount(get_promised_bytes());
  set_waiting(request_ > limit_ && get_promised_bytes() < kMinGrantBytes);
  is_idle_ = is_idle_ && bytes == 0;
  return bytes > 0;
}

std::optional<uint64_t> InputCredit::tick(Duration elapsed) {
  if (!is_open_ || !reserve_.settings_.has_credits) {
    return std::nullopt;
  }
  window_bytes_ = std::max(reserve_.get_standing_bytes(), std::min(window_bytes_, 2 * recent_bytes_));
  recent_bytes_ /= 2;
  withheld_duration_ =
      reserve_.has_waiting_links() && get_promised_bytes() > 0 ? withheld_duration_ + elapsed : Duration::zero();
  const bool was_idle = std::exchange(is_idle_, true);
  if (reclaim_age_) {
    *reclaim_age_ += elapsed;
    return std::nullopt;
  }
  const uint64_t keep_bytes = reserve_.has_waiting_links() ? 0 : window_bytes_;
  if (!was_idle || get_promised_bytes() <= 2 * keep_bytes) {
    return std::nullopt;
  }
  reclaim_age_ = Duration::zero();
  return keep_bytes;
}

}  // namespace eagerpipe::transport
