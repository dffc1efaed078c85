#include "storage/log_eraser.h"

#include "storage/compactor.h"

namespace eagerpipe {
namespace {

constexpr Duration kPollInterval = 5ms;

}  // namespace

LogEraser::LogEraser(EventLoop& loop, LogStore& store)
    : loop_(loop),
      store_(store),
      segments_(store.segments_),
      last_sequence_(get_sequence(segments_.get_end_position())),
      timer_(loop, [this] { advance_erasure(); }) {
  segments_.set_file_reuse(false);
  segments_.seal_segments(last_sequence_);
  timer_.start_after(kPollInterval);
}

void LogEraser::advance_erasure() {
  const uint64_t sequence = segments_.find_next_sequence(0);
  if (sequence > last_sequence_ && !segments_.is_releasing_files()) {
    segments_.set_file_reuse(true);
    return;
  }
  timer_.start_after(kPollInterval);
  if (sequence <= last_sequence_ && sequence != requested_sequence_ && loop_.get_time() >= request_time_) {
    const std::chrono::duration<double> copy_time(static_cast<double>(segments_.get_segment(sequence).live_bytes) /
                                                  kCopyRate);
    requested_sequence_ = sequence;
    request_time_ = loop_.get_time() + std::chrono::duration_cast<Duration>(copy_time);
    store_.compactor_->free_damaged_segment(sequence);
  }
}

}  // namespace eagerpipe
