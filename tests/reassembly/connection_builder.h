#pragma once

#include <ranges>

#include "tests/reassembly/reassembly_report.h"

namespace eagerpipe::testing {

/// Builds the frames of one connection.
struct Connection {
  explicit Connection(uint32_t client_number = 1000, uint32_t server_number = 9000)
      : next_numbers{client_number, server_number} {
    send_segment(kToServer, "", kSyn).send_segment(kToClient, "", kSyn | kAck).send_segment(kToServer, "");
  }

  Connection& send_segment(Direction direction, const std::string& payload, uint8_t flags = kAck) {
    frames.push_back(make_tcp_frame(direction, flags, next_numbers[direction], payload, next_numbers[direction ^ 1]));
    next_numbers[direction] += payload.size() + ((flags & (kSyn | kFin)) != 0 ? 1 : 0);
    numbers_after_frames.push_back(next_numbers);
    return *this;
  }

  Connection& exchange_messages() {
    return send_segment(kToServer, "ask").send_segment(kToClient, "reply").send_segment(kToServer, "");
  }

  Connection& close_connection() {
    return send_segment(kToServer, "", kFin | kAck)
        .send_segment(kToClient, "", kFin | kAck)
        .send_segment(kToServer, "");
  }

  std::array<uint32_t, 2> next_numbers;
  std::vector<std::string> frames;
  std::vector<std::array<uint32_t, 2>> numbers_after_frames;
};

/// Its numbers are far from the default ones.
inline Connection start_next_connection() {
  return Connection(0x90000000, 0x20000000);
}

/// Returns the frames of both connections, except the first `lost_count` of the second.
inline std::vector<std::string> join_connections(const Connection& first, const Connection& second,
                                                 ptrdiff_t lost_count = 0) {
  std::vector<std::string> frames = first.frames;
  frames.insert(frames.end(), second.frames.begin() + lost_count, second.frames.end());
  return frames;
}

/// A pause of 45 s precedes the frame `pause_index`.
inline ReassemblyReport reassemble_frames(const std::vector<std::string>& frames, size_t pause_index = SIZE_MAX) {
  PcapBuilder pcap;
  for (size_t index = 0; index < frames.size(); ++index) {
    pcap.advance(index == pause_index ? 45 : 0).add(frames[index]);
  }
  return reassemble(pcap.bytes);
}

/// Each flow's two payloads, and the sum of its gaps.
inline std::vector<std::string> describe_flows(const ReassemblyReport& report) {
  std::vector<std::string> descriptions;
  for (const ReportedFlow& flow : report.flows) {
    const auto& [client, server] = flow.counters.directions;
    descriptions.push_back(flow.payloads[kToServer] + "|" + flow.payloads[kToClient] + "|" +
                           std::to_string(client.gap_bytes + server.gap_bytes));
  }
  return descriptions;
}

/// Moves each frame of `direction` behind the other direction's frames among the next `lag_count`.
inline std::vector<std::string> delay_direction(const std::vector<std::string>& frames, Direction direction,
                                                size_t lag_count) {
  constexpr size_t kSourceHostOffset = 29;
  std::multimap<size_t, std::string> frames_by_index;
  for (size_t index = 0; index < frames.size(); ++index) {
    const bool is_delayed = frames[index][kSourceHostOffset] == 1 + direction;
    frames_by_index.emplace(2 * index + (is_delayed ? 2 * lag_count + 1 : 0), frames[index]);
  }
  const auto delayed_frames = std::views::values(frames_by_index);
  return {delayed_frames.begin(), delayed_frames.end()};
}

inline std::vector<uint64_t> list_packet_counts(const std::vector<std::string>& frames) {
  std::vector<uint64_t> counts;
  for (const ReportedFlow& flow : reassemble_frames(frames).flows) {
    counts.push_back(flow.counters.directions[kToServer].packet_count +
                     flow.counters.directions[kToClient].packet_count);
  }
  return counts;
}

}  // namespace eagerpipe::testing
