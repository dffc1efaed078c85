#include "stages/reassembly/flow.h"

#include <algorithm>
#include <bit>

#include "stages/packet_parsing/byte_order.h"
#include "stages/packet_parsing/capture_parser.h"
#include "stages/reassembly/entropy.h"

namespace eagerpipe {
namespace {

// Most words of FlowFields are small or zero. A snapshot has each word's byte count in a nibble, then those low bytes.
constexpr size_t kWordCount = sizeof(FlowFields) / sizeof(uint64_t);
constexpr size_t kVersion1WordCount = offsetof(FlowFields, networks) / sizeof(uint64_t);
constexpr size_t kNibbleBytes = (kWordCount + 1) / 2;
static_assert(sizeof(FlowFields) % sizeof(uint64_t) == 0 && std::has_unique_object_representations_v<FlowFields>);
constexpr uint8_t kExtensionBit = 4;

void write_packed(const FlowFields& fields, ByteWriter& writer) {
  std::array<uint8_t, kNibbleBytes + sizeof fields> packed;
  std::fill_n(packed.begin(), kNibbleBytes, 0);
  size_t size = kNibbleBytes;
#pragma GCC unroll 2
  for (size_t index = 0; index < kWordCount; ++index) {
    const auto word = load_native<uint64_t>(reinterpret_cast<const uint8_t*>(&fields) + index * sizeof(uint64_t));
    const size_t byte_count = (std::bit_width(word | 1) + 7) / 8 - (word == 0);
    std::memcpy(&packed[size], &word, sizeof word);
    size += byte_count;
    packed[index / 2] |= byte_count << (index % 2 * 4);
  }
  writer.write(packed.data(), size);
}

/// Converts the bytes that TcpDirection starts with in snapshots before version 4.
void convert_released_directions(Flow& flow) {
  struct ReleasedFields {
    uint32_t base_sequence;
    uint8_t is_started;
    uint8_t has_valid_checksum;
    uint8_t has_lost_segment;
    uint8_t may_be_padded;
    uint64_t acknowledged_offset;
  };
  static_assert(sizeof(ReleasedFields) == offsetof(TcpDirection, forwarded_offset));
  for (const Direction direction : {kToServer, kToClient}) {
    TcpDirection& tcp = flow.tcp[direction];
    const auto fields = load_native<ReleasedFields>(reinterpret_cast<const uint8_t*>(&tcp));
    const uint8_t flags = flow.counters.directions[direction].tcp_flags;
    const uint64_t next_offset = flow.get_next_offset(direction);
    tcp = {.base_sequence = fields.base_sequence,
           .is_started = fields.is_started,
           .is_confirmed = fields.is_started,
           .has_valid_checksum = fields.has_valid_checksum,
           .has_lost_segment = fields.has_lost_segment,
           .may_be_padded = fields.may_be_padded,
           .has_fin = (flags & kFin) != 0,
           .acknowledged = {static_cast<uint32_t>(std::max(fields.acknowledged_offset, next_offset) - next_offset)},
           .forwarded_offset = tcp.forwarded_offset,
           .filter = tcp.filter};
    if (const auto& buffer = flow.out_of_order[direction]; buffer && !buffer->get_segments().empty()) {
      const auto& [offset, last] = *buffer->get_segments().rbegin();
      tcp.sent.lead_bytes =
          std::max<uint64_t>(offset + last.size + tcp.has_fin - next_offset, tcp.acknowledged.lead_bytes);
    } else if (tcp.has_fin != 0) {
      tcp.sent.lead_bytes = std::max<uint64_t>(1, tcp.acknowledged.lead_bytes);
    }
    flow.is_reset |= (flags & kRst) != 0 ? 1 : 0;
  }
}

/// Returns null while no size of `flow` is saturated.
LargeSizes* find_large_sizes(Flow& flow, bool is_saturated) {
  if (is_saturated && !flow.ensure_extension().large_sizes) [[unlikely]] {
    flow.extension->large_sizes = get_large_sizes(flow.counters);
  }
  return flow.extension && flow.extension->large_sizes ? &*flow.extension->large_sizes : nullptr;
}

/// A value of `entropy_millibits` that no record or snapshot has: Flow::complete_entropy has yet to compute it.
constexpr uint16_t kPendingEntropy = UINT16_MAX;

/// The direction's payload, which is shorter than the sample. Snapshots before version 4 lack it.
ByteView get_leading_bytes(const Flow& flow, Direction direction) {
  const uint64_t size = flow.counters.directions[direction].payload_bytes;
  if (size < kSha256BlockBytes) {  // A hash has no job before its first block is full.
    return ByteView(flow.hashes[direction].block).first(size);
  }
  return flow.extension ? ByteView(flow.extension->leading_bytes[direction]) : ByteView();
}

/// `bytes` follow the direction's payload, which is shorter than the sample.
void update_entropy(Flow& flow, Direction direction, ByteView bytes) {
  DirectionCounters& sent = flow.counters.directions[direction];
  const ByteView earlier = get_leading_bytes(flow, direction);
  const size_t size = earlier.size() + bytes.size();
  const bool has_earlier_bytes = earlier.size() == sent.payload_bytes;
  if (has_earlier_bytes && size < kEntropySampleBytes) {
    sent.entropy_millibits = earlier.empty() ? compute_entropy_millibits(bytes) : kPendingEntropy;
    if (size >= kSha256BlockBytes) {
      Bytes& stored = flow.ensure_extension().leading_bytes[direction];
      append_bytes(stored, stored.empty() ? earlier : ByteView());
      append_bytes(stored, bytes);
    }
    return;
  }
  if (has_earlier_bytes) {
    std::array<uint8_t, kEntropySampleBytes> sample;
    std::copy_n(bytes.begin(), sample.size() - earlier.size(), std::ranges::copy(earlier, sample.begin()).out);
    sent.entropy_millibits = compute_entropy_millibits(sample);
  }
  if (flow.extension) {
    flow.extension->leading_bytes[direction] = Bytes();
  }
}

FlowFields read_packed(ByteReader& reader, size_t word_count) {
  std::array<uint8_t, kNibbleBytes> nibbles{};
  reader.read(nibbles.data(), (word_count + 1) / 2);
  std::array<uint64_t, kWordCount> words{};
  for (size_t index = 0; index < word_count; ++index) {
    reader.read(&words[index], std::min<size_t>(nibbles[index / 2] >> (index % 2 * 4) & 0x0f, sizeof(uint64_t)));
  }
  return std::bit_cast<FlowFields>(words);
}

void count_interval(FlowCounters& counters, int64_t time_ns, bool is_first_interval) {
  const uint64_t interval_us = std::clamp<int64_t>((time_ns - counters.end_ns) / 1000, 0, UINT32_MAX);
  counters.min_interval_us =
      is_first_interval ? interval_us : std::min<uint32_t>(counters.min_interval_us, interval_us);
  counters.max_interval_us = std::max<uint32_t>(counters.max_interval_us, interval_us);
  if (__builtin_add_overflow(counters.interval_square_sum_us2, interval_us * interval_us,
                             &counters.interval_square_sum_us2)) {
    counters.interval_square_sum_us2 = UINT64_MAX;
  }
}

}  // namespace

void Flow::count_packet(Direction direction, const DecodedPacket& packet, const PacketOrigin& origin, int64_t time_ns) {
  DirectionCounters& sent = counters.directions[direction];
  sent.tcp_flags |= packet.tcp_flags;
  if (origin.last_offset == counters.last_offset && sent.packet_count > 0) [[unlikely]] {
    return;  // The record is an aggregate, of which an earlier packet was counted.
  }
  const uint64_t earlier_count = sent.packet_count + counters.directions[get_opposite(direction)].packet_count;
  // A segment that has waited for its verdict splits an interval that is already counted.
  if (earlier_count > 0 && origin.last_offset >= counters.last_offset) {
    count_interval(counters, time_ns, earlier_count == 1);
  }
  counters.start_ns = std::min(counters.start_ns, time_ns);
  counters.end_ns = std::max(counters.end_ns, time_ns);
  counters.first_offset = std::min(counters.first_offset, origin.first_offset);
  counters.last_offset = std::max(counters.last_offset, origin.last_offset);

  uint64_t size = origin.wire_bytes;
  if (origin.record_count > 1) [[unlikely]] {  // Fragments count as simultaneous packets of their mean size.
    size /= origin.record_count;
    counters.min_interval_us = 0;
  }
  if (LargeSizes* const sizes = find_large_sizes(*this, size > UINT16_MAX)) [[unlikely]] {
    uint32_t& min_size = sizes->min_packet_sizes[direction];
    min_size = sent.packet_count == 0 ? size : std::min<uint64_t>(min_size, size);
    sizes->max_packet_sizes[direction] = std::max<uint64_t>(sizes->max_packet_sizes[direction], size);
  }
  const auto saturated_size = static_cast<uint16_t>(std::min<uint64_t>(size, UINT16_MAX));
  sent.min_packet_size = sent.packet_count == 0 ? saturated_size : std::min(sent.min_packet_size, saturated_size);
  sent.max_packet_size = std::max(sent.max_packet_size, saturated_size);
  sent.packet_count += origin.record_count;
  sent.byte_count += origin.wire_bytes;
  sent.packet_size_square_sum += size * origin.wire_bytes;
}

void Flow::count_payload_size(Direction direction, size_t size) {
  if (first_payload_count >= counters.first_payload_sizes.size() || size == 0) {
    return;
  }
  const int sign = direction == kToServer ? 1 : -1;
  if (LargeSizes* const sizes = find_large_sizes(*this, size > INT16_MAX)) [[unlikely]] {
    sizes->first_payload_sizes[first_payload_count] = sign * static_cast<int>(std::min<size_t>(size, INT32_MAX));
  }
  counters.first_payload_sizes[first_payload_count++] = sign * static_cast<int>(std::min<size_t>(size, INT16_MAX));
}

ByteView Flow::get_record_tail() const {
  return extension && extension->large_sizes
             ? ByteView(reinterpret_cast<const uint8_t*>(&*extension->large_sizes), sizeof(LargeSizes))
             : ByteView();
}

void Flow::count_payload(Direction direction, ByteView bytes, StreamContext& context) {
  DirectionCounters& sent = counters.directions[direction];
  if (sent.payload_bytes < kEntropySampleBytes) {
    update_entropy(*this, direction, bytes);
  }
  sent.payload_bytes += bytes.size();
  context.get_hasher().add(hashes[direction], bytes, &context, context.get_input_after(bytes));
}

void Flow::complete_entropy() {
  for (const Direction direction : {kToServer, kToClient}) {
    uint16_t& entropy_millibits = counters.directions[direction].entropy_millibits;
    if (entropy_millibits == kPendingEntropy) [[unlikely]] {
      // A damaged snapshot can have that value without any bytes.
      const ByteView bytes = get_leading_bytes(*this, direction);
      entropy_millibits = bytes.empty() ? 0 : compute_entropy_millibits(bytes);
    }
  }
}

FlowIdentity Flow::get_identity(uint64_t first_flow_id) const {
  constexpr uint64_t kFlowIdMask = (uint64_t{1} << 51) - 1;
  const bool is_icmp = key.get_protocol() == kIcmp || key.get_protocol() == kIcmpv6;
  return {.flow_id = (first_flow_id + serial_number) & kFlowIdMask,
          .client_address = std::bit_cast<IpAddress>(key.addresses[client_index]),
          .server_address = std::bit_cast<IpAddress>(key.addresses[client_index ^ 1]),
          .client_port = key.get_port(client_index),
          .server_port = is_icmp ? uint16_t{icmp_code} : key.get_port(client_index ^ 1),
          .vlan_ids = {key.get_vlan_id(0), key.get_vlan_id(1)},
          .tunnel_id = tunnel_id,
          .tunnel_type = tunnel_type,
          .ip_version = key.get_ip_version(),
          .protocol = key.get_protocol(),
          .is_midstream = is_midstream};
}

FlowState Flow::get_state() const {
  if (is_closed()) {
    return FlowState::kClosed;
  }
  const bool is_two_way =
      counters.directions[kToServer].packet_count > 0 && counters.directions[kToClient].packet_count > 0;
  return is_two_way ? FlowState::kEstablished : FlowState::kNew;
}

void Flow::save(ByteWriter& writer) const {
  write_packed(*this, writer);
  hashes[kToServer].save(writer);
  hashes[kToClient].save(writer);
  const uint8_t buffer_mask =
      (out_of_order[kToServer] ? 1 : 0) | (out_of_order[kToClient] ? 2 : 0) | (extension ? kExtensionBit : 0);
  writer.write(&buffer_mask, sizeof buffer_mask);
  for (const auto& buffer : out_of_order) {
    if (buffer) {
      buffer->save(writer);
    }
  }
  if (extension) {
    extension->save(writer);
  }
}

void Flow::load(ByteReader& reader, uint8_t version) {
  static_cast<FlowFields&>(*this) = read_packed(reader, version >= 2 ? kWordCount : kVersion1WordCount);
  if (version < 2) {
    networks = {key.network, key.network};
  }
  if (version < 5) {
    has_parallel_flow = 0;
  }
  if (client_index > 1 || counters.start_ns < 0 || counters.end_ns < counters.start_ns ||
      counters.end_ns > kMaxTimeNs || static_cast<size_t>(tunnel_type) >= kTunnelTypeNames.size()) {
    throw FormatError("a flow's client index, times or tunnel type are out of range");
  }
  for (const Direction direction : {kToServer, kToClient}) {
    hashes[direction].length = counters.directions[direction].payload_bytes;
    hashes[direction].load(reader);
  }
  uint8_t buffer_mask = 0;
  reader(buffer_mask);
  for (const Direction direction : {kToServer, kToClient}) {
    if ((buffer_mask >> direction & 1) != 0) {
      out_of_order[direction] = std::make_unique<SegmentBuffer>();
      out_of_order[direction]->load(reader, version);
    }
  }
  if (version < 4) {
    convert_released_directions(*this);
  } else if ((buffer_mask & kExtensionBit) != 0) {
    ensure_extension().load(reader, version);
    if ((has_waiting_segments() || has_held_segments()) && key.get_protocol() != kTcp) {
      throw FormatError("a flow of another protocol has TCP segments");
    }
  }
}

}  // namespace eagerpipe
