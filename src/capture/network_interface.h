#pragma once

#include <memory>
#include <optional>
#include <string>

#include <pcap/pcap.h>

#include "base/time.h"
#include "eagerpipe/bytes.h"

namespace eagerpipe {

/// Captures the packets of one interface without blocking, and counts those that it misses. Methods throw Error.
class NetworkInterface {
 public:
  static constexpr int kSnapshotBytes = 262'144;
  /// The kernel hands over a block of packets at the latest after twice this time.
  static constexpr std::chrono::milliseconds kBlockTimeout{10};

  struct Packet {
    Duration time{};
    uint32_t original_bytes = 0;
    ByteView bytes;
  };

  /// `filter` is a pcap-filter(7) expression, or empty.
  NetworkInterface(std::string name, const std::string& filter, int buffer_bytes);

  /// As in a pcap file's header.
  uint32_t get_link_type() const;
  int get_descriptor() const { return pcap_get_selectable_fd(handle_.get()); }

  /// The oldest packet, which stays valid until pop_packet; null if the kernel has handed over none.
  const Packet* peek_packet();
  void pop_packet() { packet_.reset(); }
  /// The packets that the kernel's buffer, the device or its driver has dropped since the previous call.
  uint64_t take_drop_count();

 private:
  using Handle = std::unique_ptr<pcap_t, decltype(&pcap_close)>;

  Handle open_handle(const std::string& filter, int snapshot_bytes, int buffer_bytes) const;
  void check_status(const Handle& handle, int status) const;
  pcap_stat read_statistics(const Handle& handle) const;
  /// The increase of the interface's `rx_dropped`, without the frames that may have been captured before their drop.
  uint64_t take_driver_drop_count();

  std::string name_;
  Handle handle_;
  /// Only counts the frames for which the kernel may have no protocol handler. Null unless the link is Ethernet.
  Handle unhandled_frames_{nullptr, pcap_close};
  std::optional<Packet> packet_;
  /// The counters at the previous take_drop_count.
  pcap_stat statistics_{};
  uint32_t rx_dropped_ = 0;
  uint32_t unhandled_frame_count_ = 0;
  /// The unhandled frames of the previous call that `rx_dropped` has not counted yet.
  uint64_t pending_unhandled_count_ = 0;
};

}  // namespace eagerpipe
