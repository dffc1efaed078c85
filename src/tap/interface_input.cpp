#include <algorithm>
#include <array>
#include <cstring>
#include <memory>

#include <fmt/core.h>
#include <pcap/pcap.h>
#include <poll.h>

#include "base/error.h"
#include "tap/live_input.h"

namespace eagerpipe {
namespace {

constexpr int kSnapshotBytes = 262'144;
constexpr int kKernelBufferBytes = 64 << 20;
/// The kernel hands over a block of packets at the latest after this time.
constexpr int kBlockTimeoutMs = 10;
constexpr int kMaxBatchPacketCount = 4096;
constexpr uint32_t kRawIpLinkType = 101;
constexpr Duration kStatisticsInterval = 100ms;

template <size_t WordCount>
void write_record(SpoolWriter& writer, const std::array<uint32_t, WordCount>& header, ByteView body) {
  const MutableByteView space = writer.get_space(sizeof header + body.size());
  std::memcpy(space.data(), header.data(), sizeof header);
  std::copy_n(body.data(), body.size(), space.data() + sizeof header);
  writer.commit(space.size());
}

class InterfaceCapture {
 public:
  InterfaceCapture(std::string name, const std::string& filter) : name_(std::move(name)) {
    std::array<char, PCAP_ERRBUF_SIZE> message{};
    handle_.reset(pcap_create(name_.c_str(), message.data()));
    if (handle_ == nullptr) {
      throw_error(message.data());
    }
    pcap_set_snaplen(handle_.get(), kSnapshotBytes);
    pcap_set_promisc(handle_.get(), 1);
    pcap_set_timeout(handle_.get(), kBlockTimeoutMs);
    pcap_set_buffer_size(handle_.get(), kKernelBufferBytes);
    require(pcap_set_tstamp_precision(handle_.get(), PCAP_TSTAMP_PRECISION_NANO));
    require(pcap_activate(handle_.get()));
    require(pcap_setnonblock(handle_.get(), 1, message.data()));
    bpf_program program{};
    require(pcap_compile(handle_.get(), &program, filter.c_str(), 1, PCAP_NETMASK_UNKNOWN));
    const int status = pcap_setfilter(handle_.get(), &program);
    pcap_freecode(&program);
    require(status);
  }

  void run(const LiveContext& context) {
    SpoolWriter& writer = context.writer;
    const int data_link = pcap_datalink(handle_.get());
    const uint32_t link_type = data_link == DLT_RAW ? kRawIpLinkType : data_link;
    writer.start_file(false);
    // Nanoseconds, version 2.4.
    write_record(writer, std::array<uint32_t, 6>{0xa1b23c4d, 0x00040002, 0, 0, kSnapshotBytes, link_type}, {});
    // After a request to stop, the kernel's last block is still read.
    for (TimePoint stop_time = TimePoint::max(), next_count_time; std::chrono::steady_clock::now() < stop_time;) {
      pollfd request{.fd = pcap_get_selectable_fd(handle_.get()), .events = POLLIN};
      ::poll(&request, 1, writer.run_timers());
      read_packets(writer);
      const TimePoint now = std::chrono::steady_clock::now();
      if (now >= next_count_time) {
        count_dropped_packets(writer);
        next_count_time = now + kStatisticsInterval;
      }
      stop_time = context.is_stopping ? std::min(stop_time, now + kStatisticsInterval) : stop_time;
    }
    count_dropped_packets(writer);
    writer.end_file(true);
  }

 private:
  [[noreturn]] void throw_error(std::string_view cause) const {
    throw Error(ExitCode::kBadInput, fmt::format("cannot capture on interface {:?}: {}", name_, cause));
  }

  void require(int status) const {
    if (status < 0) {
      const std::string_view detail = pcap_geterr(handle_.get());
      throw_error(detail.empty() ? pcap_statustostr(status) : detail);
    }
  }

  void read_packets(SpoolWriter& writer) {
    for (int count = 0; count < kMaxBatchPacketCount; ++count) {
      pcap_pkthdr* header = nullptr;
      const uint8_t* bytes = nullptr;
      const int status = pcap_next_ex(handle_.get(), &header, &bytes);
      require(status);
      if (status == 0) {
        return;
      }
      const std::array<uint32_t, 4> record{static_cast<uint32_t>(header->ts.tv_sec),
                                           static_cast<uint32_t>(header->ts.tv_usec), header->caplen, header->len};
      write_record(writer, record, {bytes, header->caplen});
    }
  }

  void count_dropped_packets(SpoolWriter& writer) {
    pcap_stat statistics{};
    require(pcap_stats(handle_.get(), &statistics));
    const uint32_t dropped_count = statistics.ps_drop + statistics.ps_ifdrop;
    writer.add_dropped_packets(dropped_count - std::exchange(dropped_count_, dropped_count));
  }

  std::string name_;
  std::unique_ptr<pcap_t, decltype(&pcap_close)> handle_{nullptr, pcap_close};
  /// Wraps around, as libpcap's counters do.
  uint32_t dropped_count_ = 0;
};

}  // namespace

LiveInput open_interface_input(const std::string& name, const std::string& filter) {
  return [capture = std::make_shared<InterfaceCapture>(name, filter)](const LiveContext& context) {
    capture->run(context);
  };
}

}  // namespace eagerpipe
