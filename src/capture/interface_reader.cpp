#include "capture/interface_reader.h"

#include <algorithm>
#include <array>

#include <fmt/core.h>
#include <poll.h>

#include "base/error.h"
#include "base/object_bytes.h"

namespace eagerpipe {
namespace {

using Clock = std::chrono::steady_clock;
using Packet = NetworkInterface::Packet;

constexpr Duration kStatisticsInterval = 500ms;
/// An interface without a packet has handed over all that it captured this long ago. The other interfaces' packets wait
/// in their kernel buffers meanwhile, which hold 54 ms at 10 Gb/s in each 64 MiB.
constexpr Duration kMaxDeliveryDelay = 4 * NetworkInterface::kBlockTimeout;
/// After the request to stop, the last packets have been handed over and merged within this time.
constexpr Duration kStopDelay = 100ms;

Duration get_wall_time() {
  return std::chrono::system_clock::now().time_since_epoch();
}

}  // namespace

InterfaceReader::InterfaceReader(const std::vector<std::string>& names, const std::string& filter, int buffer_bytes)
    : buffer_bytes_(buffer_bytes) {
  for (const std::string& name : names) {
    if (std::ranges::count(names, name) > 1) {
      throw Error(ExitCode::kUsage, fmt::format("--interface {:?} is given twice", name));
    }
    sources_.push_back({{name, filter, buffer_bytes}});
    if (sources_.back().interface.get_link_type() != sources_.front().interface.get_link_type()) {
      throw Error(ExitCode::kUsage,
                  fmt::format("interfaces {:?} and {:?} have different link types; send them without --stream",
                              names.front(), name));
    }
  }
}

void InterfaceReader::start_reading(size_t max_bytes, Duration max_interval, const std::atomic<bool>& is_stopping) {
  // Nanoseconds, version 2.4.
  const std::array<uint32_t, 6> header{
      0xa1b23c4d, 0x00040002, 0, 0, NetworkInterface::kSnapshotBytes, sources_.front().interface.get_link_type()};
  append_bytes(block_.bytes, view_object(header));
  thread_ = std::jthread([=, this, &is_stopping] {
    try {
      read_blocks(max_bytes, max_interval, is_stopping);
    } catch (const std::exception&) {
      block_.failure = std::current_exception();
    }
    block_.is_last = true;
    blocks_.push(std::move(block_));
  });
}

InterfaceReader::Block InterfaceReader::take_block() {
  Block block;
  blocks_.pop(block);
  return block;
}

void InterfaceReader::read_blocks(size_t max_bytes, Duration max_interval, const std::atomic<bool>& is_stopping) {
  std::optional<TimePoint> end_time;
  TimePoint next_count_time;
  // The packets after the request to stop are at most the kernel's buffers, which its statistics do not count as
  // dropped.
  for (size_t backlog_bytes = 0; backlog_bytes < sources_.size() * buffer_bytes_;) {
    const TimePoint now = Clock::now();
    end_time = is_stopping && !end_time ? now + kStopDelay : end_time;
    const bool is_drained = read_packets(max_bytes);
    if (is_drained && end_time && now >= *end_time) {
      break;
    }
    backlog_bytes += end_time ? block_.bytes.size() : 0;
    block_.idle_time = is_drained && !is_holding_packet_ ? std::optional(now) : std::nullopt;
    if (now >= next_count_time) {
      count_dropped_packets();
      next_count_time = now + kStatisticsInterval;
    }
    if (!blocks_.push(std::exchange(block_, {}))) {
      return;
    }
    if (is_drained) {
      wait_for_packets(end_time ? NetworkInterface::kBlockTimeout : max_interval);
    }
  }
  count_dropped_packets();
}

bool InterfaceReader::read_packets(size_t max_bytes) {
  while (NetworkInterface* const interface = find_next_interface()) {
    const Packet& packet = *interface->peek_packet();
    const std::array<uint32_t, 4> header{static_cast<uint32_t>(packet.time / 1s),
                                         static_cast<uint32_t>((packet.time % 1s).count()),
                                         static_cast<uint32_t>(packet.bytes.size()), packet.original_bytes};
    if (!block_.bytes.empty() && block_.bytes.size() + sizeof header + packet.bytes.size() > max_bytes) {
      return false;
    }
    block_.bytes.reserve(max_bytes);
    append_bytes(block_.bytes, view_object(header));
    append_bytes(block_.bytes, packet.bytes);
    interface->pop_packet();
  }
  return true;
}

void InterfaceReader::count_dropped_packets() {
  for (Source& source : sources_) {
    block_.dropped_packet_counts.push_back(source.interface.take_drop_count());
  }
}

/// A held packet becomes due without further input, and its interface would end the wait at once.
void InterfaceReader::wait_for_packets(Duration timeout) {
  std::vector<pollfd> requests;
  requests.reserve(sources_.size());
  for (const Source& source : sources_) {
    requests.push_back({.fd = is_holding_packet_ ? -1 : source.interface.get_descriptor(), .events = POLLIN});
  }
  ::poll(requests.data(), requests.size(), static_cast<int>((is_holding_packet_ ? 1ms : timeout) / 1ms));
}

NetworkInterface* InterfaceReader::find_next_interface() {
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

NetworkInterface* InterfaceReader::find_due_interface() {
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

}  // namespace eagerpipe
