// What the protocol analyzers share. An analyzer is one flow's parser state: a value without pointers, so that a
// snapshot can hold it. Directions are those of the application protocol: kToServer is what its client sends.
#pragma once

#include <string>
#include <utility>

#include "eagerpipe/analysis_records.h"
#include "stages/decode/client_hello.h"
#include "stages/decode/mirror_filter.h"
#include "stages/decode/quic_initial.h"
#include "stages/events/event_vocabulary.h"
#include "stages/events/json_writer.h"

namespace eagerpipe {

/// Buffers and library contexts that all streams of a stage share. Nothing in it outlives one record.
struct DecodeScratch {
  Bytes fields;
  std::string line;
  JsonWriter json;
  ClientHelloParser client_hello_parser;
  QuicDecryptor quic_decryptor;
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
  };

  FlowIdentity identity;
  uint32_t first_sequence_number = 0;
  uint32_t reserved = 0;
  uint32_t event_count = 0;
  AppProtocol app_protocol = AppProtocol::kUnknown;
  Phase phase = Phase::kNoFlow;
  uint8_t flags = 0;
  uint8_t has_reported_anomaly = 0;
};
static_assert(std::has_unique_object_representations_v<FlowDescription>);

/// The surroundings of one call to an analyzer.
struct AnalyzerContext {
  DecodeScratch& scratch;
  StageOutput& output;
  FlowDescription& flow;
  MirrorFilter& mirror_filter;
  int64_t time_ns = 0;

  /// Returns the scratch field list, empty.
  Bytes& begin_fields() {
    scratch.fields.clear();
    return scratch.fields;
  }

  void emit_event(EventType type, ByteView fields, int64_t event_time_ns) {
    const EventRecord record{
        .time_ns = event_time_ns, .event_type = type, .app_protocol = flow.app_protocol, .identity = flow.identity};
    if (flow.identity.protocol != kTcp ||
        !mirror_filter.is_copy(record, fields, flow.first_sequence_number, flow.event_count)) {
      write_record(output, record, fields);
    }
    ++flow.event_count;
  }

  /// Emits the scratch field list.
  void emit_event(EventType type) { emit_event(type, scratch.fields, time_ns); }

  void emit_login(ListedName<kLoginMechanisms> mechanism) {
    append_field(begin_fields(), FieldId::kLoginMechanism, mechanism.text);
    emit_event(EventType::kLogin);
  }

  /// Emits the flow's first anomaly only: after it, a parser is usually out of step.
  void report_anomaly(ListedName<kFlowAnomalyNames> name) {
    if (std::exchange(flow.has_reported_anomaly, 1) == 0) {
      append_field(begin_fields(), FieldId::kAnomalyEvent, name.text);
      append_field(scratch.fields, FieldId::kAnomalyCount, 1);
      emit_event(EventType::kAnomaly);
    }
  }
};

/// The interface of an analyzer. `process` and `skip` return false when the analyzer needs no more of the flow; it is
/// then finished and released.
struct AnalyzerDefaults {
  bool process(Direction /*direction*/, ByteView /*payload*/, AnalyzerContext& /*context*/) { return true; }
  bool skip(Direction /*direction*/, uint64_t /*gap_bytes*/, AnalyzerContext& /*context*/) { return false; }
  /// Emits what is still pending.
  void finish(AnalyzerContext& /*context*/) {}
  /// Whether a TLS ClientHello may come next, as after STARTTLS or CONNECT.
  bool accepts_tls() const { return true; }
  /// Counts sizes, not capacities, so that it is the same after a snapshot.
  size_t get_buffered_bytes() const { return 0; }
};

/// Removes and returns up to `size` leading bytes.
inline ByteView take_prefix(ByteView& bytes, uint64_t size) {
  const ByteView prefix = bytes.first(std::min<uint64_t>(size, bytes.size()));
  bytes = bytes.subspan(prefix.size());
  return prefix;
}

}  // namespace eagerpipe
