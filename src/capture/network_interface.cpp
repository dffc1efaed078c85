#include "capture/network_interface.h"

#include <algorithm>
#include <array>
#include <utility>

#include <fmt/core.h>
#include <ifaddrs.h>
#include <linux/if_link.h>

#include "base/error.h"
#include "base/files.h"

namespace eagerpipe {
namespace {

constexpr uint32_t kRawIpLinkType = 101;
constexpr int kCounterSnapshotBytes = 64;
constexpr int kCounterBufferBytes = 256 << 10;

/// Stores `value` in `counter`, and returns its increase. The counter wraps around, and a driver's reset lowers it.
uint32_t advance_counter(uint32_t& counter, uint32_t value) {
  return std::max(static_cast<int32_t>(value - std::exchange(counter, value)), 0);
}

/// Returns 0 for a pseudo-interface such as `any`.
uint32_t read_rx_dropped(const std::string& name) {
  ifaddrs* list = nullptr;
  check_file_operation(::getifaddrs(&list) == 0, "read the counters of", name);
  const std::unique_ptr<ifaddrs, decltype(&::freeifaddrs)> owner(list, ::freeifaddrs);
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_name == name && entry->ifa_data != nullptr) {
      return static_cast<const rtnl_link_stats*>(entry->ifa_data)->rx_dropped;
    }
  }
  return 0;
}

[[noreturn]] void throw_capture_error(const std::string& name, std::string_view cause) {
  throw Error(ExitCode::kBadInput, fmt::format("cannot capture on interface {:?}: {}", name, cause));
}

}  // namespace

NetworkInterface::NetworkInterface(std::string name, const std::string& filter, int buffer_bytes)
    : name_(std::move(name)), handle_(open_handle(filter, kSnapshotBytes, buffer_bytes)) {
  if (pcap_datalink(handle_.get()) == DLT_EN10MB) {
    unhandled_frames_ = open_handle("inbound and not (ip or ip6 or arp)", kCounterSnapshotBytes, kCounterBufferBytes);
  }
  rx_dropped_ = read_rx_dropped(name_);
}

NetworkInterface::Handle NetworkInterface::open_handle(const std::string& filter, int snapshot_bytes,
                                                       int buffer_bytes) const {
  std::array<char, PCAP_ERRBUF_SIZE> message{};
  Handle handle(pcap_create(name_.c_str(), message.data()), pcap_close);
  if (handle == nullptr) {
    throw_capture_error(name_, message.data());
  }
  pcap_set_snaplen(handle.get(), snapshot_bytes);
  pcap_set_promisc(handle.get(), 1);
  pcap_set_timeout(handle.get(), kBlockTimeout.count());
  pcap_set_buffer_size(handle.get(), buffer_bytes);
  check_status(handle, pcap_set_tstamp_precision(handle.get(), PCAP_TSTAMP_PRECISION_NANO));
  check_status(handle, pcap_activate(handle.get()));
  check_status(handle, pcap_setnonblock(handle.get(), 1, message.data()));
  bpf_program program{};
  check_status(handle, pcap_compile(handle.get(), &program, filter.c_str(), 1, PCAP_NETMASK_UNKNOWN));
  const int status = pcap_setfilter(handle.get(), &program);
  pcap_freecode(&program);
  check_status(handle, status);
  return handle;
}

void NetworkInterface::check_status(const Handle& handle, int status) const {
  if (status < 0) {
    const std::string_view detail = pcap_geterr(handle.get());
    throw_capture_error(name_, detail.empty() ? pcap_statustostr(status) : detail);
  }
}

uint32_t NetworkInterface::get_link_type() const {
  const int data_link = pcap_datalink(handle_.get());
  return data_link == DLT_RAW ? kRawIpLinkType : data_link;
}

const NetworkInterface::Packet* NetworkInterface::peek_packet() {
  if (!packet_) {
    pcap_pkthdr* header = nullptr;
    const uint8_t* bytes = nullptr;
    if (const int status = pcap_next_ex(handle_.get(), &header, &bytes); status <= 0) {
      check_status(handle_, status);
      return nullptr;
    }
    // With nanosecond precision, tv_usec has nanoseconds.
    packet_ = {header->ts.tv_sec * 1s + Duration(header->ts.tv_usec), header->len, {bytes, header->caplen}};
  }
  return &*packet_;
}

pcap_stat NetworkInterface::read_statistics(const Handle& handle) const {
  pcap_stat statistics{};
  check_status(handle, pcap_stats(handle.get(), &statistics));
  return statistics;
}

uint64_t NetworkInterface::take_drop_count() {
  // ps_ifdrop has only `rx_missed_errors` and `rx_fifo_errors`, and many drivers count in `rx_dropped` instead.
  const pcap_stat statistics = read_statistics(handle_);
  const uint32_t buffer_drop_count = statistics.ps_drop - std::exchange(statistics_.ps_drop, statistics.ps_drop);
  return take_driver_drop_count() + buffer_drop_count + advance_counter(statistics_.ps_ifdrop, statistics.ps_ifdrop);
}

uint64_t NetworkInterface::take_driver_drop_count() {
  // The kernel adds a frame of an unknown protocol to `rx_dropped` after each capture has had it. So the second counter
  // is read last, and its lead can show in `rx_dropped` at the next call.
  uint64_t drop_count = advance_counter(rx_dropped_, read_rx_dropped(name_));
  const uint64_t unhandled_count =
      unhandled_frames_ ? advance_counter(unhandled_frame_count_, read_statistics(unhandled_frames_).ps_recv) : 0;
  drop_count -= std::min(drop_count, pending_unhandled_count_);
  pending_unhandled_count_ = unhandled_count - std::min(unhandled_count, drop_count);
  return drop_count - std::min(drop_count, unhandled_count);
}

}  // namespace eagerpipe
