#include "tap/read_scheduler.h"

#include <utility>

namespace eagerpipe {
namespace {

constexpr size_t kMaxBufferedBytes = 1U << 30;
constexpr size_t kMaxReadBytesPerIteration = 2U << 20;
/// What a turn costs besides its bytes.
constexpr size_t kTurnOverheadBytes = 16U << 10;

}  // namespace

void ReadScheduler::request_turn(Reader& reader) {
  if (!std::exchange(reader.is_queued_, true)) {
    queue_.push_back(&reader);
    task_.schedule();
  }
}

void ReadScheduler::cancel_turn(Reader& reader) {
  if (std::exchange(reader.is_queued_, false)) {
    std::erase(queue_, &reader);
  }
}

void ReadScheduler::remove_buffered_bytes(size_t byte_count) {
  buffered_bytes_ -= byte_count;
  task_.schedule();
}

void ReadScheduler::run_turns() {
  for (size_t read_bytes = 0; !queue_.empty() && buffered_bytes_ < kMaxBufferedBytes;) {
    if (read_bytes >= kMaxReadBytesPerIteration) {
      task_.schedule();
      return;
    }
    Reader* const reader = queue_.front();
    queue_.pop_front();
    reader->is_queued_ = false;
    read_bytes += reader->run_turn() + kTurnOverheadBytes;
  }
}

}  // namespace eagerpipe
