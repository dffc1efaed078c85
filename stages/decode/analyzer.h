// What the protocol analyzers share. An analyzer is one flow's parser state: a value without pointers, so that a
// snapshot can hold it. Directions are those of the application protocol: kToServer is what its client sends.
#pragma once

#include <string>
#include <utility>

#include "eagerpipe/analysis_records.h"
#include "stages/decode/client_hello.h"
#include "stages/decode/file_settings.h"
#include "stages/decode/mirror_filter.h"
#include "stages/decode/quic_initial.h"
#include "stages/decode/server_handshake.h"
#include "stages/events/event_vocabulary.h"
#include "stages/events/json_writer.h"

namespace eagerpipe {

/// Buffers and library contexts that all streams of a stage share. Nothing in it outlives one record.
struct DecodeScratch {
  Bytes fields;
  std::string line;
  JsonWriter json;
  ClientHelloParser client_hello_parser;
  ServerHandshakeParser server_handshake_parser;
  QuicDecryptor quic_decryptor;
};

/// A shorter silence is no evidence that a connection is idle.
inline constexpr int64_t kMinPauseNs = 1'000'000'000;

inline void swap_endpoints(FlowIdentity& identity) {
  std::swap(identity.client_address, identity.server_address);
  std::swap(identity.client_port, identity.server_port);
}

/// The last payload of `direction` ended within what may be the record header of a ClientHello.
struct PartialTlsHeader {
  uint8_t size = 0;
  uint8_t direction = 0;
  std::array<uint8_t, 2> record_length{};
};

/// What decode knows of a flow, whatever its protocol. A snapshot holds its bytes, so any value of a member is safe.
struct FlowDescription {
  enum class Phase : uint8_t {
    kNoFlow,
    kDetecting,
    /// With an analyzer, or past the part of the flow that needed one.
    kAnalyzing,
    /// DNS over UDP, which needs no state.
    kDnsDatagrams,
  };
  enum Flag : uint8_t {
    /// The analyzer's client is the server of `reassembly`.
    kIsReversed = 1,
    /// Also `identity` is reversed, because `reassembly` could only guess the client.
    kIsIdentitySwapped = 2,
    /// Shifted left by a direction of `reassembly`: that direction has had a payload.
    kHasPayload = 4,
    /// The capture lacks a TCP segment, or the SYN of one direction.
    kHasLostSegment = 16,
    kHasTunnelEntropy = 32,
    /// The capture began at least kMinPauseNs before the flow, whose first payload is the client's.
    kStartsAfterPause = 64,
    /// Only text after a loss has given the protocol, so HTTP at a later segment replaces it.
    kIsProtocolUnconfirmed = 128,
  };

  FlowIdentity identity;
  uint32_t first_sequence_number = 0;
  PartialTlsHeader partial_tls_header;
  uint32_t event_count = 0;
  AppProtocol app_protocol = AppProtocol::kUnknown;
  Phase phase = Phase::kNoFlow;
  uint8_t flags = 0;
  uint8_t has_reported_anomaly : 1 = 0;
  /// With kIsProtocolUnconfirmed, the direction of `reassembly` whose text has given the protocol.
  uint8_t detected_direction : 1 = 0;
  /// A message that only one role sends has been seen.
  uint8_t has_known_roles : 5 = 0;
  /// For UDP, the direction of `reassembly` that has had the first payload.
  uint8_t first_direction : 1 = 0;

  /// Converts a direction of `reassembly` to the analyzer's, or back.
  Direction convert_direction(Direction direction) const {
    return static_cast<Direction>(direction ^ (flags & kIsReversed));
  }

  /// Converts a direction of `reassembly` to that of `identity`.
  Direction convert_to_identity(Direction direction) const {
    return static_cast<Direction>(direction ^ ((flags & kIsIdentitySwapped) != 0 ? 1 : 0));
  }

  /// `direction` is that of `reassembly`.
  bool has_payload(Direction direction) const { return (flags & (kHasPayload << direction)) != 0; }
  bool is_two_way() const { return has_payload(kToServer) && has_payload(kToClient); }
  bool has_tunnel_entropy() const { return (flags & kHasTunnelEntropy) != 0; }
  bool has_group_address() const { return identity.server_address[0] >= (identity.ip_version == 4 ? 224 : 255); }

  /// Whether a TCP handshake or a multicast or broadcast address identifies the client of `identity`.
  bool has_fixed_roles() const {
    return (identity.is_midstream == 0 && identity.protocol == kTcp) || has_group_address();
  }

  /// For a message that only one role sends. If `is_reversed`, exchanges the analyzer's client and server, and those of
  /// `identity` unless they are fixed.
  void set_roles(bool is_reversed) {
    has_known_roles = 1;
    flags ^= is_reversed ? kIsReversed : 0;
    if (is_reversed && !has_fixed_roles()) {
      flags ^= kIsIdentitySwapped;
      swap_endpoints(identity);
    }
  }
};
static_assert(std::has_unique_object_representations_v<FlowDescription>);

/// Whether bytes that were not captured or not understood held the start of a message.
enum class Loss : uint8_t { kNone, kPossible, kCertain };

/// The surroundings of one call to an analyzer.
struct AnalyzerContext {
  const FileSettings& file_settings;
  DecodeScratch& scratch;
  StageOutput& output;
  FlowDescription& flow;
  MirrorFilter& mirror_filter;
  /// Of the stream's latest payload, which is later than time_ns while a flow ends.
  int64_t stream_time_ns = 0;
  int64_t time_ns = 0;
  /// The TCP sequence number after the current payload or gap, and the acknowledgment number of its segment.
  int64_t end_sequence_number = TcpPositionRecord::kUnknown;
  int64_t acknowledgment_number = TcpPositionRecord::kUnknown;
  /// That of the TcpPositionRecord, for its first payload.
  uint16_t idle_ms = 0;
  /// The current payload of a UDP flow, or DNS message of a TCP flow.
  ByteView message;
  /// That of the PayloadRecord, and the number of events that its datagram has had.
  uint16_t ip_identification = 0;
  uint32_t datagram_event_count = 0;
  /// Set while the flow ends.
  const FlowSummary* final_summary = nullptr;
  /// An analyzer that stops can leave the rest of the payload here, for the protocol that it starts.
  ByteView tunneled_payload;
  /// Set with it if that protocol has logins.
  AppProtocol tunneled_protocol = AppProtocol::kUnknown;
  /// Whether the caller resumes the payload's last deferred_bytes when the output has space again.
  bool can_defer = false;
  size_t deferred_bytes = 0;
  /// The client of the current message is the server of `flow.identity`.
  bool is_message_reversed = false;

  /// A compressed message can give an event thousands of times its size. An analyzer of such messages calls this
  /// between them, and returns at once if the result is true.
  bool defer_if_full(ByteView remaining_payload) {
    deferred_bytes = can_defer && output.is_full() ? remaining_payload.size() : 0;
    return deferred_bytes > 0;
  }

  /// The sequence number of the last `remaining_bytes` of the current payload or gap.
  int64_t get_sequence_number(uint64_t remaining_bytes) const {
    return end_sequence_number == TcpPositionRecord::kUnknown
               ? end_sequence_number
               : static_cast<int64_t>(end_sequence_number - remaining_bytes);
  }

  /// Returns the scratch field list, empty.
  Bytes& begin_fields() {
    scratch.fields.clear();
    return scratch.fields;
  }

  void emit_event(EventType type, ByteView fields, int64_t event_time_ns) {
    emit_transaction(type, fields, event_time_ns, flow.event_count++);
  }

  /// Emits an event that the feature `event_count` does not count, because models were trained without its type.
  /// `index` tells equal events of a TCP flow apart.
  void emit_transaction(EventType type, ByteView fields, int64_t event_time_ns, uint32_t index) {
    EventRecord record{.time_ns = event_time_ns,
                       .event_type = type,
                       .app_protocol = flow.app_protocol,
                       .has_tunnel_entropy = static_cast<uint8_t>(flow.has_tunnel_entropy()),
                       .identity = flow.identity};
    if (is_message_reversed) {
      swap_endpoints(record.identity);
    }
    const bool starts_at_server =
        (flow.convert_to_identity(static_cast<Direction>(flow.first_direction)) == kToClient) != is_message_reversed;
    const bool is_copy =
        flow.identity.protocol == kTcp
            ? mirror_filter.filter_tcp_event(record, fields, message, flow.first_sequence_number, index, stream_time_ns)
            : mirror_filter.filter_udp_event(
                  record, fields,
                  {message, ip_identification, datagram_event_count++, starts_at_server, flow.has_group_address()},
                  stream_time_ns);
    if (!is_copy) {
      write_record(output, record, fields);
    }
  }

  /// Emits the scratch field list.
  void emit_event(EventType type) { emit_event(type, scratch.fields, time_ns); }

  void emit_login(ListedName<kLoginMechanisms> mechanism, int64_t event_time_ns) {
    append_field(begin_fields(), FieldId::kLoginMechanism, mechanism.text);
    emit_event(EventType::kLogin, scratch.fields, event_time_ns);
  }

  /// Emits the flow's first anomaly only: after it, a parser is usually out of step.
  void report_anomaly(ListedName<kFlowAnomalyNames> name) {
    if (flow.has_reported_anomaly == 0) {
      flow.has_reported_anomaly = 1;
      append_field(begin_fields(), FieldId::kAnomalyEvent, name.text);
      append_field(scratch.fields, FieldId::kAnomalyCount, 1);
      emit_event(EventType::kAnomaly);
    }
  }
};

/// The interface of an analyzer. `process` and `skip` return false when the analyzer needs no more of the flow; it is
/// then finished and released. `serialize(archive, version)` saves or loads its state in that snapshot version.
struct AnalyzerDefaults {
  bool process(Direction /*direction*/, ByteView /*payload*/, AnalyzerContext& /*context*/) { return true; }
  /// Continues `process` with the bytes that it deferred.
  bool resume(Direction /*direction*/, ByteView /*payload*/, AnalyzerContext& /*context*/) { return true; }
  bool skip(Direction /*direction*/, uint64_t /*gap_bytes*/, AnalyzerContext& /*context*/) { return false; }
  /// Precedes the direction's first payload if that may not be the start of its data. The acknowledgment number is that
  /// of the last segment that was passed over, if any.
  void lose_start(Direction /*direction*/, Loss /*loss*/, int64_t /*acknowledgment_number*/) {}
  /// Frees the memory whose lack costs only optional fields of events.
  void trim_queues(AnalyzerContext& /*context*/) {}
  /// The flow's login has been reported before the analyzer began. Returns false if it needs no more of the flow.
  bool continue_after_login() { return false; }
  /// Emits what is still pending.
  void finish(AnalyzerContext& /*context*/) {}
  /// Whether a TLS ClientHello may come next in `direction`, as after STARTTLS or CONNECT.
  bool accepts_tls(Direction /*direction*/) const { return true; }
  /// Counts sizes, not capacities, so that it is the same after a snapshot.
  size_t get_buffered_bytes() const { return 0; }
};

/// Removes and returns up to `size` leading bytes.
inline ByteView take_prefix(ByteView& bytes, uint64_t size) {
  const ByteView prefix = bytes.first(std::min<uint64_t>(size, bytes.size()));
  bytes = bytes.subspan(prefix.size());
  return prefix;
}

/// Moves bytes from `input` to `buffer` until that has `size` bytes, and returns whether it has them.
inline bool fill_buffer(Bytes& buffer, size_t size, ByteView& input) {
  append_bytes(buffer, take_prefix(input, size - std::min(size, buffer.size())));
  return buffer.size() >= size;
}

}  // namespace eagerpipe
