#include "archive/flow_filter.h"

#include <cstring>

#include "base/hash.h"
#include "stages/reassembly/frame_check_sequence.h"

namespace eagerpipe {
namespace {

constexpr size_t kBitsPerFlow = 8;
/// Each halving of the size joins adjacent bits.
constexpr size_t kMaxFilterBytes = 1536;
constexpr size_t kMinFilterBytes = 12;
/// With this share of its bits set, a filter has one false positive in 4,400.
constexpr size_t kMaxSetPercent = 35;
/// Covers the headers of two nested tunnels.
constexpr size_t kMinFirstFragmentBytes = 256;

/// Calls `visitor` with the index of each bit of `hash`, until it returns false.
template <class Visitor>
bool visit_bits(uint64_t hash, size_t filter_bytes, Visitor visitor) {
  for (size_t count = 0; count < kBitsPerFlow; ++count) {
    hash = hash * 0x9e3779b97f4a7c15 + 1;
    if (!visitor((hash >> 32) * (filter_bytes * 8) >> 32)) {
      return false;
    }
  }
  return true;
}

/// Returns the OR of each pair of adjacent bits, in the pair's lower bit.
uint64_t join_bit_pairs(uint64_t word) {
  return (word | word >> 1) & 0x5555555555555555;
}

/// Of the halved filter. Without an instruction for it, std::popcount is a call per word.
size_t count_halved_bits(const Bytes& bits) {
  size_t count = 0;
  for (size_t index = 0; index < bits.size(); index += sizeof(uint64_t)) {
    uint64_t sums = join_bit_pairs(load_native<uint64_t>(&bits[index]));
    sums = (sums + (sums >> 2)) & 0x3333333333333333;
    sums = (sums + (sums >> 4)) & 0x0f0f0f0f0f0f0f0f;
    count += sums * 0x0101010101010101 >> 56;
  }
  return count;
}

void halve_filter(Bytes& bits) {
  uint8_t* const data = bits.data();
  for (size_t index = 0, size = bits.size(); index < size; index += sizeof(uint64_t)) {
    uint64_t word = join_bit_pairs(load_native<uint64_t>(data + index));
    word = (word | word >> 1) & 0x3333333333333333;
    word = (word | word >> 2) & 0x0f0f0f0f0f0f0f0f;
    word = (word | word >> 4) & 0x00ff00ff00ff00ff;
    word = (word | word >> 8) & 0x0000ffff0000ffff;
    const auto halved = static_cast<uint32_t>(word | word >> 16);
    std::memcpy(data + index / 2, &halved, sizeof halved);
  }
  bits.resize(bits.size() / 2);
}

RecordKind visit_decoded(DecodeStatus status, DecodedPacket& packet,
                         absl::FunctionRef<void(const DecodedPacket&)> visitor) {
  RecordKind kind = RecordKind::kWhole;
  if (status == DecodeStatus::kDecoded) {
    visitor(packet);
  } else if (status == DecodeStatus::kAggregate) {
    for (PacketBytes subframes = packet.payload; !subframes.get_captured().empty();) {
      DecodedPacket subframe = packet;
      kind = std::max(kind, visit_decoded(decode_subframe(subframes, subframe), subframe, visitor));
    }
  } else if (status == DecodeStatus::kFragment && packet.fragment_offset > 0) {
    kind = RecordKind::kFragment;
  } else if (status == DecodeStatus::kFragment) {
    const ByteView prefix = packet.payload.get_captured();
    if (packet.payload.get_size() < kMinFirstFragmentBytes) {
      return RecordKind::kOpaqueFragment;
    }
    // The datagram is decoded as if a snapshot length had cut it.
    const DecodeStatus inner_status = decode_reassembled({prefix, UINT16_MAX}, packet);
    kind = inner_status == DecodeStatus::kAggregate
               ? RecordKind::kOpaqueFragment
               : std::max(RecordKind::kFragment, visit_decoded(inner_status, packet, visitor));
  }
  return kind;
}

}  // namespace

uint64_t hash_flow_key(const FlowKey& key) {
  const auto& [first, second] = key.addresses;
  const uint64_t address_hash =
      key.get_ip_version() == 4 ? mix_bits(first[0] | second[0] << 32)
                                : mix_bits(mix_bits(mix_bits(mix_bits(first[0]) ^ first[1]) ^ second[0]) ^ second[1]);
  return mix_bits(address_hash ^ key.transport);
}

[[gnu::flatten]] uint64_t hash_endpoints(const DecodedPacket& packet) {
  const auto ports = get_key_ports(packet);
  return hash_flow_key(make_flow_key(packet, ports, get_source_index(packet, ports)));
}

RecordKind FlowFilterBuilder::insert_packet(const CapturedPacket& captured) {
  DecodedPacket packet;
  const DecodeStatus status = decode_captured_packet(captured, packet);
  if (status == DecodeStatus::kDecoded) [[likely]] {
    insert(hash_endpoints(packet));
    return RecordKind::kWhole;
  }
  return visit_decoded(status, packet, [this](const DecodedPacket& decoded) { insert(hash_endpoints(decoded)); });
}

RecordKind visit_innermost_packets(const CapturedPacket& captured,
                                   absl::FunctionRef<void(const DecodedPacket&)> visitor) {
  DecodedPacket packet;
  return visit_decoded(decode_captured_packet(captured, packet), packet, visitor);
}

FlowFilterBuilder::FlowFilterBuilder(size_t chunk_bytes) {
  // A record has at least 36 bytes, and its flow needs 2.4.
  size_t size = kMaxFilterBytes;
  while (size > kMinFilterBytes && size / 2 >= chunk_bytes / 15) {
    size /= 2;
  }
  bits_.resize(size);
}

void FlowFilterBuilder::insert(uint64_t hash) {
  if (std::exchange(recent_hashes_[hash % recent_hashes_.size()], hash) != hash || hash == 0) {
    visit_bits(hash, bits_.size(), [bits = bits_.data()](size_t index) {
      bits[index / 8] |= 1U << index % 8;
      return true;
    });
  }
}

Bytes FlowFilterBuilder::finish(size_t max_bytes) && {
  while (bits_.size() > kMinFilterBytes &&
         (bits_.size() > max_bytes || count_halved_bits(bits_) * 100 <= bits_.size() / 2 * 8 * kMaxSetPercent)) {
    halve_filter(bits_);
  }
  return bits_.size() <= max_bytes ? std::move(bits_) : Bytes();
}

bool may_contain_flow(ByteView filter, uint64_t hash) {
  return filter.empty() ||
         visit_bits(hash, filter.size(), [filter](size_t index) { return (filter[index / 8] >> index % 8 & 1) != 0; });
}

}  // namespace eagerpipe
