#include "client/transfer_window.h"

#include <utility>

namespace eagerpipe {
namespace {

constexpr uint64_t kMinWindowBytes = 1U << 20;
/// Smaller chunks never wait.
constexpr uint64_t kMinChunkBytes = 64U << 10;
constexpr Duration kPeriod = 2s;
constexpr Duration kPollInterval = 2ms;

}  // namespace

TransferWindow::TransferWindow(EventLoop& loop, std::function<uint64_t()> count_acknowledged_bytes)
    : loop_(loop),
      count_acknowledged_bytes_(std::move(count_acknowledged_bytes)),
      timer_(loop, [this] { run_turns(); }) {}

bool TransferWindow::try_start(Sender& sender, uint64_t byte_count) {
  if (byte_count < kMinChunkBytes) {
    return true;
  }
  if (std::exchange(current_sender_, nullptr) != &sender && (!waiters_.empty() || !has_room())) {
    waiters_.push(sender);
    if (!timer_.is_active()) {
      timer_.start_after(kPollInterval);
    }
    return false;
  }
  total_bytes_ += byte_count - std::exchange(bytes_by_sender_[&sender], byte_count);
  return true;
}

void TransferWindow::remove_sender(const Sender& sender) {
  if (const auto entry = bytes_by_sender_.extract(&sender)) {
    total_bytes_ -= entry.mapped();
  }
}

bool TransferWindow::has_room() {
  const uint64_t acknowledged_bytes = count_acknowledged_bytes_();
  if (loop_.get_time() >= period_start_time_ + kPeriod) {
    period_start_time_ = loop_.get_time();
    previous_start_bytes_ = std::exchange(period_start_bytes_, acknowledged_bytes);
  }
  return total_bytes_ < kMinWindowBytes + acknowledged_bytes - previous_start_bytes_;
}

void TransferWindow::run_turns() {
  std::erase_if(bytes_by_sender_, [this](const auto& entry) {
    const bool is_delivered = !entry.first->is_in_transit();
    total_bytes_ -= is_delivered ? entry.second : 0;
    return is_delivered;
  });
  while (!waiters_.empty() && has_room()) {
    Sender& sender = waiters_.pop();
    current_sender_ = &sender;
    sender.on_turn();
    current_sender_ = nullptr;
  }
  if (!waiters_.empty()) {
    timer_.start_after(kPollInterval);
  }
}

}  // namespace eagerpipe
