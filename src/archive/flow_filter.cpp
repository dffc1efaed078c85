#include "archive/flow_filter.h"

#include <cstring>

#include "base/hash.h"
#include "stages/packet_parsing/frame_check_sequence.h"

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

void FlowFilterBuilder::create_bits(size_t min_bytes) {
  size_t size = kMaxFilterBytes;
  while (size > kMinFilterBytes && size / 2 >= min_bytes) {
    size /= 2;
  }
  bits_.resize(size);
  for (const uint64_t hash : listed_hashes_) {
    set_bits(hash);
  }
}

void FlowFilterBuilder::set_bits(uint64_t hash) {
  visit_bits(hash, bits_.size(), [bits = bits_.data()](size_t index) {
    bits[index / 8] |= 1U << index % 8;
    return true;
  });
}

void FlowFilterBuilder::insert(uint64_t hash) {
  if (bits_.empty()) {
    if (std::find(listed_hashes_.rbegin(), listed_hashes_.rend(), hash) != listed_hashes_.rend()) {
      return;
    }
    if (listed_hashes_.size() < kMaxListedCount) {
      return listed_hashes_.push_back(hash);
    }
    // A record has at least 36 bytes, and its flow needs 2.4.
    create_bits(chunk_bytes_ / 15);
  }
  if (std::exchange(listed_hashes_[hash % kMaxListedCount], hash) != hash) {
    set_bits(hash);
  }
}

Bytes FlowFilterBuilder::finish(size_t max_bytes) && {
  if (bits_.empty()) {
    create_bits(3 * listed_hashes_.size());
  }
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
