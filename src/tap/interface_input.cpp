#include <algorithm>
#include <array>
#include <cstring>
#include <memory>

#include <fmt/core.h>
#include <pcap/pcap.h>
#include <poll.h>

#include "base/error.h"
#include "tap/live_input.h"
#include "tap/stream_capture.h"

namespace eagerpipe {
namespace {

using Clock = std::chrono::steady_clock;

constexpr int kSnapshotBytes = 262'144;
constexpr int kKernelBufferBytes = 64 << 20;
/// The kernel hands over a block of packets at the latest after this time.
constexpr int kBlockTimeoutMs = 10;
constexpr uint32_t kRawIpLinkType = 101;
constexpr Duration kStatisticsInterval = 100ms;

template <size_t WordCount>
void write_record(StreamCapture& capture, const std::array<uint32_t, WordCount>& header, ByteView body) {
  const MutableByteView space = capture.get_space(sizeof header + body.size());
  std::memcpy(space.data(), header.data(), sizeof header);
  std::copy_n(body.data(), body.size(), space.data() + sizeof header);
  capture.commit(space.size());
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
    StreamCapture capture(writer, StreamCapture::Kind::kInterface);
    const int data_link = pcap_datalink(handle_.get());
    const uint32_t link_type = data_link == DLT_RAW ? kRawIpLinkType : data_link;
    // Nanoseconds, version 2.4.
    write_record(capture, std::array<uint32_t, 6>{0xa1b23c4d, 0x00040002, 0, 0, kSnapshotBytes, link_type}, {});
    for (TimePoint next_count_time; !context.is_stopping;) {
      if (writer.has_space()) {
        wait_for_packets(writer.run_timers());
        const bool is_idle = read_packets(capture, writer.get_read_bytes()) == 0;
        if (const std::optional<int64_t> time_ns = capture.find_quiet_time_ns(); is_idle && time_ns) {
          writer.advance_time(*time_ns);
        }
      } else {
        writer.wait_for_release();
      }
      // While the spool is full, the count would otherwise fill it further.
      if (const TimePoint now = Clock::now(); now >= next_count_time && writer.has_space()) {
        count_dropped_packets(writer);
        next_count_time = now + kStatisticsInterval;
      }
    }
    read_buffered_packets(capture, writer);
    count_dropped_packets(writer);
    capture.finish(true);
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

  void wait_for_packets(int timeout_ms) const {
    pollfd request{.fd = pcap_get_selectable_fd(handle_.get()), .events = POLLIN};
    ::poll(&request, 1, timeout_ms);
  }

  /// Spools packets until there is none or they have `max_bytes`, and returns their bytes.
  size_t read_packets(StreamCapture& capture, size_t max_bytes) {
    size_t size = 0;
    while (size < max_bytes) {
      pcap_pkthdr* header = nullptr;
      const uint8_t* bytes = nullptr;
      const int status = pcap_next_ex(handle_.get(), &header, &bytes);
      if (status <= 0) {
        capture.write_records();
        require(status);
        return size;
      }
      const std::array<uint32_t, 4> record{static_cast<uint32_t>(header->ts.tv_sec),
                                           static_cast<uint32_t>(header->ts.tv_usec), header->caplen, header->len};
      write_record(capture, record, {bytes, header->caplen});
      size += sizeof record + header->caplen;
    }
    capture.write_records();
    return size;
  }

  /// Spools what the kernel had at the request to stop, which libpcap's statistics do not count as dropped. That is at
  /// most its buffer, so the spool's limit does not apply.
  void read_buffered_packets(StreamCapture& capture, const SpoolWriter& writer) {
    const TimePoint last_block_time = Clock::now() + kStatisticsInterval;
    for (size_t total_bytes = 0; total_bytes < kKernelBufferBytes;) {
      const bool is_last_block_ready = Clock::now() >= last_block_time;
      const size_t size = read_packets(capture, writer.get_read_bytes());
      total_bytes += size;
      if (size < writer.get_read_bytes()) {
        if (is_last_block_ready) {
          return;
        }
        wait_for_packets(kBlockTimeoutMs);
      }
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
  const auto capture = std::make_shared<InterfaceCapture>(name, filter);
  return {LiveInput::Kind::kStream, [capture](const LiveContext& context) { capture->run(context); }};
}

}  // namespace eagerpipe
