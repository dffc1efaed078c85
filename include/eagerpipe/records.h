// The records that the built-in stages exchange, and the ones that `reassembly` emits. See docs/records.md.
//
// A record is a RecordHeader, a fixed-size body and a variable-size tail. Bodies are little-endian structs without
// implicit padding. Records are not aligned, and none spans two chunks.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <type_traits>

#include "eagerpipe/bytes.h"
#include "eagerpipe/stage.h"

namespace eagerpipe {

inline constexpr uint16_t kRecordFormatVersion = 1;
inline constexpr uint32_t kMaxRecordBytes = 16U << 20;

/// A stage forwards the types that it does not know.
enum class RecordType : uint16_t {
  kFlowStart = 1,
  kPayload = 2,
  kGap = 3,
  kFlowUpdate = 4,
  kFlowEnd = 5,
  kAnomaly = 6,
  kError = 7,
  kChunkSummary = 8,
  kTcpPosition = 9,
  kCaptureDrops = 10,
  kFirstFlow = 11,
  kFloodSummary = 12,
  kSummarizedFlow = 13,
  /// Types from here to kFirstPluginType belong to the built-in stages after `reassembly`.
  kFirstAnalysisType = 64,
  kFirstPluginType = 1024,
};

struct RecordHeader {
  /// The size of the whole record, including this header.
  uint32_t size = 0;
  RecordType type{};
  uint16_t version = kRecordFormatVersion;
};

/// Also the index into per-direction arrays.
enum Direction : uint8_t { kToServer = 0, kToClient = 1 };

enum IpProtocol : uint8_t { kIcmp = 1, kTcp = 6, kUdp = 17, kIcmpv6 = 58, kSctp = 132 };

enum TcpFlag : uint8_t { kFin = 0x01, kSyn = 0x02, kRst = 0x04, kPsh = 0x08, kAck = 0x10, kUrg = 0x20 };

// clang-format off
enum class TunnelType : uint8_t {
  kNone, kIpInIp, kGre, kErspan, kVxlan, kGeneve, kGtpu, kTzsp, kL2tp, kCapwap, kEtherIp, kMpls, kLisp, kHpErm,
  kJuniperMirror, kTeredo,
};

/// The values of `encapsulation.type`, indexed by TunnelType.
inline constexpr auto kTunnelTypeNames = std::to_array<std::string_view>({
  "none", "ip_in_ip", "gre", "erspan", "vxlan", "geneve", "gtpu", "tzsp", "l2tp", "capwap", "etherip", "mpls", "lisp",
  "hp_erm", "juniper_mirror", "teredo",
});
// clang-format on
static_assert(kTunnelTypeNames.size() == static_cast<size_t>(TunnelType::kTeredo) + 1);

/// Network byte order. An IPv4 address is the first 4 bytes, and the rest is zero.
using IpAddress = std::array<uint8_t, 16>;

/// The innermost packet's endpoints, and what encapsulated the flow's first packet.
struct FlowIdentity {
  /// 51 bits; unique within the stream.
  uint64_t flow_id = 0;
  IpAddress client_address{};
  IpAddress server_address{};
  /// For ICMP and ICMPv6, the type and the code of the flow's first packet. Zero for a protocol without ports.
  uint16_t client_port = 0;
  uint16_t server_port = 0;
  /// The innermost frame's tags, outer first; 0 if absent.
  std::array<uint16_t, 2> vlan_ids{};
  /// The VNI, GRE key, ERSPAN or L2TP session or TEID of the innermost tunnel; 0 if it has none.
  uint32_t tunnel_id = 0;
  TunnelType tunnel_type = TunnelType::kNone;
  uint8_t ip_version = 4;
  uint8_t protocol = 0;
  /// 1 for a TCP flow whose first packet has no SYN.
  uint8_t is_midstream = 0;
};

/// Precedes every other record of a flow.
struct FlowStartRecord {
  static constexpr RecordType kType = RecordType::kFlowStart;

  int64_t time_ns = 0;
  /// Names the flow until its FlowEndRecord, and is then reused. Indexes are dense from 0, so they can index an array.
  uint32_t flow_index = 0;
  /// The sequence number of the first TCP packet, or 0 for other protocols. The copy of a connection whose numbers a
  /// firewall has translated has that of the original.
  uint32_t first_sequence_number = 0;
  FlowIdentity identity;
};

/// The tail, never empty, is the next bytes of a TCP direction, or one UDP datagram's payload.
struct PayloadRecord {
  static constexpr RecordType kType = RecordType::kPayload;

  /// The timestamp of the packet that carried the bytes.
  int64_t time_ns = 0;
  uint32_t flow_index = 0;
  Direction direction = kToServer;
  uint8_t reserved = 0;
  /// Of a UDP datagram over IPv4; otherwise 0. It tells a duplicate in the capture from a retransmission.
  uint16_t ip_identification = 0;
};

/// Bytes of a TCP direction that are skipped before its next PayloadRecord: they were not captured, or they are part
/// of an HTTP body that `reassembly` does not forward.
struct GapRecord {
  static constexpr RecordType kType = RecordType::kGap;

  uint64_t byte_count = 0;
  uint32_t flow_index = 0;
  Direction direction = kToServer;
  std::array<uint8_t, 3> reserved{};
};

/// Precedes the PayloadRecords of each TCP segment, and the GapRecord before them if any. The records of the two
/// directions interleave in capture order, which can differ from the order of sending; these numbers give that order.
struct TcpPositionRecord {
  static constexpr RecordType kType = RecordType::kTcpPosition;
  static constexpr int64_t kUnknown = INT64_MIN;

  /// This equals the time_ns of the segment's PayloadRecord.
  int64_t time_ns = 0;
  /// The sequence number of the first payload byte. Both numbers continue past 2^32 instead of wrapping.
  int64_t sequence_number = kUnknown;
  /// The acknowledgment number of the segment that carried the bytes.
  int64_t acknowledgment_number = kUnknown;
  uint32_t flow_index = 0;
  /// 1 if the direction's SYN was captured, so that no bytes precede its first record.
  uint8_t has_syn = 0;
  /// 1 if a whole segment of the direction is missing so far. Gaps from truncation and filtering do not count.
  uint8_t has_lost_segment = 0;
  /// How long the connection had no packet before this segment, saturated. 0 if the capture may lack such packets.
  uint16_t idle_ms = 0;
};

/// A packet's size is its original length on the wire, link layer and tunnels included.
struct DirectionCounters {
  /// Capture records, so each IP fragment counts.
  uint64_t packet_count = 0;
  uint64_t byte_count = 0;
  uint64_t packet_size_square_sum = 0;
  /// Reassembled TCP bytes or concatenated UDP payloads, forwarded or not. Excludes gap_bytes.
  uint64_t payload_bytes = 0;
  uint64_t gap_bytes = 0;
  /// Both saturate at 65,535 (see LargeSizes), and are 0 without a packet.
  uint16_t min_packet_size = 0;
  uint16_t max_packet_size = 0;
  /// Shannon entropy of up to 256 leading bytes of the direction's payload, in 1/1,000 bit per byte.
  uint16_t entropy_millibits = 0;
  /// The union of the TcpFlag values seen.
  uint8_t tcp_flags = 0;
  /// 1 if the TCP direction's first captured segment has one byte that may be data or a keep-alive's.
  uint8_t has_inferred_first_byte = 0;
};

struct FlowCounters {
  /// The earliest and the latest packet timestamp.
  int64_t start_ns = 0;
  int64_t end_ns = 0;
  /// Stream offsets of the first byte of the flow's first and last capture record.
  uint64_t first_offset = 0;
  uint64_t last_offset = 0;
  /// Over the packet_count - 1 intervals between the packets of both directions, in microseconds. A timestamp that
  /// goes backwards gives an interval of 0.
  uint64_t interval_square_sum_us2 = 0;
  uint32_t min_interval_us = 0;
  uint32_t max_interval_us = 0;
  /// Payload sizes of the first packets that have one, negative toward the client, saturated; 0 after the last.
  std::array<int16_t, 8> first_payload_sizes{};
  std::array<DirectionCounters, 2> directions;
};

/// The values of FlowCounters that saturate. If one does, this is the tail of the flow's FlowUpdateRecord,
/// FlowEndRecord and DecodedFlowRecord.
struct LargeSizes {
  /// Indexed by Direction.
  std::array<uint32_t, 2> min_packet_sizes{};
  std::array<uint32_t, 2> max_packet_sizes{};
  std::array<int32_t, 8> first_payload_sizes{};
};

/// Returns the sizes in a flow record's `tail`, or without one those of its `counters`.
inline LargeSizes get_large_sizes(const FlowCounters& counters, ByteView tail = {}) {
  const auto& [client, server] = counters.directions;
  LargeSizes sizes{
      {client.min_packet_size, server.min_packet_size}, {client.max_packet_size, server.max_packet_size}, {}};
  std::ranges::copy(counters.first_payload_sizes, sizes.first_payload_sizes.begin());
  if (tail.size() >= sizeof sizes) {
    std::memcpy(&sizes, tail.data(), sizeof sizes);
  }
  return sizes;
}

/// As in Suricata: established once both directions were seen, closed after a TCP RST or both FINs.
enum class FlowState : uint8_t { kNew, kEstablished, kClosed };

/// Suricata's names are timeout, forced (evicted at the state limit), shutdown (end of stream) and tcp_reuse.
enum class FlowEndReason : uint8_t { kNone, kTimeout, kForced, kShutdown, kTcpReuse };

/// Self-contained, so that a later stage needs no state to describe the flow.
struct FlowSummary {
  /// The packet time at which the record was due, such as the end of the idle timeout.
  int64_t time_ns = 0;
  uint32_t flow_index = 0;
  FlowState state = FlowState::kNew;
  FlowEndReason reason = FlowEndReason::kNone;
  uint16_t reserved = 0;
  FlowIdentity identity;
  FlowCounters counters;
};

/// Cumulative counters of a long flow.
struct FlowUpdateRecord {
  static constexpr RecordType kType = RecordType::kFlowUpdate;

  FlowSummary summary;
};

using Sha256Digest = std::array<uint8_t, 32>;

struct FlowEndRecord {
  static constexpr RecordType kType = RecordType::kFlowEnd;

  FlowSummary summary;
  /// Over each direction's payload_bytes.
  std::array<Sha256Digest, 2> payload_sha256{};
};

/// The tail is the value of `anomaly.event`. `count` occurrences happened since the last record with that name.
struct AnomalyRecord {
  static constexpr RecordType kType = RecordType::kAnomaly;

  int64_t time_ns = 0;
  uint64_t count = 0;
};

/// The tail is the value of `error.message`.
struct ErrorRecord {
  static constexpr RecordType kType = RecordType::kError;

  int64_t time_ns = 0;
};

/// Packets that a pcapng file declares as dropped, beyond those of earlier records.
struct CaptureDropsRecord {
  static constexpr RecordType kType = RecordType::kCaptureDrops;

  uint64_t packet_count = 0;
};

/// Unanswered flows of a flood that have no records of their own.
struct FloodSummaryRecord {
  static constexpr RecordType kType = RecordType::kFloodSummary;

  int64_t time_ns = 0;
  /// The earliest and the latest packet timestamp.
  int64_t start_ns = INT64_MAX;
  int64_t end_ns = 0;
  uint64_t flow_count = 0;
  /// Indexed by Direction, and counted as in DirectionCounters.
  std::array<uint64_t, 2> packet_counts{};
  std::array<uint64_t, 2> byte_counts{};
  /// Of the first flow. The flags say which values differ in another.
  IpAddress client_address{};
  IpAddress server_address{};
  uint16_t server_port = 0;
  uint8_t ip_version = 4;
  uint8_t protocol = 0;
  uint8_t has_several_clients = 0;
  uint8_t has_several_servers = 0;
  uint8_t has_several_ports = 0;
  uint8_t has_several_protocols = 0;
};

/// A flow that a FloodSummaryRecord counts, and that may be a part of a scan. It has no other record, and no index.
struct SummarizedFlowRecord {
  static constexpr RecordType kType = RecordType::kSummarizedFlow;

  FlowSummary summary;
  /// 1 if the low 8 bits of the flow's tunnel_id are NVGRE's entropy.
  uint8_t has_tunnel_entropy = 0;
  std::array<uint8_t, 7> reserved{};
};

/// Only in a lane, for `decode`: the earliest start of a flow so far, in any lane.
struct FirstFlowRecord {
  static constexpr RecordType kType = RecordType::kFirstFlow;

  int64_t time_ns = 0;
};

/// The tail of a ChunkSummaryRecord after the merge of lanes, where ChunkInfo has the range of the merged records: the
/// range of the tap's input that the chunk completes.
struct InputRange {
  uint64_t offset = 0;
  uint64_t byte_count = 0;
};

/// The last record of every chunk.
struct ChunkSummaryRecord {
  static constexpr RecordType kType = RecordType::kChunkSummary;

  /// The stream's packet time at the end of the chunk; 0 before the first packet.
  int64_t time_ns = 0;
  uint32_t packet_count = 0;
  uint32_t undecoded_packet_count = 0;
};

/// The ICMP or ICMPv6 type that answers `type` or that `type` answers, as Community ID pairs them.
inline std::optional<uint8_t> get_icmp_counterpart_type(uint8_t protocol, uint8_t type) {
  using TypePair = std::array<uint8_t, 2>;
  static constexpr std::array<TypePair, 5> kIcmpPairs{{{8, 0}, {13, 14}, {15, 16}, {10, 9}, {17, 18}}};
  static constexpr std::array<TypePair, 6> kIcmpv6Pairs{
      {{128, 129}, {133, 134}, {135, 136}, {130, 131}, {139, 140}, {144, 145}}};
  using TypePairs = std::span<const TypePair>;
  for (const auto [request, reply] : protocol == kIcmp ? TypePairs(kIcmpPairs) : TypePairs(kIcmpv6Pairs)) {
    if (type == request || type == reply) {
      return type == request ? reply : request;
    }
  }
  return std::nullopt;
}

/// One whole record, valid during the handler's call.
struct RecordView {
  RecordType type{};
  /// Header, body and tail. To pass the record on, write these.
  ByteView bytes;

  /// Throws std::runtime_error if the record is shorter than a Body.
  template <class Body>
  Body get_body() const {
    Body body;
    std::memcpy(&body, get_tail<Body>().data() - sizeof body, sizeof body);
    return body;
  }

  template <class Body>
  ByteView get_tail() const {
    if (bytes.size() < sizeof(RecordHeader) + sizeof(Body)) {
      throw std::runtime_error("a record of " + std::to_string(bytes.size()) + " bytes is too short for its type");
    }
    return bytes.subspan(sizeof(RecordHeader) + sizeof(Body));
  }
};

/// Writes a record's header and body. The caller then writes or forwards `tail_size` bytes.
template <class Body>
void write_record_head(StageOutput& output, const Body& body, size_t tail_size) {
  static_assert(std::is_trivially_copyable_v<Body>);
  const RecordHeader header{static_cast<uint32_t>(sizeof(RecordHeader) + sizeof body + tail_size), Body::kType};
  uint8_t* const destination = output.allocate(sizeof header + sizeof body);
  std::memcpy(destination, &header, sizeof header);
  std::memcpy(destination + sizeof header, &body, sizeof body);
}

template <class Body>
void write_record(StageOutput& output, const Body& body, ByteView tail = {}) {
  write_record_head(output, body, tail.size());
  output.write(tail);
}

/// Splits a stage's input into records. It copies only a record that straddles two calls, and holds nothing between
/// chunks, so it is no part of a snapshot.
class RecordReader {
 public:
  /// Calls `handle_record(RecordView)` for each record that `input` completes, until `output.is_full()`. Returns the
  /// consumed size, as StreamProcessor::process does. Throws std::runtime_error if `input` is not in this format.
  template <class Handler>
  size_t read(ByteView input, const StageOutput& output, Handler&& handle_record) {
    ByteView rest = input;
    while (!rest.empty() && !output.is_full()) {
      if (partial_.empty() && rest.size() >= sizeof(RecordHeader)) {
        const RecordHeader header = parse_header(rest);
        if (header.size <= rest.size()) {
          handle_record(RecordView{header.type, rest.first(header.size)});
          rest = rest.subspan(header.size);
          continue;
        }
      }
      if (fill_partial(rest, sizeof(RecordHeader)) && fill_partial(rest, parse_header(partial_).size)) {
        const Bytes record = std::move(partial_);
        partial_.clear();
        handle_record(RecordView{parse_header(record).type, record});
      }
    }
    return input.size() - rest.size();
  }

 private:
  static RecordHeader parse_header(ByteView bytes) {
    RecordHeader header;
    std::memcpy(&header, bytes.data(), sizeof header);
    if (header.version != kRecordFormatVersion || header.size < sizeof header || header.size > kMaxRecordBytes) {
      throw std::runtime_error("the stage's input is not records of version " + std::to_string(kRecordFormatVersion) +
                               ": a header has version " + std::to_string(header.version) + " and size " +
                               std::to_string(header.size));
    }
    return header;
  }

  /// Moves bytes from `rest` until partial_ has at least `size`, and returns whether it has.
  bool fill_partial(ByteView& rest, size_t size) {
    if (partial_.size() < size) {
      const size_t count = std::min(size - partial_.size(), rest.size());
      append_bytes(partial_, rest.first(count));
      rest = rest.subspan(count);
    }
    return partial_.size() >= size;
  }

  Bytes partial_;
};

}  // namespace eagerpipe
