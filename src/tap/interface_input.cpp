#include <algorithm>
#include <memory>
#include <set>

#include <fmt/core.h>

#include "capture/interface_reader.h"
#include "tap/live_input.h"
#include "tap/stream_capture.h"

namespace eagerpipe {
namespace {

/// For each of up to kMaxBufferCount lanes.
constexpr int kKernelBufferBytes = 64 << 20;
constexpr int kMaxBufferCount = 8;
constexpr Duration kMaxBlockInterval = 100ms;

void spool_blocks(InterfaceReader& reader, const std::vector<std::string>& names, const LiveContext& context) {
  SpoolWriter& writer = context.writer;
  StreamCapture capture(writer, StreamCapture::Kind::kInterface);
  reader.start_reading(std::min<size_t>(writer.get_read_bytes(), writer.get_chunk_bytes()),
                       std::clamp<Duration>(writer.get_flush_interval() / 4, 1ms, kMaxBlockInterval),
                       context.is_stopping);
  std::set<size_t> reported_indexes;
  for (InterfaceReader::Block block; !block.is_last;) {
    // After the request to stop, the rest is at most the kernel's buffers, so the spool's limit does not apply.
    if (!context.is_stopping && !writer.has_space()) {
      writer.wait_for_release();
      continue;
    }
    block = reader.take_block();
    capture.write_records(block.bytes);
    for (size_t index = 0; index < block.dropped_packet_counts.size(); ++index) {
      writer.add_dropped_packets(block.dropped_packet_counts[index]);
      if (block.dropped_packet_counts[index] > 0 && reported_indexes.insert(index).second) {
        Reporter::print_notice(
            fmt::format("interface {:?} has begun to drop packets; `stream describe` has the count", names[index]));
      }
    }
    if (block.failure) {
      std::rethrow_exception(block.failure);
    }
    // A block that has waited for the spool says nothing about the present.
    const bool is_idle = block.idle_time > std::chrono::steady_clock::now() - kMaxBlockInterval;
    if (const std::optional<int64_t> time_ns = capture.find_quiet_time_ns(); time_ns && is_idle) {
      writer.advance_time(*time_ns);
    }
    writer.run_timers();
  }
  capture.finish(true);
}

}  // namespace

LiveInput open_interface_input(const std::vector<std::string>& names, const std::string& filter, int lane_count) {
  const auto reader =
      std::make_shared<InterfaceReader>(names, filter, kKernelBufferBytes * std::min(lane_count, kMaxBufferCount));
  return {LiveInput::Kind::kStream,
          [reader, names](const LiveContext& context) { spool_blocks(*reader, names, context); }};
}

}  // namespace eagerpipe
