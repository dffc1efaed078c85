#include <algorithm>
#include <array>
#include <cstring>
#include <memory>
#include <vector>

#include <fmt/core.h>
#include <poll.h>

#include "base/error.h"
#include "tap/live_input.h"
#include "tap/network_interface.h"
#include "tap/stream_capture.h"

namespace eagerpipe {
namespace {

using Clock = std::chrono::steady_clock;
using Packet = NetworkInterface::Packet;

constexpr Duration kStatisticsInterval = 500ms;
/// An interface without a packet has handed over all that it captured this long ago. The other interfaces' packets wait
/// in their kernel buffers meanwhile, which hold 54 ms at 10 Gb/s.
constexpr Duration kMaxDeliveryDelay = 4 * NetworkInterface::kBlockTimeout;
/// After the request to stop, the last packets have been handed over and merged within this time.
constexpr Duration kStopDelay = 100ms;

Duration get_wall_time() {
  return std::chrono::system_clock::now().time_since_epoch();
}

template <size_t WordCount>
size_t write_record(StreamCapture& capture, const std::array<uint32_t, WordCount>& header, ByteView body) {
  const MutableByteView space = capture.get_space(sizeof header + body.size());
  std::memcpy(space.data(), header.data(), sizeof header);
  std::copy_n(body.data(), body.size(), space.data() + sizeof header);
  capture.commit(space.size());
  return space.size();
}

/// Spools the packets of one or more interfaces as one capture. They share this host's clock, so they are merged by
/// their timestamps.
class InterfaceInput {
 public:
  InterfaceInput(const std::vector<std::string>& names, const std::string& filter) {
    for (const std::string& name : names) {
      if (std::ranges::count(names, name) > 1) {
        throw Error(ExitCode::kUsage, fmt::format("--interface {:?} is given twice", name));
      }
      sources_.push_back({{name, filter}});
      if (sources_.back().interface.get_link_type() != sources_.front().interface.get_link_type()) {
        throw Error(ExitCode::kUsage,
                    fmt::format("interfaces {:?} and {:?} have different link types; send them without --stream",
                                names.front(), name));
      }
    }
  }

  void run(const LiveContext& context) {
    SpoolWriter& writer = context.writer;
    StreamCapture capture(writer, StreamCapture::Kind::kInterface);
    const uint32_t link_type = sources_.front().interface.get_link_type();
    // Nanoseconds, version 2.4.
    write_record(capture,
                 std::array<uint32_t, 6>{0xa1b23c4d, 0x00040002, 0, 0, NetworkInterface::kSnapshotBytes, link_type},
                 {});
    for (TimePoint next_count_time; !context.is_stopping;) {
      if (!writer.has_space()) {
        // Drops are counted afterwards, because their counts would fill the spool further.
        writer.wait_for_release();
        continue;
      }
      if (read_packets(capture, writer.get_read_bytes()) < writer.get_read_bytes()) {
        if (const std::optional<int64_t> time_ns = capture.find_quiet_time_ns(); time_ns && !is_holding_packet_) {
          writer.advance_time(*time_ns);
        }
        wait_for_packets(writer.run_timers() * 1ms);
      } else {
        writer.run_timers();
      }
      if (const TimePoint now = Clock::now(); now >= next_count_time) {
        count_dropped_packets(writer);
        next_count_time = now + kStatisticsInterval;
      }
    }
    read_buffered_packets(capture, writer);
    count_dropped_packets(writer);
    capture.finish(true);
  }

 private:
  struct Source {
    NetworkInterface interface;
    /// It had no packet at or after check_time_.
    bool is_idle = false;
    bool has_reported_drops = false;
  };

  /// A held packet becomes due without further input, and its interface would end the wait at once.
  void wait_for_packets(Duration timeout) {
    std::vector<pollfd> requests;
    requests.reserve(sources_.size());
    for (const Source& source : sources_) {
      requests.push_back({.fd = is_holding_packet_ ? -1 : source.interface.get_descriptor(), .events = POLLIN});
    }
    ::poll(requests.data(), requests.size(), static_cast<int>((is_holding_packet_ ? 1ms : timeout) / 1ms));
  }

  /// Returns the interface with the oldest packet; null if there is none, or another may still deliver an older one.
  NetworkInterface* find_next_interface() {
    // Asking an idle interface costs a system call, so that is repeated only when no other packet is due.
    if (NetworkInterface* const interface = find_due_interface()) {
      return interface;
    }
    check_time_ = get_wall_time();
    for (Source& source : sources_) {
      source.is_idle = false;
    }
    return find_due_interface();
  }

  NetworkInterface* find_due_interface() {
    NetworkInterface* oldest = nullptr;
    Duration oldest_time = Duration::max();
    bool has_idle_interface = false;
    for (Source& source : sources_) {
      const Packet* const packet = source.is_idle ? nullptr : source.interface.peek_packet();
      source.is_idle = packet == nullptr;
      has_idle_interface |= source.is_idle;
      if (packet != nullptr && packet->time < oldest_time) {
        oldest = &source.interface;
        oldest_time = packet->time;
      }
    }
    // A packet from the future was captured before a step back of the clock.
    is_holding_packet_ = oldest != nullptr && has_idle_interface && oldest_time > check_time_ - kMaxDeliveryDelay &&
                         oldest_time < get_wall_time() + kMaxDeliveryDelay;
    return is_holding_packet_ ? nullptr : oldest;
  }

  /// Spools packets until none is due or they have `max_bytes`, and returns their bytes.
  size_t read_packets(StreamCapture& capture, size_t max_bytes) {
    size_t size = 0;
    try {
      for (NetworkInterface* interface = nullptr; size < max_bytes && (interface = find_next_interface()) != nullptr;) {
        const Packet& packet = *interface->peek_packet();
        const std::array<uint32_t, 4> header{static_cast<uint32_t>(packet.time / 1s),
                                             static_cast<uint32_t>((packet.time % 1s).count()),
                                             static_cast<uint32_t>(packet.bytes.size()), packet.original_bytes};
        size += write_record(capture, header, packet.bytes);
        interface->pop_packet();
      }
    } catch (const Error&) {
      capture.write_records();
      throw;
    }
    capture.write_records();
    return size;
  }

  /// Spools what the kernel had at the request to stop, which libpcap's statistics do not count as dropped. That is at
  /// most its buffers, so the spool's limit does not apply.
  void read_buffered_packets(StreamCapture& capture, const SpoolWriter& writer) {
    const TimePoint end_time = Clock::now() + kStopDelay;
    for (size_t total_bytes = 0; total_bytes < sources_.size() * NetworkInterface::kKernelBufferBytes;) {
      const bool is_last_block_ready = Clock::now() >= end_time;
      const size_t size = read_packets(capture, writer.get_read_bytes());
      total_bytes += size;
      if (size < writer.get_read_bytes()) {
        if (is_last_block_ready) {
          return;
        }
        wait_for_packets(NetworkInterface::kBlockTimeout);
      }
    }
  }

  void count_dropped_packets(SpoolWriter& writer) {
    for (Source& source : sources_) {
      const uint64_t count = source.interface.take_drop_count();
      writer.add_dropped_packets(count);
      if (count > 0 && !std::exchange(source.has_reported_drops, true)) {
        Reporter::print_notice(fmt::format("interface {:?} has begun to drop packets; `stream describe` has the count",
                                           source.interface.get_name()));
      }
    }
  }

  std::vector<Source> sources_;
  /// By the wall clock, as the packets' times are.
  Duration check_time_{};
  /// The last find_next_interface has found a packet that is not due yet.
  bool is_holding_packet_ = false;
};

}  // namespace

LiveInput open_interface_input(const std::vector<std::string>& names, const std::string& filter) {
  const auto input = std::make_shared<InterfaceInput>(names, filter);
  return {LiveInput::Kind::kStream, [input](const LiveContext& context) { input->run(context); }};
}

}  // namespace eagerpipe
