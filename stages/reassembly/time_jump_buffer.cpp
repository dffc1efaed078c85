#include "stages/reassembly/time_jump_buffer.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace eagerpipe {
namespace {

/// This many packets that span kMinJumpNs confirm a jump, which bounds the delay of a slow stream's events.
constexpr size_t kMinPacketCount = 32;
/// A packet that is further behind packet time has a wrong timestamp itself, and contradicts no jump.
constexpr int64_t kMaxLatenessNs = 60'000'000'000;
constexpr size_t kPacketOverheadBytes = 64;

}  // namespace

void TimeJumpBuffer::add_packet(const CapturedPacket& packet, uint64_t offset) {
  packets_.push_back({Bytes(packet.bytes.begin(), packet.bytes.end()), packet.wire_bytes, packet.link_type,
                      packet.time_ns, offset, packet.fcs_bytes});
  state_bytes_ += kPacketOverheadBytes + packet.bytes.size();
}

TimeJumpBuffer::Packet TimeJumpBuffer::take_first_packet() {
  Packet packet = std::move(packets_.front());
  packets_.pop_front();
  state_bytes_ -= kPacketOverheadBytes + packet.bytes.size();
  checked_count_ = 0;
  return packet;
}

TimeJumpBuffer::Verdict TimeJumpBuffer::judge_jump(int64_t time_ns, std::optional<int64_t> final_time_ns,
                                                   const ReassemblySettings& settings) {
  const auto contradicts_jump = [&](int64_t later_time_ns) {
    return later_time_ns != CapturedPacket::kNoTime && later_time_ns > time_ns - kMaxLatenessNs &&
           later_time_ns <= std::midpoint(time_ns, get_first_time_ns());
  };
  if (final_time_ns && contradicts_jump(*final_time_ns)) {
    return Verdict::kOutlier;
  }
  auto packet = packets_.rbegin();
  for (size_t index = packets_.size(); index > checked_count_; --index, ++packet) {
    if (contradicts_jump(packet->time_ns)) {
      return Verdict::kOutlier;
    }
  }
  checked_count_ = packets_.size();
  const bool has_lasted =
      packets_.size() >= kMinPacketCount && packets_.back().time_ns - get_first_time_ns() >= kMinJumpNs;
  // A jump below the timeouts ends no active flow, so it is not worth delaying more than one packet.
  const bool is_short =
      std::cmp_less(get_first_time_ns() - time_ns, std::min(settings.tcp_timeout_ns, settings.other_timeout_ns));
  if (final_time_ns || (is_short && packets_.size() > 1)) {
    return Verdict::kPause;
  }
  const bool is_full = packets_.size() > 1 && state_bytes_ > settings.get_max_held_bytes();
  return has_lasted || is_full ? Verdict::kLasting : Verdict::kUndecided;
}

void TimeJumpBuffer::save(ByteWriter& writer) const {
  writer(static_cast<uint32_t>(packets_.size()));
  for (const Packet& packet : packets_) {
    writer(packet, packet.fcs_bytes);
  }
}

void TimeJumpBuffer::load(ByteReader& reader, uint8_t version) {
  uint32_t packet_count = 0;
  if (version >= 3) {
    reader(packet_count);
  } else if (version == 2) {
    bool has_packet = false;
    reader(has_packet);
    packet_count = has_packet ? 1 : 0;
  }
  for (; packet_count > 0; --packet_count) {
    Packet& packet = packets_.emplace_back();
    reader(packet);
    if (version >= 5) {
      reader(packet.fcs_bytes);
    }
    if (packet.time_ns < CapturedPacket::kNoTime || packet.time_ns > kMaxTimeNs ||
        packet.wire_bytes < packet.bytes.size()) {
      throw FormatError("reassembly snapshot holds a packet whose time or size is out of range");
    }
    state_bytes_ += kPacketOverheadBytes + packet.bytes.size();
  }
}

}  // namespace eagerpipe
