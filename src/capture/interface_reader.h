#pragma once

#include <atomic>
#include <exception>
#include <thread>
#include <vector>

#include "base/blocking_queue.h"
#include "capture/network_interface.h"

namespace eagerpipe {

/// Reads one or more interfaces as one pcap file, on a thread of its own. They share this host's clock, so they are
/// merged by their timestamps. While the caller takes no block, the kernel's buffers fill, and then drop packets.
class InterfaceReader {
 public:
  struct Block {
    /// Whole records.
    Bytes bytes;
    /// By interface, the packets that were lost since the previous block; usually empty.
    std::vector<uint64_t> dropped_packet_counts;
    /// Set if no further packet had been captured at this time.
    std::optional<TimePoint> idle_time;
    bool is_last = false;
    /// It ends the input, after `bytes`.
    std::exception_ptr failure;
  };

  /// `filter` and `buffer_bytes` apply to each interface. Throws Error.
  InterfaceReader(const std::vector<std::string>& names, const std::string& filter, int buffer_bytes);
  ~InterfaceReader() { blocks_.close(); }

  /// A block has at most `max_bytes`, or one record, and one follows at least every `max_interval`. Once `is_stopping`
  /// is set, the packets in the kernel's buffers are the last.
  void start_reading(size_t max_bytes, Duration max_interval, const std::atomic<bool>& is_stopping);
  /// Waits for the next block.
  Block take_block();

 private:
  struct Source {
    NetworkInterface interface;
    /// It had no packet at or after check_time_.
    bool is_idle = false;
  };

  void read_blocks(size_t max_bytes, Duration max_interval, const std::atomic<bool>& is_stopping);
  /// Adds packets to `block_` until none is due, and returns false if it is full first.
  bool read_packets(size_t max_bytes);
  void count_dropped_packets();
  void wait_for_packets(Duration timeout);
  /// Returns the interface with the oldest packet; null if there is none, or another may still deliver an older one.
  NetworkInterface* find_next_interface();
  NetworkInterface* find_due_interface();

  std::vector<Source> sources_;
  size_t buffer_bytes_;
  /// By the wall clock, as the packets' times are.
  Duration check_time_{};
  /// The last find_next_interface has found a packet that is not due yet.
  bool is_holding_packet_ = false;
  Block block_;
  BlockingQueue<Block> blocks_{16};
  std::jthread thread_;
};

}  // namespace eagerpipe
