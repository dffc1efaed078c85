#pragma once

#include <list>
#include <optional>

#include "eagerpipe/serialization.h"
#include "stages/packet_parsing/capture_parser.h"
#include "stages/reassembly/settings.h"

namespace eagerpipe {

/// Holds the packets from a jump of the timestamps on, until later ones show whether time has really advanced. A pause
/// of the traffic and a run of wrong timestamps look alike at first, and the latter must not end the open flows.
class TimeJumpBuffer {
 public:
  /// A packet that is this far ahead of packet time is a jump.
  static constexpr int64_t kMinJumpNs = 10'000'000'000;

  enum class Verdict : uint8_t {
    kUndecided,
    kPause,
    /// The new timestamps have lasted as long as packets can wait. Time has advanced, or the clock has stepped.
    kLasting,
    kOutlier,
  };

  struct Packet {
    Bytes bytes;
    uint32_t wire_bytes = 0;
    uint16_t link_type = 0;
    int64_t time_ns = 0;
    uint64_t offset = 0;
    /// Snapshots before version 5 lack it, so `serialize` does too.
    uint8_t fcs_bytes = 0;

    CapturedPacket get_captured(int64_t packet_time_ns) const {
      return {bytes, wire_bytes, link_type, packet_time_ns, fcs_bytes};
    }

    template <class Archive>
    void serialize(Archive& archive) {
      archive(bytes, wire_bytes, link_type, time_ns, offset);
    }
  };

  bool is_empty() const { return packets_.empty(); }
  size_t get_packet_count() const { return packets_.size(); }
  int64_t get_first_time_ns() const { return packets_.front().time_ns; }
  size_t get_state_bytes() const { return state_bytes_; }

  /// Whether a packet within a second after the first one satisfies `predicate(CapturedPacket)`.
  template <class Predicate>
  bool has_leading_packet(Predicate predicate) const {
    for (const Packet& packet : packets_) {
      if (std::cmp_greater_equal(packet.time_ns - get_first_time_ns(), kSecondNs)) {
        break;
      }
      if (predicate(packet.get_captured(packet.time_ns))) {
        return true;
      }
    }
    return false;
  }

  void add_packet(const CapturedPacket& packet, uint64_t offset);
  Packet take_first_packet();

  /// Judges the jump from `time_ns` to the first packet. `final_time_ns` follows the held packets and forces a verdict.
  Verdict judge_jump(int64_t time_ns, std::optional<int64_t> final_time_ns, const ReassemblySettings& settings);

  void save(ByteWriter& writer) const;
  void load(ByteReader& reader, uint8_t version);

 private:
  /// Unlike a deque, an empty list allocates nothing.
  std::list<Packet> packets_;
  uint32_t state_bytes_ = 0;
  /// So many leading packets are known not to contradict the first one, which keeps the work per packet constant.
  uint32_t checked_count_ = 0;
};

}  // namespace eagerpipe
