#include "transport/link_timeouts.h"

#include <algorithm>

namespace eagerpipe::transport {
namespace {

/// TCP doubles its retransmission timeout, so this covers three more consecutive losses than the link has seen.
constexpr int kDelayFactor = 8;
constexpr Duration kMaxExtension = 30s;
constexpr Duration kDecayPeriod = 60s;

}  // namespace

void PeakDelay::record(Duration delay) {
  delay_ = std::clamp(delay, delay_, kMaxExtension);
}

void PeakDelay::tick(Duration elapsed) {
  delay_ -= from_seconds(to_seconds(delay_) * to_seconds(elapsed) / to_seconds(kDecayPeriod));
}

void LinkTimeouts::make_adaptive(PeakDelay* shared_delay) {
  is_adaptive_ = true;
  shared_delay_ = shared_delay;
  initial_timeout_ = get_progress_timeout(1);
}

void LinkTimeouts::record_answer_delay(Duration delay) {
  // A delayed acknowledgment says nothing about the network.
  if (!is_adaptive_ || delay <= 2 * kTickInterval) {
    return;
  }
  delay_.record(delay);
  if (shared_delay_ != nullptr) {
    shared_delay_->record(delay);
  }
}

void LinkTimeouts::record_timeout() {
  // Links that are lost together double the shared timeout once, not once each.
  record_answer_delay(2 * std::min(initial_timeout_, get_progress_timeout(1)) / kDelayFactor);
}

Duration LinkTimeouts::get_progress_timeout(int count) const {
  return count * link_timeout_ + std::min(kDelayFactor * get_network_delay(), kMaxExtension);
}

Duration LinkTimeouts::get_silence_timeout(bool is_connecting) const {
  if (has_max_silence_timeout_) {
    return link_timeout_ + kMaxExtension;
  }
  return std::max(get_progress_timeout(is_connecting ? handshake_timeout_count_ : 1),
                  is_connecting && is_adaptive_ ? kHandshakeTimeout : Duration::zero());
}

}  // namespace eagerpipe::transport
