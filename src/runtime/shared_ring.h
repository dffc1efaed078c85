// A byte queue in shared memory, with one writing and one reading process.
//
// Neither process trusts the other. Each keeps its own position in private memory and reduces every shared value to
// the ring's bounds, and bytes are copied in and out. A faulty peer can therefore only garble the bytes that it
// receives or sends, as it could on a socket.
#pragma once

#include <array>
#include <atomic>
#include <span>

#include "base/time.h"
#include "eagerpipe/bytes.h"

namespace eagerpipe {

/// Positions count all bytes since the ring was created. The flags pair with them in sequential consistency: each side
/// stores one and then loads the other, so no wake-up is lost.
struct SharedRing {
  static constexpr size_t kCapacityBytes = 2U << 20;
  static constexpr size_t kBlockBytes = 64U << 10;

  alignas(64) std::atomic<uint64_t> write_position;
  /// The position of `bytes[0]`. It moves up whenever the ring is empty, so only the pages of the largest backlog are
  /// ever touched.
  std::atomic<uint64_t> origin_position;
  /// Not 0 from a wake-up until the reader has found the ring empty.
  std::atomic<uint32_t> is_reader_awake;
  alignas(64) std::atomic<uint64_t> read_position;
  std::atomic<uint32_t> is_writer_waiting;
  /// The time of the last write to each block of `bytes`.
  alignas(64) std::array<std::atomic<TimePoint>, kCapacityBytes / kBlockBytes> write_times;
  alignas(64) std::array<uint8_t, kCapacityBytes> bytes;
};

class RingWriter {
 public:
  explicit RingWriter(SharedRing& ring) : ring_(ring) {}

  /// Copies as many bytes as fit, and returns their number.
  size_t write(std::span<const ByteView> buffers, TimePoint now);
  /// After a write: returns true if the caller must wake the reader.
  bool take_sleeping_reader() { return ring_.is_reader_awake.exchange(1) == 0; }
  /// Returns whether half of the ring is free. If not, the reader wakes the writer once it is.
  bool poll_space();

 private:
  size_t get_used_bytes() const;

  SharedRing& ring_;
  uint64_t position_ = 0;
  uint64_t origin_position_ = 0;
};

class RingReader {
 public:
  explicit RingReader(SharedRing& ring) : ring_(ring) {}

  /// Copies as many bytes as are there, and returns their number.
  size_t read(std::span<const MutableByteView> buffers);
  /// When the last byte that `read` returned was written, or later. The writer may have stored any value.
  TimePoint get_write_time() const { return write_time_; }
  /// After a read: returns true if the caller must wake the writer.
  bool take_waiting_writer();
  /// Returns whether bytes are there. If not, the writer wakes the reader after its next write.
  bool poll_bytes();

 private:
  size_t get_used_bytes() const;

  SharedRing& ring_;
  uint64_t position_ = 0;
  TimePoint write_time_;
};

}  // namespace eagerpipe
