#pragma once

#include "stages/packet_parsing/capture_reader.h"
#include "stages/packet_parsing/lane_records.h"
#include "stages/reassembly/flow_table.h"

namespace eagerpipe {

/// With thousands of flows, a packet waits for three dependent cache misses: its table slot, its flow and the flow's
/// extension. This class starts them some packets ahead, at the cost of decoding each packet twice. It changes no state
/// of the stream, and serves one input buffer.
class FlowPrefetcher {
 public:
  FlowPrefetcher(const CaptureReader& reader, const FlowTable& flows) : reader_(reader), flows_(flows) {}

  /// Call it for each item. `input` is the part of the buffer after that item.
  void prefetch_flows(ByteView input) {
    prefetch_packets(input, [this](ByteView& upcoming) { return reader_.guess_packet(upcoming); });
  }

  /// The same for the input of a lane.
  void prefetch_lane_flows(ByteView input) { prefetch_packets(input, take_lane_packet); }

 private:
  /// The number of packets between a prefetch's first step and the packet's processing.
  static constexpr size_t kDistance = 8;
  /// The number of packets between two steps.
  static constexpr size_t kStepDistance = 3;

  static std::optional<CapturedPacket> take_lane_packet(ByteView& input) {
    constexpr size_t kHeadBytes = sizeof(RecordHeader) + sizeof(LaneRecord);
    const size_t size = input.size() < kHeadBytes ? 0 : load_native<uint32_t>(input.data());
    if (size < kHeadBytes || size > input.size()) {
      return std::nullopt;
    }
    const RecordView record{LaneRecord::kType, std::exchange(input, input.subspan(size)).first(size)};
    return record.get_body<LaneRecord>().make_packet(record.get_tail<LaneRecord>());
  }

  template <class PacketTaker>
  void prefetch_packets(ByteView input, PacketTaker take_packet) {
    size_t packet_count = 1;
    if (upcoming_.size() >= input.size() || upcoming_.data() == nullptr) {
      upcoming_ = input;
      packet_count = kDistance;
    }
    for (; packet_count > 0; --packet_count) {
      const std::optional<CapturedPacket> captured = take_packet(upcoming_);
      if (!captured) {
        return;
      }
      __builtin_prefetch(upcoming_.data());
      __builtin_prefetch(upcoming_.data() + std::min<size_t>(64, upcoming_.size()));
      if (DecodedPacket packet; decode_packet(captured->link_type, {captured->bytes, captured->wire_bytes}, packet) ==
                                DecodeStatus::kDecoded) {
        advance_pipeline(packet);
      }
    }
  }

  /// Runs the first step for `packet`, and the later steps for earlier packets.
  void advance_pipeline(const DecodedPacket& packet) {
    const auto ports = get_key_ports(packet);
    const size_t index = packet_count_++;
    keys_[index % kDistance] = flows_.prefetch_slot(make_flow_key(packet, ports, get_source_index(packet, ports)));
    flows_.prefetch_entry(keys_[(index - kStepDistance) % kDistance]);
    flows_.prefetch_extension(keys_[(index - 2 * kStepDistance) % kDistance]);
  }

  const CaptureReader& reader_;
  const FlowTable& flows_;
  /// The input after the packets whose prefetch has begun.
  ByteView upcoming_;
  /// By the packet's index modulo kDistance.
  std::array<FlowTable::HashedKey, kDistance> keys_;
  size_t packet_count_ = 0;
};

}  // namespace eagerpipe
